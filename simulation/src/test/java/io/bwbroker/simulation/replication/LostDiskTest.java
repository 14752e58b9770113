package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.core.api.StateMachine.Urgency;
import io.bwbroker.raft.replica.Replica.Role;
import io.bwbroker.raft.storage.CorruptDataException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class LostDiskTest {
    /** The leader and {@code holder} are the only members with the last committed entries. */
    private record Scenario(GroupFixture fixture, int leader, int holder, int stale, SimulatedDisk backup) {
        /** {@code stale} leaves after the backup, and stays long enough to be a observer only if {@code observer}. */
        static Scenario create(long seed, boolean observer) {
            GroupFixture fixture = GroupFixture.startGroup(3, seed);
            int holder = fixture.getFollower(1);
            int stale = fixture.getFollower(2);
            fixture.commitEntries(5);
            fixture.scheduler.runFor(1000);
            SimulatedDisk backup = fixture.group.copyDisk(holder);
            if (observer) {
                fixture.commitEntries(5);
                fixture.scheduler.runFor(1000);
            }
            fixture.group.cutPower(stale);
            fixture.commitEntries(5);
            return new Scenario(fixture, fixture.group.findLeader(), holder, stale, backup);
        }

        /** Without the leader, only an election that loses the last entries is possible. */
        void assertNoElectionUntilLeaderReturns() {
            fixture.group.startMember(holder);
            fixture.group.startMember(stale);
            assertThat(fixture.scheduler.runUntil(() -> fixture.group.findLeader() >= 0, 10_000))
                    .isFalse();
            assertThat(fixture.group.getStatus(holder).role()).isEqualTo(Role.RECOVERING);
            fixture.group.startMember(leader);
            fixture.awaitConvergence();
            fixture.group.crashMember(fixture.group.findLeader());
            fixture.commitEntries(5);
        }
    }

    static LongStream getSeeds() {
        return LongStream.range(0, 5);
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void wipedHolderDoesNotVoteAfterTheOtherHolderIsKilled(long seed) {
        Scenario scenario = Scenario.create(seed, false);
        scenario.fixture.group.wipeDisk(scenario.holder);
        scenario.fixture.group.crashMember(scenario.leader);
        scenario.assertNoElectionUntilLeaderReturns();
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void restartedFollowerDetectsARollback(long seed) {
        Scenario scenario = Scenario.create(seed, true);
        scenario.fixture.group.restoreVolume(scenario.holder, scenario.backup);
        scenario.fixture.group.crashMember(scenario.leader);
        scenario.assertNoElectionUntilLeaderReturns();
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void resyncPersistsAcrossRestartsAfterTheOnlyObserverIsKilled(long seed) {
        Scenario scenario = Scenario.create(seed, false);
        SimulatedGroup<HistoryStateMachine> group = scenario.fixture.group;
        group.restoreVolume(scenario.holder, scenario.backup);
        group.startMember(scenario.holder);
        scenario.fixture.awaitRole(scenario.holder, Role.RECOVERING);
        group.crashMember(scenario.leader);
        group.cutPower(scenario.holder);
        scenario.assertNoElectionUntilLeaderReturns();
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void memberDetectsItsOwnShortenedLog(long seed) {
        Scenario scenario = Scenario.create(seed, false);
        SimulatedGroup<HistoryStateMachine> group = scenario.fixture.group;
        scenario.fixture.scheduler.runFor(600);
        group.crashMember(scenario.holder);
        group.crashMember(scenario.leader);
        group.getDisk(scenario.holder).truncateLog(scenario.backup.getLogEndOffset());
        scenario.assertNoElectionUntilLeaderReturns();
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void unrecordedRollbackDoesNotOutvoteAReachableLongerLog(long seed) {
        GroupFixture fixture =
                GroupFixture.startGroup(3, seed, GroupFixture.createOptions("progressWriteIntervalMs", 60_000));
        int holder = fixture.getFollower(1);
        fixture.group.cutPower(fixture.getFollower(2));
        fixture.scheduler.runFor(5000);
        SimulatedDisk backup = fixture.group.copyDisk(holder);
        fixture.commitEntries(5);
        IntStream.range(0, 3).forEach(fixture.group::cutPower);
        fixture.group.restoreVolume(holder, backup);
        fixture.group.startAll();
        fixture.commitEntries(5);
        fixture.awaitConvergence();
    }

    @Test
    void acknowledgementsOfAResyncingMemberCommitNothing() {
        Scenario scenario = Scenario.create(1, false);
        GroupFixture fixture = scenario.fixture;
        fixture.scheduler.runFor(50);
        int committedCount = fixture.getCommittedCount();
        fixture.group.wipeDisk(scenario.holder);
        fixture.group.startMember(scenario.holder);
        fixture.startLoad(5);
        fixture.scheduler.runFor(5000);
        assertThat(fixture.group.getDisk(scenario.holder).getLogEndOffset())
                .isEqualTo(fixture.group.getDisk(scenario.leader).getLogEndOffset());
        assertThat(fixture.getCommittedCount()).isEqualTo(committedCount);
        assertThat(fixture.group.getStatus(scenario.holder).role()).isEqualTo(Role.RECOVERING);
    }

    @Test
    void catchingUpWithADeposedLeaderDoesNotEndResync() {
        GroupFixture fixture = GroupFixture.startGroup(3, 1);
        int oldLeader = fixture.group.findLeader();
        fixture.commitEntries(5);
        fixture.group.pauseMember(oldLeader);
        fixture.commitEntries(5);
        int newLeader = fixture.group.findLeader();
        int wiped = 3 - oldLeader - newLeader;
        fixture.group.isolateMember(newLeader);
        fixture.group.wipeDisk(wiped);
        fixture.group.startMember(wiped);
        fixture.group.resumeMember(oldLeader);
        fixture.startLoad(5);
        fixture.scheduler.runFor(5000);
        assertThat(fixture.group.getStatus(wiped).role()).isEqualTo(Role.RECOVERING);
        fixture.group.healPartitions();
        fixture.commitEntries(5);
        fixture.awaitConvergence();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void everyMemberOfAnIdleGroupResyncsInTurn(int memberCount) {
        GroupFixture fixture = GroupFixture.startGroup(memberCount, 1);
        fixture.commitEntries(20);
        fixture.scheduler.runFor(100);
        int committedCount = fixture.getCommittedCount();
        for (int index = 0; index < memberCount; index++) {
            fixture.group.wipeDisk(index);
            fixture.group.startMember(index);
            assertThat(fixture.group.getStatus(index).role()).isEqualTo(Role.RECOVERING);
            assertThat(fixture.awaitConvergence()).isLessThan(2000);
        }
        assertThat(fixture.getCommittedCount()).isEqualTo(committedCount);
    }

    @Test
    void truncationIsNotARollback() {
        GroupFixture fixture = GroupFixture.startGroup(3, 1, GroupFixture.createOptions("maxInFlightEntries", 50));
        int oldLeader = fixture.group.findLeader();
        fixture.group.blockTraffic(oldLeader, fixture.getFollower(1));
        fixture.group.blockTraffic(oldLeader, fixture.getFollower(2));
        fixture.commitEntries(1);
        fixture.scheduler.runFor(3000);
        SimulatedDisk disk = fixture.group.getDisk(oldLeader);
        long divergentEndOffset = disk.getLogEndOffset();
        fixture.group.healPartitions();
        fixture.waitUntil("the log is truncated", () -> disk.getLogEndOffset() < divergentEndOffset);
        fixture.group.cutPower(oldLeader);
        fixture.group.startMember(oldLeader);
        assertThat(fixture.scheduler.runUntil(
                        () -> fixture.group.getStatus(oldLeader).role() == Role.RECOVERING, 3000))
                .isFalse();
    }

    @Test
    void groupOfTwoElectsWhenTheResyncingMemberHasTheLongerLog() {
        GroupFixture fixture = GroupFixture.startGroup(2, 1);
        int leader = fixture.group.findLeader();
        fixture.commitEntries(5);
        fixture.group.crashMember(fixture.getFollower(1));
        fixture.requestEntry(leader, Urgency.AWAITED, 64);
        fixture.scheduler.runFor(2000);
        fixture.group.crashMember(leader);
        fixture.group.getDisk(leader).deleteMetadata();
        fixture.group.startAll();
        assertThat(fixture.group.getStatus(leader).role()).isEqualTo(Role.RECOVERING);
        fixture.commitEntries(5);
        fixture.awaitConvergence();
    }

    @Test
    void groupOfTwoElectsNoLeaderAfterLosingBothDisks() {
        GroupFixture fixture = GroupFixture.startGroup(2, 1);
        fixture.group.wipeDisk(0);
        fixture.group.wipeDisk(1);
        fixture.group.startAll();
        assertThat(fixture.scheduler.runUntil(() -> fixture.group.findLeader() >= 0, 10_000))
                .isFalse();
    }

    @Test
    void onlyMemberRefusesToStartOnAnEmptyDisk() {
        GroupFixture fixture = GroupFixture.startGroup(1, 1);
        fixture.group.wipeDisk(0);
        assertThatThrownBy(() -> fixture.group.startMember(0))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("single-node domain");
    }
}
