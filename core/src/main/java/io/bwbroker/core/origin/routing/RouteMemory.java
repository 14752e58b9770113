package io.bwbroker.core.origin.routing;

import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Reservation;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the leader of an origin has learned about other domains from all requests. Its size is bounded by that of the directory. */
public final class RouteMemory {
    /** A price counts as known for this long. */
    private static final long MAX_PRICE_AGE_MS = 50_000;

    private static final long OBSTACLE_MEMORY_MS = 5000;

    /** An origin with more requests than one in this time is busy, once they have exceeded the allowance. */
    private static final long BUSY_INTERVAL_MS = 100;

    private static final long BUSY_ALLOWANCE_MS = 16 * BUSY_INTERVAL_MS;

    /**
     * A domain was unreachable, or its rules have refused a request.
     *
     * @param upstream null for every neighbour
     * @param refused null for every request
     */
    record Obstacle(@Nullable String upstream, @Nullable Refused refused, long expiryMs) {
        boolean appliesTo(String from, String customer, Demand demand) {
            return (upstream == null || upstream.equals(from))
                    && (refused == null
                            || (refused.customer.equals(customer)
                                    && demand.mbps() >= refused.demand.mbps()
                                    && demand.getDurationS() >= refused.demand.getDurationS()
                                    && demand.overlaps(refused.demand)));
        }
    }

    record Refused(String customer, Demand demand) {}

    public final RecentOutages recentOutages = new RecentOutages();

    final PriceBook prices = new PriceBook();
    final FullLinks fullLinks = new FullLinks();

    private final Map<String, Obstacle> obstaclesByDomain = new HashMap<>();
    private final DomainState state;
    private final Scheduler scheduler;
    private @Nullable Topology knownTopology;
    /** A leaky bucket of the requests: when it will be empty. */
    private long idleTimeMs = Long.MIN_VALUE;

    public RouteMemory(DomainState state, Scheduler scheduler) {
        this.state = state;
        this.scheduler = scheduler;
    }

    /** See {@link RouteRanking#isExact}. */
    public RouteRanking createRanking(Reservation reservation, boolean exact) {
        long nowMs = getNowMs();
        idleTimeMs = Math.min(Math.max(idleTimeMs, nowMs) + BUSY_INTERVAL_MS, nowMs + 2 * BUSY_ALLOWANCE_MS);
        return createRanking(reservation, exact, MAX_PRICE_AGE_MS);
    }

    /** An older price than {@code maxPriceAgeMs} counts as unknown in an exact ranking. */
    public RouteRanking createRanking(Reservation reservation, boolean exact, long maxPriceAgeMs) {
        long nowMs = getNowMs();
        fullLinks.removeObsolete(nowMs);
        Topology topology = getTopology();
        if (!topology.equals(knownTopology)) {
            knownTopology = topology;
            prices.retainDomains(topology::containsDomain);
            obstaclesByDomain.keySet().removeIf(domain -> !topology.containsDomain(domain));
        }
        return new RouteRanking(this, reservation, exact, nowMs - maxPriceAgeMs);
    }

    /** In a burst, the last capacity of a link is gone by the time a smaller request tries it. */
    boolean isBusy(long nowMs) {
        return idleTimeMs > nowMs + BUSY_ALLOWANCE_MS;
    }

    Topology getTopology() {
        return state.getConfig().getTopology();
    }

    long getNowMs() {
        return scheduler.getMonotonicMs();
    }

    void addObstacle(String domain, @Nullable String upstream, @Nullable Refused refused) {
        obstaclesByDomain.put(domain, new Obstacle(upstream, refused, getNowMs() + OBSTACLE_MEMORY_MS));
    }

    @Nullable
    Obstacle findObstacle(String domain, long nowMs) {
        Obstacle obstacle = obstaclesByDomain.get(domain);
        return obstacle != null && nowMs < obstacle.expiryMs ? obstacle : null;
    }

    void removeObstacle(String domain) {
        obstaclesByDomain.remove(domain);
    }
}
