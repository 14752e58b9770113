package io.bwbroker.simulation.replication;

import com.google.common.primitives.Bytes;
import io.bwbroker.raft.log.DurableRaftLog;
import io.bwbroker.raft.log.SnapshotMarker;
import io.bwbroker.raft.log.SyncTimer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.raft.Isolation;
import org.apache.kafka.raft.LogAppendInfo;
import org.apache.kafka.raft.LogFetchInfo;
import org.apache.kafka.raft.LogOffsetMetadata;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.snapshot.RawSnapshotReader;
import org.apache.kafka.snapshot.RawSnapshotWriter;

/** A log on a {@link SimulatedDisk}. A background sync takes virtual time; an inline sync is only timed as if it did. */
final class SimulatedRaftLog implements DurableRaftLog {
    private static final TopicPartition PARTITION = new TopicPartition("raft", 0);

    private final SimulatedDisk disk;
    private final Executor diskThread;
    private final SyncTimer syncTimer;
    private final LongSupplier meanLatencyNanos;
    private long highWatermark;
    private boolean backgroundFlush;
    private Runnable syncListener;
    private final Executor stateThread;
    private int truncationCount;

    /** {@code diskThread} runs a task after the duration of a sync, without waking {@code stateThread}. */
    SimulatedRaftLog(
            SimulatedDisk disk,
            Executor diskThread,
            Executor stateThread,
            LongSupplier monotonicNanos,
            LongSupplier meanLatencyNanos) {
        syncTimer = new SyncTimer(monotonicNanos);
        this.meanLatencyNanos = meanLatencyNanos;
        this.stateThread = stateThread;
        this.disk = disk;
        this.diskThread = diskThread;
        highWatermark = startOffset();
        truncateToLatestSnapshot();
    }

    @Override
    public LogAppendInfo appendAsLeader(Records records, int epoch) {
        return appendAsFollower(records, epoch);
    }

    @Override
    public LogAppendInfo appendAsFollower(Records records, int epoch) {
        long firstOffset = disk.getLogEndOffset();
        ByteBuffer source = ((MemoryRecords) records).buffer();
        for (RecordBatch batch : records.batches()) {
            if (batch.baseOffset() != disk.getLogEndOffset() || batch.lastOffset() != batch.baseOffset()) {
                throw new AssertionError(batch + " is not one record at offset=" + disk.getLogEndOffset());
            }
            byte[] bytes = new byte[batch.sizeInBytes()];
            source.get(bytes);
            disk.batches.add(new SimulatedDisk.Batch(batch.partitionLeaderEpoch(), bytes));
        }
        return new LogAppendInfo(firstOffset, disk.getLogEndOffset() - 1);
    }

    @Override
    public LogFetchInfo read(long offset, Isolation isolation, int maxBytes) {
        long limitOffset = isolation == Isolation.COMMITTED ? highWatermark : disk.getLogEndOffset();
        List<byte[]> batches = new ArrayList<>();
        long byteCount = 0;
        for (long next = offset; next < limitOffset; next++) {
            byte[] bytes = disk.batches.get((int) (next - startOffset())).bytes();
            byteCount += bytes.length;
            if (byteCount > maxBytes && next > offset) {
                break;
            }
            batches.add(bytes);
        }
        return new LogFetchInfo(
                wrapRecords(Bytes.concat(batches.toArray(byte[][]::new))), new LogOffsetMetadata(offset));
    }

    @Override
    public int lastFetchedEpoch() {
        return disk.batches.isEmpty()
                ? disk.logStart.epoch()
                : disk.batches.getLast().term();
    }

    @Override
    public OffsetAndEpoch endOffsetForEpoch(int epoch) {
        for (int index = disk.batches.size() - 1; index >= 0; index--) {
            if (disk.batches.get(index).term() <= epoch) {
                return new OffsetAndEpoch(
                        startOffset() + index + 1, disk.batches.get(index).term());
            }
        }
        return disk.logStart;
    }

    @Override
    public LogOffsetMetadata endOffset() {
        return new LogOffsetMetadata(disk.getLogEndOffset());
    }

    @Override
    public LogOffsetMetadata highWatermark() {
        return new LogOffsetMetadata(highWatermark);
    }

    @Override
    public void updateHighWatermark(LogOffsetMetadata offsetMetadata) {
        highWatermark = offsetMetadata.offset();
    }

    @Override
    public long startOffset() {
        return disk.logStart.offset();
    }

    @Override
    public void initializeLeaderEpoch(int epoch) {}

    @Override
    public void truncateTo(long offset) {
        if (offset < highWatermark) {
            throw new AssertionError("truncation to offset=" + offset + " below highWatermark=" + highWatermark);
        }
        truncationCount++;
        disk.truncateLog(offset);
    }

