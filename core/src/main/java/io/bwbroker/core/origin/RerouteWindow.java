package io.bwbroker.core.origin;

/**
 * The number of reroutes that an origin may have in progress. It follows the setups' target round trip, but starts small and
 * counts all three phases, so reroutes yield before a customer's {@link CongestionWindow} collapses. See journal/outage-load.md.
 */
final class RerouteWindow {
    /** All origins of a link start at once, and have no measurement yet. */
    private static final int INITIAL_SIZE = 8;

    private static final int MIN_SIZE = 4;
    private static final int MAX_SIZE = 1024;
    /** An idle path answers in less than half the target, so the window then doubles with each round of reroutes. */
    private static final double GROWTH_GAIN = 2;

    private double size = INITIAL_SIZE;

    int getSize() {
        return (int) size;
    }

    void resetSize() {
        size = INITIAL_SIZE;
    }

    /** The window stays at least at {@code activeSetupCount}, so that an overload by customers leaves reroutes an equal share. */
    void recordRoundTrip(long roundTripMs, long setupTargetMs, int runningCount, int activeSetupCount) {
        double slack = 1 - (double) roundTripMs / setupTargetMs;
        double change = slack < 0 ? slack : Math.min(1, GROWTH_GAIN * slack);
        // The unused part of the window says nothing about the path.
        double usedSize = Math.min(size, runningCount + 1);
        size = Math.clamp(Math.max(usedSize + change, activeSetupCount), MIN_SIZE, MAX_SIZE);
    }
}
