package io.bwbroker.simulation.replication;

/** Virtual time. Tasks run one at a time, and those that are due at the same time run in the order of scheduling. */
public interface Scheduler {
    long getNowNanos();

    void scheduleTask(long delayNanos, Runnable task);
}
