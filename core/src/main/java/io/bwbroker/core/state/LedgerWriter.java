package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.codec.EncodedRelease;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.core.model.ledger.LedgerChange;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.AdjustmentRecord;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.DecisionRecord;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.StateHeader;
import java.util.Objects;

/** Appends the permanent records of a domain, and counts them in {@code header}. */
record LedgerWriter(StateHeader.Builder header, RecentAttemptRecords recentAttemptRecords, EventTable events) {
    void appendHold(LoggedHold hold, Transaction transaction) {
        header.setDecisionCount(checkNextSeq("decision", hold.getSeq(), header.getDecisionCount()));
        transaction.addLedgerChange(new LedgerChange.Held(hold));
    }

    void appendDecision(Decision decision, Transaction transaction) {
        header.setDecisionCount(checkNextSeq("decision", decision.getSeq(), header.getDecisionCount()));
        LogRecord record = LogRecord.newBuilder()
                .setDecision(DecisionRecord.newBuilder().setDecision(decision))
                .build();
        transaction.addLedgerChange(new LedgerChange.Decided(decision.getSeq(), RecordCodec.encodeRecord(record)));
    }

    /** Adds the charge, the allocation, its event and the attempt record. */
    void appendCommit(LoggedHold logged, ByteString commitRecord, Transaction transaction) {
        header.setChargeCount(header.getChargeCount() + 1);
        transaction.addLedgerChange(new LedgerChange.Committed(
                logged,
                commitRecord,
                header.getChargeCount(),
                events.advanceDomainFeed(header, transaction),
                transaction.getTimeMs()));
        recentAttemptRecords.addCommit(logged, commitRecord, transaction);
    }

    void appendCredit(EncodedRelease release, Transaction transaction) {
        recentAttemptRecords.addCredit(release.attemptRecord(), transaction);
        header.setCreditCount(checkNextSeq("credit", release.creditSeq(), header.getCreditCount()));
        transaction.insert(Table.CREDIT.createKey(release.creditSeq()), Objects.requireNonNull(release.credit()));
    }

    void appendAdjustments(AdjustmentRecord record, Transaction transaction) {
        for (LedgerEntry adjustment : record.getAdjustmentsList()) {
            header.setAdjustmentCount(checkNextSeq("adjustment", adjustment.getSeq(), header.getAdjustmentCount()));
            transaction.insert(Table.ADJUSTMENT.createKey(adjustment.getSeq()), adjustment);
        }
        if (record.hasAdjustedCredit()) {
            LedgerEntry credit = record.getAdjustedCredit();
            transaction.put(Table.ADJUSTED_CREDIT.createKey(credit.getReservationIdBytes()), credit);
        }
    }

    static long checkNextSeq(String kind, long seq, long count) {
        if (seq != count + 1) {
            throw new IllegalStateException(kind + " seq=" + seq + " does not follow count=" + count);
        }
        return seq;
    }
}
