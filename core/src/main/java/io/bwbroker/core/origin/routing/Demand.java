package io.bwbroker.core.origin.routing;

import io.bwbroker.proto.Reservation;

/** What a request needs of every link of its route. */
public record Demand(long mbps, long startS, long endS) {
    static Demand fromReservation(Reservation reservation) {
        return new Demand(reservation.getMbps(), reservation.getStartS(), reservation.getEndS());
    }

    /** Returns whether this demand fits on no link on which {@code other} does not. */
    public boolean includes(Demand other) {
        return mbps >= other.mbps && startS <= other.startS && endS >= other.endS;
    }

    boolean overlaps(Demand other) {
        return startS < other.endS && other.startS < endS;
    }

    long getDurationS() {
        return endS - startS;
    }
}
