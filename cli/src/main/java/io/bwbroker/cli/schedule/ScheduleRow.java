package io.bwbroker.cli.schedule;

import io.bwbroker.client.ReservationRequest;
import java.time.Instant;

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

    ReservationRequest.Builder createRequest() {
        return ReservationRequest.between(source, destination, mbps)
                .start(start)
                .end(end);
    }
}
