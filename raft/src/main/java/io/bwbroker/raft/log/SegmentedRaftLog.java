package io.bwbroker.raft.log;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import io.bwbroker.raft.storage.CorruptDataException;
import io.bwbroker.raft.storage.FailureLatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.raft.Isolation;
import org.apache.kafka.raft.LogAppendInfo;
import org.apache.kafka.raft.LogFetchInfo;
import org.apache.kafka.raft.LogOffsetMetadata;
import org.apache.kafka.raft.ValidOffsetAndEpoch;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.snapshot.RawSnapshotReader;
import org.apache.kafka.snapshot.RawSnapshotWriter;

/**
 * The Raft log on disk: an append-only sequence of {@link Operation}s in preallocated segments (docs/internals/storage.md). After
 * an I/O error, every call that writes the log or reports its end throws.
 */
public final class SegmentedRaftLog implements DurableRaftLog {
    private static final TopicPartition PARTITION = new TopicPartition("raft", 0);

    private final SegmentDirectory directory;
    private final BatchIndex index;
    private final BatchReader reader;
    private final FrameWriter writer;
    private final FailureLatch failureLatch;

    private Checkpoint checkpoint;
    private long highWatermark;
    /** The epoch of {@link #initializeLeaderEpoch} until it has a batch, otherwise 0. */
    private int emptyLeaderEpoch;

    private boolean backgroundFlush;

    /**
     * Opens the log in {@code directory}, and creates both if they are absent.
     *
     * @throws CorruptDataException if the log is damaged in any way other than a torn last write
     */
    public static SegmentedRaftLog open(Path directory, Executor stateThread) {
        return open(directory, stateThread, LogOptions.DEFAULT);
    }

