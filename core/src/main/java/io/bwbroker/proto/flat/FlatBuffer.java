package io.bwbroker.proto.flat;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The buffer of the generated codecs: those methods of Agrona's {@code MutableDirectBuffer} that they call, on a whole array.
 * The schema is little-endian, so {@code order} is ignored. An index out of range throws {@link IndexOutOfBoundsException}.
 */
public record FlatBuffer(byte[] array) {
    private static final VarHandle SHORTS =
            MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    byte getByte(int index) {
        return array[index];
    }

    void putByte(int index, byte value) {
        array[index] = value;
    }

    short getShort(int index, ByteOrder order) {
        return (short) SHORTS.get(array, index);
    }

    void putShort(int index, short value, ByteOrder order) {
        SHORTS.set(array, index, value);
    }

    public int getInt(int index, ByteOrder order) {
        return (int) INTS.get(array, index);
    }

    public void putInt(int index, int value, ByteOrder order) {
        INTS.set(array, index, value);
    }

    public long getLong(int index, ByteOrder order) {
        return (long) LONGS.get(array, index);
    }

    public void putLong(int index, long value, ByteOrder order) {
        LONGS.set(array, index, value);
    }

    void getBytes(int index, byte[] target, int targetIndex, int length) {
        System.arraycopy(array, index, target, targetIndex, length);
    }

    void getBytes(int index, FlatBuffer target, int targetIndex, int length) {
        getBytes(index, target.array, targetIndex, length);
    }

    public void putBytes(int index, byte[] source, int sourceIndex, int length) {
        System.arraycopy(source, sourceIndex, array, index, length);
    }

    void putBytes(int index, FlatBuffer source, int sourceIndex, int length) {
        putBytes(index, source.array, sourceIndex, length);
    }

    /** Only the generated {@code wrap...} accessors of byte fields call it, and no codec uses those. */
    @SuppressWarnings("DoNotCallSuggester")
    void wrap(FlatBuffer source, int index, int length) {
        throw new UnsupportedOperationException("a FlatBuffer has no views");
    }
}
