package io.bwbroker.simulation.replication;

import io.bwbroker.core.api.StateMachine;
import io.bwbroker.raft.replica.GroupMembers;
import io.bwbroker.raft.replica.Membership;
import io.bwbroker.raft.replica.RaftReplica;
import io.bwbroker.raft.replica.Replica;
import io.bwbroker.raft.replica.ReplicaEnvironment;
import io.bwbroker.raft.replica.ReplicaOptions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One Raft group of production {@link RaftReplica}s on simulated disks and sockets. Given the same seed and the same
 * calls, a run repeats exactly. Members start stopped, on initialized disks. An exception on a member's state thread
 * propagates out of the scheduler. Inject faults from the test or from scheduler tasks, not from a state thread.
 *
 * @param <M> the state machine, which the factory creates anew for each process
 */
public final class SimulatedGroup<M extends StateMachine> {
    /** The wall clock at virtual time 0: 2027-03-06T18:00:00Z. */
    public static final long START_TIME_MS = 1_804_356_000_000L;

    private static final long DEFAULT_DISK_LATENCY_NANOS = 1_000_000;

    private final class Member {
        SimulatedDisk disk = new SimulatedDisk();
        final SimulatedRollbackEvidence rollbackEvidence = new SimulatedRollbackEvidence();
        final BitSet cutNeighbours = new BitSet();
        String nodeId;
        /** As in the node's file. */
        Membership configured;

        SimulatedProbe probe;
        SimulatedProcess process;
        M stateMachine;
        long clockOffsetMs;
        long diskLatencyNanos = DEFAULT_DISK_LATENCY_NANOS;
    }

    private final Scheduler scheduler;
    private final Random random;
    private final ReplicaOptions options;
    private final Function<SimulatedProcess, M> stateMachineFactory;
    private final SimulatedNetwork network;
    private int processorLoadPercent;
    private List<String> preferredLeaders = List.of();
    private final List<Member> members = new ArrayList<>();

    public SimulatedGroup(
            int memberCount,
            Scheduler scheduler,
            long seed,
            ReplicaOptions options,
            Function<SimulatedProcess, M> stateMachineFactory) {
        this.scheduler = scheduler;
        this.random = new Random(seed);
        this.options = options;
        this.stateMachineFactory = stateMachineFactory;
        network = new SimulatedNetwork(Membership.MAX_MEMBER_COUNT, scheduler, random);
        Membership first = Membership.ofVoters(
                0,
                IntStream.range(0, memberCount)
                        .mapToObj(index -> "node-" + index)
                        .toList());
        for (int index = 0; index < memberCount; index++) {
            members.add(new Member());
            configureMember(index, first.getNodeId(index), first);
            RaftReplica.initializeMetadata(members.get(index).disk);
        }
    }

    /** Writes the file that the machine at {@code index} reads at its next start. */
    void configureMember(int index, String nodeId, Membership configured) {
        if (index == members.size()) {
            members.add(new Member());
        }
        members.get(index).nodeId = nodeId;
        members.get(index).configured = configured;
    }

    String getNodeId(int index) {
        return members.get(index).nodeId;
    }

    Membership getConfiguredMembership(int index) {
        return members.get(index).configured;
    }

    /** Counts the machines of removed members too. */
    public int getMemberCount() {
        return members.size();
    }

    public boolean isRunning(int index) {
        return getProcess(index) != null && getProcess(index).isRunning();
    }

    /** Returns the member's latest process, which may have been killed, or null if it never started. */
    public SimulatedProcess getProcess(int index) {
        return members.get(index).process;
    }

    /** Returns the state machine of the member's latest process. */
    public M getStateMachine(int index) {
        return members.get(index).stateMachine;
    }

    public Replica.Status getStatus(int index) {
        return getProcess(index).getReplica().getStatus();
    }

    public SimulatedDisk getDisk(int index) {
        return members.get(index).disk;
    }

    /** Returns the running member with the role {@code LEADER} in the highest term, or -1. */
    public int findLeader() {
        int leaderIndex = -1;
        for (int index = 0; index < members.size(); index++) {
            if (isRunning(index)
                    && getStatus(index).role() == Replica.Role.LEADER
                    && (leaderIndex < 0
                            || getStatus(index).term() > getStatus(leaderIndex).term())) {
                leaderIndex = index;
            }
        }
        return leaderIndex;
    }

    public long getMessageCount() {
        return network.getMessageCount();
    }

    /** Starts every member that is not running. */
    public void startAll() {
        IntStream.range(0, members.size()).forEach(this::startMember);
    }

    /** Starts a process on the member's disk, unless one is running. */
    public void startMember(int index) {
        if (isRunning(index)) {
            return;
        }
        Member member = members.get(index);
        SimulatedProcess process = new SimulatedProcess(
                index,
                scheduler,
                member.disk,
                member.rollbackEvidence,
                () -> START_TIME_MS + TimeUnit.NANOSECONDS.toMillis(scheduler.getNowNanos()) + member.clockOffsetMs,
                () -> member.diskLatencyNanos,
                () -> random.nextLong(member.diskLatencyNanos / 2, member.diskLatencyNanos * 3 / 2));
        member.process = process;
        member.probe = new SimulatedProbe(
                member.cutNeighbours, () -> getStatus(index).role() == Replica.Role.LEADER, network, index);
        member.stateMachine = stateMachineFactory.apply(process);
        ReplicaEnvironment environment = new ReplicaEnvironment(
                new GroupMembers(member.configured, member.nodeId),
                network.attachProcess(process, member.nodeId),
                member.probe,
                scheduler::getNowNanos,
                process::getWallClockMs,
                () -> processorLoadPercent,
                new Random(random.nextLong()),
                process::executeAfterDiskAccess,
                process::execute);
        RaftReplica replica = new RaftReplica(environment, process.getStorage(), member.stateMachine, options);
        replica.setPreferredLeaders(preferredLeaders);
        process.start(replica);
    }

