package io.bwbroker.core.origin.attempts;

import io.bwbroker.core.api.Limits;

/** The longest delay that an origin has seen end in the last 4 to 8 s: a round trip, or a pause of its own state thread. */
public final class RecentDelays {
    private long period;
    private long currentMaxMs;
    private long previousMaxMs;

    public void recordDelay(long delayMs, long nowMs) {
        advancePeriod(nowMs);
        currentMaxMs = Math.max(currentMaxMs, delayMs);
    }

    long getMaxMs(long nowMs) {
        advancePeriod(nowMs);
        return Math.max(currentMaxMs, previousMaxMs);
    }

    private void advancePeriod(long nowMs) {
        long newPeriod = Math.floorDiv(nowMs, Limits.DEADLINE_MS);
        if (newPeriod != period) {
            previousMaxMs = newPeriod == period + 1 ? currentMaxMs : 0;
            currentMaxMs = 0;
            period = newPeriod;
        }
    }
}
