package io.bwbroker.core.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The distance of each path: the part of its round trip that signals spend in the network, which no load changes. An origin cannot tell it
 * from queueing, so the leaders measure their own borders, and a marker adds them up. See journal/decisions/distance.md.
 */
public final class PathDistances {
    /** Bounds the effect of a neighbour's wrong figure. */
    public static final int MAX_DISTANCE_MS = 2000;

    /** The send time of a marker that only measures, which the {@link PathMonitor} ignores. */
    private static final long NO_SEND_TIME = -1;

    private static final long MEASUREMENT_INTERVAL_MS = 5000;
    private static final int MAX_PATH_COUNT = 4096;

    private static final class Measurement {
        int onwardDistanceMs;
        long expiryMs;
    }

    private final Scheduler scheduler;
    private final PathMonitor monitor;
    private final SequencedMap<List<String>, Measurement> measurementsByPath = new LinkedHashMap<>();

    PathDistances(Scheduler scheduler, PathMonitor monitor) {
        this.scheduler = scheduler;
        this.monitor = monitor;
    }

    /** {@code domains} starts with this one. A border that no marker has crossed counts as 0, unless it is the first. */
    public int getDistanceMs(List<String> domains) {
        if (domains.size() < 2) {
            return 0;
        }
        Measurement measurement = domains.size() == 2 ? null : measurementsByPath.get(domains);
        int onwardDistanceMs = measurement == null ? 0 : measurement.onwardDistanceMs;
        return Math.min(getBorderDistanceMs(domains.get(1)) + onwardDistanceMs, MAX_DISTANCE_MS);
    }

    public int getBorderDistanceMs(String neighbourId) {
        return monitor.getTransport().getBorderDistanceMs(neighbourId);
    }

    /** Sends a marker along {@code domains}, unless one has left recently. */
    public void measureDistance(List<String> domains) {
        if (domains.size() <= 2) {
            return;
        }
        Measurement measurement = getMeasurement(domains);
        long nowMs = scheduler.getMonotonicMs();
        if (nowMs >= measurement.expiryMs && monitor.getTransport().acceptsMarkers(domains.get(1))) {
            measurement.expiryMs = nowMs + MEASUREMENT_INTERVAL_MS;
            monitor.getTransport().sendMarker(domains.subList(1, domains.size()), NO_SEND_TIME);
        }
    }

    /** {@code onwardDistanceMs} comes from a neighbour, so it may be any value. A marker that has turned back early gives a lower bound. */
    public void recordDistance(List<String> domains, int onwardDistanceMs, boolean reachedEnd) {
        if (onwardDistanceMs > 0 || measurementsByPath.containsKey(domains)) {
            Measurement measurement = getMeasurement(domains);
            measurement.onwardDistanceMs =
                    Math.clamp(onwardDistanceMs, reachedEnd ? 0 : measurement.onwardDistanceMs, MAX_DISTANCE_MS);
        }
    }

    private Measurement getMeasurement(List<String> domains) {
        Measurement measurement = measurementsByPath.get(domains);
        if (measurement == null) {
            if (measurementsByPath.size() == MAX_PATH_COUNT) {
                measurementsByPath.pollFirstEntry();
            }
            measurement = new Measurement();
            measurementsByPath.put(List.copyOf(domains), measurement);
        }
        return measurement;
    }
}
