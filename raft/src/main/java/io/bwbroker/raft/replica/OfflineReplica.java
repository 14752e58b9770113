package io.bwbroker.raft.replica;

import io.bwbroker.raft.log.DurableRaftLog;
import io.bwbroker.raft.storage.LogPosition;
import io.bwbroker.raft.storage.ReplicaStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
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

    /** Returns the highest term and the highest log offset that the nodes' {@code progressFiles} record. */
    public static LogPosition readHighestPosition(List<Path> progressFiles) throws IOException {
        LogPosition highest = LogPosition.START;
        for (RollbackEvidence.Content content : readContents(progressFiles)) {
            highest = new LogPosition(
                    Math.max(highest.offset(), content.progress().logOffset()),
                    Math.max(highest.term(), (int) (content.progress().electionCounter() / 2)));
        }
        return highest;
    }

    public long getEndOffset() {
        return storage.log().endOffset().offset();
    }

    /**
     * Returns the offset up to which this disk or one of {@code progressFiles} shows the log as committed, or the end of a log whose
     * release records no commits.
     */
    public long readCommittedOffset(List<Path> progressFiles) throws IOException {
        LogPosition recorded = LostDiskGuard.readCommittedPosition(metadata);
        if (recorded == null) {
            return getEndOffset();
        }
        return Stream.concat(
                        Stream.of(recorded),
                        readContents(progressFiles).stream().map(RollbackEvidence.Content::committed))
                .filter(storage.log()::containsPosition)
                .mapToLong(LogPosition::offset)
                .reduce(getStore().getAppliedPosition().offset(), Math::max);
    }

    private static List<RollbackEvidence.Content> readContents(List<Path> progressFiles) throws IOException {
        List<RollbackEvidence.Content> contents = new ArrayList<>();
        for (Path progressFile : progressFiles) {
            Optional.ofNullable(FileRollbackEvidence.readContent(progressFile)).ifPresent(contents::add);
        }
        return contents;
    }

    /**
     * Passes the entries between the position of {@code storeCopy} and {@code endOffset} to {@code entryConsumer}, which writes their
     * effects to {@code storeCopy}.
     */
    public void replayLog(ReplicaStore storeCopy, long endOffset, Consumer<byte[]> entryConsumer) {
        EntryApplier applier = new EntryApplier(
                new ReplicaStorage(storage.log(), storeCopy, storage.metadata(), storage.rollbackEvidence()),
                () -> {},
                entryConsumer,
                _ -> {});
        applier.restoreState();
        boolean hasMoreEntries = true;
        while (hasMoreEntries) {
            hasMoreEntries = applier.applySlice(endOffset);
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
