package io.bwbroker.core.ledger;

import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Segment;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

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

    /** Returns when each domain has released, from this one on. {@code segment} has its release time set. */
    public static List<Long> listReleaseTimesS(Segment segment) {
        List<Long> timesS = new ArrayList<>(List.of(segment.getReleasedAtS()));
        timesS.addAll(
                segment.getDownstreamReleasedAtSCount() > 0
                        ? segment.getDownstreamReleasedAtSList()
                        : Collections.nCopies(segment.getDownstreamOffersCount(), segment.getReleasedAtS()));
        return timesS;
    }

    /** Returns each domain's refund, in the order of {@link #listReleaseTimesS}. */
    public static long[] computeRefundsMicros(Segment segment) {
        Hold hold = segment.getHold();
        List<Long> timesS = listReleaseTimesS(segment);
        return IntStream.range(0, timesS.size())
                .mapToLong(index -> computeRefundMicros(
                        index == 0 ? hold.getOffer() : segment.getDownstreamOffers(index - 1),
                        hold.getAllocation(),
                        timesS.get(index)))
                .toArray();
    }

    /** {@code segment} has its release time set. */
    public static LedgerEntry createCredit(long seq, Segment segment, long timeMs) {
        long[] refundsMicros = computeRefundsMicros(segment);
        LedgerEntry.Builder credit = createEntry(seq, segment.getHold(), timeMs)
                .setAmountMicros(refundsMicros[0])
                .setDownstreamMicros(Arrays.stream(refundsMicros).skip(1).sum())
                .setBillingTimeS(segment.getReleasedAtS());
        if (segment.getDownstreamReleasedAtSCount() > 0) {
            credit.setDownstreamBillingTimeS(segment.getDownstreamReleasedAtS(0));
        }
        return credit.build();
    }

    /** Returns the billing time that the downstream neighbour has given to its side of {@code entry}. */
    public static long getDownstreamBillingTimeS(LedgerEntry entry) {
        return entry.hasDownstreamBillingTimeS() ? entry.getDownstreamBillingTimeS() : entry.getBillingTimeS();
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
