package io.bwbroker.node.replication;

/**
 * Computes the pause after a replication round. A round that takes longer than the fastest one shows that the disk or the
 * processors are contended, and a pause in proportion to the excess makes entries fewer and larger then. A group that is
 * merely far apart does not pause. See journal/pacing.md.
 */
final class Pacer {
    /** How much an uncontended round may exceed the fastest. Rounds are timed in whole milliseconds. */
    private static final double JITTER_MS = 1.5;

    private static final long MIN_FASTEST_ROUND_MS = 1;

    private final ReplicaOptions options;
    private double smoothedRoundMs;
    private long fastestRoundMs = Long.MAX_VALUE;

    Pacer(ReplicaOptions options) {
        this.options = options;
    }

    /** {@code roundMs} is the time from a proposal to its commit. */
    void recordRound(long roundMs) {
        fastestRoundMs = Math.min(fastestRoundMs, Math.max(roundMs, MIN_FASTEST_ROUND_MS));
        // The limit keeps one stall from slowing the entries after it.
        smoothedRoundMs += (Math.min((double) roundMs, 1.5 * smoothedRoundMs + 1) - smoothedRoundMs) / 8;
    }

    long computePauseMs() {
        double excessMs = smoothedRoundMs - JITTER_MS - (double) fastestRoundMs;
        return Math.clamp((long) (excessMs * options.pacingPercent() / 100), 0, options.maxPacingPauseMs());
    }
}
