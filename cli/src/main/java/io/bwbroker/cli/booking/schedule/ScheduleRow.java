package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** One feed of a schedule. {@code number} is its row in the file, counted from 1 with title and empty rows. */
record ScheduleRow(
        long number,
        String requestId,
        String source,
        String destination,
        long mbps,
        Instant start,
        Instant end,
        boolean backup) {
    String getBackupRequestId() {
        return requestId + BookCommand.BACKUP_SUFFIX;
    }

    /** Returns a phrase such as "gbps 6, not 8" for each value in which {@code reservation} differs from this row. */
    List<String> listDifferences(Reservation reservation) {
        return Stream.of(
                        describeDifference("source", reservation.source(), source),
                        describeDifference("destination", reservation.destination(), destination),
                        describeDifference("gbps", Formats.formatGbps(reservation.mbps()), Formats.formatGbps(mbps)),
                        describeDifference("start", reservation.start(), start),
                        describeDifference("end", reservation.end(), end))
                .flatMap(Optional::stream)
                .toList();
    }

    private static Optional<String> describeDifference(String column, Object recorded, Object expected) {
        return recorded.equals(expected)
                ? Optional.empty()
                : Optional.of(column + " " + recorded + ", not " + expected);
    }

    ReservationRequest.Builder createRequest() {
        return ReservationRequest.between(source, destination, mbps)
                .start(start)
                .end(end);
    }
}
