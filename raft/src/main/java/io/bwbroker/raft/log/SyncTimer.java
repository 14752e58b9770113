package io.bwbroker.raft.log;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The durations of a log's latest syncs. Thread-safe. */
public final class SyncTimer {
    /** A single sync counts as a slow disk only if it takes this long. */
    private static final long STALLED_SYNC_MS = 3000;
    /** After this time without a sync, the latest ones say nothing about the present. */
    private static final long IDLE_MS = 500;
    /** Limits the effect of one pause of the process. */
    private static final long MAX_START_DELAY_NANOS = 5_000_000;

    private static final int START_DELAY_SAMPLE_COUNT = 64;

    /** Twice the longest entry interval. A longer gap between syncs ends a peak, whose delays must not slow the next burst. */
    private static final long START_DELAY_LIFETIME_MS = 80;

    private final LongSupplier monotonicNanos;
    private long latestMs;
    private long secondLatestMs;
    private long thirdLatestMs;
    private long lastEventNanos;
    private boolean syncing;
    private volatile long meanStartDelayNanos;

    public SyncTimer(LongSupplier monotonicNanos) {
        this.monotonicNanos = monotonicNanos;
    }

    public synchronized void beginSync() {
        syncing = true;
        lastEventNanos = monotonicNanos.getAsLong();
    }

    public synchronized void endSync() {
        recordSync(getMsSinceLastEvent());
    }

    /** Records a sync that has just ended. */
    public synchronized void recordSync(long durationMs) {
        thirdLatestMs = secondLatestMs;
        secondLatestMs = latestMs;
        latestMs = durationMs;
        syncing = false;
        lastEventNanos = monotonicNanos.getAsLong();
    }

    /** Records how long the idle background thread took to wake up for a sync. Only that thread calls it. */
    public synchronized void recordStartDelay(long delayNanos) {
        long meanNanos = getMsSinceLastEvent() > START_DELAY_LIFETIME_MS ? 0 : meanStartDelayNanos;
        meanStartDelayNanos =
                meanNanos + (Math.min(delayNanos, MAX_START_DELAY_NANOS) - meanNanos) / START_DELAY_SAMPLE_COUNT;
    }

    /** Returns the moving average of the start delays, which is how long a thread currently waits for a processor. */
    public long getMeanStartDelayNanos() {
        return meanStartDelayNanos;
    }

    /** Returns a duration that syncs currently take at least. One slow sync does not raise it. */
    public synchronized int getLowerBoundMs() {
        long elapsedMs = getMsSinceLastEvent();
        if (syncing && elapsedMs >= STALLED_SYNC_MS) {
            return (int) elapsedMs;
        }
        return syncing || elapsedMs < IDLE_MS ? (int) Math.min(latestMs, secondLatestMs) : 0;
    }

    /** Returns a duration that the latest syncs took at most. */
    public synchronized int getUpperBoundMs() {
        return (int) Math.max(latestMs, Math.max(secondLatestMs, thirdLatestMs));
    }

    private long getMsSinceLastEvent() {
        return TimeUnit.NANOSECONDS.toMillis(monotonicNanos.getAsLong() - lastEventNanos);
    }
}
