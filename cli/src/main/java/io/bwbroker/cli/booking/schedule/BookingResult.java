package io.bwbroker.cli.booking.schedule;

import io.bwbroker.client.Hop;
import io.bwbroker.client.Quote;
import io.bwbroker.client.Refusal;
import io.bwbroker.client.Reservation;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What became of the primary or the backup request of a row.
 *
 * @param reservation null for a quote and if there is no answer
 * @param error why there is no answer, or how {@code reservation} differs from the row
 */
record BookingResult(
        ScheduleRow row,
        String requestId,
        Outcome outcome,
        @Nullable Reservation reservation,
        List<String> path,
        List<Hop> hops,
        long totalMicros,
        @Nullable Refusal refusal,
        @Nullable String error) {

    enum Outcome {
        CONFIRMED(0),
        AVAILABLE(0),
        REFUSED(1),
        UNAVAILABLE(1),
        /** The backup of a primary that was not confirmed. */
        SKIPPED(1),
        /** Confirmed by an earlier run, and released since. */
        RELEASED(1),
        /** The request ID has a reservation that differs from the row. */
        CHANGED(2),
        REJECTED(2),
        UNKNOWN(2),
        NOT_SENT(2);

        final int exitCode;

        Outcome(int exitCode) {
            this.exitCode = exitCode;
        }

        String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    static BookingResult of(ScheduleRow row, String requestId, Reservation reservation) {
        boolean released = ExistingBookings.isReleased(reservation);
        return new BookingResult(
                row,
                requestId,
                released ? Outcome.RELEASED : reservation.isConfirmed() ? Outcome.CONFIRMED : Outcome.REFUSED,
                reservation,
                reservation.path(),
                reservation.hops(),
                Objects.requireNonNullElse(reservation.totalMicros(), 0L),
                reservation.refusal(),
                released
                        ? reservation.reservationId()
                                + " was released; to book it again, give the row a new request_id, or use --sync"
                        : null);
    }

    static BookingResult of(ScheduleRow row, String requestId, Quote quote) {
        return new BookingResult(
                row,
                requestId,
                quote.available() ? Outcome.AVAILABLE : Outcome.UNAVAILABLE,
                null,
                quote.path(),
                quote.hops(),
                Objects.requireNonNullElse(quote.totalMicros(), 0L),
                quote.refusal(),
                null);
    }

    static BookingResult of(ScheduleRow row, String requestId, Outcome outcome, @Nullable String error) {
        return new BookingResult(row, requestId, outcome, null, List.of(), List.of(), 0, null, error);
    }

    boolean isSuccessful() {
        return outcome.exitCode == 0;
    }
}
