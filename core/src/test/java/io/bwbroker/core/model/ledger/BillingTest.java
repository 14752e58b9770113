package io.bwbroker.core.model.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.model.tariff.PricedParts;
import io.bwbroker.core.model.tariff.Purchase;
import io.bwbroker.core.model.tariff.Tariff;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.PricedPart.Block;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.RefundTier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BillingTest {
    private static final Allocation ALLOCATION =
            Allocation.newBuilder().setStartS(10_000).setEndS(11_000).build();
    private static final Offer OFFER =
            Offer.newBuilder().setPriceMicros(1500).setUsageMicros(1000).build();

    @Test
    void refundsUnusedTimeButNotTheSetupFeeByDefault() {
        assertThat(Billing.computeRefundMicros(OFFER, ALLOCATION, 0)).isEqualTo(1000);
        assertThat(Billing.computeRefundMicros(OFFER, ALLOCATION, 10_250)).isEqualTo(750);
        assertThat(Billing.computeRefundMicros(OFFER, ALLOCATION, 12_000)).isZero();
    }

    /** An origin of format version 3 states a revision's cost from this formula, and not from {@code carried_micros}. */
    @ParameterizedTest
    @ValueSource(longs = {128, 272, 425, 607, 663, 850})
    void carriedAmountOfAUniformOfferIsRoundedAsInFormatVersion3(long mbps) {
        Tariff tariff = Tariff.parse(
                Pricing.newBuilder().setMicrosPerGbpsHour(3_333_337).build());
        Block oldBlock = PricedParts.createBlock(10_000, 42_401, 777);
        long usageMicros = tariff.computeUsageMicros("", 777, 10_000, 42_401).longValueExact();
        Offer offer = Offer.newBuilder()
                .setPriceMicros(usageMicros)
                .setUsageMicros(usageMicros)
                .addRefundTiers(RefundTier.newBuilder().setRefundPercent(37))
                .build();

        Offer replacement = new Purchase(offer, oldBlock)
                .createReplacementOffer(
                        new Purchase(offer, PricedParts.createBlock(10_000, 42_401, mbps)),
                        block -> tariff.listParts("", block),
                        0,
                        /* disrupted= */ false,
                        2);

        assertThat(replacement.getCarriedMicros()).isEqualTo(usageMicros * 63 / 100 * Math.min(mbps, 777) / 777);
    }

    @Test
    void appliesTheHighestTierThatTheNoticeReaches() {
        Offer offer = OFFER.toBuilder()
                .addRefundTiers(RefundTier.newBuilder().setMinNoticeS(100).setRefundPercent(25))
                .addRefundTiers(RefundTier.newBuilder().setMinNoticeS(5000).setRefundPercent(80))
                .build();
        assertThat(Billing.computeRefundMicros(offer, ALLOCATION, 5000)).isEqualTo(800);
        assertThat(Billing.computeRefundMicros(offer, ALLOCATION, 5001)).isEqualTo(250);
        assertThat(Billing.computeRefundMicros(offer, ALLOCATION, 9901)).isZero();
    }
}
