package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/** Bytes that are only appended, so that the present content can be shared with other threads without a copy. */
final class AppendBuffer {
    private static final int MAX_VARINT_BYTES = 10;

    private byte[] bytes;
    private int size;

    AppendBuffer(int capacity) {
        bytes = new byte[capacity];
    }

    int getSize() {
        return size;
    }

    ByteString getContent() {
        return UnsafeByteOperations.unsafeWrap(bytes, 0, size);
    }

    void appendBytes(ByteString content) {
        reserveBytes(content.size());
        content.copyTo(bytes, size);
        size += content.size();
    }

    /** Appends {@code value} in big-endian order. */
    void appendInt(int value) {
        reserveBytes(Integer.BYTES);
        for (int shift = Integer.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
            bytes[size++] = (byte) (value >>> shift);
        }
    }

    /** Appends {@code value} as protobuf's {@code sint64}. */
    void appendSignedVarint(long value) {
        reserveBytes(MAX_VARINT_BYTES);
        long remainder = CodedOutputStream.encodeZigZag64(value);
        for (; (remainder & ~0x7FL) != 0; remainder >>>= 7) {
            bytes[size++] = (byte) (remainder | 0x80);
        }
        bytes[size++] = (byte) remainder;
    }

    private void reserveBytes(int byteCount) {
        if (bytes.length - size < byteCount) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + byteCount));
        }
    }
}
