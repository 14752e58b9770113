package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.StateMachine.Urgency;
import io.bwbroker.raft.replica.Replica;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The members are in different data centres. */
class DistantGroupTest {
    private record PendingRecord(long arrivalMs, int entryNumber) {}

    /** Adds a record every millisecond for 2 s, and returns the longest time until one was applied. */
    private static long measureMaxLatencyMs(GroupFixture fixture) {
        int leader = fixture.group.findLeader();
        HistoryStateMachine stateMachine = fixture.group.getStateMachine(leader);
        Queue<PendingRecord> pendingRecords = new ArrayDeque<>();
        long maxLatencyMs = 0;
        for (long nowMs = 0; nowMs < 2000; nowMs++) {
            long arrivalMs = nowMs;
            fixture.group.getProcess(leader).execute(() -> {
                stateMachine.requestEntry(Urgency.AWAITED, 64);
                pendingRecords.add(new PendingRecord(arrivalMs, stateMachine.getNextEntryNumber()));
            });
            fixture.scheduler.runFor(1);
            maxLatencyMs = Math.max(maxLatencyMs, nowMs + 1 - pendingRecords.element().arrivalMs);
            pendingRecords.removeIf(pending -> pending.entryNumber <= stateMachine.getAppliedCount());
        }
        return maxLatencyMs;
    }

    private static GroupFixture startGroup(int memberCount, long roundTripMs) {
        GroupFixture fixture = GroupFixture.startDistantGroup(memberCount, 1, roundTripMs);
        fixture.scheduler.runFor(1000);
        return fixture;
    }

    @ParameterizedTest
    @CsvSource({"2, 20", "3, 8", "3, 20", "4, 20", "5, 20", "7, 20", "3, 80", "5, 140"})
    void recordIsDurableAfterOneRoundTrip(int memberCount, long roundTripMs) {
        GroupFixture fixture = startGroup(memberCount, roundTripMs);
        long startCount = fixture.group.getMessageCount();

        assertThat(measureMaxLatencyMs(fixture)).isBetween(roundTripMs, roundTripMs * 9 / 8 + 7);
        assertThat(fixture.group.getMessageCount() - startCount)
                .as("messages, of which none may be repeated")
                .isLessThan(2L * fixture.getCommittedCount() * (memberCount / 2) + 50L * memberCount);
        assertThat(fixture.getCommittedCount()).isLessThanOrEqualTo((int) (2000 * 8 / roundTripMs) + 10);
    }

