package io.bwbroker.raft.replica;

import io.bwbroker.raft.log.DurableRaftLog;
import io.bwbroker.raft.storage.LogPosition;
import io.bwbroker.raft.storage.ReplicaStore;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.server.common.KRaftVersion;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.snapshot.RawSnapshotWriter;
import org.apache.kafka.snapshot.RecordsSnapshotWriter;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the log. At each checkpoint it flushes the store, and then deletes the log before the <em>previous</em>
 * checkpoint, which leaves a tail for slow followers. The snapshot that replaces the prefix is an empty marker.
 *
 * <p>A prefix is deleted only once a majority has it committed, each on top of a complete store. Otherwise a second
 * follower could replace its log while the first still imports, which would leave the leader with the only copy.
 */
final class LogCompactor {
    /** While no member needs a long tail, a short log recycles its segments instead of allocating new ones. */
    private static final int EARLY_CHECKPOINT_DIVISOR = 8;

    private final ReplicaEnvironment environment;
    private final ReplicaOptions options;
    private final ReplicaClock clock;
    private final DurableRaftLog log;
    private final ReplicaStore store;
    private final EntryApplier applier;
    private final MemberLinks links;
    private final TermHistory termHistory;
    /** Later checkpoints do not replace it, because the other members' positions may always trail the latest. */
    private @Nullable LogPosition pendingDeletion;

    private @Nullable LogPosition nextDeletion;
    private LogPosition checkpoint;
    private long checkpointBytes;
    private @Nullable CompletableFuture<LogPosition> pendingFlush;

    LogCompactor(
            ReplicaEnvironment environment,
            ReplicaOptions options,
            ReplicaClock clock,
            ReplicaStorage storage,
            EntryApplier applier,
            MemberLinks links,
            TermHistory termHistory) {
        this.environment = environment;
        this.links = links;
        this.termHistory = termHistory;
        this.options = options;
        this.clock = clock;
        this.log = storage.log();
        this.store = storage.store();
        this.applier = applier;
        checkpoint = store.getAppliedPosition();
    }

    boolean isFlushing() {
        return pendingFlush != null;
    }

    void poll() {
        if (pendingFlush != null && pendingFlush.isDone()) {
            LogPosition flushedPosition = pendingFlush.join();
            pendingFlush = null;
            nextDeletion = checkpoint;
            checkpoint = flushedPosition;
        }
        if (pendingDeletion == null) {
            pendingDeletion = nextDeletion;
            nextDeletion = null;
        }
        if (pendingDeletion != null && countHolders(pendingDeletion) >= environment.getMajorityCount()) {
            deleteLogBefore(pendingDeletion);
            pendingDeletion = null;
        }
        if (pendingFlush == null && applier.isStoreComplete() && isCheckpointDue()) {
            checkpointBytes = applier.getAppliedBytes();
            pendingFlush = store.flush();
        }
    }

    private boolean isCheckpointDue() {
        long byteCount = applier.getAppliedBytes() - checkpointBytes;
        return byteCount >= options.checkpointIntervalBytes()
                || (byteCount > options.checkpointIntervalBytes() / EARLY_CHECKPOINT_DIVISOR
                        && countHolders(checkpoint) == environment.members().getMemberCount())
                || applier.getPosition().offset() - checkpoint.offset() >= options.checkpointIntervalEntries();
    }

    private int countHolders(LogPosition position) {
        int holderCount = environment.members().isLocalVoter() ? 1 : 0;
        for (int index = 0; index < environment.members().getIndexCount(); index++) {
            MessageHeader header = links.getLastHeader(index);
            if (header != null && header.electable() && header.highWatermark() >= position.offset()) {
                holderCount++;
            }
        }
        return holderCount;
    }

    private void deleteLogBefore(LogPosition position) {
        if (position.offset() <= log.startOffset()
                || position.offset() > log.highWatermark().offset()) {
            return;
        }
        OffsetAndEpoch snapshotId = new OffsetAndEpoch(position.offset(), position.term());
        termHistory.recordTermsBefore(snapshotId);
        log.createNewSnapshot(snapshotId).ifPresent(rawWriter -> writeMarker(rawWriter, clock));
        log.deleteBeforeSnapshot(snapshotId);
    }

    static void writeMarker(RawSnapshotWriter rawWriter, Time time) {
        try (RecordsSnapshotWriter<byte[]> writer = new RecordsSnapshotWriter.Builder()
                .setRawSnapshotWriter(rawWriter)
                .setKraftVersion(KRaftVersion.KRAFT_VERSION_0)
                .setTime(time)
                .build(new EntrySerde())) {
            writer.freeze();
        }
    }
}
