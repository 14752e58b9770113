package io.bwbroker.raft.log;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs one task on a background thread after each request. Unlike an executor it needs no queue, lock or timer for that.
 * One thread calls all methods.
 */
final class WriterThread implements AutoCloseable {
    private final Runnable task;
    private final Thread thread =
            Thread.ofPlatform().name("log-writer").daemon().unstarted(this::runLoop);
    private boolean started;
    private volatile boolean requested;
    private volatile boolean closed;

    WriterThread(Runnable task) {
        this.task = task;
    }

    /** Makes a run of the task begin after this call. Several requests may share a run. */
    void requestRun() {
        requested = true;
        if (started) {
            LockSupport.unpark(thread);
        } else {
            started = true;
            thread.start();
        }
    }

    private void runLoop() {
        while (!closed) {
            runOrPark();
        }
    }

    /** A method of its own, because the JVM compiles a running loop much later than a called method. */
    private void runOrPark() {
        if (requested) {
            requested = false;
            task.run();
        }
        // The task may have consumed the permit of a request while it waited for a lock.
        if (!requested && !closed) {
            LockSupport.park();
        }
    }

    /** Waits for a run in progress. A requested run that has not begun may be dropped. */
    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(thread);
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