    /** Kills the process. Its connections close, and its unsynced log writes survive. */
    public void crashMember(int index) {
        if (isRunning(index)) {
            getProcess(index).kill();
            network.closeConnections(index);
        }
    }

    /** Kills the process without closing its connections, and drops its unsynced log writes. */
    public void cutPower(int index) {
        if (isRunning(index)) {
            getProcess(index).kill();
        }
        getDisk(index).truncateLog(getDisk(index).durableEndOffset);
        members.get(index).rollbackEvidence.dropContent();
    }

    public void pauseMember(int index) {
        getProcess(index).setPaused(true);
    }

    public void resumeMember(int index) {
        getProcess(index).setPaused(false);
    }

    /** Crashes the member and empties its disk. */
    public void wipeDisk(int index) {
        restoreDisk(index, new SimulatedDisk());
    }

    /** Returns a copy of the member's disk, for {@link #restoreDisk}. The member may be running. */
    public SimulatedDisk copyDisk(int index) {
        return getDisk(index).copy();
    }

    /** Crashes the member and copies the files of {@code backup} to its disk. */
    public void restoreDisk(int index, SimulatedDisk backup) {
        replaceContent(index, backup);
        members.get(index).rollbackEvidence.markCopied();
    }

    /** Crashes the member and reverts its whole machine to {@code backup}, which leaves no local evidence. */
    public void restoreVolume(int index, SimulatedDisk backup) {
        replaceContent(index, backup);
        members.get(index).rollbackEvidence.dropContent();
    }

    /** Crashes the member and reverts only the volume of its data directory, file attributes included. */
    public void replaceContent(int index, SimulatedDisk backup) {
        crashMember(index);
        members.get(index).disk = backup.copy();
    }

    /** Sets the mean duration of the member's background syncs and reads. */
    public void setDiskLatency(int index, long latencyMs) {
        members.get(index).diskLatencyNanos = TimeUnit.MILLISECONDS.toNanos(latencyMs);
    }

    /** Sets the share of the member's outgoing messages that must be retransmitted. */
    public void setPacketLoss(int index, double lossRate) {
        network.setLossRate(index, lossRate);
    }

    public void setInboundPacketLoss(int index, double lossRate) {
        network.setInboundLossRate(index, lossRate);
    }

    /** Makes one of {@link SimulatedProbe#NEIGHBOUR_COUNT} neighbours look unreachable until {@link #healPartitions}. */
    public void cutFromNeighbour(int index, int neighbourIndex) {
        members.get(index).cutNeighbours.set(neighbourIndex);
    }

    public SimulatedProbe getProbe(int index) {
        return members.get(index).probe;
    }

    /** Sets how far the member's wall clock is ahead of the true time. */
    public void setClockOffset(int index, long offsetMs) {
        members.get(index).clockOffsetMs = offsetMs;
    }

    /** Blocks one direction between two members until {@link #healPartitions}. */
    public void blockTraffic(int fromIndex, int toIndex) {
        network.setBlocked(fromIndex, toIndex, true);
    }

    /** Blocks both directions between the member and every other one. */
    public void isolateMember(int index) {
        for (int peerIndex = 0; peerIndex < members.size(); peerIndex++) {
            blockTraffic(index, peerIndex);
            blockTraffic(peerIndex, index);
        }
    }

    public void healPartitions() {
        for (int fromIndex = 0; fromIndex < members.size(); fromIndex++) {
            members.get(fromIndex).cutNeighbours.clear();
            for (int toIndex = 0; toIndex < members.size(); toIndex++) {
                network.setBlocked(fromIndex, toIndex, false);
            }
        }
    }

    /** Closes the connection between two members. It reopens by itself. */
    public void resetConnection(int index, int peerIndex) {
        network.resetConnection(index, peerIndex);
    }

    void setPreferredLeaders(Integer... memberIndexes) {
        preferredLeaders = Stream.of(memberIndexes).map(this::getNodeId).toList();
        for (Member member : members) {
            if (member.process != null) {
                ((RaftReplica) member.process.getReplica()).setPreferredLeaders(preferredLeaders);
            }
        }
    }

    void setProcessorLoadPercent(int percent) {
        processorLoadPercent = percent;
    }

    void setRoundTripMs(long roundTripMs) {
        setRoundTripMs(roundTripMs, (_, _) -> true);
    }

    /** {@code isSelected} must be symmetric. */
    void setRoundTripMs(long roundTripMs, BiPredicate<Integer, Integer> isSelected) {
        forEachConnection(isSelected, (fromIndex, toIndex) -> network.setRoundTripMs(fromIndex, toIndex, roundTripMs));
    }

    /** Sets how many bytes of a long message arrive together. The default is a whole TLS record. */
    void setPartBytes(int partBytes) {
        network.setPartBytes(partBytes);
    }

    /** Limits the connections that {@code isLimited} selects by their sender and receiver. */
    void setBandwidthKbps(long kbps, BiPredicate<Integer, Integer> isLimited) {
        forEachConnection(isLimited, (fromIndex, toIndex) -> network.setBandwidthKbps(fromIndex, toIndex, kbps));
    }

    private void forEachConnection(BiPredicate<Integer, Integer> isSelected, BiConsumer<Integer, Integer> action) {
        for (int fromIndex = 0; fromIndex < getMemberCount(); fromIndex++) {
            for (int toIndex = 0; toIndex < getMemberCount(); toIndex++) {
                if (isSelected.test(fromIndex, toIndex)) {
                    action.accept(fromIndex, toIndex);
                }
            }
        }
    }
}
