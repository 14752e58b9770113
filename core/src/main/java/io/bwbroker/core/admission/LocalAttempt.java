package io.bwbroker.core.admission;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.codec.AttemptKey;
import io.bwbroker.core.model.codec.AttemptSignal;
import io.bwbroker.core.model.codec.DecodedAttempt;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.codec.ReceiptList;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Signal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An attempt that this domain works on, with what its {@code HOLD}, {@code PROBE} or {@code QUOTE} has said besides. */
public final class LocalAttempt extends DecodedAttempt {
    private final AttemptContext context;
    private @Nullable ByteString attemptRecordKey;
    /** The {@link AttemptSignal#number} of the last signal from each side, which lets the next one to that side be short. */
    private long upstreamNumber = AttemptSignal.NO_NUMBER;

    private long downstreamNumber = AttemptSignal.NO_NUMBER;

    public LocalAttempt(DecodedAttempt attempt, AttemptContext context) {
        super(attempt);
        this.context = context;
    }

    /** Returns null unless {@code key} is a well-formed attempt whose path contains {@code domainId}. */
    public static @Nullable LocalAttempt parse(AttemptKey key, String domainId) {
        DecodedAttempt attempt = decodeUntrusted(key, domainId);
        return attempt == null ? null : new LocalAttempt(attempt, AttemptContext.getDefaultInstance());
    }

    public static @Nullable LocalAttempt parse(ByteString key, String domainId) {
        return parse(new AttemptKey(key), domainId);
    }

    /** Parses a key that this domain has logged. */
    public static LocalAttempt parseStored(ByteString key, String domainId) {
        return Objects.requireNonNull(parse(key, domainId), "a stored attempt is malformed");
    }

    public AttemptContext context() {
        return context;
    }

    /** Returns the store key of the attempt's record. */
    public ByteString getAttemptRecordKey() {
        if (attemptRecordKey == null) {
            attemptRecordKey = Table.ATTEMPT_RECORD.createKey(key());
        }
        return attemptRecordKey;
    }

    public LocalAttempt withContext(AttemptContext newContext) {
        return new LocalAttempt(this, newContext);
    }

    /** Returns the domains between this one and the origin, the nearest first and the origin last. */
    public List<String> listUpstreamDomains() {
        return attempt().getDomainsList().subList(0, index()).reversed();
    }

    public List<String> listDownstreamDomains() {
        return attempt().getDomainsList().subList(index() + 1, getDomainCount());
    }

    public boolean hasContext() {
        return context != AttemptContext.getDefaultInstance();
    }

    /** {@code signal} is valid and plain. */
    public void recordNumber(AttemptSignal signal) {
        if (isSentDownstream(signal.type())) {
            upstreamNumber = signal.number();
        } else {
            downstreamNumber = signal.number();
        }
    }

    public long getUpstreamNumber() {
        return upstreamNumber;
    }

    /** Returns a signal that has no other fields. */
    public AttemptSignal createPlainSignal(Signal.Type type, OfferList offers, ReceiptList receipts) {
        return new AttemptSignal(
                type, getAttemptKey(), offers, receipts, isSentDownstream(type) ? downstreamNumber : upstreamNumber);
    }

    private static boolean isSentDownstream(Signal.Type type) {
        return type == Signal.Type.HOLD || type == Signal.Type.COMMIT;
    }

    /** Returns a refusal by this domain, to which the caller may add a link or a rule. */
    public Refusal.Builder createRefusal(Refusal.Reason reason, String detail) {
        return Refusal.newBuilder().setReason(reason).setDomain(getDomain()).setDetail(detail);
    }
}
