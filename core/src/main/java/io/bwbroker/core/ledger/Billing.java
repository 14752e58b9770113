package io.bwbroker.core.ledger;

import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Segment;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;

/** Derives charges and credits from offers. Every domain on a path computes the same figures from the same offers. */
public final class Billing {
    private Billing() {}

    public static long sumPrices(List<Offer> offers) {
        long totalMicros = 0;
        for (Offer offer : offers) {
            totalMicros += offer.getPriceMicros();
        }
        return totalMicros;
    }

    /** Returns the share of the usage price that the offer's tiers refund for the unused time, rounded down. */
    public static long computeRefundMicros(Offer offer, Allocation allocation, long releasedAtS) {
        long durationS = allocation.getEndS() - allocation.getStartS();
        long unusedS = Math.clamp(allocation.getEndS() - releasedAtS, 0, durationS);
        long noticeS = Math.max(0, allocation.getStartS() - releasedAtS);
        int percent = offer.getRefundTiersCount() == 0
                ? 100
                : offer.getRefundTiersList().stream()
                        .filter(tier -> tier.getMinNoticeS() <= noticeS)
                        .max(Comparator.comparingLong(RefundTier::getMinNoticeS))
                        .map(RefundTier::getRefundPercent)
                        .orElse(0);
        return BigInteger.valueOf(offer.getUsageMicros())
                .multiply(BigInteger.valueOf(unusedS * percent))
                .divide(BigInteger.valueOf(durationS * 100))
                .longValueExact();
    }

    public static LedgerEntry createCharge(long seq, Hold hold, List<Offer> downstreamOffers, long timeMs) {
        return createEntry(seq, hold, timeMs)
                .setAmountMicros(hold.getOffer().getPriceMicros())
                .setDownstreamMicros(sumPrices(downstreamOffers))
                .setBillingTimeS(hold.getBillingTimeS())
                .build();
    }

    /** {@code segment} has its release time set. */
    public static LedgerEntry createCredit(long seq, Segment segment, long timeMs) {
        Hold hold = segment.getHold();
        long downstreamMicros = 0;
        for (Offer offer : segment.getDownstreamOffersList()) {
            downstreamMicros += computeRefundMicros(offer, hold.getAllocation(), segment.getReleasedAtS());
        }
        return createEntry(seq, hold, timeMs)
                .setAmountMicros(computeRefundMicros(hold.getOffer(), hold.getAllocation(), segment.getReleasedAtS()))
                .setDownstreamMicros(downstreamMicros)
                .setBillingTimeS(segment.getReleasedAtS())
                .build();
    }

    private static LedgerEntry.Builder createEntry(long seq, Hold hold, long timeMs) {
        return LedgerEntry.newBuilder()
                .setSeq(seq)
                .setReservationId(hold.getAllocation().getReservationId())
                .setPayer(hold.getPayer())
                .setDownstreamDomain(hold.getDownstreamDomain())
                .setTimeMs(timeMs);
    }
}
