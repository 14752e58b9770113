package io.bwbroker.core.model.ledger;

import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.CreditFigures;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Offer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Replaces the figures of a released attempt record, and derives the ledger entries of that change. */
public final class Adjustments {
    /** Of one credit. Honest domains need one for each upstream domain that presumes it, and a further one if that loses its data. */
    public static final int MAX_COUNT = 16;

    private Adjustments() {}

    public static CreditFigures getFigures(AttemptRecord released) {
        return CreditFigures.newBuilder()
                .addAllReleaseTimesS(Billing.listReleaseTimesS(released))
                .addAllExtraCreditsMicros(released.getExtraCreditsMicrosList())
                .build();
    }

    /** Returns the figures of {@code released} by which each domain credits its whole price. */
    public static CreditFigures createFullRefund(AttemptRecord released) {
        return CreditFigures.newBuilder()
                .addAllReleaseTimesS(Billing.listReleaseTimesS(released))
                .addExtraCreditsMicros(released.getHold().getOffer().getPriceMicros())
                .addAllExtraCreditsMicros(released.getDownstreamOffersList().stream()
                        .map(Offer::getPriceMicros)
                        .toList())
                .build();
    }

    /** {@code figures} has one release time for this domain, and one for each downstream offer. */
    public static AttemptRecord.Builder setFigures(AttemptRecord released, CreditFigures figures) {
        List<Long> timesS = figures.getReleaseTimesSList();
        return released.toBuilder()
                .setReleasedAtS(timesS.getFirst())
                .clearDownstreamReleasedAtS()
                .addAllDownstreamReleasedAtS(
                        timesS.stream().distinct().count() == 1 ? List.of() : timesS.subList(1, timesS.size()))
                .clearExtraCreditsMicros()
                .addAllExtraCreditsMicros(figures.getExtraCreditsMicrosList());
    }

    /** Returns whether {@code figures} change the credit or the release time of any domain of {@code released}. */
    public static boolean changesCredits(AttemptRecord released, CreditFigures figures) {
        AttemptRecord changed = setFigures(released, figures).build();
        return !Billing.listReleaseTimesS(released).equals(figures.getReleaseTimesSList())
                || !Arrays.equals(Billing.computeRefundsMicros(released), Billing.computeRefundsMicros(changed));
    }

    /** Returns the figures of the credit of {@code credited}, and then those after each adjustment. */
    public static List<CreditFigures> listFigures(AttemptRecord credited) {
        List<CreditFigures> figures = new ArrayList<>(credited.getEarlierFiguresList());
        figures.add(getFigures(credited));
        return figures;
    }

    /** Returns {@code released} with the figures that its credit was written from. */
    public static AttemptRecord removeAdjustments(AttemptRecord released) {
        return released.getEarlierFiguresCount() == 0
                ? released
                : setFigures(released, released.getEarlierFigures(0))
                        .clearEarlierFigures()
                        .build();
    }

    /**
     * Returns the entries that change {@code credit} to {@code adjusted}, from the seq of both on. If a billing time differs, the first reverses
     * the credit in its period, so that the sums of every period are right.
     */
    public static List<LedgerEntry> createEntries(LedgerEntry credit, LedgerEntry adjusted) {
        if (adjusted.getBillingTimeS() != credit.getBillingTimeS()
                || Billing.getDownstreamBillingTimeS(adjusted) != Billing.getDownstreamBillingTimeS(credit)) {
            return List.of(
                    credit.toBuilder()
                            .setAmountMicros(-credit.getAmountMicros())
                            .setDownstreamMicros(-credit.getDownstreamMicros())
                            .clearDisruptedAttempt()
                            .build(),
                    adjusted.toBuilder()
                            .setSeq(credit.getSeq() + 1)
                            .clearDisruptedAttempt()
                            .build());
        }
        LedgerEntry difference = adjusted.toBuilder()
                .setAmountMicros(adjusted.getAmountMicros() - credit.getAmountMicros())
                .setDownstreamMicros(adjusted.getDownstreamMicros() - credit.getDownstreamMicros())
                .clearDisruptedAttempt()
                .build();
        return difference.getAmountMicros() == 0 && difference.getDownstreamMicros() == 0
                ? List.of()
                : List.of(difference);
    }
}
