package io.bwbroker.core.model.ledger;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.Immutable;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.UnsafeByteOperations;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.ChargeSummary;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.IndexBucket;
import io.bwbroker.proto.StateHeader;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the attempt records of the border with {@code neighbourId} that have changed since a backup of that neighbour, on any thread.
 *
 * <p>The two logs are ordered by an <i>anchor</i>: an attempt that the backup has committed before it placed its oldest open hold. This
 * domain's hold of the anchor has preceded that commit. So it also precedes every commit and release here that the backup lacks.
 */
public record BorderIndex(KeyValueView view, String neighbourId) {
    /** In {@code ChargeSummary.border_hashes}, for a charge of an earlier format version. It matches every neighbour. */
    static final int UNKNOWN_BORDERS = -1;

    /** Bounds the work for one page. */
    private static final int MAX_CHANGE_COUNT = 4_096;

    /**
     * @param anchorSeq the hold seq of the anchor, or 0 to read the whole history
     * @param key the next key of {@link Table#BORDER_CHANGE}, or else a cursor of {@link CommitReader}
     */
    @Immutable
    public record Cursor(long anchorSeq, ByteString key) {}

    /** Returns the row of {@link Table#BORDER_CHANGE} for a change that follows {@code decisionCount} decisions. {@code recordKey} ends with {@code attempt}. */
    public static BytesValue createChange(long decisionCount, ByteString recordKey, ByteString attempt) {
        int prefixLength = recordKey.size() - attempt.size();
        ByteBuffer change = ByteBuffer.allocate(Long.BYTES + prefixLength).putLong(decisionCount);
        recordKey.substring(0, prefixLength).copyTo(change);
        return BytesValue.of(UnsafeByteOperations.unsafeWrap(change.array()));
    }

    public static ByteString createChangeKey(String neighbourId, ByteString change) {
        return StoreKeys.createNeighbourKey(Table.BORDER_CHANGE, neighbourId, change);
    }

    static int hashBorders(LoggedHold hold) {
        return hashDomain(hold.getUpstreamDomain()) << Short.SIZE | hashDomain(hold.getDownstreamDomain());
    }

    /** Returns the last attempt of this border that was committed before the decision {@code decisionSeq}, or the empty string. */
    public ByteString findAnchor(long decisionSeq) {
        long[] decision = findRow(Index.DECISIONS, decisionSeq);
        if (decision == null && decisionSeq <= getHeader().getDecisionCount()) {
            return ByteString.EMPTY;
        }
        BlockReader blocks = new BlockReader(view);
        long seq = findFirstCharge(decision == null ? Long.MAX_VALUE : decision[Index.POSITION]) - 1;
        while (seq > 0) {
            ChargeSummary summary =
                    view.get(Table.CHARGE_SUMMARY.createKey(Index.getBucketStart(seq)), ChargeSummary.parser());
            if (summary == null || summary.getBorderHashes().isEmpty() || seq < summary.getFirstSeq()) {
                break;
            }
            int offset = selectCharges(summary).previousSetBit((int) (seq - summary.getFirstSeq()));
            seq = summary.getFirstSeq() + offset;
            if (offset >= 0) {
                long[] charge = Objects.requireNonNull(findRow(Index.CHARGES, seq--));
                Hold hold = RecordCodec.decodeHoldRecord(blocks.readFrame(charge[Index.POSITION]))
                        .toHold();
                if (Borders.crossesBorder(hold, neighbourId)) {
                    return hold.getAttempt();
                }
            }
        }
        return ByteString.EMPTY;
    }

    /** Returns the start of a scan from {@code anchor}. It reads the whole history unless this domain has its original hold of that attempt. */
    public Cursor createCursor(ByteString anchor) {
        AttemptRecord record = anchor.isEmpty() ? null : new CommitReader(view).findAttemptRecord(anchor);
        long seq = record == null ? 0 : record.getHold().getDecision().getSeq();
        long[] decision = seq == 0 ? null : findRow(Index.DECISIONS, seq);
        long firstIndexedSeq = getHeader().getFirstIndexedSeq();
        // A recovery appends a decision in place of the hold, and in another order.
        return decision != null
                        && firstIndexedSeq > 0
                        && seq >= firstIndexedSeq
                        && RecordCodec.decodeLoggedRecord(new BlockReader(view).readFrame(decision[Index.POSITION]))
                                instanceof LoggedHold
                ? new Cursor(seq, createChangeKey(neighbourId, ByteString.copyFrom(Longs.toByteArray(seq))))
                : new Cursor(0, ByteString.EMPTY);
    }

