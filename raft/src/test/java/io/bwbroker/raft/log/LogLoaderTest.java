package io.bwbroker.raft.log;

import static io.bwbroker.raft.log.TestBatches.appendAndFlush;
import static io.bwbroker.raft.log.TestBatches.createBatch;
import static io.bwbroker.raft.log.TestBatches.readAllBatches;
import static io.bwbroker.raft.storage.Sectors.BLOCK_BYTES;
import static io.bwbroker.raft.storage.Sectors.SECTOR_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.bwbroker.raft.storage.CorruptDataException;
import io.bwbroker.raft.storage.Sectors;
import io.bwbroker.raft.storage.TestDirectory;
import io.bwbroker.raft.storage.TestStateThread;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogLoaderTest {
    private static final int SEGMENT_BYTES = 16 * BLOCK_BYTES;
    /** A batch of this size makes a frame of two blocks. */
    private static final int VALUE_BYTES = 6000;

    private static final int FRAME_BYTES = 2 * BLOCK_BYTES;

    private static SegmentedRaftLog openLog(Path directory) {
        return SegmentedRaftLog.open(directory, new TestStateThread(), new LogOptions(SEGMENT_BYTES, SEGMENT_BYTES, 0));
    }

    private static List<Path> createLog(Path directory, int frameCount) throws IOException {
        try (SegmentedRaftLog log = openLog(directory)) {
            appendAndFlush(log, frameCount, VALUE_BYTES);
        }
        return TestDirectory.listFiles(directory, Segment.SUFFIX);
    }

    private static void assertCorrupt(Path directory) {
        assertThatThrownBy(() -> openLog(directory).close()).isInstanceOf(CorruptDataException.class);
    }

    @Property(tries = 40)
    void cutsOffATornLastFrameAndContinues(@ForAll @Size(min = 1) Set<@IntRange(max = 15) Integer> unwrittenSectors)
            throws IOException {
        try (TestDirectory directory = TestDirectory.create()) {
            Path segment = createLog(directory.path(), 3).getFirst();
            for (int sector : unwrittenSectors) {
                TestDirectory.overwriteBytes(
                        segment, 2L * FRAME_BYTES + (long) sector * SECTOR_BYTES, new byte[SECTOR_BYTES]);
            }
            try (SegmentedRaftLog log = openLog(directory.path())) {
                assertThat(log.endOffset().offset()).isEqualTo(2);
                // This frame is shorter than the torn one, whose remains must not be read after it.
                appendAndFlush(log, 1, 10);
            }
            try (SegmentedRaftLog log = openLog(directory.path())) {
                assertThat(readAllBatches(log))
                        .containsExactly(
                                createBatch(0, 1, 1, VALUE_BYTES).buffer(),
                                createBatch(1, 1, 1, VALUE_BYTES).buffer(),
                                createBatch(2, 1, 1, 10).buffer());
            }
        }
    }

    @Property(tries = 60)
    void reportsAFlippedBitInAnyFrameIncludingTheLast(@ForAll @IntRange(max = 3 * FRAME_BYTES - 1) int position)
            throws IOException {
        try (TestDirectory directory = TestDirectory.create()) {
            TestDirectory.flipBit(createLog(directory.path(), 3).getFirst(), position);
            assertCorrupt(directory.path());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {SECTOR_BYTES, FRAME_BYTES})
    void reportsALostWriteBeforeTheLastFrame(int byteCount, @TempDir Path directory) throws IOException {
        TestDirectory.overwriteBytes(createLog(directory, 3).getFirst(), FRAME_BYTES, new byte[byteCount]);
        assertCorrupt(directory);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void reportsAMissingSegment(int segmentIndex, @TempDir Path directory) throws IOException {
        Files.delete(createLog(directory, 17).get(segmentIndex));
        assertCorrupt(directory);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void reportsAShortenedSegment(int segmentIndex, @TempDir Path directory) throws IOException {
        TestDirectory.truncateFile(createLog(directory, 17).get(segmentIndex), SEGMENT_BYTES - 1);
        assertCorrupt(directory);
    }

    @Test
    void reportsAMissingManifest(@TempDir Path directory) throws IOException {
        createLog(directory, 3);
        Files.delete(directory.resolve("metadata"));
        assertCorrupt(directory);
    }

    @Test
    void ignoresBytesBeyondASegmentAndAnUnfinishedSegment(@TempDir Path directory) throws IOException {
        List<Path> segments = createLog(directory, 3);
        Files.writeString(segments.getLast(), "garbage", StandardOpenOption.APPEND);
        long endPosition = (long) segments.size() * SEGMENT_BYTES;
        Files.writeString(Segment.create(directory, endPosition, endPosition).file(), "garbage");
        createLog(directory, 20);
        try (SegmentedRaftLog log = openLog(directory)) {
            assertThat(readAllBatches(log)).hasSize(23);
        }
    }

    @Property(tries = 150)
    void opensOrReportsAMutatedPayloadWithValidChecksums(@ForAll long seed) throws IOException {
        OffsetAndEpoch snapshotId = new OffsetAndEpoch(0, 0);
        byte[] batch = Utils.toArray(createBatch(0, 1, 1, 4).buffer());
        byte[] checkpoint = Checkpoint.EMPTY
                .withSnapshot(new SnapshotMarker(snapshotId, new byte[4]))
                .encode();
        byte[] payload = Bytes.concat(
                Operation.APPEND.encodeHeader(batch.length),
                batch,
                Operation.TRUNCATE.encodeHeader(Long.BYTES),
                Longs.toByteArray(1),
                Operation.CHECKPOINT.encodeHeader(checkpoint.length),
                checkpoint);
        Random random = new Random(seed);
        payload[random.nextInt(payload.length)] = (byte) random.nextInt();
        ByteBuffer frame = ByteBuffer.allocate(BLOCK_BYTES);
        Sectors.encodeFrame(0, payload, 0, frame);
        try (TestDirectory directory = TestDirectory.create()) {
            TestDirectory.overwriteBytes(createLog(directory.path(), 0).getFirst(), 0, frame.array());
            try (SegmentedRaftLog log = openLog(directory.path())) {
                assertThat(log.endOffset().offset()).isGreaterThanOrEqualTo(log.startOffset());
            } catch (CorruptDataException exception) {
                assertThat(exception).hasMessageStartingWith("log ");
            }
        }
    }
}
