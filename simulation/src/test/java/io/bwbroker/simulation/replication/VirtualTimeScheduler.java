package io.bwbroker.simulation.replication;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A {@link Scheduler} that advances only while a test runs it. */
public final class VirtualTimeScheduler implements Scheduler {
    private record Event(long timeNanos, long sequence, Runnable task) {}

    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
    private long nowNanos;
    private long nextSequence;

    @Override
    public long getNowNanos() {
        return nowNanos;
    }

    public long getMonotonicMs() {
        return TimeUnit.NANOSECONDS.toMillis(nowNanos);
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
        events.add(new Event(nowNanos + delayNanos, nextSequence++, task));
    }

    public void runFor(long durationMs) {
        runUntil(() -> false, durationMs);
    }

    /** Runs tasks until {@code condition} holds, and returns false if it did not within {@code timeoutMs}. */
    public boolean runUntil(BooleanSupplier condition, long timeoutMs) {
        long deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.peek().timeNanos > deadlineNanos) {
                nowNanos = deadlineNanos;
                return false;
            }
            Event event = events.remove();
            nowNanos = event.timeNanos;
            event.task.run();
        }
        return true;
    }
}
