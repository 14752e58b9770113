package io.bwbroker.raft.storage;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.StoreKeys;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The greatest key that was ever written in each sequence. A greater key is absent, and may start a new block. The marks are
 * derived from the stored keys, so a key that is far ahead makes its sequence slower, and never makes an answer wrong.
 */
final class HighWaterMarks {
    /** Bounds the memory. Further sequences are stored and looked up like unordered tables. */
    static final int MAX_SEQUENCE_COUNT = 10_000;

    private static final byte[] NO_KEY = {};
    /** Shared instances, which keep their hash codes and compare by identity. */
    private static final ByteString[] TABLE_PREFIXES = IntStream.range(0, 256)
            .mapToObj(prefix -> ByteString.copyFrom(new byte[] {(byte) prefix}))
            .toArray(ByteString[]::new);

    private final Map<ByteString, byte[]> marksByPrefix = new HashMap<>();

    /** Returns the prefix of the sequence of {@code key}, or that of its table if it is in none. */
    static ByteString getPrefix(byte[] key) {
        int length = StoreKeys.getSequencePrefixLength(key);
        return length <= 1 ? TABLE_PREFIXES[Byte.toUnsignedInt(key[0])] : ByteString.copyFrom(key, 0, length);
    }

    static boolean isInSequence(byte[] key) {
        return StoreKeys.hasSequences(key[0]);
    }

    /** Returns true only if {@code key} was never written. */
    boolean isAboveMark(byte[] key) {
        byte[] mark = isInSequence(key) ? findMark(getPrefix(key)) : null;
        return mark != null && Arrays.compareUnsigned(key, mark) > 0;
    }

    /** Records a write of {@code key}, which has {@code prefix}. Returns the previous mark, or null if none is kept. */
    byte @Nullable [] raiseMark(ByteString prefix, byte[] key) {
        byte[] mark = isInSequence(key) ? findMark(prefix) : null;
        if (mark != null && Arrays.compareUnsigned(key, mark) > 0) {
            marksByPrefix.put(prefix, key);
        }
        return mark;
    }

    private byte @Nullable [] findMark(ByteString prefix) {
        return marksByPrefix.getOrDefault(prefix, marksByPrefix.size() < MAX_SEQUENCE_COUNT ? NO_KEY : null);
    }
}
