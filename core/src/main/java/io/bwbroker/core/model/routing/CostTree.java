package io.bwbroker.core.model.routing;

import io.bwbroker.core.model.routing.Topology.Arc;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The routes of least cost to one destination, by Dijkstra's algorithm. Of equal routes, each is equally likely to be in the tree. */
final class CostTree {
    private static final class Label implements Comparable<Label> {
        final int domainIndex;
        final RouteCost cost;
        /** The number of routes with this cost. */
        double routeCount;

        @Nullable
        Arc nextArc;

        boolean settled;

        Label(int domainIndex, RouteCost cost, double routeCount, @Nullable Arc nextArc) {
            this.domainIndex = domainIndex;
            this.cost = cost;
            this.routeCount = routeCount;
            this.nextArc = nextArc;
        }

        @Override
        public int compareTo(Label other) {
            return cost.compareTo(other.cost);
        }
    }

    private final @Nullable Label[] labels;
    private final PriorityQueue<Label> queue = new PriorityQueue<>();
    private final IntFunction<List<Arc>> incomingArcs;
    private final Function<Arc, @Nullable RouteCost> costs;
    private final RandomGenerator random;

    /** The tree grows on demand. {@code costs} returns null for an arc that no route may use. */
    CostTree(
            int domainCount,
            int destinationIndex,
            IntFunction<List<Arc>> incomingArcs,
            Function<Arc, @Nullable RouteCost> costs,
            RandomGenerator random) {
        this.labels = new Label[domainCount];
        this.incomingArcs = incomingArcs;
        this.costs = costs;
        this.random = random;
        addLabel(new Label(destinationIndex, RouteCost.ZERO, 1, null));
    }

    /** Returns the least cost from {@code domainIndex} to the destination, or null if no route leads there. */
    @Nullable
    RouteCost findCost(int domainIndex) {
        while (!queue.isEmpty() && !isSettled(domainIndex)) {
            Label label = queue.remove();
            if (!isSettled(label.domainIndex)) {
                settleLabel(label);
            }
        }
        Label label = labels[domainIndex];
        return label == null ? null : label.cost;
    }

    /** Returns the arcs from {@code domainIndex} to the destination, or null if no route leads there. */
    @Nullable
    List<Arc> findArcs(int domainIndex) {
        if (findCost(domainIndex) == null) {
            return null;
        }
        List<Arc> arcs = new ArrayList<>();
        for (Arc arc = getNextArc(domainIndex); arc != null; arc = getNextArc(arc.to())) {
            arcs.add(arc);
        }
        return arcs;
    }

    private void settleLabel(Label label) {
        label.settled = true;
        for (Arc arc : incomingArcs.apply(label.domainIndex)) {
            RouteCost arcCost = isSettled(arc.from()) ? null : costs.apply(arc);
            if (arcCost == null) {
                continue;
            }
            RouteCost cost = label.cost.add(arcCost);
            Label known = labels[arc.from()];
            if (known == null || cost.compareTo(known.cost) < 0) {
                addLabel(new Label(arc.from(), cost, label.routeCount, arc));
            } else if (cost.equals(known.cost)) {
                known.routeCount += label.routeCount;
                if (random.nextDouble() * known.routeCount < label.routeCount) {
                    known.nextArc = arc;
                }
            }
        }
    }

    private void addLabel(Label label) {
        labels[label.domainIndex] = label;
        queue.add(label);
    }

    private boolean isSettled(int domainIndex) {
        Label label = labels[domainIndex];
        return label != null && label.settled;
    }

    private @Nullable Arc getNextArc(int domainIndex) {
        return Objects.requireNonNull(labels[domainIndex]).nextArc;
    }
}
