package io.bwbroker.raft.replica;

import io.bwbroker.raft.replica.GroupMessage.LossProbe;
import io.bwbroker.raft.replica.GroupMessage.LossReport;

/**
 * Counts the lost segments of each connection in both directions. Only its sender knows that a segment was lost, so a
 * member learns of inbound losses from the answers to its probes.
 */
final class LossCounters {
    private final NetworkProbe probe;
    private final ReplicaClock clock;
    private final MemberLinks links;
    private final long[] inboundLossCounts;
    private final long[] reportedRetransmitCounts;
    private final long[] reportTimesMs;

    LossCounters(ReplicaEnvironment environment, ReplicaClock clock, MemberLinks links) {
        this.probe = environment.networkProbe();
        this.clock = clock;
        this.links = links;
        inboundLossCounts = new long[Membership.MAX_MEMBER_COUNT];
        reportedRetransmitCounts = new long[Membership.MAX_MEMBER_COUNT];
        reportTimesMs = new long[Membership.MAX_MEMBER_COUNT];
    }

    /** Returns a counter that can also fall, after a reconnection or a needless retransmission. */
    long getLossCount(int memberIndex) {
        return probe.getRetransmitCount(memberIndex) + inboundLossCounts[memberIndex];
    }

    /** Sends one probe to every connected member except {@code excludedIndex}. */
    void sendProbes(int excludedIndex) {
        for (int index = 0; index < inboundLossCounts.length; index++) {
            if (index != excludedIndex) {
                links.sendMessage(index, new LossProbe());
            }
        }
    }

    void handleProbe(int senderIndex) {
        long retransmitCount = probe.getRetransmitCount(senderIndex);
        // The losses since an old report may be old too, so they count as one.
        int limit = clock.getElapsedMs() - reportTimesMs[senderIndex] > HealthMonitor.MESSAGE_LIFETIME_MS
                ? 1
                : Integer.MAX_VALUE;
        int newCount = Math.clamp(retransmitCount - reportedRetransmitCounts[senderIndex], -limit, limit);
        reportedRetransmitCounts[senderIndex] = retransmitCount;
        reportTimesMs[senderIndex] = clock.getElapsedMs();
        links.sendMessage(senderIndex, new LossReport(newCount));
    }

    void handleReport(int senderIndex, LossReport report) {
        inboundLossCounts[senderIndex] += report.retransmitCount();
    }
}
