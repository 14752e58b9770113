package io.bwbroker.cli.console;

import io.bwbroker.client.BrokerException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The latest result of a broker call. Reading it never blocks, and starts the next call when one is due. So a paused
 * node delays no page, and a console that nobody looks at sends nothing. Thread-safe.
 */
final class PolledValue<T> {
    private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MAX_INTERVAL = Duration.ofMinutes(1);

    private final Supplier<T> call;
    private final Duration timeout;
    private final int idleFactor;
    private @Nullable T value;
    private boolean attempted;
    private boolean running;
    private long startNanos;
    private long dueNanos = System.nanoTime();

    /**
     * @param timeout a call that runs longer counts as failed until it returns
     * @param idleFactor the pause after a successful call is this many times its duration, from a second to a minute
     */
    PolledValue(Supplier<T> call, Duration timeout, int idleFactor) {
        this.call = call;
        this.timeout = timeout;
        this.idleFactor = idleFactor;
    }

    /** Returns nothing before the first result and after a failure. */
    synchronized Optional<T> poll() {
        if (!running && System.nanoTime() - dueNanos >= 0) {
            running = true;
            startNanos = System.nanoTime();
            Thread.startVirtualThread(this::runCall);
        }
        return isTimedOut() ? Optional.empty() : Optional.ofNullable(value);
    }

    synchronized boolean hasFailed() {
        return isTimedOut() || (attempted && value == null);
    }

    private boolean isTimedOut() {
        return running && System.nanoTime() - startNanos > timeout.toNanos();
    }

    private void runCall() {
        T result = null;
        try {
            result = call.get();
        } catch (BrokerException _) {
            // The page shows the node or the domain as failed.
        } finally {
            storeResult(result);
        }
    }

    private synchronized void storeResult(@Nullable T result) {
        long nowNanos = System.nanoTime();
        value = result;
        attempted = true;
        running = false;
        long pauseNanos = result == null ? 0 : idleFactor * (nowNanos - startNanos);
        dueNanos = nowNanos + Math.clamp(pauseNanos, MIN_INTERVAL.toNanos(), MAX_INTERVAL.toNanos());
    }
}
