package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.raft.replica.Membership;
import io.bwbroker.raft.replica.Replica;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of the members, each with one chosen fault. {@link RandomMembershipTest} has the random ones. */
class MembershipTest {
    private ChangingGroup changing;
    private SimulatedGroup<HistoryStateMachine> group;

    private void startGroup(int memberCount) {
        changing = new ChangingGroup(memberCount, memberCount, GroupFixture.SMALL_CHECKPOINTS);
        group = changing.group;
        changing.runFor(3000);
    }

    @Test
    void groupGrowsFromOneToSevenAndBackWithShortPauses() {
        startGroup(1);
        long startMs = changing.fixture.scheduler.getMonotonicMs();
        for (int index = 1; index < Membership.MAX_MEMBER_COUNT; index++) {
            assertThat(changing.addMember("added-" + index)).isEqualTo(index);
            changing.awaitConvergence();
        }
        while (changing.getMembership().listMemberIds().size() > 1) {
            changing.removeMember(group.findLeader());
            changing.awaitConvergence();
        }
        assertThat(changing.getVersionCount()).isEqualTo(1 + 2 * 6 + 6);
        assertThat(changing.fixture.scheduler.getMonotonicMs() - startMs).isLessThan(15_000);
    }

    @Test
    void fiveMembersSurviveTwoFailuresAndNotThree() {
        startGroup(3);
        changing.addMember("d");
        changing.addMember("e");
        group.wipeDisk(0);
        group.wipeDisk(1);
        changing.awaitCommits();
        group.crashMember(2);
        assertNoCommit();
    }

    @Test
    void learnerCountsTowardNoMajority() {
        startGroup(3);
        int learnerIndex = changing.addLearner("d");
        changing.awaitCommits();
        int leaderIndex = group.findLeader();
        group.crashMember((leaderIndex + 1) % 3);
        changing.awaitCommits();

        group.crashMember((leaderIndex + 2) % 3);
        changing.startLearner();
        assertNoCommit();
        assertThat(changing.getMembership().learnerIndex()).isEqualTo(learnerIndex);
    }

    @Test
    void learnerThatNeverStartedIsRemoved() {
        startGroup(3);
        changing.addLearner("d");
        changing.requestRemoval("d");
        changing.awaitTarget();
        assertThat(changing.addMember("e")).isEqualTo(3);
    }

    @Test
    void learnerOfAnOnlyVoterAppliesNothingThatAPowerLossRemoves() {
        for (int delayMs = 0; delayMs < 200; delayMs += 10) {
            startGroup(1);
            group.setDiskLatency(0, 80);
            changing.addLearner("b");
            changing.startLearner();
            changing.waitUntil(
                    "the learner applies", () -> group.getStateMachine(1).getAppliedCount() > 0);
            changing.runFor(delayMs);
            group.cutPower(0);
            group.startMember(0);
            changing.awaitTarget();
            changing.awaitConvergence();
        }
    }

    @Test
    void deadMemberIsReplacedByAnotherNode() {
        startGroup(3);
        int deadIndex = group.findLeader();
        group.cutPower(deadIndex);
        changing.addMember("d");
        changing.removeMember(deadIndex);
        group.crashMember(group.findLeader());
        changing.awaitConvergence();
    }

    @Test
    void removalWaitsUntilTheOtherMembersHaveAMajority() {
        startGroup(3);
        int deadIndex = changing.fixture.getFollower(1);
        int liveIndex = changing.fixture.getFollower(2);
        changing.requestAddition(group.getNodeId(0));
        changing.requestRemoval(group.getNodeId(0));
        group.crashMember(deadIndex);
        changing.awaitCommits();
        assertThat(changing.getReplica(group.findLeader()).canRemoveMember(group.getNodeId(liveIndex)))
                .isFalse();
        assertThat(changing.getReplica(group.findLeader()).canRemoveMember(group.getNodeId(deadIndex)))
                .isTrue();

        changing.requestRemoval(group.getNodeId(liveIndex));
        changing.runFor(10_000);
        changing.awaitCommits();
        assertThat(changing.getVersionCount()).isEqualTo(1);
        group.startMember(deadIndex);
        changing.awaitTarget();
    }

    /** They are a majority of the membership that they know. */
    @Test
    void removedMembersOnTheirOldDisksElectNobody() {
        startGroup(3);
        changing.addMember("d");
        changing.addMember("e");
        group.crashMember(0);
        group.crashMember(1);
        changing.removeMember(0);
        changing.removeMember(1);
        int term = group.getStatus(group.findLeader()).term();

        group.startAll();
        changing.runFor(10_000);
        assertThat(group.getStatus(group.findLeader()).term()).isEqualTo(term);
        assertThat(group.getStatus(0).leaderIndex()).isEqualTo(-1);
        assertThat(changing.getReplica(1).isCutOff()).isTrue();
        changing.awaitConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberThatMissedEveryChangeLearnsThem(boolean losesDisk) {
        startGroup(3);
        group.crashMember(0);
        changing.addMember("d");
        changing.addMember("e");
        changing.removeMember(1);
        assertThat(changing.addMember("f")).isEqualTo(1);
        if (losesDisk) {
            group.wipeDisk(0);
        }
        group.startMember(0);
        changing.awaitConvergence();
        assertThat(changing.getReplica(0).getMembership().listVoterIds())
                .containsExactly("node-0", "f", "node-2", "d", "e");
    }

    @Test
    void copiedDisksNeedTheVotesOfAllCurrentMembers() {
        startGroup(5);
        group.crashMember(1);
        changing.removeMember(1);
        changing.awaitConvergence();
        changing.streamMemberIndexes().forEach(index -> group.restoreDisk(index, group.copyDisk(index)));
        IntStream.of(0, 2, 3).forEach(group::startMember);
        assertNoCommit();
        group.startMember(4);
        changing.awaitConvergence();
    }

    @Test
    void clockOfARemovedMemberDoesNotCount() {
        startGroup(5);
        group.setClockOffset(3, 3_600_000);
        group.setClockOffset(4, 3_600_000);
        changing.runFor(3000);
        changing.removeMember(3);
        changing.removeMember(4);
        group.setClockOffset(2, 3_600_000);
        changing.runFor(3000);
        long nowMs = group.getProcess(0).getWallClockMs();
        assertThat(changing.getReplica(2).getMajorityTimeMs(0).orElseThrow()).isBetween(nowMs - 100, nowMs + 100);
    }

    @Test
    void preferredLeaderIsFollowedByItsId() {
        startGroup(3);
        group.setPreferredLeaders(1, 2);
        changing.waitUntil("member 1 leads", () -> group.findLeader() == 1);
        changing.removeMember(1);
        assertThat(changing.addMember("d")).isEqualTo(1);
        changing.runFor(10_000);
        assertThat(List.of(group.findLeader(), group.getStatus(1).role())).containsExactly(2, Replica.Role.FOLLOWER);
    }

    private void assertNoCommit() {
        changing.runFor(1000);
        int committedCount = changing.fixture.getCommittedCount();
        changing.runFor(10_000);
        assertThat(changing.fixture.getCommittedCount()).isEqualTo(committedCount);
    }
}
