package io.bwbroker.raft.storage;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.KeyValueStore;
import java.util.concurrent.CompletableFuture;

/**
 * The store of one node. The replicated log is its write-ahead log: after a crash it reopens exactly as it was at some
 * call of {@link #markApplied}, no earlier than the last completed {@link #flush}. Methods are called, and futures
 * complete, on the state thread.
 */
public interface ReplicaStore extends KeyValueStore, AutoCloseable {
    /** Builds a replacement for the store's content. It has no effect unless {@link #install} completes. */
    interface Import {
        /** Adds the next {@link StoreSnapshot.Chunk}. The caller waits for the result before the next call. */
        CompletableFuture<Void> addChunk(ByteString data);

        /** Replaces the content durably and atomically. The caller does not write to the store meanwhile. */
        CompletableFuture<Void> install(LogPosition position);

        void cancel();
    }

    /** Declares that the writes so far are exactly the effects of the log before {@code position}. */
    void markApplied(LogPosition position);

    LogPosition getAppliedPosition();

    /** Makes everything up to the last {@link #markApplied} durable in the background, and returns that position. */
    CompletableFuture<LogPosition> flush();

    /**
     * Returns, without blocking, a view that contains every write so far. If it is called while an entry is applied,
     * all writes of that entry have been made, but its position may still be that of the entry before.
     */
    StoreSnapshot openSnapshot();

    Import beginImport();

    /** Returns the free space that compactions may still need before they delete their inputs. It may block, and runs on any thread. */
    default long estimateCompactionBytes() {
        return 0;
    }

    @Override
    void close();
}