    @Test
    void slowDisksOfNearbyMembersKeepOneEntryInFlight() {
        GroupFixture fixture = startGroup(3, 0);
        fixture.getRunningMembers().forEach(index -> fixture.group.setDiskLatency(index, 15));
        fixture.group.setProcessorLoadPercent(35);
        fixture.startLoad(1);
        fixture.awaitRoundTripMeasurement();

        Replica leader = fixture.group.getProcess(fixture.group.findLeader()).getReplica();
        assertThat(fixture.scheduler.runUntil(
                        () -> leader.getStatistics().logEndOffset()
                                        - leader.getStatistics().appliedOffset()
                                > 1,
                        2000))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void nearestFollowerCompletesTheMajority(int distance) {
        GroupFixture fixture = startGroup(3, 20);
        int leader = fixture.group.findLeader();
        int nearest = fixture.getFollower(distance);
        fixture.group.setRoundTripMs(0, (fromIndex, toIndex) -> fromIndex + toIndex == leader + nearest);
        fixture.scheduler.runFor(1000);

        assertThat(measureMaxLatencyMs(fixture)).isLessThan(8);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void lostFollowerDelaysRecordsOnlyUntilAnotherIsPromoted(int distance) {
        GroupFixture fixture = startGroup(3, 20);
        fixture.commitEntries(100);
        fixture.group.isolateMember(fixture.getFollower(distance));

        assertThat(measureMaxLatencyMs(fixture)).isLessThan(110);
        assertThat(measureMaxLatencyMs(fixture)).isLessThan(30);
    }

    /** A pause makes the follower find many early responses at once, or discard them if it has suspected the leader. */
    @ParameterizedTest
    @ValueSource(longs = {10, 100, 400, 700})
    void streamResumesAfterPauseOfTheOnlyFollower(long pauseMs) {
        GroupFixture fixture = startGroup(2, 20);
        int follower = fixture.getFollower(1);
        fixture.startLoad(1);
        fixture.scheduler.runFor(100);
        fixture.group.pauseMember(follower);
        fixture.scheduler.runFor(pauseMs);
        fixture.group.resumeMember(follower);
        fixture.scheduler.runFor(100);

        assertThat(measureMaxLatencyMs(fixture)).isLessThan(30);
    }

    @ParameterizedTest
    @CsvSource({"3, 20", "3, 80", "5, 80", "3, 160", "3, 300"})
    void distanceCausesNoElection(int memberCount, long roundTripMs) {
        GroupFixture fixture = startGroup(memberCount, roundTripMs);
        int expectedTerm = fixture.group.getStatus(fixture.group.findLeader()).term();
        fixture.scheduler.runFor(5000);
        fixture.startLoad(5);
        fixture.scheduler.runFor(5000);

        assertThat(fixture.getRunningMembers()
                        .map(index -> fixture.group.getStatus(index).term()))
                .containsOnly(expectedTerm);
    }

    /** The detection takes half a round trip more, and the pre-vote, the vote and the first entry take four. */
    @ParameterizedTest
    @CsvSource({"3, 20", "5, 20", "3, 80", "5, 80", "3, 160", "5, 160", "3, 300"})
    void lostLeaderIsReplacedInOneElection(int memberCount, long roundTripMs) {
        for (int seed = 0; seed < 10; seed++) {
            GroupFixture fixture = GroupFixture.startDistantGroup(memberCount, seed, roundTripMs);
            fixture.startLoad(5);
            fixture.scheduler.runFor(3000 + 17 * seed);
            int leader = fixture.group.findLeader();
            int expectedTerm = fixture.group.getStatus(leader).term() + 1;
            fixture.group.isolateMember(leader);
            fixture.group.cutPower(leader);

            assertThat(fixture.waitUntil("a follower leads", () -> fixture.group.findLeader() >= 0))
                    .as("seed=%s", seed)
                    .isLessThan(400 + 6 * roundTripMs);
            assertThat(fixture.group.getStatus(fixture.group.findLeader()).term())
                    .as("seed=%s", seed)
                    .isEqualTo(expectedTerm);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 0, 0", "3, 20, 0", "3, 20, 1", "5, 80, 0", "5, 20, 2"})
    void onlyTheIsolatedMemberCountsAsCutOff(int memberCount, long roundTripMs, int distance) {
        GroupFixture fixture = startGroup(memberCount, roundTripMs);
        int isolated = fixture.getFollower(distance);
        IntPredicate isCutOff =
                index -> fixture.group.getProcess(index).getReplica().isCutOff();
        BooleanSupplier isAnotherCutOff =
                () -> fixture.getRunningMembers().filter(isCutOff).anyMatch(index -> index != isolated);
        fixture.startLoad(5);
        fixture.scheduler.runFor(500);
        fixture.group.isolateMember(isolated);

        assertThat(fixture.scheduler.runUntil(isAnotherCutOff, distance == 0 ? 850 : 1300))
                .isFalse();
        assertThat(isCutOff.test(isolated)).isTrue();
        assertThat(fixture.scheduler.runUntil(isAnotherCutOff, 5000)).isFalse();
        fixture.group.healPartitions();
        fixture.waitUntil("the member is reachable", () -> !isCutOff.test(isolated));
    }

    @ParameterizedTest
    @CsvSource({"3, 20", "5, 20", "3, 80", "3, 160"})
    void transferReachesItsTarget(int memberCount, long roundTripMs) {
        GroupFixture fixture = startGroup(memberCount, roundTripMs);
        fixture.startLoad(5);
        for (int distance = 1; distance < memberCount; distance++) {
            fixture.scheduler.runFor(1000);
            int target = fixture.getFollower(distance);
            SimulatedProcess process = fixture.group.getProcess(fixture.group.findLeader());
            process.execute(() -> process.getReplica().transferLeadership(target));

            assertThat(fixture.awaitRole(target, Replica.Role.LEADER)).isLessThan(50 + 7 * roundTripMs);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {20, 160})
    void emptyDiskResyncsUnderLoad(long roundTripMs) {
        GroupFixture fixture =
                GroupFixture.startGroup(3, 1, GroupFixture.createOptions("checkpointIntervalEntries", 100));
        fixture.commitEntries(500);
        fixture.group.setRoundTripMs(roundTripMs);
        fixture.awaitRoundTripMeasurement();
        int follower = fixture.getFollower(1);
        fixture.startLoad(5);
        fixture.group.wipeDisk(follower);
        fixture.group.startMember(follower);

        fixture.waitUntil(
                "the follower is ready", () -> fixture.group.getStatus(follower).ready());
        assertThat(fixture.history.termsWithLeader).hasSize(1);
    }
}
