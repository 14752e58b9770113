package io.bwbroker.core.model.routing;

import io.bwbroker.core.model.routing.Topology.Arc;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Finds a loop-free route with the fewest domains under {@link RouteConstraints}, by breadth-first label setting with
 * decremental state-space relaxation: it first allows loops, and if the best walk visits a domain twice, it searches again
 * while tracking the visits to that domain. Few domains are ever tracked, so the number of states stays near that of arcs.
 */
final class ConstrainedSearch {
    /**
     * Everything but the price and the length that decides how a walk may continue.
     *
     * @param maxDomainCount the most that all domains on the walk, and the destination, admit
     * @param domainPrefix non-null while the walk is a prefix of a refused sequence; {@code linkPrefix} likewise
     * @param refusedSets the refused sets that contain every link of the walk; never modified
     * @param visitedIndexes the tracked domains on the walk; never modified
     */
    private record State(
            int domainIndex,
            int maxDomainCount,
            Set<String> refusedDownstreams,
            @Nullable PrefixTree domainPrefix,
            @Nullable PrefixTree linkPrefix,
            BitSet refusedSets,
            BitSet visitedIndexes) {}

    private record Walk(
            State state,
            long priceMicros,
            int linkCount,
            @Nullable Arc lastArc,
            @Nullable Walk previous) {}

    /** An arc that is not excluded, with the price and the refusals of the domain that it enters. */
    private record Step(Arc arc, String domainId, long priceMicros, Set<String> refusedDownstreams) {}

    private final Topology topology;
    private final int originIndex;
    private final int destinationIndex;
    private final Exclusions exclusions;
    private final RouteConstraints constraints;
    private final RandomGenerator random;
    private final Map<Integer, List<Step>> stepsByDomainIndex = new HashMap<>();
    private final BitSet trackedIndexes = new BitSet();

    ConstrainedSearch(
            Topology topology,
            String origin,
            String destination,
            Exclusions exclusions,
            RouteConstraints constraints,
            RandomGenerator random) {
        this.topology = topology;
        this.originIndex = topology.findIndex(origin);
        this.destinationIndex = topology.findIndex(destination);
        this.exclusions = exclusions;
        this.constraints = constraints;
        this.random = random;
    }

    /** Returns null if no route of one link or more exists. */
    @Nullable
    Route findRoute(SearchBudget budget) throws SearchBudget.ExceededException {
        for (Walk walk = findWalk(budget); walk != null; walk = findWalk(budget)) {
            List<Arc> arcs = listArcs(walk);
            if (!trackRepeatedDomains(arcs)) {
                return topology.createRoute(originIndex, arcs);
            }
        }
        return null;
    }

    private @Nullable Walk findWalk(SearchBudget budget) throws SearchBudget.ExceededException {
        String origin = topology.getDomainId(originIndex);
        State start = new State(
                originIndex,
                Math.min(
                        constraints.getMaxDomainCount(origin),
                        constraints.getMaxDomainCount(topology.getDomainId(destinationIndex))),
                Set.of(),
                PrefixTree.findChild(constraints.getRefusedDomainSequences(), origin),
                constraints.getRefusedLinkSequences(),
                constraints.getRefusedSets(),
                new BitSet());
        Deque<Walk> queue = new ArrayDeque<>();
        queue.add(new Walk(start, constraints.getMinPriceMicros("", origin), 0, null, null));
        Map<State, Long> minPricesMicros = new HashMap<>();
        for (Walk walk = queue.poll(); walk != null; walk = queue.poll()) {
            List<Step> steps = stepsByDomainIndex.computeIfAbsent(walk.state.domainIndex, this::listSteps);
            budget.addSteps(steps.size());
            for (Step step : steps) {
                Walk next = extendWalk(walk, step);
                if (next == null) {
                    continue;
                }
                if (step.arc.to() == destinationIndex) {
                    if (!PrefixTree.isTerminal(next.state.domainPrefix)
                            && !PrefixTree.isTerminal(next.state.linkPrefix)
                            && next.state.refusedSets.isEmpty()) {
                        return next;
                    }
                } else if (next.priceMicros < minPricesMicros.getOrDefault(next.state, Long.MAX_VALUE)) {
                    // The earlier walks to this state are no longer, so only a lower price can lead further.
                    minPricesMicros.put(next.state, next.priceMicros);
                    queue.add(next);
                }
            }
        }
        return null;
    }

    private @Nullable Walk extendWalk(Walk walk, Step step) {
        State state = walk.state;
        int index = step.arc.to();
        long priceMicros = walk.priceMicros + step.priceMicros;
        int maxDomainCount = Math.min(state.maxDomainCount, constraints.getMaxDomainCount(step.domainId));
        if (priceMicros > constraints.getMaxPriceMicros()
                || walk.linkCount + 2 > maxDomainCount
                || state.visitedIndexes.get(index)
                || state.refusedDownstreams.contains(step.domainId)) {
            return null;
        }
        BitSet visitedIndexes = state.visitedIndexes;
        if (trackedIndexes.get(index)) {
            visitedIndexes = (BitSet) visitedIndexes.clone();
            visitedIndexes.set(index);
        }
        State next = new State(
                index,
                maxDomainCount,
                step.refusedDownstreams,
                PrefixTree.findChild(state.domainPrefix, step.domainId),
                PrefixTree.findChild(state.linkPrefix, step.arc.linkId()),
                constraints.retainSetsWithLink(state.refusedSets, step.arc.linkId()),
                visitedIndexes);
        return new Walk(next, priceMicros, walk.linkCount + 1, step.arc, walk);
    }

    /** The order is random, which spreads load over routes of equal length. */
    private List<Step> listSteps(int fromIndex) {
        String from = topology.getDomainId(fromIndex);
        List<Step> steps = new ArrayList<>();
        for (Arc arc : topology.getOutgoingArcs(fromIndex)) {
            String to = topology.getDomainId(arc.to());
            if (arc.to() != originIndex && exclusions.allowsStep(from, arc.linkId(), to)) {
                steps.add(new Step(
                        arc, to, constraints.getMinPriceMicros(from, to), constraints.getRefusedDownstreams(from, to)));
            }
        }
        Collections.shuffle(steps, random);
        return steps;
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
