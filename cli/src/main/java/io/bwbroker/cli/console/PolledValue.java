package io.bwbroker.cli.console;

import io.bwbroker.client.BrokerException;
import java.time.Duration;
import java.time.Instant;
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
    /** A result is discarded if its refresh is later than this, as after a hidden page or a suspended process. */
    private static final Duration MAX_REFRESH_DELAY = Duration.ofSeconds(4);

    private final Supplier<T> call;
    private final Duration timeout;
    private final int idleFactor;
    private @Nullable T value;
    private @Nullable BrokerException lastFailure;
    private boolean attempted;
    private boolean running;
    private long startNanos;
    private long dueNanos = System.nanoTime();
    /** Wall-clock time, because {@code nanoTime} stops while the machine is suspended. */
    private Instant expiryTime = Instant.MAX;

    /**
     * @param timeout a call that runs longer counts as failed
     * @param idleFactor the pause after a successful call is this many times its duration, from a second to a minute
     */
    PolledValue(Supplier<T> call, Duration timeout, int idleFactor) {
        this.call = call;
        this.timeout = timeout;
        this.idleFactor = idleFactor;
    }

    /** Returns nothing before the first result, after a failure, and when the result has expired. */
    synchronized Optional<T> poll() {
        if (!running && Instant.now().isAfter(expiryTime)) {
            value = null;
            attempted = false;
        }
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

    synchronized boolean isUnauthorized() {
        return BrokerCalls.isUnauthorized(lastFailure);
    }

    private boolean isTimedOut() {
        return running && System.nanoTime() - startNanos > timeout.toNanos();
    }

    private void runCall() {
        T result = null;
        BrokerException failure = null;
        try {
            result = call.get();
        } catch (BrokerException caught) {
            failure = caught;
        } finally {
            storeResult(result, failure);
        }
    }

    private synchronized void storeResult(@Nullable T result, @Nullable BrokerException failure) {
        lastFailure = failure;
        long nowNanos = System.nanoTime();
        value = isTimedOut() ? null : result;
        attempted = true;
        running = false;
        long pauseNanos = Math.clamp(
                result == null ? 0 : idleFactor * (nowNanos - startNanos),
                MIN_INTERVAL.toNanos(),
                MAX_INTERVAL.toNanos());
        dueNanos = nowNanos + pauseNanos;
        expiryTime = Instant.now().plusNanos(pauseNanos).plus(MAX_REFRESH_DELAY);
    }
}
