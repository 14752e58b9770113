package io.bwbroker.core.model.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.RefundTier;
import org.junit.jupiter.api.Test;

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
