package io.bwbroker.core.model.routing;

import com.google.common.math.LongMath;
import java.util.OptionalLong;

/** The inclusive limits on the delay of a route. A route over a link without a delay is only within {@link #UNLIMITED}. */
public record DelayRange(long minUs, long maxUs) {
    public static final DelayRange UNLIMITED = new DelayRange(-1, Long.MAX_VALUE);
    private static final DelayRange EMPTY = new DelayRange(0, -1);

    public static DelayRange createUpTo(long maxUs) {
        return new DelayRange(0, maxUs);
    }

    /** Returns the part of this range that differs from {@code otherUs} by at most {@code maxDifferenceUs}. */
    public DelayRange limitDifference(OptionalLong otherUs, long maxDifferenceUs) {
        return otherUs.isEmpty()
                ? EMPTY
                : new DelayRange(
                        Math.max(Math.max(0, minUs), otherUs.getAsLong() - maxDifferenceUs),
                        Math.min(maxUs, LongMath.saturatedAdd(otherUs.getAsLong(), maxDifferenceUs)));
    }

    public boolean isLimited() {
        return minUs >= 0;
    }

    public boolean allowsRoute(Topology topology, Route route) {
        if (!isLimited()) {
            return true;
        }
        long delayUs = topology.findDelayUs(route.links()).orElse(-1);
        return delayUs >= minUs && delayUs <= maxUs;
    }
}
