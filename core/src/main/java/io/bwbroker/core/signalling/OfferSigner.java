package io.bwbroker.core.signalling;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.Immutable;
import com.google.protobuf.ByteString;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.StateHeader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Authenticates the offers that a domain sends with {@code HELD}. The domain learns the downstream offers only after
 * it has logged its hold, so a later leader can trust them only because {@code COMMIT} returns them with this MAC. The
 * key never leaves the domain.
 */
@Immutable
public final class OfferSigner {
    private static final int MAX_OFFER_BYTES = 4 * Long.BYTES + 2 * Integer.BYTES;
    private static final int TIER_BYTES = Long.BYTES + Integer.BYTES;

    private final HashFunction mac;

    public OfferSigner(StateHeader header) {
        this.mac = Hashing.sipHash24(header.getMacKeyHigh(), header.getMacKeyLow());
    }

    /** The MAC covers the downstream MACs too, so that upstream cannot have this domain commit and the next one not. */
    public long computeMac(Hold hold, List<Offer> downstreamOffers) {
        return computeMac(hold.getAttempt(), hold.getOffer(), downstreamOffers);
    }

    public long computeMac(ByteString attempt, Offer offer, List<Offer> downstreamOffers) {
        int capacity = Integer.BYTES + attempt.size() + getMaxByteCount(offer);
        for (int i = 0; i < downstreamOffers.size(); i++) {
            capacity += getMaxByteCount(downstreamOffers.get(i));
        }
        // Guava hashes one array much faster than a sequence of values.
        ByteBuffer input = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
        attempt.copyTo(input.putInt(attempt.size()));
        putOffer(input, offer);
        for (int i = 0; i < downstreamOffers.size(); i++) {
            putOffer(input, downstreamOffers.get(i));
        }
        return mac.hashBytes(input.array(), 0, input.position()).asLong();
    }

    private static int getMaxByteCount(Offer offer) {
        return MAX_OFFER_BYTES + offer.getRefundTiersCount() * TIER_BYTES;
    }

    private static void putOffer(ByteBuffer input, Offer offer) {
        input.putLong(offer.getPriceMicros()).putLong(offer.getUsageMicros()).putLong(offer.getMac());
        if (offer.getCarriedMicros() != 0) {
            // No count of tiers is negative, so an offer without the field keeps the MAC that is stored for it.
            input.putInt(-1).putLong(offer.getCarriedMicros());
        }
        input.putInt(offer.getRefundTiersCount());
        for (int i = 0; i < offer.getRefundTiersCount(); i++) {
            RefundTier tier = offer.getRefundTiers(i);
            input.putLong(tier.getMinNoticeS()).putInt(tier.getRefundPercent());
        }
    }
}
