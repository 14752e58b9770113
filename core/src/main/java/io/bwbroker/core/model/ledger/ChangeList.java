package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.Arrays;

/** Pairs of a non-negative key and a change. Encoded, each is two ZigZag varints: the difference from the previous key, and the change. */
final class ChangeList {
    private static final int DIGIT_BITS = 11;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;
    private static final int MIN_CAPACITY = 64;

    /** Each key is followed by its change. */
    private long[] values = new long[MIN_CAPACITY];

    private long[] scratch = {};
    private int size;

    int getSize() {
        return size;
    }

    long getKey(int index) {
        return values[2 * index];
    }

    long getChange(int index) {
        return values[2 * index + 1];
    }

    void clear() {
        size = 0;
    }

    void add(long key, long change) {
        if (2 * size == values.length) {
            values = Arrays.copyOf(values, 2 * values.length);
        }
        values[2 * size] = key;
        values[2 * size + 1] = change;
        size++;
    }

    void addEncoded(ByteString encoded) {
        CodedInputStream input = encoded.newCodedInput();
        try {
            for (long key = 0; !input.isAtEnd(); ) {
                key += input.readSInt64();
                add(key, input.readSInt64());
            }
        } catch (IOException exception) {
            throw new IllegalStateException("a row of the load index is malformed", exception);
        }
    }

    /** Returns the first key of a non-empty encoded list. */
    static long readFirstKey(ByteString encoded) {
        try {
            return encoded.newCodedInput().readSInt64();
        } catch (IOException exception) {
            throw new IllegalStateException("a row of the load index is malformed", exception);
        }
    }

    static void appendEncoded(AppendBuffer output, long previousKey, long key, long change) {
        output.appendSignedVarint(key - previousKey);
        output.appendSignedVarint(change);
    }

    /** Sorts by key, sums the changes of equal keys, and removes the sums that are 0. */
    void sortAndMerge() {
        long varyingBits = 0;
        for (int index = 0; index < size; index++) {
            varyingBits |= getKey(index) ^ getKey(0);
        }
        while (varyingBits != 0) {
            int shift = Long.numberOfTrailingZeros(varyingBits);
            sortByDigit(shift);
            varyingBits &= ~((long) DIGIT_MASK << shift);
        }
        int sortedSize = size;
        size = 0;
        for (int index = 0; index < sortedSize; ) {
            long key = getKey(index);
            long sum = 0;
            for (; index < sortedSize && getKey(index) == key; index++) {
                sum += getChange(index);
            }
            if (sum != 0) {
                add(key, sum);
            }
        }
    }

    /** One stable pass of a radix sort. */
    private void sortByDigit(int shift) {
        int[] offsets = new int[DIGIT_MASK + 2];
        for (int index = 0; index < size; index++) {
            offsets[((int) (getKey(index) >>> shift) & DIGIT_MASK) + 1] += 2;
        }
        for (int digit = 1; digit <= DIGIT_MASK; digit++) {
            offsets[digit] += offsets[digit - 1];
        }
        long[] sorted = scratch.length == values.length ? scratch : new long[values.length];
        for (int index = 0; index < size; index++) {
            int digit = (int) (getKey(index) >>> shift) & DIGIT_MASK;
            sorted[offsets[digit]++] = getKey(index);
            sorted[offsets[digit]++] = getChange(index);
        }
        scratch = values;
        values = sorted;
    }
}
