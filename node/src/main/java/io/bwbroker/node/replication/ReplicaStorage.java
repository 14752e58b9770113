package io.bwbroker.node.replication;

import io.bwbroker.node.storage.MetadataStore;
import io.bwbroker.node.storage.ReplicaStore;

/** The durable state of a replica. Whoever opened the parts closes them, after the replica. */
public record ReplicaStorage(DurableRaftLog log, ReplicaStore store, MetadataStore metadata, DiskSeal seal) {}
