package io.bwbroker.core.model.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.ReleaseRecord;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.flat.CommitRecordDecoder;
import io.bwbroker.proto.flat.CommitRecordEncoder;
import io.bwbroker.proto.flat.CompletionRecordDecoder;
import io.bwbroker.proto.flat.CompletionRecordEncoder;
import io.bwbroker.proto.flat.FlatBuffer;
import io.bwbroker.proto.flat.HoldRecordDecoder;
import io.bwbroker.proto.flat.HoldRecordEncoder;
import io.bwbroker.proto.flat.MessageHeaderDecoder;
import io.bwbroker.proto.flat.MessageHeaderEncoder;
import io.bwbroker.proto.flat.OwnLinksDecoder;
import io.bwbroker.proto.flat.RequestRecordDecoder;
import io.bwbroker.proto.flat.RequestRecordEncoder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes and decodes log records of every format version. sbe/flat.xml has the flat layouts. Any thread may call it. */
public final class RecordCodec {
    /** Format version 1 logged a neighbour's unknown fields, nested as deeply as a signal allows. */
    static final int MAX_NESTING = 128;

    private static final int HEADER_BYTES = MessageHeaderEncoder.ENCODED_LENGTH;

    private RecordCodec() {}

    /** Returns any record as a message. Throws {@link IllegalStateException} if it is malformed. */
    public static LogRecord decodeRecord(ByteString record) {
        return decodeLoggedRecord(record).toLogRecord();
    }

    /** As {@link #decodeRecord}, but builds no message for a flat record. */
    public static LoggedRecord decodeLoggedRecord(ByteString record) {
        if (record.isEmpty() || record.byteAt(0) != MessageHeaderDecoder.SCHEMA_ID) {
            LoggedRecord release = startsWithRelease(record) ? readRelease(record.toByteArray(), null) : null;
            return release != null
                    ? release
                    : new LoggedRecord.Message(parseMessage(LogRecord.parser(), record), record);
        }
        FlatBuffer buffer = new FlatBuffer(record.toByteArray());
        MessageHeaderDecoder header = new MessageHeaderDecoder().wrap(buffer, 0);
        try {
            return switch (header.templateId()) {
                case HoldRecordDecoder.TEMPLATE_ID ->
                    decodeHold(new HoldRecordDecoder().wrapAndApplyHeader(buffer, 0, header), record);
                case CommitRecordDecoder.TEMPLATE_ID ->
                    decodeCommit(new CommitRecordDecoder().wrapAndApplyHeader(buffer, 0, header), record, true);
                case CompletionRecordDecoder.TEMPLATE_ID ->
                    decodeCompletion(new CompletionRecordDecoder().wrapAndApplyHeader(buffer, 0, header), record);
                case RequestRecordDecoder.TEMPLATE_ID ->
                    decodeRequest(new RequestRecordDecoder().wrapAndApplyHeader(buffer, 0, header), record);
                default ->
                    throw new IllegalStateException("a log record has the unknown templateId=" + header.templateId());
            };
        } catch (IndexOutOfBoundsException e) {
            throw new IllegalStateException("a log record of size=" + record.size() + " is truncated", e);
        }
    }

    /** Returns the hold of a hold record of any format version. */
    public static LoggedHold decodeHoldRecord(ByteString record) {
        LoggedRecord logged = decodeLoggedRecord(record);
        return logged instanceof LoggedHold hold
                ? hold
                : LoggedHold.fromMessage(logged.toLogRecord().getHold());
    }

    /** Returns the commit of a flat commit record, without its extension. */
    public static LoggedCommit decodeCommitRecord(ByteString record) {
        return decodeCommit(
                new CommitRecordDecoder()
                        .wrapAndApplyHeader(new FlatBuffer(record.toByteArray()), 0, new MessageHeaderDecoder()),
                record,
                false);
    }

    public static ByteString encodeRecord(LogRecord record) {
        return record.toByteString();
    }

    /** Encodes a record with {@code release} or {@code credit}. */
    public static LoggedRecord encodeRelease(LogRecord record) {
        byte[] bytes = record.toByteArray();
        LoggedRecord release = readRelease(bytes, record);
        return release != null ? release : new LoggedRecord.Message(record, UnsafeByteOperations.unsafeWrap(bytes));
    }

    /** Generated code writes fields in ascending order, and these two precede all that may accompany them. */
    private static boolean startsWithRelease(ByteString record) {
        int number = record.isEmpty() ? 0 : WireFormat.getTagFieldNumber(record.byteAt(0));
        return number == LogRecord.RELEASE_FIELD_NUMBER || number == LogRecord.CREDIT_FIELD_NUMBER;
    }

