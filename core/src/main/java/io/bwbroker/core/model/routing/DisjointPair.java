package io.bwbroker.core.model.routing;

import io.bwbroker.core.model.routing.Topology.Arc;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds two routes of least total length that share no link and no transit domain, as a minimum-cost flow of two units.
 * Domain {@code i} is split into the vertices {@code 2i} (entry) and {@code 2i + 1} (exit), joined by one unit.
 */
final class DisjointPair {
    private static final class Edge {
        final int from;
        final int to;
        final @Nullable Arc arc;
        boolean used;

        Edge(int from, int to, @Nullable Arc arc) {
            this.from = from;
            this.to = to;
            this.arc = arc;
        }
    }

    private DisjointPair() {}

    /** Returns both routes, the shorter first, or an empty list if no pair exists. */
    static List<List<Arc>> findRoutes(Topology topology, int origin, int destination, Predicate<Arc> allowed) {
        List<Edge> edges = new ArrayList<>();
        for (int index = 0; index < topology.getDomainCount(); index++) {
            edges.add(new Edge(2 * index, 2 * index + 1, null));
            for (Arc arc : topology.getOutgoingArcs(index)) {
                if (allowed.test(arc)) {
                    edges.add(new Edge(2 * index + 1, 2 * arc.to(), arc));
                }
            }
        }
        for (int unit = 0; unit < 2; unit++) {
            if (!augmentFlow(edges, 2 * topology.getDomainCount(), 2 * origin + 1, 2 * destination)) {
                return List.of();
            }
        }
        List<Arc> usedArcs = edges.stream()
                .filter(edge -> edge.used)
                .map(edge -> edge.arc)
                .filter(Objects::nonNull)
                .toList();
        return usedArcs.stream()
                .filter(arc -> arc.from() == origin)
                .map(first -> followArcs(usedArcs, first, destination))
                .sorted(Comparator.comparingInt(List::size))
                .toList();
    }

    /** Sends one unit along a cheapest residual path, found with Bellman-Ford because used edges have negative cost. */
    private static boolean augmentFlow(List<Edge> edges, int vertexCount, int source, int sink) {
        int[] costs = new int[vertexCount];
        Edge[] lastEdges = new Edge[vertexCount];
        Arrays.fill(costs, Integer.MAX_VALUE);
        costs[source] = 0;
        for (boolean changed = true; changed; ) {
            changed = false;
            for (Edge edge : edges) {
                int from = edge.used ? edge.to : edge.from;
                int to = edge.used ? edge.from : edge.to;
                int cost = edge.arc == null ? 0 : edge.used ? -1 : 1;
                if (costs[from] != Integer.MAX_VALUE && costs[from] + cost < costs[to]) {
                    costs[to] = costs[from] + cost;
                    lastEdges[to] = edge;
                    changed = true;
                }
            }
        }
        if (costs[sink] == Integer.MAX_VALUE) {
            return false;
        }
        for (int vertex = sink; vertex != source; ) {
            Edge edge = lastEdges[vertex];
            vertex = edge.used ? edge.to : edge.from;
            edge.used = !edge.used;
        }
        return true;
    }

    private static List<Arc> followArcs(List<Arc> usedArcs, Arc first, int destination) {
        List<Arc> route = new ArrayList<>(List.of(first));
        while (route.getLast().to() != destination) {
            int from = route.getLast().to();
            route.add(usedArcs.stream()
                    .filter(arc -> arc.from() == from)
                    .findFirst()
                    .orElseThrow());
        }
        return route;
    }
}
