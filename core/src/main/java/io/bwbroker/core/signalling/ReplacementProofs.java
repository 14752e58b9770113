package io.bwbroker.core.signalling;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.Segment;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Shows a domain that an attempt may replace one of its allocations, also if it arrives from another neighbour. The key of
 * a proof is the MAC of the domain's old offer. Only the domains upstream of it know that, and they could release it anyway.
 */
public final class ReplacementProofs {
    private ReplacementProofs() {}

    /** {@code replaced} is the origin's segment. The origin needs no proof, so its own is 0. */
    public static AttemptContext.Builder addProofs(
            AttemptContext.Builder context, Segment replaced, ByteString attempt) {
        context.setReplacedAttempt(replaced.getHold().getAttempt()).addReplacementProofs(0);
        replaced.getDownstreamOffersList()
                .forEach(offer -> context.addReplacementProofs(computeProof(offer.getMac(), attempt)));
        return context;
    }

    /** Returns the unreleased segment that {@code local} has proved to replace, or null. */
    public static @Nullable Segment findReplacedSegment(
            LocalAttempt local, Function<ByteString, @Nullable Segment> findSegment, OfferSigner signer) {
        AttemptContext context = local.context();
        LocalAttempt old = context.getReplacedAttempt().isEmpty()
                ? null
                : LocalAttempt.parse(context.getReplacedAttempt(), local.getDomain());
        Segment segment = old == null ? null : findSegment.apply(old.key());
        if (old == null || segment == null || !segment.hasHold() || segment.hasReleasedAtS()) {
            return null;
        }
        boolean proved = local.isOrigin()
                || (old.index() < context.getReplacementProofsCount()
                        && context.getReplacementProofs(old.index())
                                == computeProof(
                                        signer.computeMac(segment.getHold(), segment.getDownstreamOffersList()),
                                        local.key()));
        return proved ? segment : null;
    }

    private static long computeProof(long offerMac, ByteString attempt) {
        return new SipHasher(offerMac, ~offerMac).reset().putBytes(attempt).computeHash();
    }
}
