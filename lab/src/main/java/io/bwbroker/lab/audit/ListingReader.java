package io.bwbroker.lab.audit;

import io.bwbroker.client.OperatorClient.LedgerEntry;
import io.bwbroker.lab.audit.Row.AdjustmentRow;
import io.bwbroker.lab.audit.Row.AdmissionRow;
import io.bwbroker.lab.audit.Row.ChargeRow;
import io.bwbroker.lab.audit.Row.CreditRow;
import io.bwbroker.lab.audit.Row.RefusalRow;
import io.bwbroker.lab.audit.Violation.Promise;
import java.util.function.Consumer;
import java.util.function.Function;

/** Copies one domain's numbered listings into the partitions, and checks their sequence numbers. */
record ListingReader(String domainId, DomainRecords domain, RowPartitions rows, ViolationLog violations) {
    void copyDecisions() {
        SequenceCheck sequence = new SequenceCheck(this, Promise.DURABILITY, "decision");
        domain.forEachDecision(decision -> {
            sequence.checkNext(decision.seq());
            if (decision.decision().equals("refuse")) {
                rows.addRow(new RefusalRow(domainId, decision.reservationId()));
            } else if (decision.decision().equals("admit") && !"probe".equals(decision.reason())) {
                rows.addRow(new AdmissionRow(domainId, decision.reservationId(), decision.time()));
            }
        });
    }

    /** Returns the number of charges. Call it before {@link #copyCredits}, so that no credit is older than its charge. */
    long copyCharges() {
        return copyLedger(
                "charge",
                domain::forEachCharge,
                entry -> new ChargeRow(
                        domainId,
                        entry.reservationId(),
                        entry.amountMicros(),
                        entry.payer(),
                        entry.downstreamMicros(),
                        entry.downstreamDomain()));
    }

    /** Copies their adjustments too. Returns the number of credits. */
    long copyCredits() {
        long creditCount = copyLedger(
                "credit",
                domain::forEachCredit,
                entry -> new CreditRow(domainId, entry.reservationId(), entry.amountMicros()));
        copyLedger(
                "adjustment",
                domain::forEachAdjustment,
                entry -> new AdjustmentRow(domainId, entry.reservationId(), entry.amountMicros()));
        return creditCount;
    }

    private long copyLedger(
            String recordKind, Consumer<Consumer<LedgerEntry>> forEachEntry, Function<LedgerEntry, Row> createRow) {
        SequenceCheck sequence = new SequenceCheck(this, Promise.CHARGES, recordKind);
        forEachEntry.accept(entry -> {
            sequence.checkNext(entry.seq());
            rows.addRow(createRow.apply(entry));
        });
        return sequence.recordCount;
    }

    /** Requires the {@code seq} of a listing to count from 1 without gaps or repetitions. */
    private static final class SequenceCheck {
        private final ListingReader reader;
        private final Promise promise;
        private final String recordKind;
        private long lastSeq;
        private long recordCount;

        SequenceCheck(ListingReader reader, Promise promise, String recordKind) {
            this.reader = reader;
            this.promise = promise;
            this.recordKind = recordKind;
        }

        void checkNext(long seq) {
            if (seq != lastSeq + 1) {
                reader.violations.add(promise, reader.domainId, recordKind + " seq=" + seq + " follows seq=" + lastSeq);
            }
            lastSeq = seq;
            recordCount++;
        }
    }
}
