package io.bwbroker.raft.log;

import java.nio.ByteBuffer;

/**
 * Keeps the bytes that were added last. Cached arrays would outlive the young generation, and fill the old one with garbage
 * at the rate of the log. See journal/decisions/jvm-settings.md.
 */
final class RingBuffer {
    /** A position that the buffer never contains. */
    static final long NO_POSITION = Long.MIN_VALUE;

    private final byte[] data;
    private long endPosition;

    RingBuffer(int capacityBytes) {
        data = new byte[capacityBytes];
    }

    /** Returns the position of {@code bytes}, which must not be empty. */
    long add(byte[] bytes) {
        if (bytes.length > data.length) {
            return NO_POSITION;
        }
        int startIndex = (int) (endPosition % data.length);
        int firstLength = Math.min(bytes.length, data.length - startIndex);
        System.arraycopy(bytes, 0, data, startIndex, firstLength);
        System.arraycopy(bytes, firstLength, data, 0, bytes.length - firstLength);
        endPosition += bytes.length;
        return endPosition - bytes.length;
    }

    boolean contains(long position) {
        return position >= endPosition - data.length;
    }

    void copyTo(long position, int length, ByteBuffer target) {
        int startIndex = (int) (position % data.length);
        int firstLength = Math.min(length, data.length - startIndex);
        target.put(data, startIndex, firstLength).put(data, 0, length - firstLength);
    }
}
