package io.bwbroker.raft.replica;

/**
 * Decides when committed entries are applied. A ready follower applies them in batches, which run with warm caches.
 * Heartbeats wake it often enough, so a batch needs no deadline.
 */
final class ApplyScheduler {
    /** Small enough that a batch delays no acknowledgement noticeably. */
    private static final int MAX_DEFERRED_BYTES = 32 << 10;

    private final ReplicaOptions options;
    private final ReplicaClock clock;
    private final EntryApplier applier;
    private long deferredBytes;
    private long lastBatchMs;

    ApplyScheduler(ReplicaOptions options, ReplicaClock clock, EntryApplier applier) {
        this.options = options;
        this.clock = clock;
        this.applier = applier;
    }

    void addReceivedBytes(int byteCount) {
        deferredBytes += byteCount;
    }

    /** Applies one slice below {@code highWatermark} if it is due, and returns whether another is due at once. */
    boolean applyDueEntries(long highWatermark, boolean readyFollower) {
        if (applier.getPosition().offset() >= highWatermark || (readyFollower && !isBatchDue())) {
            return false;
        }
        if (applier.applySlice(highWatermark)) {
            return true;
        }
        deferredBytes = 0;
        lastBatchMs = clock.getElapsedMs();
        return false;
    }

    private boolean isBatchDue() {
        return deferredBytes >= MAX_DEFERRED_BYTES
                || clock.getElapsedMs() - lastBatchMs >= options.followerApplyIntervalMs();
    }
}
