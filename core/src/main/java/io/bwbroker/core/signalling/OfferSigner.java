package io.bwbroker.core.signalling;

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
    private final SipHasher hasher;

    public OfferSigner(StateHeader header) {
        this.hasher = new SipHasher(header.getMacKeyHigh(), header.getMacKeyLow());
    }

    /** The MAC covers the downstream MACs too, so that upstream cannot have this domain commit and the next one not. */
    public long computeMac(Hold hold, List<Offer> downstreamOffers) {
        hasher.reset().putInt(hold.getAttempt().size()).putBytes(hold.getAttempt());
        putOffer(hold.getOffer());
        for (int i = 0; i < downstreamOffers.size(); i++) {
            putOffer(downstreamOffers.get(i));
        }
        return hasher.computeHash();
    }

    private void putOffer(Offer offer) {
        hasher.putLong(offer.getPriceMicros()).putLong(offer.getUsageMicros()).putLong(offer.getMac());
        if (offer.getCarriedMicros() != 0) {
            // No count of tiers is negative, so an offer without the field keeps the MAC that is stored for it.
            hasher.putInt(-1).putLong(offer.getCarriedMicros());
        }
        hasher.putInt(offer.getRefundTiersCount());
        for (int i = 0; i < offer.getRefundTiersCount(); i++) {
            RefundTier tier = offer.getRefundTiers(i);
            hasher.putLong(tier.getMinNoticeS()).putInt(tier.getRefundPercent());
        }
    }
}
