package io.bwbroker.core.model.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.bwbroker.proto.flat.FlatBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The serialized {@code Attempt} that identifies an attempt, with its hash. A neighbour can choose attempts with equal hashes, so
 * keys are comparable: a {@code HashMap} then keeps those in a tree. Immutable.
 */
public final class AttemptKey implements Comparable<AttemptKey> {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    final byte[] bytes;
    /** The length of {@code bytes}, which would cost another cache miss for each signal that is sent. */
    final int size;

    private final ByteString byteString;
    /** Zero until it is computed, since a follower never needs it. */
    private int hash;

    /** Takes ownership of {@code bytes}. */
    AttemptKey(byte[] bytes) {
        this(bytes, UnsafeByteOperations.unsafeWrap(bytes));
    }

    public AttemptKey(ByteString attempt) {
        this(attempt.toByteArray(), attempt);
    }

    private AttemptKey(byte[] bytes, ByteString byteString) {
        this.bytes = bytes;
        this.size = bytes.length;
        this.byteString = byteString;
    }

    public ByteString toByteString() {
        return byteString;
    }

    @Override
    public int hashCode() {
        int result = hash;
        if (result == 0) {
            FlatBuffer buffer = new FlatBuffer(bytes);
            long state = bytes.length;
            for (int offset = 0; offset + Long.BYTES <= bytes.length; offset += Long.BYTES) {
                state = (Long.rotateLeft(state, Integer.SIZE) ^ buffer.getLong(offset, ByteOrder.LITTLE_ENDIAN))
                        * MULTIPLIER;
            }
            result = Long.hashCode(state);
            hash = result;
        }
        return result;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other || (other instanceof AttemptKey key && Arrays.equals(bytes, key.bytes));
    }

    @Override
    public int compareTo(AttemptKey other) {
        return Arrays.compare(bytes, other.bytes);
    }
}
