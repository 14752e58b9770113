package io.bwbroker.core.signalling;

import com.google.protobuf.ByteString;

/**
 * SipHash-2-4 of little-endian values, with one key and for one thread. It equals Guava's {@code Hashing.sipHash24}, whose
 * hashers pass every value through a {@code ByteBuffer} and took 15% of a leader's time. See journal/signal-path.md.
 */
final class SipHasher {
    private final long key0;
    private final long key1;
    private long v0;
    private long v1;
    private long v2;
    private long v3;
    /** The last {@code byteCount % 8} bytes of the input. */
    private long partialWord;

    private int byteCount;

    SipHasher(long key0, long key1) {
        this.key0 = key0;
        this.key1 = key1;
    }

    /** Starts a new input. */
    SipHasher reset() {
        v0 = key0 ^ 0x736f6d6570736575L;
        v1 = key1 ^ 0x646f72616e646f6dL;
        v2 = key0 ^ 0x6c7967656e657261L;
        v3 = key1 ^ 0x7465646279746573L;
        partialWord = 0;
        byteCount = 0;
        return this;
    }

    SipHasher putInt(int value) {
        return putBits(Integer.toUnsignedLong(value), Integer.BYTES);
    }

    SipHasher putLong(long value) {
        return putBits(value, Long.BYTES);
    }

    SipHasher putBytes(ByteString bytes) {
        return putBytes(bytes.toByteArray());
    }

    SipHasher putBytes(byte[] bytes) {
        for (int index = 0; index < bytes.length; index += Long.BYTES) {
            int length = Math.min(Long.BYTES, bytes.length - index);
            long word = 0;
            for (int i = index + length - 1; i >= index; i--) {
                word = word << Byte.SIZE | (bytes[i] & 0xFF);
            }
            putBits(word, length);
        }
        return this;
    }

    /** Ends the input. */
    long computeHash() {
        runRounds(partialWord | (long) byteCount << 56, 2);
        v2 ^= 0xFF;
        runRounds(0, 4);
        return v0 ^ v1 ^ v2 ^ v3;
    }

    /** {@code value} has only {@code length} bytes. */
    private SipHasher putBits(long value, int length) {
        int usedBits = (byteCount & 7) * Byte.SIZE;
        byteCount += length;
        partialWord |= value << usedBits;
        if (usedBits + length * Byte.SIZE >= Long.SIZE) {
            runRounds(partialWord, 2);
            partialWord = usedBits == 0 ? 0 : value >>> (Long.SIZE - usedBits);
        }
        return this;
    }

    private void runRounds(long word, int roundCount) {
        long a = v0;
        long b = v1;
        long c = v2;
        long d = v3 ^ word;
        for (int round = 0; round < roundCount; round++) {
            a += b;
            c += d;
            b = Long.rotateLeft(b, 13) ^ a;
            d = Long.rotateLeft(d, 16) ^ c;
            a = Long.rotateLeft(a, 32) + d;
            c += b;
            b = Long.rotateLeft(b, 17) ^ c;
            d = Long.rotateLeft(d, 21) ^ a;
            c = Long.rotateLeft(c, 32);
        }
        v0 = a ^ word;
        v1 = b;
        v2 = c;
        v3 = d;
    }
}
