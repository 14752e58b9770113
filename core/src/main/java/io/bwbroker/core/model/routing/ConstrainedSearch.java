package io.bwbroker.core.model.routing;

import com.google.common.math.LongMath;
import io.bwbroker.core.model.routing.Topology.Arc;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds a loop-free route of least cost under {@link RouteConstraints} and a {@link DelayRange}, by A* label setting with
 * decremental state-space relaxation: it first allows loops, and if the best walk visits a domain twice, it searches again
 * while tracking the visits to that domain. Few domains are ever tracked, so the number of states stays near that of arcs.
 */
final class ConstrainedSearch {
    /**
     * Everything but the price, the delay and the length that decides how a walk may continue.
     *
     * @param maxDomainCount the most that all domains on the walk, and the destination, admit
     * @param missingDelayUs by how much the fastest continuation would stay below the delay range
     * @param domainPrefix non-null while the walk is a prefix of a refused sequence; {@code linkPrefix} and {@code skippedPrefix} likewise
     * @param refusedSets the refused sets that contain every link of the walk; never modified
     * @param visitedIndexes the tracked domains on the walk; never modified
     */
    private record State(
            int domainIndex,
            int maxDomainCount,
            long missingDelayUs,
            Set<String> refusedDownstreams,
            @Nullable PrefixTree domainPrefix,
            @Nullable PrefixTree linkPrefix,
            @Nullable PrefixTree skippedPrefix,
            BitSet refusedSets,
            BitSet visitedIndexes) {}

    /** The sums that have limits. Without a limit, the price or the delay is 0. */
    private record Usage(long priceMicros, long delayUs, int linkCount) {
        Usage add(Usage other) {
            return new Usage(
                    LongMath.saturatedAdd(priceMicros, other.priceMicros),
                    delayUs + other.delayUs,
                    linkCount + other.linkCount);
        }

        boolean isAtMost(Usage other) {
            return priceMicros <= other.priceMicros && delayUs <= other.delayUs && linkCount <= other.linkCount;
        }
    }

    /** {@code minTotalCost} adds the least cost of a continuation to {@code cost}. */
    private record Walk(
            State state,
            RouteCost cost,
            RouteCost minTotalCost,
            Usage usage,
            @Nullable Arc lastArc,
            @Nullable Walk previous) {}

    /** An arc that is not excluded, with the refusals of the domain that it enters, and lower bounds for the rest of a route from there. */
    private record Step(
            Arc arc,
            String domainId,
            Set<String> refusedDownstreams,
            RouteCost cost,
            Usage usage,
            RouteCost minRemainingCost,
            Usage minRemainingUsage) {}

    private final RouteFinder finder;
    private final Topology topology;
    private final int destinationIndex;
    private final Exclusions exclusions;
    private final RouteConstraints constraints;
    private final DelayRange delays;
    private final PrefixTree skippedRoutes;
    private final CostTree remainingCosts;
    private final @Nullable CostTree remainingPrices;
    private final @Nullable CostTree remainingDelays;
    private final Comparator<Walk> order;
    private final Map<Integer, List<Step>> stepsByDomainIndex = new HashMap<>();
    private final BitSet trackedIndexes = new BitSet();

    ConstrainedSearch(RouteFinder finder, Exclusions exclusions, DelayRange delays, PrefixTree skippedRoutes) {
        this.finder = finder;
        this.topology = finder.router().getTopology();
        this.destinationIndex = topology.findIndex(finder.destination());
        this.exclusions = exclusions;
        this.constraints = finder.constraints();
        this.delays = delays;
        this.skippedRoutes = skippedRoutes;
        this.remainingCosts = finder.router().createTree(destinationIndex, this::getCost, finder.random());
        this.remainingPrices = hasPriceLimit() ? createBoundTree(this::getPriceMicros) : null;
        this.remainingDelays = delays.isLimited() ? createBoundTree(this::getDelayUs) : null;
        // Of equal walks the longest is nearest to a result.
        Comparator<Walk> byCost =
                Comparator.comparing(Walk::minTotalCost).thenComparingInt(walk -> -walk.usage.linkCount);
        this.order = finder.optimal()
                ? byCost
                : Comparator.<Walk>comparingLong(walk -> walk.state.missingDelayUs)
                        .thenComparing(byCost);
    }

