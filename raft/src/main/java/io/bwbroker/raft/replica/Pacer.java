package io.bwbroker.raft.replica;

/**
 * Keeps a minimum mean interval between entries. It needs no feedback from the rounds: with one entry in flight, a slow
 * round already makes the next entry larger. See journal/pacing.md.
 */
final class Pacer {
    private final int intervalMs;

    /** When the last entry was due at the mean interval, or when it was proposed if that was later. */
    private long scheduledTimeMs;

    Pacer(int intervalMs) {
        this.intervalMs = intervalMs;
    }

    /** The first two entries after an idle time need not keep the interval, so a single setup does not wait. */
    long getNextProposalMs() {
        return scheduledTimeMs;
    }

    void recordProposal(long nowMs) {
        scheduledTimeMs = Math.max(scheduledTimeMs + intervalMs, nowMs);
    }
}
