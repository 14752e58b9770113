package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.bwbroker.core.model.codec.DecodedAttempt;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.IndexBucket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An index of the ledger. A row is a few numbers, of which the first is a sequence number. The rows of 512 consecutive
 * sequence numbers form a bucket, which is one value in the store, so a lookup reads one key.
 */
enum Index {
    /** The attempts that an origin made in one term and that committed here: sequence, hold position, commit position. */
    ATTEMPTS(Table.ATTEMPT_INDEX, 3),
    /** Seq, hold position, commit position, hold seq, end time. */
    CHARGES(Table.CHARGE_INDEX, 5),
    /** Seq, position of a hold or decision record. */
    DECISIONS(Table.DECISION_INDEX, 2),
    /** The events of one feed: seq, position, type, time. The frame is a hold record for {@code ALLOCATED}, and else an event. */
    EVENTS(Table.EVENT_INDEX, 4),
    /** The allocations of one link: hold seq, hold position, start time, end time. {@link LinkIndexWriter} forms its buckets. */
    LINKS(Table.LINK_INDEX, 4);

    // The columns.
    static final int SEQ = 0;
    static final int POSITION = 1;
    static final int COMMIT_POSITION = 2;
    static final int HOLD_SEQ = 3;
    static final int END_S = 4;
    static final int EVENT_TYPE = 2;
    static final int EVENT_TIME_MS = 3;
    static final int LINK_START_S = 2;
    static final int LINK_END_S = 3;

    static final int BUCKET_SIZE = 512;

    final int columnCount;
    private final byte tablePrefix;

    Index(Table table, int columnCount) {
        this.tablePrefix = table.getFirstKey().byteAt(0);
        this.columnCount = columnCount;
    }

    static int getOffsetInBucket(long seq) {
        return (int) (seq & (BUCKET_SIZE - 1));
    }

    static long getBucketStart(long seq) {
        return seq - getOffsetInBucket(seq);
    }

    /** Returns the key of the bucket of {@code seq}. {@code name} is an origin, a feed or empty. Only an origin has a {@code term}. */
    ByteString createKey(String name, int term, long seq) {
        byte[] nameBytes = name.getBytes(StandardCharsets.UTF_8);
        ByteBuffer key = ByteBuffer.allocate(2 + nameBytes.length + Integer.BYTES + Long.BYTES)
                .put(tablePrefix)
                .put(nameBytes);
        return UnsafeByteOperations.unsafeWrap(
                key.put((byte) 0).putInt(term).putLong(getBucketStart(seq)).array());
    }

    static ByteString createAttemptKey(DecodedAttempt attempt) {
        return ATTEMPTS.createKey(attempt.getOrigin(), attempt.getTerm(), attempt.getSequence());
    }

    /** Visits the rows from {@code fromSeq} on, as {@link #scanBucket} does. */
    boolean scanRows(KeyValueView view, String name, long fromSeq, Predicate<long[]> visitor) {
        return view.scanAll(
                createKey(name, 0, fromSeq),
                createKey(name, 1, 0),
                IndexBucket.parser(),
                bucket -> scanBucket(bucket.getRows(), row -> row[SEQ] < fromSeq || visitor.test(row)));
    }

    /** Visits {@code rows} in one reused array until {@code visitor} returns false, and returns whether it never did. */
    boolean scanBucket(ByteString rows, Predicate<long[]> visitor) {
        CodedInputStream input = rows.newCodedInput();
        long[] row = new long[columnCount];
        try {
            while (!input.isAtEnd()) {
                for (int column = 0; column < columnCount; column++) {
                    row[column] += input.readSInt64();
                }
                if (!visitor.test(row)) {
                    return false;
                }
            }
            return true;
        } catch (IOException e) {
            throw new IllegalStateException("a bucket of index=" + this + " is malformed", e);
        }
    }

    long @Nullable [] findRow(@Nullable IndexBucket bucket, long seq) {
        long[] result = new long[columnCount];
        boolean absent = bucket == null
                || scanBucket(bucket.getRows(), row -> {
                    if (row[SEQ] == seq) {
                        System.arraycopy(row, 0, result, 0, columnCount);
                    }
                    return row[SEQ] != seq;
                });
        return absent ? null : result;
    }
}
