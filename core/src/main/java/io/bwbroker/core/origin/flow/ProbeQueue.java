package io.bwbroker.core.origin.flow;

import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.Scheduler;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.IntSupplier;

/**
 * Limits the open probes toward one destination. The probes of a race would otherwise queue in slow domains, ahead of
 * the signals that resolve the holds. They have a window of their own, because they wait for no replication.
 */
public final class ProbeQueue {
    /** A request that waits to send a probe. */
    public interface Prober {
        void openProbe();

        /** The queue has moved. */
        void recordProgress();
    }

    /** It doubles with each prompt round trip. */
    private static final int INITIAL_WINDOW_SIZE = 4;

    private final Scheduler scheduler;
    private final CongestionWindow window;
    private final SequencedSet<Prober> waiters = new LinkedHashSet<>();
    private int openCount;
    private long delayedUntilMs;

    ProbeQueue(Scheduler scheduler, int maxWindowSize, IntSupplier targetDelayMs) {
        this.scheduler = scheduler;
        this.window = new CongestionWindow(
                INITIAL_WINDOW_SIZE,
                maxWindowSize,
                targetDelayMs,
                scheduler.getOutbox().getPathMonitor().getDistances()::getDistanceMs);
    }

    /** Calls {@link Prober#openProbe}, now or when it is the turn of {@code prober}. */
    public void add(Prober prober) {
        waiters.add(prober);
        startWaitingProbes();
    }

    public void remove(Prober prober) {
        waiters.remove(prober);
    }

    /** Records the answer of a whole route. */
    public void recordRoundTrip(Route route, long roundTripMs) {
        window.recordRoundTrip(route, roundTripMs, openCount, scheduler.getMonotonicMs());
        recordProgress();
    }

    /** Refusals end the race, and their times say nothing about the whole route. */
    public void recordRefusal() {
        window.growSize();
        recordProgress();
    }

    /** Records that an open probe waits for a slow path. */
    public void recordDelay(long nowMs) {
        delayedUntilMs = nowMs + Outbox.MIN_INTERVAL_MS;
    }

    public boolean isDelayed(long nowMs) {
        return nowMs < delayedUntilMs;
    }

    public void closeProbe() {
        openCount--;
        if (!waiters.isEmpty()) {
            scheduler.enqueue(this::startWaitingProbes);
        }
    }

    /** The queue has moved, which is progress for all that wait in it. */
    private void recordProgress() {
        waiters.forEach(Prober::recordProgress);
    }

    private void startWaitingProbes() {
        while (!waiters.isEmpty() && openCount < window.getSize(scheduler.getMonotonicMs())) {
            openCount++;
            waiters.removeFirst().openProbe();
        }
    }
}
