package io.bwbroker.core.origin.routing;

import io.bwbroker.core.model.routing.DelayRange;
import io.bwbroker.core.model.routing.Exclusions;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.routing.RouteConstraints;
import io.bwbroker.core.model.routing.RouteCost;
import io.bwbroker.core.model.routing.RouteFinder;
import io.bwbroker.core.model.routing.RouteMetric;
import io.bwbroker.core.model.routing.Router;
import io.bwbroker.core.model.routing.SearchBudget;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.proto.RouteOptions;
import java.util.List;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The limits that a customer has set on the routes of a request. No fallback relaxes them.
 *
 * @param otherLegs the routes to which {@code max_delay_difference_us} relates
 */
record RouteLimits(RouteOptions options, List<Route> otherLegs) {
    static final RouteLimits NONE = new RouteLimits(RouteOptions.getDefaultInstance(), List.of());

    Exclusions addExcludedDomains(Exclusions exclusions) {
        return exclusions.withDomains(listExcludedDomains());
    }

    boolean excludesDomain(String domain) {
        return listExcludedDomains().contains(domain);
    }

    OptionalLong getMaxDifferenceUs() {
        return options.hasMaxDelayDifferenceUs()
                ? OptionalLong.of(options.getMaxDelayDifferenceUs())
                : OptionalLong.empty();
    }

    DelayRange getDelayRange(Topology topology) {
        return options.hasMaxDelayDifferenceUs()
                ? getDelayRange(topology, options.getMaxDelayDifferenceUs())
                : getAbsoluteRange();
    }

    boolean allowsRoute(Topology topology, Route route) {
        return route.domains().stream().noneMatch(this::excludesDomain)
                && getDelayRange(topology).allowsRoute(topology, route);
    }

    /** Returns the limit that {@code route} violates, with its own value, or null. */
    @Nullable
    String describeViolation(Topology topology, Route route) {
        for (String domain : route.domains()) {
            if (excludesDomain(domain)) {
                return "the path crosses " + domain + ", which is in exclude_domains";
            }
        }
        return describeDelayViolation(topology, route, "the path");
    }

    /** Returns the limit that leaves no route within {@code exclusions}, with the best value of such a route, or null if none exists anyway. */
    @Nullable
    String describeShortfall(
            Router router, String destination, Exclusions exclusions, RandomGenerator random, SearchBudget budget) {
        Topology topology = router.getTopology();
        Route any = router.findRoute(destination, exclusions, RouteMetric.FEWEST_DOMAINS, random);
        Exclusions allExclusions = addExcludedDomains(exclusions);
        Route shortest = router.findRoute(destination, allExclusions, RouteMetric.FEWEST_DOMAINS, random);
        if (any == null) {
            return null;
        }
        if (shortest == null || excludesDomain(any.domains().getFirst())) {
            return "every route crosses a domain in exclude_domains, such as "
                    + any.domains().stream()
                            .filter(this::excludesDomain)
                            .findFirst()
                            .orElseThrow();
        }
        RouteMetric byDelay = (_, linkId, _) -> {
            OptionalLong delayUs = topology.findDelayUs(List.of(linkId));
            return delayUs.isEmpty() ? null : new RouteCost(delayUs.getAsLong(), 0, 1);
        };
        Route fastest = router.findRoute(destination, allExclusions, byDelay, random);
        if (fastest == null) {
            return describeDelayViolation(topology, shortest, "every route");
        }
        if (!getAbsoluteRange().allowsRoute(topology, fastest) || hasLegWithoutDelay(topology)) {
            return describeDelayViolation(topology, fastest, "the fastest route");
        }
        RouteFinder finder =
                new RouteFinder(router, destination, new RouteConstraints(), byDelay, false, random, budget);
        return options.hasMaxDelayDifferenceUs() ? describeNearestRoute(finder, allExclusions, fastest) : null;
    }

    /** Bisects the difference between its limit and that of {@code allowed}. */
    private @Nullable String describeNearestRoute(RouteFinder finder, Exclusions exclusions, Route allowed) {
        Topology topology = finder.router().getTopology();
        Route nearest = allowed;
        long infeasibleUs = options.getMaxDelayDifferenceUs();
        try {
            while (computeDifferenceUs(topology, nearest) > infeasibleUs + 1) {
                long limitUs = (infeasibleUs + computeDifferenceUs(topology, nearest)) / 2;
                Route route = finder.findRoute(exclusions, getDelayRange(topology, limitUs));
                if (route == null) {
                    infeasibleUs = limitUs;
                } else {
                    nearest = route;
                }
            }
            return describeDelayViolation(topology, nearest, "the nearest route");
        } catch (SearchBudget.ExceededException _) {
            return describeDelayViolation(topology, nearest, "the nearest route that was found");
        }
    }

    private @Nullable String describeDelayViolation(Topology topology, Route route, String subject) {
        if (getDelayRange(topology).allowsRoute(topology, route)) {
            return null;
        }
        String limit = getAbsoluteRange().allowsRoute(topology, route)
                ? "max_delay_difference_us=" + options.getMaxDelayDifferenceUs()
                : "max_delay_us=" + options.getMaxDelayUs();
        OptionalLong delayUs = topology.findDelayUs(route.links());
        if (delayUs.isEmpty()) {
            return subject + " has a link without a delay, and so does not meet " + limit;
        }
        if (!getAbsoluteRange().allowsRoute(topology, route)) {
            return subject + " has delay_us=" + delayUs.getAsLong() + ", above " + limit;
        }
        return hasLegWithoutDelay(topology)
                ? "the other leg has a link without a delay, so no route meets " + limit
                : subject + " has delay_us=" + delayUs.getAsLong() + " and differs from the other leg by "
                        + computeDifferenceUs(topology, route) + " us, above " + limit;
    }

    private List<String> listExcludedDomains() {
        return options.getExcludeDomains().getNamesList();
    }

    private DelayRange getAbsoluteRange() {
        return options.hasMaxDelayUs() ? DelayRange.createUpTo(options.getMaxDelayUs()) : DelayRange.UNLIMITED;
    }

    private DelayRange getDelayRange(Topology topology, long maxDifferenceUs) {
        DelayRange range = getAbsoluteRange();
        for (Route leg : otherLegs) {
            range = range.limitDifference(topology.findDelayUs(leg.links()), maxDifferenceUs);
        }
        return range;
    }

    private boolean hasLegWithoutDelay(Topology topology) {
        return options.hasMaxDelayDifferenceUs()
                && otherLegs.stream()
                        .anyMatch(leg -> topology.findDelayUs(leg.links()).isEmpty());
    }

    /** {@code route} and all other legs have a delay. */
    private long computeDifferenceUs(Topology topology, Route route) {
        long delayUs = topology.findDelayUs(route.links()).orElseThrow();
        return otherLegs.stream()
                .mapToLong(leg -> Math.abs(topology.findDelayUs(leg.links()).orElseThrow() - delayUs))
                .max()
                .orElse(0);
    }
}
