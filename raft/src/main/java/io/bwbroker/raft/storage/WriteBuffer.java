package io.bwbroker.raft.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The net effect of a run of writes. A row that is often replaced or cancelled soon stays a message, and is serialized
 * only if it reaches the disk. The writer's thread may read a buffer that no longer changes.
 */
final class WriteBuffer implements Database.BatchContent {
    private static final int CHANGE_OVERHEAD_BYTES = 96;

    /**
     * The latest value of a key, in one of two forms. Both are null for a deletion. {@code inserted} means that the key was
     * absent before this buffer.
     */
    record Change(@Nullable MessageLite message, byte @Nullable [] serializedValue, boolean inserted, int size) {
        byte @Nullable [] toByteArray() {
            return message != null ? message.toByteArray() : serializedValue;
        }
    }

    /** By the first byte of the key, so that a scan examines only the changes of its tables. */
    private final Map<Integer, Map<ByteString, Change>> changesByTable = new HashMap<>();

    private long byteCount;

    /** Returns the present changes, for reading on other threads. */
    WriteBuffer createView() {
        WriteBuffer view = new WriteBuffer();
        changesByTable.forEach((table, changes) -> view.changesByTable.put(table, new HashMap<>(changes)));
        return view;
    }

    @Nullable
    Change findChange(ByteString key) {
        Map<ByteString, Change> changes = changesByTable.get(getTable(key));
        return changes == null ? null : changes.get(key);
    }

    /** Puts the changes of the keys in {@code [fromKey, toKey)} into {@code result}. {@code toKey} is not empty. */
    void collectChanges(ByteString fromKey, ByteString toKey, Map<ByteString, Change> result) {
        Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
        for (int table = fromKey.isEmpty() ? 0 : getTable(fromKey); table <= getTable(toKey); table++) {
            changesByTable.getOrDefault(table, Map.of()).forEach((key, change) -> {
                if (order.compare(key, fromKey) >= 0 && order.compare(key, toKey) < 0) {
                    result.put(key, change);
                }
            });
        }
    }

    /** Returns the serialized size of the changes, plus a fixed overhead for each. */
    long getByteCount() {
        return byteCount;
    }

    /** Records a write, or a deletion if both forms of the value are null. {@code insert} declares that the key is absent. */
    void addChange(ByteString key, @Nullable MessageLite message, byte @Nullable [] serializedValue, boolean insert) {
        Map<ByteString, Change> changes = changesByTable.computeIfAbsent(getTable(key), _ -> new HashMap<>());
        Change previous = changes.get(key);
        boolean inserted = previous == null ? insert : previous.inserted();
        byteCount -= previous == null ? 0 : previous.size();
        if (message == null && serializedValue == null && inserted) {
            changes.remove(key);
            return;
        }
        int valueSize =
                message != null ? message.getSerializedSize() : serializedValue != null ? serializedValue.length : 0;
        int size = CHANGE_OVERHEAD_BYTES + key.size() + valueSize;
        changes.put(key, new Change(message, serializedValue, inserted, size));
        byteCount += size;
    }

    @Override
    public void addTo(Database.Batch batch) throws RocksDBException {
        for (Map<ByteString, Change> changes : changesByTable.values()) {
            for (Map.Entry<ByteString, Change> change : changes.entrySet()) {
                batch.write(change.getKey().toByteArray(), change.getValue().toByteArray());
            }
        }
    }

    private static int getTable(ByteString key) {
        return Byte.toUnsignedInt(key.byteAt(0));
    }
}
