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
        boolean getPartsDropped,
        @Nullable Reservation getDecided)
        implements LoggedRecord {
    /** Converts a commit that an earlier format version or a recovery has logged in protobuf. */
    public static LoggedCommit fromMessage(CommitRecord commit) {
        LoggedCommit logged = RecordCodec.encodeCommit(
                commit.getHoldSeq(),
                commit.getTimeMs(),
                OfferList.copyOf(commit.getDownstreamOffersList()),
                ReceiptList.copyOf(commit.getReceiptsList()),
                LogRecord.getDefaultInstance());
        return commit.getPartsDropped() ? logged.withPartsDropped() : logged;
    }

    public LoggedCommit withPartsDropped() {
        ByteString record = getRecord.concat(ByteString.copyFrom(new byte[] {1}));
        return new LoggedCommit(
                record, getHoldSeq, getTimeMs, getDownstreamOffers, getReceipts, getExtension, true, getDecided);
    }

    public LoggedCommit withDecided(Reservation decided) {
        return new LoggedCommit(
                getRecord,
                getHoldSeq,
                getTimeMs,
                getDownstreamOffers,
                getReceipts,
                getExtension,
                getPartsDropped,
                decided);
    }

    public CommitRecord toCommitRecord() {
        return CommitRecord.newBuilder()
                .setHoldSeq(getHoldSeq)
                .addAllDownstreamOffers(getDownstreamOffers)
                .addAllReceipts(getReceipts)
                .setTimeMs(getTimeMs)
                .setPartsDropped(getPartsDropped)
                .build();
    }

    @Override
    public LogRecord toLogRecord() {
        return getExtension.toBuilder().setCommit(toCommitRecord()).build();
    }
}
