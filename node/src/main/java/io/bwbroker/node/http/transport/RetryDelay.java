package io.bwbroker.node.http.transport;

/**
 * Chooses the {@code Retry-After} of a 429. Each retry of a shed request costs CPU too, so with a fixed delay a large
 * backlog of clients would leave none for the requests that were taken. See journal/overload.md.
 */
final class RetryDelay {
    private static final int MAX_DELAY_S = 5;
    private static final int SHED_REQUESTS_PER_DELAY_S = 50;
    private static final long WINDOW_MS = 1000;

    private long windowStartMs;
    private int shedCount;
    private int previousShedCount;

    /** Counts a shed request, and returns its delay in seconds, which grows with the recent rate of shedding. */
    int countShedRequest(long nowMs) {
        if (nowMs - windowStartMs >= WINDOW_MS) {
            previousShedCount = nowMs - windowStartMs < 2 * WINDOW_MS ? shedCount : 0;
            shedCount = 0;
            windowStartMs = nowMs;
        }
        return Math.min(MAX_DELAY_S, 1 + Math.max(shedCount++, previousShedCount) / SHED_REQUESTS_PER_DELAY_S);
    }
}
