package io.bwbroker.core.state;

import java.util.function.LongSupplier;

/**
 * Scales the limits of work that has no deadline. The share halves while customers' calls wait for their windows, whichever domain is the
 * bottleneck, and otherwise returns to 1. See journal/decisions/cable-cut.md.
 */
public final class BackgroundShare {
    /** A lasting flood of calls must not stop the work. */
    private static final double MIN_SHARE = 0.125;

    /** One decrease needs about this long to take effect. */
    private static final long DECREASE_INTERVAL_MS = 100;

    /** The time in which the share would rise from 0 to 1. */
    private static final double RECOVERY_MS = 4000;

    private final LongSupplier monotonicClockMs;
    private double decreasedShare = 1;
    private long decreaseMs = Long.MIN_VALUE / 2;

    BackgroundShare(LongSupplier monotonicClockMs) {
        this.monotonicClockMs = monotonicClockMs;
    }

    public void recordDelayedCall() {
        long nowMs = monotonicClockMs.getAsLong();
        if (nowMs - decreaseMs >= DECREASE_INTERVAL_MS) {
            decreasedShare = Math.max(MIN_SHARE, getShare() / 2);
            decreaseMs = nowMs;
        }
    }

    /** Returns at least 1 for a positive {@code fullLimit}. */
    public long scaleLimit(long fullLimit) {
        return (long) Math.ceil(fullLimit * getShare());
    }

    private double getShare() {
        return Math.min(1, decreasedShare + (monotonicClockMs.getAsLong() - decreaseMs) / RECOVERY_MS);
    }
}
