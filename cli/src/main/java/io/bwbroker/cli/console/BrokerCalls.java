package io.bwbroker.cli.console;

import io.bwbroker.client.BrokerException;
import io.bwbroker.client.RejectedException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Runs broker calls concurrently. */
final class BrokerCalls {
    /** Leaves the limit to the clients' own timeouts. */
    static final Duration NO_TIMEOUT = Duration.ofMillis(Long.MAX_VALUE);

    private static final ExecutorService EXECUTOR = Executors.newVirtualThreadPerTaskExecutor();

    private static final int MAX_CONCURRENT_CALLS = 16;

    private BrokerCalls() {}

    /** Returns whether the broker has rejected the token, and not the call. */
    static boolean isUnauthorized(@Nullable BrokerException failure) {
        return failure instanceof RejectedException rejection
                && (rejection.getStatusCode() == 401 || rejection.getStatusCode() == 403);
    }

    /** Returns the result of {@code call} for each of {@code inputs}, in order. Throws if one fails. */
    static <T, R> List<R> callEach(Collection<T> inputs, Function<T, R> call) {
        return inputs.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_CALLS, call))
                .toList();
    }

    /** Runs {@code calls} concurrently, returns the first result and interrupts the rest. Throws if all fail. */
    static <T> T callAny(List<Callable<T>> calls, Duration timeout) {
        try {
            return EXECUTOR.invokeAny(calls, timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(failure);
        } catch (TimeoutException _) {
            throw new HttpException(504, "Unknown: the carrier gave no answer within " + timeout.toSeconds() + " s.");
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new HttpException(503, "the console is stopping");
        }
    }
}
