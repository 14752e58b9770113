package io.bwbroker.core.disruption;

import com.google.common.collect.Iterators;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Runs tasks in order, one batch for each round of replication, so that any number leaves the state thread and the log to other work too. */
final class BatchQueue {
    private static final int BATCH_SIZE = 128;
    private static final long PAUSE_MS = 1;
    private static final long SUSPENDED_POLL_INTERVAL_MS = 100;

    private final LeaderLog log;
    private final Scheduler scheduler;
    private final BooleanSupplier operating;
    private final Deque<Iterator<Runnable>> sources = new ArrayDeque<>();
    private boolean scheduled;

    /** No task runs while {@code operating} is false. */
    BatchQueue(LeaderLog log, Scheduler scheduler, BooleanSupplier operating) {
        this.log = log;
        this.scheduler = scheduler;
        this.operating = operating;
    }

    void addTask(Runnable task) {
        addTasks(List.of(task), Runnable::run);
    }

    <T> void addTasks(List<T> elements, Consumer<T> action) {
        if (!elements.isEmpty()) {
            sources.add(Iterators.transform(elements.iterator(), element -> () -> action.accept(element)));
            if (!scheduled) {
                scheduled = true;
                scheduler.schedule(0, this::runBatch);
            }
        }
    }

    private void runBatch() {
        if (!operating.getAsBoolean()) {
            scheduler.schedule(SUSPENDED_POLL_INTERVAL_MS, this::runBatch);
            return;
        }
        for (int count = 0; count < BATCH_SIZE && !sources.isEmpty(); count++) {
            Runnable task = sources.getFirst().next();
            if (!sources.getFirst().hasNext()) {
                sources.removeFirst();
            }
            task.run();
        }
        scheduled = !sources.isEmpty();
        if (scheduled) {
            log.runWhenAllDurable(() -> scheduler.schedule(PAUSE_MS, this::runBatch));
        }
    }
}
