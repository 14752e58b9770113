package io.bwbroker.core.origin.routing;

import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.model.routing.Exclusions;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.routing.RouteConstraints;
import io.bwbroker.core.model.routing.RouteFinder;
import io.bwbroker.core.model.routing.SearchBudget;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Selects the routes that one request tries, until it has proved that none is left or has reached a limit. */
public final class RouteSearch {
    /** The result of one selection. */
    public sealed interface Selection {}

    /** {@code backup} is null unless the request is protectable and a diverse pair may be admitted. */
    public record Candidate(Route route, @Nullable Route backup) implements Selection {}

    /** Every remaining route crosses an unreachable border. */
    public record Unreachable() implements Selection {}

    /** No route would be admitted. */
    public record Exhausted() implements Selection {}

    /** The search ends although a route may remain. */
    public record Incomplete(String cause) implements Selection {}

    private static final int MAX_REFUSAL_COUNT = 4096;
    /** Bounds one wake-up of the state thread. The search for a diverse pair has a budget of its own. */
    private static final long MAX_SELECTION_STEPS = 100_000;

    private static final long MAX_REQUEST_STEPS = 8_000_000;

    private final DomainState state;
    private final BrokerEnvironment environment;
    private final String destinationDomain;
    private @Nullable Route fixedRoute;

    /** What to avoid, in turn, once a link of {@code fixedRoute} is reported out. It is empty if the route stays fixed. */
    private List<Exclusions> outageExclusions = List.of();

    private boolean fallbackTaken;
    /** The route of the replaced reservation, on which its capacity and its setup fees count, or a planned one. */
    private @Nullable Route firstRoute;

    /** What the caller has excluded. Unlike a refusal, it also applies after a fallback. */
    private final List<Consumer<RouteConstraints>> callerConstraints = new ArrayList<>();

    private Exclusions initialExclusions;
    /** What to avoid instead, in turn, once no route that avoids {@code initialExclusions} is left. */
    private List<Exclusions> fallbackExclusions = List.of();

    private final List<Exclusions.Border> unreachableBorders = new ArrayList<>();
    /** Created on first use, because most requests take their first route. */
    private @Nullable RouteKnowledge knowledge;

    private boolean protectable;
    /** The primary of the latest pair. It stays the best choice while its backup cannot be checked. */
    private @Nullable Route protectableRoute;
    /** A domain that was excluded although it did not decide on the request. */
    private @Nullable String undecidedDomain;

    private int refusalCount;
    private long stepCount;

    public RouteSearch(
            DomainState state,
            BrokerEnvironment environment,
            String destinationDomain,
            @Nullable Route fixedRoute,
            @Nullable Route firstRoute,
            Exclusions exclusions,
            boolean protectable) {
        this.state = state;
        this.environment = environment;
        this.destinationDomain = destinationDomain;
        this.fixedRoute = fixedRoute;
        this.firstRoute = firstRoute;
        this.initialExclusions = exclusions;
        this.protectable = protectable && !destinationDomain.equals(state.getDomainId());
    }

    public void setFallbackExclusions(List<Exclusions> exclusions) {
        fallbackExclusions = exclusions;
    }

    public void setOutageExclusions(List<Exclusions> exclusions) {
        outageExclusions = exclusions;
    }

    /** Returns whether an extension has given up its leg's path, or its diversity. */
    public boolean hasRelaxedFixedRoute() {
        return fallbackTaken && !outageExclusions.isEmpty();
    }

    /** Tries {@code route} first, unless even the last fallback excludes it. */
    public void setFirstRoute(Route route) {
        firstRoute = route;
        while (!initialExclusions.allowsRoute(route)
                && fallbackExclusions.stream().anyMatch(exclusions -> exclusions.allowsRoute(route))) {
            takeFallback();
        }
    }

    public void excludeRoute(Route route) {
        addCallerConstraint(constraints -> constraints.excludeRoute(route));
    }

    /** Excludes {@code route}, and the routes over parallel links, which have the same prices. */
    public void excludeDomainSequence(Route route) {
        addCallerConstraint(constraints -> constraints.excludeDomainSequence(route));
    }

    private void addCallerConstraint(Consumer<RouteConstraints> constraint) {
        callerConstraints.add(constraint);
        constraint.accept(getKnowledge().getConstraints());
    }

    /** {@code preferred} breaks ties between routes of equal length. */
    public Selection selectRoute(Predicate<Route> preferred) {
        Selection selection = selectAllowedRoute(preferred);
        if (fallbackExclusions.isEmpty() || selection instanceof Candidate) {
            return selection;
        }
        takeFallback();
        return selectRoute(preferred);
    }

    private void takeFallback() {
        fallbackTaken = true;
        initialExclusions = fallbackExclusions.getFirst();
        fallbackExclusions = fallbackExclusions.subList(1, fallbackExclusions.size());
        knowledge = null;
        refusalCount = 0;
        callerConstraints.forEach(constraint -> constraint.accept(getKnowledge().getConstraints()));
    }

