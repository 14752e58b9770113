package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.booking.ReserveCommand;
import io.bwbroker.cli.booking.schedule.BookingResult.Outcome;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.RejectedException;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Books or quotes the rows of a schedule that have no reservation yet. */
final class ScheduleBooker {
    private final FederationClient federation;
    private final ExistingBookings existing;
    private final boolean dryRun;
    private final ZoneId zone;

    ScheduleBooker(FederationClient federation, ExistingBookings existing, boolean dryRun, ZoneId zone) {
        this.zone = zone;
        this.federation = federation;
        this.existing = existing;
        this.dryRun = dryRun;
    }

    /** Returns the results in file order. {@code progressListener} is called from any thread after each row. */
    List<BookingResult> bookRows(List<ScheduleRow> rows, Runnable progressListener) {
        Set<String> rowIds = rows.stream().map(ScheduleRow::requestId).collect(Collectors.toSet());
        Map<String, BookingResult> resultsByRequestId = new ConcurrentHashMap<>();
        OriginWorkers.run(rows, federation, (row, origin) -> {
            List<BookingResult> rowResults = bookRow(origin, row, rowIds);
            rowResults.forEach(result -> resultsByRequestId.put(result.requestId(), result));
            progressListener.run();
            return rowResults.stream().noneMatch(result -> result.outcome() == Outcome.UNKNOWN);
        });
        List<BookingResult> results = new ArrayList<>();
        for (ScheduleRow row : rows) {
            for (String requestId : List.of(row.requestId(), row.getBackupRequestId())) {
                BookingResult result = resultsByRequestId.get(requestId);
                if (result != null && result.row().equals(row)) {
                    results.add(result);
                } else if (row.backup() || requestId.equals(row.requestId())) {
                    results.add(BookingResult.of(
                            row, requestId, Outcome.NOT_SENT, "the origin did not answer earlier rows"));
                }
            }
        }
        return results;
    }

    /** {@code rowIds} has the request IDs of all rows, since a backup may be listed as a row of its own. */
    private List<BookingResult> bookRow(BrokerClient origin, ScheduleRow row, Set<String> rowIds) {
        RowComparison comparison = new RowComparison(row, federation.findOrigin(row.source()), existing, zone);
        BookingResult primary = comparison
                .findResult(row.requestId())
                .orElseGet(() -> sendRequest(origin, row, row.requestId(), row.createRequest(), row.backup()));
        if (row.backup()) {
            return List.of(
                    primary,
                    comparison.findResult(row.getBackupRequestId()).orElseGet(() -> bookBackup(origin, primary)));
        }
        return comparison
                .findSurplusBackup()
                .filter(backup -> !rowIds.contains(backup.requestId()))
                .map(backup -> List.of(primary, backup))
                .orElse(List.of(primary));
    }

    private BookingResult bookBackup(BrokerClient origin, BookingResult primary) {
        ScheduleRow row = primary.row();
        if (!primary.isSuccessful()) {
            return BookingResult.of(
                    row,
                    row.getBackupRequestId(),
                    Outcome.SKIPPED,
                    "the primary is " + primary.outcome().getLabel());
        }
        ReservationRequest.Builder request = dryRun
                ? row.createRequest().diverseFromPath(primary.path())
                : row.createRequest()
                        .diverseFrom(
                                primary.reservation() == null
                                        ? row.requestId()
                                        : primary.reservation().requestId());
        return sendRequest(origin, row, row.getBackupRequestId(), request, false);
    }

    private BookingResult sendRequest(
            BrokerClient origin,
            ScheduleRow row,
            String requestId,
            ReservationRequest.Builder request,
            boolean protectable) {
        try {
            return dryRun
                    ? BookingResult.of(
                            row,
                            requestId,
                            origin.quote(request.protectable(protectable).build()))
                    : BookingResult.of(row, requestId, reserveFeed(origin, requestId, request, protectable));
        } catch (RejectedException failure) {
            return BookingResult.of(row, requestId, Outcome.REJECTED, failure.getMessage());
        } catch (BrokerException failure) {
            return BookingResult.of(row, requestId, Outcome.UNKNOWN, failure.getMessage());
        }
    }

    private static Reservation reserveFeed(
            BrokerClient origin, String requestId, ReservationRequest.Builder request, boolean protectable) {
        try {
            return origin.reserve(requestId, request.protectable(protectable).build());
        } catch (RejectedException failure) {
            if (failure.getStatusCode() != ReserveCommand.PARAMETER_CONFLICT_STATUS) {
                throw failure;
            }
            // A pending request may date from before a change of the backup cell. The ID exists, so this books nothing.
            return origin.reserve(requestId, request.protectable(!protectable).build());
        }
    }
}
