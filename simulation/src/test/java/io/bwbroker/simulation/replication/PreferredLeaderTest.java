package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.raft.replica.Replica.Role;
import io.bwbroker.simulation.replication.HandoverTest.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class PreferredLeaderTest {
    private final GroupFixture fixture = GroupFixture.startGroup(3, 1);
    private final SimulatedGroup<HistoryStateMachine> group = fixture.group;
    private final int unlisted = group.findLeader();
    private final int first = fixture.getFollower(2);
    private final int second = fixture.getFollower(1);

    private int countLeaders() {
        return fixture.history.termsWithLeader.size();
    }

    private void startWithPreferredLeader() {
        group.setPreferredLeaders(first, second);
        fixture.startLoad(5);
        fixture.awaitRole(first, Role.LEADER);
        fixture.scheduler.runFor(2000);
    }

    @ParameterizedTest
    @CsvSource({"2, 0, true", "3, 0, false", "3, 20, true", "5, 20, true", "7, 80, true", "3, 160, false"})
    void firstPreferredMemberLeadsAfterOneElection(int memberCount, long roundTripMs, boolean hasLoad) {
        GroupFixture distant = GroupFixture.startDistantGroup(memberCount, 1, roundTripMs);
        int expectedLeader = distant.getFollower(memberCount - 1);
        distant.group.setPreferredLeaders(expectedLeader, distant.getFollower(memberCount - 2));
        if (hasLoad) {
            distant.startLoad(5);
        }

        assertThat(distant.awaitRole(expectedLeader, Role.LEADER)).isLessThan(3000 + 10 * roundTripMs);
        distant.scheduler.runFor(10_000);
        assertThat(distant.history.termsWithLeader).hasSize(2);
    }

    @Test
    void leadershipMovesDownTheListAndReturns() {
        startWithPreferredLeader();
        group.crashMember(first);
        fixture.awaitRole(second, Role.LEADER);
        fixture.scheduler.runFor(5000);
        int expectedCount = countLeaders() + 1;

        group.startMember(first);
        assertThat(fixture.awaitRole(first, Role.LEADER)).isBetween(2000L, 3000L);
        assertThat(countLeaders()).isEqualTo(expectedCount);
    }

    @Test
    void clearedPreferenceKeepsTheLeader() {
        startWithPreferredLeader();
        group.crashMember(first);
        fixture.awaitRole(second, Role.LEADER);
        group.setPreferredLeaders();
        group.startMember(first);
        fixture.scheduler.runFor(10_000);

        assertThat(group.findLeader()).isEqualTo(second);
    }

    @ParameterizedTest
    @EnumSource(Fault.class)
    void impairedMemberGetsLeadershipBackOnlyAfterItsRepair(Fault fault) {
        startWithPreferredLeader();
        fault.inject(fixture, first);
        fixture.waitUntil("the first member has handed over", () -> group.findLeader() != first);
        assertThat(fixture.scheduler.runUntil(() -> group.findLeader() == first, 40_000))
                .isFalse();

        fixture.stopLoad();
        group.healPartitions();
        group.setDiskLatency(first, 1);
        group.setPacketLoss(first, 0);
        group.setInboundPacketLoss(first, 0);
        assertThat(fixture.scheduler.runUntil(() -> group.findLeader() == first, 15_000))
                .isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"NEIGHBOUR_CUT", "SLOW_DISK"})
    void faultOfEveryMemberDoesNotCancelThePreference(Fault fault) {
        fixture.getRunningMembers().forEach(index -> fault.inject(fixture, index));
        startWithPreferredLeader();
        fixture.scheduler.runFor(10_000);

        assertThat(countLeaders()).isEqualTo(2);
    }

    @Test
    void memberThatLagsBehindDoesNotPauseTheLeader() {
        group.setPreferredLeaders(first);
        group.setBandwidthKbps(100, (_, toIndex) -> toIndex == first);
        fixture.commitEntries(500);

        assertThat(fixture.commitEntries(5000)).isLessThan(12_000);
        assertThat(group.findLeader()).isEqualTo(unlisted);
    }

    @Test
    void memberWithEmptyDiskLeadsOnlyAfterItsResync() {
        startWithPreferredLeader();
        group.wipeDisk(first);
        fixture.awaitRole(second, Role.LEADER);
        int expectedCount = countLeaders() + 1;
        group.setBandwidthKbps(1000, (_, toIndex) -> toIndex == first);
        group.startMember(first);
        long resyncMs = fixture.awaitRole(first, Role.FOLLOWER);

        assertThat(resyncMs).isGreaterThan(500);
        assertThat(fixture.awaitRole(first, Role.LEADER)).isGreaterThan(2000);
        assertThat(countLeaders()).isEqualTo(expectedCount);
    }

    /** It runs for 6 s at a time, so it is healthy for the periods of 2 and 4 s, and never for 8 s. */
    @Test
    void memberThatKeepsCrashingStopsGettingLeadership() {
        group.setPreferredLeaders(first);
        fixture.awaitRole(first, Role.LEADER);
        int returnCount = 0;
        for (int crashCount = 0; crashCount < 10; crashCount++) {
            group.crashMember(first);
            fixture.scheduler.runFor(1500);
            group.startMember(first);
            fixture.scheduler.runFor(6000);
            returnCount += group.findLeader() == first ? 1 : 0;
        }

        assertThat(returnCount).isEqualTo(2);
        fixture.awaitRole(first, Role.LEADER);
    }
}