    /** Returns null for an attempt that crosses no border, whose deposit needs the whole message. {@code message} is null unless it is known. */
    private static @Nullable LoggedRecord readRelease(byte[] bytes, @Nullable LogRecord message) {
        FieldReader fields = new FieldReader(bytes);
        boolean freesAllocation = fields.readField() == LogRecord.RELEASE_FIELD_NUMBER;
        EncodedRelease rows = EncodedRelease.read(
                fields.openMessage(),
                message == null ? null : freesAllocation ? message.getRelease() : message.getCredit());
        if (rows.attemptRecord().getUpstreamDomain().isEmpty()
                && rows.attemptRecord().getDownstreamDomain().isEmpty()) {
            return null;
        }
        ByteString record = UnsafeByteOperations.unsafeWrap(bytes);
        LogRecord extension = LogRecord.getDefaultInstance();
        if (fields.getEndOffset() < bytes.length) {
            LogRecord.Builder other = (message != null
                            ? message
                            : parseMessage(LogRecord.parser(), record.substring(fields.getEndOffset())))
                    .toBuilder();
            ReleaseRecord empty = ReleaseRecord.getDefaultInstance();
            extension = (freesAllocation ? other.setRelease(empty) : other.setCredit(empty)).build();
        }
        return new LoggedRecord.Release(freesAllocation, rows, extension, record);
    }

    /** The parameters are as the getters of {@link LoggedHold} describe. */
    public static LoggedHold encodeHold(
            DecodedAttempt attempt, long seq, long timeMs, Load load, OfferList offer, Hold extension) {
        byte[] key = attempt.getAttemptKey().bytes;
        byte[] extensionBytes = serializeExtension(extension);
        byte[] record = new byte
                [HEADER_BYTES
                        + HoldRecordEncoder.BLOCK_LENGTH
                        + HoldRecordEncoder.attemptHeaderLength()
                        + key.length
                        + HoldRecordEncoder.offersHeaderLength()
                        + offer.getByteCount()
                        + HoldRecordEncoder.extensionHeaderLength()
                        + extensionBytes.length];
        new HoldRecordEncoder()
                .wrapAndApplyHeader(new FlatBuffer(record), 0, new MessageHeaderEncoder())
                .seq(seq)
                .timeMs(timeMs)
                .pathIndex((short) attempt.index())
                .putAttempt(key, 0, key.length)
                .putOffers(offer.bytes, offer.offset, offer.getByteCount())
                .putExtension(extensionBytes, 0, extensionBytes.length)
                .ownLinks()
                .ingress(load.links().contains(attempt.getIngress()))
                .egress(load.links().contains(attempt.getEgress()));
        return new LoggedHold(UnsafeByteOperations.unsafeWrap(record), attempt, seq, timeMs, load, offer, extension);
    }

    public static LoggedCommit encodeCommit(
            long holdSeq, long timeMs, OfferList downstreamOffers, ReceiptList receipts, LogRecord extension) {
        return encodeCommit(holdSeq, timeMs, downstreamOffers, receipts, extension, serializeExtension(extension));
    }

    /** {@code extensionBytes} is the result of {@link #serializeExtension} for {@code extension}. */
    public static LoggedCommit encodeCommit(
            long holdSeq,
            long timeMs,
            OfferList downstreamOffers,
            ReceiptList receipts,
            LogRecord extension,
            byte[] extensionBytes) {
        byte[] record = new byte
                [HEADER_BYTES
                        + CommitRecordEncoder.BLOCK_LENGTH
                        + CommitRecordEncoder.offersHeaderLength()
                        + downstreamOffers.getByteCount()
                        + CommitRecordEncoder.receiptsHeaderLength()
                        + receipts.bytes.length
                        + CommitRecordEncoder.extensionHeaderLength()
                        + extensionBytes.length];
        new CommitRecordEncoder()
                .wrapAndApplyHeader(new FlatBuffer(record), 0, new MessageHeaderEncoder())
                .holdSeq(holdSeq)
                .timeMs(timeMs)
                .putOffers(downstreamOffers.bytes, downstreamOffers.offset, downstreamOffers.getByteCount())
                .putReceipts(receipts.bytes, 0, receipts.bytes.length)
                .putExtension(extensionBytes, 0, extensionBytes.length);
        return new LoggedCommit(
                UnsafeByteOperations.unsafeWrap(record),
                holdSeq,
                timeMs,
                downstreamOffers,
                receipts,
                extension,
                false,
                null);
    }

