package io.bwbroker.raft.replica;

import io.bwbroker.core.state.DomainState;
import io.bwbroker.raft.log.DurableRaftLog;
import io.bwbroker.raft.replica.GroupMessage.ChunkRefusal;
import io.bwbroker.raft.replica.GroupMessage.ChunkRequest;
import io.bwbroker.raft.replica.GroupMessage.ChunkResponse;
import io.bwbroker.raft.storage.LogPosition;
import io.bwbroker.raft.storage.ReplicaStore;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the store with a peer's when the log starts after the store's position. The log keeps replicating meanwhile
 * and is not compacted, so one transfer suffices however long it takes. At most two chunks are in memory.
 */
final class StoreImporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreImporter.class);
    private static final long RETRY_DELAY_MS = 100;
    private static final long CHUNK_TIMEOUT_MS = 30_000;

    /** Short, because the message that is arriving need not be the chunk. */
    private static final long PARTIAL_CHUNK_TIMEOUT_MS = 1_000;

    private static final class Transfer {
        final long id;
        final int sourceIndex;
        ReplicaStore.@Nullable Import storeImport;
        /** The store operation in progress, or a completed future. */
        CompletableFuture<?> pendingWrite = CompletableFuture.completedFuture(null);

        int requestedChunkCount;
        long chunkDeadlineMs;

        @Nullable
        ChunkResponse receivedChunk;
        /** Set when the last chunk has been received. */
        @Nullable
        LogPosition finalPosition;

        boolean installing;
        boolean failed;

        Transfer(long id, int sourceIndex) {
            this.id = id;
            this.sourceIndex = sourceIndex;
        }
    }

    private final ReplicaEnvironment environment;
    private final ReplicaClock clock;
    private final DurableRaftLog log;
    private final ReplicaStore store;
    private final EntryApplier applier;
    private final RaftEngine engine;
    private final MemberLinks links;
    private @Nullable Transfer transfer;
    private long nextTransferId;
    private long nextAttemptMs;
    private int nextSourceIndex;

    StoreImporter(
            ReplicaEnvironment environment,
            ReplicaClock clock,
            ReplicaStorage storage,
            EntryApplier applier,
            RaftEngine engine,
            MemberLinks links) {
        this.environment = environment;
        this.clock = clock;
        this.log = storage.log();
        this.store = storage.store();
        this.applier = applier;
        this.engine = engine;
        this.links = links;
    }

    boolean isImporting() {
        return transfer != null;
    }

    void handleChunk(int senderIndex, ChunkResponse chunk) {
        if (transfer != null && transfer.id == chunk.transferId() && transfer.sourceIndex == senderIndex) {
            transfer.receivedChunk = chunk;
            transfer.finalPosition = chunk.last() ? chunk.position() : null;
        }
    }

    void handlePartialMessage(int senderIndex) {
        if (transfer != null && transfer.sourceIndex == senderIndex) {
            transfer.chunkDeadlineMs =
                    Math.max(transfer.chunkDeadlineMs, clock.milliseconds() + PARTIAL_CHUNK_TIMEOUT_MS);
        }
    }

    void handleRefusal(int senderIndex, ChunkRefusal refusal) {
        if (transfer != null && transfer.id == refusal.transferId()) {
            handleSourceFailure(senderIndex);
        }
    }

    void handleSourceFailure(int memberIndex) {
        if (transfer != null && transfer.sourceIndex == memberIndex && transfer.finalPosition == null) {
            transfer.failed = true;
        }
    }

    /** Starts or advances the transfer, and returns the delay until more work is due. */
    long poll() {
        if (transfer != null) {
            return advanceTransfer(transfer);
        }
        if (applier.isStoreComplete()) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        if (clock.milliseconds() < nextAttemptMs) {
            return nextAttemptMs - clock.milliseconds();
        }
        int sourceIndex = selectSource();
        if (sourceIndex < 0) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        transfer = new Transfer(nextTransferId++, sourceIndex);
        requestChunk(transfer);
        return CHUNK_TIMEOUT_MS;
    }

    /** Returns the next connected member in turn, or -1. The first attempt spares the leader if it can. */
    private int selectSource() {
        int indexCount = environment.members().getIndexCount();
        if (nextAttemptMs == 0) {
            nextSourceIndex = engine.getFollowedIndex() + 1;
        }
        for (int attempt = 0; attempt < indexCount; attempt++) {
            int memberIndex = nextSourceIndex++ % indexCount;
            if (links.isConnected(memberIndex)) {
                return memberIndex;
            }
        }
        return -1;
    }

    private long advanceTransfer(Transfer current) {
        if (!current.pendingWrite.isDone()) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        current.pendingWrite.join();
        if (current.installing) {
            transfer = null;
            nextAttemptMs = 0;
            applier.restoreState();
            LOGGER.info("Imported the store of member {} at {}", current.sourceIndex, applier.getPosition());
            return 0;
        }
        ChunkResponse chunk = current.receivedChunk;
        LogPosition finalPosition = current.finalPosition;
        long chunkDelayMs = current.chunkDeadlineMs - clock.milliseconds();
        if (current.failed
                || (chunk == null && finalPosition == null && chunkDelayMs <= 0)
                || (finalPosition != null && isOutsideHistory(finalPosition))) {
            if (current.storeImport != null) {
                LOGGER.info("Abandoned the import from member {}", current.sourceIndex);
                current.storeImport.cancel();
            }
            transfer = null;
            nextAttemptMs = clock.milliseconds() + RETRY_DELAY_MS;
            return RETRY_DELAY_MS;
        }
        if (chunk != null) {
            current.receivedChunk = null;
            current.pendingWrite = openImport(current).addChunk(chunk.data());
            if (!chunk.last()) {
                requestChunk(current);
            }
            return 0;
        }
        if (finalPosition == null) {
            return chunkDelayMs;
        }
        // A store that is ahead of the log means a lost disk at start-up, and one that a different entry continues
        // means
        // divergence. So the log must get there first.
        if (finalPosition.offset() > log.startOffset()
                && (log.getDurableEndOffset() < finalPosition.offset() || !log.containsPosition(finalPosition))) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        current.installing = true;
        current.pendingWrite = openImport(current).install(finalPosition);
        return 0;
    }

    /** A source that has not yet noticed its divergence can send a store whose last entry the group never committed. */
    private boolean isOutsideHistory(LogPosition position) {
        OffsetAndEpoch start = log.earliestSnapshotId().orElseThrow();
        if (position.offset() <= start.offset()) {
            return position.offset() == start.offset() && position.term() != start.epoch();
        }
        return !log.containsPosition(position)
                && (engine.getHighWatermark() >= position.offset()
                        || engine.getHighWatermark()
                                > log.endOffsetForEpoch(position.term()).offset());
    }

    private ReplicaStore.Import openImport(Transfer current) {
        if (current.storeImport == null) {
            LOGGER.info("Importing the store of member {}", current.sourceIndex);
            current.storeImport = store.beginImport();
        }
        return current.storeImport;
    }

    private void requestChunk(Transfer current) {
        current.chunkDeadlineMs = clock.milliseconds() + CHUNK_TIMEOUT_MS;
        OffsetAndEpoch start = log.earliestSnapshotId().orElseThrow();
        links.sendMessage(
                current.sourceIndex,
                new ChunkRequest(
                        current.id,
                        current.requestedChunkCount++,
                        new LogPosition(start.offset(), start.epoch()),
                        DomainState.FORMAT_VERSION));
    }
}
