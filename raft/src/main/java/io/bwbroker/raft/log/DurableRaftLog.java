package io.bwbroker.raft.log;

import io.bwbroker.raft.storage.LogPosition;
import org.apache.kafka.raft.RaftLog;
import org.apache.kafka.server.common.OffsetAndEpoch;

/**
 * A Raft log whose syncs may run in the background. Its snapshots are small markers: the state that they stand for is
 * in the store. All methods and the listener run on the state thread.
 */
public interface DurableRaftLog extends RaftLog {
    long NO_CHECKSUM = -1;

    /** Returns the end of the prefix that survives a power loss. A truncation lowers it, durably, before it returns. */
    long getDurableEndOffset();

    /** Returns the checksum of the batch of {@code epoch} that ends at {@code endOffset}, or {@link #NO_CHECKSUM}. */
    long findChecksum(int epoch, long endOffset);

    /** Returns whether the log has the entry of {@code position.term()} that ends at {@code position.offset()}. */
    default boolean containsPosition(LogPosition position) {
        OffsetAndEpoch termEnd = endOffsetForEpoch(position.term());
        return termEnd.epoch() == position.term() && termEnd.offset() >= position.offset();
    }

    SyncTimer getSyncTimer();

    /** While enabled, {@code flush(false)} only starts a sync. {@code flush(true)} always waits for it. */
    void setBackgroundFlush(boolean enabled);

    /**
     * Runs {@code listener} once, after the next background sync, in place of any earlier listener. A sync may have just
     * finished, so read the durable end offset again after this call.
     */
    void notifyAfterNextSync(Runnable listener);
}
