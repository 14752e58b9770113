package io.bwbroker.core.model.codec;

import com.google.protobuf.ByteString;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Offer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A hold and its log record. */
public final class LoggedHold implements LoggedRecord {
    private final ByteString record;
    private final long seq;
    private final long timeMs;
    private final Load load;
    private final OfferList offer;
    private final DecodedAttempt attempt;
    private final Hold extension;
    private @Nullable Hold message;

    LoggedHold(
            ByteString record,
            DecodedAttempt attempt,
            long seq,
            long timeMs,
            Load load,
            OfferList offer,
            Hold extension) {
        this.record = record;
        this.attempt = attempt;
        this.seq = seq;
        this.timeMs = timeMs;
        this.load = load;
        this.offer = offer;
        this.extension = extension;
    }

    /** Wraps a hold that an earlier format version or a recovery has logged in protobuf. */
    public static LoggedHold fromMessage(Hold hold) {
        AttemptKey key = new AttemptKey(hold.getAttempt());
        int index = hold.getUpstreamDomain().isEmpty()
                ? 0
                : Objects.requireNonNull(
                                        DecodedAttempt.decodeUntrusted(key, hold.getUpstreamDomain()),
                                        "a stored attempt is malformed")
                                .index()
                        + 1;
        LoggedHold logged = new LoggedHold(
                LogRecord.newBuilder().setHold(hold).build().toByteString(),
                DecodedAttempt.decodeTrusted(key, index),
                hold.getDecision().getSeq(),
                hold.getDecision().getTimeMs(),
                Load.fromAllocation(hold.getAllocation()),
                OfferList.copyOf(List.of(hold.getOffer())),
                hold);
        logged.message = hold;
        return logged;
    }

    /** Returns a hold with its admit decision. */
    public static Hold.Builder createMessage(
            DecodedAttempt attempt, long seq, long timeMs, Allocation allocation, Offer offer) {
        return Hold.newBuilder()
                .setAttempt(attempt.key())
                .setDecision(createDecision(attempt, seq, timeMs, allocation.getReservationId()))
                .setAllocation(allocation)
                .setOffer(offer)
                .setUpstreamDomain(attempt.getUpstreamDomain())
                .setDownstreamDomain(attempt.getDownstreamDomain())
                .setPayer(attempt.getPayer())
                .setBillingTimeS(attempt.getArrivalMs() / 1000);
    }

    private static Decision createDecision(DecodedAttempt attempt, long seq, long timeMs, String reservationId) {
        return Decision.newBuilder()
                .setSeq(seq)
                .setReservationId(reservationId)
                .setAttempt(attempt.getAttemptId())
                .setAdmitted(true)
                .setTimeMs(timeMs)
                .build();
    }

    @Override
    public ByteString getRecord() {
        return record;
    }

    /** Returns the seq of the admit decision. */
    public long getSeq() {
        return seq;
    }

    public long getTimeMs() {
        return timeMs;
    }

    public DecodedAttempt getAttempt() {
        return attempt;
    }

    public ByteString getAttemptKey() {
        return attempt.key();
    }

    public String getUpstreamDomain() {
        return attempt.getUpstreamDomain();
    }

    public String getDownstreamDomain() {
        return attempt.getDownstreamDomain();
    }

    public Load getLoad() {
        return load;
    }

    /** Returns a list of this domain's offer, without a MAC. */
    public OfferList getOffer() {
        return offer;
    }

    /** Returns a message with the context, replacement and overlaps of the hold. For a plain setup it is the default instance. */
    public Hold getExtension() {
        return extension;
    }

    public Allocation toAllocation() {
        return message != null
                ? message.getAllocation()
                : attempt.createAllocation().addAllLinks(load.links()).build();
    }

    public Decision toDecision() {
        return message != null
                ? message.getDecision()
                : createDecision(attempt, seq, timeMs, attempt.getReservationId());
    }

    /** Returns the hold as a commit with {@code parts_dropped} leaves it. */
    public LoggedHold dropParts() {
        Hold.Builder hold = toHold().toBuilder();
        hold.getOfferBuilder().clearParts();
        return fromMessage(hold.build());
    }

    public Hold toHold() {
        if (message == null) {
            message = createMessage(attempt, seq, timeMs, toAllocation(), offer.getFirst())
                    .mergeFrom(extension)
                    .build();
        }
        return message;
    }

    @Override
    public LogRecord toLogRecord() {
        return LogRecord.newBuilder().setHold(toHold()).build();
    }
}
