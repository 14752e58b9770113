package io.bwbroker.node.routes.metrics;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The result of a scan whose duration grows with the store. However often it is requested, the scans take a tenth of the time at most.
 * One thread calls it. See journal/decisions/metrics.md.
 */
final class ThrottledScan<T> {
    private record Result<T>(T value, long expiryNanos) {}

    private static final int IDLE_FACTOR = 9;

    private final LongSupplier clockNanos;
    private final long timeoutMs;
    private @Nullable CompletableFuture<Result<T>> scan;
    private @Nullable Result<T> lastResult;

    ThrottledScan(LongSupplier clockNanos, long timeoutMs) {
        this.clockNanos = clockNanos;
        this.timeoutMs = timeoutMs;
    }

    /** Returns the previous value while that is recent, or if the scan is not done within {@code timeoutMs}. A failed scan has no value. */
    CompletableFuture<Optional<T>> getValue(Supplier<CompletableFuture<T>> scanStarter) {
        if (scan != null && scan.isDone()) {
            lastResult = scan.isCompletedExceptionally() ? null : scan.resultNow();
            scan = null;
        }
        Optional<T> lastValue = Optional.ofNullable(lastResult).map(Result::value);
        if (scan == null) {
            long startNanos = clockNanos.getAsLong();
            if (lastResult != null && startNanos - lastResult.expiryNanos() < 0) {
                return CompletableFuture.completedFuture(lastValue);
            }
            scan = scanStarter.get().thenApply(value -> {
                long endNanos = clockNanos.getAsLong();
                return new Result<>(value, endNanos + IDLE_FACTOR * (endNanos - startNanos));
            });
        }
        return scan.thenApply(result -> Optional.of(result.value()))
                .exceptionally(_ -> Optional.empty())
                .completeOnTimeout(lastValue, timeoutMs, TimeUnit.MILLISECONDS);
    }
}
