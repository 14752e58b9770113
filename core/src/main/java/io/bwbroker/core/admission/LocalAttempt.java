package io.bwbroker.core.admission;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.Refusal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An attempt as one domain on its path sees it. It is decoded once, and lives as long as the domain works on it. */
public final class LocalAttempt {
    private static final int MAX_ATTEMPT_BYTES = 10 << 10;

    private final ByteString key;
    private final Attempt attempt;
    private final int index;
    private final AttemptContext context;
    private final String upstreamDomain;
    private final String downstreamDomain;
    private final int downstreamCount;
    private @Nullable ByteString segmentKey;

    /**
     * @param key the serialized attempt, which identifies it together with its path and all its parameters
     * @param index the position of this domain in the path
     * @param context what the {@code HOLD}, {@code PROBE} or {@code QUOTE} has said besides
     */
    public LocalAttempt(ByteString key, Attempt attempt, int index, AttemptContext context) {
        this.key = key;
        this.attempt = attempt;
        this.index = index;
        this.context = context;
        downstreamCount = attempt.getDomainsCount() - index - 1;
        upstreamDomain = index == 0 ? "" : attempt.getDomains(index - 1);
        downstreamDomain = downstreamCount == 0 ? "" : attempt.getDomains(index + 1);
    }

    /** Returns null unless {@code key} is a well-formed attempt whose path contains {@code domainId}. */
    public static @Nullable LocalAttempt parse(ByteString key, String domainId) {
        if (key.size() > MAX_ATTEMPT_BYTES) {
            return null;
        }
        try {
            Attempt attempt = Attempt.parseFrom(key);
            int index = findDomainIndex(attempt, domainId);
            return index >= 0 && isWellFormed(attempt)
                    ? new LocalAttempt(key, attempt, index, AttemptContext.getDefaultInstance())
                    : null;
        } catch (InvalidProtocolBufferException e) {
            return null;
        }
    }

    /** Parses a key that this domain has logged. */
    public static LocalAttempt parseStored(ByteString key, String domainId) {
        return Objects.requireNonNull(parse(key, domainId), "a stored attempt is malformed");
    }

    public ByteString key() {
        return key;
    }

    public Attempt attempt() {
        return attempt;
    }

    public int index() {
        return index;
    }

    public AttemptContext context() {
        return context;
    }

    /** Returns the store key of the attempt's segment. */
    public ByteString getSegmentKey() {
        if (segmentKey == null) {
            segmentKey = Table.SEGMENT.createKey(key);
        }
        return segmentKey;
    }

    public LocalAttempt withContext(AttemptContext newContext) {
        return new LocalAttempt(key, attempt, index, newContext);
    }

    public boolean hasContext() {
        return context != AttemptContext.getDefaultInstance();
    }

    public boolean isOrigin() {
        return index == 0;
    }

    public boolean isLast() {
        return downstreamCount == 0;
    }

    /** Returns the number of domains after this one. */
    public int getDownstreamCount() {
        return downstreamCount;
    }

    public String getDomain() {
        return attempt.getDomains(index);
    }

    /** Returns the empty string at the origin. */
    public String getUpstreamDomain() {
        return upstreamDomain;
    }

    /** Returns the empty string in the last domain. */
    public String getDownstreamDomain() {
        return downstreamDomain;
    }

    /** Returns who pays this domain: the upstream domain, or the customer at the origin. */
    public String getPayer() {
        return isOrigin() ? attempt.getCustomer() : getUpstreamDomain();
    }

    /** Returns whether {@code key} holds nothing but the known fields of the attempt, each once. */
    public boolean isCanonical() {
        return attempt.getUnknownFields().isEmpty() && attempt.getSerializedSize() == key.size();
    }

    /** Returns the allocation of this attempt, to which the caller adds this domain's links. */
    public Allocation.Builder createAllocation() {
        return Allocation.newBuilder()
                .setReservationId(getReservationId())
                .setMbps(attempt.getMbps())
                .setStartS(attempt.getStartS())
                .setEndS(attempt.getEndS())
                .setUpstreamDomain(getUpstreamDomain())
                .setIngress(getIngress())
                .setEgress(getEgress())
                .setAttemptTerm(attempt.getTerm())
                .setAttemptSequence(attempt.getSequence());
    }

    /** Returns the link or site on which the path enters this domain. */
    public String getIngress() {
        return isOrigin() ? attempt.getSource() : attempt.getLinks(index - 1);
    }

    public String getEgress() {
        return isLast() ? attempt.getDestination() : attempt.getLinks(index);
    }

    public String getReservationId() {
        return Identifiers.createReservationId(attempt.getDomains(0), attempt.getCustomer(), attempt.getRequestId());
    }

    public String getAttemptId() {
        return formatAttemptId(attempt.getDomains(0), attempt.getTerm(), attempt.getSequence());
    }

    public static String formatAttemptId(String origin, int term, long sequence) {
        return origin + '/' + term + '/' + sequence;
    }

    /** Returns a refusal by this domain, to which the caller may add a link or a rule. */
    public Refusal.Builder createRefusal(Refusal.Reason reason, String detail) {
        return Refusal.newBuilder().setReason(reason).setDomain(getDomain()).setDetail(detail);
    }

    private static int findDomainIndex(Attempt attempt, String domainId) {
        for (int i = 0; i < attempt.getDomainsCount(); i++) {
            if (attempt.getDomains(i).equals(domainId)) {
                return i;
            }
        }
        return -1;
    }

    private static boolean isWellFormed(Attempt attempt) {
        int domainCount = attempt.getDomainsCount();
        if (domainCount > Limits.MAX_PATH_DOMAINS || attempt.getLinksCount() != domainCount - 1) {
            return false;
        }
        for (int i = 0; i < domainCount; i++) {
            String domain = attempt.getDomains(i);
            if (!Identifiers.isValidName(domain)
                    || findDomainIndex(attempt, domain) != i
                    || (i > 0 && !Identifiers.isValidName(attempt.getLinks(i - 1)))) {
                return false;
            }
        }
        return Identifiers.isValidName(attempt.getCustomer())
                && Identifiers.isValidRequestId(attempt.getRequestId())
                && Identifiers.isValidName(attempt.getSource())
                && Identifiers.isValidName(attempt.getDestination())
                && !attempt.getSource().equals(attempt.getDestination())
                && attempt.getMbps() > 0
                && attempt.getMbps() <= Limits.MAX_MBPS
                && attempt.getArrivalMs() >= 0
                && attempt.getArrivalMs() / 1000 <= Limits.MAX_TIME_S
                && attempt.getStartS() >= 0
                && attempt.getStartS() < attempt.getEndS()
                && attempt.getEndS() <= Limits.MAX_TIME_S
                && attempt.getEndS() - attempt.getStartS() <= Limits.MAX_DURATION_S;
    }
}
