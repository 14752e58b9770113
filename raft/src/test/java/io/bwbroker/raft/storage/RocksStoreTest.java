package io.bwbroker.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.state.DomainState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RocksStoreTest {
    private static final int ROW_COUNT = 5000;

    private final TestStateThread stateThread = new TestStateThread();

    @TempDir
    Path directory;

    private RocksStore openStore() {
        return RocksStore.open(directory, stateThread);
    }

    private static void writeRows(RocksStore store, int fromSeq, int toSeq) {
        for (int seq = fromSeq; seq < toSeq; seq++) {
            store.insert(Table.CHARGE.createKey(seq), StringValue.of("charge-" + seq));
            store.markApplied(new LogPosition(seq + 1, 1));
        }
    }

    private void createStore() {
        try (RocksStore store = openStore()) {
            writeRows(store, 0, ROW_COUNT);
        }
    }

    private static int countRows(KeyValueView view) {
        AtomicInteger rowCount = new AtomicInteger();
        view.scan(
                Table.CHARGE.getFirstKey(),
                Table.CHARGE.getEndKey(),
                StringValue.parser(),
                value -> value.getValue().equals("charge-" + rowCount.getAndIncrement()));
        return rowCount.get();
    }

    @Test
    void reopensAfterAKillAtAMarkNoEarlierThanTheFlush(@TempDir Path copy) throws IOException {
        try (RocksStore store = openStore()) {
            writeRows(store, 0, ROW_COUNT);
            stateThread.awaitResult(store.flush());
            writeRows(store, ROW_COUNT, 2 * ROW_COUNT);
            TestDirectory.copyFiles(directory, copy);
        }
        try (RocksStore store = RocksStore.open(copy, stateThread)) {
            assertThat(store.getAppliedPosition().offset())
                    .isGreaterThanOrEqualTo(ROW_COUNT)
                    .isEqualTo(countRows(store));
        }
    }

    @Test
    void rowsOfSeveralTablesShareABatch() {
        List<Table> tables = List.of(Table.CHARGE, Table.BLOCK, Table.ATTEMPT_RECORD);
        try (RocksStore store = openStore()) {
            tables.forEach(table -> store.insert(table.createKey(1), StringValue.of(table.name())));
            store.markApplied(new LogPosition(1, 1));
        }
        try (RocksStore store = openStore()) {
            for (Table table : tables) {
                assertThat(store.get(table.createKey(1), StringValue.parser())).isEqualTo(StringValue.of(table.name()));
            }
        }
    }

    @Test
    void failedQueryStopsTheStore() {
        try (RocksStore store = openStore()) {
            store.readInBackground(
                    _ -> {
                        throw new IllegalArgumentException("injected failure");
                    },
                    _ -> {});
            assertThatThrownBy(() -> stateThread.runUntil(() -> false)).hasMessage("injected failure");
            assertThatThrownBy(store::getAppliedPosition).hasMessage("injected failure");
        }
    }

    @Test
    void deferredWritesPrecedeASnapshotAndAClose() {
        try (RocksStore store = openStore()) {
            store.deferWrites(() -> store.put(Table.CHARGE.createKey(0), StringValue.of("charge-0")));
            store.markApplied(new LogPosition(1, 1));
            assertThat(countRows(store)).isOne();
            store.deferWrites(() -> store.put(Table.CHARGE.createKey(1), StringValue.of("charge-1")));
            store.markApplied(new LogPosition(2, 1));
        }
        try (RocksStore store = openStore()) {
            assertThat(countRows(store)).isEqualTo(2);
        }
    }

    @Test
    void flushDuringAnEntryWaitsForItsMark() {
        try (RocksStore store = openStore()) {
            store.put(Table.CHARGE.createKey(0), StringValue.of("charge-0"));
            CompletableFuture<LogPosition> flush = store.flush();
            store.markApplied(new LogPosition(7, 2));
            assertThat(stateThread.awaitResult(flush)).isEqualTo(new LogPosition(7, 2));
        }
    }

    @Test
    void newKeysAreResidentAndOldKeysBecomeResidentByPrefetch() {
        createStore();
        try (RocksStore store = openStore()) {
            assertThat(IntStream.range(0, 1000).filter(seq -> store.isResident(Table.DECISION.createKey(seq))))
                    .hasSizeGreaterThan(970);
            ByteString key = Table.CHARGE.createKey(42);
            assertThat(countRows(store)).isEqualTo(ROW_COUNT);
            assertThat(store.isResident(key)).isFalse();
            CompletableFuture<Boolean> resident = new CompletableFuture<>();
            store.prefetch(key, () -> resident.complete(store.isResident(key)));
            assertThat(stateThread.awaitResult(resident)).isTrue();
            assertThat(store.get(key, StringValue.parser())).isEqualTo(StringValue.of("charge-42"));
        }
    }

    @Test
    void interruptedImportLeavesTheOldContent(@TempDir Path copy) throws IOException {
        createStore();
        try (RocksStore store = openStore()) {
            stateThread.awaitResult(store.beginImport().addChunk(ChunkCodec.encodeRows(List.of())));
            TestDirectory.copyFiles(directory, copy);
        }
        try (RocksStore store = RocksStore.open(copy, stateThread)) {
            assertThat(countRows(store)).isEqualTo(ROW_COUNT);
            assertThat(TestDirectory.listFiles(copy, "CURRENT")).hasSize(1);
        }
    }

    @Test
    void importWithAnInvalidChunkCannotBeInstalled() {
        createStore();
        try (RocksStore store = openStore()) {
            ReplicaStore.Import replacement = store.beginImport();
            assertThatThrownBy(() -> stateThread.awaitResult(replacement.addChunk(ByteString.copyFromUtf8("invalid"))))
                    .hasMessageContaining("checksum mismatch");
            assertThatThrownBy(() -> stateThread.awaitResult(replacement.install(new LogPosition(9, 9))))
                    .hasMessageContaining("earlier chunk");
            assertThat(countRows(store)).isEqualTo(ROW_COUNT);
        }
    }

    @Test
    void snapshotThatOutlivesItsDatabaseThrows() {
        createStore();
        RocksStore store = openStore();
        StoreSnapshot replaced = store.openSnapshot();
        CompletableFuture<Void> concurrentScans = CompletableFuture.runAsync(() -> {
            while (true) {
                assertThat(countRows(replaced)).isEqualTo(ROW_COUNT);
            }
        });
        stateThread.awaitResult(store.beginImport().install(new LogPosition(9, 9)));
        assertThatThrownBy(() -> stateThread.awaitResult(concurrentScans))
                .hasCauseInstanceOf(Database.ClosedException.class);
        StoreSnapshot current = store.openSnapshot();
        assertThat(countRows(current)).isZero();
        store.close();
        assertThatIllegalStateException().isThrownBy(() -> countRows(current));
        replaced.close();
        current.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", "CURRENT", "metadata"})
    void missingFileFailsTheOpen(String suffix) throws IOException {
        createStore();
        Files.delete(TestDirectory.listFiles(directory, suffix).getFirst());
        assertThatThrownBy(this::openStore).isInstanceOf(CorruptDataException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", "CURRENT", "metadata"})
    void damagedFileFailsTheOpen(String suffix) throws IOException {
        createStore();
        Path file = TestDirectory.listFiles(directory, suffix).getFirst();
        TestDirectory.flipBit(file, Files.size(file) / 3);
        assertThatThrownBy(this::openStore).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void damageFoundLaterStopsTheStoreAndFailsTheNextOpen() throws IOException {
        createStore();
        Path file = TestDirectory.listFiles(directory, ".sst").getFirst();
        try (RocksStore store = openStore();
                StoreSnapshot snapshot = store.openSnapshot()) {
            TestDirectory.flipBit(file, 100);
            assertThatThrownBy(() -> countRows(snapshot)).isInstanceOf(CorruptDataException.class);
            assertThatThrownBy(() -> stateThread.runUntil(() -> false)).isInstanceOf(CorruptDataException.class);
            assertThatThrownBy(() -> store.markApplied(LogPosition.START)).isInstanceOf(CorruptDataException.class);
        }
        TestDirectory.flipBit(file, 100);
        assertThatThrownBy(this::openStore).isInstanceOf(CorruptDataException.class);
    }

    /** A table file ends with its format version, 4 bytes in little-endian order, and a magic number of 8 bytes. */
    @Test
    void tableFileOfALaterFormatIsCorruptionUnlessALaterVersionHasOpenedIt() throws IOException {
        createStore();
        Path tableFile;
        try (Stream<Path> paths = Files.walk(directory)) {
            tableFile = paths.filter(path -> path.toString().endsWith(".sst"))
                    .findFirst()
                    .orElseThrow();
        }
        byte[] content = Files.readAllBytes(tableFile);
        assertThat(content[content.length - 12]).isEqualTo((byte) 7);
        content[content.length - 12] = 99;
        Files.write(tableFile, content);
        assertThatThrownBy(this::openStore).isInstanceOf(CorruptDataException.class);

        Files.writeString(tableFile.resolveSibling("OPTIONS-999999"), "rocksdb_version=99.0.0\n");
        assertThatThrownBy(this::openStore)
                .isInstanceOf(UnsupportedFormatException.class)
                .hasMessageContaining("format_version");
    }

    @Test
    void otherFormatVersionIsNotReportedAsCorruption() {
        createStore();
        try (FileMetadataStore metadata = FileMetadataStore.open(directory)) {
            metadata.write("version", Ints.toByteArray(DomainState.FORMAT_VERSION + 1));
        }
        assertThatThrownBy(this::openStore)
                .isInstanceOf(UnsupportedFormatException.class)
                .hasMessageContaining("formatVersion=" + (DomainState.FORMAT_VERSION + 1));
    }
}
