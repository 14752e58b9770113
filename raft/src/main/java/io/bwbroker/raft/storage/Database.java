package io.bwbroker.raft.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.Holder;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * One RocksDB instance, without a write-ahead log. Thread-safe. Every native call holds a lock that {@link #close}
 * excludes, so a late call throws {@link ClosedException} and cannot touch freed memory.
 */
final class Database implements AutoCloseable {
    /** Keys from here on belong to the storage layer. */
    static final byte[] RESERVED_KEY_START = {(byte) 0xF0};

    private static final byte[] POSITION_KEY = {(byte) 0xF0, 'p'};
    private static final byte[] BLOCK_FAMILY_NAME = "blocks".getBytes(StandardCharsets.UTF_8);
    private static final int MAX_PAGE_BYTES = 256 << 10;
    /** A larger database is verified block by block as it is read, which keeps the restart time bounded. */
    private static final long MAX_VERIFIED_BYTES = 256 << 20;

    /** RocksDB reports a table file or a manifest record of a later version as corruption, with these texts. */
    private static final Pattern UNSUPPORTED_FORMAT =
            Pattern.compile("unsupported (format_version|checksum type)|VersionEdit: unknown tag");

    static final class ClosedException extends IllegalStateException {
        private static final long serialVersionUID = 1L;

        ClosedException() {
            super("the store or its snapshot was closed, or the store's content was replaced");
        }
    }

    /** The result of a lookup. {@code value} is null for an absent key. */
    record Lookup(byte @Nullable [] value) {
        static final Lookup ABSENT = new Lookup(null);

        static Lookup of(byte @Nullable [] storedValue) {
            return storedValue == null || Row.isTombstone(storedValue) ? ABSENT : new Lookup(storedValue);
        }
    }

    interface BatchContent {
        void addTo(WriteBatch batch, BlockTable blocks) throws RocksDBException;
    }

    private interface NativeCall<T extends @Nullable Object> {
        T call() throws RocksDBException;
    }

    private final Path directory;
    private final RocksOptions options;
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final RocksDB rocks;
    private final BlockTable blocks;
    private final Consumer<RuntimeException> onFailure;
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private final Set<Snapshot> snapshots = ConcurrentHashMap.newKeySet();
    private boolean closed;

    /** {@code onFailure} receives every I/O error and corruption, on the thread that is about to throw it. */
    Database(Path directory, boolean create, Consumer<RuntimeException> onFailure) {
        RocksDB.loadLibrary();
        this.directory = directory;
        this.onFailure = onFailure;
        options = new RocksOptions(create);
        List<ColumnFamilyDescriptor> descriptors = List.of(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, options.rowOptions),
                new ColumnFamilyDescriptor(BLOCK_FAMILY_NAME, options.blockOptions));
        try {
            rocks = RocksDB.open(options.databaseOptions, directory.toString(), descriptors, families);
        } catch (RocksDBException exception) {
            options.close();
            throw convertException(exception);
        }
        try {
            blocks = new BlockTable(rocks, families.getLast());
        } catch (RocksDBException exception) {
            close();
            throw convertException(exception);
        }
    }

    Path getDirectory() {
        return directory;
    }

    /** Verifies the files of a small database, and returns the position of the last batch. */
    LogPosition verifyAndReadPosition() {
        byte[] value = callNative(() -> {
            if (rocks.getAggregatedLongProperty("rocksdb.live-sst-files-size") <= MAX_VERIFIED_BYTES) {
                rocks.verifyChecksum();
            }
            return rocks.get(POSITION_KEY);
        });
        if (value == null) {
            return LogPosition.START;
        }
        ByteBuffer position = ByteBuffer.wrap(value);
        return new LogPosition(position.getLong(), position.getInt());
    }

    /** Seeks the last key of each sequence, among the single rows and in the index of the blocks. */
    HighWaterMarks readMarks() {
        return callNative(() -> {
            HighWaterMarks marks = new HighWaterMarks();
            try (ReadOptions readOptions = new ReadOptions().setFillCache(false);
                    RocksIterator iterator = rocks.newIterator(readOptions)) {
                for (iterator.seekToLast(); iterator.isValid(); iterator.prev()) {
                    byte[] storedKey = iterator.key();
                    int offset = storedKey[0] == BlockTable.INDEX_PREFIX[0] ? 1 : 0;
                    byte[] key = Arrays.copyOfRange(storedKey, offset, storedKey.length);
                    ByteString prefix = HighWaterMarks.getPrefix(key);
                    marks.raiseMark(prefix, key);
                    iterator.seek(Arrays.copyOf(storedKey, offset + prefix.size()));
                    iterator.status();
                }
                iterator.status();
            }
            return marks;
        });
    }

    /** Writes {@code content} and {@code position} atomically. They are durable after {@link #flush}. */
    void write(BatchContent content, LogPosition position) {
        byte[] positionValue = ByteBuffer.allocate(12)
                .putLong(position.offset())
                .putInt(position.term())
                .array();
        callNative(() -> {
            try (WriteBatch batch = new WriteBatch();
                    WriteOptions writeOptions = new WriteOptions().setDisableWAL(true)) {
                content.addTo(batch, blocks);
                batch.put(POSITION_KEY, positionValue);
                rocks.write(writeOptions, batch);
                return true;
            }
        });
    }

    void flush() {
        callNative(() -> {
            try (FlushOptions flushOptions =
                    new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
                rocks.flush(flushOptions, families);
                return true;
            }
        });
    }

    /** Returns null if the answer needs a disk read. */
    @Nullable
    Lookup lookUpInMemory(byte[] key) {
        // Most keys are new, and the call without a holder costs a fraction of the other, which looks up classes by
        // name.
        Holder<byte[]> value = new Holder<>();
        if (callNative(() -> rocks.keyMayExist(key, null) && rocks.keyMayExist(key, value))) {
            return value.getValue() == null ? null : Lookup.of(value.getValue());
        }
        return HighWaterMarks.isInSequence(key) ? lookUpInCachedBlocks(key) : Lookup.ABSENT;
    }

    private @Nullable Lookup lookUpInCachedBlocks(byte[] key) {
        Optional<Lookup> result = callNative(() -> {
            try (ReadOptions readOptions = new ReadOptions().setReadTier(ReadTier.BLOCK_CACHE_TIER)) {
                return Optional.of(Lookup.of(blocks.findValue(readOptions, key)));
            } catch (RocksDBException exception) {
                if (exception.getStatus() != null && exception.getStatus().getCode() == Status.Code.Incomplete) {
                    return Optional.empty();
                }
                throw exception;
            }
        });
        return result.orElse(null);
    }

    /** {@code snapshot} is null for the latest value. */
    Lookup lookUp(byte[] key, @Nullable Snapshot snapshot) {
        return callNative(() -> {
            try (ReadOptions readOptions = snapshot == null ? new ReadOptions() : createReadOptions(snapshot)) {
                byte[] value = rocks.get(readOptions, key);
                return Lookup.of(
                        value == null && HighWaterMarks.isInSequence(key) ? blocks.findValue(readOptions, key) : value);
            }
        });
    }

    /** As {@link BlockTable#readPage}, without filling the cache. */
    List<Row> readBlockPage(Snapshot snapshot, byte[] fromKey, byte[] toKey, int minBytes) {
        return callNative(() -> {
            try (ReadOptions readOptions = createReadOptions(snapshot).setFillCache(false)) {
                return blocks.readPage(readOptions, fromKey, toKey, minBytes);
            }
        });
    }

    /** Returns the first single rows of {@code [fromKey, toKey)}, without filling the cache. It is empty only at the end. */
    List<Row> readPage(Snapshot snapshot, byte[] fromKey, byte[] toKey, int maxRowCount) {
        return callNative(() -> {
            try (Slice upperBound = new Slice(toKey);
                    ReadOptions readOptions =
                            createReadOptions(snapshot).setFillCache(false).setIterateUpperBound(upperBound);
                    RocksIterator iterator = rocks.newIterator(readOptions)) {
                List<Row> rows = new ArrayList<>();
                int byteCount = 0;
                for (iterator.seek(fromKey);
                        rows.size() < maxRowCount && byteCount < MAX_PAGE_BYTES && iterator.isValid();
                        iterator.next()) {
                    rows.add(new Row(iterator.key(), iterator.value()));
                    byteCount += rows.getLast().getSize();
                }
                iterator.status();
                return rows;
            }
        });
    }

    private ReadOptions createReadOptions(Snapshot snapshot) {
        if (!snapshots.contains(snapshot)) {
            throw new ClosedException();
        }
        return new ReadOptions().setSnapshot(snapshot);
    }

    Snapshot createSnapshot() {
        return callNative(() -> {
            Snapshot snapshot = rocks.getSnapshot();
            snapshots.add(snapshot);
            return snapshot;
        });
    }

    void releaseSnapshot(Snapshot snapshot) {
        lock.readLock().lock();
        try {
            if (snapshots.remove(snapshot)) {
                rocks.releaseSnapshot(snapshot);
            }
        } finally {
            lock.readLock().unlock();
        }
    }

    private <T extends @Nullable Object> T callNative(NativeCall<T> call) {
        lock.readLock().lock();
        try {
            if (closed) {
                throw new ClosedException();
            }
            return call.call();
        } catch (RocksDBException exception) {
            throw reportFailure(convertException(exception));
        } finally {
            lock.readLock().unlock();
        }
    }

    /** Passes {@code failure} to the owner and returns it. */
    RuntimeException reportFailure(RuntimeException failure) {
        onFailure.accept(failure);
        return failure;
    }

    private RuntimeException convertException(RocksDBException exception) {
        String message = "store failed: directory=" + directory + ": " + exception.getMessage();
        Status status = exception.getStatus();
        if (UNSUPPORTED_FORMAT.matcher(message).find()) {
            return new UnsupportedFormatException(message + "; a later release may have written it");
        }
        // RocksDB reports a missing file as an I/O error, and a missing CURRENT file as an invalid argument.
        boolean missingFile = message.contains("No such file or directory") || message.contains("does not exist");
        return missingFile || (status != null && status.getCode() == Status.Code.Corruption)
                ? new CorruptDataException(message, exception)
                : new UncheckedIOException(message, new IOException(exception));
    }

    /** Discards what was written since the last flush. */
    @Override
    public void close() {
        lock.writeLock().lock();
        try {
            if (!closed) {
                closed = true;
                snapshots.forEach(this::releaseSnapshot);
                families.forEach(ColumnFamilyHandle::close);
                rocks.close();
                options.close();
            }
        } finally {
            lock.writeLock().unlock();
        }
    }
}
