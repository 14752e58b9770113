package io.bwbroker.raft.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Snapshot;

/**
 * A RocksDB snapshot, overlaid with the changes that may not have reached it. A scan reads page by page and holds no
 * lock or iterator while its visitor runs, so a slow visitor delays nothing else.
 */
final class RocksSnapshot implements StoreSnapshot {
    private static final int FIRST_PAGE_ROW_COUNT = 64;
    private static final int MAX_PAGE_ROW_COUNT = 4096;

    private final Database database;
    private final Snapshot snapshot;
    private final List<WriteBuffer> overlays;
    private final LogPosition position;

    /** {@code overlays} are ordered from oldest to newest, and are never changed. */
    RocksSnapshot(Database database, List<WriteBuffer> overlays, LogPosition position) {
        this.database = database;
        this.snapshot = database.createSnapshot();
        this.overlays = overlays;
        this.position = position;
    }

    @Override
    public LogPosition getPosition() {
        return position;
    }

    @Override
    public synchronized <T extends MessageLite> @Nullable T get(ByteString key, Parser<T> parser) {
        for (WriteBuffer overlay : overlays.reversed()) {
            WriteBuffer.Change change = overlay.findChange(key);
            if (change != null) {
                return parseChange(database, change, parser);
            }
        }
        byte[] value = database.lookUp(key.toByteArray(), snapshot).value();
        return value == null ? null : parseValue(database, value, parser);
    }

    @SuppressWarnings("unchecked")
    static <T extends MessageLite> @Nullable T parseChange(
            Database database, WriteBuffer.Change change, Parser<T> parser) {
        ByteString value = change.serializedValue();
        return value == null ? (T) change.message() : parseValue(database, value.toByteArray(), parser);
    }

    static <T extends MessageLite> T parseValue(Database database, byte[] value, Parser<T> parser) {
        try {
            return parser.parseFrom(value);
        } catch (InvalidProtocolBufferException exception) {
            throw database.reportFailure(new CorruptDataException(
                    "store has a malformed value: directory=" + database.getDirectory(), exception));
        }
    }

    @Override
    public <T extends MessageLite> void scan(
            ByteString fromKey, ByteString toKey, Parser<T> parser, Predicate<T> visitor) {
        scanRows(
                fromKey.toByteArray(),
                toKey.toByteArray(),
                row -> visitor.test(parseValue(database, row.value(), parser)));
    }

    @Override
    public Chunk readChunk(ByteString fromKey, int maxBytes) {
        List<Row> rows = new ArrayList<>();
        long[] byteCount = {0};
        Row nextRow = scanRows(fromKey.toByteArray(), Database.RESERVED_KEY_START, row -> {
            byteCount[0] += ChunkCodec.ROW_OVERHEAD_BYTES + row.getSize();
            return (rows.isEmpty() || byteCount[0] <= maxBytes) && rows.add(row);
        });
        return new Chunk(ChunkCodec.encodeRows(rows), nextRow == null ? null : ByteString.copyFrom(nextRow.key()));
    }

    /** Returns the row for which {@code visitor} returned false, or null if it visited all. */
    private @Nullable Row scanRows(byte[] fromKey, byte[] toKey, Predicate<Row> visitor) {
        if (Arrays.compareUnsigned(fromKey, toKey) >= 0) {
            return null;
        }
        Deque<Map.Entry<byte[], WriteBuffer.Change>> changes = sortChanges(fromKey, toKey);
        StoredRows storedRows = new StoredRows(fromKey, toKey);
        Row storedRow = storedRows.readNext();
        while (storedRow != null || !changes.isEmpty()) {
            if (storedRow != null
                    && (changes.isEmpty()
                            || Arrays.compareUnsigned(
                                            storedRow.key(), changes.getFirst().getKey())
                                    < 0)) {
                if (!visitor.test(storedRow)) {
                    return storedRow;
                }
                storedRow = storedRows.readNext();
                continue;
            }
            Map.Entry<byte[], WriteBuffer.Change> change = changes.removeFirst();
            if (storedRow != null && Arrays.equals(storedRow.key(), change.getKey())) {
                storedRow = storedRows.readNext();
            }
            byte[] value = change.getValue().toByteArray();
            Row changedRow = value == null ? null : new Row(change.getKey(), value);
            if (changedRow != null && !visitor.test(changedRow)) {
                return changedRow;
            }
        }
        return null;
    }

    private Deque<Map.Entry<byte[], WriteBuffer.Change>> sortChanges(byte[] fromKey, byte[] toKey) {
        NavigableMap<byte[], WriteBuffer.Change> changes = new TreeMap<>(Arrays::compareUnsigned);
        for (WriteBuffer overlay : overlays) {
            overlay.visitChanges((key, change) -> {
                byte[] keyBytes = key.toByteArray();
                if (Arrays.compareUnsigned(keyBytes, fromKey) >= 0 && Arrays.compareUnsigned(keyBytes, toKey) < 0) {
                    changes.put(keyBytes, change);
                }
            });
        }
        return new ArrayDeque<>(changes.entrySet());
    }

    /** Iterates over a key range of the RocksDB snapshot in pages of growing size. */
    private final class StoredRows {
        private final byte[] toKey;
        private List<Row> page;
        private int nextIndex;

        StoredRows(byte[] fromKey, byte[] toKey) {
            this.toKey = toKey;
            page = database.readPage(snapshot, fromKey, toKey, FIRST_PAGE_ROW_COUNT);
        }

        @Nullable
        Row readNext() {
            if (nextIndex > 0 && nextIndex == page.size()) {
                byte[] lastKey = page.getLast().key();
                byte[] successorKey = Arrays.copyOf(lastKey, lastKey.length + 1);
                page = database.readPage(snapshot, successorKey, toKey, Math.min(4 * page.size(), MAX_PAGE_ROW_COUNT));
                nextIndex = 0;
            }
            return page.isEmpty() ? null : page.get(nextIndex++);
        }
    }

    @Override
    public void close() {
        database.releaseSnapshot(snapshot);
    }
}
