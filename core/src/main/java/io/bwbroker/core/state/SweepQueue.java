package io.bwbroker.core.state;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Lets sweeps share one window, and read their pages in the order of their priorities, of which the least goes first. Sweeps of equal
 * priority take turns.
 */
public final class SweepQueue {
    /** The priority of the sweeps that need not wait for each other, nor for the answers to any other. */
    public static final long URGENT = Long.MIN_VALUE;

    private static final int URGENT_WINDOW_SIZE = 4 * Sweep.WINDOW_SIZE;
    /** So that a sweep of one page need not wait for a long one. */
    private static final int FIRST_PAGE_WINDOW_SIZE = 3 * Sweep.WINDOW_SIZE;

    /** Delays the pages that are neither urgent nor the first of their pass. */
    public interface Gate {
        /** If it returns false, it runs {@code onOpened} later. */
        boolean checkOpen(Runnable onOpened);
    }

    private final Scheduler scheduler;
    private final Gate gate;
    private final Set<Sweep<?>> waitingSweeps = new LinkedHashSet<>();
    private final Set<Sweep<?>> readingSweeps = new HashSet<>();
    private int windowCount;
    private boolean grantScheduled;

    public SweepQueue(Scheduler scheduler, Gate gate) {
        this.scheduler = scheduler;
        this.gate = gate;
    }

    void requestPage(Sweep<?> sweep) {
        waitingSweeps.add(sweep);
        scheduleGrant();
    }

    void finishPage(Sweep<?> sweep) {
        readingSweeps.remove(sweep);
        scheduleGrant();
    }

    void addWindowCount(int change) {
        windowCount += change;
        if (change < 0) {
            scheduleGrant();
        }
    }

    private void scheduleGrant() {
        if (!grantScheduled && !waitingSweeps.isEmpty()) {
            grantScheduled = true;
            scheduler.enqueue(this::grantPages);
        }
    }

    private void grantPages() {
        grantScheduled = false;
        waitingSweeps.removeIf(sweep -> !sweep.canReadPage());
        for (Optional<Sweep<?>> next = findNext(); next.isPresent(); next = findNext()) {
            waitingSweeps.remove(next.get());
            readingSweeps.add(next.get());
            next.get().readPage();
        }
    }

    private Optional<Sweep<?>> findNext() {
        return waitingSweeps.stream().filter(this::mayRead).min(Comparator.comparingLong(Sweep::getPriority));
    }

    private boolean mayRead(Sweep<?> sweep) {
        int usedCount = windowCount + readingSweeps.size() * Sweep.PAGE_SIZE;
        long priority = sweep.getPriority();
        if (priority == URGENT) {
            return usedCount < URGENT_WINDOW_SIZE;
        }
        return sweep.isAtFirstPage()
                ? usedCount < FIRST_PAGE_WINDOW_SIZE
                : usedCount < Sweep.WINDOW_SIZE
                        && readingSweeps.stream().allMatch(other -> other.getPriority() >= priority)
                        && gate.checkOpen(this::scheduleGrant);
    }
}
