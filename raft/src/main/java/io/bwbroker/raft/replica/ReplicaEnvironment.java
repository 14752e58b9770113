package io.bwbroker.raft.replica;

import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A replica's position in its group, and its network, clocks and threads.
 *
 * @param monotonicNanos a clock that never decreases, such as {@link System#nanoTime}
 * @param wallClockMs Unix time, for {@link Replica#getMajorityTimeMs} and the deadlines of entries
 * @param processorLoadPercent the recent share of the machine's processor time that other processes used
 * @param worker runs blocking work
 * @param stateThread runs a task on the state thread, which calls {@link Replica#poll} afterwards
 */
public record ReplicaEnvironment(
        GroupMembers members,
        GroupTransport transport,
        NetworkProbe networkProbe,
        LongSupplier monotonicNanos,
        LongSupplier wallClockMs,
        IntSupplier processorLoadPercent,
        Random random,
        Executor worker,
        Executor stateThread) {
    int localIndex() {
        return members.getLocalIndex();
    }

    int getMajorityCount() {
        return members.getMajorityCount();
    }

    /** Runs {@code task} on the worker. The result completes on the state thread, so a poll follows it. */
    <T> CompletableFuture<T> runOnWorker(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, worker).whenCompleteAsync((result, failure) -> {}, stateThread);
    }
}
