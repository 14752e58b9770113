package io.bwbroker.core.origin;

import io.bwbroker.core.state.Scheduler;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Limits the open probes toward one destination. A probe uses the credit of its request, but adds nothing to a domain's backlog,
 * so the probes of a race would otherwise queue in slow domains, ahead of the signals that resolve the holds.
 */
final class ProbeQueue {
    private static final int MAX_OPEN_COUNT = 8;

    private final Scheduler scheduler;
    private final SequencedSet<Setup> waiters = new LinkedHashSet<>();
    private int openCount;

    ProbeQueue(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Calls {@link Setup#openProbe}, now or when it is the turn of {@code setup}. */
    void add(Setup setup) {
        waiters.add(setup);
        startWaitingProbes();
    }

    void remove(Setup setup) {
        waiters.remove(setup);
    }

    /** An answer moves the queue, which is progress for all that wait in it. */
    void recordAnswer() {
        waiters.forEach(waiter -> waiter.deadline.recordProgress());
    }

    void closeProbe() {
        openCount--;
        if (!waiters.isEmpty()) {
            scheduler.enqueue(this::startWaitingProbes);
        }
    }

    private void startWaitingProbes() {
        while (!waiters.isEmpty() && openCount < MAX_OPEN_COUNT) {
            openCount++;
            waiters.removeFirst().openProbe();
        }
    }
}
