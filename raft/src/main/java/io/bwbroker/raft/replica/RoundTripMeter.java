package io.bwbroker.raft.replica;

/** The least recent round-trip time to one follower. Queues and stalls only add to a sample, so the minimum is the distance. */
final class RoundTripMeter {
    /** A sample counts for one or two such periods. */
    private static final long PERIOD_MS = 5000;

    private static final int NO_SAMPLE = Integer.MAX_VALUE;

    private long periodEndMs;
    private int currentMinMs = NO_SAMPLE;
    private int previousMinMs = NO_SAMPLE;

    void addSample(long roundTripMs, long nowMs) {
        if (nowMs >= periodEndMs) {
            periodEndMs = nowMs + PERIOD_MS;
            previousMinMs = currentMinMs;
            currentMinMs = NO_SAMPLE;
        }
        // Rounding, or a step of the wall clock, can make a sample negative.
        currentMinMs = Math.min(currentMinMs, Math.clamp(roundTripMs, 0, NO_SAMPLE));
    }

    /** Returns 0 without a sample. */
    int getRoundTripMs() {
        int minMs = Math.min(currentMinMs, previousMinMs);
        return minMs == NO_SAMPLE ? 0 : minMs;
    }
}
