package io.bwbroker.raft.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * The net effect of a run of writes. Appended rows go into an arena. Other changes, which are often replaced or
 * cancelled soon, stay message objects and take precedence. The writer's thread may read a buffer that no longer changes.
 */
final class WriteBuffer implements Database.BatchContent {
    private static final int CHANGE_OVERHEAD_BYTES = 96;

    /** The latest value of a key, in one of two forms. Both are null for a deletion. */
    record Change(@Nullable MessageLite message, byte @Nullable [] serializedValue) {
        byte @Nullable [] toByteArray() {
            return message != null ? message.toByteArray() : serializedValue;
        }
    }

    /** {@code value} is null for a deletion. {@code inserted} means that the key was absent before this buffer. */
    private record Update(@Nullable MessageLite value, boolean inserted, int size) {}

    /** By {@link HighWaterMarks#getPrefix}. */
    private final Map<ByteString, AppendedRows> appendedRows = new HashMap<>();

    private final Map<ByteString, Update> updates = new HashMap<>();
    private final RowArena arena;
    private long updateByteCount;

    WriteBuffer(RowArena arena) {
        this.arena = arena;
    }

    RowArena getArena() {
        return arena;
    }

    /** Returns the present changes, for reading on one other thread at a time. */
    WriteBuffer createView() {
        WriteBuffer view = new WriteBuffer(arena.createView());
        appendedRows.forEach((prefix, rows) -> view.appendedRows.put(prefix, rows.createView(view.arena)));
        view.updates.putAll(updates);
        return view;
    }

    @Nullable
    Change findChange(ByteString key) {
        Update update = updates.get(key);
        if (update != null) {
            return new Change(update.value(), null);
        }
        AppendedRows rows = appendedRows.get(HighWaterMarks.getPrefix(key.toByteArray()));
        byte[] value = rows == null ? null : rows.findValue(key);
        return value == null ? null : new Change(null, value);
    }

    /** Puts the changes of the keys in {@code [fromKey, toKey)} into {@code changes}. */
    void collectChanges(byte[] fromKey, byte[] toKey, Map<byte[], Change> changes) {
        Predicate<byte[]> inRange =
                key -> Arrays.compareUnsigned(key, fromKey) >= 0 && Arrays.compareUnsigned(key, toKey) < 0;
        ByteString from = ByteString.copyFrom(fromKey);
        appendedRows.forEach((prefix, rows) -> {
            if (from.startsWith(prefix) || inRange.test(prefix.toByteArray())) {
                rows.readRows(inRange).forEach(row -> changes.put(row.key(), new Change(null, row.value())));
            }
        });
        updates.forEach((key, update) -> {
            byte[] keyBytes = key.toByteArray();
            if (inRange.test(keyBytes)) {
                changes.put(keyBytes, new Change(update.value(), null));
            }
        });
    }

    /** Returns the serialized size of the changes, plus a fixed overhead for each message object. */
    long getByteCount() {
        return arena.getByteCount() + updateByteCount;
    }

    /** Returns whether the appended rows or the other changes have {@code byteCount} bytes. */
    boolean hasReached(long byteCount) {
        return Math.max(arena.getByteCount(), updateByteCount) >= byteCount;
    }

    /** Returns true only if {@code key} was never written before this buffer. */
    boolean isAboveFloor(byte[] key) {
        AppendedRows rows = appendedRows.get(HighWaterMarks.getPrefix(key));
        return rows != null && rows.isAboveFloor(key);
    }

    /** Adds a row, and raises its mark in {@code marks}. If {@code key} is in a sequence, it has never been written. */
    void appendRow(byte[] key, MessageLite value, HighWaterMarks marks) {
        ByteString prefix = HighWaterMarks.getPrefix(key);
        byte[] previousMark = marks.raiseMark(prefix, key);
        AppendedRows rows = appendedRows.get(prefix);
        if (rows == null) {
            rows = new AppendedRows(arena, previousMark);
            appendedRows.put(prefix, rows);
        }
        rows.addRow(arena.addRow(key, value));
    }

    /** Forgets the change of {@code key}, so that it does not hide a row that is appended next. */
    void removeChange(ByteString key) {
        Update previous = updates.remove(key);
        updateByteCount -= previous == null ? 0 : previous.size();
    }

    /** Records a write, or a deletion if {@code value} is null. {@code insert} declares that the key is absent. */
    void addChange(ByteString key, @Nullable MessageLite value, boolean insert) {
        Update previous = updates.get(key);
        boolean inserted = previous == null ? insert : previous.inserted();
        updateByteCount -= previous == null ? 0 : previous.size();
        if (value == null && inserted) {
            updates.remove(key);
            return;
        }
        int size = CHANGE_OVERHEAD_BYTES + key.size() + (value == null ? 0 : value.getSerializedSize());
        updates.put(key, new Update(value, inserted, size));
        updateByteCount += size;
    }

    @Override
    public void addTo(WriteBatch batch, BlockTable blocks) throws RocksDBException {
        for (AppendedRows rows : appendedRows.values()) {
            rows.addTo(batch, blocks);
        }
        for (Map.Entry<ByteString, Update> entry : updates.entrySet()) {
            byte[] key = entry.getKey().toByteArray();
            MessageLite value = entry.getValue().value();
            if (value == null && HighWaterMarks.isInSequence(key)) {
                // A block may contain the key.
                batch.put(key, Row.createTombstone(key).value());
            } else if (value == null) {
                batch.delete(key);
            } else {
                batch.put(key, value.toByteArray());
            }
        }
    }
}
