package io.bwbroker.node.backup;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.json.Json;
import io.bwbroker.raft.replica.OfflineReplica;
import io.bwbroker.raft.replica.ReplicaDirectory;
import io.bwbroker.raft.storage.ReplicaStore;
import io.bwbroker.raft.storage.StoreSnapshot;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/** Makes a backup from the data directory of one stopped node, for a domain that can no longer elect a leader. */
public final class OfflineBackup {
    private OfflineBackup() {}

    /**
     * Writes the node's store and its committed log to {@code output}. The node's state stays as it is.
     *
     * @param nodes all nodes of the domain
     * @return the number of later entries, which are omitted because another leader may have decided their requests differently
     * @throws IllegalStateException if the node runs or its state is incomplete
     */
    public static long writeBackup(List<NodeConfig> nodes, Path dataDirectory, OutputStream output) throws IOException {
        Preconditions.checkState(ReplicaDirectory.hasState(dataDirectory), "data directory %s is empty", dataDirectory);
        // Opening a directory converts the formats of an earlier release, which could then no longer start on it.
        try (TemporaryDirectory copy = new TemporaryDirectory()) {
            ReplicaDirectory.copyState(dataDirectory, copy.getPath());
            return writeBackupOfCopy(nodes, dataDirectory, copy.getPath(), output);
        }
    }

    private static long writeBackupOfCopy(List<NodeConfig> nodes, Path dataDirectory, Path copy, OutputStream output)
            throws IOException {
        String domainId = nodes.getFirst().domain();
        try (OfflineReplica replica = new OfflineReplica(copy);
                ScratchStore scratch = new ScratchStore()) {
            Preconditions.checkState(
                    replica.isComplete(),
                    "data directory %s is incomplete, because its node was recovering",
                    dataDirectory);
            ReplicaStore store = scratch.getStore();
            Backup.copyStore(replica.getStore(), store, replica.getStore().getAppliedPosition());
            DomainState state = DomainState.loadWithoutCalendars(domainId, store);
            long committedOffset = replica.readCommittedOffset(Lists.transform(nodes, NodeConfig::resolveProgressFile));
            replica.replayLog(store, committedOffset, state::applyDurableEntry);
            // A single node commits whatever it has written. Without a neighbour, no copy of another outcome survives.
            if (nodes.size() == 1
                    || !state.isBootstrapped()
                    || state.getConfig().getTopology().getNeighbours(domainId).isEmpty()) {
                replica.replayLog(store, replica.getEndOffset(), state::applyDurableEntry);
            }
            Preconditions.checkState(state.isBootstrapped(), "data directory %s has never been used", dataDirectory);
            try (StoreSnapshot snapshot = store.openSnapshot()) {
                JsonGenerator json = Json.createGenerator(output);
                new BackupWriter(snapshot, domainId, Instant.now().getEpochSecond()).writeChunk(json, () -> false);
                json.flush();
            }
            return replica.getEndOffset() - store.getAppliedPosition().offset();
        }
    }
}
