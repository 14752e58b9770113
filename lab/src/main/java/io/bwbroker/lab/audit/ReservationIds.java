package io.bwbroker.lab.audit;

import com.google.common.base.Splitter;

/** Takes apart {@code ORIGIN/CUSTOMER/REQUEST_ID}. */
final class ReservationIds {
    private static final Splitter SPLITTER = Splitter.on('/');

    private ReservationIds() {}

    static String getOrigin(String reservationId) {
        return SPLITTER.splitToList(reservationId).getFirst();
    }

    /** Returns the empty string for a malformed ID. */
    static String getCustomer(String reservationId) {
        return SPLITTER.splitToList(reservationId + "/").get(1);
    }
}
