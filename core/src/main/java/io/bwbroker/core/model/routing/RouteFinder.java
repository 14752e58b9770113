package io.bwbroker.core.model.routing;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Finds routes to {@code destination} that satisfy {@code constraints}, within {@code budget}. A null result proves that none
 * exists. The polynomial search of {@link Router} comes first, and usually suffices.
 *
 * @param optimal if false, a route that needs a minimum delay may cost more than the best one, and is found in fewer steps
 */
public record RouteFinder(
        Router router,
        String destination,
        RouteConstraints constraints,
        RouteMetric metric,
        boolean optimal,
        RandomGenerator random,
        SearchBudget budget) {
    private static final int MAX_LINEAR_SEARCH_STEPS = 4096;

    /** Returns a route of least cost. */
    public @Nullable Route findRoute(Exclusions exclusions, DelayRange delays) throws SearchBudget.ExceededException {
        return findRoute(exclusions, delays, new PrefixTree());
    }

    /** {@code skippedRoutes} has the link sequences of further routes to exclude. */
    @Nullable
    Route findRoute(Exclusions exclusions, DelayRange delays, PrefixTree skippedRoutes)
            throws SearchBudget.ExceededException {
        // The cap keeps a large directory from using up the budget with a few linear searches.
        budget.addSteps(Math.min(router.getTopology().getLinkCount(), MAX_LINEAR_SEARCH_STEPS));
        Route route =
                delays.minUs() > delays.maxUs() ? null : router.findRoute(destination, exclusions, metric, random);
        if (route == null || (allowsRoute(route, delays) && !skippedRoutes.containsSequence(route.links()))) {
            return route;
        }
        return new ConstrainedSearch(this, exclusions, delays, skippedRoutes).findRoute();
    }

    boolean allowsRoute(Route route, DelayRange delays) {
        return constraints.allowsRoute(route) && delays.allowsRoute(router.getTopology(), route);
    }
}
