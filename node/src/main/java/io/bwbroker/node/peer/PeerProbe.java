package io.bwbroker.node.peer;

import io.bwbroker.raft.replica.NetworkProbe;
import java.util.BitSet;

/** Answers the replica's questions about this node's network from its peer connections. */
record PeerProbe(GroupConnections group, NeighbourSessions neighbours) implements NetworkProbe {
    @Override
    public int getNeighbourCount() {
        return neighbours.getSortedDomains().size();
    }

    @Override
    public BitSet findReachableNeighbours() {
        BitSet reachable = new BitSet();
        int index = 0;
        for (NeighbourDomain domain : neighbours.getSortedDomains()) {
            reachable.set(index++, domain.isReachable());
        }
        return reachable;
    }

    @Override
    public void probeNeighbours(BitSet probedNeighbours) {
        int index = 0;
        for (NeighbourDomain domain : neighbours.getSortedDomains()) {
            domain.setProbing(probedNeighbours.get(index++));
        }
    }

    @Override
    public long getRetransmitCount(int memberIndex) {
        return group.getRetransmitCount(memberIndex);
    }

    @Override
    public long getRoundTripMs(int memberIndex) {
        return group.getRoundTripMs(memberIndex);
    }

    @Override
    public SendCounters readSendCounters(int memberIndex) {
        return group.readSendCounters(memberIndex);
    }

    @Override
    public boolean isAckOverdue(int memberIndex, long periodMs) {
        return group.isAckOverdue(memberIndex, periodMs);
    }
}
