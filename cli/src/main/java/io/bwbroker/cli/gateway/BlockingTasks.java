package io.bwbroker.cli.gateway;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Moves work that may block off the threads that read the sockets, each of which serves many connections. */
final class BlockingTasks {
    private BlockingTasks() {}

    /** Runs {@code task} on a virtual thread. */
    static <T> CompletableFuture<T> startTask(Callable<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            try {
                result.complete(task.call());
            } catch (Throwable failure) {
                result.completeExceptionally(failure);
            }
        });
        return result;
    }

    /** Runs {@code task} on the current thread, unless it {@code mayBlock} before it returns its future. */
    static <T> CompletableFuture<T> composeTask(boolean mayBlock, Supplier<CompletableFuture<T>> task) {
        return mayBlock ? startTask(task::get).thenCompose(Function.identity()) : task.get();
    }
}
