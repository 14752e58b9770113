package io.bwbroker.raft.storage;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Creates the executors that do disk I/O. */
public final class BackgroundThreads {
    private static final long IDLE_TIMEOUT_S = 120;

    private BackgroundThreads() {}

    /** Returns an executor that runs tasks in order on one daemon thread, which exists only while it is in use. */
    public static ExecutorService createSerialExecutor(String threadName) {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                1,
                1,
                IDLE_TIMEOUT_S,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(threadName).daemon().factory());
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }
}
