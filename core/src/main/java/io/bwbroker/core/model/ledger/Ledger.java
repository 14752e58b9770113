package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import io.bwbroker.core.model.codec.DecodedAttempt;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.ChargeSummary;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerBlock;
import io.bwbroker.proto.LedgerCheckpoint;
import io.bwbroker.proto.LoadSeries;
import io.bwbroker.proto.StateHeader;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends durable records to the store's blocks, and indexes them. {@link History} derives decisions, charges, allocations,
 * events and attempt records from them. Whatever is incomplete, such as the last block, reaches the store only at a checkpoint.
 * It is used on the state thread.
 */
public final class Ledger {
    /** Decides when a lookup may read a key. */
    public interface ReadScheduler {
        /** Runs {@code read}, which gets {@code key} from the store: at once, later or never. */
        void scheduleRead(ByteString key, Runnable read);
    }

    private final KeyValueStore store;
    private final BlockWriter blocks;
    private final BlockReader closedBlocks;
    private final BucketCache buckets;
    private final LinkIndexWriter linkIndex;
    private final Long2LongHashMap holdPositionsBySeq = new Long2LongHashMap(/* missingValue= */ -1);
    private final Runnable checkpointWriter = this::writeCheckpoint;
    private final long firstDecisionSeq;
    private final LoadIndex loadIndex;

    /** The unresolved holds of format versions 1 and 2, which the first change moves into the ledger. */
    private List<Hold> legacyHolds;

    private final ChargeSummary.Builder summary = ChargeSummary.newBuilder();
    private AppendBuffer reservationHashes = new AppendBuffer(0);
    private AppendBuffer borderHashes = new AppendBuffer(0);
    private boolean changed;

    /** {@code header} is the one in {@code store}. */
    public Ledger(KeyValueStore store, StateHeader header) {
        this.store = store;
        // This scan comes first, because it runs the deferred writes of an earlier ledger of the same store.
        legacyHolds = new History(store).listRows(Table.HOLD, Hold.parser());
        loadIndex = new LoadIndex(store, header.getChargeCount());
        blocks = new BlockWriter(store);
        closedBlocks = new BlockReader(store);
        buckets = new BucketCache(store);
        linkIndex = new LinkIndexWriter(store);
        LedgerCheckpoint checkpoint = store.get(Table.LEDGER_CHECKPOINT.getFirstKey(), LedgerCheckpoint.parser());
        firstDecisionSeq = checkpoint == null ? header.getDecisionCount() + 1 : checkpoint.getFirstDecisionSeq();
        if (checkpoint != null) {
            BlockReader reader = new BlockReader(store);
            for (long position : checkpoint.getHoldPositionsList()) {
                holdPositionsBySeq.put(
                        RecordCodec.decodeHoldRecord(reader.readFrame(position)).getSeq(), position);
            }
        }
        ChargeSummary lastSummary = store.get(createSummaryKey(header.getChargeCount() + 1), ChargeSummary.parser());
        if (lastSummary != null) {
            summary.mergeFrom(lastSummary);
            reservationHashes.appendBytes(lastSummary.getReservationHashes());
            borderHashes.appendBytes(lastSummary.getBorderHashes());
            while (borderHashes.getSize() < reservationHashes.getSize()) {
                borderHashes.appendInt(BorderIndex.UNKNOWN_BORDERS);
            }
        }
        if (header.getChargeCount() > 0 && (checkpoint == null || !checkpoint.getLinksIndexed())) {
            linkIndex.addStoredAllocations(blocks);
            changed = true;
            writeCheckpoint();
        }
    }

