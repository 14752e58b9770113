package io.bwbroker.raft.replica;

import io.bwbroker.raft.log.DurableRaftLog;
import io.bwbroker.raft.storage.LogPosition;
import io.bwbroker.raft.storage.ReplicaStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.server.common.OffsetAndEpoch;

/** The data directory of a stopped node, locked and opened by a backup or a restore. */
public final class OfflineReplica implements AutoCloseable {
    private final ReplicaDirectory directory;
    private final ReplicaStorage storage;
    private final VersionedMetadata metadata;

    /** @throws IllegalStateException if another process uses {@code dataDirectory} */
    public OfflineReplica(Path dataDirectory) throws IOException {
        directory = ReplicaDirectory.openOffline(dataDirectory);
        storage = directory.getStorage();
        metadata = new VersionedMetadata(storage.metadata());
    }

    public ReplicaStore getStore() {
        return storage.store();
    }

    /** Returns false for an empty directory, and for a node that was resyncing or importing a store. */
    public boolean isComplete() {
        long storeOffset = getStore().getAppliedPosition().offset();
        return LostDiskGuard.isDiskComplete(metadata)
                && storeOffset >= storage.log().startOffset()
                && storeOffset <= storage.log().endOffset().offset();
    }

    /**
     * Passes every entry after the position of {@code storeCopy} to {@code entryConsumer}, which writes its effects to
     * {@code storeCopy}. A log does not record which of its last entries were committed, so all are included, and the
     * node's own store must not receive them.
     */
    public void replayLog(ReplicaStore storeCopy, Consumer<byte[]> entryConsumer) {
        EntryApplier applier = new EntryApplier(
                new ReplicaStorage(storage.log(), storeCopy, storage.metadata(), storage.rollbackEvidence()),
                () -> {},
                entryConsumer);
        applier.restoreState();
        boolean hasMoreEntries = true;
        while (hasMoreEntries) {
            hasMoreEntries = applier.applySlice(Long.MAX_VALUE);
        }
    }

    /**
     * Makes a directory whose log is empty a complete member that continues from its store's position. The guard is
     * written last, so after a crash the directory counts as a lost disk.
     */
    public void startLogAfterStore() {
        LogPosition position = getStore().flush().join();
        DurableRaftLog log = storage.log();
        LogCompactor.writeMarker(
                log.createNewSnapshotUnchecked(new OffsetAndEpoch(position.offset(), position.term()))
                        .orElseThrow(),
                Time.SYSTEM);
        log.truncateToLatestSnapshot();
        ElectionStore.initializeTerm(metadata, position.term());
        storage.rollbackEvidence().renew();
        LostDiskGuard.initializeMetadata(metadata);
    }

    @Override
    public void close() {
        directory.close();
    }
}
