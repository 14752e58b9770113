package io.bwbroker.core.origin.reroutes;

import io.bwbroker.proto.Reservation;

/**
 * Selects the feeds with a lasting refusal that a pass quotes again, in rotation. A search that fails costs several successful ones, so
 * hundreds of them in each pass would leave no time for the other feeds. See journal/decisions/cable-cut.md.
 */
final class RequoteQuota {
    /** The routes that the failing searches of one pass may try. */
    private static final int ATTEMPT_BUDGET = 256;

    private static final int AVERAGED_FAILURE_COUNT = 16;

    /** The longest rotation, in passes. */
    private static final int MAX_PASS_COUNT = 32;

    /** A success suggests that the cause of other refusals has ended too. */
    private static final int QUOTA_PER_SUCCESS = 8;

    private int firstIndex;
    private int quota = ATTEMPT_BUDGET;
    private double meanAttemptCount = 1;
    private int feedCount;
    private int successCount;

    void startPass() {
        int endIndex = firstIndex + quota;
        quota = Math.max((int) (ATTEMPT_BUDGET / meanAttemptCount), Math.ceilDiv(feedCount, MAX_PASS_COUNT))
                + QUOTA_PER_SUCCESS * successCount;
        firstIndex = endIndex >= feedCount || quota >= feedCount ? 0 : Math.max(0, endIndex - successCount);
        feedCount = 0;
        successCount = 0;
    }

    /** Called for each such feed, in the same order in each pass. */
    boolean selectNextFeed() {
        int index = feedCount++;
        return index >= firstIndex && index < firstIndex + quota;
    }

    void recordSuccess() {
        successCount++;
    }

    void recordFailure(Reservation refused) {
        meanAttemptCount += (refused.getEarlierRefusalsCount() + 1 - meanAttemptCount) / AVERAGED_FAILURE_COUNT;
    }
}
