package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.raft.replica.Replica.Role;
import io.bwbroker.raft.replica.ReplicaOptions;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are virtual time, so they do not depend on the machine. */
class FailoverTest {
    private static final int SEED_COUNT = 20;
    private static final long STARVATION_MS = 20_000;
    private static final long MAX_STALL_MS = 1500;

    /** Runs {@code scenario} for each seed on a group under load, or on an idle one for odd seeds. */
    private static void runSeeds(int memberCount, Consumer<GroupFixture> scenario) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            GroupFixture fixture = GroupFixture.startGroup(memberCount, seed);
            if (seed % 2 == 0) {
                fixture.startLoad(5);
            }
            fixture.scheduler.runFor(1000 + 13L * seed);
            try {
                scenario.accept(fixture);
            } catch (AssertionError failure) {
                throw new AssertionError("seed=" + seed, failure);
            }
        }
    }

    private static long awaitNewLeader(GroupFixture fixture, int oldLeader) {
        return fixture.waitUntil(
                "a new leader", () -> fixture.group.findLeader() >= 0 && fixture.group.findLeader() != oldLeader);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 7})
    void killedLeaderIsReplacedAtOnce(int memberCount) {
        runSeeds(memberCount, fixture -> {
            int leader = fixture.group.findLeader();
            fixture.group.crashMember(leader);
            assertThat(awaitNewLeader(fixture, leader)).isLessThan(50);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void pausedLeaderIsReplacedAndRejoins(int memberCount) {
        runSeeds(memberCount, fixture -> {
            int leader = fixture.group.findLeader();
            fixture.group.pauseMember(leader);
            assertThat(awaitNewLeader(fixture, leader)).isLessThan(650);
            int term = fixture.group.getStatus(fixture.group.findLeader()).term();
            fixture.scheduler.runFor(2000);
            fixture.group.resumeMember(leader);
            fixture.stopLoad();
            assertThat(fixture.awaitConvergence()).isLessThan(1000);
            assertThat(fixture.group.getStatus(leader).term()).isEqualTo(term);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void isolatedLeaderResignsAndRejoinsAfterHealing(int memberCount) {
        runSeeds(memberCount, fixture -> {
            int leader = fixture.group.findLeader();
            fixture.group.isolateMember(leader);
            long electionMs = awaitNewLeader(fixture, leader);
            assertThat(electionMs).isLessThan(400);
            // The library counts its 750 ms from the answer to the last fetch, which may be held for 180 ms.
            fixture.scheduler.runFor(950 - electionMs);
            assertThat(fixture.group.getStatus(leader).role()).isNotEqualTo(Role.LEADER);
            fixture.scheduler.runFor(5000);
            fixture.stopLoad();
            fixture.group.healPartitions();
            assertThat(fixture.awaitConvergence()).isLessThan(1000);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void leadershipIsTransferred(int memberCount) {
        runSeeds(memberCount, fixture -> {
            int leader = fixture.group.findLeader();
            SimulatedProcess process = fixture.group.getProcess(leader);
            process.execute(process.getReplica()::transferLeadership);
            assertThat(awaitNewLeader(fixture, leader)).isLessThan(100);
            assertThat(fixture.group.getStatus(leader).role()).isNotEqualTo(Role.LEADER);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void pauseOfTheWholeMachineCausesNoElection(int memberCount) {
        runSeeds(memberCount, fixture -> {
            fixture.getRunningMembers().forEach(fixture.group::pauseMember);
            fixture.scheduler.runFor(5000);
            fixture.getRunningMembers().forEach(fixture.group::resumeMember);
            assertLeaderStays(fixture);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void closedConnectionOfOneFollowerDoesNotStopTheGroup(int memberCount) {
        runSeeds(memberCount, fixture -> {
            fixture.group.resetConnection(fixture.getFollower(1), fixture.group.findLeader());
            assertLeaderStays(fixture);
        });
    }

    /** Each pause delays a heartbeat enough for a probe, but stays below the fetch timeout. */
    @ParameterizedTest
    @ValueSource(ints = {50, 80, 110, 140})
    void distantLeaderThatPausesBrieflyIsNotReportedLost(int roundTripMs) {
        runSeeds(3, fixture -> {
            fixture.group.setRoundTripMs(roundTripMs);
            int leader = fixture.group.findLeader();
            for (int count = 0; count < 10; count++) {
                fixture.scheduler.runFor(3000 + 17L * count);
                fixture.group.pauseMember(leader);
                fixture.scheduler.runFor(250);
                fixture.group.resumeMember(leader);
            }
            assertLeaderStays(fixture);
        });
    }

    @Test
    void isolatedFollowerDoesNotDeposeTheLeader() {
        runSeeds(3, fixture -> {
            fixture.group.isolateMember(fixture.getFollower(1));
            fixture.scheduler.runFor(3000);
            fixture.group.healPartitions();
            assertLeaderStays(fixture);
        });
    }

    /** Each member runs for 10 ms between stalls, whose limit grows to nearly three times the fetch timeout. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void starvationCausesNoElectionAndFailoverIsFastAgainAfterIt(int memberCount) {
        runSeeds(memberCount, fixture -> {
            Random random = new Random(fixture.scheduler.getMonotonicMs());
            long startMs = fixture.scheduler.getMonotonicMs();
            fixture.getRunningMembers().forEach(index -> stallRepeatedly(fixture, index, random, startMs));
            fixture.scheduler.runFor(STARVATION_MS + 10_000);
            assertLeaderStays(fixture);
            if (memberCount > 2) {
                int leader = fixture.group.findLeader();
                fixture.group.pauseMember(leader);
                assertThat(awaitNewLeader(fixture, leader)).isLessThan(650);
            }
        });
    }

    private static void stallRepeatedly(GroupFixture fixture, int index, Random random, long startMs) {
        long elapsedMs = fixture.scheduler.getMonotonicMs() - startMs;
        if (elapsedMs >= STARVATION_MS) {
            return;
        }
        long stallMs = random.nextLong(Math.min(150 + elapsedMs / 5, MAX_STALL_MS));
        fixture.group.pauseMember(index);
        fixture.scheduler.scheduleTask(TimeUnit.MILLISECONDS.toNanos(stallMs), () -> fixture.group.resumeMember(index));
        fixture.scheduler.scheduleTask(
                TimeUnit.MILLISECONDS.toNanos(stallMs + 10), () -> stallRepeatedly(fixture, index, random, startMs));
    }

    private static void assertLeaderStays(GroupFixture fixture) {
        fixture.scheduler.runFor(2000);
        fixture.commitEntries(5);
        fixture.awaitConvergence();
        assertThat(fixture.history.termsWithLeader).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
    void newGroupAndRestartedGroupElectWithAnyMajority(int memberCount) {
        GroupFixture fixture = new GroupFixture(memberCount, 1, ReplicaOptions.DEFAULT);
        for (int firstIndex = 0; firstIndex < memberCount; firstIndex++) {
            for (int count = 0; count <= memberCount / 2; count++) {
                fixture.group.startMember((firstIndex + count) % memberCount);
            }
            assertThat(fixture.commitEntries(10)).isLessThan(2000);
            IntStream.range(0, memberCount).forEach(fixture.group::cutPower);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void restartedGroupElectsOnceItsMembersAreConnected(int memberCount) {
        runSeeds(memberCount, fixture -> {
            fixture.startLoad(1);
            fixture.scheduler.runFor(20);
            IntStream.range(0, memberCount).forEach(fixture.group::crashMember);
            fixture.group.startAll();
            assertThat(awaitNewLeader(fixture, -1)).isLessThan(300);
        });
    }

    @Test
    void majorityTimeIgnoresOneWrongClockAndFollowsTwo() {
        GroupFixture fixture = GroupFixture.startGroup(3, 1);
        long hourMs = TimeUnit.HOURS.toMillis(1);
        fixture.group.setClockOffset(fixture.group.findLeader(), 5 * hourMs);
        assertMajorityClockOffset(fixture, 0);
        fixture.group.setClockOffset(fixture.getFollower(1), hourMs);
        assertMajorityClockOffset(fixture, hourMs);
    }

    @ParameterizedTest
    @CsvSource({"3, -1", "3, 1", "4, -1", "4, 1", "5, -1", "5, 1"})
    void majorityTimeIgnoresOneWrongClockWhileAMemberIsDown(int memberCount, int offsetHours) {
        GroupFixture fixture = new GroupFixture(memberCount, 1, ReplicaOptions.DEFAULT);
        fixture.group.setClockOffset(1, TimeUnit.HOURS.toMillis(offsetHours));
        IntStream.range(1, memberCount).forEach(fixture.group::startMember);

        assertMajorityClockOffset(fixture, 0);
    }

    /** The reference time is a minute old, so it does not rule out the slow clock. */
    @ParameterizedTest
    @CsvSource({"-30000", "30000"})
    void restartedMemberLearnsTheClockOfOneThatIsDown(long offsetMs) {
        GroupFixture fixture = GroupFixture.startGroup(3, 1);
        fixture.group.setClockOffset(1, offsetMs);
        fixture.scheduler.runFor(60_000);
        fixture.group.crashMember(2);

        for (int index = 0; index < 2; index++) {
            fixture.group.crashMember(index);
            fixture.group.startMember(index);
            assertMajorityClockOffset(fixture, 0);
        }
    }

    private static void assertMajorityClockOffset(GroupFixture fixture, long expectedOffsetMs) {
        fixture.scheduler.runFor(1100);
        long expectedMs = SimulatedGroup.START_TIME_MS + fixture.scheduler.getMonotonicMs() + expectedOffsetMs;
        fixture.getRunningMembers()
                .forEach(index -> assertThat(fixture.group
                                .getProcess(index)
                                .getReplica()
                                .getMajorityTimeMs(SimulatedGroup.START_TIME_MS)
                                .orElseThrow())
                        .isBetween(expectedMs - 5, expectedMs + 5));
    }

    @Test
    void majorityTimeIsUnknownWithoutAMajority() {
        GroupFixture fixture = new GroupFixture(3, 1, ReplicaOptions.DEFAULT);
        fixture.group.startMember(0);
        fixture.scheduler.runFor(1000);
        assertThat(fixture.group.getProcess(0).getReplica().getMajorityTimeMs(SimulatedGroup.START_TIME_MS))
                .isEmpty();
    }
}
