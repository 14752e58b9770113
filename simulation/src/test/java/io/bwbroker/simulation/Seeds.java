package io.bwbroker.simulation;

import java.util.stream.LongStream;

/** Adds the seeds of {@code scripts/explore-seeds} to the fixed seeds of a random test. */
public final class Seeds {
    private static final int EXTRA_SEED_COUNT = 8;

    private Seeds() {}

    /** Returns the range of seeds, and then those that start at the system property {@code simulation.extraSeed}. */
    public static LongStream streamSeeds(long firstSeed, long seedCount) {
        LongStream fixedSeeds = LongStream.range(firstSeed, firstSeed + seedCount);
        Long extraSeed = Long.getLong("simulation.extraSeed");
        if (extraSeed == null) {
            return fixedSeeds;
        }
        System.out.println("simulation.extraSeed=" + extraSeed + " extraSeedCount=" + EXTRA_SEED_COUNT);
        return LongStream.concat(fixedSeeds, LongStream.range(extraSeed, extraSeed + EXTRA_SEED_COUNT));
    }
}
