package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.booking.schedule.BookingResult.Outcome;
import io.bwbroker.client.Reservation;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Compares {@code row}, whose source belongs to {@code origin}, with what is already booked under its IDs. */
record RowComparison(ScheduleRow row, String origin, ExistingBookings existing, ZoneId zone) {
    /** Returns the result for the row's primary or backup {@code requestId}, or nothing if it has yet to be sent. */
    Optional<BookingResult> findResult(String requestId) {
        Optional<Reservation> atOtherOrigin = existing.streamLive(requestId)
                .filter(reservation -> !reservation.getOrigin().equals(origin))
                .findFirst();
        if (atOtherOrigin.isPresent()) {
            Reservation other = atOtherOrigin.get();
            return Optional.of(createChangedResult(
                    requestId,
                    other,
                    "is booked with " + String.join("; ", row.listDifferences(other, zone))
                            + "; run again with --sync, or release it first"));
        }
        Reservation reservation = existing.find(origin, requestId);
        if (reservation == null) {
            return existing.getFailures().isEmpty()
                    ? Optional.empty()
                    : Optional.of(BookingResult.of(
                            row,
                            requestId,
                            Outcome.NOT_SENT,
                            String.join(", ", existing.getFailures().keySet())
                                    + " did not answer, and may have a booking with this request_id"));
        }
        List<String> differences = new ArrayList<>(row.listDifferences(reservation, zone));
        if (!requestId.equals(row.requestId()) && !isBackup(reservation)) {
            differences.add("a path that is not diverse from " + row.requestId());
        }
        if (!differences.isEmpty()) {
            boolean live = existing.streamLive(requestId).findAny().isPresent();
            return Optional.of(createChangedResult(
                    requestId,
                    reservation,
                    (live ? "is booked with " : "was used with ")
                            + String.join("; ", differences)
                            + "; run again with --sync, or" + (live ? " release it and" : "")
                            + " give the row a new request_id"));
        }
        return reservation.outcome() == Reservation.Outcome.PENDING
                ? Optional.empty()
                : Optional.of(BookingResult.of(row, requestId, reservation));
    }

    /** For a row that asks for no backup, returns a result if its backup is still booked. */
    Optional<BookingResult> findSurplusBackup() {
        return existing.streamLive(row.getBackupRequestId())
                .filter(this::isBackup)
                .findFirst()
                .map(backup -> createChangedResult(
                        row.getBackupRequestId(), backup, "is booked, but the row asks for no backup; release it"));
    }

    private boolean isBackup(Reservation reservation) {
        return existing.isBackupOf(reservation, row.requestId());
    }

    private BookingResult createChangedResult(String feedId, Reservation reservation, String detail) {
        return new BookingResult(
                row,
                feedId,
                Outcome.CHANGED,
                reservation,
                List.of(),
                List.of(),
                0,
                null,
                reservation.reservationId() + " " + detail);
    }
}
