package io.bwbroker.node.backup;

import com.google.common.base.Preconditions;
import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.bwbroker.core.config.ConfigEditor;
import io.bwbroker.core.config.ConfigValidator;
import io.bwbroker.core.config.DescriptorSerials;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.recovery.RecoveryManager;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Secret;
import io.bwbroker.proto.StateHeader;
import io.bwbroker.raft.replica.OfflineReplica;
import io.bwbroker.raft.storage.LogPosition;
import io.bwbroker.raft.storage.ReplicaStore;
import io.bwbroker.raft.storage.StoreSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A backup file that has been verified and loaded into a scratch store, from which nodes are restored. */
public final class Backup implements AutoCloseable {

    private final BackupHeader header;
    private final ScratchStore scratch;
    private final DomainState state;

    private Backup(BackupHeader header, ScratchStore scratch, DomainState state) {
        this.header = header;
        this.scratch = scratch;
        this.state = state;
    }

    /**
     * Checks the checksums, loads the state, and checks that no record is missing.
     *
     * @throws IOException that names {@code file} and the cause, if it is unreadable or invalid
     */
    public static Backup open(Path file) throws IOException {
        // The first pass rejects a damaged file before any of it is stored.
        BackupReader.readChunks(file, _ -> {});
        ScratchStore scratch = new ScratchStore();
        try {
            ReplicaStore.Import storeImport = scratch.getStore().beginImport();
            BackupHeader header = BackupReader.readChunks(
                    file, chunk -> storeImport.addChunk(chunk).join());
            storeImport.install(LogPosition.START).join();
            DomainState state = DomainState.loadWithoutCalendars(header.domain(), scratch.getStore());
            Preconditions.checkState(state.isBootstrapped(), "it has no configuration");
            ConfigValidator.validate(header.domain(), state.getConfig().getMessage());
            checkRecordCounts(scratch.getStore(), state.getHeader());
            return new Backup(header, scratch, state);
        } catch (IOException | RuntimeException failure) {
            scratch.close();
            throw BackupReader.createError(
                    file, String.valueOf(Throwables.getRootCause(failure).getMessage()), failure);
        }
    }

    public BackupHeader getHeader() {
        return header;
    }

    public DomainState getState() {
        return state;
    }

    /**
     * Changes the configuration that {@link #restoreNode} writes, and records that in the domain's list of changes.
     *
     * @throws io.bwbroker.core.api.InvalidInputException if the result would be invalid
     */
    public void changeConfig(ConfigChange change, Instant time) {
        ConfigValidator.validate(
                header.domain(),
                ConfigEditor.applyChange(header.domain(), state.getConfig().getMessage(), change));
        ConfigChangeEntry.Builder entry = ConfigChangeEntry.newBuilder()
                .setSeq(state.getHeader().getConfigChangeCount() + 1)
                .setActor(RecoveryManager.RESTORE_ACTOR)
                .setChange(DescriptorSerials.assignSerial(change, time.toEpochMilli()))
                .setTimeMs(time.toEpochMilli());
        applyRecord(LogRecord.newBuilder().setConfigChange(entry));
    }

    public void readHistory(Consumer<History> reader) {
        try (StoreSnapshot snapshot = scratch.getStore().openSnapshot()) {
            reader.accept(new History(snapshot));
        }
    }

    /** Makes the restored domain recover from its neighbours before it admits anything. */
    public void suspendAdmission(boolean awaitsOperator) {
        applyRecord(RecoveryManager.createRestoreRecord(awaitsOperator));
    }

    /**
     * Adds those of {@code secrets} that the backup lacks, and returns whether there was one. It must follow {@link #suspendAdmission}, so that the
     * recovery accepts the backup's secret too.
     */
    public boolean addSecrets(List<Secret> secrets, Instant time) {
        List<LogRecord.Builder> records = RecoveryManager.createSecretRecords(state, secrets, time.toEpochMilli());
        records.forEach(this::applyRecord);
        return !records.isEmpty();
    }

    private void applyRecord(LogRecord.Builder record) {
        state.applyDurableEntry(DomainState.serializeEntry(record));
        scratch.getStore().markApplied(LogPosition.START);
    }

    /** Fills {@code dataDirectory}, which has no state. Every node of the domain must get the same {@code position}. */
    public void restoreNode(Path dataDirectory, LogPosition position) throws IOException {
        try (OfflineReplica replica = new OfflineReplica(dataDirectory)) {
            copyStore(scratch.getStore(), replica.getStore(), position);
            replica.startLogAfterStore();
        }
    }

    @Override
    public void close() throws IOException {
        scratch.close();
    }

    static void copyStore(ReplicaStore source, ReplicaStore target, LogPosition position) {
        ReplicaStore.Import storeImport = target.beginImport();
        try (StoreSnapshot snapshot = source.openSnapshot()) {
            ByteString key = ByteString.EMPTY;
            while (key != null) {
                StoreSnapshot.Chunk chunk = snapshot.readChunk(key, 1 << 20);
                storeImport.addChunk(chunk.data()).join();
                key = chunk.nextKey();
            }
        }
        storeImport.install(position).join();
    }

    private static void checkRecordCounts(ReplicaStore store, StateHeader counts) {
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            History history = new History(snapshot);
            checkRecordCount(
                    "decisions", counter -> history.scanDecisions(0, counter::test), counts.getDecisionCount());
            checkRecordCount("charges", counter -> history.scanCharges(0, counter::test), counts.getChargeCount());
            checkRecordCount("credits", counter -> history.scanCredits(0, counter::test), counts.getCreditCount());
            checkRecordCount(
                    "adjustments", counter -> history.scanAdjustments(0, counter::test), counts.getAdjustmentCount());
            checkRecordCount(
                    "configuration changes",
                    counter -> history.scanConfigChanges(0, counter::test),
                    counts.getConfigChangeCount());
        }
    }

    private static void checkRecordCount(String kind, Consumer<Predicate<Object>> scan, long expectedCount) {
        long[] count = {0};
        scan.accept(_ -> {
            count[0]++;
            return true;
        });
        Preconditions.checkState(count[0] == expectedCount, "it has %s %s, expected %s", count[0], kind, expectedCount);
    }
}
