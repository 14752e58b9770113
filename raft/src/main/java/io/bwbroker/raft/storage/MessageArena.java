package io.bwbroker.raft.storage;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the rows as messages, which leaves their serialization to the writer. That shortens the state thread's work and
 * costs more in total, so it is for a node with cores of its own (journal/appending-store.md).
 */
final class MessageArena implements RowArena {
    private final List<byte[]> keys = new ArrayList<>();
    private final List<MessageLite> values = new ArrayList<>();
    private int byteCount;

    @Override
    public RowArena createView() {
        MessageArena view = new MessageArena();
        view.keys.addAll(keys);
        view.values.addAll(values);
        return view;
    }

    @Override
    public RowArena recycle(long maxBytes) {
        return new MessageArena();
    }

    @Override
    public int getByteCount() {
        return byteCount;
    }

    @Override
    public int addRow(byte[] key, MessageLite value) {
        keys.add(key);
        values.add(value);
        byteCount += key.length + value.getSerializedSize();
        return keys.size() - 1;
    }

    @Override
    public byte[] readKey(int rowOffset) {
        return keys.get(rowOffset);
    }

    @Override
    public byte[] readValue(int rowOffset) {
        return values.get(rowOffset).toByteArray();
    }
}
