package io.bwbroker.raft.log;

import static io.bwbroker.raft.log.TestBatches.createBatch;
import static io.bwbroker.raft.log.TestBatches.freezeSnapshot;
import static io.bwbroker.raft.log.TestBatches.readAllBatches;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.bwbroker.raft.storage.TestDirectory;
import io.bwbroker.raft.storage.TestStateThread;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.raft.Isolation;
import org.apache.kafka.raft.LogFetchInfo;
import org.apache.kafka.raft.LogOffsetMetadata;
import org.apache.kafka.server.common.OffsetAndEpoch;

/** Compares the log with a list of batches. Small segments and a small cache force recycling and disk reads. */
class SegmentedRaftLogModelTest {
    private static final LogOptions OPTIONS = new LogOptions(8 << 10, 64 << 10, 4 << 10);

    private record Batch(long baseOffset, long endOffset, int epoch, MemoryRecords records) {}

    @Property(tries = 25, shrinking = ShrinkingMode.OFF)
    void matchesAListOfBatches(@ForAll long seed) throws IOException {
        try (TestDirectory directory = TestDirectory.create()) {
            new Run(directory.path(), new Random(seed)).runSteps(300);
        }
    }

    /** After a reopen, this run has a high watermark in an epoch before that of every snapshot. */
    @Example
    void rejectsSnapshotOfAnEpochBeforeTheEarliestSnapshot() throws IOException {
        matchesAListOfBatches(1403339047506547212L);
    }

    private static final class Run {
        private final Path directory;
        private final Random random;
        private final List<Batch> batches = new ArrayList<>();
        private final NavigableSet<OffsetAndEpoch> snapshotIds = new TreeSet<>();
        private OffsetAndEpoch start = new OffsetAndEpoch(0, 0);
        private long highWatermark;
        private int epoch = 1;
        private SegmentedRaftLog log;

        Run(Path directory, Random random) {
            this.directory = directory;
            this.random = random;
            openLog();
        }

        private void openLog() {
            log = SegmentedRaftLog.open(directory, new TestStateThread(), OPTIONS);
            log.setBackgroundFlush(random.nextBoolean());
            highWatermark = start.offset();
        }

        void runSteps(int stepCount) {
            for (int step = 0; step < stepCount; step++) {
                switch (random.nextInt(24)) {
                    case 0 -> truncateLog();
                    case 1, 2 -> createSnapshot();
                    case 3 -> deleteBeforeSnapshot();
                    case 4 -> reopenLog();
                    case 5 -> epoch += 1 + random.nextInt(2);
                    case 6, 7 -> advanceHighWatermark();
                    case 8 -> installSnapshot();
                    default -> appendBatch();
                }
                checkState();
                checkRead();
            }
            log.close();
        }

        private OffsetAndEpoch getEnd(List<Batch> prefix) {
            return prefix.isEmpty()
                    ? start
                    : new OffsetAndEpoch(
                            prefix.getLast().endOffset(), prefix.getLast().epoch());
        }

        private void appendBatch() {
            long baseOffset = getEnd(batches).offset();
            int recordCount = 1 + random.nextInt(3);
            MemoryRecords records =
                    createBatch(baseOffset, epoch, recordCount, random.nextInt(random.nextInt(10) == 0 ? 50_000 : 900));
            var info = random.nextBoolean() ? log.appendAsLeader(records, epoch) : log.appendAsFollower(records, epoch);
            assertThat(info.lastOffset()).isEqualTo(baseOffset + recordCount - 1);
            batches.add(new Batch(baseOffset, baseOffset + recordCount, epoch, records));
            if (random.nextBoolean()) {
                log.flush(false);
            }
        }

        private void truncateLog() {
            long minOffset = Math.max(
                    highWatermark,
                    snapshotIds.isEmpty() ? 0 : snapshotIds.last().offset());
            long offset = random.nextLong(minOffset, getEnd(batches).offset() + 2);
            log.truncateTo(offset);
            if (batches.removeIf(batch -> batch.endOffset() > offset)) {
                assertThat(log.getDurableEndOffset()).isEqualTo(getEnd(batches).offset());
            }
            epoch++;
        }

        private void advanceHighWatermark() {
            highWatermark = Math.max(
                    highWatermark,
                    getEnd(batches.subList(0, random.nextInt(batches.size() + 1)))
                            .offset());
            log.updateHighWatermark(new LogOffsetMetadata(highWatermark));
        }

