package io.bwbroker.cli.schedule;

import io.bwbroker.cli.schedule.BookingResult.Outcome;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.RejectedException;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Books or quotes the rows of a schedule. A row always gives the same requests, so a second run books nothing. */
final class ScheduleBooker {
    private static final int PARAMETER_CONFLICT_STATUS = 422;

    private final FederationClient federation;
    private final boolean dryRun;

    ScheduleBooker(FederationClient federation, boolean dryRun) {
        this.federation = federation;
        this.dryRun = dryRun;
    }

    /** Returns the results in file order. {@code progressListener} is called from any thread after each row. */
    List<BookingResult> bookRows(List<ScheduleRow> rows, Runnable progressListener) {
        Map<String, BookingResult> resultsByRequestId = new ConcurrentHashMap<>();
        OriginWorkers.run(rows, federation, (row, origin) -> {
            BookingResult result = sendRequest(origin, row, row.requestId(), row.createRequest(), row.backup());
            resultsByRequestId.put(row.requestId(), result);
            if (row.backup()) {
                result = bookBackup(origin, result);
                resultsByRequestId.put(row.getBackupRequestId(), result);
            }
            progressListener.run();
            return resultsByRequestId.getOrDefault(row.requestId(), result).outcome() != Outcome.UNKNOWN
                    && result.outcome() != Outcome.UNKNOWN;
        });
        List<BookingResult> results = new ArrayList<>();
        for (ScheduleRow row : rows) {
            for (String requestId :
                    row.backup() ? List.of(row.requestId(), row.getBackupRequestId()) : List.of(row.requestId())) {
                results.add(resultsByRequestId.getOrDefault(
                        requestId,
                        BookingResult.of(row, requestId, Outcome.NOT_SENT, "the origin did not answer earlier rows")));
            }
        }
        return results;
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
                : row.createRequest().diverseFrom(row.requestId());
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
                    : BookingResult.of(row, reserveFeed(origin, requestId, request, protectable));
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
            if (failure.getStatusCode() != PARAMETER_CONFLICT_STATUS) {
                throw failure;
            }
            // The backup cell may have changed since an earlier run. The ID exists, so this call cannot book anything.
            return origin.reserve(requestId, request.protectable(!protectable).build());
        }
    }
}