    private Selection selectAllowedRoute(Predicate<Route> preferred) {
        if (fixedRoute != null) {
            return selectFixedRoute(fixedRoute);
        }
        if (firstRoute != null
                && refusalCount == 0
                && unreachableBorders.isEmpty()
                && initialExclusions.allowsRoute(firstRoute)
                && (knowledge == null || knowledge.getConstraints().allowsRoute(firstRoute))) {
            return new Candidate(firstRoute, null);
        }
        if (knowledge == null && !protectable && unreachableBorders.isEmpty()) {
            Route route = state.getConfig()
                    .getRouter()
                    .findRoute(destinationDomain, initialExclusions, preferred, environment.getRandom());
            return route == null ? new Exhausted() : new Candidate(route, null);
        }
        if (getKnowledge().isEveryRouteExcluded()) {
            return concludeSearch();
        }
        if (refusalCount >= MAX_REFUSAL_COUNT || stepCount >= MAX_REQUEST_STEPS) {
            return new Incomplete("it reached its work limit");
        }
        if (refusalCount >= MAX_REFUSAL_COUNT / 2 || stepCount >= MAX_REQUEST_STEPS / 2) {
            abandonProtection();
        }
        List<Exclusions> alternatives = listExclusionsByPreference();
        Candidate pair = protectable ? selectPair(alternatives, preferred) : null;
        return pair != null ? pair : selectSingleRoute(alternatives, preferred);
    }

    public int getRefusalCount() {
        return refusalCount;
    }

    /** Ends the search for a diverse pair, in favour of a single route. */
    public void abandonProtection() {
        protectable = false;
    }

    /** Forgets what was unreachable, since it may be back. The work limit starts again, so that a long wait does not reach it. */
    public void clearUnreachableBorders() {
        stepCount = 0;
        unreachableBorders.clear();
    }

    public void addUnreachableBorder(Route route, String unreachableDomain) {
        unreachableBorders.add(new Exclusions.Border(
                route.getUpstreamDomain(route.domains().indexOf(unreachableDomain)), unreachableDomain));
    }

    public void addRefusal(Route route, Refusal refusal) {
        if (fixedRoute != null && refusal.getLinkOut() && !outageExclusions.isEmpty()) {
            fixedRoute = null;
            fallbackExclusions = outageExclusions;
            takeFallback();
        }
        refusalCount++;
        if (refusal.getReason() == Refusal.Reason.TIMEOUT) {
            undecidedDomain = refusal.getDomain();
        }
        getKnowledge().addRefusal(route, refusal, state.getConfig().getTopology());
    }

    /** {@code answer} has the offers of {@code route}, whose total exceeds {@code maxPriceMicros}. */
    public void addPriceRefusal(Route route, Signal answer, long maxPriceMicros) {
        refusalCount++;
        getKnowledge().getConstraints().setMaxPriceMicros(maxPriceMicros);
        getKnowledge().addPrices(route, answer);
    }

    private Selection selectFixedRoute(Route route) {
        if (refusalCount > 0 || !initialExclusions.allowsRoute(route)) {
            return new Exhausted();
        }
        return unreachableBorders.isEmpty() ? new Candidate(route, null) : new Unreachable();
    }

    private @Nullable Candidate selectPair(List<Exclusions> alternatives, Predicate<Route> preferred) {
        RouteFinder finder = createFinder(preferred);
        try {
            for (Exclusions exclusions : alternatives) {
                RouteFinder.Pair pair = finder.findPair(exclusions);
                if (pair != null) {
                    protectableRoute = pair.primary();
                    return new Candidate(pair.primary(), pair.backup());
                }
            }
            if (unreachableBorders.isEmpty()) {
                protectableRoute = null;
                abandonProtection();
            }
        } catch (SearchBudget.ExceededException e) {
            abandonProtection();
        } finally {
            stepCount += finder.budget().getStepCount();
        }
        return null;
    }

    private Selection selectSingleRoute(List<Exclusions> alternatives, Predicate<Route> preferred) {
        if (protectableRoute != null
                && alternatives.getFirst().allowsRoute(protectableRoute)
                && getKnowledge().getConstraints().allowsRoute(protectableRoute)) {
            return new Candidate(protectableRoute, null);
        }
        RouteFinder finder = createFinder(preferred);
        try {
            for (Exclusions exclusions : alternatives) {
                Route route = finder.findRoute(exclusions);
                if (route != null) {
                    return new Candidate(route, null);
                }
            }
            return unreachableBorders.isEmpty()
                            || finder.findRoute(getKnowledge().getExclusions()) == null
                    ? concludeSearch()
                    : new Unreachable();
        } catch (SearchBudget.ExceededException e) {
            return new Incomplete(Objects.requireNonNull(e.getMessage()));
        } finally {
            stepCount += finder.budget().getStepCount();
        }
    }

    private Selection concludeSearch() {
        return undecidedDomain == null ? new Exhausted() : new Incomplete(undecidedDomain + " did not decide");
    }

    /**
     * The last element avoids only what is refused or unreachable. An unreachable border usually means that the domain
     * behind it is down, so a route that avoids that domain altogether comes before.
     */
    private List<Exclusions> listExclusionsByPreference() {
        Exclusions withoutBorders = getKnowledge().getExclusions();
        Exclusions withoutDomains = withoutBorders;
        for (Exclusions.Border border : unreachableBorders) {
            withoutBorders = withoutBorders.withBorder(border);
            withoutDomains = border.to().equals(destinationDomain)
                    ? withoutDomains.withBorder(border)
                    : withoutDomains.withDomain(border.to());
        }
        for (String domain : getKnowledge().listFrequentlyRefusingDomains()) {
            withoutDomains = withoutDomains.withDomain(domain);
        }
        return withoutDomains.equals(withoutBorders)
                ? List.of(withoutBorders)
                : List.of(withoutDomains, withoutBorders);
    }

    private RouteFinder createFinder(Predicate<Route> preferred) {
        return new RouteFinder(
                state.getConfig().getRouter(),
                destinationDomain,
                getKnowledge().getConstraints(),
                preferred,
                environment.getRandom(),
                new SearchBudget(MAX_SELECTION_STEPS));
    }

    private RouteKnowledge getKnowledge() {
        if (knowledge == null) {
            knowledge = new RouteKnowledge(initialExclusions);
        }
        return knowledge;
    }
}
