package io.bwbroker.core.signalling;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.ReplacedAllocation;
import io.bwbroker.proto.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Shows a domain that an attempt may replace one of its allocations, also if it arrives from another neighbour. The key of
 * a proof is the MAC of the domain's old offer. Only the domains upstream of it know that, and they could release it anyway.
 */
public final class ReplacementProofs {
    private static final long REPLACEMENT_KEY_MASK = 0;
    /** A proof that permits shared load does not permit a replacement, which changes the credit. */
    private static final long SHARED_LOAD_KEY_MASK = -1;

    private ReplacementProofs() {}

    /** {@code replaced} is the origin's segment. The origin needs no proof, so its own is 0. */
    public static AttemptContext.Builder addProofs(
            AttemptContext.Builder context, Segment replaced, ByteString attempt) {
        return context.setReplacedAttempt(replaced.getHold().getAttempt())
                .addAllReplacementProofs(listProofs(replaced, attempt, REPLACEMENT_KEY_MASK));
    }

    /** {@code replaced} is the origin's segment of a reservation that a sibling of {@code attempt} replaces. */
    public static ReplacedAllocation createReplacedAllocation(Segment replaced, ByteString attempt) {
        return ReplacedAllocation.newBuilder()
                .setAttempt(replaced.getHold().getAttempt())
                .addAllProofs(listProofs(replaced, attempt, SHARED_LOAD_KEY_MASK))
                .build();
    }

    /** Returns the unreleased segment that {@code local} has proved to replace, or null. */
    public static @Nullable Segment findReplacedSegment(
            LocalAttempt local, Function<ByteString, @Nullable Segment> findSegment, OfferSigner signer) {
        AttemptContext context = local.context();
        return findProvedSegment(
                local,
                context.getReplacedAttempt(),
                context.getReplacementProofsList(),
                REPLACEMENT_KEY_MASK,
                findSegment,
                signer);
    }

    /** Returns the unreleased segment of {@code replaced} if {@code local} has proved that it may share its load, or null. */
    static @Nullable Segment findSegmentReplacedBySibling(
            LocalAttempt local,
            ReplacedAllocation replaced,
            Function<ByteString, @Nullable Segment> findSegment,
            OfferSigner signer) {
        return findProvedSegment(
                local, replaced.getAttempt(), replaced.getProofsList(), SHARED_LOAD_KEY_MASK, findSegment, signer);
    }

    private static @Nullable Segment findProvedSegment(
            LocalAttempt local,
            ByteString oldKey,
            List<Long> proofs,
            long keyMask,
            Function<ByteString, @Nullable Segment> findSegment,
            OfferSigner signer) {
        LocalAttempt old = oldKey.isEmpty() ? null : LocalAttempt.parse(oldKey, local.getDomain());
        Segment segment = old == null ? null : findSegment.apply(old.key());
        if (old == null || segment == null || !segment.hasHold() || segment.hasReleasedAtS()) {
            return null;
        }
        boolean proved = local.isOrigin()
                || (old.index() < proofs.size()
                        && proofs.get(old.index())
                                == computeProof(
                                        signer.computeMac(segment.getHold(), segment.getDownstreamOffersList())
                                                ^ keyMask,
                                        local.key()));
        return proved ? segment : null;
    }

    private static List<Long> listProofs(Segment replaced, ByteString attempt, long keyMask) {
        List<Long> proofs = new ArrayList<>(List.of(0L));
        replaced.getDownstreamOffersList()
                .forEach(offer -> proofs.add(computeProof(offer.getMac() ^ keyMask, attempt)));
        return proofs;
    }

    private static long computeProof(long offerMac, ByteString attempt) {
        return Hashing.sipHash24(offerMac, ~offerMac)
                .hashBytes(attempt.toByteArray())
                .asLong();
    }
}
