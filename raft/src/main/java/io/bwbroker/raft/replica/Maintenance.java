package io.bwbroker.raft.replica;

/**
 * Polls the components that take no part in committing an entry. Their code is not in the processor's caches when a
 * member wakes up, so polls that only replicate skip them.
 */
final class Maintenance {
    /** The minimum interval between two runs that neither an event nor a deadline requires. */
    private static final long INTERVAL_MS = 50;
    /** Work that a skipped run would have found waits at most this long. A heartbeat usually comes first. */
    private static final long MAX_POSTPONEMENT_MS = 250;

    private final ReplicaClock clock;
    private final MemberLinks links;
    private final LostDiskGuard guard;
    private final HealthMonitor healthMonitor;
    private final HealthReporter healthReporter;
    private final UplinkTester uplinkTester;
    private final LostLeaderDetector lostLeaderDetector;
    private final LogCompactor compactor;
    private final StoreExporter exporter;
    private final StoreImporter importer;
    private long lastRunMs;
    private long deadlineMs;
    private boolean awaitingCompletion;

    Maintenance(
            ReplicaClock clock,
            MemberLinks links,
            LostDiskGuard guard,
            HealthMonitor healthMonitor,
            HealthReporter healthReporter,
            UplinkTester uplinkTester,
            LostLeaderDetector lostLeaderDetector,
            LogCompactor compactor,
            StoreExporter exporter,
            StoreImporter importer) {
        this.clock = clock;
        this.links = links;
        this.guard = guard;
        this.healthMonitor = healthMonitor;
        this.healthReporter = healthReporter;
        this.uplinkTester = uplinkTester;
        this.lostLeaderDetector = lostLeaderDetector;
        this.compactor = compactor;
        this.exporter = exporter;
        this.importer = importer;
    }

    /** Makes the next {@link #poll} run the components. */
    void requestRun() {
        deadlineMs = 0;
    }

    /** Returns whether a component waits for a background task, whose completion only wakes the state thread. */
    boolean isAwaitingCompletion() {
        return awaitingCompletion;
    }

    /** Returns the delay until more work is due. */
    long poll() {
        long nowMs = clock.getElapsedMs();
        if (!awaitingCompletion && nowMs < deadlineMs && nowMs < lastRunMs + INTERVAL_MS) {
            return Math.min(deadlineMs - nowMs, MAX_POSTPONEMENT_MS);
        }
        long delayMs = Math.min(healthMonitor.poll(), healthReporter.poll());
        delayMs = Math.min(delayMs, uplinkTester.poll());
        delayMs = Math.min(delayMs, lostLeaderDetector.poll());
        compactor.poll();
        delayMs = Math.min(delayMs, exporter.poll());
        delayMs = Math.min(delayMs, importer.poll());
        delayMs = Math.min(delayMs, guard.poll());
        delayMs = Math.min(delayMs, links.poll());
        lastRunMs = nowMs;
        deadlineMs = nowMs + delayMs;
        awaitingCompletion = compactor.isFlushing() || exporter.isExporting() || importer.isImporting();
        return delayMs;
    }
}
