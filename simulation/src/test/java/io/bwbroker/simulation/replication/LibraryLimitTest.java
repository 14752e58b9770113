package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.StateMachine.Urgency;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** States in which kafka-raft throws unless the replica keeps it out of them. */
class LibraryLimitTest {
    static LongStream getSeeds() {
        return LongStream.range(0, Long.getLong("bwbroker.failoverSeeds", 4));
    }

    /** Leaders of a few milliseconds leave records of high terms at offsets that a later leader has compacted. */
    @ParameterizedTest
    @MethodSource("getSeeds")
    void quickFailoversWithACheckpointAfterEveryEntry(long seed) {
        GroupFixture fixture = GroupFixture.startGroup(
                5, seed, GroupFixture.createOptions("checkpointIntervalEntries", 1, "maxInFlightEntries", 10));
        SimulatedGroup<HistoryStateMachine> group = fixture.group;
        Random random = new Random(seed);
        fixture.startLoad(1);
        for (int step = 0; step < 150; step++) {
            int index = random.nextInt(5);
            switch (random.nextInt(4)) {
                case 0 -> group.crashMember(Math.max(0, group.findLeader()));
                case 1 -> group.isolateMember(index);
                default -> {
                    group.healPartitions();
                    group.startAll();
                }
            }
            fixture.scheduler.runFor(random.nextInt(100));
        }
        group.healPartitions();
        group.startAll();
        fixture.commitEntries(5);
        fixture.awaitConvergence();
    }

    @Test
    void followerWithALaterTermThanTheLeadersSnapshotCatchesUp() {
        GroupFixture fixture = GroupFixture.startGroup(
                3, 1, GroupFixture.createOptions("checkpointIntervalEntries", 1, "maxInFlightEntries", 1000));
        SimulatedGroup<HistoryStateMachine> group = fixture.group;
        int leader = group.findLeader();
        int firstTerm = group.getStatus(leader).term();
        group.isolateMember(leader);
        for (int count = 0; count < 250; count++) {
            // Entries of this size are applied one at a time, so a checkpoint falls between them.
            fixture.requestEntry(leader, Urgency.AWAITED, 40_000);
            fixture.scheduler.runFor(1);
        }
        IntPredicate hasLaterTerm =
                index -> group.getDisk(index).batches.stream().anyMatch(batch -> batch.term() > firstTerm);
        fixture.waitUntil("a follower wins", () -> IntStream.range(0, 3).anyMatch(hasLaterTerm));
        int winner = IntStream.range(0, 3).filter(hasLaterTerm).findFirst().orElseThrow();
        group.healPartitions();
        group.isolateMember(winner);
        group.crashMember(winner);
        group.crashMember(3 - leader - winner);
        group.startMember(3 - leader - winner);
        fixture.awaitConvergence();
        fixture.scheduler.runFor(1000);
        assertThat(group.getDisk(leader).logStart.epoch()).isEqualTo(firstTerm);
        assertThat(group.getDisk(leader).getLogStartOffset())
                .isGreaterThan(group.getDisk(winner).getLogEndOffset());

        group.healPartitions();
        group.startMember(winner);
        fixture.awaitConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void membersThatLostTheElectionRestart(boolean leaderRecorded) {
        for (long seed = 0; seed < 20; seed++) {
            restartLosers(seed, leaderRecorded);
        }
    }

    /** The library throws if a member that knows no leader is the first to answer, which depends on the seed. */
    private static void restartLosers(long seed, boolean leaderRecorded) {
        GroupFixture fixture = GroupFixture.startGroup(3, seed);
        List<Integer> losers = List.of(fixture.getFollower(1), fixture.getFollower(2));
        IntStream.range(0, 3).forEach(fixture.group::crashMember);
        for (int loser : losers) {
            // The value ends with the indexes of the leader and of the member that got the vote.
            byte[] election = fixture.group.getDisk(loser).read("election");
            election[election.length - 1] = (byte) loser;
            if (!leaderRecorded) {
                election[election.length - 2] = -1;
            }
            fixture.group.getDisk(loser).write("election", election);
        }
        fixture.group.startAll();
        fixture.commitEntries(5);
        fixture.awaitConvergence();
    }
}
