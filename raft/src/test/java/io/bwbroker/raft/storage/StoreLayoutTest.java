package io.bwbroker.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.proto.Attempt;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** High-water marks, the files of blocks, and the migrations from format versions 1 and 2. */
class StoreLayoutTest {
    private static final int ROW_COUNT = 5000;
    private static final int LARGE_VALUE_BYTES = 64 << 10;
    private static final LogPosition POSITION = new LogPosition(7, 2);

    private final TestStateThread stateThread = new TestStateThread();

    @TempDir
    Path directory;

    private RocksStore openStore() {
        return RocksStore.open(directory, stateThread);
    }

    private Database openDatabase() {
        return new Database(directory.resolve("rows-1"), false, _ -> {});
    }

    private static ByteString createAttempt(String origin, long sequence) {
        return Attempt.newBuilder()
                .setTerm(3)
                .setSequence(sequence)
                .addDomains(origin)
                .addDomains("last")
                .build()
                .toByteString();
    }

    private static ByteString createKey(String origin, long sequence) {
        return Table.ATTEMPT_RECORD.createKey(createAttempt(origin, sequence));
    }

    private static StringValue createValue(long sequence) {
        return StringValue.of("segment-" + sequence);
    }

    private void appendAttemptRecords(String origin, IntStream sequences) {
        try (RocksStore store = openStore()) {
            sequences.forEach(sequence -> store.putFinal(createKey(origin, sequence), createValue(sequence)));
            store.markApplied(POSITION);
        }
    }

    private static List<StringValue> listValues(KeyValueView view, Table table) {
        List<StringValue> values = new ArrayList<>();
        view.scan(table.getFirstKey(), table.getEndKey(), StringValue.parser(), values::add);
        return values;
    }

    private static void assertHasAllAttemptRecords(RocksStore store) {
        assertThat(store.getAppliedPosition()).isEqualTo(POSITION);
        assertThat(listValues(store, Table.LEGACY_ATTEMPT_RECORD)).isEmpty();
        assertThat(listValues(store, Table.ATTEMPT_RECORD))
                .isEqualTo(IntStream.range(0, ROW_COUNT)
                        .mapToObj(StoreLayoutTest::createValue)
                        .toList());
        for (int sequence = 0; sequence < ROW_COUNT; sequence += 7) {
            assertThat(store.get(createKey("north", sequence), StringValue.parser()))
                    .isEqualTo(createValue(sequence));
        }
    }

    @Test
    void everyNewAttemptIsResidentAfterARestart() {
        appendAttemptRecords("north", IntStream.range(0, ROW_COUNT));
        appendAttemptRecords("south", IntStream.range(0, 2 * ROW_COUNT));
        try (RocksStore store = openStore()) {
            for (int sequence = ROW_COUNT; sequence < 2 * ROW_COUNT; sequence++) {
                assertThat(store.isResident(createKey("north", sequence))).isTrue();
                assertThat(store.isResident(createKey("other", sequence))).isTrue();
            }
            assertThat(store.isResident(createKey("south", ROW_COUNT))).isFalse();
        }
    }

    @Test
    void attemptFarAheadOfItsOriginHidesNoOtherAttempt() {
        appendAttemptRecords("north", IntStream.of(0, Integer.MAX_VALUE));
        appendAttemptRecords("north", IntStream.range(1, ROW_COUNT));
        try (RocksStore store = openStore()) {
            assertThat(store.get(createKey("north", ROW_COUNT), StringValue.parser()))
                    .isNull();
            store.delete(createKey("north", Integer.MAX_VALUE));
            store.markApplied(POSITION);
        }
        try (RocksStore store = openStore()) {
            assertHasAllAttemptRecords(store);
        }
    }

