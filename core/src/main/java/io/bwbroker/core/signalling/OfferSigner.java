package io.bwbroker.core.signalling;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.Immutable;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Secret;
import io.bwbroker.proto.flat.FlatBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Authenticates the offers that a domain sends with {@code HELD}. The domain learns the downstream offers only after
 * it has logged its hold, so a later leader can trust them only because {@code COMMIT} returns them with this MAC. The
 * key never leaves the domain.
 */
@Immutable
public final class OfferSigner {

    private final HashFunction mac;

    public OfferSigner(Secret secret) {
        this.mac = Hashing.sipHash24(secret.getHigh(), secret.getLow());
    }

    /** The MAC covers the downstream MACs too, so that upstream cannot have this domain commit and the next one not. */
    public long computeMac(Hold hold, List<Offer> downstreamOffers) {
        return computeMac(hold.getAttempt(), hold.getOffer(), downstreamOffers);
    }

    /** Returns this domain's {@code offer} with its MACs, followed by {@code downstreamOffers}. */
    public OfferList signOffers(ByteString attempt, OfferList offer, OfferList downstreamOffers) {
        long offerMac = computeMac(attempt, offer, downstreamOffers);
        long partsMac = computePartsMac(offerMac, offer, downstreamOffers);
        OfferList signed = partsMac == 0
                ? offer
                : OfferList.copyOf(List.of(
                        offer.getFirst().toBuilder().setPartsMac(partsMac).build()));
        return signed.createVote(offerMac, downstreamOffers);
    }

    /** Returns this domain's {@code offer} with its MACs. */
    public Offer signOffer(ByteString attempt, Offer offer, List<Offer> downstreamOffers) {
        return signOffers(attempt, OfferList.copyOf(List.of(offer)), OfferList.copyOf(downstreamOffers))
                .getFirst();
    }

    /** {@code offerMac} does not cover the parts, so it stays valid if a domain drops them. Returns 0 without parts. */
    long computePartsMac(long offerMac, OfferList offer, OfferList downstreamOffers) {
        if (!offer.hasParts() && !downstreamOffers.hasParts()) {
            return 0;
        }
        // The input of the other MAC starts with a length.
        Hasher hasher = mac.newHasher().putInt(-1).putLong(offerMac);
        offer.writeBytes(hasher);
        downstreamOffers.writeBytes(hasher);
        return hasher.hash().asLong();
    }

    public long computeMac(ByteString attempt, Offer offer, List<Offer> downstreamOffers) {
        return computeMac(attempt, OfferList.copyOf(List.of(offer)), OfferList.copyOf(downstreamOffers));
    }

    long computeMac(ByteString attempt, OfferList offer, OfferList downstreamOffers) {
        // Guava hashes one array much faster than a sequence of values.
        FlatBuffer input = new FlatBuffer(
                new byte
                        [Integer.BYTES
                                + attempt.size()
                                + offer.getMaxMacInputBytes()
                                + downstreamOffers.getMaxMacInputBytes()]);
        input.putInt(0, attempt.size(), ByteOrder.LITTLE_ENDIAN);
        attempt.copyTo(input.array(), Integer.BYTES);
        int length = downstreamOffers.writeMacInput(input, offer.writeMacInput(input, Integer.BYTES + attempt.size()));
        return mac.hashBytes(input.array(), 0, length).asLong();
    }
}