    /** Call {@link #finishEntry} after the last change of a log entry. */
    public void applyChange(LedgerChange change) {
        changed = true;
        if (!legacyHolds.isEmpty()) {
            moveLegacyHolds();
        }
        // A switch with type patterns is slow in the native image.
        if (change instanceof LedgerChange.Held held) {
            long position = blocks.appendFrame(held.hold().getRecord());
            holdPositionsBySeq.put(held.hold().getSeq(), position);
            addRow(Index.DECISIONS, "", held.hold().getSeq(), position);
        } else if (change instanceof LedgerChange.Committed commit) {
            appendCommit(commit);
            loadIndex.addLoad(commit.hold().getLoad(), 1);
        } else if (change instanceof LedgerChange.Published event) {
            addRow(
                    Index.EVENTS,
                    event.feed(),
                    event.seq(),
                    blocks.appendFrame(event.details().toByteString()),
                    event.type().getNumber(),
                    event.timeMs());
        } else if (change instanceof LedgerChange.Decided decided) {
            addRow(Index.DECISIONS, "", decided.seq(), blocks.appendFrame(decided.decisionRecord()));
        } else if (change instanceof LedgerChange.Aborted aborted) {
            holdPositionsBySeq.remove(aborted.holdSeq());
        } else if (change instanceof LedgerChange.Freed freed) {
            loadIndex.addLoad(freed.load(), -1);
            store.put(Table.FREED_ALLOCATION.createKey(freed.holdSeq()), Int64Value.of(freed.holdSeq()));
            if (freed.holdSeq() < firstDecisionSeq) {
                store.delete(StoreKeys.createAllocationKey(freed.endS(), freed.holdSeq()));
            }
        }
        if (store instanceof LedgerChange.Observer observer) {
            observer.onLedgerChange(change);
        }
    }

    public void finishEntry() {
        if (changed) {
            store.deferWrites(checkpointWriter);
        }
    }

    /** Runs {@code reader} on every change so far, which blocks the state thread. Call it only while the state is loaded or an entry is applied. */
    public void readHistory(Consumer<History> reader) {
        writeCheckpoint();
        store.readInBulk(view -> reader.accept(new History(view)));
    }

    /** As {@link LoadIndex#readChanges}, with the restrictions of {@link #readHistory}. It first completes the index of an earlier format. */
    public void readLoadChanges(long horizonS, Function<LoadSeries, LongLongConsumer> consumers) {
        readHistory(history -> loadIndex.cover(history, horizonS));
        store.readInBulk(view -> loadIndex.readChanges(view, horizonS, consumers));
    }

    /**
     * Passes the attempt record that the commit of {@code attempt} left to {@code onResult}, or null if the index has none. A row of
     * {@link Table#ATTEMPT_RECORD} takes precedence. A new attempt needs no read, because its origin's latest bucket is cached.
     */
    public void findAttemptRecord(
            DecodedAttempt attempt, ReadScheduler scheduler, Consumer<@Nullable AttemptRecord> onResult) {
        BucketCache.Bucket bucket =
                buckets.findCachedBucket(Index.ATTEMPTS, attempt.getOrigin(), attempt.getTerm(), attempt.getSequence());
        if (bucket != null) {
            readAttemptRecord(attempt, bucket, scheduler, onResult);
        } else {
            scheduler.scheduleRead(
                    Index.createAttemptKey(attempt),
                    () -> readAttemptRecord(attempt, getAttemptBucket(attempt), scheduler, onResult));
        }
    }

    private BucketCache.Bucket getAttemptBucket(DecodedAttempt attempt) {
        return buckets.getBucket(Index.ATTEMPTS, attempt.getOrigin(), attempt.getTerm(), attempt.getSequence());
    }

    private void readAttemptRecord(
            DecodedAttempt attempt,
            BucketCache.Bucket bucket,
            ReadScheduler scheduler,
            Consumer<@Nullable AttemptRecord> onResult) {
        long[] row = bucket.findRow(attempt.getSequence());
        if (row == null) {
            onResult.accept(null);
            return;
        }
        readFrame(
                row[Index.POSITION],
                scheduler,
                hold -> readFrame(row[Index.COMMIT_POSITION], scheduler, commit -> {
                    AttemptRecord attemptRecord = Projections.decodeAttemptRecord(hold, commit);
                    onResult.accept(attemptRecord.getHold().getAttempt().equals(attempt.key()) ? attemptRecord : null);
                }));
    }

    private void readFrame(long position, ReadScheduler scheduler, Consumer<ByteString> onResult) {
        LedgerBlock open = blocks.getOpenBlock();
        if (BlockReader.getBlockNumber(position) == open.getNumber()) {
            onResult.accept(BlockReader.getFrame(open, position));
            return;
        }
        // The copy keeps a waiting lookup from retaining a whole block.
        Runnable read = () -> onResult.accept(
                ByteString.copyFrom(closedBlocks.readFrame(position).asReadOnlyByteBuffer()));
        if (closedBlocks.isCached(position)) {
            read.run();
        } else {
            scheduler.scheduleRead(Table.BLOCK.createKey(BlockReader.getBlockNumber(position)), read);
        }
    }

