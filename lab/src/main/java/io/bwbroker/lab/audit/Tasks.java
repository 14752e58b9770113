package io.bwbroker.lab.audit;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.BrokerException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs one step of the audit on several threads. */
final class Tasks {
    interface Action {
        void run() throws InterruptedException;
    }

    /** @param subject what the action reads, for an error message */
    record Task(String subject, Action action) {}

    private Tasks() {}

    /** Starts {@code tasks} in their order, and throws the failure of the first one that fails. */
    static void runAll(List<Task> tasks, int threadCount) throws InterruptedException {
        ExecutorService executor = Executors.newFixedThreadPool(Math.max(threadCount, 1));
        try {
            List<Future<?>> results = new ArrayList<>();
            for (Task task : tasks) {
                results.add(executor.submit(() -> {
                    task.action.run();
                    return null;
                }));
            }
            for (int index = 0; index < tasks.size(); index++) {
                awaitResult(tasks.get(index).subject, results.get(index));
            }
        } finally {
            executor.shutdownNow();
        }
    }

    private static void awaitResult(String subject, Future<?> result) throws InterruptedException {
        try {
            result.get();
        } catch (ExecutionException failure) {
            Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
            if (cause instanceof BrokerException || cause instanceof CommandException) {
                throw new CommandException(
                        "the audit is incomplete, because of " + subject + ": " + cause.getMessage(), cause);
            }
            throw new IllegalStateException("the audit of " + subject + " failed", cause);
        }
    }
}
