package io.bwbroker.core.migration;

import io.bwbroker.proto.Feed;
import io.bwbroker.proto.Reservation;

/** Completes the rows in the deposits of format version 4, which omit some fields. */
public final class LegacyDeposits {
    private LegacyDeposits() {}

    /** Returns {@code deposited} with the request that a receipt has returned in {@code rebuilt}. A whole row stays as it is. */
    public static Reservation completeReservation(Reservation deposited, Reservation rebuilt) {
        if (deposited.hasRequest()) {
            return deposited;
        }
        Reservation.Builder row = deposited.toBuilder().setRequest(rebuilt.getRequest());
        return (rebuilt.hasIntent() ? row.setIntent(rebuilt.getIntent()) : row).build();
    }

    /** Returns {@code settings} with the field that they omit, as the recovered reservations have left it in {@code rebuilt}. */
    public static Feed completeFeed(Feed settings, Feed rebuilt) {
        Feed.Builder row = settings.toBuilder().clearPrimaryConstraints();
        // LegacySegments derives them again, because further reservations may return.
        row.getIntentBuilder().clearSegments();
        return (rebuilt.hasPrimaryConstraints() ? row.setPrimaryConstraints(rebuilt.getPrimaryConstraints()) : row)
                .build();
    }
}