    @Test
    void originsBeyondTheLimitOfMarksAreComplete() {
        int originCount = HighWaterMarks.MAX_ORIGIN_COUNT + 10;
        for (int firstSequence : new int[] {0, 2}) {
            try (RocksStore store = openStore()) {
                for (int index = 0; index < 2 * originCount; index++) {
                    store.putFinal(createKey("d" + index / 2, firstSequence + index % 2), createValue(index));
                }
                store.markApplied(POSITION);
            }
        }
        try (RocksStore store = openStore()) {
            for (int index = 0; index < originCount; index++) {
                assertThat(store.get(createKey("d" + index, 3), StringValue.parser()))
                        .isEqualTo(createValue(2L * index + 1));
            }
            assertThat(listValues(store, Table.ATTEMPT_RECORD)).hasSize(4 * originCount);
        }
    }

    private static StringValue createBlock(int number) {
        return StringValue.of(("block-" + number).repeat(LARGE_VALUE_BYTES));
    }

    private List<Long> listBlockFileSizes() throws IOException {
        // Unlike Files.size, File.length does not throw for a file that a compaction has just deleted.
        try (Stream<Path> paths = Files.list(directory.resolve("rows-1"))) {
            return paths.filter(path -> path.toString().endsWith(".sst"))
                    .filter(path -> assertDoesNotThrow(() -> Files.readString(path, StandardCharsets.ISO_8859_1))
                            .contains("nameblocks"))
                    .map(path -> path.toFile().length())
                    .toList();
        }
    }