        private void createSnapshot() {
            OffsetAndEpoch snapshotId = getEnd(batches.stream()
                    .filter(batch -> batch.endOffset() <= highWatermark)
                    .toList());
            if (snapshotId.offset() > 0
                    && !snapshotIds.isEmpty()
                    && snapshotId.epoch() < snapshotIds.first().epoch()) {
                // RaftLog.validateOffsetAndEpoch takes such an epoch for one that only a snapshot has.
                assertThatIllegalArgumentException().isThrownBy(() -> log.createNewSnapshot(snapshotId));
                return;
            }
            var writer = log.createNewSnapshot(snapshotId);
            assertThat(writer.isPresent()).isEqualTo(snapshotIds.add(snapshotId));
            writer.ifPresent(TestBatches::freezeSnapshot);
            assertThat(log.truncateToLatestSnapshot()).isFalse();
        }

        private void deleteBeforeSnapshot() {
            OffsetAndEpoch snapshotId = snapshotIds.stream()
                    .filter(id -> id.offset() <= highWatermark)
                    .skip(random.nextInt(3))
                    .findFirst()
                    .orElse(null);
            if (snapshotId != null) {
                assertThat(log.deleteBeforeSnapshot(snapshotId)).isEqualTo(snapshotId.offset() > start.offset());
                moveStart(snapshotId);
            }
        }

        private void moveStart(OffsetAndEpoch snapshotId) {
            start = snapshotId;
            snapshotIds.headSet(snapshotId).clear();
            batches.removeIf(batch -> batch.baseOffset() < snapshotId.offset());
        }

        /** The snapshot may end before the log does, if the log has diverged. */
        private void installSnapshot() {
            if (random.nextInt(4) != 0) {
                return;
            }
            long minOffset = Math.max(
                    highWatermark,
                    snapshotIds.isEmpty() ? 0 : snapshotIds.last().offset());
            OffsetAndEpoch snapshotId = new OffsetAndEpoch(minOffset + 1 + random.nextInt(20), ++epoch);
            freezeSnapshot(log.createNewSnapshotUnchecked(snapshotId).orElseThrow());
            snapshotIds.add(snapshotId);
            batches.clear();
            moveStart(snapshotId);
            highWatermark = snapshotId.offset();
            if (random.nextBoolean()) {
                assertThat(log.truncateToLatestSnapshot()).isTrue();
            } else {
                reopenLog();
            }
            assertThat(log.getDurableEndOffset()).isEqualTo(snapshotId.offset());
        }

        private void reopenLog() {
            log.close();
            openLog();
            assertThat(log.getDurableEndOffset()).isEqualTo(getEnd(batches).offset());
            assertThat(readAllBatches(log))
                    .isEqualTo(batches.stream()
                            .map(batch -> batch.records().buffer())
                            .toList());
        }

        private void checkState() {
            assertThat(log.startOffset()).isEqualTo(start.offset());
            assertThat(log.highWatermark().offset()).isEqualTo(highWatermark);
            assertThat(new OffsetAndEpoch(log.endOffset().offset(), log.lastFetchedEpoch()))
                    .isEqualTo(getEnd(batches));
            assertThat(log.getDurableEndOffset())
                    .isLessThanOrEqualTo(getEnd(batches).offset());
            int queriedEpoch = random.nextInt(start.epoch(), epoch + 2);
            assertThat(log.endOffsetForEpoch(queriedEpoch))
                    .isEqualTo(getEnd(batches.stream()
                            .filter(batch -> batch.epoch() <= queriedEpoch)
                            .toList()));
            assertThat(log.earliestSnapshotId()).isEqualTo(snapshotIds.stream().findFirst());
            assertThat(log.latestSnapshotId())
                    .isEqualTo(snapshotIds.reversed().stream().findFirst());
            for (OffsetAndEpoch snapshotId : snapshotIds) {
                assertThat(log.readSnapshot(snapshotId).orElseThrow().records())
                        .isEqualTo(TestBatches.createSnapshotContent(snapshotId));
            }
        }

        private void checkRead() {
            long offset = random.nextLong(start.offset(), getEnd(batches).offset() + 1);
            boolean committed = random.nextBoolean();
            int maxBytes = random.nextInt(20_000);
            List<Batch> readable = batches.stream()
                    .filter(batch -> batch.endOffset() > offset && (!committed || batch.endOffset() <= highWatermark))
                    .toList();
            LogFetchInfo result = log.read(offset, committed ? Isolation.COMMITTED : Isolation.UNCOMMITTED, maxBytes);
            int size = 0;
            for (Batch batch : readable) {
                int batchSize = batch.records().sizeInBytes();
                if (size > 0 && size + batchSize > maxBytes) {
                    break;
                }
                assertThat(((MemoryRecords) result.records).buffer().slice(size, batchSize))
                        .isEqualTo(batch.records().buffer());
                size += batchSize;
            }
            assertThat(result.records.sizeInBytes()).isEqualTo(size);
            assertThat(result.startOffsetMetadata.offset())
                    .isEqualTo(readable.isEmpty() ? offset : readable.getFirst().baseOffset());
        }
    }
}
