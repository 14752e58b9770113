package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.CommitRecord;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.ReleaseRecord;
import io.bwbroker.proto.Segment;
import io.bwbroker.proto.StateHeader;

/** Appends the permanent rows of a domain, and counts them in {@code header}. */
record LedgerWriter(StateHeader.Builder header, WitnessTable witnesses) {
    void appendDecision(long seq, MessageLite decision, Transaction transaction) {
        header.setDecisionCount(checkNextSeq("decision", seq, header.getDecisionCount()));
        appendRow(Table.DECISION.createKey(seq), decision, transaction);
    }

    void appendAllocation(Hold hold, MessageLite allocation, Transaction transaction) {
        appendRow(
                StoreKeys.createAllocationKey(
                        hold.getAllocation().getEndS(), hold.getDecision().getSeq()),
                allocation,
                transaction);
    }

    void appendCharge(Hold hold, CommitRecord commit, Transaction transaction) {
        long seq = header.getChargeCount() + 1;
        header.setChargeCount(seq);
        appendRow(
                Table.CHARGE.createKey(seq),
                Billing.createCharge(seq, hold, commit.getDownstreamOffersList(), commit.getTimeMs()),
                transaction);
        Segment segment = Segment.newBuilder()
                .setHold(hold.hasContext() ? removeBorrowing(hold) : hold)
                .addAllDownstreamOffers(commit.getDownstreamOffersList())
                .addAllCommitReceipts(commit.getReceiptsList())
                .build();
        appendSegment(hold.getAttempt(), segment, transaction);
        witnesses.addCommit(hold, segment, transaction);
    }

    void appendCredit(ReleaseRecord release, Transaction transaction) {
        LedgerEntry credit = release.getCredit();
        witnesses.addCredit(release.getSegment(), transaction);
        header.setCreditCount(checkNextSeq("credit", credit.getSeq(), header.getCreditCount()));
        appendRow(Table.CREDIT.createKey(credit.getSeq()), credit, transaction);
    }

    void appendSegment(ByteString attempt, MessageLite segment, Transaction transaction) {
        transaction.append(Table.SEGMENT.createKey(attempt), segment, /* visible= */ true);
    }

    static long checkNextSeq(String kind, long seq, long count) {
        if (seq != count + 1) {
            throw new IllegalStateException(kind + " seq=" + seq + " does not follow count=" + count);
        }
        return seq;
    }

    /** A segment is kept forever, and these fields matter only until the commit. */
    private static Hold removeBorrowing(Hold hold) {
        return hold.toBuilder()
                .clearOverlaps()
                .setContext(hold.getContext().toBuilder().clearSiblings().clearOriginReceipt())
                .build();
    }

    private static void appendRow(ByteString key, MessageLite value, Transaction transaction) {
        transaction.append(key, value, /* visible= */ false);
    }
}
