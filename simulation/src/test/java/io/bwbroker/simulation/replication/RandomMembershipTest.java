package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.raft.replica.Membership;
import io.bwbroker.raft.replica.Replica;
import io.bwbroker.simulation.Seeds;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Changes of the members under load, with crashes before, during and after every step. {@code -Dbwbroker.replicationSeeds=N} runs more seeds. */
class RandomMembershipTest {
    static LongStream getSeeds() {
        return Seeds.streamSeeds(0, Long.getLong("bwbroker.replicationSeeds", 100));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("getSeeds")
    void groupGrowsFromThreeToFiveAndBack(long seed) {
        Run run = new Run(seed, 3, /* distributesFiles= */ false);
        run.resizeGroup(5);
        run.resizeGroup(3);
        assertThat(run.changing.getVersionCount()).isEqualTo(1 + 2 * 2 + 2);
    }

    /** Reuses the indexes of removed members, and passes through the groups of one and two. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("getSeeds")
    void groupTakesRandomSizes(long seed) {
        Run run = new Run(seed, 1 + (int) (seed % Membership.MAX_MEMBER_COUNT), /* distributesFiles= */ true);
        for (int resizeCount = 0; resizeCount < 3; resizeCount++) {
            run.resizeGroup(1 + run.random.nextInt(Membership.MAX_MEMBER_COUNT));
        }
    }

    private static final class Run {
        private final Random random;
        private final ChangingGroup changing;
        private final SimulatedGroup<HistoryStateMachine> group;

        /** The disk of each machine at some earlier time, or null. */
        private final SimulatedDisk[] backups = new SimulatedDisk[Membership.MAX_MEMBER_COUNT];

        private final boolean distributesFiles;
        private int addedCount;

        /** Whether a disk may still be lost. The documented limit is one at a time, in a group that keeps three members. */
        private boolean diskLossAllowed;

        Run(long seed, int memberCount, boolean distributesFiles) {
            this.distributesFiles = distributesFiles;
            random = new Random(Long.hashCode(seed * 0x9E3779B97F4A7C15L));
            changing = new ChangingGroup(
                    memberCount,
                    seed,
                    GroupFixture.createOptions(
                            "checkpointIntervalEntries",
                            50 + random.nextInt(300),
                            "transferChunkBytes",
                            1024,
                            "maxInFlightEntries",
                            1 + random.nextInt(3)));
            group = changing.group;
        }

        void resizeGroup(int memberCount) {
            for (int count = getVoterCount(); count != memberCount; count = getVoterCount()) {
                diskLossAllowed = count >= 3;
                if (count < memberCount) {
                    addMember();
                } else {
                    removeMember();
                }
                changing.awaitTarget();
                changing.awaitConvergence();
                if (distributesFiles) {
                    changing.distributeFiles();
                }
            }
        }

        private int getVoterCount() {
            return changing.getMembership().listVoterIds().size();
        }

        private void addMember() {
            String nodeId = "added-" + addedCount++;
            changing.requestAddition(nodeId);
            passStep(() -> changing.getMembership().nodeIds().contains(nodeId));
            backups[changing.startLearner()] = null;
            passStep(() -> changing.getMembership().listVoterIds().contains(nodeId));
        }

        private void removeMember() {
            int index = selectMember();
            String nodeId = group.getNodeId(index);
            SimulatedDisk oldDisk = group.copyDisk(index);
            changing.requestRemoval(nodeId);
            passStep(() -> !changing.getMembership().nodeIds().contains(nodeId));
            changing.awaitTarget();
            if (random.nextBoolean()) {
                group.restoreVolume(index, oldDisk);
                group.startMember(index);
            }
        }

        /** Injects faults on the way to the next membership, when the first node has it, and while it spreads. */
        private void passStep(BooleanSupplier isReached) {
            for (int faultCount = 0; faultCount < 4 && !isReached.getAsBoolean(); faultCount++) {
                var _ = changing.runUntil(isReached, random.nextInt(random.nextBoolean() ? 20 : 600));
                injectFault(random.nextInt(faultCount == 0 ? 3 : 11));
                if (random.nextBoolean()) {
                    var _ = changing.runUntil(isReached, random.nextInt(1000));
                    removeFaults();
                }
            }
            if (!changing.runUntil(isReached, random.nextInt(2000))) {
                removeFaults();
                changing.waitUntil("the next membership is committed", isReached);
            }
            for (int faultCount = 0; faultCount < 3; faultCount++) {
                injectFault(random.nextInt(faultCount == 0 ? 3 : 11));
                changing.runFor(random.nextInt(random.nextBoolean() ? 5 : 1000));
            }
            removeFaults();
        }

        /** The first three kinds are crashes. */
        private void injectFault(int kind) {
            int index = selectMember();
            switch (kind) {
                case 0 -> group.crashMember(index);
                case 1 -> group.cutPower(index);
                case 2 -> streamMachines().filter(_ -> random.nextBoolean()).forEach(group::cutPower);
                case 3 -> group.pauseMember(index);
                case 4 -> group.isolateMember(index);
                case 5 -> partitionMachines();
                case 6 -> group.setDiskLatency(index, 1 + random.nextInt(80));
                case 7 -> backups[index] = group.copyDisk(index);
                case 8, 9 -> loseDisk(index);
                default -> group.startAll();
            }
        }

        private void partitionMachines() {
            int sides = random.nextInt();
            streamMachines()
                    .forEach(from -> streamMachines()
                            .filter(to -> (((sides >> from) ^ (sides >> to)) & 1) != 0)
                            .forEach(to -> group.blockTraffic(from, to)));
        }

        private void loseDisk(int index) {
            if (!diskLossAllowed) {
                return;
            }
            diskLossAllowed = false;
            if (backups[index] == null) {
                group.wipeDisk(index);
            } else {
                group.restoreDisk(index, backups[index]);
            }
            group.startMember(index);
        }

        /** Prefers the leader. A learner that has no machine yet is left out. */
        private int selectMember() {
            int[] indexes = changing.streamMemberIndexes()
                    .filter(index -> index < group.getMemberCount())
                    .toArray();
            return IntStream.of(indexes)
                    .filter(index -> group.getStatus(index).role() == Replica.Role.LEADER && random.nextBoolean())
                    .findFirst()
                    .orElse(indexes[random.nextInt(indexes.length)]);
        }

        private IntStream streamMachines() {
            return IntStream.range(0, group.getMemberCount());
        }

        private void removeFaults() {
            group.healPartitions();
            group.startAll();
            streamMachines().forEach(index -> {
                group.resumeMember(index);
                group.setDiskLatency(index, 1);
            });
        }
    }
}
