package io.bwbroker.raft.log;

import io.bwbroker.raft.storage.BackgroundThreads;
import io.bwbroker.raft.storage.FailureLatch;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Changes the {@link SegmentDirectory} on a background thread, ahead of the writer. Zeroing is paced, because other
 * processes sync to the same disk, until the writer is close to the end of the allocated space.
 */
final class SegmentAllocator implements AutoCloseable {
    /** With steps of 128 KiB, paced zeroing writes at most 3.2 MiB/s. */
    private static final long ZEROING_PAUSE_MS = 40;

    private final SegmentDirectory directory;
    private final FailureLatch failureLatch;
    private final ExecutorService executor = BackgroundThreads.createSerialExecutor("log-allocator");
    private CompletableFuture<Void> allocation = CompletableFuture.completedFuture(null);
    private CountDownLatch urgency = new CountDownLatch(0);
    /** Up to this position the space is allocated, and no further allocation is due. */
    private long nextCheckPosition;

    SegmentAllocator(SegmentDirectory directory, FailureLatch failureLatch) {
        this.directory = directory;
        this.failureLatch = failureLatch;
    }

    /** Returns once the space before {@code position} is allocated. Called by one thread at a time. */
    void awaitSpace(long position) {
        if (position <= nextCheckPosition) {
            return;
        }
        do {
            failureLatch.throwIfFailed();
            boolean idle = allocation.isDone();
            long freeBytes = directory.getEndPosition() - position;
            long segmentBytes = directory.getLastSegmentBytes();
            if (idle && freeBytes < segmentBytes) {
                CountDownLatch newUrgency = new CountDownLatch(1);
                urgency = newUrgency;
                allocation = runTask(() -> directory.addSegment(() -> pauseZeroing(newUrgency)));
            }
            if (freeBytes < segmentBytes / 2) {
                urgency.countDown();
            }
            if (freeBytes < 0) {
                allocation.join();
            }
        } while (directory.getEndPosition() < position);
        if (allocation.isDone()) {
            nextCheckPosition = directory.getEndPosition() - directory.getLastSegmentBytes();
        }
    }

    /** Frees the space before the frame at {@code position}, which nothing reads any more. */
    void releaseBefore(long position) {
        runTask(() -> directory.releaseBefore(position));
    }

    private static void pauseZeroing(CountDownLatch urgency) {
        try {
            var _ = urgency.await(ZEROING_PAUSE_MS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private interface Task {
        void run() throws IOException;
    }

    private CompletableFuture<Void> runTask(Task task) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        task.run();
                    } catch (IOException | RuntimeException | Error exception) {
                        failureLatch.reportFailure(exception);
                    }
                },
                executor);
    }

    @Override
    public void close() {
        urgency.countDown();
        executor.close();
    }
}
