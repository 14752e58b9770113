package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.CommitRecord;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Segment;

/** Derives what a reader sees from the records in the ledger. */
public final class Projections {
    private Projections() {}

    /** Returns a record for a hold that has none of its own: an adopted one, or a row of an older format version. */
    public static ByteString encodeHold(Hold hold) {
        return RecordCodec.encodeRecord(LogRecord.newBuilder().setHold(hold).build());
    }

    public static Hold decodeHold(ByteString holdRecord) {
        return RecordCodec.decodeRecord(holdRecord).getHold();
    }

    static Allocation decodeAllocation(ByteString holdRecord) {
        return decodeHold(holdRecord).getAllocation();
    }

    static Decision decodeDecision(ByteString holdOrDecisionRecord) {
        LogRecord record = RecordCodec.decodeRecord(holdOrDecisionRecord);
        return record.hasHold()
                ? record.getHold().getDecision()
                : record.getDecision().getDecision();
    }

    static LedgerEntry decodeCharge(long seq, ByteString holdRecord, ByteString commitRecord) {
        CommitRecord commit = RecordCodec.decodeRecord(commitRecord).getCommit();
        return Billing.createCharge(seq, decodeHold(holdRecord), commit.getDownstreamOffersList(), commit.getTimeMs());
    }

    /** {@code row} is of {@link Index#EVENTS}, and points to {@code frame}. */
    static Event decodeEvent(long[] row, ByteString frame) {
        Event.Builder event = Event.newBuilder()
                .setSeq(row[Index.SEQ])
                .setTypeValue((int) row[Index.EVENT_TYPE])
                .setTimeMs(row[Index.EVENT_TIME_MS]);
        try {
            return (event.getType() == Event.Type.ALLOCATED
                            ? event.setAllocation(decodeAllocation(frame))
                            : event.mergeFrom(frame))
                    .build();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the event with seq=" + row[Index.SEQ] + " is malformed", e);
        }
    }

    /** Returns the segment as the commit left it. */
    public static Segment decodeSegment(ByteString holdRecord, ByteString commitRecord) {
        Hold hold = decodeHold(holdRecord);
        CommitRecord commit = RecordCodec.decodeRecord(commitRecord).getCommit();
        return Segment.newBuilder()
                .setHold(hold.hasContext() ? removeBorrowing(hold) : hold)
                .addAllDownstreamOffers(commit.getDownstreamOffersList())
                .addAllCommitReceipts(commit.getReceiptsList())
                .build();
    }

    /** These fields matter only until the commit. */
    private static Hold removeBorrowing(Hold hold) {
        return hold.toBuilder()
                .clearOverlaps()
                .setContext(hold.getContext().toBuilder().clearSiblings().clearOriginReceipt())
                .build();
    }
}
