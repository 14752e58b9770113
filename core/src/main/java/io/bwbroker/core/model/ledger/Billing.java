package io.bwbroker.core.model.ledger;

import com.google.common.collect.Lists;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Replacement;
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
        for (long priceMicros : OfferList.copyOf(offers).listPricesMicros()) {
            totalMicros += priceMicros;
        }
        return totalMicros;
    }

    /** Returns the share of the usage price that the offer's tiers refund for the unused time, rounded down. */
    public static long computeRefundMicros(Offer offer, Allocation allocation, long releasedAtS) {
        long durationS = allocation.getEndS() - allocation.getStartS();
        long unusedS = Math.clamp(allocation.getEndS() - releasedAtS, 0, durationS);
        return computeRefundableCentimicros(offer, allocation, releasedAtS)
                .multiply(BigInteger.valueOf(unusedS))
                .divide(BigInteger.valueOf(durationS * 100))
                .longValueExact();
    }

    /**
     * Returns what a domain credits beyond its tiers when {@code allocation} replaces {@code old}: the setup fee, and what the tiers
     * keep of the bandwidth and time that both have. That share of the new price is never refunded, so the tiers cannot be avoided.
     */
    public static Replacement.Builder computeReplacement(
            Hold old, Allocation allocation, Offer offer, long releasedAtS) {
        Allocation oldAllocation = old.getAllocation();
        Offer oldOffer = old.getOffer();
        long sharedS = Math.min(oldAllocation.getEndS(), allocation.getEndS())
                - Math.max(releasedAtS, Math.max(oldAllocation.getStartS(), allocation.getStartS()));
        long carriedMicros = BigInteger.valueOf(oldOffer.getUsageMicros())
                .multiply(BigInteger.valueOf(100))
                .subtract(computeRefundableCentimicros(oldOffer, oldAllocation, releasedAtS))
                .divide(BigInteger.valueOf(100))
                .multiply(BigInteger.valueOf(Math.max(0, sharedS)))
                .multiply(BigInteger.valueOf(Math.min(oldAllocation.getMbps(), allocation.getMbps())))
                .divide(BigInteger.valueOf(oldAllocation.getEndS() - oldAllocation.getStartS())
                        .multiply(BigInteger.valueOf(oldAllocation.getMbps())))
                .min(BigInteger.valueOf(offer.getUsageMicros()))
                .longValueExact();
        long feeMicros = Math.min(
                oldOffer.getPriceMicros() - oldOffer.getUsageMicros(), offer.getPriceMicros() - offer.getUsageMicros());
        return Replacement.newBuilder()
                .setReplacedSeq(old.getDecision().getSeq())
                .setCarriedMicros(carriedMicros)
                .setCreditMicros(feeMicros + carriedMicros);
    }

    /** Returns {@code attemptRecord} with the extra credits of the domains that made {@code offers}, if it was disrupted. */
    public static AttemptRecord addDisruptionCredits(
            AttemptRecord attemptRecord, List<Offer> offers, long releasedAtS) {
        Allocation allocation = attemptRecord.getHold().getAllocation();
        return isDisrupted(attemptRecord)
                ? attemptRecord.toBuilder()
                        .clearExtraCreditsMicros()
                        .addAllExtraCreditsMicros(Lists.transform(
                                offers,
                                offer -> computeDisruptionCreditMicros(
                                        offer, allocation, attemptRecord.getDisruptionsList(), releasedAtS)))
                        .build()
                : attemptRecord;
    }

    /** Returns {@code released} with {@code reported} among its disruptions, and with this domain's own credit for them. It has no downstream credits yet. */
    public static AttemptRecord mergeDisruptions(AttemptRecord released, List<Disruption> reported) {
        if (reported.isEmpty()) {
            return released;
        }
        AttemptRecord merged = released.toBuilder()
                .clearDisruptions()
                .addAllDisruptions(Disruptions.merge(released.getDisruptionsList(), reported))
                .build();
        AttemptRecord credited =
                addDisruptionCredits(merged, List.of(merged.getHold().getOffer()), merged.getReleasedAtS());
        // A recovery returns the credit without its disruptions.
        return getExtraCreditMicros(credited, 0) >= getExtraCreditMicros(merged, 0) ? credited : merged;
    }

    private static long getExtraCreditMicros(AttemptRecord attemptRecord, int index) {
        return index < attemptRecord.getExtraCreditsMicrosCount() ? attemptRecord.getExtraCreditsMicros(index) : 0;
    }

    /**
     * Returns what a domain credits beyond its tiers for a disrupted reservation: with them, its setup fee and all undelivered
     * time. The share is rounded up, so that a route at the same rates costs the customer nothing more.
     */
    private static long computeDisruptionCreditMicros(
            Offer offer, Allocation allocation, List<Disruption> disruptions, long releasedAtS) {
        long durationS = allocation.getEndS() - allocation.getStartS();
        long deliveredMicros = BigInteger.valueOf(offer.getUsageMicros())
                .multiply(BigInteger.valueOf(
                        durationS - Disruptions.countUndeliveredS(allocation, disruptions, releasedAtS)))
                .divide(BigInteger.valueOf(durationS))
                .longValueExact();
        return offer.getPriceMicros() - deliveredMicros - computeRefundMicros(offer, allocation, releasedAtS);
    }

    /** Returns hundredths of a micro for the whole interval. The domain keeps the larger of the tier's share and the carried one. */
    private static BigInteger computeRefundableCentimicros(Offer offer, Allocation allocation, long releasedAtS) {
        return BigInteger.valueOf(offer.getUsageMicros())
                .multiply(BigInteger.valueOf(getRefundPercent(offer, allocation, releasedAtS)))
                .min(BigInteger.valueOf(offer.getUsageMicros() - offer.getCarriedMicros())
                        .multiply(BigInteger.valueOf(100)));
    }

    private static boolean isDisrupted(AttemptRecord attemptRecord) {
        Allocation allocation = attemptRecord.getHold().getAllocation();
        return Disruptions.affectInterval(
                attemptRecord.getDisruptionsList(), allocation.getStartS(), allocation.getEndS());
    }

    private static int getRefundPercent(Offer offer, Allocation allocation, long releasedAtS) {
        long noticeS = Math.max(0, allocation.getStartS() - releasedAtS);
        return offer.getRefundTiersCount() == 0
                ? 100
                : offer.getRefundTiersList().stream()
                        .filter(tier -> tier.getMinNoticeS() <= noticeS)
                        .max(Comparator.comparingLong(RefundTier::getMinNoticeS))
                        .map(RefundTier::getRefundPercent)
                        .orElse(0);
    }

    /** Returns when each domain has released, from this one on. {@code attemptRecord} has its release time set. */
    public static List<Long> listReleaseTimesS(AttemptRecord attemptRecord) {
        List<Long> timesS = new ArrayList<>(List.of(attemptRecord.getReleasedAtS()));
        timesS.addAll(
                attemptRecord.getDownstreamReleasedAtSCount() > 0
                        ? attemptRecord.getDownstreamReleasedAtSList()
                        : Collections.nCopies(
                                attemptRecord.getDownstreamOffersCount(), attemptRecord.getReleasedAtS()));
        return timesS;
    }

    /** Appends the extra credits of the downstream domains to this domain's own. */
    public static AttemptRecord.Builder addDownstreamCredits(
            AttemptRecord attemptRecord, List<Long> extraCreditsMicros) {
        AttemptRecord.Builder result = attemptRecord.toBuilder();
        if (attemptRecord.getExtraCreditsMicrosCount() == 0 && !extraCreditsMicros.isEmpty()) {
            result.addExtraCreditsMicros(0);
        }
        return result.addAllExtraCreditsMicros(extraCreditsMicros);
    }

    /** Returns each domain's refund, in the order of {@link #listReleaseTimesS}. */
    public static long[] computeRefundsMicros(AttemptRecord attemptRecord) {
        Hold hold = attemptRecord.getHold();
        List<Long> timesS = listReleaseTimesS(attemptRecord);
        return IntStream.range(0, timesS.size())
                .mapToLong(index -> {
                    Offer offer = index == 0 ? hold.getOffer() : attemptRecord.getDownstreamOffers(index - 1);

                    return Math.min(
                            offer.getPriceMicros(),
                            computeRefundMicros(offer, hold.getAllocation(), timesS.get(index))
                                    + getExtraCreditMicros(attemptRecord, index));
                })
                .toArray();
    }

    /** {@code attemptRecord} has its release time set. */
    public static LedgerEntry createCredit(long seq, AttemptRecord attemptRecord, long timeMs) {
        long[] refundsMicros = computeRefundsMicros(attemptRecord);
        LedgerEntry.Builder credit = createEntry(seq, attemptRecord.getHold(), timeMs)
                .setAmountMicros(refundsMicros[0])
                .setDownstreamMicros(Arrays.stream(refundsMicros).skip(1).sum())
                .setBillingTimeS(attemptRecord.getReleasedAtS());
        if (attemptRecord.getDownstreamReleasedAtSCount() > 0) {
            credit.setDownstreamBillingTimeS(attemptRecord.getDownstreamReleasedAtS(0));
        }
        if (isDisrupted(attemptRecord)) {
            credit.setDisruptedAttempt(attemptRecord.getHold().getAttempt());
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
