package io.bwbroker.core.origin;

import io.bwbroker.core.api.Limits;

/**
 * When an origin repeats an unanswered signal. A session loses nothing, and a new session has its signals repeated at
 * once, so this timer is the last resort. It must not fire for signals that merely wait in a queue.
 */
final class ResendInterval {
    static final long MIN_MS = 300;
    private static final long MAX_MS = 2000;
    private static final int ROUND_TRIP_FACTOR = 3;

    private long slowestRoundTripMs;
    private long slowestExpiryMs;

    void recordRoundTrip(long roundTripMs, long nowMs) {
        if (roundTripMs >= slowestRoundTripMs || nowMs >= slowestExpiryMs) {
            slowestRoundTripMs = roundTripMs;
            slowestExpiryMs = nowMs + roundTripMs + MIN_MS;
        }
    }

    /** Exceeds the slowest recent round trip, because a queue may stand on one path only, and grows with {@code ageMs}. */
    long getIntervalMs(long ageMs, long nowMs) {
        long slowestMs = nowMs < slowestExpiryMs ? slowestRoundTripMs : 0;
        return Math.max(
                Math.min(ROUND_TRIP_FACTOR * slowestMs, Limits.DEADLINE_MS), Math.clamp(ageMs / 2, MIN_MS, MAX_MS));
    }
}
