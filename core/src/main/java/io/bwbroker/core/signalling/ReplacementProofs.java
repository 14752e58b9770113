package io.bwbroker.core.signalling;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.ReplacedAllocation;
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

    /** {@code replaced} is the origin's attempt record. The origin needs no proof, so its own is 0. */
    public static AttemptContext.Builder addProofs(
            AttemptContext.Builder context, AttemptRecord replaced, ByteString attempt) {
        return context.setReplacedAttempt(replaced.getHold().getAttempt())
                .addAllReplacementProofs(listProofs(replaced, attempt, REPLACEMENT_KEY_MASK));
    }

    /** {@code replaced} is the origin's attempt record of a reservation that a sibling of {@code attempt} replaces. */
    public static ReplacedAllocation createReplacedAllocation(AttemptRecord replaced, ByteString attempt) {
        return ReplacedAllocation.newBuilder()
                .setAttempt(replaced.getHold().getAttempt())
                .addAllProofs(listProofs(replaced, attempt, SHARED_LOAD_KEY_MASK))
                .build();
    }

    /** Returns the unreleased attempt record that {@code local} has proved to replace, or null. */
    public static @Nullable AttemptRecord findReplacedAttemptRecord(
            LocalAttempt local, Function<ByteString, @Nullable AttemptRecord> findAttemptRecord, Keyring keyring) {
        AttemptContext context = local.context();
        return findProvedAttemptRecord(
                local,
                context.getReplacedAttempt(),
                context.getReplacementProofsList(),
                REPLACEMENT_KEY_MASK,
                findAttemptRecord,
                keyring);
    }

    /** Returns the unreleased attempt record of {@code replaced} if {@code local} has proved that it may share its load, or null. */
    static @Nullable AttemptRecord findAttemptRecordReplacedBySibling(
            LocalAttempt local,
            ReplacedAllocation replaced,
            Function<ByteString, @Nullable AttemptRecord> findAttemptRecord,
            Keyring keyring) {
        return findProvedAttemptRecord(
                local,
                replaced.getAttempt(),
                replaced.getProofsList(),
                SHARED_LOAD_KEY_MASK,
                findAttemptRecord,
                keyring);
    }

    private static @Nullable AttemptRecord findProvedAttemptRecord(
            LocalAttempt local,
            ByteString oldKey,
            List<Long> proofs,
            long keyMask,
            Function<ByteString, @Nullable AttemptRecord> findAttemptRecord,
            Keyring keyring) {
        LocalAttempt old = oldKey.isEmpty() ? null : LocalAttempt.parse(oldKey, local.getDomain());
        AttemptRecord attemptRecord = old == null ? null : findAttemptRecord.apply(old.key());
        if (old == null || attemptRecord == null || !attemptRecord.hasHold() || attemptRecord.hasReleasedAtS()) {
            return null;
        }
        boolean proved = local.isOrigin()
                || (old.index() < proofs.size()
                        && proofs.get(old.index())
                                == computeProof(
                                        keyring.getKeys(attemptRecord.getHold())
                                                        .signer()
                                                        .computeMac(
                                                                attemptRecord.getHold(),
                                                                attemptRecord.getDownstreamOffersList())
                                                ^ keyMask,
                                        local.key()));
        return proved ? attemptRecord : null;
    }

    private static List<Long> listProofs(AttemptRecord replaced, ByteString attempt, long keyMask) {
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