    /** Visits one page, until {@code visitor} returns false: first the changed records from before the anchor, then the later commits. Returns null at the end. */
    public @Nullable Cursor scanRecords(Cursor cursor, Predicate<AttemptRecord> visitor) {
        ByteString key = cursor.key;
        if (cursor.anchorSeq > 0 && Table.BORDER_CHANGE.containsKey(key)) {
            ByteString nextKey = scanChanges(cursor, visitor);
            if (nextKey != null) {
                return new Cursor(cursor.anchorSeq, nextKey);
            }
            long position = Objects.requireNonNull(findRow(Index.DECISIONS, cursor.anchorSeq))[Index.POSITION];
            key = Table.CHARGE_INDEX.createKey(findFirstCharge(position));
        }
        ByteString nextKey = new CommitReader(view)
                .scanAttemptRecords(
                        key, this::selectCharges, hold -> Borders.crossesBorder(hold, neighbourId), visitor);
        return nextKey == null ? null : new Cursor(cursor.anchorSeq, nextKey);
    }

    private @Nullable ByteString scanChanges(Cursor cursor, Predicate<AttemptRecord> visitor) {
        ByteString[] lastChange = {ByteString.EMPTY};
        int[] changeCount = {0};
        boolean isComplete = view.scanAll(
                cursor.key,
                Table.BORDER_CHANGE.createKey(ByteString.copyFromUtf8(neighbourId + '\1')),
                BytesValue.parser(),
                change -> {
                    lastChange[0] = change.getValue();
                    boolean[] hasSpace = {++changeCount[0] < MAX_CHANGE_COUNT};
                    // An origin that was rolled back may have used one sequence number for several attempts.
                    ByteString prefix = change.getValue().substring(Long.BYTES);
                    view.scan(prefix, prefix.concat(ByteString.fromHex("ff")), AttemptRecord.parser(), record -> {
                        if (Borders.crossesBorder(record.getHold(), neighbourId)
                                && record.getHold().getDecision().getSeq() < cursor.anchorSeq) {
                            hasSpace[0] &= visitor.test(record);
                        }
                        return true;
                    });
                    return hasSpace[0];
                });
        return isComplete ? null : StoreKeys.createSuccessorKey(createChangeKey(neighbourId, lastChange[0]));
    }

    /** Returns the offsets from {@code first_seq} of the charges that may cross this border. */
    private BitSet selectCharges(ChargeSummary summary) {
        IntBuffer hashes = summary.getBorderHashes().asReadOnlyByteBuffer().asIntBuffer();
        int expectedHash = hashDomain(neighbourId);
        BitSet offsets = new BitSet();
        for (int offset = 0; offset < summary.getReservationHashes().size() / Integer.BYTES; offset++) {
            int borders = hashes.hasRemaining() ? hashes.get() : UNKNOWN_BORDERS;
            if (borders == UNKNOWN_BORDERS
                    || borders >>> Short.SIZE == expectedHash
                    || (borders & 0xFFFF) == expectedHash) {
                offsets.set(offset);
            }
        }
        return offsets;
    }

    /** Returns the seq of the first charge whose commit follows {@code position} in the ledger. Those of format versions 1 and 2 precede it. */
    private long findFirstCharge(long position) {
        long low = 1;
        long high = getHeader().getChargeCount() + 1;
        while (low < high) {
            long middle = (low + high) >>> 1;
            long[] charge = findRow(Index.CHARGES, middle);
            if (charge != null && charge[Index.COMMIT_POSITION] > position) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private long @Nullable [] findRow(Index index, long seq) {
        return index.findRow(view.get(index.createKey("", 0, seq), IndexBucket.parser()), seq);
    }

    private StateHeader getHeader() {
        return Objects.requireNonNull(view.get(Table.HEADER.getFirstKey(), StateHeader.parser()));
    }

    private static int hashDomain(String domainId) {
        int hash = domainId.hashCode();
        return (hash ^ hash >>> Short.SIZE) & 0xFFFF;
    }
}
