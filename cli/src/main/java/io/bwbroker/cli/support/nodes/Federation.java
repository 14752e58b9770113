package io.bwbroker.cli.support.nodes;

import io.bwbroker.proto.Terms;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of a topology file: every domain of a simulated federation, with its private terms and capacities. */
public record Federation(
        String currency, List<String> customers, List<Domain> domains, List<Link> links, List<Site> sites) {
    public static final String DEFAULT_CURRENCY = "USD";
    public static final int MAX_NODES_PER_DOMAIN = 7;

    public record Domain(String id, int nodeCount, Terms terms) {}

    public record Link(
            String id,
            String a,
            String b,
            String owner,
            long capacityMbps,
            boolean oneWay,
            @Nullable Long delayUs,
            List<String> riskGroups) {
        /** Creates a link without a delay or a risk group. */
        public Link(String id, String a, String b, String owner, long capacityMbps, boolean oneWay) {
            this(id, a, b, owner, capacityMbps, oneWay, null, List.of());
        }

        public Link withDelayAndRiskGroups(@Nullable Long newDelayUs, List<String> newRiskGroups) {
            return new Link(id, a, b, owner, capacityMbps, oneWay, newDelayUs, newRiskGroups);
        }
    }

    /** @param customers the only ones that may book there; empty for all */
    public record Site(String id, String domain, long capacityMbps, List<String> customers) {
        public Site(String id, String domain, long capacityMbps) {
            this(id, domain, capacityMbps, List.of());
        }
    }

    public int getNodeCount() {
        return domains.stream().mapToInt(Domain::nodeCount).sum();
    }

    public Federation withoutDelaysAndRiskGroups() {
        return new Federation(
                currency,
                customers,
                domains,
                links.stream()
                        .map(link -> link.withDelayAndRiskGroups(null, List.of()))
                        .toList(),
                sites);
    }

    public List<Link> getOwnedLinks(String domainId) {
        return links.stream().filter(link -> link.owner().equals(domainId)).toList();
    }

    public List<Site> getSites(String domainId) {
        return sites.stream().filter(site -> site.domain().equals(domainId)).toList();
    }
}
