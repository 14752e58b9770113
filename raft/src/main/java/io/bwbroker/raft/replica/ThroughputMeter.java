package io.bwbroker.raft.replica;

import io.bwbroker.raft.replica.NetworkProbe.SendCounters;

/**
 * Finds an upper bound of a connection's throughput from the long messages that it carries. It uses the kernel's
 * counters, to which a stall of either process adds nothing, and subtracts all that the distance can explain.
 */
final class ThroughputMeter {
    /** A shorter message is not measured. */
    static final int MIN_MESSAGE_BYTES = 16 << 10;

    /** A result needs this much delay of slow messages. */
    static final long SAMPLE_MS = 1000;

    /** A sample without a slow message for this long says nothing about the present. */
    static final long LIFETIME_MS = 10_000;

    /** One reading may include a retransmission timeout or a short partition, so it is never a whole sample. */
    private static final double MAX_READING_MS = SAMPLE_MS / 4.0;

    /** A message is slow if its delay is at least this. */
    private static final long SLOW_MESSAGE_MS = 60;

    /** The time for which Linux delays an acknowledgement. */
    private static final long DELAYED_ACK_MS = 40;

    /** TCP's slow start sends this much in the first round trip, and twice as much in each further one. */
    private static final int INITIAL_WINDOW_BYTES = 14_000;

    /** The size of the message in transit, or 0. */
    private int messageBytes;

    private SendCounters startCounters = SendCounters.UNKNOWN;
    private long startSentCount;

    /** The part of the message in transit that the sample includes. */
    private long countedBytes;

    private long countedMs;

    private double slowMs;
    private double slowBytes;
    private double fastBytes;
    private long expiryMs;
    private int lastSlowMessageBytes;

    /** Is called before the message is sent. {@code sentCount} is {@link MemberLinks#getSentCount}. */
    void beginMessage(int byteCount, SendCounters counters, long sentCount) {
        messageBytes = byteCount;
        startCounters = counters;
        startSentCount = sentCount;
        countedBytes = 0;
        countedMs = 0;
    }

    boolean hasMessageInTransit() {
        return messageBytes > 0;
    }

    /** Requires a message in transit. Returns whether that message is slow and has advanced. */
    boolean recordProgress(SendCounters counters, long sentCount, long nowMs) {
        int totalBytes = messageBytes;
        long ackedBytes = Math.min(totalBytes, counters.ackedBytes() - startCounters.ackedBytes());
        if (ackedBytes <= countedBytes) {
            return false;
        }
        int roundCount = Integer.SIZE - Integer.numberOfLeadingZeros(Math.ceilDiv(totalBytes, INITIAL_WINDOW_BYTES));
        long delayMs =
                counters.busyMs() - startCounters.busyMs() - DELAYED_ACK_MS - roundCount * counters.minRoundTripMs();
        if (ackedBytes == totalBytes) {
            messageBytes = 0;
            // Later messages, such as the keep-alives of a long turn, have also kept the connection busy.
            delayMs -= (sentCount - startSentCount - 1) * (DELAYED_ACK_MS + counters.minRoundTripMs());
        }
        if (nowMs >= expiryMs) {
            scaleSample(0);
        }
        if (delayMs < Math.max(SLOW_MESSAGE_MS, countedMs + 1)) {
            fastBytes += ackedBytes == totalBytes && countedMs == 0 ? totalBytes : 0;
            // Occasional slow messages among fast ones are the effect of packet loss.
            scaleSample(fastBytes > slowBytes ? 0 : 1);
            return false;
        }
        double weight = Math.min(1, MAX_READING_MS / (delayMs - countedMs));
        slowMs += weight * (delayMs - countedMs);
        slowBytes += weight * (ackedBytes - countedBytes);
        countedMs = delayMs;
        countedBytes = ackedBytes;
        lastSlowMessageBytes = totalBytes;
        expiryMs = nowMs + LIFETIME_MS;
        limitSample(2 * SAMPLE_MS);
        return true;
    }

    /** Returns infinity unless the connection is known to be slow. */
    double getBytesPerMs(long nowMs) {
        return slowMs >= SAMPLE_MS && nowMs < expiryMs ? slowBytes / slowMs : Double.POSITIVE_INFINITY;
    }

    int getLastSlowMessageBytes() {
        return lastSlowMessageBytes;
    }

    /** Reduces the weight of the readings so far to {@code maxDelayMs}. */
    void limitSample(long maxDelayMs) {
        scaleSample(slowMs > maxDelayMs ? maxDelayMs / slowMs : 1);
    }

    private void scaleSample(double factor) {
        slowMs *= factor;
        slowBytes *= factor;
        fastBytes *= factor;
    }
}
