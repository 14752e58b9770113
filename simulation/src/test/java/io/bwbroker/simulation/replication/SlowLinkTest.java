package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.StateMachine.Urgency;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A message takes longer than every timeout of the group. */
class SlowLinkTest {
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

        group.setBandwidthKbps(5_000);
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
