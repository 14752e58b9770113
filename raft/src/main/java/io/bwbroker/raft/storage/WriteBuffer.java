package io.bwbroker.raft.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * The net effect of a run of writes. Appended rows are serialized at once. Other changes, which are often replaced or
 * cancelled soon, stay message objects and take precedence. The writer's thread may read a buffer that no longer changes.
 */
final class WriteBuffer implements Database.BatchContent {
    private static final int CHANGE_OVERHEAD_BYTES = 96;

    /** The latest value of a key, in one of two forms. Both are null for a deletion. */
    record Change(@Nullable MessageLite message, @Nullable ByteString serializedValue) {
        byte @Nullable [] toByteArray() {
            if (message != null) {
                return message.toByteArray();
            }
            return serializedValue == null ? null : serializedValue.toByteArray();
        }
    }

    /** {@code value} is null for a deletion. {@code inserted} means that the key was absent before this buffer. */
    private record Update(@Nullable MessageLite value, boolean inserted, int size) {}

    /** By the first byte of the key, which names the table. */
    private final Map<Byte, SerializedRows> appendedRows = new HashMap<>();

    private final Map<ByteString, Update> updates = new HashMap<>();
    private long byteCount;

    /** Returns the present changes, for reading on one other thread at a time. */
    WriteBuffer createView() {
        WriteBuffer view = new WriteBuffer();
        appendedRows.forEach((table, rows) -> view.appendedRows.put(table, rows.createView()));
        view.updates.putAll(updates);
        return view;
    }

    @Nullable
    Change findChange(ByteString key) {
        Update update = updates.get(key);
        if (update != null) {
            return new Change(update.value(), null);
        }
        SerializedRows rows = appendedRows.get(key.byteAt(0));
        ByteString value = rows == null ? null : rows.findValue(key);
        return value == null ? null : new Change(null, value);
    }

    /** A later change of a key replaces an earlier one. */
    void visitChanges(BiConsumer<ByteString, Change> visitor) {
        for (SerializedRows rows : appendedRows.values()) {
            rows.visitRows(0, (key, value) -> visitor.accept(key, new Change(null, value)));
        }
        updates.forEach((key, update) -> visitor.accept(key, new Change(update.value(), null)));
    }

    /** Returns the serialized size of the changes, plus a fixed overhead for each message object. */
    long getByteCount() {
        return byteCount;
    }

    /** {@code key} has never been written. */
    void appendRow(ByteString key, MessageLite value) {
        byteCount += appendedRows
                .computeIfAbsent(key.byteAt(0), _ -> new SerializedRows())
                .addRow(key, value);
    }

    /** Records a write, or a deletion if {@code value} is null. {@code insert} declares that the key is absent. */
    void addChange(ByteString key, @Nullable MessageLite value, boolean insert) {
        Update previous = updates.get(key);
        boolean inserted = previous == null ? insert : previous.inserted();
        byteCount -= previous == null ? 0 : previous.size();
        if (value == null && inserted) {
            updates.remove(key);
            return;
        }
        int size = CHANGE_OVERHEAD_BYTES + key.size() + (value == null ? 0 : value.getSerializedSize());
        updates.put(key, new Update(value, inserted, size));
        byteCount += size;
    }

    @Override
    public WriteBatch createBatch() {
        return SerializedRows.createBatch(appendedRows.values());
    }

    @Override
    public void addTo(WriteBatch batch) throws RocksDBException {
        for (Map.Entry<ByteString, Update> entry : updates.entrySet()) {
            MessageLite value = entry.getValue().value();
            if (value == null) {
                batch.delete(entry.getKey().toByteArray());
            } else {
                batch.put(entry.getKey().toByteArray(), value.toByteArray());
            }
        }
    }
}
