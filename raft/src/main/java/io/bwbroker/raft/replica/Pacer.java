package io.bwbroker.raft.replica;

/**
 * Keeps a mean interval between entries. An entry costs processor time on every eager member however small it is, so
 * the interval grows with the time that a thread waits for a processor. Slow disks and distant members need no rule:
 * with one entry in flight, a long round already makes the next entry larger. See journal/replica-polls.md.
 */
final class Pacer {
    /** Up to this mean wait the processors have room, and a longer interval would only add latency. */
    private static final long UNCONTENDED_WAIT_NANOS = 450_000;

    private final ReplicaOptions options;

    /** When the last entry was due at the mean interval, or when it was proposed if that was later. */
    private long scheduledTimeMs;

    Pacer(ReplicaOptions options) {
        this.options = options;
    }

    /** The first two entries after an idle time need not keep the interval, so a single setup does not wait. */
    long getNextProposalMs() {
        return scheduledTimeMs;
    }

    void recordProposal(long nowMs, long processorWaitNanos) {
        long contendedIntervalMs = (processorWaitNanos - UNCONTENDED_WAIT_NANOS) * options.pacingFactor() / 1_000_000;
        long intervalMs =
                Math.max(options.minEntryIntervalMs(), Math.min(contendedIntervalMs, options.maxEntryIntervalMs()));
        scheduledTimeMs = Math.max(scheduledTimeMs + intervalMs, nowMs);
    }
}