    private void appendCommit(LedgerChange.Committed commit) {
        long heldPosition = holdPositionsBySeq.remove(commit.hold().getSeq());
        long holdPosition = heldPosition >= 0
                ? heldPosition
                : blocks.appendFrame(commit.hold().getRecord());
        long commitPosition = blocks.appendFrame(commit.commitRecord());
        addRow(
                Index.CHARGES,
                "",
                commit.chargeSeq(),
                holdPosition,
                commitPosition,
                commit.hold().getSeq(),
                commit.hold().getLoad().endS());
        if (commit.eventSeq() != 0) {
            addRow(Index.EVENTS, "", commit.eventSeq(), holdPosition, Event.Type.ALLOCATED_VALUE, commit.timeMs());
        }
        DecodedAttempt attempt = commit.hold().getAttempt();
        BucketCache.Bucket bucket = getAttemptBucket(attempt);
        // An origin that was rolled back, or is dishonest, may repeat a sequence number.
        if (commit.hold().getSeq() < firstDecisionSeq || bucket.containsRow(attempt.getSequence())) {
            store.put(
                    Table.ATTEMPT_RECORD.createKey(commit.hold().getAttemptKey()),
                    Projections.decodeAttemptRecord(commit.hold().getRecord(), commit.commitRecord()));
        } else {
            buckets.addRow(bucket, attempt.getSequence(), holdPosition, commitPosition);
        }
        addToSummary(commit);
        linkIndex.addAllocation(commit.hold(), holdPosition);
    }

    private void addRow(Index index, String name, long... row) {
        buckets.addRow(buckets.getBucket(index, name, 0, row[Index.SEQ]), row);
    }

    private void addToSummary(LedgerChange.Committed commit) {
        if (reservationHashes.getSize() == 0) {
            summary.clear().setFirstSeq(commit.chargeSeq());
        }
        summary.setMaxEndS(
                Math.max(summary.getMaxEndS(), commit.hold().getLoad().endS()));
        reservationHashes.appendInt(commit.hold().getAttempt().getReservationHash());
        borderHashes.appendInt(BorderIndex.hashBorders(commit.hold()));
        if (Index.getOffsetInBucket(commit.chargeSeq() + 1) == 0) {
            writeSummary();
            reservationHashes = new AppendBuffer(Index.BUCKET_SIZE * Integer.BYTES);
            borderHashes = new AppendBuffer(Index.BUCKET_SIZE * Integer.BYTES);
        }
    }

    private void writeSummary() {
        if (reservationHashes.getSize() > 0) {
            store.put(
                    createSummaryKey(summary.getFirstSeq()),
                    summary.setReservationHashes(reservationHashes.getContent())
                            .setBorderHashes(borderHashes.getContent())
                            .build());
        }
    }

    private static ByteString createSummaryKey(long chargeSeq) {
        return Table.CHARGE_SUMMARY.createKey(Index.getBucketStart(chargeSeq));
    }

    private void moveLegacyHolds() {
        for (Hold hold : legacyHolds) {
            long seq = hold.getDecision().getSeq();
            holdPositionsBySeq.put(
                    seq, blocks.appendFrame(LoggedHold.fromMessage(hold).getRecord()));
            store.delete(Table.HOLD.createKey(seq));
        }
        legacyHolds = List.of();
    }

    private void writeCheckpoint() {
        if (changed) {
            changed = false;
            loadIndex.writeCheckpoint();
            buckets.writeChanges();
            linkIndex.writeChanges();
            writeSummary();
            store.put(Table.OPEN_BLOCK.getFirstKey(), blocks.getOpenBlock());
            LongStream.Builder positions = LongStream.builder();
            holdPositionsBySeq.forEachLong((_, position) -> positions.add(position));
            LedgerCheckpoint.Builder checkpoint = LedgerCheckpoint.newBuilder()
                    .setFirstDecisionSeq(firstDecisionSeq)
                    .setLinksIndexed(true);
            positions.build().sorted().forEach(checkpoint::addHoldPositions);
            store.put(Table.LEDGER_CHECKPOINT.getFirstKey(), checkpoint.build());
        }
    }
}
