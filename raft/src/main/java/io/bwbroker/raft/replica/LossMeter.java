package io.bwbroker.raft.replica;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/** Counts the latest messages that this member sent within its group, and the losses on their connections. */
final class LossMeter {
    private static final long WINDOW_MS = 10_000;
    /** A partition makes TCP repeat one message, so a further loss counts only after this many new messages. */
    private static final int MESSAGES_PER_LOSS = 3;

    private record Sample(long timeMs, int memberIndex, int messageCount, int lossCount) {}

    private static final class Connection {
        long sentCount;
        long retransmitCount;
        /** The messages since the last loss. */
        int deliveredCount;

        int windowLossCount;
    }

    private final LossCounters counters;
    private final ReplicaClock clock;
    private final MemberLinks links;
    private final int windowMessageCount;
    private final Connection[] connections;
    private final Queue<Sample> samples = new ArrayDeque<>();
    private int messageCount;
    private int lossCount;

    /** The window holds about {@code windowMessageCount} messages, or fewer if they are rare. */
    LossMeter(
            ReplicaEnvironment environment,
            ReplicaClock clock,
            MemberLinks links,
            LossCounters counters,
            int windowMessageCount) {
        this.counters = counters;
        this.clock = clock;
        this.links = links;
        this.windowMessageCount = windowMessageCount;
        connections = new Connection[Membership.MAX_MEMBER_COUNT];
        Arrays.setAll(connections, _ -> new Connection());
    }

    /** Empties the window, and counts from now on. */
    void reset() {
        samples.clear();
        messageCount = 0;
        lossCount = 0;
        Arrays.setAll(connections, index -> {
            Connection connection = new Connection();
            connection.sentCount = links.getSentCount(index);
            connection.retransmitCount = counters.getLossCount(index);
            return connection;
        });
    }

    /** Adds what has happened since the last call on each connection, except that to {@code excludedIndex}. Returns the number of new losses. */
    int takeSample(int excludedIndex) {
        int previousLossCount = lossCount;
        for (int index = 0; index < connections.length; index++) {
            if (index != excludedIndex && links.isConnected(index)) {
                sampleConnection(index);
            }
        }
        int newLossCount = lossCount - previousLossCount;
        for (Sample oldest = samples.peek(); oldest != null && isExpired(oldest); oldest = samples.peek()) {
            addToWindow(samples.remove(), -1);
        }
        return newLossCount;
    }

    int getMessageCount() {
        return messageCount;
    }

    int getLossCount() {
        return lossCount;
    }

    /** Returns how many connections have lost at least {@code minLossCount} messages. */
    int countLossyConnections(int minLossCount) {
        int count = 0;
        for (Connection connection : connections) {
            count += connection.windowLossCount >= minLossCount ? 1 : 0;
        }
        return count;
    }

    private void sampleConnection(int memberIndex) {
        Connection connection = connections[memberIndex];
        long sentCount = links.getSentCount(memberIndex);
        long retransmitCount = counters.getLossCount(memberIndex);
        int newMessageCount = (int) (sentCount - connection.sentCount);
        connection.deliveredCount = Math.min(connection.deliveredCount + newMessageCount, windowMessageCount);
        int newLossCount = Math.clamp(
                retransmitCount - connection.retransmitCount, 0, connection.deliveredCount / MESSAGES_PER_LOSS);
        connection.sentCount = sentCount;
        connection.retransmitCount = retransmitCount;
        if (newLossCount > 0) {
            connection.deliveredCount = 0;
        }
        if (newMessageCount > 0 || newLossCount > 0) {
            Sample sample = new Sample(clock.getElapsedMs(), memberIndex, newMessageCount, newLossCount);
            samples.add(sample);
            addToWindow(sample, 1);
        }
    }

    private boolean isExpired(Sample sample) {
        return clock.getElapsedMs() - sample.timeMs > WINDOW_MS
                || messageCount - sample.messageCount >= windowMessageCount;
    }

    private void addToWindow(Sample sample, int sign) {
        messageCount += sign * sample.messageCount;
        lossCount += sign * sample.lossCount;
        connections[sample.memberIndex].windowLossCount += sign * sample.lossCount;
    }
}
