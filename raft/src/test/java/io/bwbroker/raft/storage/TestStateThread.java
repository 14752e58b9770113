package io.bwbroker.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;

/** Makes the test's thread the state thread: queued tasks run only while it waits. */
public final class TestStateThread implements Executor {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    public void runUntil(BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
            Runnable task = tasks.poll();
            if (task != null) {
                task.run();
            } else {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
            }
        }
    }

    public <T> T awaitResult(CompletableFuture<T> future) {
        runUntil(future::isDone);
        return future.join();
    }
}
