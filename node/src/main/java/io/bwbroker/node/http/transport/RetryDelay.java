package io.bwbroker.node.http.transport;

/**
 * Chooses the {@code Retry-After} of a 429. Each shed request gets the next free time slot, so that the retries return
 * at twice the highest rate at which the node has recently served, however many clients wait. See journal/decisions/overload.md.
 */
final class RetryDelay {
    /** A node gets faster as other origins finish, so a longer prediction would leave it idle while its clients sleep. */
    private static final long MAX_DELAY_MS = 10_000;

    /** A burst is shed before the node has measured what it can serve. */
    private static final int MIN_SERVED_PER_S = 500;

    private static final long WINDOW_MS = 1_000;

    private long windowStartMs;
    private int servedCount;
    private long peakServedPerS;
    private double nextSlotMs = Double.NEGATIVE_INFINITY;

    RetryDelay(long nowMs) {
        windowStartMs = nowMs;
    }

    /** Counts a response other than 429. */
    void countServedRequest(long nowMs) {
        advanceWindow(nowMs);
        servedCount++;
    }

    /** Returns the delay of a shed request in seconds, from 1 to 10. */
    int countShedRequest(long nowMs) {
        advanceWindow(nowMs);
        double slotMs = 1_000.0 / (2 * Math.max(Math.max(MIN_SERVED_PER_S, servedCount), peakServedPerS));
        nextSlotMs = Math.clamp(nextSlotMs + slotMs, (double) nowMs, (double) (nowMs + MAX_DELAY_MS));
        return Math.max(1, (int) Math.ceil((nextSlotMs - nowMs) / 1_000));
    }

    /** Returns whether a request has been shed within {@code periodMs}, or is still due to return. */
    boolean hasShedWithin(long periodMs, long nowMs) {
        return nextSlotMs > (double) (nowMs - periodMs);
    }

    private void advanceWindow(long nowMs) {
        if (nowMs - windowStartMs >= WINDOW_MS) {
            long elapsedMs = nowMs - windowStartMs;
            peakServedPerS = Math.max(
                    servedCount * 1_000L / elapsedMs, peakServedPerS - peakServedPerS * elapsedMs / MAX_DELAY_MS);
            servedCount = 0;
            windowStartMs = nowMs;
        }
    }
}
