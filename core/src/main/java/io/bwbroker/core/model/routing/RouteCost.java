package io.bwbroker.core.model.routing;

import com.google.common.math.LongMath;

/** The cost of a link or route. Its components are not negative, add up along a route, and are compared in order. */
public record RouteCost(long rank, long priceMicros, long tieBreaker) implements Comparable<RouteCost> {
    public static final RouteCost ZERO = new RouteCost(0, 0, 0);

    static RouteCost fromRank(long rank) {
        return new RouteCost(rank, 0, 0);
    }

    public RouteCost add(RouteCost other) {
        return new RouteCost(
                LongMath.saturatedAdd(rank, other.rank),
                LongMath.saturatedAdd(priceMicros, other.priceMicros),
                tieBreaker + other.tieBreaker);
    }

    @Override
    public int compareTo(RouteCost other) {
        if (rank != other.rank) {
            return Long.compare(rank, other.rank);
        }
        return priceMicros != other.priceMicros
                ? Long.compare(priceMicros, other.priceMicros)
                : Long.compare(tieBreaker, other.tieBreaker);
    }
}
