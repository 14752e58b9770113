package io.bwbroker.core.model.routing;

import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Finds routes and diverse pairs to {@code destination} that satisfy {@code constraints}, within {@code budget}. A null
 * result proves that none exists. The polynomial searches of {@link Router} come first, and usually suffice.
 *
 * @param preferred breaks ties between routes of equal length
 */
public record RouteFinder(
        Router router,
        String destination,
        RouteConstraints constraints,
        Predicate<Route> preferred,
        RandomGenerator random,
        SearchBudget budget) {
    private static final int MAX_LINEAR_SEARCH_STEPS = 4096;

    /** Two routes that share no link and no transit domain. */
    public record Pair(Route primary, Route backup) {}

    /** Returns a route with the fewest domains. */
    public @Nullable Route findRoute(Exclusions exclusions) throws SearchBudget.ExceededException {
        // The cap keeps a large directory from using up the budget with a few linear searches.
        budget.addSteps(Math.min(router.getTopology().getLinkCount(), MAX_LINEAR_SEARCH_STEPS));
        Route route = router.findRoute(
                destination, exclusions, drawn -> constraints.allowsRoute(drawn) && preferred.test(drawn), random);
        if (route == null || constraints.allowsRoute(route)) {
            return route;
        }
        return new ConstrainedSearch(
                        router.getTopology(), route.domains().getFirst(), destination, exclusions, constraints, random)
                .findRoute(budget);
    }

    /** The destination differs from the origin. The price limit applies to each route. */
    public @Nullable Pair findPair(Exclusions exclusions) throws SearchBudget.ExceededException {
        Route shortest = findRoute(exclusions);
        if (shortest == null) {
            return null;
        }
        Route backup = findRoute(exclusions.withRoute(shortest));
        if (backup != null) {
            return new Pair(shortest, backup);
        }
        List<Route> routes = router.findDiverseRoutes(destination, exclusions);
        if (routes.isEmpty()) {
            return null;
        }
        return routes.stream().allMatch(constraints::allowsRoute)
                ? new Pair(routes.getFirst(), routes.getLast())
                : resolveConflicts(exclusions, exclusions, 0);
    }

    /** Conflict-based search: if the two routes share a transit domain or a link, one of them must avoid it. */
    private @Nullable Pair resolveConflicts(Exclusions firstExclusions, Exclusions secondExclusions, int depth)
            throws SearchBudget.ExceededException {
        Route first = findRoute(firstExclusions);
        Route second = first == null ? null : findRoute(secondExclusions);
        if (first == null || second == null) {
            return null;
        }
        Route diverse = findRoute(secondExclusions.withRoute(first));
        if (diverse != null) {
            return first.links().size() <= diverse.links().size() ? new Pair(first, diverse) : new Pair(diverse, first);
        }
        Pair pair = resolveConflicts(excludeConflict(firstExclusions, first, second), secondExclusions, depth + 1);
        // At depth 0 the two branches are symmetric.
        return pair != null || depth == 0
                ? pair
                : resolveConflicts(firstExclusions, excludeConflict(secondExclusions, first, second), depth + 1);
    }

    /** Two routes that conflict without a common transit domain consist of the same single link. */
    private static Exclusions excludeConflict(Exclusions exclusions, Route first, Route second) {
        return first.getTransitDomains().stream()
                .filter(second.domains()::contains)
                .findFirst()
                .map(exclusions::withDomain)
                .orElseGet(() -> exclusions.withLinks(first.links()));
    }
}
