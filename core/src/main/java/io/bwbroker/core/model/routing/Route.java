package io.bwbroker.core.model.routing;

import java.util.List;

/** A loop-free chain of domains, in which {@code links.get(i)} leads from domain {@code i} to domain {@code i + 1}. */
public record Route(List<String> domains, List<String> links) {
    /** Returns the domain before the one at {@code index}, or the empty string for the first. */
    public String getUpstreamDomain(int index) {
        return index == 0 ? "" : domains.get(index - 1);
    }

    /** Returns the domains between the first and the last. */
    public List<String> getTransitDomains() {
        return domains.size() <= 2 ? List.of() : domains.subList(1, domains.size() - 1);
    }
}
