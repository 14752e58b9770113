package io.bwbroker.node.replication;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Time;

/**
 * The replica's view of the monotonic clock, read once per poll.
 *
 * <p>Pacing uses {@link #getElapsedMs}. Failure detection, the library's included, uses {@link #milliseconds}, which
 * skips most of a pause of this process: messages may be waiting in the sockets, so the pause says nothing about the
 * other members.
 */
final class ReplicaClock implements Time {
    /** The delay that a component returns when it has no deadline. Sums with clock values do not overflow. */
    static final long NO_DEADLINE_MS = Integer.MAX_VALUE;

    private static final long NANOS_PER_MS = 1_000_000;
    /** Makes a time field that is still 0 lie further in the past than any interval. */
    private static final long START_MS = 1_000_000;
    /** A poll that is later than this follows a pause. */
    private static final long PAUSE_THRESHOLD_MS = 30;

    private final LongSupplier monotonicNanos;
    private final long startNanos;
    private long elapsedMs = START_MS;
    private long runningMs = START_MS;
    private long requestedDelayMs;

    ReplicaClock(LongSupplier monotonicNanos) {
        this.monotonicNanos = monotonicNanos;
        this.startNanos = monotonicNanos.getAsLong() - START_MS * NANOS_PER_MS;
    }

    void beginPoll() {
        long advanceMs = readElapsedMs() - elapsedMs;
        elapsedMs += advanceMs;
        boolean paused = advanceMs > requestedDelayMs + PAUSE_THRESHOLD_MS;
        // Counting half of the delay expires no timer, yet lets a process that is always late detect failures.
        runningMs += paused ? requestedDelayMs / 2 + 1 : advanceMs;
    }

    /** Returns the nanoseconds that remain of {@code delayMs}, which counts from the start of this poll. */
    long endPoll(long delayMs) {
        requestedDelayMs = Math.max(0, delayMs);
        return Math.max(0, (elapsedMs + requestedDelayMs) * NANOS_PER_MS - (monotonicNanos.getAsLong() - startNanos));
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
        return runningMs;
    }

    @Override
    public long nanoseconds() {
        return runningMs * NANOS_PER_MS;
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
