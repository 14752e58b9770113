package io.bwbroker.lab.audit;

import io.bwbroker.client.Reservation;
import java.util.Locale;

/** How far a reservation has come at its origin. The order of the constants is the only order in which it moves. */
enum Progress {
    UNKNOWN,
    PENDING,
    /** Confirmed or refused. */
    DECIDED,
    RELEASING,
    RELEASED;

    static Progress classifyReservation(Reservation reservation) {
        if (reservation.outcome() == Reservation.Outcome.PENDING) {
            return PENDING;
        }
        return "released".equals(reservation.state())
                ? RELEASED
                : "releasing".equals(reservation.state()) ? RELEASING : DECIDED;
    }

    boolean isAtLeast(Progress other) {
        return compareTo(other) >= 0;
    }

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
