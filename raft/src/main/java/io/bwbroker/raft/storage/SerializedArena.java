package io.bwbroker.raft.storage;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The serialized rows of one batch in one array, as length-prefixed keys and values. A batch outlives several young
 * collections, so an object per row would be copied and promoted. The array is reused instead (journal/appending-store.md).
 */
final class SerializedArena implements RowArena {
    private static final int INITIAL_BYTES = 16 << 10;

    private ByteBuffer data;
    private boolean shared;

    SerializedArena() {
        this(ByteBuffer.allocate(0));
    }

    private SerializedArena(ByteBuffer data) {
        this.data = data;
    }

    @Override
    public SerializedArena createView() {
        shared = true;
        return new SerializedArena(data.duplicate());
    }

    /** The result takes over the array, unless a view refers to it or it exceeds {@code maxBytes}. */
    @Override
    public SerializedArena recycle(long maxBytes) {
        return shared || data.capacity() > maxBytes ? new SerializedArena() : new SerializedArena(data.clear());
    }

    @Override
    public int getByteCount() {
        return data.position();
    }

    @Override
    public int addRow(byte[] key, MessageLite value) {
        int valueBytes = value.getSerializedSize();
        int offset = data.position();
        int endOffset = offset + 2 * Integer.BYTES + key.length + valueBytes;
        if (endOffset > data.capacity()) {
            int capacity = Math.max(endOffset, Math.max(INITIAL_BYTES, 2 * data.capacity()));
            data = ByteBuffer.wrap(Arrays.copyOf(data.array(), capacity)).position(offset);
        }
        data.putInt(key.length).put(key).putInt(valueBytes);
        try {
            value.writeTo(CodedOutputStream.newInstance(data.array(), data.position(), valueBytes));
        } catch (IOException e) {
            throw new UncheckedIOException("a value does not fit valueBytes=" + valueBytes, e);
        }
        data.position(endOffset);
        return offset;
    }

    @Override
    public byte[] readKey(int rowOffset) {
        return readField(rowOffset);
    }

    @Override
    public byte[] readValue(int rowOffset) {
        return readField(rowOffset + Integer.BYTES + data.getInt(rowOffset));
    }

    private byte[] readField(int offset) {
        int startIndex = offset + Integer.BYTES;
        return Arrays.copyOfRange(data.array(), startIndex, startIndex + data.getInt(offset));
    }
}
