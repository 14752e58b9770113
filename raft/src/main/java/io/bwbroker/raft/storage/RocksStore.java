package io.bwbroker.raft.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The store on RocksDB. Writes collect in a {@link WriteBuffer}, which is cut at {@link #markApplied} and written by a
 * background thread together with its log position. After a failure on any thread, every call throws.
 */
public final class RocksStore implements ReplicaStore {
    /**
     * A batch ends when either its appended rows or its other changes reach this size. Every batch writes the witnesses and
     * the holds in flight, so their size must not shorten it (journal/cpu-per-setup.md).
     */
    private static final long BATCH_BYTES = 448 << 10;
    /** {@link #markApplied} blocks while more than this waits for the writer. */
    private static final long MAX_QUEUED_BYTES = 4 << 20;

    /** The nodes of a local cluster share their cores, and are told that they have two. */
    private static final int MIN_CORE_COUNT_FOR_MESSAGE_ARENA = 4;

    private record QueuedBatch(WriteBuffer buffer, CompletableFuture<Void> written) {}

    private record CachedLookup(ByteString key, Database.Lookup result) {}

    private final StoreDirectory directory;
    private final Executor stateThread;
    private final Supplier<RowArena> arenaFactory;
    private final FailureLatch failureLatch;
    private final ExecutorService writer = BackgroundThreads.createSerialExecutor("store-writer");
    private final ExecutorService prefetcher = BackgroundThreads.createSerialExecutor("store-prefetcher");
    /** Runs flushes and imports, so that the writer never waits for the disk on their account. */
    private final ExecutorService maintenance = BackgroundThreads.createSerialExecutor("store-maintenance");

    private final List<QueuedBatch> queuedBatches = new ArrayList<>();
    private final List<CompletableFuture<LogPosition>> requestedFlushes = new ArrayList<>();
    private Database database;
    private HighWaterMarks marks;
    private WriteBuffer buffer;
    private RowArena spareArena;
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
        boolean hasOwnCores = Runtime.getRuntime().availableProcessors() >= MIN_CORE_COUNT_FOR_MESSAGE_ARENA;
        return new RocksStore(directory, stateThread, hasOwnCores ? MessageArena::new : SerializedArena::new);
    }

    RocksStore(Path path, Executor stateThread, Supplier<RowArena> arenaFactory) {
        this.arenaFactory = arenaFactory;
        buffer = new WriteBuffer(arenaFactory.get());
        spareArena = arenaFactory.get();
        this.stateThread = stateThread;
        failureLatch = new FailureLatch(stateThread);
        directory = new StoreDirectory(path, failureLatch);
        try {
            database = directory.openCurrentDatabase();
            appliedPosition = database.verifyAndReadPosition();
            SegmentMigration.moveSegments(database, appliedPosition);
            marks = database.readMarks();
        } catch (RuntimeException exception) {
            directory.close();
            throw exception;
        }
        directory.enableFailureReports();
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
        return marks.isAboveMark(key.toByteArray());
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
        // Attempts on different paths overtake each other, so a new key is often just below its mark.
        byte[] keyBytes = key.toByteArray();
        Database.Lookup result =
                buffer.isAboveFloor(keyBytes) ? Database.Lookup.ABSENT : database.lookUpInMemory(keyBytes);
        lastLookup = result == null ? null : new CachedLookup(key, result);
        return result;
    }

    @Override
    public void prefetch(ByteString key, Runnable onLoaded) {
        Database source = database;
        // The database reports a failure itself, and the get that follows throws it.
        CompletableFuture.runAsync(() -> source.lookUp(key.toByteArray(), null), prefetcher)
                .whenComplete((_, _) -> stateThread.execute(onLoaded));
    }

    @Override
    public <T extends MessageLite> void scan(
            ByteString fromKey, ByteString toKey, Parser<T> parser, Predicate<T> visitor) {
        try (StoreSnapshot snapshot = openSnapshot()) {
            snapshot.scan(fromKey, toKey, parser, visitor);
        }
    }

    @Override
    public void append(ByteString key, MessageLite value) {
        buffer.appendRow(key.toByteArray(), value, marks);
        markWritten();
    }

    @Override
    public void putFinal(ByteString key, MessageLite value) {
        if (StoreKeys.hasSequences(key.byteAt(0))) {
            put(key, value);
        } else {
            buffer.removeChange(key);
            append(key, value);
        }
    }

    @Override
    public void insert(ByteString key, MessageLite value) {
        addChange(key, value, true);
    }

    @Override
    public void put(ByteString key, MessageLite value) {
        addChange(key, value, false);
    }

    @Override
    public void delete(ByteString key) {
        addChange(key, null, false);
    }

    private void addChange(ByteString key, @Nullable MessageLite value, boolean insert) {
        if (StoreKeys.hasSequences(key.byteAt(0))) {
            byte[] keyBytes = key.toByteArray();
            marks.raiseMark(HighWaterMarks.getPrefix(keyBytes), keyBytes);
        }
        buffer.addChange(key, value, insert);
        markWritten();
    }

    private void markWritten() {
        hasUnmarkedWrites = true;
        lastLookup = null;
    }

    @Override
    public void markApplied(LogPosition position) {
        appliedPosition = position;
        hasUnmarkedWrites = false;
        if (!requestedFlushes.isEmpty()) {
            startRequestedFlushes();
        } else if (buffer.hasReached(BATCH_BYTES)) {
            queueBuffer();
        }
        while (!queuedBatches.isEmpty()
                && (queuedBatches.getFirst().written().isDone() || queuedByteCount > MAX_QUEUED_BYTES)) {
            queuedBatches.getFirst().written().join();
            failureLatch.throwIfFailed();
            WriteBuffer written = queuedBatches.removeFirst().buffer();
            queuedByteCount -= written.getByteCount();
            spareArena = written.getArena().recycle(3 * BATCH_BYTES);
        }
        failureLatch.throwIfFailed();
    }

    private CompletableFuture<Void> queueBuffer() {
        Database target = database;
        WriteBuffer batch = buffer;
        LogPosition position = appliedPosition;
        CompletableFuture<Void> written =
                CompletableFuture.runAsync(() -> runUnlessFailed(() -> target.write(batch, position)), writer);
        queuedBatches.add(new QueuedBatch(batch, written));
        queuedByteCount += batch.getByteCount();
        buffer = new WriteBuffer(spareArena);
        spareArena = arenaFactory.get();
        return written;
    }

    /** A batch after a failed one must not be written: its position would cover the missing changes. */
    private void runUnlessFailed(Runnable task) {
        try {
            if (!failureLatch.hasFailed()) {
                task.run();
            }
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
        // The database reports a failure itself.
        CompletableFuture.supplyAsync(() -> query.apply(snapshot), maintenance)
                .whenComplete((_, _) -> snapshot.close())
                .thenAcceptAsync(onResult, stateThread);
    }

    /** Reads of the snapshot throw {@link IllegalStateException} after an import is installed or the store is closed. */
    @Override
    public StoreSnapshot openSnapshot() {
        failureLatch.throwIfFailed();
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
        buffer = new WriteBuffer(arenaFactory.get());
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
            prefetcher.close();
            writer.close();
            maintenance.close();
            if (!failureLatch.hasFailed()) {
                database.flush();
            }
        }
    }
}
