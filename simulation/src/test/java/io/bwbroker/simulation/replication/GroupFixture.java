package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.StateMachine.Urgency;
import io.bwbroker.raft.replica.Replica;
import io.bwbroker.raft.replica.ReplicaOptions;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A {@link SimulatedGroup} of {@link HistoryStateMachine}s, with a load generator. */
final class GroupFixture {
    /** Compacts the log and splits a store transfer within a short run. */
    static final ReplicaOptions SMALL_CHECKPOINTS =
            createOptions("checkpointIntervalEntries", 100, "transferChunkBytes", 256);

    private static final int ENTRY_BYTES = 64;
    private static final long TIMEOUT_MS = 10_000;

    final VirtualTimeScheduler scheduler = new VirtualTimeScheduler();
    final HistoryStateMachine.History history = new HistoryStateMachine.History();
    final SimulatedGroup<HistoryStateMachine> group;
    private int loadGeneration;

    GroupFixture(int memberCount, long seed, ReplicaOptions options) {
        group = new SimulatedGroup<>(memberCount, scheduler, seed, options, this::createStateMachine);
    }

    /** Returns a group whose members are all ready. */
    static GroupFixture startGroup(int memberCount, long seed, ReplicaOptions options) {
        GroupFixture fixture = new GroupFixture(memberCount, seed, options);
        fixture.group.startAll();
        fixture.awaitConvergence();
        return fixture;
    }

    static GroupFixture startGroup(int memberCount, long seed) {
        return startGroup(memberCount, seed, ReplicaOptions.DEFAULT);
    }

    /** Returns a group that has formed with {@code roundTripMs} between all members. */
    static GroupFixture startDistantGroup(int memberCount, long seed, long roundTripMs) {
        GroupFixture fixture = new GroupFixture(memberCount, seed, ReplicaOptions.DEFAULT);
        fixture.group.setRoundTripMs(roundTripMs);
        fixture.group.startAll();
        fixture.awaitConvergence();
        return fixture;
    }

    /** Runs until the leader has forgotten the shorter round trips before a call of {@code setRoundTripMs}. */
    void awaitRoundTripMeasurement() {
        scheduler.runFor(11_000);
    }

    static ReplicaOptions createOptions(Object... namesAndValues) {
        Properties properties = new Properties();
        for (int index = 0; index < namesAndValues.length; index += 2) {
            properties.setProperty("bwbroker." + namesAndValues[index], namesAndValues[index + 1].toString());
        }
        return ReplicaOptions.fromProperties(properties);
    }

    private HistoryStateMachine createStateMachine(SimulatedProcess process) {
        return new HistoryStateMachine(history, process.getStore(), group.getDisk(process.getIndex()));
    }

    int getCommittedCount() {
        return history.appliedValues.size();
    }

    /** Returns the member {@code distance} positions after the leader. */
    int getFollower(int distance) {
        return (group.findLeader() + distance) % group.getMemberCount();
    }

    IntStream getRunningMembers() {
        return IntStream.range(0, group.getMemberCount()).filter(group::isRunning);
    }

    void requestEntry(int memberIndex, Urgency urgency, int sizeBytes) {
        HistoryStateMachine stateMachine = group.getStateMachine(memberIndex);
        group.getProcess(memberIndex).execute(() -> stateMachine.requestEntry(urgency, sizeBytes));
    }

    /** Asks every member that believes it leads for an entry, every {@code intervalMs}. */
    void startLoad(long intervalMs) {
        generateLoad(++loadGeneration, intervalMs);
    }

    void stopLoad() {
        loadGeneration++;
    }

    private void generateLoad(int generation, long intervalMs) {
        if (generation == loadGeneration) {
            getRunningMembers()
                    .filter(index -> group.getStatus(index).role() == Replica.Role.LEADER)
                    .forEach(index -> requestEntry(index, Urgency.AWAITED, ENTRY_BYTES));
            scheduler.scheduleTask(
                    TimeUnit.MILLISECONDS.toNanos(intervalMs), () -> generateLoad(generation, intervalMs));
        }
    }

    /** Runs load until {@code entryCount} more entries have committed, and returns how long that took. */
    long commitEntries(int entryCount) {
        int expectedCount = getCommittedCount() + entryCount;
        startLoad(2);
        long durationMs =
                waitUntil("entries commit", () -> getCommittedCount() >= expectedCount, TIMEOUT_MS + 10L * entryCount);
        stopLoad();
        return durationMs;
    }

    /** Waits until every running member is ready and has applied every committed entry. Returns how long that took. */
    long awaitConvergence() {
        return waitUntil(
                "all members converge",
                () -> group.findLeader() >= 0 && getRunningMembers().allMatch(this::isCurrent));
    }

    /**
     * Requires a leader that commits, and that each member either has its entries or reports that the leader lacks its own.
     * Then empties the disks of the latter, as their operator would, and requires equal members.
     */
    void resolveFork() {
        startLoad(20);
        scheduler.runFor(5000);
        waitUntil("a member leads", () -> group.findLeader() >= 0);
        HistoryStateMachine leader = group.getStateMachine(group.findLeader());
        int expectedCount = Math.max(leader.getAppliedCount(), getCommittedCount()) + 100;
        waitUntil("entries commit", () -> leader.getAppliedCount() >= expectedCount);
        stopLoad();
        scheduler.runFor(2000);
        List<Long> leaderValues = history.getAppliedValues(group.getDisk(group.findLeader()));
        for (int index = 0; index < group.getMemberCount(); index++) {
            int memberIndex = index;
            if (!history.getAppliedValues(group.getDisk(index)).equals(leaderValues)) {
                assertThat(group.getStatus(index).role()).as(describeMembers()).isEqualTo(Replica.Role.RECOVERING);
                group.wipeDisk(index);
                group.startMember(index);
                waitUntil(
                        "member " + index + " has resynced",
                        () -> group.getStatus(memberIndex).ready());
                assertThat(history.getAppliedValues(group.getDisk(index))).isEqualTo(leaderValues);
            }
        }
    }

    private boolean isCurrent(int index) {
        return group.getStatus(index).ready()
                && group.getStatus(index).leaderIndex() == group.findLeader()
                && group.getStateMachine(index).getAppliedCount() == getCommittedCount();
    }

    long awaitRole(int index, Replica.Role role) {
        return waitUntil(
                "member " + index + " is " + role, () -> group.getStatus(index).role() == role);
    }

    /** Returns the virtual milliseconds until {@code condition} held. */
    long waitUntil(String description, BooleanSupplier condition) {
        return waitUntil(description, condition, TIMEOUT_MS);
    }

    private long waitUntil(String description, BooleanSupplier condition, long timeoutMs) {
        long startMs = scheduler.getMonotonicMs();
        if (!scheduler.runUntil(condition, timeoutMs)) {
            throw new AssertionError("timeout until " + description + ": " + describeMembers());
        }
        return scheduler.getMonotonicMs() - startMs;
    }

    String describeMembers() {
        return getRunningMembers()
                .mapToObj(index -> "\n" + index + " " + group.getStatus(index) + " "
                        + group.getProcess(index).getReplica().getStatistics())
                .collect(Collectors.joining());
    }
}
