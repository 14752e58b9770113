package io.bwbroker.core.state;

/**
 * The extremes of the recent latencies, and their rate. Loss or one slow neighbour delays only some exchanges, so a high
 * minimum means a standing queue. Retransmitting into that queue would only lengthen it.
 */
public final class RecentLatency {
    private static final long WINDOW_MS = 250;
    private static final long MAX_RETRANSMISSION_INTERVAL_MS = 2000;
    private static final int RETRANSMISSION_FACTOR = 3;

    private long windowStartMs;
    private long minimumMs;
    private long previousMinimumMs;
    private long maximumMs;
    private long previousMaximumMs;
    private int sampleCount;
    private int previousSampleCount;
    private long lastSampleMs;

    public void addSample(long startMs, long nowMs) {
        if (nowMs - windowStartMs >= WINDOW_MS) {
            boolean adjacent = nowMs - windowStartMs < 2 * WINDOW_MS;
            previousMinimumMs = adjacent ? minimumMs : nowMs - startMs;
            previousSampleCount = adjacent ? sampleCount : 0;
            previousMaximumMs = adjacent ? maximumMs : 0;
            maximumMs = 0;
            windowStartMs = nowMs;
            sampleCount = 0;
        }
        minimumMs = sampleCount++ == 0 ? nowMs - startMs : Math.min(minimumMs, nowMs - startMs);
        maximumMs = Math.max(maximumMs, nowMs - startMs);
        lastSampleMs = nowMs;
    }

    /** Returns the least latency of the last 250 to 500 ms with samples, or 0 if there has been none for a while. */
    public long getMinimumMs(long nowMs) {
        return nowMs - lastSampleMs > MAX_RETRANSMISSION_INTERVAL_MS ? 0 : Math.min(minimumMs, previousMinimumMs);
    }

    /** Returns the time since the last sample. */
    public long getSilenceMs(long nowMs) {
        return nowMs - lastSampleMs;
    }

    /** Returns about how many exchanges ended in the last 500 ms with samples, so silence does not lower it. */
    public int getRecentCount() {
        return 2 * Math.max(sampleCount, previousSampleCount);
    }

    /** Exceeds the slowest recent exchange, because a queue may stand on one path only, and grows with {@code ageMs}. */
    public long getRetransmissionIntervalMs(long minimumIntervalMs, long ageMs, long nowMs) {
        long slowestMs =
                getSilenceMs(nowMs) > MAX_RETRANSMISSION_INTERVAL_MS ? 0 : Math.max(maximumMs, previousMaximumMs);
        return Math.clamp(
                Math.max(RETRANSMISSION_FACTOR * slowestMs, ageMs / 2),
                minimumIntervalMs,
                MAX_RETRANSMISSION_INTERVAL_MS);
    }
}
