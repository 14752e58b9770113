package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.raft.replica.RaftReplica;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member's state thread is in one long turn, and another thread sends its keep-alives. */
class BusyMemberTest {
    private final GroupFixture fixture = GroupFixture.startGroup(3, 1);
    private final SimulatedGroup<HistoryStateMachine> group = fixture.group;
    private final int leader = group.findLeader();
    private final int term = group.getStatus(leader).term();

    @Test
    void busyLeaderKeepsItsTerm() {
        checkTermSurvivesLongTurn(List.of(leader));
    }

    @Test
    void leaderOfBusyFollowersKeepsItsTerm() {
        checkTermSurvivesLongTurn(List.of(fixture.getFollower(1), fixture.getFollower(2)));
    }

    @Test
    void leaderKeepsItsTermAcrossAnnouncedPause() {
        ((RaftReplica) group.getProcess(leader).getReplica()).announcePause();
        group.pauseMember(leader);
        fixture.scheduler.runFor(1_200);
        group.resumeMember(leader);

        fixture.commitEntries(20);
        assertThat(group.getStatus(leader).term()).isEqualTo(term);
    }

    @Test
    void starvedLeaderDoesNotBlameItsDisk() {
        fixture.startLoad(20);
        for (int count = 0; count < 100; count++) {
            if (count == 20) {
                group.setDiskLatency(leader, 100);
            }
            group.pauseMember(leader);
            fixture.scheduler.runFor(95);
            group.resumeMember(leader);
            fixture.scheduler.runFor(5);
        }

        assertThat(group.getStatus(leader).term()).isEqualTo(term);
    }

    @Test
    void leaderIsReplacedOnceItsKeepAlivesEnd() {
        int follower = fixture.getFollower(1);
        runLongTurn(List.of(leader));

        assertThat(fixture.waitUntil(
                        "the term ends", () -> group.getStatus(follower).term() > term))
                .isLessThan(600);
    }

    private void checkTermSurvivesLongTurn(List<Integer> busyMembers) {
        fixture.startLoad(20);
        fixture.scheduler.runFor(100);
        runLongTurn(busyMembers);
        busyMembers.forEach(group::resumeMember);

        fixture.commitEntries(20);
        fixture.awaitConvergence();
        assertThat(group.getStatus(leader).term()).isEqualTo(term);
    }

    private void runLongTurn(List<Integer> busyMembers) {
        busyMembers.forEach(group::pauseMember);
        for (int count = 0; count < 50; count++) {
            fixture.scheduler.runFor(100);
            busyMembers.forEach(index -> ((RaftReplica) group.getProcess(index).getReplica()).sendKeepAlives());
        }
    }
}
