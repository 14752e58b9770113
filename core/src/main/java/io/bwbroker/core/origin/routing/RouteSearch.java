package io.bwbroker.core.origin.routing;

import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.routing.CrankbackReplay;
import io.bwbroker.core.model.routing.DelayRange;
import io.bwbroker.core.model.routing.Exclusions;
import io.bwbroker.core.model.routing.PairSearch;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.routing.RouteConstraints;
import io.bwbroker.core.model.routing.RouteCost;
import io.bwbroker.core.model.routing.RouteFinder;
import io.bwbroker.core.model.routing.RouteMetric;
import io.bwbroker.core.model.routing.SearchBudget;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.RouteOptions;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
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

    /** The links that the first selection avoids, because they are probably out. */
    private Set<String> suspectedLinks = Set.of();
    /** Whether the latest selection has avoided them. Its refusal is ignored, so that a search that fails ends with the same refusal as without them. */
    private boolean selectedDetour;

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

    private RouteLimits limits = RouteLimits.NONE;
    private boolean protectable;
    /** Its primary stays the best choice while its backup cannot be checked. */
    private PairSearch.@Nullable Pair latestPair;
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

    /** Sets the limits of {@code options}. The objective is that of the metric of each selection. */
    public void setOptions(RouteOptions options) {
        limits = new RouteLimits(options, limits.otherLegs());
    }

    /** Sets the routes to which {@code max_delay_difference_us} relates. */
    public void setOtherLegs(List<Route> routes) {
        limits = new RouteLimits(limits.options(), routes);
    }

    /** Returns a search of single routes with the destination and the limits of this one. */
    public RouteSearch copyForSurvey(Exclusions exclusions) {
        RouteSearch copy = new RouteSearch(
                state, environment, destinationDomain, null, null, exclusions, /* protectable= */ false);
        copy.limits = limits;
        return copy;
    }

    /** Returns what the request and its diversity have excluded. */
    public Exclusions getInitialExclusions() {
        return limits.addExcludedDomains(initialExclusions);
    }

    /** Returns what the request, its diversity and its refusals have excluded. */
    public Exclusions getExclusions() {
        return limits.addExcludedDomains(knowledge == null ? initialExclusions : knowledge.getExclusions());
    }

    /** Returns whether a metric has selected {@code route}, which is a candidate of this search. */
    public boolean wasRanked(Route route) {
        return fixedRoute == null && !route.links().isEmpty() && !route.equals(firstRoute);
    }

    /** Returns whether a route through other domains has the rank of {@code route}. */
    public boolean hasRival(Route route, RouteMetric metric) {
        long rank = Objects.requireNonNull(metric.sumCosts(route)).rank();
        for (int i = 1; i < route.domains().size(); i++) {
            Exclusions.Border border = new Exclusions.Border(
                    route.getUpstreamDomain(i), route.domains().get(i));
            Route other = findUnconstrainedRoute(getExclusions().withBorder(border), metric);
            RouteCost cost = other == null ? null : metric.sumCosts(other);
            if (cost != null && cost.rank() <= rank) {
                return true;
            }
        }
        return false;
    }

    /** After a first selection that is {@link Exhausted}: returns the limit that no route meets, with the best value that exists, or null. */
    public @Nullable String describeUnmetLimit() {
        if (fixedRoute != null) {
            return limits.describeViolation(getTopology(), fixedRoute);
        }
        return limits.describeShortfall(
                state.getConfig().getRouter(),
                destinationDomain,
                initialExclusions,
                environment.getRandom(),
                new SearchBudget(MAX_SELECTION_STEPS));
    }

    public void setFallbackExclusions(List<Exclusions> exclusions) {
        fallbackExclusions = exclusions;
    }

    public void setSuspectedLinks(Set<String> linkIds) {
        suspectedLinks = linkIds;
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

    public Selection selectRoute(RouteMetric metric) {
        Route detour = suspectedLinks.isEmpty() ? null : findDetour(metric);
        suspectedLinks = Set.of();
        selectedDetour = detour != null;
        if (detour != null) {
            return new Candidate(detour, null);
        }
        Selection selection = selectAllowedRoute(metric);
        if (fallbackExclusions.isEmpty() || selection instanceof Candidate) {
            return selection;
        }
        takeFallback();
        return selectRoute(metric);
    }

    /** Returns null if the usual selection is to be made. */
    private @Nullable Route findDetour(RouteMetric metric) {
        Exclusions exclusions = getExclusions().withLinks(suspectedLinks);
        if (fixedRoute != null
                || protectable
                || knowledge != null
                || limits.excludesDomain(state.getDomainId())
                || (firstRoute != null && exclusions.allowsRoute(firstRoute))) {
            return null;
        }
        Route route = findUnconstrainedRoute(exclusions, metric);
        return route != null && isWithinLimits(route) ? route : null;
    }

    private boolean isWithinLimits(Route route) {
        return route.domains().size() <= Limits.MAX_PATH_DOMAINS
                && getDelayRange().allowsRoute(getTopology(), route);
    }

    private void takeFallback() {
        fallbackTaken = true;
        initialExclusions = fallbackExclusions.getFirst();
        fallbackExclusions = fallbackExclusions.subList(1, fallbackExclusions.size());
        knowledge = null;
        refusalCount = 0;
        callerConstraints.forEach(constraint -> constraint.accept(getKnowledge().getConstraints()));
    }

    private Selection selectAllowedRoute(RouteMetric metric) {
        if (fixedRoute != null) {
            return selectFixedRoute(fixedRoute);
        }
        if (limits.excludesDomain(state.getDomainId())) {
            return new Exhausted();
        }
        if (firstRoute != null
                && refusalCount == 0
                && unreachableBorders.isEmpty()
                && initialExclusions.allowsRoute(firstRoute)
                && limits.allowsRoute(getTopology(), firstRoute)
                && (knowledge == null || knowledge.getConstraints().allowsRoute(firstRoute))) {
            return new Candidate(firstRoute, null);
        }
        if (knowledge == null && !protectable && unreachableBorders.isEmpty()) {
            Route route = findUnconstrainedRoute(getExclusions(), metric);
            if (route == null) {
                return new Exhausted();
            }
            if (isWithinLimits(route)) {
                return new Candidate(route, null);
            }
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
        Candidate pair = protectable ? selectPair(alternatives, metric) : null;
        return pair != null ? pair : selectSingleRoute(alternatives, metric);
    }

    /**
     * Returns {@code metric} as a {@link CrankbackReplay} restricts it, for the next selection. Returns null if that selection may need another
     * route to a link than the best. A ranking by length keeps the best one within {@link Limits#MAX_PATH_DOMAINS}.
     */
    @Nullable
    RouteMetric replayCrankback(RouteMetric metric, BiPredicate<String, Predicate<String>> isRefused) {
        return metric.ranksByLength()
                        && fixedRoute == null
                        && !protectable
                        && fallbackExclusions.isEmpty()
                        && unreachableBorders.isEmpty()
                        && !getDelayRange().isLimited()
                        && !getKnowledge().isEveryRouteExcluded()
                        && getKnowledge().getConstraints().isEmpty()
                ? CrankbackReplay.restrictMetric(
                        state.getConfig().getRouter(), destinationDomain, getExclusions(), metric, isRefused)
                : null;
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
        if (selectedDetour) {
            return;
        }
        if (fixedRoute != null && refusal.getLinkOut() && !outageExclusions.isEmpty()) {
            fixedRoute = null;
            fallbackExclusions = outageExclusions;
            takeFallback();
        }
        refusalCount++;
        if (refusal.getReason() == Refusal.Reason.TIMEOUT) {
            undecidedDomain = refusal.getDomain();
        }
        getKnowledge().addRefusal(route, refusal, getTopology());
    }

    /** {@code answer} has the offers of {@code route}, whose total exceeds {@code maxPriceMicros}. */
    public void addPriceRefusal(Route route, Signal answer, long maxPriceMicros) {
        if (selectedDetour) {
            return;
        }
        refusalCount++;
        getKnowledge().getConstraints().setMaxPriceMicros(maxPriceMicros);
        getKnowledge().addPrices(route, answer);
    }

    private Selection selectFixedRoute(Route route) {
        if (refusalCount > 0 || !initialExclusions.allowsRoute(route) || !limits.allowsRoute(getTopology(), route)) {
            return new Exhausted();
        }
        return unreachableBorders.isEmpty() ? new Candidate(route, null) : new Unreachable();
    }

    private @Nullable Candidate selectPair(List<Exclusions> alternatives, RouteMetric metric) {
        RouteFinder finder = createFinder(metric, /* optimal= */ true);
        try {
            for (Exclusions exclusions : alternatives) {
                PairSearch.Pair pair =
                        new PairSearch(finder, exclusions, getDelayRange(), limits.getMaxDifferenceUs()).findPair();
                if (pair != null) {
                    latestPair = pair;
                    return new Candidate(pair.primary(), pair.backup());
                }
            }
            if (unreachableBorders.isEmpty()) {
                latestPair = null;
                abandonProtection();
            }
        } catch (SearchBudget.ExceededException e) {
            abandonProtection();
        } finally {
            stepCount += finder.budget().getStepCount();
        }
        return null;
    }

    private Selection selectSingleRoute(List<Exclusions> alternatives, RouteMetric metric) {
        if (latestPair != null
                && alternatives.getFirst().allowsRoute(latestPair.primary())
                && getExclusions().allowsRoute(latestPair.backup())
                && getKnowledge().getConstraints().allowsRoute(latestPair.primary())
                && getKnowledge().getConstraints().allowsRoute(latestPair.backup())) {
            return new Candidate(latestPair.primary(), null);
        }
        Selection selection = findSingleRoute(alternatives, createFinder(metric, /* optimal= */ true));
        // Any route is better than a refusal, and the search without prices needs fewer steps.
        return selection instanceof Incomplete && undecidedDomain == null
                ? findSingleRoute(alternatives, createFinder(RouteMetric.FEWEST_DOMAINS, /* optimal= */ false))
                : selection;
    }

    private Selection findSingleRoute(List<Exclusions> alternatives, RouteFinder finder) {
        try {
            for (Exclusions exclusions : alternatives) {
                Route route = finder.findRoute(exclusions, getDelayRange());
                if (route != null) {
                    return new Candidate(route, null);
                }
            }
            return unreachableBorders.isEmpty() || finder.findRoute(getExclusions(), getDelayRange()) == null
                    ? concludeSearch()
                    : new Unreachable();
        } catch (SearchBudget.ExceededException e) {
            return new Incomplete(Objects.requireNonNull(e.getMessage()));
        } finally {
            stepCount += finder.budget().getStepCount();
        }
    }

    private @Nullable Route findUnconstrainedRoute(Exclusions exclusions, RouteMetric metric) {
        return state.getConfig().getRouter().findRoute(destinationDomain, exclusions, metric, environment.getRandom());
    }

    public DelayRange getDelayRange() {
        return limits.getDelayRange(getTopology());
    }

    private Topology getTopology() {
        return state.getConfig().getTopology();
    }

    private Selection concludeSearch() {
        return undecidedDomain == null ? new Exhausted() : new Incomplete(undecidedDomain + " did not decide");
    }

    /**
     * The last element avoids only what is refused or unreachable. An unreachable border usually means that the domain
     * behind it is down, so a route that avoids that domain altogether comes before.
     */
    private List<Exclusions> listExclusionsByPreference() {
        Exclusions withoutBorders = getExclusions();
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

    private RouteFinder createFinder(RouteMetric metric, boolean optimal) {
        return new RouteFinder(
                state.getConfig().getRouter(),
                destinationDomain,
                getKnowledge().getConstraints(),
                metric,
                optimal,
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