    @Override
    public boolean truncateToLatestSnapshot() {
        OffsetAndEpoch snapshotId = latestSnapshotId().orElse(disk.logStart);
        if (snapshotId.epoch() < lastFetchedEpoch()
                || (snapshotId.epoch() == lastFetchedEpoch() && snapshotId.offset() <= disk.getLogEndOffset())) {
            return false;
        }
        truncationCount++;
        disk.batches.clear();
        moveLogStart(snapshotId);
        highWatermark = snapshotId.offset();
        disk.durableEndOffset = snapshotId.offset();
        return true;
    }

    @Override
    public boolean deleteBeforeSnapshot(OffsetAndEpoch snapshotId) {
        disk.batches.subList(0, (int) (snapshotId.offset() - startOffset())).clear();
        moveLogStart(snapshotId);
        return true;
    }

    private void moveLogStart(OffsetAndEpoch snapshotId) {
        disk.logStart = snapshotId;
        disk.snapshots.headMap(snapshotId).clear();
    }

    @Override
    public void flush(boolean waitForSync) {
        long endOffset = disk.getLogEndOffset();
        if (waitForSync || !backgroundFlush) {
            disk.durableEndOffset = endOffset;
            syncTimer.recordSync(TimeUnit.NANOSECONDS.toMillis(meanLatencyNanos.getAsLong()));
            return;
        }
        int expectedTruncationCount = truncationCount;
        syncTimer.beginSync();
        diskThread.execute(() -> {
            syncTimer.endSync();
            if (truncationCount == expectedTruncationCount && endOffset > disk.durableEndOffset) {
                disk.durableEndOffset = endOffset;
                if (syncListener != null) {
                    stateThread.execute(syncListener);
                    syncListener = null;
                }
            }
        });
    }

    @Override
    public long getDurableEndOffset() {
        return disk.durableEndOffset;
    }

    @Override
    public long findChecksum(int epoch, long endOffset) {
        if (endOffset <= startOffset() || endOffset > disk.getLogEndOffset()) {
            return NO_CHECKSUM;
        }
        SimulatedDisk.Batch batch = disk.batches.get((int) (endOffset - 1 - startOffset()));
        return batch.term() == epoch
                ? MemoryRecords.readableRecords(ByteBuffer.wrap(batch.bytes()))
                        .firstBatch()
                        .checksum()
                : NO_CHECKSUM;
    }

    @Override
    public SyncTimer getSyncTimer() {
        return syncTimer;
    }

    @Override
    public void setBackgroundFlush(boolean enabled) {
        backgroundFlush = enabled;
    }

    @Override
    public void notifyAfterNextSync(Runnable listener) {
        syncListener = listener;
    }

    @Override
    public boolean maybeClean() {
        return false;
    }

    @Override
    public TopicPartition topicPartition() {
        return PARTITION;
    }

    @Override
    public Uuid topicId() {
        return Uuid.METADATA_TOPIC_ID;
    }

    @Override
    public Optional<RawSnapshotWriter> createNewSnapshot(OffsetAndEpoch snapshotId) {
        if (snapshotId.offset() > Math.min(highWatermark, disk.storePosition.offset())) {
            throw new AssertionError(snapshotId + " is beyond the high watermark or the durable store");
        }
        return createNewSnapshotUnchecked(snapshotId);
    }

    @Override
    public Optional<RawSnapshotWriter> createNewSnapshotUnchecked(OffsetAndEpoch snapshotId) {
        return disk.snapshots.containsKey(snapshotId)
                ? Optional.empty()
                : Optional.of(new SnapshotMarker.Writer(
                        snapshotId, marker -> disk.snapshots.put(snapshotId, marker.content())));
    }

    @Override
    public Optional<RawSnapshotReader> readSnapshot(OffsetAndEpoch snapshotId) {
        return Optional.ofNullable(disk.snapshots.get(snapshotId))
                .map(content -> new SnapshotMarker(snapshotId, content));
    }

    @Override
    public Optional<RawSnapshotReader> latestSnapshot() {
        return latestSnapshotId().flatMap(this::readSnapshot);
    }

    @Override
    public Optional<OffsetAndEpoch> latestSnapshotId() {
        return disk.snapshots.descendingKeySet().stream().findFirst();
    }

    @Override
    public Optional<OffsetAndEpoch> earliestSnapshotId() {
        return disk.snapshots.keySet().stream().findFirst();
    }

    @Override
    public void onSnapshotFrozen(OffsetAndEpoch snapshotId) {}

    private static MemoryRecords wrapRecords(byte[] bytes) {
        return MemoryRecords.readableRecords(ByteBuffer.wrap(bytes));
    }
}
