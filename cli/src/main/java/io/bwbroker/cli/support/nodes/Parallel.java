package io.bwbroker.cli.support.nodes;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking work for each domain or node on virtual threads. */
public final class Parallel {
    public interface Task<T, R> {
        R apply(T input) throws IOException, InterruptedException;
    }

    private Parallel() {}

    /** Waits for every task, even after a failure, and then returns the results in order or throws the first failure. */
    public static <T, R> List<R> mapAll(List<T> inputs, Task<T, R> task) {
        List<Future<R>> futures;
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            futures = inputs.stream()
                    .map(input -> executor.submit(() -> task.apply(input)))
                    .toList();
        }
        return futures.stream().map(Parallel::getResult).toList();
    }

    private static <R> R getResult(Future<R> future) {
        if (future.state() == Future.State.SUCCESS) {
            return future.resultNow();
        }
        Throwable failure = future.exceptionNow();
        Throwables.throwIfUnchecked(failure);
        throw failure instanceof IOException cause
                ? new UncheckedIOException(cause)
                : new IllegalStateException(failure);
    }
}