    public static SegmentedRaftLog open(Path directory, Executor stateThread, LogOptions options) {
        try {
            SegmentDirectory segments = new SegmentDirectory(directory, options);
            try {
                return new SegmentedRaftLog(segments, stateThread, options);
            } catch (IOException | RuntimeException exception) {
                segments.close();
                throw exception;
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot open the log: directory=" + directory, exception);
        }
    }

    private SegmentedRaftLog(SegmentDirectory directory, Executor stateThread, LogOptions options) throws IOException {
        LogLoader.Result loaded = LogLoader.loadLog(directory, new BatchIndex(options.cacheBytes()));
        if (directory.getEndPosition() == 0) {
            directory.addSegment(() -> {});
        }
        this.directory = directory;
        index = loaded.index();
        checkpoint = loaded.checkpoint();
        highWatermark = startOffset();

        reader = new BatchReader(index, directory);
        failureLatch = new FailureLatch(stateThread);
        writer = new FrameWriter(directory, loaded.nextFramePosition(), getEndOffset(), failureLatch, stateThread);
        // Completes the installation of a snapshot that was fetched just before a crash.
        truncateToLatestSnapshot();
    }

    @Override
    public LogAppendInfo appendAsLeader(Records records, int epoch) {
        List<RecordBatch> batches = selectBatches(records, Integer.MAX_VALUE);
        for (RecordBatch batch : batches) {
            checkArgument(batch.partitionLeaderEpoch() == epoch, "%s is not of epoch=%s", batch, epoch);
        }
        return appendBatches(records, batches);
    }

    @Override
    public LogAppendInfo appendAsFollower(Records records, int epoch) {
        List<RecordBatch> batches = selectBatches(records, epoch);
        for (RecordBatch batch : batches) {
            batch.ensureValid();
        }
        return appendBatches(records, batches);
    }

    /** Returns the complete batches before the first one above {@code maxEpoch}, which must continue the log. */
    private List<RecordBatch> selectBatches(Records records, int maxEpoch) {
        failureLatch.throwIfFailed();
        checkArgument(records.sizeInBytes() > 0, "records is empty");
        List<RecordBatch> batches = new ArrayList<>();
        long expectedOffset = getEndOffset();
        int minEpoch = getLastBatchEpoch();
        for (RecordBatch batch : records.batches()) {
            if (batch.partitionLeaderEpoch() > maxEpoch) {
                break;
            }
            if (batch.baseOffset() != expectedOffset
                    || batch.nextOffset() <= expectedOffset
                    || batch.partitionLeaderEpoch() < minEpoch) {
                throw new InvalidRecordException("batch with baseOffset=" + batch.baseOffset() + " epoch="
                        + batch.partitionLeaderEpoch() + " does not follow endOffset=" + expectedOffset + " epoch="
                        + minEpoch);
            }
            expectedOffset = batch.nextOffset();
            minEpoch = batch.partitionLeaderEpoch();
            batches.add(batch);
        }
        if (batches.isEmpty()) {
            throw new CorruptRecordException("records has no complete batch up to epoch=" + maxEpoch);
        }
        return batches;
    }

    private LogAppendInfo appendBatches(Records records, List<RecordBatch> batches) {
        long firstOffset = getEndOffset();
        ByteBuffer source = ((MemoryRecords) records).buffer();
        for (RecordBatch batch : batches) {
            byte[] bytes = new byte[batch.sizeInBytes()];
            source.get(bytes);
            index.add(new BatchIndex.Entry(batch, writer.append(Operation.APPEND, bytes, batch.nextOffset()), bytes));
        }
        emptyLeaderEpoch = 0;
        index.cacheDurableBatches(writer.getDurableEndOffset());
        return new LogAppendInfo(firstOffset, getEndOffset() - 1);
    }

    @Override
    public LogFetchInfo read(long offset, Isolation isolation, int maxBytes) {
        if (offset < startOffset() || offset > getEndOffset()) {
            throw new OffsetOutOfRangeException(
                    "offset=" + offset + " is outside [" + startOffset() + ", " + getEndOffset() + "]");
        }
        long limitOffset = isolation == Isolation.COMMITTED ? highWatermark : getEndOffset();
        int firstIndex = index.findByOffset(offset);
        if (firstIndex == index.size() || index.get(firstIndex).endOffset > limitOffset) {
            return new LogFetchInfo(MemoryRecords.EMPTY, new LogOffsetMetadata(offset));
        }
        try {
            return new LogFetchInfo(
                    MemoryRecords.readableRecords(reader.readBatches(firstIndex, limitOffset, maxBytes)),
                    new LogOffsetMetadata(index.get(firstIndex).baseOffset));
        } catch (IOException | CorruptDataException exception) {
            throw failureLatch.recordFailure(exception);
        }
    }

    @Override
    public int lastFetchedEpoch() {
        return Math.max(emptyLeaderEpoch, getLastBatchEpoch());
    }

    private int getLastBatchEpoch() {
        return index.isEmpty() ? checkpoint.start().epoch() : index.getLast().epoch;
    }

    @Override
    public OffsetAndEpoch endOffsetForEpoch(int epoch) {
        if (epoch >= lastFetchedEpoch()) {
            return new OffsetAndEpoch(getEndOffset(), lastFetchedEpoch());
        }
        int nextIndex = index.findAfterEpoch(epoch);
        if (nextIndex == 0) {
            return checkpoint.start();
        }
        BatchIndex.Entry entry = index.get(nextIndex - 1);
        return new OffsetAndEpoch(entry.endOffset, entry.epoch);
    }

    @Override
    public void initializeLeaderEpoch(int epoch) {
        emptyLeaderEpoch = epoch;
    }

    @Override
    public long startOffset() {
        return checkpoint.start().offset();
    }

    @Override
    public LogOffsetMetadata endOffset() {
        failureLatch.throwIfFailed();
        return new LogOffsetMetadata(getEndOffset());
    }

    private long getEndOffset() {
        return index.isEmpty() ? startOffset() : index.getLast().endOffset;
    }

    @Override
    public LogOffsetMetadata highWatermark() {
        return new LogOffsetMetadata(highWatermark);
    }

    @Override
    public void updateHighWatermark(LogOffsetMetadata offsetMetadata) {
        highWatermark = Math.clamp(offsetMetadata.offset(), startOffset(), getEndOffset());
    }

    @Override
    public void truncateTo(long offset) {
        checkArgument(offset >= highWatermark, "offset=%s is below highWatermark=%s", offset, highWatermark);
        if (offset <= getEndOffset()) {
            emptyLeaderEpoch = 0;
        }
        if (offset < getEndOffset()) {
            appendTruncation(offset);
            highWatermark = Math.min(highWatermark, getEndOffset());
            writer.flush();
        }
    }

    private void appendTruncation(long offset) {
        index.removeAfter(offset);
        writer.append(Operation.TRUNCATE, Longs.toByteArray(offset), getEndOffset());
    }

    @Override
    public boolean truncateToLatestSnapshot() {
        OffsetAndEpoch snapshotId = latestSnapshotId().orElse(checkpoint.start());
        if (snapshotId.epoch() < lastFetchedEpoch()
                || (snapshotId.epoch() == lastFetchedEpoch() && snapshotId.offset() <= getEndOffset())) {
            return false;
        }
        // If a crash separates these two operations, the next open repeats them: the snapshot is stored before both.
        appendTruncation(0);
        appendCheckpoint(checkpoint.withStart(snapshotId));
        emptyLeaderEpoch = 0;
        highWatermark = snapshotId.offset();
        writer.flush();
        return true;
    }

    /** The new start becomes durable in the background. Until then a crash only leaves a longer log. */
    @Override
    public boolean deleteBeforeSnapshot(OffsetAndEpoch snapshotId) {
        if (!checkpoint.snapshots().containsKey(snapshotId) || snapshotId.offset() <= startOffset()) {
            return false;
        }
        if (snapshotId.offset() > highWatermark) {
            throw new OffsetOutOfRangeException(
                    "snapshotId=" + snapshotId + " is above highWatermark=" + highWatermark);
        }
        appendCheckpoint(checkpoint.withStart(snapshotId));
        writer.startFlush();
        return true;
    }

    private void appendCheckpoint(Checkpoint newCheckpoint) {
        checkpoint = newCheckpoint;
        index.removeBefore(startOffset());
        writer.appendCheckpoint(
                checkpoint,
                getEndOffset(),
                index.isEmpty() ? Long.MAX_VALUE : index.get(0).location.framePosition());
    }

    /** Does nothing: the owner decides how much log to keep, through {@link #deleteBeforeSnapshot}. */
    @Override
    public boolean maybeClean() {
        return false;
    }

    @Override
    public void flush(boolean waitForSync) {
        failureLatch.throwIfFailed();
        if (backgroundFlush && !waitForSync) {
            writer.startFlush();
        } else {
            writer.flush();
        }
    }

    @Override
    public long getDurableEndOffset() {
        failureLatch.throwIfFailed();
        return writer.getDurableEndOffset();
    }

    @Override
    public long findChecksum(int epoch, long endOffset) {
        int batchIndex = index.findByOffset(endOffset) - 1;
        if (batchIndex < 0) {
            return NO_CHECKSUM;
        }
        BatchIndex.Entry entry = index.get(batchIndex);
        return entry.epoch == epoch && entry.endOffset == endOffset
                ? Integer.toUnsignedLong(entry.checksum)
                : NO_CHECKSUM;
    }

    @Override
    public SyncTimer getSyncTimer() {
        return writer.getSyncTimer();
    }

    @Override
    public void setBackgroundFlush(boolean enabled) {
        backgroundFlush = enabled;
    }

    @Override
    public void notifyAfterNextSync(Runnable listener) {
        writer.notifyAfterNextSync(listener);
    }

    /** The log still holds what the snapshot covers, so freezing it does not wait for the disk. */
    @Override
    public Optional<RawSnapshotWriter> createNewSnapshot(OffsetAndEpoch snapshotId) {
        long offset = snapshotId.offset();
        if (offset < startOffset()) {
            return Optional.empty();
        }
        checkArgument(offset <= highWatermark, "snapshotId=%s is above highWatermark=%s", snapshotId, highWatermark);
        checkArgument(
                validateOffsetAndEpoch(offset, snapshotId.epoch()).kind() == ValidOffsetAndEpoch.Kind.VALID,
                "snapshotId=%s is not in the log",
                snapshotId);
        checkArgument(
                offset == getEndOffset() || index.get(index.findByOffset(offset)).baseOffset == offset,
                "snapshotId=%s is not at a batch boundary",
                snapshotId);
        return createSnapshotWriter(snapshotId, writer::startFlush);
    }

    @Override
    public Optional<RawSnapshotWriter> createNewSnapshotUnchecked(OffsetAndEpoch snapshotId) {
        return createSnapshotWriter(snapshotId, writer::flush);
    }

    private Optional<RawSnapshotWriter> createSnapshotWriter(OffsetAndEpoch snapshotId, Runnable flush) {
        if (checkpoint.snapshots().containsKey(snapshotId)) {
            return Optional.empty();
        }
        return Optional.of(new SnapshotMarker.Writer(snapshotId, snapshot -> {
            appendCheckpoint(checkpoint.withSnapshot(snapshot));
            flush.run();
        }));
    }

    /** Does nothing: a snapshot writer of this log adds its snapshot when it is frozen. */
    @Override
    public void onSnapshotFrozen(OffsetAndEpoch snapshotId) {}

    @Override
    public Optional<RawSnapshotReader> readSnapshot(OffsetAndEpoch snapshotId) {
        return Optional.ofNullable(checkpoint.snapshots().get(snapshotId));
    }

    @Override
    public Optional<RawSnapshotReader> latestSnapshot() {
        return latestSnapshotId().flatMap(this::readSnapshot);
    }

    @Override
    public Optional<OffsetAndEpoch> latestSnapshotId() {
        return Optional.ofNullable(checkpoint.snapshots().lastEntry()).map(Map.Entry::getKey);
    }

    @Override
    public Optional<OffsetAndEpoch> earliestSnapshotId() {
        return Optional.ofNullable(checkpoint.snapshots().firstEntry()).map(Map.Entry::getKey);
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
    public void close() {
        try (directory) {
            writer.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
