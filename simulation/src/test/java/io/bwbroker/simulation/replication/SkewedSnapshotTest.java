package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every member is rolled back to its own snapshot. The snapshots were taken one after another, under load. */
class SkewedSnapshotTest {
    private static final int[] MAX_SKEWS_MS = {5, 100, 700, 2000};

    private Random random;

    private GroupFixture fixture;
    private SimulatedGroup<HistoryStateMachine> group;

    static LongStream getSeeds() {
        // In seed 1483 the late member's snapshot follows an election.
        return LongStream.concat(
                LongStream.of(1483), LongStream.range(0, Long.getLong("bwbroker.replicationSeeds", 120)));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("getSeeds")
    void revertedMachinesKeepEveryEntryThatAnySnapshotHadApplied(long seed) {
        SimulatedDisk[] snapshots = takeSnapshotsAndStop(seed);
        for (int index : shuffleMembers()) {
            group.restoreVolume(index, snapshots[index]);
            group.startMember(index);
            fixture.scheduler.runFor(random.nextInt(50));
        }
        assertAllMembersConverge();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("getSeeds")
    void copiedDirectoriesElectOnceTheLastMemberStarts(long seed) {
        SimulatedDisk[] snapshots = takeSnapshotsAndStop(seed);
        for (int index : shuffleMembers()) {
            assertThat(fixture.scheduler.runUntil(() -> group.findLeader() >= 0, random.nextInt(4000)))
                    .isFalse();
            group.restoreDisk(index, snapshots[index]);
            group.startMember(index);
        }
        assertAllMembersConverge();
    }

    /** A majority that finds no evidence does not wait, so a late member may have entries that the leader lacks. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("getSeeds")
    void revertedMachinesElectWhenTheyStartSecondsApart(long seed) {
        SimulatedDisk[] snapshots = takeSnapshotsAndStop(seed);
        fixture.history.allowFork();
        fixture.startLoad(20);
        for (int index : shuffleMembers()) {
            group.restoreVolume(index, snapshots[index]);
            group.startMember(index);
            fixture.scheduler.runFor(random.nextInt(4000));
        }
        fixture.waitUntil("a member has led", () -> !fixture.history.termsWithLeader.isEmpty());
        fixture.resolveFork();
    }

    private SimulatedDisk[] takeSnapshotsAndStop(long seed) {
        random = new Random(Long.hashCode(seed * 0x9E3779B97F4A7C15L));
        int memberCount = 2 + (int) (seed % 6);
        fixture = GroupFixture.startGroup(
                memberCount,
                seed,
                GroupFixture.createOptions("checkpointIntervalEntries", random.nextBoolean() ? 100 : 8000));
        group = fixture.group;
        fixture.startLoad(5 + random.nextInt(20));
        fixture.scheduler.runFor(500 + random.nextInt(1000));
        int maxSkewMs = MAX_SKEWS_MS[random.nextInt(MAX_SKEWS_MS.length)];
        SimulatedDisk[] snapshots = new SimulatedDisk[memberCount];
        int appliedCount = 0;
        for (int index : shuffleMembers()) {
            snapshots[index] = group.copyDisk(index);
            snapshots[index].truncateLog(snapshots[index].getDurableEndOffset());
            appliedCount = Math.max(appliedCount, group.getStateMachine(index).getAppliedCount());
            if (random.nextInt(8) == 0 && group.findLeader() >= 0) {
                group.crashMember(group.findLeader());
                group.startAll();
            }
            fixture.scheduler.runFor(random.nextInt(maxSkewMs));
        }
        fixture.commitEntries(20);
        IntStream.range(0, memberCount).forEach(group::crashMember);
        fixture.history.rollBack(appliedCount);
        return snapshots;
    }

    private List<Integer> shuffleMembers() {
        List<Integer> indexes = new ArrayList<>(
                IntStream.range(0, group.getMemberCount()).boxed().toList());
        Collections.shuffle(indexes, random);
        return indexes;
    }

    private void assertAllMembersConverge() {
        fixture.commitEntries(20);
        fixture.awaitConvergence();
        if (group.getMemberCount() > 2) {
            group.crashMember(group.findLeader());
            fixture.commitEntries(5);
        }
    }
}
