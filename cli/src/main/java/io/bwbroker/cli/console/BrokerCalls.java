package io.bwbroker.cli.console;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Keeps a domain that is down from blocking a read for the whole timeout of its client. */
final class BrokerCalls {
    private static final ExecutorService EXECUTOR = Executors.newVirtualThreadPerTaskExecutor();

    private BrokerCalls() {}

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
