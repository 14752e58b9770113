package io.bwbroker.core.origin;

import io.bwbroker.core.api.Limits;
import io.bwbroker.core.state.ClockGuard;

/** When a request or a group is refused for lack of progress. Load must only delay it. See docs/overload.md. */
final class Deadline {
    /** Ends a request that a neighbour keeps waiting, while the other domains still accept its times. */
    private static final long MAX_AGE_MS = ClockGuard.MAX_SIGNAL_DELAY_S * 1000;

    private final Coordinator coordinator;
    private final long startMs;
    private long progressMs;
    private boolean stalled;

    Deadline(Coordinator coordinator) {
        this.coordinator = coordinator;
        this.startMs = coordinator.getMonotonicMs();
        this.progressMs = startMs;
    }

    long getAgeMs(long nowMs) {
        return nowMs - startMs;
    }

    void recordProgress() {
        progressMs = coordinator.getMonotonicMs();
        stalled = false;
    }

    /** Records that holds which are already a deadline old are in the way. */
    void recordStall() {
        stalled = true;
    }

    boolean hasPassed(long nowMs) {
        if (getAgeMs(nowMs) >= MAX_AGE_MS || isOverdue(progressMs, nowMs)) {
            return true;
        }
        // A hold lasts for a round trip and a half, so it gets twice the extension.
        return stalled && isOverdue(startMs, nowMs) && nowMs - progressMs >= 2 * getExtensionMs(nowMs);
    }

    /** Returns whether a wait since {@code waitStartMs} is too long to be explained by the delays that the origin sees. */
    boolean isOverdue(long waitStartMs, long nowMs) {
        return nowMs - waitStartMs >= Limits.DEADLINE_MS + getExtensionMs(nowMs);
    }

    /** It is bounded, so that an unanswered hold is still aborted within the 10 s of the third promise. */
    private long getExtensionMs(long nowMs) {
        return Math.min(2 * coordinator.getRecentDelays().getMaxMs(nowMs), Limits.DEADLINE_MS);
    }
}
