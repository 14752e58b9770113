package io.bwbroker.raft.storage;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Merges the small files of ledger blocks that flushes write. It waits for the end of a burst if it can. Thread-safe.
 */
final class BlockMerger implements AutoCloseable {
    /** The store is idle if it has written no batch for this long. */
    static final Duration IDLE_INTERVAL = Duration.ofSeconds(10);

    private static final int MIN_FILE_COUNT_IF_IDLE = 4;

    /** About 1 GiB. A store that is never idle merges only what exceeds it. */
    private static final int MIN_FILE_COUNT_IF_BUSY = 256;

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("store-merger").daemon().factory());
    private volatile boolean busy = true;

    /** {@code mergeStep} is {@link Database#mergeBlockFiles} of the current database. {@code taskRunner} reports its failures. */
    BlockMerger(Duration idleInterval, IntPredicate mergeStep, Consumer<Runnable> taskRunner) {
        long intervalMs = idleInterval.toMillis();
        var _ = executor.scheduleWithFixedDelay(
                () -> taskRunner.accept(() -> mergeFiles(mergeStep)), intervalMs, intervalMs, TimeUnit.MILLISECONDS);
    }

    void markBusy() {
        busy = true;
    }

    private void mergeFiles(IntPredicate mergeStep) {
        boolean merged = true;
        while (merged && !executor.isShutdown()) {
            merged = mergeStep.test(busy ? MIN_FILE_COUNT_IF_BUSY : MIN_FILE_COUNT_IF_IDLE);
        }
        busy = false;
    }

    @Override
    public void close() {
        executor.close();
    }
}
