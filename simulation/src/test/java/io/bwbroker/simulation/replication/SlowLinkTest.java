package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.StateMachine.Urgency;
import io.bwbroker.raft.replica.RaftReplica;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A message takes longer than every timeout of the group. */
class SlowLinkTest {
    private static final int SEGMENT_BYTES = 1448;
    private static final int BURST_BYTES = 64 << 10;

    @ParameterizedTest
    @CsvSource({"3, 1000", "3, 2500", "3, 10000", "4, 2500", "5, 2500", "7, 2500"})
    void leaderWithThrottledUplinkIsReplacedOnce(int memberCount, long kbps) {
        checkThrottledLeaderIsReplacedOnce(GroupFixture.startGroup(memberCount, 1), kbps);
    }

    @ParameterizedTest
    @CsvSource({"2, 2, 2500", "3, 2, 1000", "3, 2, 5000", "4, 3, 2500", "5, 3, 2500"})
    void throttledLeaderOfBareMajorityIsReplacedOnce(int memberCount, int runningCount, long kbps) {
        GroupFixture fixture = startMembers(memberCount, runningCount);

        checkThrottledLeaderIsReplacedOnce(fixture, kbps);
    }

    @ParameterizedTest
    @CsvSource({"3, 20, 20", "3, 20, 80", "3, 80, 80", "3, 140, 140", "2, 20, 20", "2, 140, 140", "5, 60, 120"})
    void throttledLeaderOfDistantMembersIsReplacedOnce(int memberCount, long leaderRoundTripMs, long otherRoundTripMs) {
        GroupFixture fixture = GroupFixture.startGroup(memberCount, 1);
        int leader = fixture.group.findLeader();
        fixture.group.setRoundTripMs(otherRoundTripMs);
        fixture.group.setRoundTripMs(
                leaderRoundTripMs, (fromIndex, toIndex) -> fromIndex == leader || toIndex == leader);

        checkThrottledLeaderIsReplacedOnce(fixture, 2_500);
    }

    @ParameterizedTest
    @CsvSource({"3, 3, 95", "3, 2, 95", "3, 3, 300", "5, 5, 200"})
    void throttledLeaderOnBusyMachineIsReplacedOnce(int memberCount, int runningCount, long stallMs) {
        GroupFixture fixture = startMembers(memberCount, runningCount);
        fixture.getRunningMembers().forEach(index -> stallRepeatedly(fixture, index, stallMs));

        checkThrottledLeaderIsReplacedOnce(fixture, 2_500);
    }

    @ParameterizedTest
    @CsvSource({SEGMENT_BYTES + ", 300", BURST_BYTES + ", 1000"})
    void throttledLeaderIsReplacedOnceForAnyPartSize(int partBytes, long kbps) {
        GroupFixture fixture = GroupFixture.startGroup(3, 1);
        fixture.group.setPartBytes(partBytes);

        checkThrottledLeaderIsReplacedOnce(fixture, kbps);
    }

    /** The entry in flight takes 16 s, which is longer than a successor may otherwise need to catch up. */
    @Test
    void handoverWaitsForEntryInFlight() {
        GroupFixture fixture = GroupFixture.startGroup(3, 1);
        int leader = fixture.group.findLeader();
        int expectedCount = fixture.getCommittedCount() + 2;
        fixture.group.setPartBytes(SEGMENT_BYTES);
        fixture.group.setBandwidthKbps(100, (fromIndex, _) -> fromIndex == leader);

        fixture.requestEntry(leader, Urgency.AWAITED, 50_000);
        fixture.scheduler.runFor(1_000);
        fixture.requestEntry(leader, Urgency.AWAITED, 200_000);
        fixture.scheduler.runFor(22_000);

        assertThat(fixture.group.findLeader()).isNotIn(leader, -1);
        assertThat(fixture.getCommittedCount()).isEqualTo(expectedCount);
    }

    @Test
    void slowDiskOfSuccessorDoesNotReturnLeadership() {
        GroupFixture fixture = GroupFixture.startGroup(2, 1);
        fixture.group.setDiskLatency(fixture.getFollower(1), 60);

        checkThrottledLeaderIsReplacedOnce(fixture, 2_500);
    }

    @Test
    void throttledFollowerDoesNotSucceedThrottledLeader() {
        GroupFixture fixture = GroupFixture.startGroup(3, 1);
        int expectedLeader = fixture.getFollower(2);
        fixture.group.setBandwidthKbps(2_500, (fromIndex, _) -> fromIndex != expectedLeader);

        assertThat(countElectionsUnderLoad(fixture)).isEqualTo(1);
        assertThat(fixture.group.findLeader()).isEqualTo(expectedLeader);
    }

