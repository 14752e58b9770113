package io.bwbroker.simulation.federation;

/** Replicates one domain's log. It starts nodes with {@link SimulatedDomain#startNode} and drives them as state machines. */
public interface ReplicationGroup {
    /** What a restarted node finds on its disk. */
    enum Disk {
        /** The log is complete, but the store may be at an older position. */
        INTACT,
        ROLLED_BACK,
        EMPTY
    }

    /** Starts every node. */
    void start();

    /** Called after each task of a running node, which may have produced records. */
    void poll(SimulatedNode node);

    void crash(int nodeIndex);

    /** A back end may treat {@code disk} as intact if losing it would exceed the faults that Raft tolerates. */
    void restart(int nodeIndex, Disk disk);

    /** Called after the node was paused, resumed, isolated from its group or reconnected. */
    void onReachabilityChanged(int nodeIndex);
}
