package io.bwbroker.node.replication;

import io.bwbroker.core.StateMachine;
import io.bwbroker.node.storage.LogPosition;
import io.bwbroker.node.storage.ReplicaStore;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.raft.Isolation;

/** Applies committed records to the state machine and the store. */
final class EntryApplier {
    /** One poll applies at most one read of this size, so that a long replay does not delay heartbeats. */
    private static final int MAX_SLICE_BYTES = 64 << 10;

    private final DurableRaftLog log;
    private final ReplicaStore store;
    private final Runnable restorer;
    private final Consumer<byte[]> entryConsumer;
    private LogPosition position = LogPosition.START;
    private long appliedBytes;

    EntryApplier(ReplicaStorage storage, StateMachine stateMachine) {
        this(storage, stateMachine::restore, stateMachine::applyEntry);
    }

    EntryApplier(ReplicaStorage storage, Runnable restorer, Consumer<byte[]> entryConsumer) {
        this.log = storage.log();
        this.store = storage.store();
        this.restorer = restorer;
        this.entryConsumer = entryConsumer;
    }

    /** Rebuilds the state machine from the store, and continues from the store's position. */
    void restoreState() {
        position = store.getAppliedPosition();
        restorer.run();
    }

    LogPosition getPosition() {
        return position;
    }

    /** Returns the size of the log that was applied since start-up. */
    long getAppliedBytes() {
        return appliedBytes;
    }

    /** Returns whether the log continues the store. If not, only a peer's store can close the gap. */
    boolean isStoreComplete() {
        return position.offset() >= log.startOffset();
    }

    /** Applies one slice of the records below {@code highWatermark}, and returns whether more remain. */
    boolean applySlice(long highWatermark) {
        // The only voter of a group commits before its sync has finished.
        long limitOffset = Math.min(highWatermark, log.getDurableEndOffset());
        if (position.offset() >= limitOffset || !isStoreComplete()) {
            return false;
        }
        Records records = log.read(position.offset(), Isolation.UNCOMMITTED, MAX_SLICE_BYTES).records;
        for (RecordBatch batch : records.batches()) {
            if (batch.lastOffset() >= limitOffset) {
                return false;
            }
            if (batch.baseOffset() != position.offset()) {
                throw new IllegalStateException(
                        "batch has baseOffset=" + batch.baseOffset() + ", expected " + position.offset());
            }
            if (!batch.isControlBatch()) {
                for (Record record : batch) {
                    byte[] entry = EntrySerde.decodeEntry(record.value());
                    if (entry != EntrySerde.BARRIER) {
                        entryConsumer.accept(entry);
                    }
                }
            }
            position = new LogPosition(batch.nextOffset(), batch.partitionLeaderEpoch());
            appliedBytes += batch.sizeInBytes();
            store.markApplied(position);
        }
        return position.offset() < limitOffset;
    }
}
