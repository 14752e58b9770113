package io.bwbroker.core.model.codec;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Reservation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/**
 * Derives the later phases of a plain reservation from its request, without parsing it. Protobuf merges concatenated messages, so
 * each phase appends its fields to the bytes of the one before.
 */
public final class ReservationCodec {
    private static final int PHASE_BYTES = 2;

    private ReservationCodec() {}

    /** Returns {@code undecided}, which has no path, as {@code COMMITTING} on the path of {@code hold} and at the offers' prices. */
    public static EncodedMessage appendDecision(MessageLite undecided, LoggedHold hold, LoggedCommit commit) {
        DecodedAttempt attempt = hold.getAttempt();
        AttemptReader fields = attempt.fields;
        long[] pricesMicros = new long[attempt.getDomainCount()];
        hold.getOffer().copyPricesMicros(pricesMicros, 0);
        commit.getDownstreamOffers().copyPricesMicros(pricesMicros, 1);
        long totalMicros = 0;
        int size = undecided.getSerializedSize()
                + PHASE_BYTES
                + CodedOutputStream.computeBytesSize(Reservation.ATTEMPT_FIELD_NUMBER, attempt.key())
                + fields.getLinkFieldBytes();
        for (int index = 0, domain = fields.firstDomain;
                index < pricesMicros.length;
                index++, domain = fields.getNext(domain)) {
            totalMicros += pricesMicros[index];
            // A hop is shorter than 128 bytes, so its tag and its length take one byte each.
            size += 2 + computeHopSize(fields.getLength(domain), pricesMicros[index]);
        }
        byte[] bytes =
                new byte[size + CodedOutputStream.computeInt64Size(Reservation.TOTAL_MICROS_FIELD_NUMBER, totalMicros)];
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        try {
            undecided.writeTo(output);
            for (int index = 1, link = fields.firstLink;
                    index < pricesMicros.length;
                    index++, link = fields.getNext(link)) {
                fields.writeName(Reservation.PATH_FIELD_NUMBER, link, output);
            }
            for (int index = 0, domain = fields.firstDomain;
                    index < pricesMicros.length;
                    index++, domain = fields.getNext(domain)) {
                output.writeTag(Reservation.HOPS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
                output.writeUInt32NoTag(computeHopSize(fields.getLength(domain), pricesMicros[index]));
                fields.writeName(Hop.DOMAIN_FIELD_NUMBER, domain, output);
                output.writeBool(Hop.ADMITTED_FIELD_NUMBER, true);
                output.writeInt64(Hop.CHARGE_MICROS_FIELD_NUMBER, pricesMicros[index]);
            }
            output.writeInt64(Reservation.TOTAL_MICROS_FIELD_NUMBER, totalMicros);
            output.writeBytes(Reservation.ATTEMPT_FIELD_NUMBER, attempt.key());
            output.writeEnum(Reservation.PHASE_FIELD_NUMBER, Reservation.Phase.COMMITTING_VALUE);
        } catch (IOException e) {
            throw new UncheckedIOException("a decided reservation exceeds size=" + bytes.length, e);
        }
        output.checkNoSpaceLeft();
        return new EncodedMessage(Reservation.getDefaultInstance(), bytes, commit.getDecided());
    }

    /** Returns {@code committing}, a result of {@link #appendDecision}, as {@code CONFIRMED}. */
    public static EncodedMessage confirmDecision(EncodedMessage committing) {
        byte[] bytes = Arrays.copyOf(committing.bytes, committing.bytes.length);
        bytes[bytes.length - 1] = Reservation.Phase.CONFIRMED_VALUE;
        return new EncodedMessage(Reservation.getDefaultInstance(), bytes, null);
    }

    private static int computeHopSize(int domainLength, long priceMicros) {
        return 2
                + domainLength
                + CodedOutputStream.computeBoolSize(Hop.ADMITTED_FIELD_NUMBER, true)
                + CodedOutputStream.computeInt64Size(Hop.CHARGE_MICROS_FIELD_NUMBER, priceMicros);
    }
}
