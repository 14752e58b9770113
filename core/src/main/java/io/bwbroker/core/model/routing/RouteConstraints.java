package io.bwbroker.core.model.routing;

import io.bwbroker.core.api.Limits;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The constraints on one request's routes that, unlike {@link Exclusions}, depend on more than one link: refused transits,
 * refused routes and lengths, and the price limit with the prices that are known. An unknown price counts as 0.
 */
public final class RouteConstraints {
    private record DefaultPrice(long priceMicros, Set<String> exceptedNeighbours) {}

    /** For each domain and upstream neighbour, the downstream neighbours that it refuses. */
    private final Map<String, Map<String, Set<String>>> refusedTransits = new HashMap<>();

    private final PrefixTree refusedDomainSequences = new PrefixTree();
    private final PrefixTree refusedLinkSequences = new PrefixTree();
    /** For each link, the indexes of the refused sets that contain it. A route is refused if one set contains all its links. */
    private final Map<String, BitSet> refusedSetsByLinkId = new HashMap<>();

    private int refusedSetCount;
    private final Map<String, Integer> maxDomainCountsByDomain = new HashMap<>();

    /** By domain and upstream neighbour. */
    private final Map<String, Map<String, Long>> pricesMicros = new HashMap<>();

    private final Map<String, DefaultPrice> defaultPrices = new HashMap<>();

    private long maxPriceMicros = Long.MAX_VALUE;

    public void setMaxPriceMicros(long maxPriceMicros) {
        this.maxPriceMicros = maxPriceMicros;
    }

    public void excludeTransit(String upstream, String domain, String downstream) {
        refusedTransits
                .computeIfAbsent(domain, _ -> new HashMap<>())
                .computeIfAbsent(upstream, _ -> new HashSet<>())
                .add(downstream);
    }

    /** Excludes every route with the domains of {@code route}, over any of their parallel links. */
    public void excludeDomainSequence(Route route) {
        refusedDomainSequences.addSequence(route.domains());
    }

    public void excludeRoute(Route route) {
        refusedLinkSequences.addSequence(route.links());
    }

    /** Excludes every route through {@code domain} that has more than {@code maxDomainCount} domains. */
    public void limitDomainCount(String domain, int maxDomainCount) {
        maxDomainCountsByDomain.merge(domain, maxDomainCount, Math::min);
    }

    /** Excludes every route that uses only {@code linkIds}. */
    public void excludeLinkSet(Collection<String> linkIds) {
        linkIds.forEach(linkId ->
                refusedSetsByLinkId.computeIfAbsent(linkId, _ -> new BitSet()).set(refusedSetCount));
        refusedSetCount++;
    }

    /** Of two prices the higher one counts, so that a route that exceeded the limit is not tried again. */
    public void addPrice(String upstream, String domain, long priceMicros) {
        pricesMicros.computeIfAbsent(domain, _ -> new HashMap<>()).merge(upstream, priceMicros, Math::max);
    }

    /** Sets the price of {@code domain} for every upstream neighbour but {@code exceptedNeighbours}. */
    public void setDefaultPrice(String domain, long priceMicros, Collection<String> exceptedNeighbours) {
        defaultPrices.put(domain, new DefaultPrice(priceMicros, Set.copyOf(exceptedNeighbours)));
    }

    /** Returns whether only the general limit on the length applies. */
    public boolean isEmpty() {
        return refusedTransits.isEmpty()
                && refusedDomainSequences.isEmpty()
                && refusedLinkSequences.isEmpty()
                && refusedSetCount == 0
                && maxDomainCountsByDomain.isEmpty()
                && maxPriceMicros == Long.MAX_VALUE;
    }

    public boolean allowsRoute(Route route) {
        BitSet refusedSets = getRefusedSets();
        for (String linkId : route.links()) {
            refusedSets = retainSetsWithLink(refusedSets, linkId);
        }
        long totalMicros = 0;
        for (int i = 0; i < route.domains().size(); i++) {
            String domain = route.domains().get(i);
            String upstream = route.getUpstreamDomain(i);
            if (i < route.links().size()
                    && getRefusedDownstreams(upstream, domain)
                            .contains(route.domains().get(i + 1))) {
                return false;
            }
            if (route.domains().size() > getMaxDomainCount(domain)) {
                return false;
            }
            totalMicros += getMinPriceMicros(upstream, domain);
        }
        return totalMicros <= maxPriceMicros
                && refusedSets.isEmpty()
                && !refusedDomainSequences.containsSequence(route.domains())
                && !refusedLinkSequences.containsSequence(route.links());
    }

    int getMaxDomainCount(String domain) {
        return maxDomainCountsByDomain.getOrDefault(domain, Limits.MAX_PATH_DOMAINS);
    }

    long getMaxPriceMicros() {
        return maxPriceMicros;
    }

    long getMinPriceMicros(String upstream, String domain) {
        Long priceMicros = pricesMicros.getOrDefault(domain, Map.of()).get(upstream);
        if (priceMicros != null) {
            return priceMicros;
        }
        DefaultPrice price = defaultPrices.get(domain);
        return price == null || price.exceptedNeighbours.contains(upstream) ? 0 : price.priceMicros;
    }

    Set<String> getRefusedDownstreams(String upstream, String domain) {
        return refusedTransits.getOrDefault(domain, Map.of()).getOrDefault(upstream, Set.of());
    }

    /** Returns the indexes of all sets of {@link #excludeLinkSet}. */
    BitSet getRefusedSets() {
        BitSet indexes = new BitSet(refusedSetCount);
        indexes.set(0, refusedSetCount);
        return indexes;
    }

    /** Returns those of {@code indexes} whose sets contain {@code linkId}. It does not modify the argument. */
    BitSet retainSetsWithLink(BitSet indexes, String linkId) {
        if (indexes.isEmpty()) {
            return indexes;
        }
        BitSet retained = (BitSet) indexes.clone();
        retained.and(refusedSetsByLinkId.getOrDefault(linkId, new BitSet(0)));
        return retained;
    }

    PrefixTree getRefusedDomainSequences() {
        return refusedDomainSequences;
    }

    PrefixTree getRefusedLinkSequences() {
        return refusedLinkSequences;
    }
}
