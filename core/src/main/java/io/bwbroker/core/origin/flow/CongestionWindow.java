package io.bwbroker.core.origin.flow;

import io.bwbroker.core.model.routing.Route;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;

/**
 * The number of requests that may be in progress toward one destination. It holds their mean round trip at a target, so
 * that the queue stands at the origin, where it costs nothing, and not in the domains of the path. See docs/carrier/overload.md.
 *
 * <p>Requests that are crossing the network load no domain. So the window has two parts: the adaptive size, for the time in the domains,
 * and the answers within the last distance, which are the path's rate times that distance. See journal/decisions/distance.md.
 */
final class CongestionWindow {
    /** A longer round trip, without the distance, is queueing or a cold start. */
    private static final long MAX_BASE_ROUND_TRIP_MS = 250;
    /** A base round trip rises by 1 ms in this time of use, so that it follows a route that has become slower. */
    private static final long BASE_DRIFT_PERIOD_MS = 300;
    /** The period at which all origins, by their clocks, let the queues in the domains drain. */
    private static final long DRAIN_PERIOD_MS = 4000;

    /** Under lasting congestion, a late answer arrives within this many target round trips. */
    private static final int RECOVERY_ROUND_TRIP_COUNT = 4;

    private static final int MAX_ROUTE_COUNT = 256;

    /** The least round trip of one route. */
    private static final class Base {
        final long maxMs;
        double roundTripMs;
        long updateMs;
        int distanceMs;

        Base(long maxMs) {
            this.maxMs = maxMs;
            this.roundTripMs = (double) maxMs;
        }
    }

    private final int maxSize;
    /** The target round trip is the route's distance, twice the rest of its base round trip, and this. */
    private final IntSupplier targetDelayMs;

    private final Map<List<String>, Base> basesByRoute = new HashMap<>();
    /** A release waits for one replication round in each domain, and a hold for one in all. */
    private final Map<List<String>, Base> releaseBasesByRoute = new HashMap<>();

    private final ToIntFunction<List<String>> distanceMsByRoute;
    /** For each recent answer, its time plus the distance of its route. */
    private final Queue<Long> transitEndTimesMs = new PriorityQueue<>(1);

    private double size;
    /** Without the distance. */
    private long targetMs;

    private long lastDistanceMs;
    private long lastDecreaseMs;

    CongestionWindow(
            int initialSize, int maxSize, IntSupplier targetDelayMs, ToIntFunction<List<String>> distanceMsByRoute) {
        this.distanceMsByRoute = distanceMsByRoute;
        // Until the first answer, silence may be distance.
        this.lastDistanceMs = 2 * MAX_BASE_ROUND_TRIP_MS;
        this.targetDelayMs = targetDelayMs;
        this.targetMs = targetDelayMs.getAsInt();
        this.maxSize = maxSize;
        this.size = Math.min(initialSize, maxSize);
    }

    double getSize(long nowMs) {
        return size + countInTransit(nowMs);
    }

    long getLastDecreaseMs() {
        return lastDecreaseMs;
    }

    private int countInTransit(long nowMs) {
        while (!transitEndTimesMs.isEmpty() && transitEndTimesMs.element() <= nowMs) {
            transitEndTimesMs.remove();
        }
        return transitEndTimesMs.size();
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
        return targetMs + lastDistanceMs;
    }

    /** Grows the window by up to 1 for an early answer, and shrinks it by 1 for each further target that a late one took. */
    void recordRoundTrip(Route route, long roundTripMs, int activeCount, long nowMs) {
        Base base = getBase(basesByRoute, route.domains(), MAX_BASE_ROUND_TRIP_MS);
        adaptSize(base, distanceMsByRoute.applyAsInt(route.domains()), 0, roundTripMs, activeCount, nowMs);
    }

    /** As {@link #recordRoundTrip}, for a release across {@code domains}, each of which adds {@code pacingDelayMs} however small the window is. */
    void recordReleaseRoundTrip(
            List<String> domains, int pacingDelayMs, long roundTripMs, int activeCount, long nowMs) {
        Base base = getBase(releaseBasesByRoute, domains, 2 * MAX_BASE_ROUND_TRIP_MS);
        adaptSize(
                base,
                distanceMsByRoute.applyAsInt(domains),
                domains.size() * pacingDelayMs,
                roundTripMs,
                activeCount,
                nowMs);
    }

    private void adaptSize(
            Base base, int reportedDistanceMs, int extraDelayMs, long roundTripMs, int activeCount, long nowMs) {
        long baseMs = updateBaseMs(base, reportedDistanceMs, roundTripMs, nowMs);
        lastDistanceMs = Math.min(reportedDistanceMs, baseMs);
        targetMs = 2 * (baseMs - lastDistanceMs) + targetDelayMs.getAsInt() + extraDelayMs;
        double change = 1 - (double) roundTripMs / getTargetMs();
        if (change > 0 && nowMs - lastDecreaseMs > RECOVERY_ROUND_TRIP_COUNT * getTargetMs()) {
            // The congestion has ended, so the window grows as fast for each answer as that of a short path.
            change = Math.min(1, change * getTargetMs() / Math.max(1, targetMs));
        }
        // A wrong guess costs a round trip, so a delay that is shorter than the distance leaves the unused part of the
        // window.
        changeSize(change, roundTripMs - getTargetMs() > lastDistanceMs ? activeCount : Integer.MAX_VALUE, nowMs);
        if (lastDistanceMs > 0) {
            transitEndTimesMs.add(nowMs + lastDistanceMs);
        }
    }

    /** Records that a domain has answered {@code OVERLOADED}. */
    void recordOverload(int activeCount, long nowMs) {
        changeSize(-1, activeCount, nowMs);
    }

    void growSize() {
        size = Math.min(size + 1, maxSize);
    }

    private void changeSize(double change, int activeCount, long nowMs) {
        int inTransitCount = countInTransit(nowMs);
        if (change < 0) {
            lastDecreaseMs = nowMs;
            // Shrinking the unused part of the window would have no effect.
            size = Math.min(size, activeCount - inTransitCount);
        }
        size = Math.clamp(size + change, 1, maxSize);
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

    private static long updateBaseMs(Base base, int distanceMs, long roundTripMs, long nowMs) {
        if (distanceMs > base.distanceMs && distanceMs > base.roundTripMs) {
            // The base predates the news of this distance.
            base.roundTripMs = (double) roundTripMs;
        }
        base.distanceMs = distanceMs;
        double driftMs = Math.min(1, (double) (nowMs - base.updateMs) / BASE_DRIFT_PERIOD_MS);
        base.roundTripMs =
                Math.min(base.roundTripMs + driftMs, (double) Math.min(roundTripMs, base.maxMs + distanceMs));
        base.updateMs = nowMs;
        return (long) base.roundTripMs;
    }
}
