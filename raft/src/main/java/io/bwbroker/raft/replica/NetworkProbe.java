package io.bwbroker.raft.replica;

import java.util.BitSet;

/**
 * Measures a member's network, so that a leader can compare itself with its followers. A neighbouring domain is named
 * by its index in the sorted neighbour IDs. All methods run on the state thread.
 */
public interface NetworkProbe {
    /**
     * The kernel's totals for the sending side of one connection.
     *
     * @param busyMs the time with unacknowledged data, except while the receiver's window was full
     * @param minRoundTripMs the round-trip time without a queue
     */
    record SendCounters(long ackedBytes, long busyMs, long minRoundTripMs) {
        public static final SendCounters UNKNOWN = new SendCounters(0, 0, 0);
    }

    int getNeighbourCount();

    /** Returns the neighbours whose leader this node reaches. A follower knows that only of those that it probes. */
    BitSet findReachableNeighbours();

    /** Makes a follower send one probe to each of {@code neighbours}, and stop connecting to the others. */
    void probeNeighbours(BitSet neighbours);

    /** Returns how many segments the current connection to a member has lost and retransmitted, or 0 if that is unknown. */
    long getRetransmitCount(int memberIndex);

    /** Returns the mean time until a member's machine acknowledges data, or 0 if that is unknown. */
    long getRoundTripMs(int memberIndex);

    /** Returns the counters of the current connection to a member, or {@link SendCounters#UNKNOWN}. */
    SendCounters readSendCounters(int memberIndex);

    /** Returns true only if data to a member is known to be unacknowledged, and no acknowledgement has arrived for {@code periodMs}. */
    boolean isAckOverdue(int memberIndex, long periodMs);
}
