package io.bwbroker.raft.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bwbroker.core.model.store.KeyValueView;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The store on RocksDB. Writes collect in a {@link WriteBuffer}, which is cut at {@link #markApplied} and written by a
 * background thread together with its log position. After a failure on any thread, every call throws.
 */
public final class RocksStore implements ReplicaStore {
    /** Each batch is a checkpoint, which writes the recent attempt records and the incomplete parts of the ledger again (journal/decisions/ledger.md). */
    private static final long BATCH_BYTES = 1 << 20;
    /** {@link #markApplied} blocks while more than this waits for the writer. */
    private static final long MAX_QUEUED_BYTES = 4 << 20;

    private record QueuedBatch(WriteBuffer buffer, CompletableFuture<Void> written) {}

    private record CachedLookup(ByteString key, Database.Lookup result) {}

    private final StoreDirectory directory;
    private final Executor stateThread;
    private final BlockMerger merger;
    private final FailureLatch failureLatch;
    private final ExecutorService writer = BackgroundThreads.createSerialExecutor("store-writer");
    private final ExecutorService prefetcher = BackgroundThreads.createSerialExecutor("store-prefetcher");
    /** Runs flushes and imports, so that the writer never waits for the disk on their account. */
    private final ExecutorService maintenance = BackgroundThreads.createSerialExecutor("store-maintenance");

    private final List<QueuedBatch> queuedBatches = new ArrayList<>();
    private final List<CompletableFuture<LogPosition>> requestedFlushes = new ArrayList<>();
    private volatile Database database;
    private HighWaterMarks marks;
    private WriteBuffer buffer = new WriteBuffer();
    private final Deque<Runnable> deferredWriters = new ArrayDeque<>();
    private LogPosition appliedPosition;
    private long queuedByteCount;
    private boolean hasUnmarkedWrites;
    private @Nullable CachedLookup lastLookup;
    private boolean closed;

    /**
     * Opens the store in {@code directory}, and creates both if they are absent.
     *
     * @throws CorruptDataException if the store is damaged, or was found damaged while it was last open
     */
    public static RocksStore open(Path directory, Executor stateThread) {
        return new RocksStore(directory, stateThread, BlockMerger.IDLE_INTERVAL);
    }

    RocksStore(Path path, Executor stateThread, Duration idleInterval) {
        this.stateThread = stateThread;
        failureLatch = new FailureLatch(stateThread);
        directory = new StoreDirectory(path, failureLatch);
        try {
            database = directory.openCurrentDatabase();
            appliedPosition = database.verifyAndReadPosition();
            StoreMigration.migrateRows(database, appliedPosition);
            marks = database.readMarks();
        } catch (RuntimeException exception) {
            directory.close();
            throw exception;
        }
        directory.enableFailureReports();
        merger = new BlockMerger(idleInterval, fileCount -> database.mergeBlockFiles(fileCount), this::runUnlessFailed);
    }

    @Override
    public <T extends MessageLite> @Nullable T get(ByteString key, Parser<T> parser) {
        if (isAboveMark(key)) {
            return null;
        }
        WriteBuffer.Change change = findChange(key);
        if (change != null) {
            return RocksSnapshot.parseChange(database, change, parser);
        }
        Database.Lookup result = lookUpInMemory(key);
        byte[] value = (result != null ? result : database.lookUp(key.toByteArray(), null)).value();
        return value == null ? null : RocksSnapshot.parseValue(database, value, parser);
    }

    @Override
    public boolean isResident(ByteString key) {
        return isAboveMark(key) || findChange(key) != null || lookUpInMemory(key) != null;
    }

    private boolean isAboveMark(ByteString key) {
        failureLatch.throwIfFailed();
        return marks.isAboveMark(key);
    }

    private WriteBuffer.@Nullable Change findChange(ByteString key) {
        WriteBuffer.Change change = buffer.findChange(key);
        for (int i = queuedBatches.size() - 1; change == null && i >= 0; i--) {
            change = queuedBatches.get(i).buffer().findChange(key);
        }
        return change;
    }

    /** No buffer has a change of {@code key}. */
    private Database.@Nullable Lookup lookUpInMemory(ByteString key) {
        if (lastLookup != null && lastLookup.key().equals(key)) {
            return lastLookup.result();
        }
        Database.Lookup result = database.lookUpInMemory(key.toByteArray());
        lastLookup = result == null ? null : new CachedLookup(key, result);
        return result;
    }

    @Override
    public void prefetch(ByteString key, Runnable onLoaded) {
        Database source = database;
        prefetcher.execute(() -> {
            runUnlessFailed(() -> source.lookUp(key.toByteArray(), null));
            stateThread.execute(onLoaded);
        });
    }

    @Override
    public <T extends MessageLite> void scan(
            ByteString fromKey, ByteString toKey, Parser<T> parser, Predicate<T> visitor) {
        readInBulk(view -> view.scan(fromKey, toKey, parser, visitor));
    }

    @Override
    public void readInBulk(Consumer<KeyValueView> reader) {
        try (StoreSnapshot snapshot = openSnapshot()) {
            reader.accept(snapshot);
        }
    }

    @Override
    public void putFinal(ByteString key, MessageLite value) {
        addChange(key, null, value.toByteArray(), false);
    }

    @Override
    public void insert(ByteString key, MessageLite value) {
        addChange(key, value, null, true);
    }

    @Override
    public void put(ByteString key, MessageLite value) {
        addChange(key, value, null, false);
    }

    @Override
    public void delete(ByteString key) {
        addChange(key, null, null, false);
    }

    private void addChange(
            ByteString key, @Nullable MessageLite message, byte @Nullable [] serializedValue, boolean insert) {
        marks.raiseMark(key);
        buffer.addChange(key, message, serializedValue, insert);
        hasUnmarkedWrites = true;
        lastLookup = null;
    }

    @Override
    public void deferWrites(Runnable newWriter) {
        if (!deferredWriters.contains(newWriter)) {
            deferredWriters.add(newWriter);
        }
        hasUnmarkedWrites = true;
    }

    /** The deferred writes belong to the entries that have been applied, so they need no further mark. */
    private void runDeferredWrites() {
        for (Runnable task = deferredWriters.poll(); task != null; task = deferredWriters.poll()) {
            boolean unmarked = hasUnmarkedWrites;
            task.run();
            hasUnmarkedWrites = unmarked;
        }
    }

    @Override
    public void markApplied(LogPosition position) {
        appliedPosition = position;
        hasUnmarkedWrites = false;
        if (!requestedFlushes.isEmpty()) {
            startRequestedFlushes();
        } else if (buffer.getByteCount() >= BATCH_BYTES) {
            queueBuffer();
        }
        while (!queuedBatches.isEmpty()
                && (queuedBatches.getFirst().written().isDone() || queuedByteCount > MAX_QUEUED_BYTES)) {
            queuedBatches.getFirst().written().join();
            failureLatch.throwIfFailed();
            queuedByteCount -= queuedBatches.removeFirst().buffer().getByteCount();
        }
        failureLatch.throwIfFailed();
    }

    private CompletableFuture<Void> queueBuffer() {
        runDeferredWrites();
        merger.markBusy();
        Database target = database;
        WriteBuffer batch = buffer;
        LogPosition position = appliedPosition;
        CompletableFuture<Void> written =
                CompletableFuture.runAsync(() -> runUnlessFailed(() -> target.write(batch, position)), writer);
        queuedBatches.add(new QueuedBatch(batch, written));
        queuedByteCount += batch.getByteCount();
        buffer = new WriteBuffer();
        return written;
    }

    /** Runs a background task, whose failure stops the node. No batch follows a failed one: its position would cover the missing changes. */
    private void runUnlessFailed(Runnable task) {
        try {
            if (!failureLatch.hasFailed()) {
                task.run();
            }
        } catch (Database.ClosedException _) {
            // An import has replaced the content. Only a follower imports, and nothing on it waits for a read.
        } catch (RuntimeException | Error exception) {
            failureLatch.reportFailure(exception);
        }
    }

    @Override
    public LogPosition getAppliedPosition() {
        failureLatch.throwIfFailed();
        return appliedPosition;
    }

    /** If it is called while an entry is applied, the flush starts at the next {@link #markApplied}. */
    @Override
    public CompletableFuture<LogPosition> flush() {
        failureLatch.throwIfFailed();
        CompletableFuture<LogPosition> result = new CompletableFuture<>();
        requestedFlushes.add(result);
        if (!hasUnmarkedWrites) {
            startRequestedFlushes();
        }
        return result;
    }

    private void startRequestedFlushes() {
        List<CompletableFuture<LogPosition>> results = List.copyOf(requestedFlushes);
        requestedFlushes.clear();
        Database target = database;
        LogPosition position = appliedPosition;
        CompletableFuture<Void> written = queueBuffer();
        maintenance.execute(() -> {
            written.join();
            runUnlessFailed(target::flush);
            stateThread.execute(() -> results.forEach(result -> completeFlush(result, position)));
        });
    }

    private void completeFlush(CompletableFuture<LogPosition> result, LogPosition position) {
        try {
            failureLatch.throwIfFailed();
            result.complete(position);
        } catch (RuntimeException failure) {
            result.completeExceptionally(failure);
        }
    }

    @Override
    public <T> void readInBackground(Function<KeyValueView, T> query, Consumer<T> onResult) {
        StoreSnapshot snapshot = openSnapshot();
        maintenance.execute(() -> {
            try (snapshot) {
                runUnlessFailed(() -> {
                    T result = query.apply(snapshot);
                    stateThread.execute(() -> onResult.accept(result));
                });
            }
        });
    }

    /** Reads of the snapshot throw {@link IllegalStateException} after an import is installed or the store is closed. */
    @Override
    public StoreSnapshot openSnapshot() {
        failureLatch.throwIfFailed();
        runDeferredWrites();
        List<WriteBuffer> overlays = new ArrayList<>();
        queuedBatches.forEach(batch -> overlays.add(batch.buffer().createView()));
        overlays.add(buffer.createView());
        return new RocksSnapshot(database, overlays, appliedPosition);
    }

    @Override
    public Import beginImport() {
        failureLatch.throwIfFailed();
        return new RocksImport(directory, maintenance, stateThread, this::replaceDatabase);
    }

    @Override
    public long estimateCompactionBytes() {
        long[] byteCount = {0};
        runUnlessFailed(() -> byteCount[0] = database.estimateCompactionBytes());
        return byteCount[0];
    }

    private void replaceDatabase(Database newDatabase, LogPosition position) {
        if (closed) {
            return;
        }
        Database oldDatabase = database;
        CompletableFuture<Void> writerIdle = CompletableFuture.runAsync(() -> {}, writer);
        maintenance.execute(() -> {
            writerIdle.join();
            runUnlessFailed(() -> directory.deleteDatabase(oldDatabase));
        });
        database = newDatabase;
        marks = newDatabase.readMarks();
        buffer = new WriteBuffer();
        deferredWriters.clear();
        queuedBatches.clear();
        queuedByteCount = 0;
        lastLookup = null;
        markApplied(position);
    }

    /** Flushes first, so that the next start replays little of the log. */
    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        if (!hasUnmarkedWrites) {
            queueBuffer();
        }
        try (directory) {
            merger.close();
            prefetcher.close();
            writer.close();
            maintenance.close();
            if (!failureLatch.hasFailed()) {
                database.flush();
            }
        }
    }
}
