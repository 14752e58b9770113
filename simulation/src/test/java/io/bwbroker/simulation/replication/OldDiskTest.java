package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.raft.replica.Replica.Role;
import io.bwbroker.raft.replica.ReplicaOptions;
import io.bwbroker.raft.storage.CorruptDataException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rollbacks that no reachable member has observed. */
class OldDiskTest {
    private GroupFixture fixture;
    private SimulatedGroup<HistoryStateMachine> group;
    private int leader;
    private int holder;
    private int stale;

    /** Returns a copy of the disk of {@code holder} that lacks entries which only it and the leader hold. */
    private SimulatedDisk commitAfterCopy(long seed, ReplicaOptions options) {
        fixture = GroupFixture.startGroup(3, seed, options);
        group = fixture.group;
        leader = group.findLeader();
        holder = fixture.getFollower(1);
        stale = fixture.getFollower(2);
        fixture.commitEntries(5);
        fixture.scheduler.runFor(1000);
        group.crashMember(stale);
        SimulatedDisk backup = group.copyDisk(holder);
        fixture.commitEntries(5);
        fixture.scheduler.runFor(20);
        return backup;
    }

    private void assertNoElection() {
        assertThat(fixture.scheduler.runUntil(
                        () -> group.getStatus(holder).role() == Role.LEADER
                                || group.getStatus(stale).role() == Role.LEADER,
                        10_000))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "2, false", "3, true", "4, true", "5, true"})
    void groupWaitsForTheOtherHolder(long seed, boolean powerLoss) {
        SimulatedDisk backup = commitAfterCopy(seed, ReplicaOptions.DEFAULT);
        group.pauseMember(leader);
        if (powerLoss) {
            group.cutPower(holder);
        }
        group.restoreDisk(holder, backup);
        group.startAll();
        assertNoElection();
        group.cutPower(holder);
        group.startAll();
        assertNoElection();
        assertThat(group.getStatus(holder).role()).isEqualTo(Role.RECOVERING);
        group.resumeMember(leader);
        fixture.commitEntries(5);
        fixture.awaitConvergence();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void progressFileExposesARollbackThatKeepsTheFileAttributes(long seed) {
        SimulatedDisk backup = commitAfterCopy(seed, ReplicaOptions.DEFAULT);
        group.crashMember(leader);
        group.replaceContent(holder, backup);
        group.startMember(holder);
        group.startMember(stale);
        assertNoElection();
        group.startMember(leader);
        fixture.commitEntries(5);
        fixture.awaitConvergence();
    }

    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "5, false", "5, true"})
    void restartedMajorityElects(int memberCount, boolean powerLoss) {
        fixture = GroupFixture.startGroup(memberCount, 1);
        fixture.commitEntries(5);
        IntStream.range(0, memberCount).forEach(powerLoss ? fixture.group::cutPower : fixture.group::crashMember);
        IntStream.rangeClosed(0, memberCount / 2).forEach(fixture.group::startMember);
        assertThat(fixture.commitEntries(1)).isLessThan(1500);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 7})
    void movedGroupElectsOnceAllMembersAreThere(int memberCount) {
        fixture = GroupFixture.startGroup(memberCount, memberCount);
        group = fixture.group;
        fixture.commitEntries(5);
        IntStream.range(0, memberCount).forEach(index -> group.restoreDisk(index, group.copyDisk(index)));
        IntStream.range(1, memberCount).forEach(group::startMember);
        assertThat(fixture.scheduler.runUntil(() -> group.findLeader() >= 0, 5000))
                .isFalse();
        group.startMember(0);
        assertThat(fixture.awaitConvergence()).isLessThan(1500);
        if (memberCount > 2) {
            group.crashMember(group.findLeader());
        }
        fixture.commitEntries(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void movedGroupElectsWithOneEmptyDisk(int wipedIndex) {
        commitAfterCopy(wipedIndex, ReplicaOptions.DEFAULT);
        IntStream.range(0, 3).forEach(index -> group.restoreDisk(index, group.copyDisk(index)));
        group.wipeDisk(wipedIndex);
        group.startAll();
        fixture.commitEntries(5);
        fixture.awaitConvergence();
    }

    /** With {@code laterEntryCount} above two checkpoints, the new leader has deleted the point of divergence. */
    @ParameterizedTest
    @CsvSource({"pause, 5", "crash, 5", "power, 5", "pause, 400", "crash, 400"})
    void memberKeepsCommittedEntriesThatItsLeaderLacks(String fault, int laterEntryCount) {
        SimulatedDisk backup = commitAfterCopy(1, GroupFixture.SMALL_CHECKPOINTS);
        fixture.scheduler.runFor(fault.equals("power") ? 600 : 0);
        switch (fault) {
            case "pause" -> group.pauseMember(leader);
            case "crash" -> group.crashMember(leader);
            default -> group.cutPower(leader);
        }
        fixture.history.allowFork();
        List<SimulatedDisk.Batch> batches = List.copyOf(group.getDisk(leader).batches);
        long startOffset = group.getDisk(leader).getLogStartOffset();
        group.restoreVolume(holder, backup);
        group.startMember(holder);
        group.startMember(stale);
        fixture.startLoad(2);
        fixture.waitUntil(
                "the other members commit",
                () -> group.getStateMachine(stale).getAppliedCount() > 10 + laterEntryCount);
        fixture.stopLoad();
        group.resumeMember(leader);
        assertFormerLeaderKeeps(batches, startOffset);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
    void memberKeepsCommittedEntriesOfAReusedTerm(long seed) {
        Map<Integer, SimulatedDisk> backups = copyFollowers(3, seed, ReplicaOptions.DEFAULT);
        group.crashMember(leader);
        fixture.commitEntries(5);
        group.startMember(leader);
        fixture.awaitConvergence();
        List<SimulatedDisk.Batch> batches = rollBackFollowers(backups);
        fixture.commitEntries(20);
        assertFormerLeaderKeeps(batches, 0);
    }

    @Test
    void memberKeepsCommittedEntriesThatAnImportedStoreLacks() {
        Map<Integer, SimulatedDisk> backups = copyFollowers(5, 1, GroupFixture.SMALL_CHECKPOINTS);
        fixture.commitEntries(5);
        List<SimulatedDisk.Batch> batches = rollBackFollowers(backups);
        fixture.commitEntries(5);
        int importer = fixture.getFollower(fixture.getFollower(1) == leader ? 2 : 1);
        group.crashMember(importer);
        fixture.commitEntries(400);
        group.startMember(importer);
        fixture.awaitConvergence();
        fixture.scheduler.runFor(500);
        SimulatedProcess process = group.getProcess(group.findLeader());
        process.execute(() -> process.getReplica().transferLeadership(importer));
        fixture.awaitRole(importer, Role.LEADER);
        assertFormerLeaderKeeps(batches, 0);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
    void memberKeepsCommittedEntriesOfAReusedTermThatItsLeaderHasDeleted(long seed) {
        Map<Integer, SimulatedDisk> backups = copyFollowers(3, seed, GroupFixture.SMALL_CHECKPOINTS);
        group.crashMember(leader);
        fixture.commitEntries(5);
        group.startMember(leader);
        fixture.awaitConvergence();
        List<SimulatedDisk.Batch> batches = rollBackFollowers(backups);
        fixture.commitEntries(400);

        assertFormerLeaderKeeps(batches, 0);
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "3, 1", "3, 2", "4, 3", "5, 4"})
    void lateMemberOfALaterTermDoesNotDeposeRevertedMajority(int memberCount, long seed) {
        Map<Integer, SimulatedDisk> backups = copyFollowers(memberCount, seed, ReplicaOptions.DEFAULT);
        for (int count = 0; count < 4; count++) {
            group.crashMember(group.findLeader());
            fixture.commitEntries(5);
            group.startAll();
            fixture.awaitConvergence();
        }
        List<SimulatedDisk.Batch> batches = rollBackFollowers(backups);
        fixture.commitEntries(20);
        fixture.scheduler.runFor(1000);

        assertFormerLeaderKeeps(batches, 0);
        group.startMember(leader);
        fixture.scheduler.runFor(1000);
        fixture.commitEntries(20);
    }

    /** The late member has the longer log of the term. With one {@code successorDistance} or both, it knows another leader of that term. */
    @ParameterizedTest
    @CsvSource({"3, 0, 1", "3, 0, 2", "3, 1, 1", "3, 1, 2", "4, 2, 1", "4, 2, 2", "5, 3, 1", "5, 3, 2"})
    void lateMemberOfAReusedTermDoesNotDeposeRevertedMajority(int memberCount, long seed, int successorDistance) {
        Map<Integer, SimulatedDisk> backups = copyFollowers(memberCount, seed, ReplicaOptions.DEFAULT);
        int successor = (leader + successorDistance) % memberCount;
        SimulatedProcess process = group.getProcess(leader);
        process.execute(() -> process.getReplica().transferLeadership(successor));
        fixture.awaitRole(successor, Role.LEADER);
        fixture.commitEntries(100);
        fixture.scheduler.runFor(1000);
        long lateTerm = group.getStatus(leader).term();
        List<SimulatedDisk.Batch> batches = rollBackFollowers(backups);
        fixture.waitUntil("a member leads", () -> group.findLeader() >= 0);
        fixture.scheduler.runFor(1000);
        assertThat(group.getStatus(group.findLeader()).term()).isEqualTo(lateTerm);

        group.startMember(leader);
        fixture.scheduler.runFor(5000);

        fixture.commitEntries(20);
        group.crashMember(leader);
        assertFormerLeaderKeeps(batches, 0);
    }

    /** An emptied member asks the others in turn, so with some {@code leaderDistance} it first asks the former leader. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void emptiedMemberDoesNotImportTheStoreOfAFork(int leaderDistance) {
        Map<Integer, SimulatedDisk> backups = copyFollowers(5, 1, GroupFixture.SMALL_CHECKPOINTS);
        fixture.commitEntries(600);
        rollBackFollowers(backups);
        fixture.startLoad(2);
        fixture.waitUntil("a member leads", () -> group.findLeader() >= 0);
        int successor = (leader + leaderDistance) % 5;
        SimulatedProcess process = group.getProcess(group.findLeader());
        process.execute(() -> process.getReplica().transferLeadership(successor));
        fixture.awaitRole(successor, Role.LEADER);
        group.startMember(leader);
        fixture.waitUntil("the log is compacted", () -> group.getDisk(successor).getLogStartOffset() > 0);
        fixture.stopLoad();
        assertThat(group.getStatus(leader).role()).isEqualTo(Role.RECOVERING);
        int emptied = fixture.getFollower(fixture.getFollower(2) == leader ? 3 : 2);

        group.wipeDisk(emptied);
        group.startMember(emptied);

        fixture.waitUntil(
                "the emptied member has resynced",
                () -> group.getStatus(emptied).ready());
        fixture.resolveFork();
    }

    @Test
    void singleMemberWhoseLogIsBehindItsProgressFileDoesNotStart() {
        fixture = GroupFixture.startGroup(1, 1);
        SimulatedDisk shorter = fixture.group.copyDisk(0);
        fixture.commitEntries(1);
        fixture.group.replaceContent(0, shorter);

        assertThatThrownBy(fixture.group::startAll)
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContainingAll("progress file", "--from-data");
    }

    @Test
    void historyOfManyTermsFitsInTheMetadata() {
        fixture = GroupFixture.startGroup(3, 1, GroupFixture.SMALL_CHECKPOINTS);
        for (int count = 0; count < 130; count++) {
            fixture.group.crashMember(fixture.group.findLeader());
            fixture.group.startAll();
            fixture.commitEntries(20);
        }
        fixture.awaitConvergence();
    }

    private Map<Integer, SimulatedDisk> copyFollowers(int memberCount, long seed, ReplicaOptions options) {
        fixture = GroupFixture.startGroup(memberCount, seed, options);
        group = fixture.group;
        leader = group.findLeader();
        fixture.commitEntries(5);
        fixture.awaitConvergence();
        return fixture.getRunningMembers()
                .filter(index -> index != leader)
                .boxed()
                .collect(Collectors.toMap(index -> index, group::copyDisk));
    }

    /** Restarts the other members from {@code backups} while {@code leader} is down, and returns its log. */
    private List<SimulatedDisk.Batch> rollBackFollowers(Map<Integer, SimulatedDisk> backups) {
        group.crashMember(leader);
        fixture.history.allowFork();
        backups.forEach(group::restoreVolume);
        backups.keySet().forEach(group::startMember);
        return List.copyOf(group.getDisk(leader).batches);
    }

    private void assertFormerLeaderKeeps(List<SimulatedDisk.Batch> batches, long startOffset) {
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            group.startMember(leader);
            fixture.scheduler.runFor(5000);
            assertThat(group.getStatus(leader).role()).isEqualTo(Role.RECOVERING);
            assertThat(group.getDisk(leader).getLogStartOffset()).isEqualTo(startOffset);
            assertThat(group.getDisk(leader).batches).startsWith(batches.toArray(SimulatedDisk.Batch[]::new));
            group.cutPower(leader);
        }
    }
}
