package io.bwbroker.core.model.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import org.jspecify.annotations.Nullable;

/** An attempt as one domain on its path sees it. A plain setup reads only its getters, and rare paths use {@link #attempt}. */
public class DecodedAttempt {
    private static final int MAX_ATTEMPT_BYTES = 10 << 10;

    private final AttemptKey key;
    final AttemptReader fields;
    private final int index;
    private final boolean canonical;
    private final int reservationHash;
    private final String origin;
    private final String upstreamDomain;
    private final String downstreamDomain;
    private final String ingress;
    private final String egress;
    private @Nullable Attempt message;

    private DecodedAttempt(AttemptKey key, AttemptReader fields, int index, boolean canonical) {
        this.key = key;
        this.fields = fields;
        this.index = index;
        this.canonical = canonical;
        reservationHash = fields.hashReservationId();
        origin = fields.getDomain(0);
        upstreamDomain = fields.getDomain(index - 1);
        downstreamDomain = fields.getDomain(index + 1);
        ingress = fields.getLink(index - 1);
        egress = fields.getLink(index);
    }

    protected DecodedAttempt(DecodedAttempt other) {
        key = other.key;
        fields = other.fields;
        index = other.index;
        canonical = other.canonical;
        reservationHash = other.reservationHash;
        origin = other.origin;
        upstreamDomain = other.upstreamDomain;
        downstreamDomain = other.downstreamDomain;
        ingress = other.ingress;
        egress = other.egress;
        message = other.message;
    }

    /** Returns null unless {@code key} is a well-formed attempt whose path contains {@code domainId}. Null stands for its origin. */
    public static @Nullable DecodedAttempt decodeUntrusted(AttemptKey key, @Nullable String domainId) {
        if (key.bytes.length > MAX_ATTEMPT_BYTES) {
            return null;
        }
        AttemptReader fields = new AttemptReader(key.bytes);
        boolean canonical = fields.isRegular();
        if (!canonical) {
            fields = new AttemptReader(normalizeEncoding(key));
        }
        if (!fields.isRegular() || !fields.isWellFormed()) {
            return null;
        }
        int index = domainId == null ? 0 : fields.findDomainIndex(domainId);
        return index < 0 ? null : new DecodedAttempt(key, fields, index, canonical);
    }

    /** Returns {@code attempt}, which this domain has created as its origin. */
    public static DecodedAttempt encodeAtOrigin(Attempt attempt) {
        return decodeTrusted(new AttemptKey(attempt.toByteArray()), 0);
    }

    /** {@code key} is well-formed, and {@code index} is a position in its path. */
    public static DecodedAttempt decodeTrusted(AttemptKey key, int index) {
        AttemptReader fields = new AttemptReader(key.bytes);
        return new DecodedAttempt(
                key, fields.isRegular() ? fields : new AttemptReader(normalizeEncoding(key)), index, true);
    }

    /** Returns the serialized attempt, which identifies it together with its path and all its parameters. */
    public final ByteString key() {
        return key.toByteString();
    }

    public final AttemptKey getAttemptKey() {
        return key;
    }

    public final Attempt attempt() {
        if (message == null) {
            message = RecordCodec.parseMessage(Attempt.parser(), key());
        }
        return message;
    }

    /** Returns the position of this domain in the path. */
    public final int index() {
        return index;
    }

    public final boolean isOrigin() {
        return index == 0;
    }

    public final boolean isLast() {
        return downstreamDomain.isEmpty();
    }

    public final int getDomainCount() {
        return fields.domainCount;
    }

    /** Returns the number of domains after this one. */
    public final int getDownstreamCount() {
        return fields.domainCount - index - 1;
    }

    public final String getDomain() {
        return fields.getDomain(index);
    }

    public final String getOrigin() {
        return origin;
    }

    /** Returns the empty string at the origin. */
    public final String getUpstreamDomain() {
        return upstreamDomain;
    }

    /** Returns the empty string in the last domain. */
    public final String getDownstreamDomain() {
        return downstreamDomain;
    }

    /** Returns the link or site on which the path enters this domain. */
    public final String getIngress() {
        return ingress;
    }

    public final String getEgress() {
        return egress;
    }

    public final String getCustomer() {
        return fields.getCustomer();
    }

    public final String getRequestId() {
        return fields.getRequestId();
    }

    public final int getTerm() {
        return fields.term;
    }

    public final long getSequence() {
        return fields.sequence;
    }

    public final long getMbps() {
        return fields.mbps;
    }

    public final long getStartS() {
        return fields.startS;
    }

    public final long getEndS() {
        return fields.endS;
    }

    public final long getArrivalMs() {
        return fields.arrivalMs;
    }

    /** Returns who pays this domain: the upstream domain, or the customer at the origin. */
    public final String getPayer() {
        return isOrigin() ? getCustomer() : upstreamDomain;
    }

    /** Returns whether the key holds nothing but the known fields of the attempt, each once and in order. Format version 1 also logged other keys. */
    public final boolean isCanonical() {
        return canonical;
    }

    public final String getReservationId() {
        return Identifiers.createReservationId(getOrigin(), getCustomer(), getRequestId());
    }

    /** Returns the {@link String#hashCode} of {@link #getReservationId}. The ledger stores it, which is safe because Java specifies it. */
    public final int getReservationHash() {
        return reservationHash;
    }

    public final String getAttemptId() {
        return formatAttemptId(getOrigin(), fields.term, fields.sequence);
    }

    public static String formatAttemptId(String origin, int term, long sequence) {
        return origin + '/' + term + '/' + sequence;
    }

    /** Returns the allocation of this attempt, to which the caller adds this domain's links. */
    public final Allocation.Builder createAllocation() {
        return Allocation.newBuilder()
                .setReservationId(getReservationId())
                .setMbps(fields.mbps)
                .setStartS(fields.startS)
                .setEndS(fields.endS)
                .setUpstreamDomain(upstreamDomain)
                .setIngress(ingress)
                .setEgress(egress)
                .setAttemptTerm(fields.term)
                .setAttemptSequence(fields.sequence);
    }

    /** Returns the known fields of {@code key} as generated code writes them, or no field if it does not parse. */
    private static byte[] normalizeEncoding(AttemptKey key) {
        try {
            return DiscardUnknownFieldsParser.wrap(Attempt.parser())
                    .parseFrom(key.bytes)
                    .toByteArray();
        } catch (InvalidProtocolBufferException e) {
            return new byte[0];
        }
    }
}
