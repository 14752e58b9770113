package io.bwbroker.core.recovery;

import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.state.Scheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The start of a leadership, until every neighbour has sent its evidence or a timeout has passed. It delays the work that
 * could conflict with a lost reservation of any border: customers' calls, and holds on access links.
 */
final class WitnessWait {
    private static final int MAX_DELAYED_TASK_COUNT = 16_384;

    private final Scheduler scheduler;
    private final BrokerEnvironment environment;
    private final Set<String> unheardNeighbours = new HashSet<>();
    private final List<Runnable> delayedTasks = new ArrayList<>();

    WitnessWait(Scheduler scheduler, BrokerEnvironment environment) {
        this.scheduler = scheduler;
        this.environment = environment;
    }

    void start(Set<String> neighbourIds, long timeoutMs) {
        unheardNeighbours.addAll(neighbourIds);
        scheduler.schedule(timeoutMs, () -> {
            if (isWaiting()) {
                environment.logEvent("witness_unheard", "", "serving without evidence from " + unheardNeighbours);
                unheardNeighbours.clear();
                runDelayedTasks();
            }
        });
    }

    boolean isWaiting() {
        return !unheardNeighbours.isEmpty();
    }

    /** Drops {@code task} if too many wait. A signal is repeated, and a call times out. */
    void runAfterWait(Runnable task) {
        if (!isWaiting()) {
            task.run();
        } else if (delayedTasks.size() < MAX_DELAYED_TASK_COUNT) {
            delayedTasks.add(task);
        }
    }

    void recordEvidence(String neighbourId) {
        if (unheardNeighbours.remove(neighbourId) && !isWaiting()) {
            runDelayedTasks();
        }
    }

    private void runDelayedTasks() {
        delayedTasks.forEach(scheduler::enqueue);
        delayedTasks.clear();
    }
}
