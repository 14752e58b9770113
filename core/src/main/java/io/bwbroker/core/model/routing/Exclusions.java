package io.bwbroker.core.model.routing;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The links, domains and borders that a route must avoid. Instances are immutable. */
public record Exclusions(Set<String> links, Set<String> domains, Set<Border> borders) {
    public static final Exclusions NONE = new Exclusions(Set.of(), Set.of(), Set.of());

    /** All links from one domain to a neighbour. */
    public record Border(String from, String to) {}

    public Exclusions withLink(String linkId) {
        return withLinks(List.of(linkId));
    }

    public Exclusions withLinks(Collection<String> linkIds) {
        return new Exclusions(addAll(links, linkIds), domains, borders);
    }

    public Exclusions withDomain(String domainId) {
        return withDomains(List.of(domainId));
    }

    public Exclusions withDomains(Collection<String> domainIds) {
        return domainIds.isEmpty() ? this : new Exclusions(links, addAll(domains, domainIds), borders);
    }

    public Exclusions withBorder(Border border) {
        return new Exclusions(links, domains, addAll(borders, List.of(border)));
    }

    /** Adds what a route that is diverse from {@code route} must avoid. */
    public Exclusions withRoute(Route route) {
        return new Exclusions(addAll(links, route.links()), addAll(domains, route.getTransitDomains()), borders);
    }

    public boolean allowsRoute(Route route) {
        for (int i = 0; i < route.links().size(); i++) {
            if (!allowsStep(
                    route.domains().get(i),
                    route.links().get(i),
                    route.domains().get(i + 1))) {
                return false;
            }
        }
        return true;
    }

    boolean allowsStep(String from, String linkId, String to) {
        return !links.contains(linkId)
                && !domains.contains(to)
                && (borders.isEmpty() || !borders.contains(new Border(from, to)));
    }

    private static <T> Set<T> addAll(Set<T> set, Collection<T> elements) {
        if (elements.isEmpty()) {
            return set;
        }
        Set<T> result = new HashSet<>(set);
        result.addAll(elements);
        return result;
    }
}