    public static LoggedRecord encodeRequest(ByteString reservationKey, Reservation undecided) {
        byte[] reservation = undecided.toByteArray();
        byte[] record = new byte
                [HEADER_BYTES
                        + RequestRecordEncoder.reservationKeyHeaderLength()
                        + reservationKey.size()
                        + RequestRecordEncoder.reservationHeaderLength()
                        + reservation.length];
        new RequestRecordEncoder()
                .wrapAndApplyHeader(new FlatBuffer(record), 0, new MessageHeaderEncoder())
                .putReservationKey(reservationKey.toByteArray(), 0, reservationKey.size())
                .putReservation(reservation, 0, reservation.length);
        return new LoggedRecord.Request(
                reservationKey,
                new EncodedMessage(Reservation.getDefaultInstance(), reservation, undecided),
                UnsafeByteOperations.unsafeWrap(record));
    }

    public static LoggedRecord encodeCompletion(ByteString reservationKey) {
        byte[] record =
                new byte[HEADER_BYTES + CompletionRecordEncoder.reservationKeyHeaderLength() + reservationKey.size()];
        new CompletionRecordEncoder()
                .wrapAndApplyHeader(new FlatBuffer(record), 0, new MessageHeaderEncoder())
                .putReservationKey(reservationKey.toByteArray(), 0, reservationKey.size());
        return new LoggedRecord.Completion(reservationKey, UnsafeByteOperations.unsafeWrap(record));
    }

    /** Parses a part of the log. Throws {@link IllegalStateException} if it is malformed. */
    public static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
        try {
            CodedInputStream input = bytes.newCodedInput();
            input.setRecursionLimit(MAX_NESTING);
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a durable log entry is malformed", e);
        }
    }

    private static LoggedHold decodeHold(HoldRecordDecoder decoder, ByteString record) {
        byte[] key = new byte[decoder.attemptLength()];
        decoder.getAttempt(key, 0, key.length);
        byte[] offer = new byte[decoder.offersLength()];
        decoder.getOffers(offer, 0, offer.length);
        DecodedAttempt attempt = DecodedAttempt.decodeTrusted(new AttemptKey(key), decoder.pathIndex());
        OwnLinksDecoder ownLinks = decoder.ownLinks();
        return new LoggedHold(
                record,
                attempt,
                decoder.seq(),
                decoder.timeMs(),
                Load.create(attempt, ownLinks.ingress(), ownLinks.egress()),
                OfferList.wrapBytes(offer),
                decoder.extensionLength() == 0
                        ? Hold.getDefaultInstance()
                        : parseExtension(Hold.parser(), record, decoder.skipExtension(), decoder.limit()));
    }

    private static LoggedCommit decodeCommit(CommitRecordDecoder decoder, ByteString record, boolean withExtension) {
        byte[] offers = new byte[decoder.offersLength()];
        decoder.getOffers(offers, 0, offers.length);
        byte[] receipts = new byte[Objects.checkIndex(decoder.receiptsLength(), record.size())];
        decoder.getReceipts(receipts, 0, receipts.length);
        int extensionLength = decoder.skipExtension();
        return new LoggedCommit(
                record,
                decoder.holdSeq(),
                decoder.timeMs(),
                OfferList.wrapBytes(offers),
                ReceiptList.wrapBytes(receipts),
                !withExtension || extensionLength == 0
                        ? LogRecord.getDefaultInstance()
                        : parseExtension(LogRecord.parser(), record, extensionLength, decoder.limit()),
                decoder.limit() < record.size(),
                null);
    }

    private static LoggedRecord decodeRequest(RequestRecordDecoder decoder, ByteString record) {
        byte[] key = new byte[decoder.reservationKeyLength()];
        decoder.getReservationKey(key, 0, key.length);
        byte[] reservation = new byte[Objects.checkIndex(decoder.reservationLength(), record.size())];
        decoder.getReservation(reservation, 0, reservation.length);
        return new LoggedRecord.Request(
                UnsafeByteOperations.unsafeWrap(key),
                new EncodedMessage(Reservation.getDefaultInstance(), reservation, null),
                record);
    }

    private static LoggedRecord decodeCompletion(CompletionRecordDecoder decoder, ByteString record) {
        byte[] key = new byte[decoder.reservationKeyLength()];
        decoder.getReservationKey(key, 0, key.length);
        return new LoggedRecord.Completion(UnsafeByteOperations.unsafeWrap(key), record);
    }

    private static <T> T parseExtension(Parser<T> parser, ByteString record, int length, int end) {
        return parseMessage(parser, record.substring(end - length, end));
    }

    public static byte[] serializeExtension(MessageLite extension) {
        return extension == extension.getDefaultInstanceForType() ? new byte[0] : extension.toByteArray();
    }
}
