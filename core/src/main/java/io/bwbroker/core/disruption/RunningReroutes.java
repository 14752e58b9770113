package io.bwbroker.core.disruption;

import com.google.common.collect.ImmutableList;
import io.bwbroker.core.model.ledger.LinkQuery;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.SweepQueue;
import java.util.HashMap;
import java.util.Map;

/**
 * Holds back the notices of future reservations while the running ones are leaving the failed links. No origin knows of the others' running
 * feeds, and recording a notice competes with their reroutes on every path. See journal/decisions/cable-cut.md.
 */
final class RunningReroutes implements SweepQueue.Gate {
    private static final long POLL_INTERVAL_MS = 200;

    /** After this time without a release, which spans a failover, the rest is taken to have no other route. */
    private static final long STALL_TIMEOUT_MS = 2000;

    private static final long MAX_WAIT_MS = 10_000;

    private final StoreReader reader;
    private final Scheduler scheduler;
    /** When the wait for the running allocations of each outage ends at the latest. */
    private final Map<LinkQuery, Long> deadlinesMsByQuery = new HashMap<>();

    private boolean polling;
    private long pollingStartMs;
    /** The gate stays open for as long as it was closed, so that a series of outages cannot starve the notices. */
    private long openUntilMs = Long.MIN_VALUE;

    private long lastCount;
    private long lastChangeMs;

    RunningReroutes(StoreReader reader) {
        this.reader = reader;
        this.scheduler = reader.scheduler();
    }

    void addOutage(LinkQuery runningAllocations) {
        removeOverdue();
        deadlinesMsByQuery.put(runningAllocations, scheduler.getMonotonicMs() + MAX_WAIT_MS);
        lastChangeMs = scheduler.getMonotonicMs();
    }

    @Override
    public boolean checkOpen(Runnable onOpened) {
        if (!polling && !deadlinesMsByQuery.isEmpty() && scheduler.getMonotonicMs() >= openUntilMs) {
            polling = true;
            pollingStartMs = scheduler.getMonotonicMs();
            lastCount = -1;
            countAllocations(onOpened);
        }
        return !polling;
    }

    private void countAllocations(Runnable onOpened) {
        removeOverdue();
        ImmutableList<LinkQuery> queries = ImmutableList.copyOf(deadlinesMsByQuery.keySet());
        reader.readHistory(
                history -> queries.stream().mapToLong(history::countLinkHolds).sum(), count -> {
                    long nowMs = scheduler.getMonotonicMs();
                    if (count != lastCount) {
                        lastCount = count;
                        lastChangeMs = nowMs;
                    }
                    if (count > 0 && nowMs - lastChangeMs < STALL_TIMEOUT_MS && nowMs - pollingStartMs < MAX_WAIT_MS) {
                        scheduler.schedule(POLL_INTERVAL_MS, () -> countAllocations(onOpened));
                    } else {
                        queries.forEach(deadlinesMsByQuery::remove);
                        polling = false;
                        openUntilMs = 2 * nowMs - pollingStartMs;
                        onOpened.run();
                    }
                });
    }

    private void removeOverdue() {
        deadlinesMsByQuery.values().removeIf(deadlineMs -> deadlineMs <= scheduler.getMonotonicMs());
    }
}
