package io.bwbroker.raft.storage;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Fills a new database in the background. An invalid chunk fails this import but not the store. */
final class RocksImport implements ReplicaStore.Import {
    private final StoreDirectory directory;
    private final ExecutorService worker;
    private final Executor stateThread;
    private final BiConsumer<Database, LogPosition> onInstalled;
    // Used on the state thread.
    private boolean finished;
    // Used on the worker.
    private @Nullable Database database;

    private boolean failed;

    /** {@code worker} is serial. {@code onInstalled} runs on the state thread, once the replacement is durable. */
    RocksImport(
            StoreDirectory directory,
            ExecutorService worker,
            Executor stateThread,
            BiConsumer<Database, LogPosition> onInstalled) {
        this.directory = directory;
        this.worker = worker;
        this.stateThread = stateThread;
        this.onInstalled = onInstalled;
    }

    @Override
    public CompletableFuture<Void> addChunk(ByteString data) {
        return runStep(() -> getDatabase().writeRows(ChunkCodec.decodeRows(data), LogPosition.START), () -> {});
    }

    @Override
    public CompletableFuture<Void> install(LogPosition position) {
        CompletableFuture<Void> result = runStep(
                () -> {
                    getDatabase().writeRows(List.of(), position);
                    StoreMigration.migrateRows(getDatabase(), position);
                    getDatabase().flush();
                    directory.setCurrentDatabase(getDatabase());
                },
                () -> onInstalled.accept(getDatabase(), position));
        finished = true;
        return result;
    }

    /** Does nothing once {@link #install} was called. */
    @Override
    public void cancel() {
        if (!finished && !worker.isShutdown()) {
            worker.execute(() -> {
                if (database != null) {
                    directory.deleteDatabase(database);
                }
            });
        }
        finished = true;
    }

    /** Runs {@code work} on the worker, then {@code onSuccess} and the result's completion on the state thread. */
    private CompletableFuture<Void> runStep(Runnable work, Runnable onSuccess) {
        Preconditions.checkState(!finished, "import was already installed or cancelled");
        CompletableFuture<Void> result = new CompletableFuture<>();
        worker.execute(() -> {
            try {
                Preconditions.checkState(!failed, "an earlier chunk of the import failed");
                work.run();
            } catch (RuntimeException | Error failure) {
                failed = true;
                stateThread.execute(() -> result.completeExceptionally(failure));
                return;
            }
            stateThread.execute(() -> {
                onSuccess.run();
                result.complete(null);
            });
        });
        return result;
    }

    private Database getDatabase() {
        if (database == null) {
            database = directory.createDatabase();
        }
        return database;
    }
}
