package io.bwbroker.core.model.routing;

import org.jspecify.annotations.Nullable;

/** Orders the routes from one origin by the sum of the costs of their links. */
public interface RouteMetric {
    RouteMetric FEWEST_DOMAINS = new RouteMetric() {
        @Override
        public RouteCost getCost(String from, String linkId, String to) {
            return RouteCost.fromRank(1);
        }

        @Override
        public boolean ranksByLength() {
            return true;
        }
    };

    /** Returns the cost of entering the domain {@code to} over {@code linkId}, which exceeds zero, or null if no route may do that. */
    @Nullable
    RouteCost getCost(String from, String linkId, String to);

    /** Returns whether a route with fewer domains always costs less. */
    default boolean ranksByLength() {
        return false;
    }

    /** Returns null if a link of {@code route} has no cost. */
    default @Nullable RouteCost sumCosts(Route route) {
        RouteCost sum = RouteCost.ZERO;
        for (int i = 0; i < route.links().size(); i++) {
            RouteCost cost = getCost(
                    route.domains().get(i),
                    route.links().get(i),
                    route.domains().get(i + 1));
            if (cost == null) {
                return null;
            }
            sum = sum.add(cost);
        }
        return sum;
    }
}
