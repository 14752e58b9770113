package io.bwbroker.core.model.routing;

import io.bwbroker.core.model.routing.Topology.Arc;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The polynomial searches from one origin. */
public final class Router {
    private final Topology topology;
    private final int originIndex;
    /** For each domain, the number of links on its shortest routes, or -1 if it has none. */
    private final int[] lengths;
    /** For each domain, the last arcs of its shortest routes. Most searches need no others. */
    private final List<List<Arc>> shortestIncomingArcs = new ArrayList<>();

    public Router(Topology topology, String origin) {
        this.topology = topology;
        this.originIndex = topology.findIndex(origin);
        this.lengths = topology.computeLengthsFrom(originIndex);
        for (int index = 0; index < lengths.length; index++) {
            shortestIncomingArcs.add(topology.getIncomingArcs(index).stream()
                    .filter(arc -> lengths[arc.from()] >= 0 && lengths[arc.to()] == lengths[arc.from()] + 1)
                    .toList());
        }
    }

    /** Returns one of the routes of least cost at random, or null if there is none. It may exceed the limit on the length of a path. */
    public @Nullable Route findRoute(
            String destination, Exclusions exclusions, RouteMetric metric, RandomGenerator random) {
        int destinationIndex = topology.findIndex(destination);
        if (destinationIndex < 0) {
            return null;
        }
        Function<Arc, @Nullable RouteCost> costs = arc -> getCost(arc, exclusions, metric);
        List<Arc> arcs = metric.ranksByLength()
                ? new CostTree(lengths.length, destinationIndex, shortestIncomingArcs::get, costs, random)
                        .findArcs(originIndex)
                : null;
        if (arcs == null) {
            arcs = createTree(destinationIndex, costs, random).findArcs(originIndex);
        }
        return arcs == null ? null : topology.createRoute(originIndex, arcs);
    }

    /** Returns the neighbours through which any shortest route leads to {@code destination}. */
    public List<String> listFirstHops(String destination) {
        int destinationIndex = topology.findIndex(destination);
        if (destinationIndex < 0 || lengths[destinationIndex] < 1) {
            return List.of();
        }
        BitSet layer = new BitSet();
        layer.set(destinationIndex);
        for (int length = lengths[destinationIndex] - 1; length > 0; length--) {
            BitSet previous = new BitSet();
            layer.stream().forEach(to -> shortestIncomingArcs.get(to).forEach(arc -> previous.set(arc.from())));
            layer = previous;
        }
        return layer.stream().mapToObj(topology::getDomainId).toList();
    }

    /** Returns two routes of least total length without a common link or transit domain, the shorter first, or an empty list. */
    List<Route> findDisjointRoutes(String destination, Exclusions exclusions, RouteMetric metric) {
        return DisjointPair.findRoutes(
                        topology,
                        originIndex,
                        topology.findIndex(destination),
                        arc -> getCost(arc, exclusions, metric) != null)
                .stream()
                .map(arcs -> topology.createRoute(originIndex, arcs))
                .toList();
    }

    public Topology getTopology() {
        return topology;
    }

    int getOriginIndex() {
        return originIndex;
    }

    CostTree createTree(int destinationIndex, Function<Arc, @Nullable RouteCost> costs, RandomGenerator random) {
        return new CostTree(lengths.length, destinationIndex, topology::getIncomingArcs, costs, random);
    }

    /** Returns null if no route may use {@code arc}. */
    @Nullable
    RouteCost getCost(Arc arc, Exclusions exclusions, RouteMetric metric) {
        String from = topology.getDomainId(arc.from());
        String to = topology.getDomainId(arc.to());
        return arc.to() != originIndex && exclusions.allowsStep(from, arc.linkId(), to)
                ? metric.getCost(from, arc.linkId(), to)
                : null;
    }
}
