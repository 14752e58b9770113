package io.bwbroker.core.model.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.bwbroker.proto.Attempt;
import java.nio.ByteBuffer;

/**
 * Orders the attempt records of each origin as it created their attempts. A key ends with the whole attempt, so the fields before
 * it affect only the order: no choice or encoding of them makes two attempts share a key.
 */
public final class AttemptRecordKeys {
    private static final int ORDER_BYTES = 1 + Integer.BYTES + Long.BYTES;

    private static final int TERM_TAG = Attempt.TERM_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
    private static final int SEQUENCE_TAG = Attempt.SEQUENCE_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
    private static final int DOMAINS_TAG = Attempt.DOMAINS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private final ByteString attempt;
    private int offset;

    private AttemptRecordKeys(ByteString attempt) {
        this.attempt = attempt;
    }

    /** Returns the serialized attempt in {@code key}. */
    public static ByteString getAttempt(ByteString key) {
        return key.substring(getOriginPrefix(key).size() - 1 + ORDER_BYTES);
    }

    /** Returns the prefix that {@code key} shares with the other keys of its origin. */
    public static ByteString getOriginPrefix(ByteString key) {
        int length = 1;
        while (length < key.size() && key.byteAt(length - 1) != 0) {
            length++;
        }
        return key.substring(0, length);
    }

    /**
     * Reads {@code attempt} only up to its origin, so {@code attempt} plus a zero byte gives the successor of its key. An
     * attempt that starts with other fields gets the empty origin.
     */
    static ByteString createKey(byte tablePrefix, ByteString attempt) {
        AttemptRecordKeys reader = new AttemptRecordKeys(attempt);
        int term = reader.skipTag(TERM_TAG) ? (int) reader.readVarint() : 0;
        long sequence = reader.skipTag(SEQUENCE_TAG) ? reader.readVarint() : 0;
        int originLength =
                reader.skipTag(DOMAINS_TAG) ? Math.clamp(reader.readVarint(), 0, attempt.size() - reader.offset) : 0;
        ByteBuffer key = ByteBuffer.allocate(1 + originLength + ORDER_BYTES + attempt.size())
                .put(tablePrefix);
        for (int index = reader.offset; index < reader.offset + originLength; index++) {
            // A zero byte would end the name of the origin.
            key.put(attempt.byteAt(index) == 0 ? 1 : attempt.byteAt(index));
        }
        key.put((byte) 0).putInt(term).putLong(sequence);
        attempt.copyTo(key);
        return UnsafeByteOperations.unsafeWrap(key.array());
    }

    private boolean skipTag(int tag) {
        boolean found = offset < attempt.size() && attempt.byteAt(offset) == tag;
        offset += found ? 1 : 0;
        return found;
    }

    private long readVarint() {
        long value = 0;
        for (int shift = 0; offset < attempt.size(); shift += 7) {
            byte next = attempt.byteAt(offset++);
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                break;
            }
        }
        return value;
    }
}
