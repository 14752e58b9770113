package io.bwbroker.raft.log;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The durations of a log's latest syncs. One thread at a time records them, and any thread may read them. */
public final class SyncTimer {
    /** A single sync counts as a slow disk only if it takes this long. */
    private static final long STALLED_SYNC_MS = 3000;
    /** After this time without a sync, the latest ones say nothing about the present. */
    private static final long IDLE_MS = 500;

    private final LongSupplier monotonicNanos;
    private volatile long latestMs;
    private volatile long secondLatestMs;
    private volatile long thirdLatestMs;
    private volatile long lastEventNanos;
    private volatile boolean syncing;

    public SyncTimer(LongSupplier monotonicNanos) {
        this.monotonicNanos = monotonicNanos;
    }

    public void beginSync() {
        lastEventNanos = monotonicNanos.getAsLong();
        syncing = true;
    }

    public void endSync() {
        recordSync(getMsSinceLastEvent());
    }

    /** Records a sync that has just ended. */
    public void recordSync(long durationMs) {
        thirdLatestMs = secondLatestMs;
        secondLatestMs = latestMs;
        latestMs = durationMs;
        syncing = false;
        lastEventNanos = monotonicNanos.getAsLong();
    }

    /** Returns a duration that syncs currently take at least. One slow sync does not raise it. */
    public int getLowerBoundMs() {
        // Read before the time, so that the idle time before a sync never counts as its duration.
        boolean wasSyncing = syncing;
        long elapsedMs = getMsSinceLastEvent();
        if (wasSyncing && elapsedMs >= STALLED_SYNC_MS) {
            return (int) elapsedMs;
        }
        return wasSyncing || elapsedMs < IDLE_MS ? (int) Math.min(latestMs, secondLatestMs) : 0;
    }

    /** Returns a duration that the latest syncs took at most. */
    public int getUpperBoundMs() {
        return (int) Math.max(latestMs, Math.max(secondLatestMs, thirdLatestMs));
    }

    private long getMsSinceLastEvent() {
        return TimeUnit.NANOSECONDS.toMillis(monotonicNanos.getAsLong() - lastEventNanos);
    }
}
