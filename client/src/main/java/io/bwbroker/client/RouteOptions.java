package io.bwbroker.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * How the routes of a feed are selected. A null field is not set. Immutable: begin with {@link #NONE}.
 *
 * @param maxDelayUs the limit on the sum of a path's delays
 * @param maxDelayDifferenceUs the limit on the difference between the delays of the feed's legs
 * @param excludeDomains the domains that every path avoids, in sorted order
 */
public record RouteOptions(
        @Nullable Objective optimize,
        @Nullable Long maxDelayUs,
        @Nullable Long maxDelayDifferenceUs,
        List<String> excludeDomains) {
    public static final RouteOptions NONE = new RouteOptions(null, null, null, List.of());

    public enum Objective {
        /** The default: the cheapest route with the fewest domains. */
        @JsonProperty("hops")
        HOPS,
        @JsonProperty("price")
        PRICE,
        @JsonProperty("delay")
        DELAY;

        /** Returns the name in the API. */
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public RouteOptions {
        excludeDomains = List.copyOf(new TreeSet<>(excludeDomains));
    }

    public RouteOptions withOptimize(@Nullable Objective objective) {
        return new RouteOptions(objective, maxDelayUs, maxDelayDifferenceUs, excludeDomains);
    }

    public RouteOptions withMaxDelayUs(@Nullable Long delayUs) {
        return new RouteOptions(optimize, delayUs, maxDelayDifferenceUs, excludeDomains);
    }

    public RouteOptions withMaxDelayDifferenceUs(@Nullable Long differenceUs) {
        return new RouteOptions(optimize, maxDelayUs, differenceUs, excludeDomains);
    }

    public RouteOptions withExcludeDomains(List<String> domainIds) {
        return new RouteOptions(optimize, maxDelayUs, maxDelayDifferenceUs, domainIds);
    }
}
