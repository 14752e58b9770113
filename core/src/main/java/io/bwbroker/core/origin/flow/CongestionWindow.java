package io.bwbroker.core.origin.flow;

import io.bwbroker.core.model.routing.Route;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;

/**
 * The number of requests that may be in progress toward one destination. It holds their mean round trip at a target, so
 * that the queue stands at the origin, where it costs nothing, and not in the domains of the path. See docs/carrier/overload.md.
 */
final class CongestionWindow {
    /** A longer round trip is queueing or a cold start rather than distance. */
    private static final long MAX_BASE_ROUND_TRIP_MS = 250;
    /** A base round trip rises by 1 ms in this time of use, so that it follows a route that has become slower. */
    private static final long BASE_DRIFT_PERIOD_MS = 300;
    /** The period at which all origins, by their clocks, let the queues in the domains drain. */
    private static final long DRAIN_PERIOD_MS = 4000;

    private static final int MAX_ROUTE_COUNT = 256;

    /** The least round trip of one route. */
    private static final class Base {
        final long maxMs;
        double roundTripMs;
        long updateMs;

        Base(long maxMs) {
            this.maxMs = maxMs;
            this.roundTripMs = (double) maxMs;
        }
    }

    private final int maxSize;
    /** The target round trip is twice the route's base round trip plus this. */
    private final IntSupplier targetDelayMs;

    private final Map<List<String>, Base> basesByRoute = new HashMap<>();
    /** A release waits for one replication round in each domain, and a hold for one in all. */
    private final Map<List<String>, Base> releaseBasesByRoute = new HashMap<>();

    private double size;
    private long targetMs;

    CongestionWindow(int initialSize, int maxSize, IntSupplier targetDelayMs) {
        this.targetDelayMs = targetDelayMs;
        this.targetMs = targetDelayMs.getAsInt();
        this.maxSize = maxSize;
        this.size = Math.min(initialSize, maxSize);
    }

    double getSize() {
        return size;
    }

    void resetSize() {
        size = maxSize;
    }

    /** Returns whether to start no waiting request. Under lasting load, only such a pause reveals the base round trip. */
    boolean isPaused(long timeMs) {
        return timeMs % DRAIN_PERIOD_MS < targetMs;
    }

    /** Returns the target round trip of the route that answered last. */
    long getTargetMs() {
        return targetMs;
    }

    /** Grows the window by up to 1 for an early answer, and shrinks it by 1 for each further target that a late one took. */
    void recordRoundTrip(Route route, long roundTripMs, int activeCount, long nowMs) {
        adaptSize(getBase(basesByRoute, route.domains(), MAX_BASE_ROUND_TRIP_MS), 0, roundTripMs, activeCount, nowMs);
    }

    /** As {@link #recordRoundTrip}, for a release across {@code domains}, each of which adds {@code pacingDelayMs} however small the window is. */
    void recordReleaseRoundTrip(
            List<String> domains, int pacingDelayMs, long roundTripMs, int activeCount, long nowMs) {
        Base base = getBase(releaseBasesByRoute, domains, 2 * MAX_BASE_ROUND_TRIP_MS);
        adaptSize(base, domains.size() * pacingDelayMs, roundTripMs, activeCount, nowMs);
    }

    private void adaptSize(Base base, int extraDelayMs, long roundTripMs, int activeCount, long nowMs) {
        targetMs = 2 * updateBaseMs(base, roundTripMs, nowMs) + targetDelayMs.getAsInt() + extraDelayMs;
        changeSize(1 - (double) roundTripMs / targetMs, activeCount);
    }

    /** Records that a domain has answered {@code OVERLOADED}. */
    void recordOverload(int activeCount) {
        changeSize(-1, activeCount);
    }

    void growSize() {
        changeSize(1, 0);
    }

    private void changeSize(double change, int activeCount) {
        // Shrinking the unused part of the window would have no effect.
        size = Math.clamp((change < 0 ? Math.min(size, activeCount) : size) + change, 1, maxSize);
    }

    private static Base getBase(Map<List<String>, Base> bases, List<String> domains, long maxMs) {
        Base base = bases.get(domains);
        if (base == null) {
            if (bases.size() > MAX_ROUTE_COUNT) {
                bases.clear();
            }
            base = new Base(maxMs);
            bases.put(domains, base);
        }
        return base;
    }

    private static long updateBaseMs(Base base, long roundTripMs, long nowMs) {
        double driftMs = Math.min(1, (double) (nowMs - base.updateMs) / BASE_DRIFT_PERIOD_MS);
        base.roundTripMs = Math.min(base.roundTripMs + driftMs, (double) Math.min(roundTripMs, base.maxMs));
        base.updateMs = nowMs;
        return (long) base.roundTripMs;
    }
}
