package io.bwbroker.core.model.codec;

import com.google.protobuf.ByteString;
import io.bwbroker.proto.CommitRecord;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import org.jspecify.annotations.Nullable;

/**
 * A commit and its log record. The components are those of {@link CommitRecord}.
 *
 * @param getExtension at the origin, the reservations that change with the commit
 * @param getDecided on the leader, the reservation that {@link ReservationCodec#appendDecision} derives. It is not logged.
 */
public record LoggedCommit(
        ByteString getRecord,
        long getHoldSeq,
        long getTimeMs,
        OfferList getDownstreamOffers,
        ReceiptList getReceipts,
        LogRecord getExtension,
        @Nullable Reservation getDecided)
        implements LoggedRecord {
    /** Converts a commit that an earlier format version or a recovery has logged in protobuf. */
    public static LoggedCommit fromMessage(CommitRecord commit) {
        return RecordCodec.encodeCommit(
                commit.getHoldSeq(),
                commit.getTimeMs(),
                OfferList.copyOf(commit.getDownstreamOffersList()),
                ReceiptList.copyOf(commit.getReceiptsList()),
                LogRecord.getDefaultInstance());
    }

    public LoggedCommit withDecided(Reservation decided) {
        return new LoggedCommit(
                getRecord, getHoldSeq, getTimeMs, getDownstreamOffers, getReceipts, getExtension, decided);
    }

    public CommitRecord toCommitRecord() {
        return CommitRecord.newBuilder()
                .setHoldSeq(getHoldSeq)
                .addAllDownstreamOffers(getDownstreamOffers)
                .addAllReceipts(getReceipts)
                .setTimeMs(getTimeMs)
                .build();
    }

    @Override
    public LogRecord toLogRecord() {
        return getExtension.toBuilder().setCommit(toCommitRecord()).build();
    }
}
