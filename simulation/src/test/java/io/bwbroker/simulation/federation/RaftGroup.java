package io.bwbroker.simulation.federation;

import io.bwbroker.raft.replica.Replica;
import io.bwbroker.raft.replica.ReplicaOptions;
import io.bwbroker.simulation.replication.SimulatedDisk;
import io.bwbroker.simulation.replication.SimulatedGroup;
import io.bwbroker.simulation.replication.SimulatedProcess;
import java.util.Properties;
import java.util.stream.IntStream;

/** Replication by the production Raft replica and the Raft library, on simulated disks and sockets. */
public final class RaftGroup implements ReplicationGroup {
    private final SimulatedDomain domain;
    private final Scheduler scheduler;
    private final SimulatedGroup<SimulatedNode> group;
    private final SimulatedDisk[] backups;
    private int wipedIndex = -1;

    public RaftGroup(SimulatedDomain domain) {
        this.domain = domain;
        this.scheduler = domain.getFederation().getScheduler();
        Properties properties = new Properties();
        // Frequent checkpoints make lagging nodes catch up from a copy of the store.
        properties.setProperty(
                "bwbroker.checkpointIntervalEntries",
                Integer.toString(scheduler.getRandom().nextInt(10, 100)));
        this.group = new SimulatedGroup<>(
                domain.getNodeCount(),
                new io.bwbroker.simulation.replication.Scheduler() {
                    @Override
                    public long getNowNanos() {
                        return scheduler.getTimeUs() * 1000;
                    }

                    @Override
                    public void scheduleTask(long delayNanos, Runnable task) {
                        scheduler.schedule(Math.ceilDiv(delayNanos, 1000), task);
                    }
                },
                scheduler.getRandom().nextLong(),
                ReplicaOptions.fromProperties(properties),
                this::createNode);
        backups = IntStream.range(0, domain.getNodeCount())
                .mapToObj(group::copyDisk)
                .toArray(SimulatedDisk[]::new);
    }

    private SimulatedNode createNode(SimulatedProcess process) {
        SimulatedNode node = domain.startNode(process.getIndex(), process.getStore());
        process.setTimerHook(() -> {
            node.armTimer();
            return Long.MAX_VALUE;
        });
        return node;
    }

    @Override
    public void start() {
        long diskLatencyMs = Math.max(1, domain.getFederation().getConditions().replicationRoundUs() / 2000);
        for (int i = 0; i < domain.getNodeCount(); i++) {
            group.setDiskLatency(i, diskLatencyMs);
        }
        group.startAll();
    }

    @Override
    public void poll(SimulatedNode node) {
        group.getProcess(node.getIndex()).execute(() -> {});
    }

    @Override
    public void crash(int nodeIndex) {
        if (scheduler.drawBoolean(0.5)) {
            group.cutPower(nodeIndex);
        } else {
            group.crashMember(nodeIndex);
        }
        domain.stopNode(nodeIndex);
    }

    /** Replaces the disk of a stopped node with a current copy, which the node cannot tell from an old one. */
    public void moveDisk(int nodeIndex) {
        group.restoreDisk(nodeIndex, group.copyDisk(nodeIndex));
    }

    /** Loses one disk at a time. An old disk is a copy from the previous start of the node. */
    @Override
    public void restart(int nodeIndex, Disk disk) {
        boolean otherIsRecovering = wipedIndex >= 0
                && wipedIndex != nodeIndex
                && group.getStatus(wipedIndex).role() == Replica.Role.RECOVERING;
        if (disk != Disk.INTACT && domain.getNodeCount() >= 3 && !otherIsRecovering) {
            wipedIndex = nodeIndex;
            if (disk == Disk.EMPTY) {
                group.wipeDisk(nodeIndex);
            } else {
                group.restoreDisk(nodeIndex, backups[nodeIndex]);
            }
        }
        backups[nodeIndex] = group.copyDisk(nodeIndex);
        group.startMember(nodeIndex);
    }

    @Override
    public void onReachabilityChanged(int nodeIndex) {
        SimulatedNode node = domain.getNode(nodeIndex);
        if (node != null && node.isPaused()) {
            group.pauseMember(nodeIndex);
        } else if (node != null) {
            group.resumeMember(nodeIndex);
        }
        group.healPartitions();
        for (int i = 0; i < domain.getNodeCount(); i++) {
            if (domain.isIsolated(i)) {
                group.isolateMember(i);
            }
        }
    }
}
