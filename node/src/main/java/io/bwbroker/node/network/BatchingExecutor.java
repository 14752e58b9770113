package io.bwbroker.node.network;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Passes the tasks that {@code source} submits during one batch of events to {@code target}, in order and with one
 * wake-up. It is used on {@code source}, and a task must not throw.
 */
public final class BatchingExecutor implements Executor {
    private final EventLoop source;
    private final EventLoop target;
    private List<Runnable> tasks = new ArrayList<>();

    public BatchingExecutor(EventLoop source, EventLoop target) {
        this.source = source;
        this.target = target;
    }

    @Override
    public void execute(Runnable task) {
        if (tasks.isEmpty()) {
            source.execute(this::flush);
        }
        tasks.add(task);
    }

    /** Passes the waiting tasks on at once. */
    public void flush() {
        List<Runnable> batch = tasks;
        if (!batch.isEmpty()) {
            tasks = new ArrayList<>();
            target.execute(() -> batch.forEach(Runnable::run));
        }
    }
}
