package io.bwbroker.core.model.tariff;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.RefundTier;
import java.util.List;

/** The refund tiers of offers, as a quote shows them. */
public final class RefundTerms {
    private static final List<RefundTier> FULL_REFUND =
            List.of(RefundTier.newBuilder().setRefundPercent(100).build());

    private RefundTerms() {}

    public static List<RefundTier> listTiers(Offer offer) {
        return offer.getRefundTiersCount() == 0 ? FULL_REFUND : offer.getRefundTiersList();
    }

    /** Returns a quote's {@code terms_digest}. Requests store it, so its definition must not change. */
    public static long computeDigest(List<Offer> offers) {
        Hasher hasher = Hashing.sha256().newHasher();
        for (Offer offer : offers) {
            List<RefundTier> tiers = listTiers(offer);
            hasher.putInt(tiers.size());
            tiers.forEach(tier -> hasher.putLong(tier.getMinNoticeS()).putInt(tier.getRefundPercent()));
        }
        return hasher.hash().asLong();
    }
}
