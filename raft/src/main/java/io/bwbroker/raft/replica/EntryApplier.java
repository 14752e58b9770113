package io.bwbroker.raft.replica;

import io.bwbroker.core.api.StateMachine;
import io.bwbroker.raft.log.DurableRaftLog;
import io.bwbroker.raft.storage.LogPosition;
import io.bwbroker.raft.storage.ReplicaStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.raft.Isolation;

/** Applies committed records to the state machine and the store. */
final class EntryApplier {
    /** One poll applies at most one read of this size, so that a long replay does not delay heartbeats. */
    private static final int MAX_SLICE_BYTES = 64 << 10;

    /** The log's bytes per batch and record, approximately. */
    private static final int RECORD_OVERHEAD_BYTES = 70;

    private record Proposal(long offset, int term, byte[] entry) {}

    private final Queue<Proposal> proposals = new ArrayDeque<>();
    private final DurableRaftLog log;
    private final ReplicaStore store;
    private final Runnable restorer;
    private final Consumer<byte[]> entryConsumer;
    private final Consumer<Membership> membershipConsumer;
    private LogPosition position = LogPosition.START;
    /** A committed position that the library may not know of. */
    private LogPosition recordedCommit = LogPosition.START;

    private long appliedBytes;
    private int proposedBytes;

    EntryApplier(ReplicaStorage storage, StateMachine stateMachine, GroupMembers members) {
        this(storage, stateMachine::restore, stateMachine::applyEntry, members::offerMembership);
    }

    EntryApplier(
            ReplicaStorage storage,
            Runnable restorer,
            Consumer<byte[]> entryConsumer,
            Consumer<Membership> membershipConsumer) {
        this.membershipConsumer = membershipConsumer;
        this.log = storage.log();
        this.store = storage.store();
        this.restorer = restorer;
        this.entryConsumer = entryConsumer;
    }

    /** Rebuilds the state machine from the store, and continues from the store's position. */
    void restoreState() {
        position = store.getAppliedPosition();
        restorer.run();
        // It may have added indexes to a store of an earlier format.
        store.markApplied(position);
    }

    LogPosition getPosition() {
        return position;
    }

    /** Returns the latest position that has been applied or passed to {@link #recordCommit}. */
    LogPosition getCommittedPosition() {
        return recordedCommit.offset() > position.offset() ? recordedCommit : position;
    }

    /** Records that the log before {@code committed} is committed, if the local log ends in the same entry there. */
    void recordCommit(LogPosition committed) {
        if (committed.offset() > recordedCommit.offset() && log.containsPosition(committed)) {
            recordedCommit = committed;
        }
    }

    /** Returns the size of the log that was applied since start-up, before compression. */
    long getAppliedBytes() {
        return appliedBytes;
    }

    /** Returns whether the log continues the store. If not, only a peer's store can close the gap. */
    boolean isStoreComplete() {
        return position.offset() >= log.startOffset();
    }

    /** Keeps the leader's next record, so that it is applied without a read of the log. */
    void addProposal(int term, byte[] entry) {
        proposals.add(new Proposal(log.endOffset().offset(), term, entry));
        proposedBytes += entry.length;
    }

    /** Returns the size of the proposals that have not been applied. */
    int getProposedBytes() {
        return proposedBytes;
    }

    /** Call it when leadership is lost, because the log may then be truncated. */
    void clearProposals() {
        proposals.clear();
        proposedBytes = 0;
    }

    /** Applies one slice of the records below {@code highWatermark}, and returns whether more remain. */
    boolean applySlice(long highWatermark) {
        // The only voter of a group commits before its sync has finished.
        long limitOffset = Math.min(highWatermark, log.getDurableEndOffset());
        if (position.offset() >= limitOffset || !isStoreComplete()) {
            return false;
        }
        Proposal proposal = proposals.peek();
        if (proposal != null && proposal.offset == position.offset()) {
            entryConsumer.accept(proposal.entry);
            markApplied(new LogPosition(proposal.offset + 1, proposal.term), proposal.entry.length);
        } else {
            applyFromLog(limitOffset);
        }
        return position.offset() < limitOffset;
    }

    private void applyFromLog(long limitOffset) {
        Records records = log.read(position.offset(), Isolation.UNCOMMITTED, MAX_SLICE_BYTES).records;
        for (RecordBatch batch : records.batches()) {
            if (batch.lastOffset() >= limitOffset) {
                return;
            }
            if (batch.baseOffset() != position.offset()) {
                throw new IllegalStateException(
                        "batch has baseOffset=" + batch.baseOffset() + ", expected " + position.offset());
            }
            int entryBytes = 0;
            if (!batch.isControlBatch()) {
                for (Record record : batch) {
                    ByteBuffer value = record.value();
                    byte[] entry = EntrySerde.decodeEntry(value);
                    if (entry != EntrySerde.BARRIER) {
                        entryConsumer.accept(entry);
                        entryBytes += entry.length;
                    } else if (value.hasRemaining()) {
                        // It is on the disk before the store's position passes it, so no restart skips it.
                        membershipConsumer.accept(Membership.readFrom(value));
                    }
                }
            }
            markApplied(new LogPosition(batch.nextOffset(), batch.partitionLeaderEpoch()), entryBytes);
        }
    }

    private void markApplied(LogPosition newPosition, int entryBytes) {
        position = newPosition;
        appliedBytes += entryBytes + RECORD_OVERHEAD_BYTES;
        store.markApplied(position);
        while (!proposals.isEmpty() && proposals.element().offset < position.offset()) {
            proposedBytes -= proposals.remove().entry.length;
        }
    }
}
