package io.bwbroker.raft.log;

import static io.bwbroker.raft.log.TestBatches.appendAndFlush;
import static io.bwbroker.raft.log.TestBatches.createBatch;
import static io.bwbroker.raft.log.TestBatches.freezeSnapshot;
import static io.bwbroker.raft.log.TestBatches.readAllBatches;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.raft.storage.CorruptDataException;
import io.bwbroker.raft.storage.TestDirectory;
import io.bwbroker.raft.storage.TestStateThread;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.raft.Isolation;
import org.apache.kafka.raft.LogOffsetMetadata;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentedRaftLogTest {
    private static final int SEGMENT_BYTES = 256 << 10;
    private static final LogOptions OPTIONS = new LogOptions(SEGMENT_BYTES, SEGMENT_BYTES, 0);

    private final TestStateThread stateThread = new TestStateThread();
    private SegmentedRaftLog log;

    @TempDir
    Path directory;

    @BeforeEach
    void openLog() {
        log = SegmentedRaftLog.open(directory, stateThread, OPTIONS);
    }

    @AfterEach
    void closeLog() {
        log.close();
    }

    @Test
    void backgroundFlushNotifiesOnceTheBatchSurvivesAKill(@TempDir Path copy) throws IOException {
        AtomicLong notifiedOffset = new AtomicLong();
        log.setBackgroundFlush(true);
        log.notifyAfterNextSync(() -> notifiedOffset.set(log.getDurableEndOffset()));
        log.appendAsLeader(createBatch(0, 1, 3, 10), 1);
        assertThat(log.getDurableEndOffset()).isZero();
        log.flush(false);
        stateThread.runUntil(() -> notifiedOffset.get() == 3);
        try (SegmentedRaftLog restarted =
                SegmentedRaftLog.open(TestDirectory.copyFiles(directory, copy), stateThread)) {
            assertThat(restarted.endOffset().offset()).isEqualTo(3);
        }
    }

    @Test
    void readReturnsAboutOneMebibyteButAtLeastOneBatch() {
        appendAndFlush(log, 1, 3 << 20);
        appendAndFlush(log, 5, 400 << 10);
        assertThat(log.read(0, Isolation.UNCOMMITTED, 1).records).isEqualTo(createBatch(0, 1, 1, 3 << 20));
        assertThat(log.read(1, Isolation.UNCOMMITTED, Integer.MAX_VALUE).records.batches())
                .hasSize(2);
        assertThatThrownBy(() -> log.read(7, Isolation.UNCOMMITTED, 1)).isInstanceOf(OffsetOutOfRangeException.class);
    }

    @Test
    void followerAppendsOnlyCompleteBatchesUpToItsEpoch() {
        ByteBuffer bytes = ByteBuffer.allocate(1000)
                .put(createBatch(0, 1, 1, 10).buffer())
                .put(createBatch(1, 3, 1, 10).buffer())
                .put(createBatch(2, 3, 1, 10).buffer().limit(30))
                .flip();
        assertThat(log.appendAsFollower(MemoryRecords.readableRecords(bytes), 2).lastOffset())
                .isZero();
        bytes.position(createBatch(0, 1, 1, 10).sizeInBytes());
        assertThat(log.appendAsFollower(MemoryRecords.readableRecords(bytes.slice()), 3)
                        .lastOffset())
                .isOne();
    }

    @Test
    void followerRefusesADamagedBatchAndAGap() {
        MemoryRecords damaged = createBatch(0, 1, 1, 100);
        damaged.buffer().putLong(100, 0);
        assertThatThrownBy(() -> log.appendAsFollower(damaged, 1)).isInstanceOf(CorruptRecordException.class);
        assertThatThrownBy(() -> log.appendAsFollower(createBatch(1, 1, 1, 10), 1))
                .isInstanceOf(InvalidRecordException.class);
        assertThat(log.endOffset().offset()).isZero();
    }

    @Test
    void newLeaderEpochStartsAtTheEndOfTheLog() {
        appendAndFlush(log, 2, 10);
        log.initializeLeaderEpoch(5);
        assertThat(log.lastFetchedEpoch()).isEqualTo(5);
        assertThat(log.endOffsetForEpoch(4)).isEqualTo(new OffsetAndEpoch(2, 1));
        assertThat(log.endOffsetForEpoch(5)).isEqualTo(new OffsetAndEpoch(2, 5));
        log.truncateTo(2);
        assertThat(log.lastFetchedEpoch()).isOne();
    }

    @Test
    void refusesInvalidSnapshotsAndTruncationOfCommittedBatches() {
        log.appendAsLeader(createBatch(0, 1, 2, 10), 1);
        appendAndFlush(log, 1, 10);
        log.updateHighWatermark(new LogOffsetMetadata(2));
        assertThatIllegalArgumentException().isThrownBy(() -> log.truncateTo(1));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> log.createNewSnapshot(new OffsetAndEpoch(3, 1)))
                .withMessageContaining("highWatermark");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> log.createNewSnapshot(new OffsetAndEpoch(2, 2)))
                .withMessageContaining("not in the log");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> log.createNewSnapshot(new OffsetAndEpoch(1, 1)))
                .withMessageContaining("batch boundary");
    }

    @Test
    void recyclingBoundsTheDiskUsageAndRevivesNoBatch() throws IOException {
        for (int round = 1; round <= 30; round++) {
            appendAndFlush(log, 10, 25_000);
            OffsetAndEpoch snapshotId = new OffsetAndEpoch(10L * round - 2, 1);
            log.updateHighWatermark(log.endOffset());
            freezeSnapshot(log.createNewSnapshot(snapshotId).orElseThrow());
            log.deleteBeforeSnapshot(snapshotId);
        }
        log.close();
        assertThat(TestDirectory.listFiles(directory, Segment.SUFFIX)).hasSizeLessThan(8);
        openLog();
        assertThat(readAllBatches(log))
                .containsExactly(
                        createBatch(298, 1, 1, 25_000).buffer(),
                        createBatch(299, 1, 1, 25_000).buffer());
    }

    @Test
    void damageFoundByAReadStopsTheLog() throws IOException {
        appendAndFlush(log, 2, 10);
        TestDirectory.flipBit(TestDirectory.listFiles(directory, Segment.SUFFIX).getFirst(), 50);
        assertThatThrownBy(() -> readAllBatches(log)).isInstanceOf(CorruptDataException.class);
        assertThatThrownBy(log::endOffset).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void failedAllocationIsThrownOnTheStateThreadAndNeverAcknowledged() throws IOException {
        // A directory with the name of the next segment fails its creation, as a full disk would.
        Files.createDirectory(Segment.create(directory, SEGMENT_BYTES, 0).file());
        AtomicLong notificationCount = new AtomicLong();
        log.setBackgroundFlush(true);
        log.notifyAfterNextSync(notificationCount::incrementAndGet);
        log.appendAsLeader(createBatch(0, 1, 1, SEGMENT_BYTES), 1);
        log.flush(false);
        assertThatThrownBy(() -> stateThread.runUntil(() -> false)).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(log::getDurableEndOffset).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> log.flush(true)).isInstanceOf(UncheckedIOException.class);
        assertThat(notificationCount).hasValue(0);
    }
}
