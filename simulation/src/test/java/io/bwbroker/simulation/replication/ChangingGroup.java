package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.raft.replica.Membership;
import io.bwbroker.raft.replica.RaftReplica;
import io.bwbroker.raft.replica.Replica;
import io.bwbroker.raft.replica.ReplicaOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A group under load with an operator who changes its members. Beside the checks of {@link HistoryStateMachine}, it requires after
 * every event that all members see one sequence of memberships, that only a voter leads, and that a new voter has caught up.
 */
final class ChangingGroup {
    private static final long TIMEOUT_MS = 60_000;

    final GroupFixture fixture;
    final SimulatedGroup<HistoryStateMachine> group;

    private final List<String> targetIds;
    private final NavigableMap<Integer, Membership> membershipsByVersion = new TreeMap<>();
    private final SimulatedProcess[] observedProcesses = new SimulatedProcess[Membership.MAX_MEMBER_COUNT];

    /** The number of entries that had been applied when the current learner was added. */
    private int learnerStartCount;

    private boolean hasLearnerCaughtUp;

    ChangingGroup(int memberCount, long seed, ReplicaOptions options) {
        fixture = GroupFixture.startGroup(memberCount, seed, options);
        group = fixture.group;
        targetIds = new ArrayList<>(group.getConfiguredMembership(0).nodeIds());
        fixture.startLoad(10);
        checkInvariants();
    }

    /** Returns the latest membership that any node has known. */
    Membership getMembership() {
        return membershipsByVersion.lastEntry().getValue();
    }

    int getVersionCount() {
        return membershipsByVersion.size();
    }

    IntStream streamMemberIndexes() {
        return getMembership().listMemberIds().stream().mapToInt(getMembership().nodeIds()::indexOf);
    }

    void requestAddition(String nodeId) {
        targetIds.add(nodeId);
        fixture.history.setTargetMembers(targetIds);
    }

    void requestRemoval(String nodeId) {
        targetIds.remove(nodeId);
        fixture.history.setTargetMembers(targetIds);
    }

    /** Starts the learner on an empty disk, and returns its index. */
    int startLearner() {
        int index = getMembership().learnerIndex();
        if (index < group.getMemberCount()) {
            group.crashMember(index);
        }
        group.configureMember(index, getMembership().getNodeId(index), getMembership());
        group.wipeDisk(index);
        group.startMember(index);
        return index;
    }

    /** Gives every member the current file, as the operator does after a change. */
    void distributeFiles() {
        streamMemberIndexes().forEach(index -> group.configureMember(index, group.getNodeId(index), getMembership()));
    }

    int addLearner(String nodeId) {
        requestAddition(nodeId);
        waitUntil(nodeId + " is the learner", () -> getMembership().nodeIds().contains(nodeId));
        return getMembership().learnerIndex();
    }

    int addMember(String nodeId) {
        addLearner(nodeId);
        int index = startLearner();
        awaitTarget();
        return index;
    }

    void removeMember(int index) {
        requestRemoval(group.getNodeId(index));
        awaitTarget();
    }

    /** Waits for a leader whose voters are the target. */
    void awaitTarget() {
        waitUntil("the voters are " + targetIds, () -> {
            int leaderIndex = group.findLeader();
            return leaderIndex >= 0
                    && getReplica(leaderIndex).getMembership().equals(getMembership())
                    && getMembership().listMemberIds().size() == targetIds.size()
                    && getMembership().listVoterIds().containsAll(targetIds);
        });
    }

    void awaitCommits() {
        int expectedCount = fixture.getCommittedCount() + 20;
        waitUntil("entries commit", () -> fixture.getCommittedCount() >= expectedCount);
    }

    /** Waits until every running member has the latest membership, and every entry that has been applied so far. */
    void awaitConvergence() {
        awaitCommits();
        int expectedCount = fixture.getCommittedCount();
        waitUntil(
                "all members converge",
                () -> streamMemberIndexes()
                        .filter(group::isRunning)
                        .allMatch(index -> group.getStatus(index).ready()
                                && getReplica(index).getMembership().equals(getMembership())
                                && group.getStateMachine(index).getAppliedCount() >= expectedCount));
    }

    void waitUntil(String description, BooleanSupplier condition) {
        if (!runUntil(condition, TIMEOUT_MS)) {
            throw new AssertionError(
                    "timeout until " + description + " under " + getMembership() + fixture.describeMembers());
        }
    }

    void runFor(long durationMs) {
        var _ = runUntil(() -> false, durationMs);
    }

    boolean runUntil(BooleanSupplier condition, long timeoutMs) {
        return fixture.scheduler.runUntil(
                () -> {
                    checkInvariants();
                    return condition.getAsBoolean();
                },
                timeoutMs);
    }

    RaftReplica getReplica(int index) {
        return (RaftReplica) group.getProcess(index).getReplica();
    }

    private void checkInvariants() {
        for (int index = 0; index < group.getMemberCount(); index++) {
            if (!group.isRunning(index)) {
                continue;
            }
            observeProcess(index);
            Membership membership = getReplica(index).getMembership();
            recordMembership(membership);
            if (group.getStatus(index).role() == Replica.Role.LEADER
                    && !(membership.isVoter(index)
                            && membership.getNodeId(index).equals(group.getNodeId(index)))) {
                throw new AssertionError(group.getNodeId(index) + " leads under " + membership);
            }
            hasLearnerCaughtUp |= index == getMembership().learnerIndex()
                    && group.getNodeId(index).equals(getMembership().getNodeId(index))
                    && group.getStateMachine(index).getAppliedCount() >= learnerStartCount;
        }
    }

    /** Connects a new process's state to its replica, as a node does. */
    private void observeProcess(int index) {
        if (observedProcesses[index] != group.getProcess(index)) {
            observedProcesses[index] = group.getProcess(index);
            HistoryStateMachine state = group.getStateMachine(index);
            RaftReplica replica = getReplica(index);
            Runnable updateTarget = () -> replica.setTargetMembers(state.getTargetMembers());
            state.setStateListener(updateTarget);
            updateTarget.run();
        }
    }

    private void recordMembership(Membership membership) {
        Map.Entry<Integer, Membership> latest = membershipsByVersion.lastEntry();
        if (latest != null && membership.version() <= latest.getKey()) {
            if (!membership.equals(membershipsByVersion.get(membership.version()))) {
                throw new AssertionError(membership + " is not among " + membershipsByVersion.values());
            }
            return;
        }
        if (latest != null) {
            checkStep(latest.getValue(), membership);
        }
        if (latest == null || latest.getValue().learnerIndex() != membership.learnerIndex()) {
            learnerStartCount = fixture.getCommittedCount();
            hasLearnerCaughtUp = false;
        }
        membershipsByVersion.put(membership.version(), membership);
    }

    private void checkStep(Membership previous, Membership next) {
        List<Integer> changedIndexes = IntStream.range(0, Membership.MAX_MEMBER_COUNT)
                .filter(index -> previous.isVoter(index) != next.isVoter(index)
                        || !previous.getNodeId(index).equals(next.getNodeId(index)))
                .boxed()
                .toList();
        assertThat(changedIndexes).as("changes from %s to %s", previous, next).hasSize(1);
        if (next.isVoter(changedIndexes.getFirst())) {
            assertThat(previous.learnerIndex()).as("learner before %s", next).isEqualTo(changedIndexes.getFirst());
            assertThat(hasLearnerCaughtUp)
                    .as("learner has caught up before %s", next)
                    .isTrue();
        }
    }
}
