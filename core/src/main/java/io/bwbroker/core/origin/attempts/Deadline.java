package io.bwbroker.core.origin.attempts;

import io.bwbroker.core.api.Limits;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.PathMonitor;
import io.bwbroker.core.state.Scheduler;

/** When a request or a group is refused for lack of progress. Load must only delay it. See docs/carrier/overload.md. */
public final class Deadline {
    /** Ends a request that has met a fault, and keeps making progress around it. */
    private static final long MAX_AGE_AFTER_FAULT_MS = ClockGuard.MAX_SIGNAL_DELAY_S * 1000;
    /** Ends any request while the other domains still accept its arrival time. */
    private static final long MAX_AGE_MS = (ClockGuard.MAX_SKEW_S - ClockGuard.MAX_SIGNAL_DELAY_S) * 1000;

    private final Scheduler scheduler;
    private final RecentDelays recentDelays;
    private final long startMs;
    private long progressMs;
    private long delayedUntilMs;
    private long delaySinceProgressMs;
    private boolean stalled;
    private boolean metFault;

    public Deadline(Scheduler scheduler, RecentDelays recentDelays) {
        this.scheduler = scheduler;
        this.recentDelays = recentDelays;
        this.startMs = scheduler.getMonotonicMs();
        this.progressMs = startMs;
    }

    public long getAgeMs(long nowMs) {
        return nowMs - startMs;
    }

    public void recordProgress() {
        progressMs = scheduler.getMonotonicMs();
        delaySinceProgressMs = 0;
        stalled = false;
    }

    /** Records that holds which are already a deadline old are in the way. */
    public void recordStall() {
        stalled = true;
        recordFault();
    }

    /** Records evidence of a fault, such as a session that is down. */
    public void recordFault() {
        metFault = true;
    }

    /** Records that the request waits for a path that is alive but slow. */
    public void recordDelay(long nowMs) {
        long endMs = nowMs + PathMonitor.SLOW_ROUND_TRIP_MS;
        delaySinceProgressMs += endMs - Math.max(nowMs, delayedUntilMs);
        delayedUntilMs = endMs;
    }

    /** Returns whether a slow path explains the lack of progress. It still does for a moment after its queues have drained. */
    public boolean isDelayed(long nowMs) {
        return nowMs < delayedUntilMs;
    }

    public boolean hasReachedMaxAge(long nowMs) {
        return getAgeMs(nowMs) >= (metFault ? MAX_AGE_AFTER_FAULT_MS : MAX_AGE_MS);
    }

    /** The time on a slow path counts only if that has turned out to be {@code unreachable}. */
    public boolean hasPassed(long nowMs, boolean unreachable) {
        if (hasReachedMaxAge(nowMs)) {
            return true;
        }
        if (isDelayed(nowMs)) {
            return false;
        }
        if (isOverdue(progressMs + (unreachable ? 0 : delaySinceProgressMs), nowMs)) {
            return true;
        }
        // A hold lasts for a round trip and a half, so it gets twice the extension.
        return stalled && isOverdue(startMs, nowMs) && nowMs - progressMs >= 2 * getExtensionMs(nowMs);
    }

    /** Returns whether a wait since {@code waitStartMs} is too long to be explained by the delays that the origin sees. */
    public boolean isOverdue(long waitStartMs, long nowMs) {
        return nowMs - waitStartMs >= Limits.DEADLINE_MS + getExtensionMs(nowMs);
    }

    /** It is bounded, so that an unanswered hold is still aborted within the 10 s of the third promise. */
    private long getExtensionMs(long nowMs) {
        return Math.min(2 * recentDelays.getMaxMs(nowMs), Limits.DEADLINE_MS);
    }
}
