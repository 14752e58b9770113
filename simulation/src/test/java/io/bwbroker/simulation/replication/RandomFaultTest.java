package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.raft.replica.Replica;
import io.bwbroker.raft.replica.ReplicaOptions;
import io.bwbroker.simulation.Seeds;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults under load. {@code -Dbwbroker.replicationSeeds=N} runs more seeds. */
class RandomFaultTest {
    private static final int FAULT_COUNT = 40;

    static LongStream getSeeds() {
        return Seeds.streamSeeds(0, Long.getLong("bwbroker.replicationSeeds", 140));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("getSeeds")
    void membersAgreeAndRecover(long seed) {
        new Run(seed).execute();
    }

    /** Adds faults to the same seeds: copied and moved disks, impaired leaders, and a checkpoint after every entry. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("getSeeds")
    void membersAgreeAndRecoverWithCopiedDisksAndHandovers(long seed) {
        new Run(seed, true).execute();
    }

    /** Several entries are in flight, and each pair of members has its own distance. One member is the preferred leader. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("getSeeds")
    void distantMembersAgreeAndRecover(long seed) {
        Run run = new Run(seed, true);
        run.separateMembers();
        run.group.setPreferredLeaders(run.memberCount - 1);
        run.execute();
    }

    /** Reverts one machine in the middle of the faults, which the other members may be unable to notice. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("getSeeds")
    void memberKeepsAndReportsEntriesThatARevertedMachineHasLost(long seed) {
        new Run(seed).executeWithRevertedMachine();
    }

    @Test
    void seedReplaysExactly() {
        assertThat(new Run(4).execute()).isEqualTo(new Run(4).execute()).isNotEqualTo(new Run(11).execute());
    }

    private static final class Run {
        private final long seed;
        private final boolean extended;
        private final Random random;
        private final int memberCount;
        private final GroupFixture fixture;
        private final SimulatedGroup<HistoryStateMachine> group;
        private final List<String> trace = new ArrayList<>();
        private final SimulatedDisk[] backups;
        /** The member that lost its disk and has not yet caught up, or -1. */
        private int lostDiskIndex = -1;

        private boolean diskLossAllowed = true;

        Run(long seed) {
            this(seed, false);
        }

        Run(long seed, boolean extended) {
            this.extended = extended;
            this.seed = seed;
            random = new Random(Long.hashCode(seed * 0x9E3779B97F4A7C15L));
            memberCount = 1 + (int) (seed % 7);
            ReplicaOptions options = GroupFixture.createOptions(
                    "checkpointIntervalEntries",
                    extended && random.nextInt(3) == 0 ? 1 : 20 + random.nextInt(300),
                    "transferChunkBytes",
                    1024,
                    "maxInFlightEntries",
                    1 + random.nextInt(3),
                    "heartbeatIntervalMs",
                    random.nextInt(4) == 0 ? 100 : 180,
                    "minEntryIntervalMs",
                    random.nextInt(4) == 0 ? 10 : 0);
            fixture = GroupFixture.startGroup(memberCount, seed, options);
            group = fixture.group;
            backups = IntStream.range(0, memberCount).mapToObj(group::copyDisk).toArray(SimulatedDisk[]::new);
        }

        void separateMembers() {
            long stepMs = 5L + random.nextInt(30);
            for (int step = 1; step <= 3; step++) {
                int remainder = step - 1;
                group.setRoundTripMs(step * stepMs, (fromIndex, toIndex) -> (fromIndex + toIndex) % 3 == remainder);
            }
            fixture.awaitRoundTripMeasurement();
        }

        /** Returns a trace of the run. */
        List<String> execute() {
            try {
                fixture.startLoad(5 + random.nextInt(20));
                injectFaults(FAULT_COUNT);
                removeFaults();
                fixture.commitEntries(20);
                fixture.awaitConvergence();
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError(
                        "seed=" + seed + " memberCount=" + memberCount + " step=" + trace.size(), failure);
            }
            trace.add(fixture.history.appliedValues.toString());
            return trace;
        }

        void executeWithRevertedMachine() {
            fixture.startLoad(5 + random.nextInt(20));
            injectFaults(FAULT_COUNT / 2);
            // The reverted machine is the one disk that may be lost.
            int index = lostDiskIndex >= 0 ? lostDiskIndex : random.nextInt(memberCount);
            diskLossAllowed = false;
            if (random.nextBoolean()) {
                revertMachine(index);
            } else {
                revertMachineBesideStaleMembers(index);
            }
            injectFaults(FAULT_COUNT / 2);
            removeFaults();
            fixture.resolveFork();
        }

        private void revertMachine(int index) {
            fixture.history.allowFork();
            group.restoreVolume(index, backups[index]);
            group.startMember(index);
        }

        /** The reverted machine forms a majority with the members that have missed the latest entries. */
        private void revertMachineBesideStaleMembers(int index) {
            removeFaults();
            fixture.scheduler.runFor(2000);
            backups[index] = group.copyDisk(index);
            int staleCount = (memberCount - 1) / 2;
            IntStream.rangeClosed(1, staleCount)
                    .forEach(distance -> group.crashMember((index + distance) % memberCount));
            fixture.scheduler.runFor(1000 + random.nextInt(2000));
            for (int distance = staleCount + 1; distance < memberCount; distance++) {
                stopMember((index + distance) % memberCount, random.nextInt(4));
            }
            revertMachine(index);
            IntStream.rangeClosed(1, staleCount)
                    .forEach(distance -> group.startMember((index + distance) % memberCount));
            fixture.scheduler.runFor(random.nextInt(6000));
        }

        private void stopMember(int index, int faultIndex) {
            switch (faultIndex) {
                case 0 -> group.crashMember(index);
                case 1 -> group.cutPower(index);
                case 2 -> group.pauseMember(index);
                default -> group.isolateMember(index);
            }
        }

        private void injectFaults(int faultCount) {
            for (int step = 0; step < faultCount; step++) {
                injectFault();
                fixture.scheduler.runFor(random.nextInt(random.nextBoolean() ? 30 : 1000));
                trace.add(group.getMessageCount() + " " + fixture.getCommittedCount() + fixture.describeMembers());
            }
        }

        private void injectFault() {
            int index =
                    group.findLeader() >= 0 && random.nextBoolean() ? group.findLeader() : random.nextInt(memberCount);
            int peerIndex = random.nextInt(memberCount);
            int faultIndex = random.nextInt(extended ? 24 : 18);
            switch (faultIndex) {
                case 0, 1, 2, 3 -> stopMember(index, faultIndex);
                case 4 -> group.blockTraffic(index, peerIndex);
                case 5 -> group.resetConnection(index, peerIndex);
                case 6 -> group.setDiskLatency(index, 1 + random.nextInt(80));
                case 7 -> group.setClockOffset(index, random.nextLong(-36_000_000, 36_000_000));
                case 8 ->
                    group.getProcess(index).execute(group.getProcess(index).getReplica()::transferLeadership);
                case 9 -> IntStream.range(0, memberCount).forEach(group::cutPower);
                case 10 -> backups[peerIndex] = group.copyDisk(peerIndex);
                case 11, 12 -> loseDisk(index);
                case 13, 14 -> group.startAll();
                case 18 -> restoreWithoutObserver(index);
                case 19 -> group.restoreDisk(index, group.copyDisk(index));
                case 20 ->
                    IntStream.range(0, memberCount).forEach(moved -> group.restoreDisk(moved, group.copyDisk(moved)));
                case 21 -> group.cutFromNeighbour(index, 0);
                case 22 -> group.setPacketLoss(index, 0.05);
                case 23 ->
                    group.getProcess(index)
                            .execute(() -> group.getProcess(index).getReplica().transferLeadership(peerIndex));
                default -> removeFaults();
            }
        }

        /** Returns whether the member may lose its disk within the documented limit of one at a time. */
        private boolean reserveDiskLoss(int index) {
            if (lostDiskIndex >= 0 && hasResynced(lostDiskIndex)) {
                lostDiskIndex = -1;
            }
            if (!diskLossAllowed || memberCount == 1 || (lostDiskIndex >= 0 && lostDiskIndex != index)) {
                return false;
            }
            lostDiskIndex = index;
            return true;
        }

        private void restoreWithoutObserver(int index) {
            if (reserveDiskLoss(index)) {
                group.restoreDisk(index, backups[index]);
                group.startMember(index);
            }
        }

        /** Empties the disk, or reverts its volume while observers are reachable. */
        private void loseDisk(int index) {
            if (!reserveDiskLoss(index)) {
                return;
            }
            if (random.nextBoolean()) {
                group.wipeDisk(index);
                group.startMember(index);
            } else {
                removeFaults();
                group.restoreVolume(index, backups[index]);
                group.startMember(index);
                fixture.scheduler.runFor(250);
            }
        }

        /** In a group of two, a member whose rollback is still undetected may leave its peer with the only copy. */
        private boolean hasResynced(int index) {
            Replica.Status status = group.getStatus(index);
            return status.ready() || (memberCount > 2 && status.role() != Replica.Role.RECOVERING);
        }

        private void removeFaults() {
            group.healPartitions();
            group.startAll();
            for (int index = 0; index < memberCount; index++) {
                group.resumeMember(index);
                group.setDiskLatency(index, 1);
                group.setPacketLoss(index, 0);
            }
        }
    }
}
