package io.bwbroker.node.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** The net effect of a run of writes, as message objects. Other threads may read it once it is no longer changed. */
final class WriteBuffer implements Database.BatchContent {
    private static final int CHANGE_OVERHEAD_BYTES = 96;

    /** {@code value} is null for a deletion. {@code inserted} means that the key was absent before this buffer. */
    record Change(@Nullable MessageLite value, boolean inserted, int size) {}

    private final Map<ByteString, Change> changes = new HashMap<>();
    private long byteCount;

    @Nullable
    Change getChange(ByteString key) {
        return changes.get(key);
    }

    Map<ByteString, Change> getChanges() {
        return changes;
    }

    /** Returns the serialized size of the changes, plus a fixed overhead for each. */
    long getByteCount() {
        return byteCount;
    }

    /** Records a write, or a deletion if {@code value} is null. {@code insert} declares that the key is absent. */
    void addChange(ByteString key, @Nullable MessageLite value, boolean insert) {
        Change previous = changes.get(key);
        boolean inserted = previous == null ? insert : previous.inserted();
        byteCount -= previous == null ? 0 : previous.size();
        if (value == null && inserted) {
            changes.remove(key);
            return;
        }
        int size = CHANGE_OVERHEAD_BYTES + key.size() + (value == null ? 0 : value.getSerializedSize());
        changes.put(key, new Change(value, inserted, size));
        byteCount += size;
    }

    @Override
    public void addTo(WriteBatch batch) throws RocksDBException {
        for (Map.Entry<ByteString, Change> entry : changes.entrySet()) {
            MessageLite value = entry.getValue().value();
            if (value == null) {
                batch.delete(entry.getKey().toByteArray());
            } else {
                batch.put(entry.getKey().toByteArray(), value.toByteArray());
            }
        }
    }
}
