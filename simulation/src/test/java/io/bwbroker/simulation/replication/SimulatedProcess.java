package io.bwbroker.simulation.replication;

import io.bwbroker.raft.replica.Replica;
import io.bwbroker.raft.replica.ReplicaStorage;
import io.bwbroker.raft.storage.ReplicaStore;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** One run of a member, from its start until it is killed. It owns the state thread, and the replica on it. */
public final class SimulatedProcess {
    /** The virtual duration of one turn of the event loop. */
    private static final long TURN_NANOS = 10_000;

    private final int index;
    private final Scheduler scheduler;
    private final LongSupplier wallClockMs;
    private final LongSupplier diskLatencyNanos;
    private final ReplicaStorage storage;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private LongSupplier timerHook = () -> Long.MAX_VALUE;
    private Replica replica;
    private boolean running = true;
    private boolean paused;
    private long nextTurnNanos = Long.MAX_VALUE;
    private long turnCount;

    SimulatedProcess(
            int index,
            Scheduler scheduler,
            SimulatedDisk disk,
            SimulatedRollbackEvidence rollbackEvidence,
            LongSupplier wallClockMs,
            LongSupplier meanDiskLatencyNanos,
            LongSupplier diskLatencyNanos) {
        this.index = index;
        this.scheduler = scheduler;
        this.wallClockMs = wallClockMs;
        this.diskLatencyNanos = diskLatencyNanos;
        storage = new ReplicaStorage(
                new SimulatedRaftLog(
                        disk, this::executeInBackground, this::execute, scheduler::getNowNanos, meanDiskLatencyNanos),
                new SimulatedStore(disk, this::executeAfterDiskAccess),
                disk,
                rollbackEvidence);
    }

    public int getIndex() {
        return index;
    }

    public ReplicaStore getStore() {
        return storage.store();
    }

    /** Returns null while the state machine is being created and first restored. */
    public Replica getReplica() {
        return replica;
    }

    public long getWallClockMs() {
        return wallClockMs.getAsLong();
    }

    public boolean isRunning() {
        return running;
    }

    public boolean isPaused() {
        return paused;
    }

    /** Returns how often the state thread has woken up. */
    public long getTurnCount() {
        return turnCount;
    }

    /** {@code hook} runs before and after each poll of the replica, and returns the milliseconds until it is next due. */
    public void setTimerHook(LongSupplier hook) {
        timerHook = hook;
    }

    /** Runs {@code task} on the state thread: later if the process is paused, and never if it has been killed. */
    public void execute(Runnable task) {
        if (running) {
            tasks.add(task);
            scheduleTurn(0);
        }
    }

    void executeAfterDiskAccess(Runnable task) {
        scheduler.scheduleTask(diskLatencyNanos.getAsLong(), () -> execute(task));
    }

    /** Runs {@code task} after a disk access. It does not wake the state thread, unless the process is paused. */
    void executeInBackground(Runnable task) {
        scheduler.scheduleTask(diskLatencyNanos.getAsLong(), () -> {
            if (paused) {
                execute(task);
            } else if (running) {
                task.run();
            }
        });
    }

    ReplicaStorage getStorage() {
        return storage;
    }

    void start(Replica startedReplica) {
        replica = startedReplica;
        scheduleTurn(0);
    }

    void kill() {
        running = false;
    }

    void setPaused(boolean value) {
        boolean resuming = paused && !value;
        paused = value;
        if (resuming && running) {
            // The worst order: the process was paused between reading its sockets and polling.
            pollReplica();
            scheduleTurn(0);
        }
    }

    private void scheduleTurn(long delayNanos) {
        long turnNanos = scheduler.getNowNanos() + Math.max(delayNanos, TURN_NANOS);
        if (turnNanos < nextTurnNanos) {
            nextTurnNanos = turnNanos;
            scheduler.scheduleTask(turnNanos - scheduler.getNowNanos(), () -> {
                if (nextTurnNanos == turnNanos) {
                    nextTurnNanos = Long.MAX_VALUE;
                    runTurn();
                }
            });
        }
    }

    private void runTurn() {
        if (!running || paused) {
            return;
        }
        turnCount++;
        for (int taskCount = tasks.size(); taskCount > 0 && running; taskCount--) {
            tasks.remove().run();
        }
        if (running) {
            pollReplica();
        }
    }

    private void pollReplica() {
        var _ = timerHook.getAsLong();
        long delayNanos = replica.poll();
        scheduleTurn(Math.min(delayNanos, TimeUnit.MILLISECONDS.toNanos(timerHook.getAsLong())));
    }
}
