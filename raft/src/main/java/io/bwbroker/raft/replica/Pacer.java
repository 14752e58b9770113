package io.bwbroker.raft.replica;

/**
 * Decides when the next entry may be proposed. It keeps a mean interval, and pauses after slow rounds. A round that takes
 * much longer than the fastest one shows that the disk or the processors are contended, and a pause in proportion to the
 * excess makes entries fewer and larger then. A group that is merely far apart does not pause. See journal/pacing.md.
 */
final class Pacer {
    /** An uncontended round takes up to this multiple of the fastest. */
    private static final double JITTER_FACTOR = 2.5;

    /** Rounds are timed in whole milliseconds. */
    private static final long MIN_FASTEST_ROUND_MS = 1;

    private final ReplicaOptions options;
    private double smoothedRoundMs;
    private long fastestRoundMs = Long.MAX_VALUE;
    private long lastProposalMs;
    private long pauseEndMs;

    /** When the last entry was due at the mean interval, or when it was proposed if that was later. */
    private long scheduledTimeMs;

    Pacer(ReplicaOptions options) {
        this.options = options;
    }

    /** The first two entries after an idle time need not keep the interval, so a single setup does not wait. */
    long getNextProposalMs() {
        return Math.max(scheduledTimeMs, pauseEndMs);
    }

    void recordProposal(long nowMs) {
        lastProposalMs = nowMs;
        scheduledTimeMs = Math.max(scheduledTimeMs + options.minEntryIntervalMs(), nowMs);
    }

    /** Records that every proposed entry is committed. */
    void recordCommit(long nowMs) {
        long roundMs = nowMs - lastProposalMs;
        fastestRoundMs = Math.min(fastestRoundMs, Math.max(roundMs, MIN_FASTEST_ROUND_MS));
        // The limit keeps one stall from slowing the entries after it.
        smoothedRoundMs += (Math.min((double) roundMs, 1.5 * smoothedRoundMs + 1) - smoothedRoundMs) / 8;
        double excessMs = smoothedRoundMs - JITTER_FACTOR * (double) fastestRoundMs;
        pauseEndMs =
                nowMs + Math.clamp((long) (excessMs * options.pacingPercent() / 100), 0, options.maxPacingPauseMs());
    }
}
