package io.bwbroker.cli.support;

import java.time.Duration;
import java.util.function.Predicate;

/** Repeats a read on the calling thread, {@code intervalMs} apart, for up to {@code timeout}. It reads at least once. */
public record Poller(Duration timeout, long intervalMs) {
    public interface Source<T> {
        T readValue() throws InterruptedException;
    }

    /** Returns the first value that satisfies {@code isExpected}, or the last value once the timeout has passed. */
    public <T> T pollValue(Source<T> source, Predicate<T> isExpected) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        T value = source.readValue();
        while (!isExpected.test(value) && System.nanoTime() - deadlineNanos <= 0) {
            Thread.sleep(intervalMs);
            value = source.readValue();
        }
        return value;
    }

    /** Returns whether {@code condition} became true within the timeout. */
    public boolean waitUntil(Source<Boolean> condition) throws InterruptedException {
        return pollValue(condition, Boolean::booleanValue);
    }
}
