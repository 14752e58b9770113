package io.bwbroker.raft.replica;

/**
 * Decides when committed entries are applied. A ready follower applies them in batches, which run with warm caches, and
 * leaves a bounded backlog until a burst has ended. Heartbeats wake it often enough, so a batch needs no deadline.
 */
final class ApplyScheduler {
    /** Small enough that a batch delays no acknowledgement noticeably. */
    private static final int BATCH_BYTES = 32 << 10;
    /** An interval with this many received bytes, about ten setups, is part of a burst. */
    private static final int MIN_BURST_BYTES = 8 << 10;

    private static final int MAX_BURST_BACKLOG_BYTES = Integer.getInteger("bwbroker.maxBurstBacklogBytes", 0);

    private final ReplicaOptions options;
    private final ReplicaClock clock;
    private final EntryApplier applier;
    private long backlogBytes;
    private long intervalBytes;
    private long intervalStartMs;
    private boolean draining;

    ApplyScheduler(ReplicaOptions options, ReplicaClock clock, EntryApplier applier) {
        this.options = options;
        this.clock = clock;
        this.applier = applier;
    }

    void addReceivedBytes(int byteCount) {
        backlogBytes += byteCount;
        intervalBytes += byteCount;
    }

    /** Applies one slice below {@code highWatermark} if it is due, and returns whether another is due at once. */
    boolean applyDueEntries(long highWatermark, boolean readyFollower) {
        if (applier.getPosition().offset() >= highWatermark || (readyFollower && !isBatchDue())) {
            return false;
        }
        long startBytes = applier.getAppliedBytes();
        if (applier.applySlice(highWatermark)) {
            backlogBytes -= applier.getAppliedBytes() - startBytes;
            return !readyFollower || isBatchDue();
        }
        backlogBytes = 0;
        draining = false;
        return false;
    }

    private boolean isBatchDue() {
        if (clock.getElapsedMs() - intervalStartMs >= options.followerApplyIntervalMs()) {
            draining = intervalBytes < MIN_BURST_BYTES || MAX_BURST_BACKLOG_BYTES == 0;
            intervalBytes = 0;
            intervalStartMs = clock.getElapsedMs();
        }
        return (draining && (intervalBytes < MIN_BURST_BYTES || MAX_BURST_BACKLOG_BYTES == 0)) || backlogBytes >= BATCH_BYTES + MAX_BURST_BACKLOG_BYTES;
    }
}
