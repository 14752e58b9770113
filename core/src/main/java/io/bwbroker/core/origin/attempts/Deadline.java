package io.bwbroker.core.origin.attempts;

import io.bwbroker.core.api.Limits;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.PathMonitor;
import io.bwbroker.core.state.Scheduler;
import org.jspecify.annotations.Nullable;

/** When a request or a group is refused for lack of progress. Load must only delay it. See docs/carrier/overload.md. */
public final class Deadline {
    /** Ends a request that has met a fault, and keeps making progress around it. */
    private static final long MAX_AGE_AFTER_FAULT_MS = ClockGuard.MAX_SIGNAL_DELAY_S * 1000;
    /** A request takes a new arrival time while the other domains still accept its old one. */
    public static final long MAX_ARRIVAL_AGE_MS = (ClockGuard.MAX_SKEW_S - ClockGuard.MAX_SIGNAL_DELAY_S) * 1000;

    private final Scheduler scheduler;
    private final RecentDelays recentDelays;
    private final long startMs;
    private final long arrivalExpiryMs;
    private final @Nullable Runnable restartAction;
    private long progressMs;
    private long delayedUntilMs;
    private long delaySinceProgressMs;
    private boolean stalled;
    private boolean metFault;
    /** The time of the first fault, plus the time on slow paths since. */
    private long faultMs;

    /** {@code restartAction} negotiates the request again with a new arrival time. It is null for a quote, which ends instead. */
    public Deadline(
            Scheduler scheduler, RecentDelays recentDelays, long arrivalAgeMs, @Nullable Runnable restartAction) {
        this.scheduler = scheduler;
        this.recentDelays = recentDelays;
        this.startMs = scheduler.getMonotonicMs();
        this.arrivalExpiryMs = startMs + MAX_ARRIVAL_AGE_MS - arrivalAgeMs;
        this.restartAction = restartAction;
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
        if (!metFault) {
            metFault = true;
            faultMs = scheduler.getMonotonicMs();
        }
    }

    /** Records that the request waits for a path that is alive but slow. */
    public void recordDelay(long nowMs) {
        long endMs = nowMs + PathMonitor.SLOW_ROUND_TRIP_MS;
        long delayMs = endMs - Math.max(nowMs, delayedUntilMs);
        delaySinceProgressMs += delayMs;
        faultMs += delayMs;
        delayedUntilMs = endMs;
    }

    /** Returns whether a slow path explains the lack of progress. It still does for a moment after its queues have drained. */
    public boolean isDelayed(long nowMs) {
        return nowMs < delayedUntilMs;
    }

    public boolean hasReachedMaxAge(long nowMs) {
        return nowMs >= arrivalExpiryMs || (metFault && nowMs - faultMs >= MAX_AGE_AFTER_FAULT_MS);
    }

    /** Returns true if the arrival time has expired, and the request has been restarted with another deadline. */
    public boolean restartIfArrivalExpired(long nowMs) {
        if (restartAction == null || nowMs < arrivalExpiryMs) {
            return false;
        }
        restartAction.run();
        return true;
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
