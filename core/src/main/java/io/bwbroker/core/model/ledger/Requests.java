package io.bwbroker.core.model.ledger;

import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;

/** Reads the request of a stored reservation. */
public final class Requests {
    private Requests() {}

    /** Returns the request with what it inherits. Retries are compared with {@code Reservation.request} instead. */
    public static ReservationRequest getEffective(Reservation reservation) {
        return reservation.hasEffectiveRequest() ? reservation.getEffectiveRequest() : reservation.getRequest();
    }
}
