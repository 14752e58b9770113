package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.StateMachine.Urgency;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A message takes longer than every timeout of the group. */
class SlowLinkTest {
    @ParameterizedTest
    @CsvSource({"3, 1000", "3, 2500", "3, 10000", "4, 2500", "5, 2500", "7, 2500"})
    void leaderWithThrottledUplinkIsReplacedOnce(int memberCount, long kbps) {
        GroupFixture fixture = GroupFixture.startGroup(memberCount, 1);
        int leader = fixture.group.findLeader();
        fixture.group.setBandwidthKbps(kbps, (fromIndex, _) -> fromIndex == leader);

        assertThat(countElectionsUnderLoad(fixture)).isEqualTo(1);
        assertThat(fixture.group.findLeader()).isNotEqualTo(leader);
    }

    @ParameterizedTest
    @CsvSource({"3, 1000", "3, 2500", "5, 2500", "7, 10000"})
    void slowLinksOfAllMembersCauseNoElection(int memberCount, long kbps) {
        GroupFixture fixture = GroupFixture.startGroup(memberCount, 1);
        fixture.group.setBandwidthKbps(kbps, (_, _) -> true);

        assertThat(countElectionsUnderLoad(fixture)).isZero();
    }

    /** The known issue replica-16. The expected election count is zero, as in {@link #slowLinksOfAllMembersCauseNoElection}. */
    @Test
    void expectedFailureLinksOf500KbpsCauseRepeatedElections() {
        GroupFixture fixture = GroupFixture.startGroup(3, 1);
        fixture.group.setBandwidthKbps(500, (_, _) -> true);

        assertThat(countElectionsUnderLoad(fixture)).isGreaterThan(1);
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

    /** Asks the leader for an entry of 200 kB twice a second, for 15 s. */
    private static int countElectionsUnderLoad(GroupFixture fixture) {
        int initialTerm = fixture.group.getStatus(0).term();
        for (int count = 0; count < 30; count++) {
            fixture.waitUntil("a member leads", () -> fixture.group.findLeader() >= 0);
            fixture.requestEntry(fixture.group.findLeader(), Urgency.AWAITED, 200_000);
            fixture.scheduler.runFor(500);
        }
        assertThat(fixture.getCommittedCount()).isPositive();
        return fixture.group.getStatus(0).term() - initialTerm;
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
