package io.bwbroker.core.model.routing;

import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.routing.Topology.Arc;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Finds the routes with the fewest domains from one origin, and picks uniformly among them. */
public final class Router {
    private static final int MAX_SAMPLE_COUNT = 8;
    private static final int MAX_CACHED_ROUTES_PER_DESTINATION = 256;

    /** For each domain, the length and the number of its shortest routes. The length is -1 if it was not reached. */
    private record ShortestRoutes(int[] lengths, double[] counts, Predicate<Arc> allowed) {}

    private final Topology topology;
    private final int originIndex;
    private final ShortestRoutes unrestricted;
    /** The unrestricted routes that have been drawn, by destination and rank. */
    private final @Nullable Route[][] cachedRoutes;

    public Router(Topology topology, String origin) {
        this.topology = topology;
        this.originIndex = topology.findIndex(origin);
        this.unrestricted = search(-1, arc -> true);
        this.cachedRoutes = new Route[topology.getDomainCount()][0];
    }

    /**
     * Returns a shortest route, or null if there is none.
     *
     * @param preferred breaks ties: a few routes are drawn, and the first that it accepts is returned
     */
    public @Nullable Route findRoute(
            String destination, Exclusions exclusions, Predicate<Route> preferred, RandomGenerator random) {
        int destinationIndex = topology.findIndex(destination);
        if (destinationIndex < 0) {
            return null;
        }
        ShortestRoutes routes =
                exclusions == Exclusions.NONE ? unrestricted : search(destinationIndex, createFilter(exclusions));
        int length = routes.lengths[destinationIndex];
        if (length < 0 || length >= Limits.MAX_PATH_DOMAINS) {
            return null;
        }
        Route route = drawRoute(routes, destinationIndex, random);
        for (int i = 1; i < MAX_SAMPLE_COUNT && !preferred.test(route); i++) {
            route = drawRoute(routes, destinationIndex, random);
        }
        return route;
    }

    /** Returns the neighbours through which any shortest route leads to {@code destination}. */
    public List<String> listFirstHops(String destination) {
        int destinationIndex = topology.findIndex(destination);
        int[] lengths = unrestricted.lengths;
        if (destinationIndex < 0 || lengths[destinationIndex] < 1) {
            return List.of();
        }
        BitSet layer = new BitSet();
        layer.set(destinationIndex);
        for (int length = lengths[destinationIndex] - 1; length > 0; length--) {
            BitSet previous = new BitSet();
            for (int to : layer.stream().toArray()) {
                for (Arc arc : topology.getIncomingArcs(to)) {
                    if (lengths[arc.from()] == length) {
                        previous.set(arc.from());
                    }
                }
            }
            layer = previous;
        }
        return layer.stream().mapToObj(topology::getDomainId).toList();
    }

    /** Returns two diverse routes of least total length, the shorter first, or an empty list if there are none. */
    List<Route> findDiverseRoutes(String destination, Exclusions exclusions) {
        return DisjointPair.findRoutes(topology, originIndex, topology.findIndex(destination), createFilter(exclusions))
                .stream()
                .map(arcs -> topology.createRoute(originIndex, arcs))
                .toList();
    }

    Topology getTopology() {
        return topology;
    }

    private Predicate<Arc> createFilter(Exclusions exclusions) {
        return arc ->
                exclusions.allowsStep(topology.getDomainId(arc.from()), arc.linkId(), topology.getDomainId(arc.to()));
    }

    /** Searches breadth first, until the routes to {@code destinationIndex} are complete. */
    private ShortestRoutes search(int destinationIndex, Predicate<Arc> allowed) {
        int[] lengths = new int[topology.getDomainCount()];
        double[] counts = new double[lengths.length];
        int[] queue = new int[lengths.length];
        Arrays.fill(lengths, -1);
        lengths[originIndex] = 0;
        counts[originIndex] = 1;
        queue[0] = originIndex;
        for (int head = 0, tail = 1; head < tail && queue[head] != destinationIndex; head++) {
            int from = queue[head];
            for (Arc arc : topology.getOutgoingArcs(from)) {
                int to = arc.to();
                if ((lengths[to] < 0 || lengths[to] == lengths[from] + 1) && allowed.test(arc)) {
                    if (lengths[to] < 0) {
                        lengths[to] = lengths[from] + 1;
                        queue[tail++] = to;
                    }
                    counts[to] += counts[from];
                }
            }
        }
        return new ShortestRoutes(lengths, counts, allowed);
    }

    private Route drawRoute(ShortestRoutes routes, int destinationIndex, RandomGenerator random) {
        double count = routes.counts[destinationIndex];
        double rank = Math.floor(random.nextDouble() * count);
        if (routes != unrestricted || count > MAX_CACHED_ROUTES_PER_DESTINATION) {
            return createRoute(routes, destinationIndex, rank);
        }
        if (cachedRoutes[destinationIndex].length == 0) {
            cachedRoutes[destinationIndex] = new Route[(int) count];
        }
        Route route = cachedRoutes[destinationIndex][(int) rank];
        if (route == null) {
            route = createRoute(routes, destinationIndex, rank);
            cachedRoutes[destinationIndex][(int) rank] = route;
        }
        return route;
    }

    /** Walks back from the destination. Each arc takes as many ranks as there are shortest routes that end with it. */
    private Route createRoute(ShortestRoutes routes, int destinationIndex, double rank) {
        List<Arc> arcs = new ArrayList<>();
        double remainingRank = rank;
        for (int to = destinationIndex; to != originIndex; ) {
            Arc chosen = null;
            for (Arc arc : topology.getIncomingArcs(to)) {
                if (remainingRank >= 0
                        && routes.lengths[arc.from()] == routes.lengths[to] - 1
                        && routes.allowed.test(arc)) {
                    chosen = arc;
                    remainingRank -= routes.counts[arc.from()];
                }
            }
            arcs.add(Objects.requireNonNull(chosen));
            to = chosen.from();
            remainingRank += routes.counts[to];
        }
        return topology.createRoute(originIndex, arcs.reversed());
    }
}
