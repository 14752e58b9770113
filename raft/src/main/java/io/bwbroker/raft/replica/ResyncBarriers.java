package io.bwbroker.raft.replica;

import io.bwbroker.raft.log.DurableRaftLog;
import java.util.Arrays;

/**
 * The leader's part in the resync of a member that lost its disk. It appends a barrier record after it has begun to
 * ignore the member's acknowledgements. The barrier lies beyond any offset that the library remembers for the member, so
 * its commit proves that a majority without the member still follows this leader.
 */
final class ResyncBarriers {
    private final DurableRaftLog log;
    private final RaftEngine engine;
    /** The offset after each member's barrier in {@code term}, or 0. */
    private final long[] barrierEndOffsets;

    private int term;

    ResyncBarriers(DurableRaftLog log, RaftEngine engine) {
        this.log = log;
        this.engine = engine;
        barrierEndOffsets = new long[Membership.MAX_MEMBER_COUNT];
    }

    /** Appends a barrier if this member leads and has appended none since {@code memberIndex} connected. */
    void requireBarrier(int memberIndex) {
        if (!engine.getQuorum().isLeader()) {
            return;
        }
        if (term != engine.getQuorum().epoch()) {
            term = engine.getQuorum().epoch();
            Arrays.fill(barrierEndOffsets, 0);
        }
        if (barrierEndOffsets[memberIndex] == 0) {
            barrierEndOffsets[memberIndex] = log.endOffset().offset() + 1;
            engine.appendRecord(EntrySerde.BARRIER);
        }
    }

    /** Call it when the member disconnects, since it may lose its disk again, and when its acknowledgements count. */
    void clearBarrier(int memberIndex) {
        barrierEndOffsets[memberIndex] = 0;
    }

    /** Returns the offset after the member's barrier if that has committed, or else 0. */
    long getResyncOffset(int memberIndex) {
        long offset = barrierEndOffsets[memberIndex];
        return offset > 0 && term == engine.getQuorum().epoch() && engine.getHighWatermark() >= offset ? offset : 0;
    }
}
