package io.bwbroker.raft.log;

import org.apache.kafka.raft.RaftLog;

/**
 * A Raft log whose syncs may run in the background. Its snapshots are small markers: the state that they stand for is
 * in the store. All methods and the listener run on the state thread.
 */
public interface DurableRaftLog extends RaftLog {
    /** Returns the end of the prefix that survives a power loss. A truncation lowers it, durably, before it returns. */
    long getDurableEndOffset();

    SyncTimer getSyncTimer();

    /** While enabled, {@code flush(false)} only starts a sync. {@code flush(true)} always waits for it. */
    void setBackgroundFlush(boolean enabled);

    /**
     * Runs {@code listener} once, after the next background sync, in place of any earlier listener. A sync may have just
     * finished, so read the durable end offset again after this call.
     */
    void notifyAfterNextSync(Runnable listener);
}
