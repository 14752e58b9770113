package io.bwbroker.raft.storage;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.AttemptRecordKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.Holder;
import org.rocksdb.LevelMetaData;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.SstFileMetaData;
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
    private static final byte[] BLOCK_END_KEY = Table.BLOCK.getEndKey().toByteArray();
    private static final String LIVE_BYTES_PROPERTY = "rocksdb.live-sst-files-size";
    private static final int MAX_PAGE_BYTES = 256 << 10;
    private static final int PAGE_BYTES_PER_ROW = 256;

    /** One step merges at most this many new files, and the last merged file if that is smaller than the target. */
    private static final int MAX_MERGED_FILE_COUNT = 16;

    private static final long TARGET_MERGED_FILE_BYTES = 32 << 20;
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
            return storedValue == null ? ABSENT : new Lookup(storedValue);
        }
    }

    interface BatchContent {
        void addTo(Batch batch) throws RocksDBException;
    }

    /** Sends each write to the column family of its key. */
    final class Batch {
        private final WriteBatch batch;

        private Batch(WriteBatch batch) {
            this.batch = batch;
        }

        /** A null {@code value} deletes {@code key}. */
        void write(byte[] key, byte @Nullable [] value) throws RocksDBException {
            if (value == null) {
                batch.delete(getFamily(key), key);
            } else {
                batch.put(getFamily(key), key, value);
            }
        }

        void deleteRange(byte[] fromKey, byte[] toKey) throws RocksDBException {
            batch.deleteRange(getFamily(fromKey), fromKey, toKey);
        }
    }

    private interface NativeCall<T extends @Nullable Object> {
        T call() throws RocksDBException;
    }

    private final Path directory;
    private final RocksOptions options;
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final RocksDB rocks;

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
    }

    /** The blocks of the ledger have their own column family, so that no compaction of the other rows rewrites them. */
    private ColumnFamilyHandle getFamily(byte[] key) {
        return isBlockKey(key) ? families.getLast() : families.getFirst();
    }

    private static boolean isBlockKey(byte[] key) {
        return Arrays.compareUnsigned(key, BLOCK_END_KEY) < 0;
    }

    Path getDirectory() {
        return directory;
    }

    /** Verifies the files of a small database, and returns the position of the last batch. */
    LogPosition verifyAndReadPosition() {
        byte[] value = callNative(() -> {
            if (rocks.getAggregatedLongProperty(LIVE_BYTES_PROPERTY) <= MAX_VERIFIED_BYTES) {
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

    /** Seeks the last attempt record of each origin. */
    HighWaterMarks readMarks() {
        return callNative(() -> {
            HighWaterMarks marks = new HighWaterMarks();
            try (ReadOptions readOptions = new ReadOptions().setFillCache(false);
                    RocksIterator iterator = rocks.newIterator(readOptions)) {
                for (iterator.seekForPrev(Table.ATTEMPT_RECORD.getEndKey().toByteArray());
                        iterator.isValid();
                        iterator.prev()) {
                    ByteString key = ByteString.copyFrom(iterator.key());
                    if (ByteString.unsignedLexicographicalComparator().compare(key, Table.ATTEMPT_RECORD.getFirstKey())
                            < 0) {
                        break;
                    }
                    marks.raiseMark(key);
                    iterator.seek(AttemptRecordKeys.getOriginPrefix(key).toByteArray());
                    iterator.status();
                }
                iterator.status();
            }
            return marks;
        });
    }

    void writeRows(List<Row> rows, LogPosition position) {
        write(
                batch -> {
                    for (Row row : rows) {
                        batch.write(row.key(), row.value());
                    }
                },
                position);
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
                content.addTo(new Batch(batch));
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

    /** Merges the oldest unmerged files of blocks into one, if there are {@code minFileCount}, and returns whether it did. */
    boolean mergeBlockFiles(int minFileCount) {
        return callNative(() -> {
            List<LevelMetaData> levels =
                    rocks.getColumnFamilyMetaData(families.getLast()).levels();
            List<SstFileMetaData> newFiles = levels.get(1).files();
            List<SstFileMetaData> mergedFiles = levels.getLast().files();
            if (newFiles.size() < minFileCount) {
                return false;
            }
            List<SstFileMetaData> inputs =
                    new ArrayList<>(newFiles.subList(0, Math.min(newFiles.size(), MAX_MERGED_FILE_COUNT)));
            if (!mergedFiles.isEmpty() && mergedFiles.getLast().size() < TARGET_MERGED_FILE_BYTES) {
                inputs.add(mergedFiles.getLast());
            }
            try (CompactionOptions compaction =
                    new CompactionOptions().setCompression(CompressionType.LZ4_COMPRESSION)) {
                rocks.compactFiles(
                        compaction,
                        families.getLast(),
                        Lists.transform(inputs, SstFileMetaData::fileName),
                        levels.getLast().level(),
                        0,
                        null);
                return true;
            } catch (RocksDBException exception) {
                // RocksDB refuses while one of its own compactions uses the same levels. The next step tries again.
                if (exception.getStatus() != null && exception.getStatus().getCode() == Status.Code.Aborted) {
                    return false;
                }
                throw exception;
            }
        });
    }

    /** A universal compaction may rewrite all rows, beside one merge of blocks. The files that are not live yet, or no longer, are part of that. */
    long estimateCompactionBytes() {
        return callNative(() -> {
            long rowBytes = rocks.getLongProperty(families.getFirst(), LIVE_BYTES_PROPERTY);
            long blockBytes = rocks.getLongProperty(families.getLast(), LIVE_BYTES_PROPERTY);
            long outputBytes = Math.max(0, sumTableFileBytes() - rowBytes - blockBytes);
            long maxMergeBytes = TARGET_MERGED_FILE_BYTES + MAX_MERGED_FILE_COUNT * RocksOptions.MEMTABLE_BYTES;
            return Math.max(0, rowBytes + Math.min(blockBytes, maxMergeBytes) - outputBytes);
        });
    }

    private long sumTableFileBytes() {
        File[] files = directory.toFile().listFiles((_, name) -> name.endsWith(".sst"));
        return files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum();
    }

    void reclaimDeletedBlocks() {
        callNative(() -> {
            rocks.compactRange(families.getLast());
            return true;
        });
    }

    /** Returns null if the answer needs a disk read. */
    @Nullable
    Lookup lookUpInMemory(byte[] key) {
        // Most keys are new, and the call without a holder costs a fraction of the other, which looks up classes by
        // name.
        Holder<byte[]> value = new Holder<>();
        if (callNative(
                () -> rocks.keyMayExist(getFamily(key), key, null) && rocks.keyMayExist(getFamily(key), key, value))) {
            return value.getValue() == null ? null : Lookup.of(value.getValue());
        }
        return Lookup.ABSENT;
    }

    /** {@code snapshot} is null for the latest value. Only then does the lookup fill the cache. */
    Lookup lookUp(byte[] key, @Nullable Snapshot snapshot) {
        return callNative(() -> {
            try (ReadOptions readOptions = snapshot == null ? new ReadOptions() : createReadOptions(snapshot)) {
                return Lookup.of(rocks.get(getFamily(key), readOptions, key));
            }
        });
    }

    /** Returns the first rows of {@code [fromKey, toKey)}, and fewer than {@code maxRowCount} if they are large. It is empty only at the end. */
    List<Row> readPage(Snapshot snapshot, byte[] fromKey, byte[] toKey, int maxRowCount) {
        List<Row> rows = readFamilyPage(snapshot, fromKey, toKey, maxRowCount);
        return rows.isEmpty() && isBlockKey(fromKey) && !isBlockKey(toKey)
                ? readFamilyPage(snapshot, BLOCK_END_KEY, toKey, maxRowCount)
                : rows;
    }

    private List<Row> readFamilyPage(Snapshot snapshot, byte[] fromKey, byte[] toKey, int maxRowCount) {
        int maxBytes = Math.min(MAX_PAGE_BYTES, maxRowCount * PAGE_BYTES_PER_ROW);
        return callNative(() -> {
            try (Slice upperBound = new Slice(toKey);
                    ReadOptions readOptions = createReadOptions(snapshot).setIterateUpperBound(upperBound);
                    RocksIterator iterator = rocks.newIterator(getFamily(fromKey), readOptions)) {
                List<Row> rows = new ArrayList<>();
                int byteCount = 0;
                for (iterator.seek(fromKey);
                        rows.size() < maxRowCount && byteCount < maxBytes && iterator.isValid();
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
        return new ReadOptions().setSnapshot(snapshot).setFillCache(false);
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
        if (UNSUPPORTED_FORMAT.matcher(message).find() && wasOpenedByOtherVersion()) {
            return new UnsupportedFormatException(message + "; a later release may have written it");
        }
        // RocksDB reports a missing file as an I/O error, and a missing CURRENT file as an invalid argument.
        boolean missingFile = message.contains("No such file or directory") || message.contains("does not exist");
        return missingFile || (status != null && status.getCode() == Status.Code.Corruption)
                ? new CorruptDataException(message, exception)
                : new UncheckedIOException(message, new IOException(exception));
    }

    /** A damaged footer looks like a later format. RocksDB names its version in an options file whenever it has opened a database. */
    private boolean wasOpenedByOtherVersion() {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "OPTIONS-*")) {
            for (Path file : files) {
                if (!Files.readString(file, StandardCharsets.ISO_8859_1)
                        .contains("rocksdb_version=" + RocksDB.rocksdbVersion() + "\n")) {
                    return true;
                }
            }
            return false;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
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
