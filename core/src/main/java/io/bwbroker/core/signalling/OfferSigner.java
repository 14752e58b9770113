package io.bwbroker.core.signalling;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.StateHeader;
import java.util.List;

/**
 * Authenticates the offers that a domain sends with {@code HELD}. The domain learns the downstream offers only after
 * it has logged its hold, so a later leader can trust them only because {@code COMMIT} returns them with this MAC. The
 * key never leaves the domain.
 */
public final class OfferSigner {
    private final HashFunction mac;

    public OfferSigner(StateHeader header) {
        this.mac = Hashing.sipHash24(header.getMacKeyHigh(), header.getMacKeyLow());
    }

    /** The MAC covers the downstream MACs too, so that upstream cannot have this domain commit and the next one not. */
    public long computeMac(Hold hold, List<Offer> downstreamOffers) {
        Hasher hasher = mac.newHasher()
                .putInt(hold.getAttempt().size())
                .putBytes(hold.getAttempt().asReadOnlyByteBuffer());
        putOffer(hasher, hold.getOffer());
        for (Offer offer : downstreamOffers) {
            putOffer(hasher, offer);
        }
        return hasher.hash().asLong();
    }

    private static void putOffer(Hasher hasher, Offer offer) {
        hasher.putLong(offer.getPriceMicros())
                .putLong(offer.getUsageMicros())
                .putLong(offer.getMac())
                .putInt(offer.getRefundTiersCount());
        for (RefundTier tier : offer.getRefundTiersList()) {
            hasher.putLong(tier.getMinNoticeS()).putInt(tier.getRefundPercent());
        }
    }
}
