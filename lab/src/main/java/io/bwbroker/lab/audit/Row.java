package io.bwbroker.lab.audit;

import io.bwbroker.client.OperatorClient.Allocation;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** What the audit keeps of one line of a listing or of a client history. */
sealed interface Row {
    String reservationId();

    record OriginRow(String reservationId, OriginRecord record) implements Row {}

    /** @param entry the JSON of the line */
    record HistoryRow(String reservationId, int fileIndex, long lineNumber, String entry) implements Row {}

    sealed interface DomainRow extends Row {
        String domain();
    }

    record AllocationRow(String domain, Allocation allocation) implements DomainRow {
        @Override
        public String reservationId() {
            return allocation.reservationId();
        }
    }

    record AdmissionRow(String domain, String reservationId, Instant time) implements DomainRow {}

    record RefusalRow(String domain, String reservationId) implements DomainRow {}

    record ChargeRow(
            String domain,
            String reservationId,
            long amountMicros,
            String payer,
            long downstreamMicros,
            @Nullable String downstreamDomain)
            implements DomainRow {}

    record CreditRow(String domain, String reservationId, long amountMicros) implements DomainRow {}

    record AdjustmentRow(String domain, String reservationId, long amountMicros) implements DomainRow {}
}
