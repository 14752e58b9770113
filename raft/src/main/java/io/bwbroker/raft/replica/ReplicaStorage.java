package io.bwbroker.raft.replica;

import io.bwbroker.raft.log.DurableRaftLog;
import io.bwbroker.raft.storage.MetadataStore;
import io.bwbroker.raft.storage.ReplicaStore;

/** The durable state of a replica. Whoever opened the parts closes them, after the replica. */
public record ReplicaStorage(
        DurableRaftLog log, ReplicaStore store, MetadataStore metadata, RollbackEvidence rollbackEvidence) {}
