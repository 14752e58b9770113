package io.bwbroker.cli.booking;

import io.bwbroker.client.Reservation;

/** Names a reservation at its origin. */
public record Reference(String origin, String requestId) {
    public static Reference of(Reservation reservation) {
        return new Reference(reservation.getOrigin(), reservation.requestId());
    }
}
