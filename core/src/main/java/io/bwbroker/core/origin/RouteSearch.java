package io.bwbroker.core.origin;

import io.bwbroker.core.admission.AdmissionControl;
import io.bwbroker.core.routing.Exclusions;
import io.bwbroker.core.routing.Route;
import io.bwbroker.core.routing.Router;
import io.bwbroker.core.state.LeaderContext;
import io.bwbroker.proto.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The crankback history of one request: what its next route must avoid, and what it avoids while it is unreachable. */
final class RouteSearch {
    private static final int MAX_REFUSED_ROUTES = 16;

    private final LeaderContext context;
    private final String destinationDomain;
    private final @Nullable Route fixedRoute;
    private final boolean protectable;
    private final List<Exclusions.Border> unreachableBorders = new ArrayList<>();
    private final List<Refusal> refusals = new ArrayList<>();
    private Exclusions exclusions;

    RouteSearch(
            LeaderContext context,
            String destinationDomain,
            @Nullable Route fixedRoute,
            Exclusions exclusions,
            boolean protectable) {
        this.context = context;
        this.destinationDomain = destinationDomain;
        this.fixedRoute = fixedRoute;
        this.exclusions = exclusions;
        this.protectable = protectable;
    }

    /** Returns the refusals that were routed around. */
    List<Refusal> getRefusals() {
        return refusals;
    }

    /**
     * Returns the best route that avoids everything refused and everything unreachable. An unreachable border usually
     * means that the domain behind it is down, so a route that avoids that domain altogether comes first.
     */
    @Nullable
    Route findReachableRoute(Predicate<Route> preferred) {
        Exclusions withoutBorders = exclusions;
        Exclusions withoutDomains = exclusions;
        for (Exclusions.Border border : unreachableBorders) {
            withoutBorders = withoutBorders.withBorder(border);
            withoutDomains = withoutDomains.withDomain(border.to());
        }
        Route route = findRoute(withoutDomains, preferred);
        return route != null || unreachableBorders.isEmpty() ? route : findRoute(withoutBorders, preferred);
    }

    /** Forgets what was unreachable, since it may be back. */
    void clearUnreachableBorders() {
        unreachableBorders.clear();
    }

    void addUnreachableBorder(Route route, String unreachableDomain) {
        unreachableBorders.add(new Exclusions.Border(
                route.domains().get(route.domains().indexOf(unreachableDomain) - 1), unreachableDomain));
    }

    /**
     * Excludes a link of {@code route} or, if the refusal names none, {@code domainId}. Returns false, having changed
     * nothing, if no other route is left to try.
     */
    boolean tryToAvoid(Route route, Refusal refusal, String domainId) {
        if (fixedRoute != null || refusals.size() + 1 >= MAX_REFUSED_ROUTES) {
            return false;
        }
        Exclusions candidate;
        if (route.links().contains(refusal.getLink())) {
            candidate = exclusions.withLink(refusal.getLink());
        } else if (refusal.getLink().isEmpty() && route.getTransitDomains().contains(domainId)) {
            candidate = exclusions.withDomain(domainId);
        } else if (refusal.getReason() == Refusal.Reason.POLICY
                && !route.links().isEmpty()
                && isPathDependent(refusal)) {
            // The first and the last domain cannot be avoided, but another border into or out of them can be tried.
            int index = Math.max(0, route.domains().indexOf(domainId) - 1);
            candidate = exclusions.withBorder(new Exclusions.Border(
                    route.domains().get(index), route.domains().get(index + 1)));
        } else {
            return false;
        }
        if (context.getConfig()
                        .getRouter()
                        .findRoute(
                                destinationDomain,
                                candidate,
                                any -> true,
                                context.environment().getRandom())
                == null) {
            return false;
        }
        exclusions = candidate;
        refusals.add(refusal);
        return true;
    }

    private static boolean isPathDependent(Refusal refusal) {
        return !AdmissionControl.PATH_INDEPENDENT_RULES.contains(refusal.getRule());
    }

    private @Nullable Route findRoute(Exclusions avoided, Predicate<Route> preferred) {
        if (fixedRoute != null) {
            return avoided.allowsRoute(fixedRoute) ? fixedRoute : null;
        }
        Router router = context.getConfig().getRouter();
        Route route = router.findRoute(
                destinationDomain, avoided, preferred, context.environment().getRandom());
        return route != null && protectable ? router.ensureProtectable(route, avoided) : route;
    }
}
