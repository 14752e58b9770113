package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.node.replication.Replica.Role;
import java.util.Random;
import java.util.stream.LongStream;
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

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void memberThatLostTheElectionRestartsAsFollower(int memberCount) {
        GroupFixture fixture = GroupFixture.startGroup(memberCount, 1);
        int loser = fixture.getFollower(1);
        int leader = fixture.group.findLeader();
        fixture.group.crashMember(loser);
        byte[] election = fixture.group.getDisk(loser).read("election");
        election[election.length - 1] = (byte) loser;
        fixture.group.getDisk(loser).write("election", election);
        fixture.group.startMember(loser);
        assertThat(fixture.group.getStatus(loser).role()).isNotEqualTo(Role.CANDIDATE);
        fixture.commitEntries(5);
        fixture.awaitConvergence();
        assertThat(fixture.group.findLeader()).isEqualTo(leader);
    }
}