    @ParameterizedTest
    @CsvSource({"3, 500", "3, 1000", "3, 2500", "5, 500", "5, 2500", "7, 10000", "2, 500", "2, 2500"})
    void slowLinksOfAllMembersCauseNoElection(int memberCount, long kbps) {
        GroupFixture fixture = GroupFixture.startGroup(memberCount, 1);
        fixture.group.setBandwidthKbps(kbps, (_, _) -> true);

        assertThat(countElectionsUnderLoad(fixture)).isZero();
    }

    /** One TLS record takes longer than the fetch timeout. */
    @ParameterizedTest
    @CsvSource({"3, 64, 0", "3, 128, 20", "2, 128, 0", "5, 256, 80"})
    void linksThatDeliverSingleSegmentsCauseNoElection(int memberCount, long kbps, long roundTripMs) {
        GroupFixture fixture = GroupFixture.startGroup(memberCount, 1);
        int expectedTerm = fixture.group.getStatus(0).term();
        int expectedCount = fixture.getCommittedCount() + 1;
        fixture.group.setPartBytes(SEGMENT_BYTES);
        fixture.group.setRoundTripMs(roundTripMs);
        fixture.group.setBandwidthKbps(kbps, (_, _) -> true);

        fixture.requestEntry(fixture.group.findLeader(), Urgency.AWAITED, 200_000);
        fixture.scheduler.runFor(30_000);

        assertThat(fixture.getCommittedCount()).isEqualTo(expectedCount);
        assertThat(fixture.group.getStatus(0).term()).isEqualTo(expectedTerm);
    }

