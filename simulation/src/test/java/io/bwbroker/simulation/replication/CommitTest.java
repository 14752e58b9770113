package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.StateMachine.Urgency;
import io.bwbroker.raft.replica.ReplicaOptions;
import java.lang.ref.WeakReference;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CommitTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void entryIsNotAppliedBeforeTheLeaderHasSyncedIt(int memberCount) {
        GroupFixture fixture = GroupFixture.startGroup(memberCount, 1);
        int leader = fixture.group.findLeader();
        fixture.group.setDiskLatency(leader, 200);
        fixture.requestEntry(leader, Urgency.AWAITED, 64);
        fixture.scheduler.runFor(20);
        SimulatedDisk disk = fixture.group.getDisk(leader);
        assertThat(fixture.getRunningMembers()
                        .filter(index -> fixture.group.getDisk(index).getLogEndOffset() == disk.getLogEndOffset()))
                .as("members that hold the entry while the leader syncs")
                .hasSizeGreaterThan(memberCount / 2);
        fixture.waitUntil("the entry is applied", () -> fixture.getCommittedCount() == 1);
        assertThat(disk.getDurableEndOffset()).isEqualTo(disk.getLogEndOffset());
    }

    @ParameterizedTest
    @CsvSource({
        "AWAITED, 0, 0, 3",
        "AWAITED, 100, 40, 44",
        "FULL, 100, 0, 3",
        "DEFERRED, 0, 50, 54",
        "DEFERRED, 100, 50, 54"
    })
    void urgencyAndLoadSetTheDelayOfAnEntry(Urgency urgency, int loadPercent, long minDelayMs, long maxDelayMs) {
        GroupFixture fixture = GroupFixture.startGroup(3, 1);
        fixture.group.setProcessorLoadPercent(loadPercent);
        fixture.scheduler.runFor(500);
        fixture.requestEntry(fixture.group.findLeader(), urgency, 64);
        assertThat(fixture.waitUntil("the entry is applied", () -> fixture.getCommittedCount() == 1))
                .isBetween(minDelayMs, maxDelayMs);
    }

    @Test
    void minimumIntervalPacesEntries() {
        GroupFixture fixture = GroupFixture.startGroup(3, 1, GroupFixture.createOptions("minEntryIntervalMs", 10));
        assertThat(fixture.commitEntries(100)).isBetween(1000L, 1020L);
    }

    @Test
    void logIsShortUnlessAMemberNeedsIt() {
        GroupFixture fixture =
                GroupFixture.startGroup(3, 1, GroupFixture.createOptions("checkpointIntervalBytes", 200_000));
        SimulatedDisk disk = fixture.group.getDisk(fixture.group.findLeader());
        fixture.commitEntries(1000);
        assertThat(disk.getLogEndOffset() - disk.getLogStartOffset()).isLessThan(500);

        long followerEndOffset = fixture.group.getDisk(fixture.getFollower(1)).getLogEndOffset();
        fixture.group.crashMember(fixture.getFollower(1));
        fixture.commitEntries(1400);
        assertThat(disk.getLogStartOffset()).isLessThan(followerEndOffset);
    }

    @Test
    void largestEntryIsReplicated() {
        GroupFixture fixture = GroupFixture.startGroup(3, 1);
        fixture.requestEntry(fixture.group.findLeader(), Urgency.AWAITED, 4 << 20);
        fixture.waitUntil("the entry is applied", () -> fixture.getCommittedCount() == 1);
        fixture.awaitConvergence();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void entryCostsOneRoundTripPerEagerFollower(int memberCount) {
        GroupFixture fixture = GroupFixture.startGroup(memberCount, 1);
        long startCount = fixture.group.getMessageCount();
        fixture.commitEntries(1000);
        assertThat(fixture.group.getMessageCount() - startCount).isLessThan(2150L * (memberCount / 2));
    }

    @Test
    void leaderRetainsNoAppliedEntry() {
        GroupFixture fixture = GroupFixture.startGroup(3, 1);
        HistoryStateMachine leader = fixture.group.getStateMachine(fixture.group.findLeader());
        fixture.commitEntries(10);
        WeakReference<byte[]> entry = leader.getLastProposedEntry();
        fixture.commitEntries(10);
        System.gc();
        assertThat(entry.refersTo(null)).isTrue();
        fixture.awaitConvergence();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void pausedFollowerDelaysCommitsOnlyUntilAnotherIsPromoted(int memberCount) {
        GroupFixture fixture = GroupFixture.startGroup(memberCount, 1);
        for (int distance = 1; distance < memberCount; distance++) {
            fixture.commitEntries(20);
            int follower = fixture.getFollower(distance);
            fixture.group.pauseMember(follower);
            assertThat(fixture.commitEntries(10)).isLessThan(60);
            fixture.group.resumeMember(follower);
        }
    }

    @Test
    void acknowledgementOfALazyFollowerPostponesNoPromotion() {
        for (int idleMs = 0; idleMs < ReplicaOptions.DEFAULT.heartbeatIntervalMs(); idleMs += 5) {
            GroupFixture fixture = GroupFixture.startGroup(3, 1);
            for (int distance = 1; distance < 3; distance++) {
                fixture.commitEntries(20);
                fixture.scheduler.runFor(idleMs);
                int follower = fixture.getFollower(distance);
                fixture.group.pauseMember(follower);
                assertThat(fixture.commitEntries(10)).as("idleMs=%s", idleMs).isLessThan(48);
                fixture.group.resumeMember(follower);
            }
        }
    }

    @Test
    void lazyFollowerTrailsByLessThanTheLogCache() {
        GroupFixture fixture = GroupFixture.startGroup(3, 1);
        int leader = fixture.group.findLeader();
        int entryBytes = 100 << 10;
        for (int count = 0; count < 100; count++) {
            fixture.requestEntry(leader, Urgency.AWAITED, entryBytes);
            fixture.scheduler.runFor(4);
            long minEndOffset = fixture.getRunningMembers()
                    .mapToLong(index -> fixture.group.getDisk(index).getLogEndOffset())
                    .min()
                    .orElseThrow();
            assertThat((fixture.group.getDisk(leader).getLogEndOffset() - minEndOffset) * entryBytes)
                    .isLessThan(1 << 20);
        }
    }

    @Test
    void followersApplyInBatches() {
        GroupFixture fixture = GroupFixture.startGroup(3, 1);
        HistoryStateMachine follower = fixture.group.getStateMachine(fixture.getFollower(1));
        Set<Long> appliedCounts = new HashSet<>();
        fixture.startLoad(5);
        for (int elapsedMs = 0; elapsedMs < 3000; elapsedMs++) {
            fixture.scheduler.runFor(1);
            appliedCounts.add((long) follower.getAppliedCount());
        }
        fixture.stopLoad();
        assertThat(appliedCounts).hasSizeBetween(6, 12);
        assertThat(fixture.awaitConvergence()).isLessThan(700);
    }

    @Test
    void idleMembersRarelyWakeUp() {
        GroupFixture fixture = GroupFixture.startGroup(4, 1);
        LongSupplier turnCount = () -> fixture.getRunningMembers()
                .mapToLong(index -> fixture.group.getProcess(index).getTurnCount())
                .sum();
        long startCount = turnCount.getAsLong();
        fixture.scheduler.runFor(10_000);
        long turnsPerMemberSecond = (turnCount.getAsLong() - startCount) / 4 / 10;
        assertThat(turnsPerMemberSecond).isLessThan(15);
    }

    @Test
    void groupWithoutAMajorityDoesNotSpin() {
        GroupFixture fixture = new GroupFixture(5, 1, ReplicaOptions.DEFAULT);
        fixture.group.startMember(0);
        fixture.group.startMember(1);
        fixture.scheduler.runFor(10_000);
        assertThat(fixture.group.getProcess(0).getTurnCount() / 10).isLessThan(200);
    }

    /** The log is longer than the 8 MiB at which the library's listener delivers uncommitted records (KAFKA-21234). */
    @Test
    void restartWithALongLogAppliesNoUncommittedEntry() {
        GroupFixture fixture = GroupFixture.startGroup(3, 1);
        int leader = fixture.group.findLeader();
        for (int count = 1; count <= 200; count++) {
            int expectedCount = count;
            fixture.requestEntry(leader, Urgency.AWAITED, 100 << 10);
            fixture.waitUntil("the entry is applied", () -> fixture.getCommittedCount() == expectedCount);
        }
        fixture.awaitConvergence();
        fixture.group.isolateMember(leader);
        fixture.requestEntry(leader, Urgency.AWAITED, 64);
        fixture.scheduler.runFor(10);
        IntStream.range(0, 3).forEach(fixture.group::crashMember);
        fixture.group.startAll();
        fixture.waitUntil("a new leader", () -> fixture.group.findLeader() >= 0);
        fixture.group.healPartitions();
        fixture.awaitConvergence();
        assertThat(fixture.getCommittedCount()).isEqualTo(200);
    }
}
