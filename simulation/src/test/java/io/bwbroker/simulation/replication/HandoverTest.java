package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.raft.replica.Replica;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class HandoverTest {
    private static final int SEED_COUNT = Integer.getInteger("bwbroker.handoverSeeds", 3);
    private static final long OBSERVATION_MS = 15_000;

    enum Fault {
        NEIGHBOUR_CUT,
        SLOW_DISK,
        VERY_SLOW_DISK,
        PACKET_LOSS,
        INBOUND_PACKET_LOSS;

        void inject(GroupFixture fixture, int index) {
            switch (this) {
                case NEIGHBOUR_CUT -> fixture.group.cutFromNeighbour(index, 1);
                case SLOW_DISK -> fixture.group.setDiskLatency(index, 100);
                case VERY_SLOW_DISK -> fixture.group.setDiskLatency(index, 450);
                case PACKET_LOSS -> fixture.group.setPacketLoss(index, 0.05);
                case INBOUND_PACKET_LOSS -> fixture.group.setInboundPacketLoss(index, 0.05);
            }
        }
    }

    private static void runSeeds(int memberCount, Consumer<GroupFixture> scenario) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            GroupFixture fixture = GroupFixture.startGroup(memberCount, seed);
            fixture.startLoad(5);
            fixture.scheduler.runFor(2000);
            scenario.accept(fixture);
        }
    }

    private static long awaitHandover(GroupFixture fixture, int leader) {
        return fixture.waitUntil(
                "another member leads", () -> fixture.group.findLeader() >= 0 && fixture.group.findLeader() != leader);
    }

    private static void assertNoElection(GroupFixture fixture) {
        int leaderCount = fixture.history.termsWithLeader.size();
        fixture.scheduler.runFor(OBSERVATION_MS);
        assertThat(fixture.history.termsWithLeader).hasSize(leaderCount);
    }

    @ParameterizedTest
    @CsvSource({
        "NEIGHBOUR_CUT, 3, 1000",
        "NEIGHBOUR_CUT, 5, 1000",
        "SLOW_DISK, 3, 2000",
        "SLOW_DISK, 5, 2000",
        "VERY_SLOW_DISK, 3, 3000",
        "PACKET_LOSS, 3, 3000",
        "PACKET_LOSS, 5, 3000",
        "INBOUND_PACKET_LOSS, 3, 3000",
        "INBOUND_PACKET_LOSS, 5, 3000"
    })
    void impairedLeaderHandsOverOnce(Fault fault, int memberCount, long limitMs) {
        runSeeds(memberCount, fixture -> {
            int leader = fixture.group.findLeader();
            int leaderCount = fixture.history.termsWithLeader.size();
            fault.inject(fixture, leader);
            assertThat(awaitHandover(fixture, leader)).isLessThan(limitMs);
            assertNoElection(fixture);
            assertThat(fixture.history.termsWithLeader).hasSize(leaderCount + 1);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"NEIGHBOUR_CUT", "SLOW_DISK"})
    void successorIsTheHealthyFollower(Fault fault) {
        runSeeds(3, fixture -> {
            int leader = fixture.group.findLeader();
            int healthy = fixture.getFollower(2);
            fault.inject(fixture, fixture.getFollower(1));
            fault.inject(fixture, leader);
            awaitHandover(fixture, leader);
            assertThat(fixture.group.findLeader()).isEqualTo(healthy);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"NEIGHBOUR_CUT", "SLOW_DISK", "PACKET_LOSS", "INBOUND_PACKET_LOSS"})
    void faultOfEveryMemberCausesNoElection(Fault fault) {
        runSeeds(3, fixture -> {
            fixture.getRunningMembers().forEach(index -> fault.inject(fixture, index));
            int leader = fixture.group.findLeader();
            int term = fixture.group.getStatus(leader).term();
            fixture.scheduler.runFor(OBSERVATION_MS);
            assertThat(fixture.group.getStatus(leader).term()).isEqualTo(term);
        });
    }

    @ParameterizedTest
    @EnumSource(Fault.class)
    void faultOfOneFollowerCausesNoElection(Fault fault) {
        runSeeds(3, fixture -> {
            fault.inject(fixture, fixture.getFollower(1));
            assertNoElection(fixture);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"NEIGHBOUR_CUT", "SLOW_DISK"})
    void followersThatLackAnotherNeighbourAreNotBetter(Fault fault) {
        runSeeds(3, fixture -> {
            fixture.group.cutFromNeighbour(fixture.getFollower(1), 0);
            fixture.group.cutFromNeighbour(fixture.getFollower(2), 2);
            fault.inject(fixture, fixture.group.findLeader());
            assertNoElection(fixture);
        });
    }

    @ParameterizedTest
    @CsvSource({"PACKET_LOSS, 3", "PACKET_LOSS, 5", "INBOUND_PACKET_LOSS, 3", "INBOUND_PACKET_LOSS, 5"})
    void lossyLeaderHandsOverUnderLightLoad(Fault fault, int memberCount) {
        runSeeds(memberCount, fixture -> {
            fixture.startLoad(12);
            int leader = fixture.group.findLeader();
            fault.inject(fixture, leader);
            assertThat(awaitHandover(fixture, leader)).isLessThan(3000);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"PACKET_LOSS", "INBOUND_PACKET_LOSS"})
    void lossOfTwoMembersDoesNotCirculateLeadership(Fault fault) {
        runSeeds(3, fixture -> {
            fault.inject(fixture, fixture.getFollower(1));
            fault.inject(fixture, fixture.group.findLeader());
            assertNoElection(fixture);
        });
    }

    @Test
    void lightLossOfEveryMemberCausesNoElection() {
        runSeeds(3, fixture -> {
            fixture.getRunningMembers().forEach(index -> fixture.group.setPacketLoss(index, 0.015));
            assertNoElection(fixture);
        });
    }

    @Test
    void followersOfAHealthyLeaderProbeNothing() {
        runSeeds(3, fixture -> {
            fixture.scheduler.runFor(2000);
            assertThat(fixture.getRunningMembers()
                            .mapToLong(index -> fixture.group.getProbe(index).getProbeCount()))
                    .containsOnly(0L);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5, 7})
    void transferReachesItsTarget(int memberCount) {
        runSeeds(memberCount, fixture -> {
            for (int distance = 1; distance < 2 * memberCount; distance++) {
                int leader = fixture.group.findLeader();
                int target = fixture.getFollower(1 + distance % (memberCount - 1));
                SimulatedProcess process = fixture.group.getProcess(leader);
                process.execute(() -> process.getReplica().transferLeadership(target));
                assertThat(awaitHandover(fixture, leader)).isLessThan(200);
                assertThat(fixture.group.findLeader()).isEqualTo(target);
                fixture.scheduler.runFor(100);
            }
        });
    }

    @Test
    void leaderStaysIfItsTargetDoesNotCatchUp() {
        runSeeds(3, fixture -> {
            int target = fixture.getFollower(1);
            fixture.group.pauseMember(target);
            fixture.scheduler.runFor(50);
            Replica replica =
                    fixture.group.getProcess(fixture.group.findLeader()).getReplica();
            replica.transferLeadership(target);
            assertNoElection(fixture);
            assertThat(replica.canLead(target)).isFalse();
            fixture.commitEntries(5);
        });
    }
}
