package io.bwbroker.simulation.replication;

import io.bwbroker.raft.replica.NetworkProbe;
import java.util.BitSet;
import java.util.function.BooleanSupplier;

/** A member's view of the network. As a follower, it learns of a neighbour only from the probe before the last. */
public final class SimulatedProbe implements NetworkProbe {
    public static final int NEIGHBOUR_COUNT = 3;

    private final BitSet cutNeighbours;
    private final BooleanSupplier leading;
    private final SimulatedNetwork network;
    private final int localIndex;
    private BitSet sentProbes = new BitSet();
    private BitSet answeredProbes = new BitSet();
    private long probeCount;

    SimulatedProbe(BitSet cutNeighbours, BooleanSupplier leading, SimulatedNetwork network, int localIndex) {
        this.cutNeighbours = cutNeighbours;
        this.leading = leading;
        this.network = network;
        this.localIndex = localIndex;
    }

    public long getProbeCount() {
        return probeCount;
    }

    @Override
    public int getNeighbourCount() {
        return NEIGHBOUR_COUNT;
    }

    @Override
    public BitSet findReachableNeighbours() {
        BitSet reachable = new BitSet();
        reachable.set(0, NEIGHBOUR_COUNT);
        reachable.andNot(cutNeighbours);
        if (!leading.getAsBoolean()) {
            reachable.and(answeredProbes);
        }
        return reachable;
    }

    @Override
    public void probeNeighbours(BitSet neighbours) {
        answeredProbes = sentProbes;
        sentProbes = neighbours;
        probeCount += neighbours.cardinality();
    }

    @Override
    public long getRetransmitCount(int memberIndex) {
        return network.getRetransmitCount(localIndex, memberIndex);
    }

    @Override
    public long getRoundTripMs(int memberIndex) {
        return network.getRoundTripMs(localIndex, memberIndex);
    }

    @Override
    public SendCounters readSendCounters(int memberIndex) {
        return network.readSendCounters(localIndex, memberIndex);
    }

    @Override
    public boolean isAckOverdue(int memberIndex, long periodMs) {
        return network.isAckOverdue(localIndex, memberIndex, periodMs);
    }
}