    /** Linux's shaper htb passes 64 KiB at once, which take a second at 500 kbit/s. */
    @ParameterizedTest
    @CsvSource({"3, 500", "2, 500", "5, 1000"})
    void linksThatDeliverBurstsCauseNoElection(int memberCount, long kbps) {
        GroupFixture fixture = GroupFixture.startGroup(memberCount, 1);
        fixture.group.setPartBytes(BURST_BYTES);
        fixture.group.setBandwidthKbps(kbps, (_, _) -> true);

        assertThat(countElectionsUnderLoad(fixture)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderThatFailsWithinMessageIsReplaced(boolean isKilled) {
        GroupFixture fixture = GroupFixture.startGroup(3, 1);
        int leader = fixture.group.findLeader();
        fixture.group.setBandwidthKbps(1_000, (_, _) -> true);
        fixture.requestEntry(leader, Urgency.AWAITED, 100_000);
        fixture.scheduler.runFor(600);
        if (isKilled) {
            fixture.group.crashMember(leader);
        } else {
            fixture.group.isolateMember(leader);
            fixture.group.cutPower(leader);
        }

        // The closure of the connections follows the queued data.
        assertThat(fixture.waitUntil("a follower leads", () -> fixture.group.findLeader() >= 0))
                .isLessThan(isKilled ? 600 : 2_000);
    }

    @ParameterizedTest
    @CsvSource({"3, 20, 2500", "3, 80, 2500", "3, 140, 10000", "2, 20, 1000", "2, 140, 2500"})
    void slowLinksOfDistantMembersCauseNoElection(int memberCount, long roundTripMs, long kbps) {
        GroupFixture fixture = GroupFixture.startGroup(memberCount, 1);
        fixture.group.setRoundTripMs(roundTripMs);
        fixture.group.setBandwidthKbps(kbps, (_, _) -> true);

        assertThat(countElectionsUnderLoad(fixture)).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {20, 80, 140})
    void distantLeaderOfNearbyFollowersStays(long roundTripMs) {
        GroupFixture fixture = GroupFixture.startGroup(3, 1);
        int leader = fixture.group.findLeader();
        fixture.group.setRoundTripMs(roundTripMs, (fromIndex, toIndex) -> fromIndex == leader || toIndex == leader);

        assertThat(countElectionsUnderLoad(fixture)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"3, true, 95", "3, true, 700", "2, true, 1500", "3, false, 95", "3, false, 1500", "2, false, 400"})
    void stallsOnFastLinksCauseNoElection(int memberCount, boolean leaderStalls, long stallMs) {
        GroupFixture fixture = GroupFixture.startGroup(memberCount, 1);
        int leader = fixture.group.findLeader();
        // Each stall then begins while an entry is in transit.
        fixture.group.setRoundTripMs(5);
        fixture.getRunningMembers()
                .filter(index -> (index == leader) == leaderStalls)
                .forEach(index -> stallRepeatedly(fixture, index, stallMs));

        assertThat(countElectionsUnderLoad(fixture)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"3, 2", "2, 2"})
    void leaderStaysIfNoFollowerIsThreeTimesFaster(int memberCount, long speedFactor) {
        GroupFixture fixture = GroupFixture.startGroup(memberCount, 1);
        int leader = fixture.group.findLeader();
        fixture.group.setBandwidthKbps(2_500 * speedFactor, (_, _) -> true);
        fixture.group.setBandwidthKbps(2_500, (fromIndex, _) -> fromIndex == leader);

        assertThat(countElectionsUnderLoad(fixture)).isZero();
    }

    /** The period may end at any step of the comparison, after which a follower's test passes. */
    @ParameterizedTest
    @ValueSource(longs = {1000, 1200, 1400, 1600, 2000, 3000, 4000})
    void slowPeriodOfAllLinksCausesNoElection(long durationMs) {
        GroupFixture fixture = GroupFixture.startGroup(3, 1);
        fixture.group.setBandwidthKbps(2_500, (_, _) -> true);
        fixture.scheduler.scheduleTask(
                TimeUnit.MILLISECONDS.toNanos(durationMs),
                () -> fixture.group.setBandwidthKbps(1_000_000, (_, _) -> true));

        assertThat(countElectionsUnderLoad(fixture)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowLinkToOneFollowerCausesNoElection(boolean onlyFromLeader) {
        GroupFixture fixture = GroupFixture.startGroup(3, 1);
        int leader = fixture.group.findLeader();
        int follower = fixture.getFollower(1);
        fixture.group.setBandwidthKbps(
                2_500, (fromIndex, toIndex) -> toIndex == follower && (fromIndex == leader || !onlyFromLeader));

        assertThat(countElectionsUnderLoad(fixture)).isZero();
    }

    private static GroupFixture startMembers(int memberCount, int runningCount) {
        GroupFixture fixture = GroupFixture.startGroup(memberCount, 1);
        for (int distance = runningCount; distance < memberCount; distance++) {
            fixture.group.crashMember(fixture.getFollower(distance));
        }
        return fixture;
    }

    /** From now on the member runs for 5 ms between turns of {@code stallMs}, during which it sends keep-alives. */
    private static void stallRepeatedly(GroupFixture fixture, int index, long stallMs) {
        RaftReplica replica = (RaftReplica) fixture.group.getProcess(index).getReplica();
        fixture.group.pauseMember(index);
        for (long delayMs = 100; delayMs < stallMs; delayMs += 100) {
            fixture.scheduler.scheduleTask(TimeUnit.MILLISECONDS.toNanos(delayMs), replica::sendKeepAlives);
        }
        // The index keeps the members from stalling in step.
        fixture.scheduler.scheduleTask(TimeUnit.MILLISECONDS.toNanos(stallMs + 7L * index), () -> {
            fixture.group.resumeMember(index);
            fixture.scheduler.scheduleTask(
                    TimeUnit.MILLISECONDS.toNanos(5), () -> stallRepeatedly(fixture, index, stallMs));
        });
    }

    private static void checkThrottledLeaderIsReplacedOnce(GroupFixture fixture, long kbps) {
        int leader = fixture.group.findLeader();
        fixture.group.setBandwidthKbps(kbps, (fromIndex, _) -> fromIndex == leader);

        assertThat(countElectionsUnderLoad(fixture)).isEqualTo(1);
        assertThat(fixture.group.findLeader()).isNotIn(leader, -1);
    }

    /** Asks the leader for an entry of 200 kB twice a second, for 15 s. */
    private static int countElectionsUnderLoad(GroupFixture fixture) {
        int initialTerm = getHighestTerm(fixture);
        for (int count = 0; count < 30; count++) {
            fixture.waitUntil("a member leads", () -> fixture.group.findLeader() >= 0);
            fixture.requestEntry(fixture.group.findLeader(), Urgency.AWAITED, 200_000);
            fixture.scheduler.runFor(500);
        }
        assertThat(fixture.getCommittedCount()).isPositive();
        return getHighestTerm(fixture) - initialTerm;
    }

    private static int getHighestTerm(GroupFixture fixture) {
        return fixture.getRunningMembers()
                .map(index -> fixture.group.getStatus(index).term())
                .max()
                .orElseThrow();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followerCatchesUp(boolean neededForMajority) {
        GroupFixture fixture = GroupFixture.startGroup(3, 1);
        SimulatedGroup<HistoryStateMachine> group = fixture.group;
        int leader = group.findLeader();
        int expectedTerm = group.getStatus(leader).term();
        int lagging = fixture.getFollower(1);
        group.crashMember(lagging);
        for (int count = 0; count < 10; count++) {
            fixture.requestEntry(leader, Urgency.AWAITED, 300_000);
            fixture.scheduler.runFor(50);
        }
        assertThat(fixture.getCommittedCount()).isEqualTo(10);

        group.setBandwidthKbps(5_000, (_, _) -> true);
        group.startMember(lagging);
        fixture.scheduler.runFor(500);
        if (neededForMajority) {
            group.crashMember(fixture.getFollower(2));
        }

        // The backlog needs 4.8 s, so nothing large was sent twice.
        assertThat(fixture.awaitConvergence()).isLessThan(5_500);
        fixture.commitEntries(5);
        assertThat(group.getStatus(leader).term()).isEqualTo(expectedTerm);
    }
}
