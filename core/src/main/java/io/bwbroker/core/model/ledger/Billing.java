package io.bwbroker.core.model.ledger;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.core.model.tariff.PricedParts;
import io.bwbroker.core.model.tariff.Purchase;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.PricedPart.Block;
import io.bwbroker.proto.Replacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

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

    /** As {@link Purchase#computeRefundMicros}. */
    public static long computeRefundMicros(Offer offer, Allocation allocation, long releasedAtS) {
        return new Purchase(offer, allocation).computeRefundMicros(releasedAtS);
    }

    /** Returns what a domain credits beyond its tiers when the replacement with {@code offer} and {@code endS} takes over from {@code old}. */
    public static Replacement.Builder computeReplacement(Hold old, Offer offer, long endS, long takeoverS) {
        long creditMicros = new Purchase(old.getOffer(), old.getAllocation())
                .computeReplacementCreditMicros(offer, endS, takeoverS);
        return Replacement.newBuilder()
                .setReplacedSeq(old.getDecision().getSeq())
                .setCarriedMicros(offer.getCarriedMicros())
                .setCreditMicros(Math.min(creditMicros, old.getOffer().getPriceMicros()));
    }

    /** Returns {@code attemptRecord} with the extra credits of the domains that made {@code offers}, if it was disrupted. */
    public static AttemptRecord addDisruptionCredits(
            AttemptRecord attemptRecord, List<Offer> offers, long releasedAtS) {
        return isDisrupted(attemptRecord)
                ? attemptRecord.toBuilder()
                        .clearExtraCreditsMicros()
                        .addAllExtraCreditsMicros(Lists.transform(
                                offers, offer -> computeDisruptionCreditMicros(offer, attemptRecord, releasedAtS)))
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

    /** As {@link #mergeDisruptions}, for the complete list of the downstream neighbour, in which a domain after {@code index} may have ended its outage. */
    public static AttemptRecord mergeAnswer(
            AttemptRecord released, List<Disruption> reported, Attempt attempt, int index) {
        List<Disruption> later = reported.stream()
                .filter(outage -> !Disruptions.isTermination(outage)
                        && attempt.getDomainsList().indexOf(outage.getDomain()) > index)
                .toList();
        if (!released.getAcceptsWithdrawals() || later.isEmpty()) {
            return mergeDisruptions(released, reported);
        }
        // Without a replacement, only disruptions give an extra credit.
        return mergeDisruptions(
                released.toBuilder()
                        .clearExtraCreditsMicros()
                        .clearDisruptions()
                        .addAllDisruptions(Disruptions.applyWithdrawals(released.getDisruptionsList(), later))
                        .build(),
                reported);
    }

    private static long getExtraCreditMicros(AttemptRecord attemptRecord, int index) {
        return index < attemptRecord.getExtraCreditsMicrosCount() ? attemptRecord.getExtraCreditsMicros(index) : 0;
    }

    /**
     * Returns what a domain credits beyond its tiers for a disrupted reservation: with them, its setup fee and all undelivered
     * time. The share is rounded up, so that a route at the same rates costs the customer nothing more.
     */
    private static long computeDisruptionCreditMicros(Offer offer, AttemptRecord attemptRecord, long releasedAtS) {
        Allocation allocation = attemptRecord.getHold().getAllocation();
        Purchase purchase = new Purchase(offer, allocation);
        Block kept = getKeptBlock(purchase, parseAttempt(attemptRecord.getLateReplacement()));
        List<Block> charged =
                Disruptions.listDeliveredBlocks(allocation, attemptRecord.getDisruptionsList(), releasedAtS).stream()
                        .flatMap(delivered ->
                                PricedParts.subtractBlock(delivered, PricedParts.intersectBlocks(delivered, kept))
                                        .stream())
                        .toList();
        return offer.getPriceMicros()
                - purchase.computeUsageMicros(charged)
                - purchase.computeRefundMicros(releasedAtS);
    }

    /**
     * Returns {@code released} with this domain's credit for what the verified {@code replacementAttempt} has also charged, between its
     * arrival and a later release time.
     */
    public static AttemptRecord addTakeoverCredit(AttemptRecord released, ByteString replacementAttempt) {
        Attempt replacement = parseAttempt(replacementAttempt);
        long takeoverS = replacement.getArrivalMs() / 1000;
        if (takeoverS >= released.getReleasedAtS()) {
            return released;
        }
        AttemptRecord late =
                released.toBuilder().setLateReplacement(replacementAttempt).build();
        Purchase purchase =
                new Purchase(late.getHold().getOffer(), late.getHold().getAllocation());
        long extraMicros = isDisrupted(late)
                ? computeDisruptionCreditMicros(purchase.offer(), late, late.getReleasedAtS())
                : getExtraCreditMicros(late, 0)
                        + purchase.computeMissedRefundMicros(
                                getKeptBlock(purchase, replacement), takeoverS, late.getReleasedAtS());
        return late.toBuilder()
                .clearExtraCreditsMicros()
                .addExtraCreditsMicros(Math.min(extraMicros, purchase.offer().getPriceMicros()))
                .build();
    }

    private static Block getKeptBlock(Purchase purchase, Attempt replacement) {
        return purchase.getKeptBlock(
                PricedParts.createBlock(replacement.getStartS(), replacement.getEndS(), replacement.getMbps()),
                replacement.getArrivalMs() / 1000);
    }

    private static Attempt parseAttempt(ByteString attempt) {
        return RecordCodec.parseMessage(Attempt.parser(), attempt);
    }

    private static boolean isDisrupted(AttemptRecord attemptRecord) {
        Allocation allocation = attemptRecord.getHold().getAllocation();
        return Disruptions.affectInterval(
                attemptRecord.getDisruptionsList(), allocation.getStartS(), allocation.getEndS());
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
        long[] refundsMicros = new long[timesS.size()];
        for (int index = 0; index < refundsMicros.length; index++) {
            Offer offer = index == 0 ? hold.getOffer() : attemptRecord.getDownstreamOffers(index - 1);
            refundsMicros[index] = Math.min(
                    offer.getPriceMicros(),
                    computeRefundMicros(offer, hold.getAllocation(), timesS.get(index))
                            + getExtraCreditMicros(attemptRecord, index));
        }
        if (attemptRecord.getRefundsTotal()) {
            // A carrier that has written the origin off keeps the price of the time until then.
            refundsMicros[0] = hold.getOffer().getPriceMicros()
                    + sumPrices(attemptRecord.getDownstreamOffersList())
                    - sumDownstream(refundsMicros);
        }
        return refundsMicros;
    }

    private static long sumDownstream(long[] refundsMicros) {
        long totalMicros = 0;
        for (int index = 1; index < refundsMicros.length; index++) {
            totalMicros += refundsMicros[index];
        }
        return totalMicros;
    }

    /** {@code attemptRecord} has its release time set. */
    public static LedgerEntry createCredit(long seq, AttemptRecord attemptRecord, long timeMs) {
        long[] refundsMicros = computeRefundsMicros(attemptRecord);
        LedgerEntry.Builder credit = createEntry(seq, attemptRecord.getHold(), timeMs)
                .setAmountMicros(refundsMicros[0])
                .setDownstreamMicros(sumDownstream(refundsMicros))
                .setBillingTimeS(attemptRecord.getReleasedAtS());
        if (attemptRecord.getDownstreamReleasedAtSCount() > 0) {
            credit.setDownstreamBillingTimeS(attemptRecord.getDownstreamReleasedAtS(0));
        }
        if (isDisrupted(attemptRecord) || attemptRecord.getClaimedTakeoverS() != 0) {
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
