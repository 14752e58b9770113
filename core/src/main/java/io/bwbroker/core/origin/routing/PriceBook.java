package io.bwbroker.core.origin.routing;

import io.bwbroker.proto.ListPrice;
import io.bwbroker.proto.PriceScope;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The latest known price of each domain, by its upstream neighbour. */
final class PriceBook {
    /** {@code stated} is false if {@code listPrice} is an estimate from an offer. */
    record Entry(ListPrice listPrice, boolean stated, long learnedMs) {}

    private static final class DomainPrices {
        final Map<String, Entry> entriesByUpstream = new HashMap<>(2);

        @Nullable
        Entry defaultEntry;

        Set<String> exceptedNeighbours = Set.of();
    }

    private final Map<String, DomainPrices> pricesByDomain = new HashMap<>();

    @Nullable
    Entry findEntry(String upstream, String domain) {
        DomainPrices prices = pricesByDomain.get(domain);
        if (prices == null) {
            return null;
        }
        Entry entry = prices.entriesByUpstream.get(upstream);
        return entry != null || prices.exceptedNeighbours.contains(upstream) ? entry : prices.defaultEntry;
    }

    void putEntry(String upstream, String domain, PriceScope scope, Entry entry) {
        DomainPrices prices = pricesByDomain.computeIfAbsent(domain, _ -> new DomainPrices());
        if (scope.getIsDefault()) {
            prices.defaultEntry = entry;
            prices.exceptedNeighbours = Set.copyOf(scope.getExceptedNeighboursList());
            prices.entriesByUpstream.keySet().retainAll(prices.exceptedNeighbours);
        }
        if (!scope.getIsDefault() || prices.exceptedNeighbours.contains(upstream)) {
            prices.entriesByUpstream.put(upstream, entry);
        }
    }

    void retainDomains(Predicate<String> retained) {
        pricesByDomain.keySet().removeIf(retained.negate());
        pricesByDomain
                .values()
                .forEach(prices -> prices.entriesByUpstream.keySet().removeIf(retained.negate()));
    }
}
