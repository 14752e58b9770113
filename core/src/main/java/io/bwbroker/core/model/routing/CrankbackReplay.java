package io.bwbroker.core.model.routing;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.bwbroker.core.model.routing.Topology.Arc;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replays the attempts of one request against known refusals, in one A* search. It tries the links into each domain in the order of their
 * routes' costs, and records which domains those attempts would reach. So a refusal excludes a route only if each of its relays is on a
 * route that costs no more.
 */
public final class CrankbackReplay {
    /** {@code cost} is that of the best route that ends with {@code arc}. */
    private record Attempt(Arc arc, RouteCost cost) implements Comparable<Attempt> {
        @Override
        public int compareTo(Attempt other) {
            return cost.compareTo(other.cost);
        }
    }

    private final Router router;
    private final Topology topology;
    private final int destinationIndex;
    private final Exclusions exclusions;
    private final RouteMetric metric;
    private final BiPredicate<String, Predicate<String>> isRefused;

    /** For each domain, a lower bound on the links from there to the destination, or -1 if no route leads there. */
    private final int[] remainingLengths;
    /** The arcs whose costs are not needed yet, by their detour: the links that they add to that bound for the origin. */
    private final ListMultimap<Integer, Arc> deferredArcs = ArrayListMultimap.create();
    /** The attempts with the present detour. */
    private final PriorityQueue<Attempt> queue = new PriorityQueue<>();

    private int detour;
    /** For each domain, the cost of its best route without a refusal, once that is known. */
    private final @Nullable RouteCost[] costs;
    /** For each domain, the indexes of the domains that the attempts toward it have reached. */
    private final BitSet[] reachedIndexes;
    /** The links of those best routes, each with the domain that it enters. */
    private final Map<String, String> nextDomainsByLinkId = new HashMap<>();

    private CrankbackReplay(
            Router router,
            int destinationIndex,
            Exclusions exclusions,
            RouteMetric metric,
            BiPredicate<String, Predicate<String>> isRefused) {
        this.router = router;
        this.topology = router.getTopology();
        this.destinationIndex = destinationIndex;
        this.exclusions = exclusions;
        this.metric = metric;
        this.isRefused = isRefused;
        this.remainingLengths = topology.computeLengthsTo(destinationIndex);
        this.costs = new RouteCost[topology.getDomainCount()];
        this.reachedIndexes = Stream.generate(BitSet::new).limit(costs.length).toArray(BitSet[]::new);
    }

    /**
     * Returns a metric that allows only the best routes to {@code destination} without a refusal.
     *
     * @param metric must rank by length
     * @param isRefused takes a link ID, and a test for the domains that may have relayed its refusal
     */
    public static RouteMetric restrictMetric(
            Router router,
            String destination,
            Exclusions exclusions,
            RouteMetric metric,
            BiPredicate<String, Predicate<String>> isRefused) {
        int destinationIndex = router.getTopology().findIndex(destination);
        if (destinationIndex < 0) {
            return metric;
        }
        CrankbackReplay replay = new CrankbackReplay(router, destinationIndex, exclusions, metric, isRefused);
        replay.replayAttempts();
        return (from, linkId, to) ->
                to.equals(replay.nextDomainsByLinkId.get(linkId)) ? metric.getCost(from, linkId, to) : null;
    }

    private void replayAttempts() {
        settleDomain(router.getOriginIndex(), RouteCost.ZERO);
        while (true) {
            while (!queue.isEmpty() && isCompetitive(queue.element(), destinationIndex)) {
                replayAttempt(queue.remove());
            }
            if (costs[destinationIndex] != null || deferredArcs.isEmpty()) {
                return;
            }
            deferredArcs.removeAll(++detour).forEach(this::enqueueArc);
        }
    }

    private void replayAttempt(Attempt attempt) {
        int index = attempt.arc.to();
        if (isCompetitive(attempt, index) && tryArc(attempt.arc)) {
            nextDomainsByLinkId.put(attempt.arc.linkId(), topology.getDomainId(index));
            if (costs[index] == null) {
                settleDomain(index, attempt.cost);
            }
        }
    }

    /** A tie counts, because the request draws among equal routes. */
    private boolean isCompetitive(Attempt attempt, int domainIndex) {
        RouteCost cost = costs[domainIndex];
        return cost == null || attempt.cost.equals(cost);
    }

    /** Returns whether no refusal of {@code arc} counts. */
    private boolean tryArc(Arc arc) {
        // An earlier answer may have named this link too, and then the attempt reaches no domain.
        if (hasRefusal(arc)) {
            return false;
        }
        reachedIndexes[arc.to()].or(reachedIndexes[arc.from()]);
        reachedIndexes[arc.to()].set(arc.from());
        return !hasRefusal(arc);
    }

    private boolean hasRefusal(Arc arc) {
        return isRefused.test(arc.linkId(), domain -> {
            int index = topology.findIndex(domain);
            return index == arc.from() || index == arc.to() || (index >= 0 && reachedIndexes[arc.to()].get(index));
        });
    }

    private void settleDomain(int index, RouteCost cost) {
        costs[index] = cost;
        for (Arc arc : topology.getOutgoingArcs(index)) {
            if (costs[arc.to()] == null && remainingLengths[arc.to()] >= 0) {
                int addedLength = 1 + remainingLengths[arc.to()] - remainingLengths[index];
                if (addedLength == 0) {
                    enqueueArc(arc);
                } else {
                    deferredArcs.put(detour + addedLength, arc);
                }
            }
        }
    }

    private void enqueueArc(Arc arc) {
        RouteCost arcCost = costs[arc.to()] == null ? router.getCost(arc, exclusions, metric) : null;
        if (arcCost != null) {
            queue.add(new Attempt(arc, Objects.requireNonNull(costs[arc.from()]).add(arcCost)));
        }
    }
}
