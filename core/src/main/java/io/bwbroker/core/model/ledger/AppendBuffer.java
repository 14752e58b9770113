package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Bytes that are only appended, so that the present content can be shared with other threads without a copy. */
final class AppendBuffer {
    private static final int MAX_VARINT_BYTES = 10;

    private ByteBuffer bytes;

    AppendBuffer(int capacity) {
        bytes = ByteBuffer.allocate(capacity);
    }

    int getSize() {
        return bytes.position();
    }

    ByteString getContent() {
        return UnsafeByteOperations.unsafeWrap(bytes.array(), 0, bytes.position());
    }

    void appendBytes(ByteString content) {
        content.copyTo(reserveBytes(content.size()));
    }

    void appendInt(int value) {
        reserveBytes(Integer.BYTES).putInt(value);
    }

    /** Appends {@code value} as protobuf's {@code sint64}. */
    void appendSignedVarint(long value) {
        ByteBuffer output = reserveBytes(MAX_VARINT_BYTES);
        long remainder = CodedOutputStream.encodeZigZag64(value);
        for (; (remainder & ~0x7FL) != 0; remainder >>>= 7) {
            output.put((byte) (remainder | 0x80));
        }
        output.put((byte) remainder);
    }

    private ByteBuffer reserveBytes(int byteCount) {
        if (bytes.remaining() < byteCount) {
            int capacity = Math.max(2 * bytes.capacity(), bytes.position() + byteCount);
            bytes = ByteBuffer.wrap(Arrays.copyOf(bytes.array(), capacity)).position(bytes.position());
        }
        return bytes;
    }
}
