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
        double roundTripMs = MAX_BASE_ROUND_TRIP_MS;
        long updateMs;
    }

    private final int maxSize;
    /** The target round trip is twice the route's base round trip plus this. */
    private final IntSupplier targetDelayMs;

    private final Map<List<String>, Base> basesByRoute = new HashMap<>();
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
        targetMs = 2 * updateBaseMs(route, roundTripMs, nowMs) + targetDelayMs.getAsInt();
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

    private long updateBaseMs(Route route, long roundTripMs, long nowMs) {
        if (basesByRoute.size() > MAX_ROUTE_COUNT) {
            basesByRoute.clear();
        }
        Base base = basesByRoute.computeIfAbsent(route.domains(), _ -> new Base());
        double driftMs = Math.min(1, (double) (nowMs - base.updateMs) / BASE_DRIFT_PERIOD_MS);
        base.roundTripMs = Math.min(base.roundTripMs + driftMs, (double) Math.min(roundTripMs, MAX_BASE_ROUND_TRIP_MS));
        base.updateMs = nowMs;
        return (long) base.roundTripMs;
    }
}
