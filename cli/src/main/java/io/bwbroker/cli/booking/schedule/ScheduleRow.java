package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One feed of a schedule. {@code number} is its row in the file, counted from 1 with title and empty rows. */
record ScheduleRow(
        long number,
        String requestId,
        String source,
        String destination,
        long mbps,
        Instant start,
        Instant end,
        boolean backup,
        @Nullable Long maxPriceMicros,
        @Nullable Integer reroutePercent,
        Map<String, String> labels) {
    /** The longest delay between the arrival of a replacement and a start that counts as "from now". */
    private static final Duration MAX_SETUP_DELAY = Duration.ofSeconds(1);

    ScheduleRow(
            long number,
            String requestId,
            String source,
            String destination,
            long mbps,
            Instant start,
            Instant end,
            boolean backup) {
        this(number, requestId, source, destination, mbps, start, end, backup, null, null, Map.of());
    }

    ScheduleRow withLabels(Map<String, String> newLabels) {
        return new ScheduleRow(
                number,
                requestId,
                source,
                destination,
                mbps,
                start,
                end,
                backup,
                maxPriceMicros,
                reroutePercent,
                newLabels);
    }

    ScheduleRow withSites(String newSource, String newDestination) {
        return new ScheduleRow(
                number,
                requestId,
                newSource,
                newDestination,
                mbps,
                start,
                end,
                backup,
                maxPriceMicros,
                reroutePercent,
                labels);
    }

    String getBackupRequestId() {
        return requestId + BookCommand.BACKUP_SUFFIX;
    }

    /** Returns a phrase such as "gbps 6, not 8" for each value in which {@code reservation} differs from this row. */
    List<String> listDifferences(Reservation reservation, ZoneId zone) {
        return describeDifferences(reservation, "%s %s, not %s", zone);
    }

    /** As {@link #listDifferences}, with phrases such as "gbps 6 -> 8". */
    List<String> listChanges(Reservation reservation, ZoneId zone) {
        return describeDifferences(reservation, "%s %s -> %s", zone);
    }

    private List<String> describeDifferences(Reservation reservation, String format, ZoneId zone) {
        return Stream.of(
                        describeDifference(format, "source", reservation.source(), source),
                        describeDifference(format, "destination", reservation.destination(), destination),
                        describeDifference(
                                format, "gbps", Formats.formatGbps(reservation.mbps()), Formats.formatGbps(mbps)),
                        describeTimes(
                                format,
                                "start",
                                isContinuation(reservation) ? start : reservation.start(),
                                start,
                                zone),
                        describeTimes(format, "end", reservation.end(), end, zone))
                .flatMap(Optional::stream)
                .toList();
    }

    /** A feed that was replaced while it ran starts at the time of that change. */
    private boolean isContinuation(Reservation reservation) {
        return reservation.replaces() != null
                && start.isBefore(reservation.start())
                && !reservation.start().isAfter(reservation.createdAt().plus(MAX_SETUP_DELAY));
    }

    private static Optional<String> describeTimes(
            String format, String column, Instant recorded, Instant expected, ZoneId zone) {
        return recorded.equals(expected)
                ? Optional.empty()
                : describeDifference(
                        format, column, Formats.formatTime(recorded, zone), Formats.formatTime(expected, zone));
    }

    private static Optional<String> describeDifference(String format, String column, Object recorded, Object expected) {
        return recorded.equals(expected) ? Optional.empty() : Optional.of(format.formatted(column, recorded, expected));
    }

    ReservationRequest.Builder createRequest() {
        return ReservationRequest.between(source, destination, mbps)
                .start(start)
                .end(end)
                .maxPriceMicros(maxPriceMicros)
                .labels(labels);
    }
}
