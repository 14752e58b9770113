package io.bwbroker.simulation.federation;

/**
 * The timing of a federation and the rates of its continuous faults.
 *
 * @param hopDelayUs the least one-way delay between neighbours
 * @param replicationRoundUs the least time from the append of an entry to its commit, in the abstract back end
 * @param jitterFactor each of those two delays grows by up to this multiple of itself; above 0, signals are reordered
 * @param longDelayProbability the share of signals that are delayed by 10 ms to 10 s
 * @param nonResidentProbability the share of store lookups that need a prefetch
 */
public record Conditions(
        long hopDelayUs,
        long replicationRoundUs,
        double jitterFactor,
        double lossProbability,
        double duplicationProbability,
        double longDelayProbability,
        double nonResidentProbability) {

    public static Conditions createFaultless(long hopDelayUs, long replicationRoundUs) {
        return new Conditions(hopDelayUs, replicationRoundUs, 0, 0, 0, 0, 0);
    }

    /** Keeps the delays and the prefetches, which a healthy federation has too. */
    public Conditions withoutSignalFaults() {
        return new Conditions(hopDelayUs, replicationRoundUs, jitterFactor, 0, 0, 0, nonResidentProbability);
    }

    long addJitter(long delayUs, Scheduler scheduler) {
        return delayUs + (long) (delayUs * jitterFactor * scheduler.getRandom().nextDouble());
    }
}