    /** Returns null if no route of one link or more exists. */
    @Nullable
    Route findRoute() throws SearchBudget.ExceededException {
        for (Walk walk = findWalk(); walk != null; walk = findWalk()) {
            List<Arc> arcs = listArcs(walk);
            if (!trackRepeatedDomains(arcs)) {
                return topology.createRoute(finder.router().getOriginIndex(), arcs);
            }
        }
        return null;
    }

    private @Nullable Walk findWalk() throws SearchBudget.ExceededException {
        Queue<Walk> queue = new PriorityQueue<>(order);
        queue.add(createEmptyWalk());
        // The earlier walks to a state cost no more, so a later one can lead further only with less of some usage.
        Map<State, List<Usage>> usagesByState = new HashMap<>();
        for (Walk walk = queue.poll(); walk != null; walk = queue.poll()) {
            if (walk.lastArc != null && walk.state.domainIndex == destinationIndex) {
                return walk;
            }
            List<Usage> usages = usagesByState.computeIfAbsent(walk.state, _ -> new ArrayList<>(1));
            if (isDominated(walk.usage, usages)) {
                continue;
            }
            usages.add(walk.usage);
            List<Step> steps = stepsByDomainIndex.computeIfAbsent(walk.state.domainIndex, this::listSteps);
            finder.budget().addSteps(steps.size() + usages.size());
            for (Step step : steps) {
                Walk next = extendWalk(walk, step);
                if (next != null && (step.arc.to() != destinationIndex || isAllowedRoute(next.state))) {
                    queue.add(next);
                }
            }
        }
        return null;
    }

    private Walk createEmptyWalk() {
        int originIndex = finder.router().getOriginIndex();
        String origin = topology.getDomainId(originIndex);
        State state = new State(
                originIndex,
                Math.min(constraints.getMaxDomainCount(origin), constraints.getMaxDomainCount(finder.destination())),
                Math.max(0, delays.minUs()),
                Set.of(),
                PrefixTree.findChild(constraints.getRefusedDomainSequences(), origin),
                constraints.getRefusedLinkSequences(),
                skippedRoutes,
                constraints.getRefusedSets(),
                new BitSet());
        Usage usage = new Usage(constraints.getMinPriceMicros("", origin), 0, 0);
        return new Walk(state, RouteCost.ZERO, RouteCost.ZERO, usage, null, null);
    }

    private @Nullable Walk extendWalk(Walk walk, Step step) {
        State state = walk.state;
        int index = step.arc.to();
        Usage usage = walk.usage.add(step.usage);
        Usage minTotal = usage.add(step.minRemainingUsage);
        int maxDomainCount = Math.min(state.maxDomainCount, constraints.getMaxDomainCount(step.domainId));
        if (minTotal.priceMicros > constraints.getMaxPriceMicros()
                || minTotal.delayUs > delays.maxUs()
                || minTotal.linkCount + 1 > maxDomainCount
                || state.visitedIndexes.get(index)
                || state.refusedDownstreams.contains(step.domainId)) {
            return null;
        }
        BitSet visitedIndexes = state.visitedIndexes;
        // A walk that needs more delay would take loops for it.
        if (trackedIndexes.get(index) || state.missingDelayUs > 0) {
            visitedIndexes = (BitSet) visitedIndexes.clone();
            visitedIndexes.set(index);
        }
        State next = new State(
                index,
                maxDomainCount,
                Math.max(0, delays.minUs() - minTotal.delayUs),
                step.refusedDownstreams,
                PrefixTree.findChild(state.domainPrefix, step.domainId),
                PrefixTree.findChild(state.linkPrefix, step.arc.linkId()),
                PrefixTree.findChild(state.skippedPrefix, step.arc.linkId()),
                constraints.retainSetsWithLink(state.refusedSets, step.arc.linkId()),
                visitedIndexes);
        RouteCost cost = walk.cost.add(step.cost);
        return new Walk(next, cost, cost.add(step.minRemainingCost), usage, step.arc, walk);
    }

