package io.bwbroker.core.model.store;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.bwbroker.proto.Attempt;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Orders the segments of each origin as it created their attempts. A key ends with the whole attempt, so the fields before
 * it affect only the order: no choice or encoding of them makes two attempts share a key.
 */
public final class SegmentKeys {
    private static final int ORDER_BYTES = 1 + Integer.BYTES + Long.BYTES;

    private static final int TERM_TAG = Attempt.TERM_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
    private static final int SEQUENCE_TAG = Attempt.SEQUENCE_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
    private static final int DOMAINS_TAG = Attempt.DOMAINS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private SegmentKeys() {}

    /** Returns the serialized attempt in {@code key}. */
    public static ByteString getAttempt(ByteString key) {
        return key.substring(StoreKeys.getSequencePrefixLength(key.toByteArray()) - 1 + ORDER_BYTES);
    }

    /** Reads {@code attempt} only up to its origin, so {@code attempt} plus a zero byte gives the successor of its key. */
    static ByteString createKey(byte tablePrefix, ByteString attempt) {
        CodedInputStream input = attempt.newCodedInput();
        int term = 0;
        long sequence = 0;
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                if (tag == TERM_TAG) {
                    term = input.readInt32();
                } else if (tag == SEQUENCE_TAG) {
                    sequence = input.readInt64();
                } else if (tag == DOMAINS_TAG) {
                    return createKey(tablePrefix, input.readByteArray(), term, sequence, attempt);
                } else if (!input.skipField(tag)) {
                    break;
                }
            }
        } catch (IOException malformed) {
            // It has no origin, like an attempt without domains.
        }
        return createKey(tablePrefix, new byte[0], 0, 0, attempt);
    }

    private static ByteString createKey(byte tablePrefix, byte[] origin, int term, long sequence, ByteString attempt) {
        int zeroIndex = Bytes.indexOf(origin, (byte) 0);
        int originLength = zeroIndex < 0 ? origin.length : zeroIndex;
        ByteBuffer key = ByteBuffer.allocate(1 + originLength + ORDER_BYTES + attempt.size());
        key.put(tablePrefix)
                .put(origin, 0, originLength)
                .put((byte) 0)
                .putInt(term)
                .putLong(sequence);
        attempt.copyTo(key);
        return UnsafeByteOperations.unsafeWrap(key.array());
    }
}
