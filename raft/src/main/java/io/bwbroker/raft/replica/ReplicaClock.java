package io.bwbroker.raft.replica;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Time;

/**
 * The replica's view of the monotonic clock, read once per poll.
 *
 * <p>Pacing uses {@link #getElapsedMs}. Failure detection, the library's included, uses {@link #milliseconds}, which
 * skips most of a pause of this process: messages may be waiting in the sockets, so the pause says nothing about the
 * other members. It also runs slower while the group's members lag repeatedly, because an election cannot cure a lack
 * of CPU time. See journal/decisions/replication-cost.md.
 */
final class ReplicaClock implements Time {
    /** The delay that a component returns when it has no deadline. Sums with clock values do not overflow. */
    static final long NO_DEADLINE_MS = Integer.MAX_VALUE;

    private static final long NANOS_PER_MS = 1_000_000;
    /** Makes a time field that is still 0 lie further in the past than any interval. */
    private static final long START_MS = 1_000_000;
    /** A poll that is later than this follows a pause. */
    private static final long PAUSE_THRESHOLD_MS = 30;

    /** Each multiple of this lag adds one to the factor on the timeouts. A first pause, however long, adds at most this. */
    static final int LAG_UNIT_MS = 200;

    private static final int MAX_TIMEOUT_FACTOR = 8;
    private static final int MAX_LAG_MS = 2 * MAX_TIMEOUT_FACTOR * LAG_UNIT_MS;

    /** It stretches the default timeouts beyond a pause of 1.5 s. */
    private static final int EXPECTED_PAUSE_LAG_MS = 5 * LAG_UNIT_MS;

    /** The time constant of the lag's exponential decay. */
    private static final double LAG_DECAY_MS = 3000;

    private final LongSupplier monotonicNanos;
    private final long startNanos;
    private long elapsedMs = START_MS;
    private double runningMs = START_MS;
    private long requestedDelayMs;
    private long pollDurationMs;
    private double localLagMs;
    private double peerLagMs;
    private double timeoutFactor = 1;

    ReplicaClock(LongSupplier monotonicNanos) {
        this.monotonicNanos = monotonicNanos;
        this.startNanos = monotonicNanos.getAsLong() - START_MS * NANOS_PER_MS;
    }

    /** A lag extends the timeouts only if {@code leaderKnown}, so that it does not prolong an election. Otherwise {@code electionFactor} does. */
    void beginPoll(boolean leaderKnown, double electionFactor) {
        long advanceMs = readElapsedMs() - elapsedMs;
        elapsedMs += advanceMs;
        double decay = LAG_DECAY_MS / (LAG_DECAY_MS + advanceMs);
        localLagMs *= decay;
        peerLagMs *= decay;
        addLag(pollDurationMs);
        addLag(advanceMs - Math.max(requestedDelayMs, pollDurationMs));
        double lagMs = localLagMs > peerLagMs ? localLagMs : peerLagMs;
        timeoutFactor = Math.clamp(leaderKnown ? lagMs / LAG_UNIT_MS : electionFactor, 1, MAX_TIMEOUT_FACTOR);
        // A long poll, such as one with a slow sync, is a pause too: its requests were sent only at its end.
        long waitedMs = pollDurationMs > PAUSE_THRESHOLD_MS ? advanceMs - pollDurationMs + 1 : advanceMs;
        boolean paused = waitedMs > requestedDelayMs + PAUSE_THRESHOLD_MS;
        // Counting half of the delay expires no timer, yet lets a process that is always late detect failures.
        long countedMs = paused ? requestedDelayMs / 2 + 1 : waitedMs;
        runningMs += countedMs / timeoutFactor;
    }

    private void addLag(long stallMs) {
        if (stallMs > PAUSE_THRESHOLD_MS) {
            // Long stalls are rare, so they must count for more once the member lags, or the factor would fall between
            // them.
            localLagMs = Math.min(localLagMs + Math.min((double) stallMs, LAG_UNIT_MS + localLagMs), MAX_LAG_MS);
        }
    }

    /** Returns the nanoseconds that remain of {@code delayMs}, which counts from the start of this poll. */
    long endPoll(long delayMs) {
        requestedDelayMs = Math.max(0, delayMs);
        pollDurationMs = readElapsedMs() - elapsedMs;
        return readRemainingNanos();
    }

    /** Ends the last poll's delay at {@code deadlineMs}, on the scale of {@link #getElapsedMs}, if that is earlier. */
    void limitDelay(long deadlineMs) {
        requestedDelayMs = Math.min(requestedDelayMs, deadlineMs - elapsedMs);
    }

    /** Returns the nanoseconds that remain of the last poll's delay. */
    long readRemainingNanos() {
        return Math.max(0, (elapsedMs + requestedDelayMs) * NANOS_PER_MS - (monotonicNanos.getAsLong() - startNanos));
    }

    /** Returns the decaying sum of this process's recent stalls. */
    int getLocalLagMs() {
        return (int) localLagMs;
    }

    /** Raises the lag as repeated stalls would, because this process is about to pause. */
    void expectPause() {
        localLagMs = Math.max(localLagMs, EXPECTED_PAUSE_LAG_MS);
    }

    /** Stretches the timeouts to their limit. A traffic shaper passes up to 64 KiB at once, and is then silent for their time. */
    void expectPacketBursts() {
        recordPeerLag(MAX_TIMEOUT_FACTOR * LAG_UNIT_MS);
    }

    /** Records the lag of a member that this one waits for. */
    void recordPeerLag(int lagMs) {
        if (lagMs > peerLagMs) {
            peerLagMs = lagMs;
        }
    }

    /** Converts a delay on the scale of {@link #milliseconds} to that of {@link #getElapsedMs}. */
    long toElapsedDelayMs(long delayMs) {
        return (long) (delayMs * timeoutFactor);
    }

    /** Returns the time at the start of this poll. */
    long getElapsedMs() {
        return elapsedMs;
    }

    /** Returns the current time on the scale of {@link #getElapsedMs}. */
    long readElapsedMs() {
        return (monotonicNanos.getAsLong() - startNanos) / NANOS_PER_MS;
    }

    @Override
    public long milliseconds() {
        return (long) runningMs;
    }

    @Override
    public long nanoseconds() {
        return milliseconds() * NANOS_PER_MS;
    }

    @Override
    public void sleep(long durationMs) {
        throw new UnsupportedOperationException("the state thread must not sleep");
    }

    @Override
    public void waitObject(Object monitor, Supplier<Boolean> condition, long deadlineMs) {
        throw new UnsupportedOperationException("the state thread must not wait");
    }
}