    private static boolean isAllowedRoute(State last) {
        return last.missingDelayUs == 0
                && !PrefixTree.isTerminal(last.domainPrefix)
                && !PrefixTree.isTerminal(last.linkPrefix)
                && !PrefixTree.isTerminal(last.skippedPrefix)
                && last.refusedSets.isEmpty();
    }

    private static boolean isDominated(Usage usage, List<Usage> earlierUsages) {
        return earlierUsages.stream().anyMatch(earlier -> earlier.isAtMost(usage));
    }

    /** The order is random, which spreads load over routes of equal cost. */
    private List<Step> listSteps(int fromIndex) {
        String from = topology.getDomainId(fromIndex);
        List<Step> steps = new ArrayList<>();
        for (Arc arc : topology.getOutgoingArcs(fromIndex)) {
            RouteCost cost = getCost(arc);
            RouteCost minRemainingCost = cost == null ? null : remainingCosts.findCost(arc.to());
            if (cost != null && minRemainingCost != null) {
                String to = topology.getDomainId(arc.to());
                steps.add(new Step(
                        arc,
                        to,
                        constraints.getRefusedDownstreams(from, to),
                        cost,
                        new Usage(getPriceMicros(arc), getDelayUs(arc), 1),
                        minRemainingCost,
                        new Usage(
                                findBound(remainingPrices, arc.to()),
                                findBound(remainingDelays, arc.to()),
                                arc.to() == destinationIndex ? 0 : 1)));
            }
        }
        Collections.shuffle(steps, finder.random());
        return steps;
    }

    private @Nullable RouteCost getCost(Arc arc) {
        return getDelayUs(arc) < 0 ? null : finder.router().getCost(arc, exclusions, finder.metric());
    }

    private boolean hasPriceLimit() {
        return constraints.getMaxPriceMicros() < Long.MAX_VALUE;
    }

    private long getPriceMicros(Arc arc) {
        return hasPriceLimit()
                ? constraints.getMinPriceMicros(topology.getDomainId(arc.from()), topology.getDomainId(arc.to()))
                : 0;
    }

    /** Returns -1 if the delay is limited, and the link has none. */
    private long getDelayUs(Arc arc) {
        return delays.isLimited() ? topology.findDelayUs(List.of(arc.linkId())).orElse(-1) : 0;
    }

    private CostTree createBoundTree(ToLongFunction<Arc> usage) {
        return finder.router()
                .createTree(
                        destinationIndex,
                        arc -> getCost(arc) == null ? null : RouteCost.fromRank(usage.applyAsLong(arc)),
                        finder.random());
    }

    private static long findBound(@Nullable CostTree tree, int domainIndex) {
        RouteCost cost = tree == null ? null : tree.findCost(domainIndex);
        return cost == null ? 0 : cost.rank();
    }

    /** Returns whether {@code arcs} enter any domain twice. */
    private boolean trackRepeatedDomains(List<Arc> arcs) {
        BitSet visitedIndexes = new BitSet();
        for (Arc arc : arcs) {
            if (visitedIndexes.get(arc.to())) {
                trackedIndexes.set(arc.to());
            }
            visitedIndexes.set(arc.to());
        }
        return visitedIndexes.cardinality() < arcs.size();
    }

    private static List<Arc> listArcs(Walk last) {
        List<Arc> arcs = new ArrayList<>();
        for (Walk walk = last; walk != null && walk.lastArc != null; walk = walk.previous) {
            arcs.add(walk.lastArc);
        }
        return arcs.reversed();
    }
}
