package io.bwbroker.raft.replica;

import com.google.protobuf.ByteString;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.raft.replica.GroupMessage.ChunkRefusal;
import io.bwbroker.raft.replica.GroupMessage.ChunkRequest;
import io.bwbroker.raft.replica.GroupMessage.ChunkResponse;
import io.bwbroker.raft.storage.ReplicaStore;
import io.bwbroker.raft.storage.StoreSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Serves a snapshot of the store to members that import it, one chunk per request. */
final class StoreExporter {
    /** Releases the snapshot of an importer that has moved to another source. */
    private static final long IDLE_TIMEOUT_MS = 60_000;

    private static final class Export {
        final int memberIndex;
        final long transferId;
        final StoreSnapshot snapshot;
        ByteString nextKey = ByteString.EMPTY;

        @Nullable
        CompletableFuture<StoreSnapshot.Chunk> pendingRead;

        long deadlineMs;
        boolean finished;

        Export(int memberIndex, long transferId, StoreSnapshot snapshot) {
            this.memberIndex = memberIndex;
            this.transferId = transferId;
            this.snapshot = snapshot;
        }
    }

    private final ReplicaEnvironment environment;
    private final ReplicaOptions options;
    private final ReplicaClock clock;
    private final ReplicaStore store;
    private final EntryApplier applier;
    private final MemberLinks links;
    /** Whether the store is complete and belongs to the group's history. */
    private final BooleanSupplier stateUsable;

    private final List<Export> exports = new ArrayList<>();

    StoreExporter(
            ReplicaEnvironment environment,
            ReplicaOptions options,
            ReplicaClock clock,
            ReplicaStore store,
            EntryApplier applier,
            MemberLinks links,
            BooleanSupplier stateUsable) {
        this.environment = environment;
        this.options = options;
        this.clock = clock;
        this.store = store;
        this.applier = applier;
        this.links = links;
        this.stateUsable = stateUsable;
    }

    void handleRequest(int memberIndex, ChunkRequest request) {
        Export export =
                request.chunkIndex() == 0 ? beginExport(memberIndex, request) : findExport(memberIndex, request);
        if (export == null) {
            links.sendMessage(memberIndex, new ChunkRefusal(request.transferId()));
            return;
        }
        ByteString fromKey = export.nextKey;
        export.deadlineMs = clock.getElapsedMs() + IDLE_TIMEOUT_MS;
        export.pendingRead =
                environment.runOnWorker(() -> export.snapshot.readChunk(fromKey, options.transferChunkBytes()));
    }

    void extendDeadlines(int memberIndex) {
        exports.stream()
                .filter(export -> export.memberIndex == memberIndex)
                .forEach(export -> export.deadlineMs =
                        Math.max(export.deadlineMs, clock.getElapsedMs() + 2L * options.fetchTimeoutMs()));
    }

    boolean isExporting() {
        return !exports.isEmpty();
    }

    void cancelExports(int memberIndex) {
        exports.forEach(export -> export.finished |= export.memberIndex == memberIndex);
    }

    /** Sends the chunks that have been read, and releases finished snapshots. Returns the delay until a timeout. */
    long poll() {
        long delayMs = ReplicaClock.NO_DEADLINE_MS;
        for (int index = exports.size() - 1; index >= 0; index--) {
            Export export = exports.get(index);
            if (export.pendingRead != null) {
                if (!export.pendingRead.isDone()) {
                    continue;
                }
                sendChunk(export, export.pendingRead.join());
                export.pendingRead = null;
            }
            if (export.finished || !applier.isStoreComplete() || clock.getElapsedMs() >= export.deadlineMs) {
                exports.remove(index).snapshot.close();
            } else {
                delayMs = Math.min(delayMs, export.deadlineMs - clock.getElapsedMs());
            }
        }
        return delayMs;
    }

    /** Releases every snapshot, each as soon as the worker has stopped reading it. */
    void close() {
        for (Export export : exports) {
            if (export.pendingRead == null) {
                export.snapshot.close();
            } else {
                export.pendingRead.whenComplete((chunk, failure) -> export.snapshot.close());
            }
        }
        exports.clear();
    }

    private @Nullable Export beginExport(int memberIndex, ChunkRequest request) {
        cancelExports(memberIndex);
        // Without a leader, nothing else tells this member to apply that far, and the importer may be the only
        // electable one.
        applier.recordCommit(request.logStart());
        // During an upgrade, a member of the previous release then turns to the leader, which is upgraded last.
        if (request.formatVersion() < DomainState.FORMAT_VERSION
                || !stateUsable.getAsBoolean()
                || applier.getPosition().offset() < request.logStart().offset()) {
            return null;
        }
        Export export = new Export(memberIndex, request.transferId(), store.openSnapshot());
        exports.add(export);
        return export;
    }

    private @Nullable Export findExport(int memberIndex, ChunkRequest request) {
        return exports.stream()
                .filter(export -> export.memberIndex == memberIndex && export.transferId == request.transferId())
                .filter(export -> !export.finished && export.pendingRead == null)
                .findFirst()
                .orElse(null);
    }

    private void sendChunk(Export export, StoreSnapshot.Chunk chunk) {
        if (export.finished) {
            return;
        }
        ByteString nextKey = chunk.nextKey();
        if (nextKey == null) {
            export.finished = true;
        } else {
            export.nextKey = nextKey;
        }
        links.sendMessage(
                export.memberIndex,
                new ChunkResponse(export.transferId, export.snapshot.getPosition(), export.finished, chunk.data()));
    }
}
