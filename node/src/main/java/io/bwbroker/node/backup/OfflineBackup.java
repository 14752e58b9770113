package io.bwbroker.node.backup;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Preconditions;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.node.json.Json;
import io.bwbroker.raft.replica.OfflineReplica;
import io.bwbroker.raft.replica.ReplicaDirectory;
import io.bwbroker.raft.storage.ReplicaStore;
import io.bwbroker.raft.storage.StoreSnapshot;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;

/** Makes a backup from the data directory of one stopped node, for a domain that can no longer elect a leader. */
public final class OfflineBackup {
    private OfflineBackup() {}

    /**
     * Writes the node's store and its whole log to {@code output}. The node's state stays as it is.
     *
     * @throws IllegalStateException if the node runs or its state is incomplete
     */
    public static void writeBackup(String domainId, Path dataDirectory, OutputStream output) throws IOException {
        Preconditions.checkState(ReplicaDirectory.hasState(dataDirectory), "data directory %s is empty", dataDirectory);
        // Opening a directory converts the formats of an earlier release, which could then no longer start on it.
        Path copy = Files.createTempDirectory("bwbroker-data-");
        try {
            ReplicaDirectory.copyState(dataDirectory, copy);
            writeBackupOfCopy(domainId, dataDirectory, copy, output);
        } finally {
            MoreFiles.deleteRecursively(copy, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static void writeBackupOfCopy(String domainId, Path dataDirectory, Path copy, OutputStream output)
            throws IOException {
        try (OfflineReplica replica = new OfflineReplica(copy);
                ScratchStore scratch = new ScratchStore()) {
            Preconditions.checkState(
                    replica.isComplete(),
                    "data directory %s is incomplete, because its node was recovering",
                    dataDirectory);
            ReplicaStore store = scratch.getStore();
            Backup.copyStore(replica.getStore(), store, replica.getStore().getAppliedPosition());
            DomainState state = new DomainState(domainId, store, _ -> {});
            replica.replayLog(store, state::applyDurableEntry);
            Preconditions.checkState(state.isBootstrapped(), "data directory %s has never been used", dataDirectory);
            try (StoreSnapshot snapshot = store.openSnapshot()) {
                JsonGenerator json = Json.createGenerator(output);
                new BackupWriter(snapshot, domainId, Instant.now().getEpochSecond()).writeChunk(json, () -> false);
                json.flush();
            }
        }
    }
}
