package io.bwbroker.raft.storage;

import com.google.common.base.Suppliers;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.bwbroker.core.model.codec.EncodedMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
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
    /** All changes of {@code overlays}. A copy of the store would otherwise sort them again for each chunk. */
    private final Supplier<NavigableMap<ByteString, WriteBuffer.Change>> allChanges =
            Suppliers.memoize(() -> sortChanges(ByteString.EMPTY, ByteString.copyFrom(Database.RESERVED_KEY_START)));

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
        byte[] value = change.serializedValue();
        MessageLite message = change.message();
        if (message != null) {
            return (T) EncodedMessage.decode(message);
        }
        return value == null ? null : parseValue(database, value, parser);
    }

    static <T extends MessageLite> T parseValue(Database database, byte[] value, Parser<T> parser) {
        try {
            // Without aliasing, the parser would copy each block.
            CodedInputStream input = UnsafeByteOperations.unsafeWrap(value).newCodedInput();
            input.enableAliasing(true);
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException exception) {
            throw database.reportFailure(new CorruptDataException(
                    "store has a malformed value: directory=" + database.getDirectory(), exception));
        }
    }

    @Override
    public <T extends MessageLite> void scan(
            ByteString fromKey, ByteString toKey, Parser<T> parser, Predicate<T> visitor) {
        if (ByteString.unsignedLexicographicalComparator().compare(fromKey, toKey) < 0) {
            scanRows(
                    sortChanges(fromKey, toKey),
                    new PagedRows(fromKey.toByteArray(), toKey.toByteArray()),
                    row -> visitor.test(parseValue(database, row.value(), parser)));
        }
    }

    @Override
    public Chunk readChunk(ByteString fromKey, int maxBytes) {
        List<Row> rows = new ArrayList<>();
        long[] byteCount = {0};
        Row nextRow = scanRows(
                allChanges.get().tailMap(fromKey),
                new PagedRows(fromKey.toByteArray(), Database.RESERVED_KEY_START),
                row -> {
                    byteCount[0] += row.getSize();
                    return (rows.isEmpty() || byteCount[0] <= maxBytes) && rows.add(row);
                });
        return new Chunk(ChunkCodec.encodeRows(rows), nextRow == null ? null : ByteString.copyFrom(nextRow.key()));
    }

    /** Returns the row for which {@code visitor} returned false, or null if it visited all. */
    private static @Nullable Row scanRows(
            SortedMap<ByteString, WriteBuffer.Change> changes, PagedRows storedRows, Predicate<Row> visitor) {
        // In order of precedence.
        List<PeekingIterator<Row>> sources = List.of(Iterators.peekingIterator(convertToRows(changes)), storedRows);
        for (Row row = pollLeastRow(sources); row != null; row = pollLeastRow(sources)) {
            if (!Row.isTombstone(row.value()) && !visitor.test(row)) {
                return row;
            }
        }
        return null;
    }

    /** Removes the least key from all {@code sources}, and returns its row in the first one that has it. */
    private static @Nullable Row pollLeastRow(List<PeekingIterator<Row>> sources) {
        Row least = null;
        for (PeekingIterator<Row> source : sources) {
            if (source.hasNext() && (least == null || Row.KEY_ORDER.compare(source.peek(), least) < 0)) {
                least = source.peek();
            }
        }
        for (PeekingIterator<Row> source : sources) {
            if (least != null && source.hasNext() && Row.KEY_ORDER.compare(source.peek(), least) == 0) {
                source.next();
            }
        }
        return least;
    }

    private NavigableMap<ByteString, WriteBuffer.Change> sortChanges(ByteString fromKey, ByteString toKey) {
        NavigableMap<ByteString, WriteBuffer.Change> changes =
                new TreeMap<>(ByteString.unsignedLexicographicalComparator());
        overlays.forEach(overlay -> overlay.collectChanges(fromKey, toKey, changes));
        return changes;
    }

    private static Iterator<Row> convertToRows(SortedMap<ByteString, WriteBuffer.Change> changes) {
        return Iterators.transform(changes.entrySet().iterator(), change -> {
            byte[] value = change.getValue().toByteArray();
            byte[] key = change.getKey().toByteArray();
            return value == null ? Row.createTombstone(key) : new Row(key, value);
        });
    }

    /** Iterates over a key range in pages of growing size. */
    private final class PagedRows extends AbstractIterator<Row> implements PeekingIterator<Row> {
        private final byte[] toKey;
        private byte[] nextKey;
        private int pageRowCount = FIRST_PAGE_ROW_COUNT;
        private Iterator<Row> page = Collections.emptyIterator();

        PagedRows(byte[] fromKey, byte[] toKey) {
            this.nextKey = fromKey;
            this.toKey = toKey;
        }

        @Override
        protected @Nullable Row computeNext() {
            if (!page.hasNext()) {
                List<Row> rows = database.readPage(snapshot, nextKey, toKey, pageRowCount);
                if (rows.isEmpty()) {
                    return endOfData();
                }
                nextKey = rows.getLast().createSuccessorKey();
                pageRowCount = Math.min(4 * pageRowCount, MAX_PAGE_ROW_COUNT);
                page = rows.iterator();
            }
            return page.next();
        }
    }

    @Override
    public void close() {
        database.releaseSnapshot(snapshot);
    }
}