    private long countOpenFiles() throws IOException {
        long fileCount = 0;
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            for (Path descriptor : descriptors.toList()) {
                fileCount += descriptor.toFile().getCanonicalFile().toPath().startsWith(directory.toRealPath()) ? 1 : 0;
            }
        }
        return fileCount;
    }

    @Test
    void openFilesAreBoundedAndAnIdleStoreMergesThem() throws IOException {
        int blockCount = 65;
        List<StringValue> blocks = IntStream.range(0, blockCount)
                .mapToObj(StoreLayoutTest::createBlock)
                .toList();
        try (RocksStore store = new RocksStore(directory, stateThread, Duration.ofDays(1))) {
            for (int number = 0; number < blockCount; number++) {
                store.insert(Table.BLOCK.createKey(number), blocks.get(number));
                store.markApplied(POSITION);
                stateThread.awaitResult(store.flush());
            }
            assertThat(listValues(store, Table.BLOCK)).isEqualTo(blocks);
            assertThat(countOpenFiles()).isBetween(1L, (long) RocksOptions.MAX_OPEN_FILE_COUNT);
        }
        assertThat(listBlockFileSizes()).hasSizeGreaterThan(RocksOptions.MAX_OPEN_FILE_COUNT);
        try (RocksStore store = new RocksStore(directory, stateThread, Duration.ofMillis(10))) {
            stateThread.runUntil(
                    () -> directory.resolve("rows-1").toFile().list((_, name) -> name.endsWith(".sst")).length <= 12);
            assertThat(listValues(store, Table.BLOCK)).isEqualTo(blocks);
        }
        assertThat(listBlockFileSizes()).hasSizeBetween(1, 4);
        assertThat(listBlockFileSizes().stream().mapToLong(Long::longValue).sum())
                .isLessThan(8L * blocks.getLast().getSerializedSize());
    }

    @Test
    void runsOfVersion2AreUnpackedAndAChangedAttemptRecordTakesPrecedence() {
        appendAttemptRecords("north", IntStream.of(7));
        try (Database database = openDatabase()) {
            for (int number = 0; number < ROW_COUNT / 50; number++) {
                List<Row> run = IntStream.range(50 * number, 50 * (number + 1))
                        .mapToObj(sequence -> new Row(
                                createKey("north", sequence).toByteArray(),
                                createValue(sequence == 7 ? -1 : sequence).toByteArray()))
                        .toList();
                byte[] runKey = Longs.toByteArray(number + 1L);
                database.writeRows(
                        List.of(
                                new Row(runKey, Row.encodeRows(0, run)),
                                new Row(
                                        Bytes.concat(
                                                new byte[] {StoreMigration.RUN_INDEX_PREFIX},
                                                run.getLast().key()),
                                        Bytes.concat(runKey, run.getFirst().key()))),
                        POSITION);
            }
            database.flush();
        }
        for (int start = 0; start < 2; start++) {
            try (RocksStore store = openStore();
                    StoreSnapshot snapshot = store.openSnapshot()) {
                assertHasAllAttemptRecords(store);
                assertThat(ChunkCodec.decodeRows(snapshot.readChunk(ByteString.EMPTY, Integer.MAX_VALUE)
                                .data()))
                        .hasSize(ROW_COUNT);
            }
        }
    }

    private static List<Row> createLegacyRows() {
        return IntStream.range(0, ROW_COUNT)
                .mapToObj(sequence -> new Row(
                        Table.LEGACY_ATTEMPT_RECORD
                                .createKey(createAttempt("north", sequence))
                                .toByteArray(),
                        createValue(sequence).toByteArray()))
                .sorted(Row.KEY_ORDER)
                .toList();
    }

    /** {@code copiedRowCount} attempt records have both keys, as after a crash during the migration. */
    @ParameterizedTest
    @ValueSource(ints = {0, ROW_COUNT / 2})
    void directoryOfVersion1IsMigrated(int copiedRowCount) throws RocksDBException {
        try (FileMetadataStore metadata = FileMetadataStore.open(directory);
                RocksDB rocks = RocksDB.open(directory.resolve("rows-1").toString());
                FlushOptions options = new FlushOptions()) {
            metadata.write("version", Ints.toByteArray(copiedRowCount == 0 ? 1 : 2));
            metadata.write("current", ByteString.copyFromUtf8("rows-1").toByteArray());
            for (Row row : createLegacyRows()) {
                rocks.put(row.key(), row.value());
            }
            for (int sequence = 0; sequence < copiedRowCount; sequence++) {
                rocks.put(
                        createKey("north", sequence).toByteArray(),
                        createValue(sequence).toByteArray());
            }
            rocks.put(
                    new byte[] {(byte) 0xF0, 'p'},
                    ByteBuffer.allocate(12)
                            .putLong(POSITION.offset())
                            .putInt(POSITION.term())
                            .array());
            rocks.flush(options);
        }
        for (int start = 0; start < 2; start++) {
            try (RocksStore store = openStore()) {
                assertHasAllAttemptRecords(store);
            }
        }
        try (FileMetadataStore metadata = FileMetadataStore.open(directory)) {
            assertThat(metadata.read("version")).isEqualTo(Ints.toByteArray(DomainState.FORMAT_VERSION));
        }
    }

    private static ByteString encodeChunk(int formatVersion, List<Row> rows) {
        byte[] chunk = ByteBuffer.wrap(Row.encodeRows(8, rows))
                .putInt(4, formatVersion)
                .array();
        CRC32C checksum = new CRC32C();
        checksum.update(chunk, 4, chunk.length - 4);
        return ByteString.copyFrom(
                ByteBuffer.wrap(chunk).putInt((int) checksum.getValue()).array());
    }

    @Test
    void chunkOfVersion1IsMigrated() {
        try (RocksStore store = openStore()) {
            ReplicaStore.Import replacement = store.beginImport();
            stateThread.awaitResult(replacement.addChunk(encodeChunk(1, createLegacyRows())));
            stateThread.awaitResult(replacement.install(POSITION));
            assertHasAllAttemptRecords(store);
        }
    }

    @Test
    void chunkOfALaterVersionIsRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ChunkCodec.decodeRows(encodeChunk(DomainState.FORMAT_VERSION + 1, List.of())))
                .withMessageContaining("formatVersion=" + (DomainState.FORMAT_VERSION + 1));
    }
}
