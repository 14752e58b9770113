package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bwbroker.core.model.codec.DecodedAttempt;
import io.bwbroker.core.model.codec.LoggedCommit;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.codec.LoggedRecord;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.CommitRecord;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.LogRecord;

/** Derives what a reader sees from the records in the ledger. */
public final class Projections {
    private Projections() {}

    static Decision decodeDecision(ByteString holdOrDecisionRecord) {
        LoggedRecord logged = RecordCodec.decodeLoggedRecord(holdOrDecisionRecord);
        if (logged instanceof LoggedHold hold) {
            return hold.toDecision();
        }
        LogRecord record = logged.toLogRecord();
        return record.hasHold()
                ? record.getHold().getDecision()
                : record.getDecision().getDecision();
    }

    static LedgerEntry decodeCharge(long seq, ByteString holdRecord, ByteString commitRecord) {
        LoggedHold hold = RecordCodec.decodeHoldRecord(holdRecord);
        LoggedCommit commit = RecordCodec.decodeCommitRecord(commitRecord);
        DecodedAttempt attempt = hold.getAttempt();
        long downstreamMicros = 0;
        for (int index = 0; index < commit.getDownstreamOffers().size(); index++) {
            downstreamMicros += commit.getDownstreamOffers().getPriceMicros(index);
        }
        return LedgerEntry.newBuilder()
                .setSeq(seq)
                .setReservationId(attempt.getReservationId())
                .setPayer(attempt.getPayer())
                .setDownstreamDomain(attempt.getDownstreamDomain())
                .setTimeMs(commit.getTimeMs())
                .setAmountMicros(hold.getOffer().getPriceMicros(0))
                .setDownstreamMicros(downstreamMicros)
                .setBillingTimeS(attempt.getArrivalMs() / 1000)
                .build();
    }

    /** {@code row} is of {@link Index#EVENTS}, and points to {@code frame}. */
    static Event decodeEvent(long[] row, ByteString frame) {
        Event.Builder event = Event.newBuilder()
                .setSeq(row[Index.SEQ])
                .setTypeValue((int) row[Index.EVENT_TYPE])
                .setTimeMs(row[Index.EVENT_TIME_MS]);
        try {
            return (event.getType() == Event.Type.ALLOCATED
                            ? event.setAllocation(
                                    RecordCodec.decodeHoldRecord(frame).toAllocation())
                            : event.mergeFrom(frame))
                    .build();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the event with seq=" + row[Index.SEQ] + " is malformed", e);
        }
    }

    /** Returns the attempt record as the commit left it. */
    public static AttemptRecord decodeAttemptRecord(ByteString holdRecord, ByteString commitRecord) {
        return decodeAttemptRecord(RecordCodec.decodeHoldRecord(holdRecord), commitRecord);
    }

    public static AttemptRecord decodeAttemptRecord(LoggedHold hold, ByteString commitRecord) {
        CommitRecord commit = RecordCodec.decodeCommitRecord(commitRecord).toCommitRecord();
        return AttemptRecord.newBuilder()
                .setHold(removeOverlaps((commit.getPartsDropped() ? hold.dropParts() : hold).toHold()))
                .addAllDownstreamOffers(commit.getDownstreamOffersList())
                .addAllCommitReceipts(commit.getReceiptsList())
                .build();
    }

    /** These fields matter only until the commit. */
    public static Hold removeOverlaps(Hold hold) {
        return !hold.hasContext()
                ? hold
                : hold.toBuilder()
                        .clearOverlaps()
                        .setContext(
                                hold.getContext().toBuilder().clearSiblings().clearOriginReceipt())
                        .build();
    }
}
