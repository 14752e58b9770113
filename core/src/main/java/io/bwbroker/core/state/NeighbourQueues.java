package io.bwbroker.core.state;

import java.util.HashMap;
import java.util.Map;

/**
 * The longest round trip of the markers that have recently returned from each neighbour. A path learns of its queue only when its own first
 * marker is back, so until then the other paths through that neighbour are the only evidence that the marker is waiting, and not lost.
 */
final class NeighbourQueues {
    private record Sample(long roundTripMs, long expiryMs) {}

    private final Map<String, Sample> samplesByNeighbour = new HashMap<>();

    /** The sample counts for {@code roundTripMs}, within which a standing queue returns the next marker. */
    void recordRoundTrip(String neighbourId, long roundTripMs, long nowMs) {
        if (roundTripMs >= PathMonitor.SLOW_ROUND_TRIP_MS) {
            Sample sample = samplesByNeighbour.get(neighbourId);
            if (sample == null || nowMs + roundTripMs >= sample.expiryMs) {
                samplesByNeighbour.put(neighbourId, new Sample(roundTripMs, nowMs + roundTripMs));
            }
        }
    }

    /** Returns 0 unless a path through {@code neighbourId} has recently been slow. */
    long getRoundTripMs(String neighbourId, long nowMs) {
        Sample sample = samplesByNeighbour.get(neighbourId);
        return sample != null && nowMs < sample.expiryMs ? sample.roundTripMs : 0;
    }
}
