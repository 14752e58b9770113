package io.bwbroker.simulation.federation;

import static com.google.common.base.Verify.verify;

import io.bwbroker.core.api.DiskSpace;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.simulation.federation.ReplicationGroup.Disk;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** The machines of one domain, and the faults that strike them. A fault that does not apply to a node is ignored. */
public final class SimulatedDomain {
    private final Federation federation;
    private final String id;
    private final DomainConfig bootstrapConfig;
    private final SimulatedNode[] nodes;
    private final boolean[] isolated;
    private final long[] clockOffsetsMs;
    private long maxClockErrorMs;
    private DiskSpace diskSpace = DiskSpace.SUFFICIENT;
    private final CommittedLog committedLog;
    private final ReplicationGroup group;
    private long maxMajorityTimeMs;

    SimulatedDomain(
            Federation federation,
            String id,
            DomainConfig bootstrapConfig,
            Function<SimulatedDomain, ReplicationGroup> groupFactory) {
        int nodeCount = federation.getSpec().getNodeCount(id);
        this.federation = federation;
        this.id = id;
        this.bootstrapConfig = bootstrapConfig;
        this.nodes = new SimulatedNode[nodeCount];
        this.isolated = new boolean[nodeCount];
        this.clockOffsetsMs = new long[nodeCount];
        this.committedLog = new CommittedLog(writes -> federation.getObserver().onEntryCommitted(this, writes));
        this.group = groupFactory.apply(this);
    }

    /** For the replication group, which then restores the node. */
    SimulatedNode startNode(int nodeIndex, KeyValueStore store) {
        nodes[nodeIndex] = new SimulatedNode(this, nodeIndex, store, bootstrapConfig);
        return nodes[nodeIndex];
    }

    /** For the replication group. */
    void stopNode(int nodeIndex) {
        nodes[nodeIndex].stop();
        nodes[nodeIndex] = null;
        federation.getNetwork().scheduleSessionUpdate();
    }

    public void crash(int nodeIndex) {
        if (nodes[nodeIndex] != null) {
            federation.trace("%s crashes", nodes[nodeIndex]);
            if (nodes[nodeIndex].isPaused()) {
                federation.getFaults().recordChange(false, id);
            }
            federation.getFaults().recordChange(true, id);
            group.crash(nodeIndex);
        }
    }

    public void restart(int nodeIndex, Disk disk) {
        if (nodes[nodeIndex] == null) {
            federation.trace("%s-n%d restarts with disk=%s", id, nodeIndex, disk);
            federation.getFaults().recordChange(false, id);
            group.restart(nodeIndex, disk);
        }
    }

    public void setPaused(int nodeIndex, boolean paused) {
        if (nodes[nodeIndex] != null && nodes[nodeIndex].isPaused() != paused) {
            federation.trace("%s paused=%s", nodes[nodeIndex], paused);
            federation.getFaults().recordChange(paused, id);
            nodes[nodeIndex].setPaused(paused);
            group.onReachabilityChanged(nodeIndex);
            federation.getNetwork().scheduleSessionUpdate();
        }
    }

    /** An isolated node is cut off from its group, but still reaches clients and neighbours. */
    public void setIsolated(int nodeIndex, boolean newIsolated) {
        if (isolated[nodeIndex] != newIsolated) {
            federation.trace("%s-n%d isolated=%s", id, nodeIndex, newIsolated);
            federation.getFaults().recordChange(newIsolated, id);
            isolated[nodeIndex] = newIsolated;
            group.onReachabilityChanged(nodeIndex);
        }
    }

    public void setClockOffsetMs(int nodeIndex, long offsetMs) {
        federation.trace("%s-n%d clockOffsetMs=%d", id, nodeIndex, offsetMs);
        maxMajorityTimeMs = getMaxMajorityTimeMs();
        clockOffsetsMs[nodeIndex] = offsetMs;
        maxClockErrorMs = Math.max(maxClockErrorMs, Math.abs(offsetMs));
    }

    public DiskSpace getDiskSpace() {
        return diskSpace;
    }

    public void setDiskSpace(DiskSpace level) {
        diskSpace = level;
    }

    public void setAllClockOffsetsMs(long offsetMs) {
        for (int index = 0; index < getNodeCount(); index++) {
            setClockOffsetMs(index, offsetMs);
        }
    }

    /** Returns the largest offset, in either direction, that the clock of any node has had. */
    public long getSimulationTimeMs() {
        return federation.getScheduler().getTimeMs();
    }

    public long getMaxClockErrorMs() {
        return maxClockErrorMs;
    }

    void heal() {
        for (int i = 0; i < nodes.length; i++) {
            setClockOffsetMs(i, 0);
            setIsolated(i, false);
            setPaused(i, false);
            restart(i, Disk.INTACT);
        }
    }

    long getClockTimeMs(int nodeIndex) {
        return Scheduler.EPOCH_MS + federation.getScheduler().getTimeMs() + clockOffsetsMs[nodeIndex];
    }

    long getMajorityTimeMs() {
        long[] offsetsMs = clockOffsetsMs.clone();
        Arrays.sort(offsetsMs);
        return Scheduler.EPOCH_MS + federation.getScheduler().getTimeMs() + offsetsMs[(nodes.length - 1) / 2];
    }

    /** Returns the latest time that a majority of the clocks has ever shown. The domain may treat it as past. */
    public long getMaxMajorityTimeMs() {
        return Math.max(maxMajorityTimeMs, getMajorityTimeMs());
    }

    /** Returns the nodes that have a process, paused ones included. */
    public List<SimulatedNode> listNodes() {
        return Arrays.stream(nodes).filter(Objects::nonNull).toList();
    }

    /** Returns the nodes that believe that they lead, deposed ones included, by ascending term. */
    public List<SimulatedNode> listLeaders() {
        return Arrays.stream(nodes)
                .filter(node -> node != null && node.isLeader())
                .sorted(Comparator.comparingInt(SimulatedNode::getLeaderTerm))
                .toList();
    }

    /** Returns the highest term in which a node believes that it leads, or 0. */
    public int getMaxLeaderTerm() {
        return listLeaders().stream()
                .mapToInt(SimulatedNode::getLeaderTerm)
                .max()
                .orElse(0);
    }

    public SimulatedNode getLeader() {
        verify(!listLeaders().isEmpty(), "%s has no leader", id);
        return listLeaders().getLast();
    }

    /** Returns null while the node is down. */
    public SimulatedNode getNode(int nodeIndex) {
        return nodes[nodeIndex];
    }

    public int getNodeCount() {
        return nodes.length;
    }

    public boolean isIsolated(int nodeIndex) {
        return isolated[nodeIndex];
    }

    public String getId() {
        return id;
    }

    public ReplicationGroup getGroup() {
        return group;
    }

    public CommittedLog getCommittedLog() {
        return committedLog;
    }

    public Federation getFederation() {
        return federation;
    }
}
