package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.ledger.Adjustments;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.CreditFigures;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Signal;
import java.util.List;
import java.util.function.Consumer;

/**
 * Brings the ledgers of a path to the credits that one of its domains has presumed. Each later domain adopts them, as its credit or by an
 * adjustment, and then owes them to the next one. The presumption nearest to the origin prevails, because the customer has been shown that.
 *
 * @param listener receives each attempt whose figures the downstream neighbour is now owed
 */
record PresumedCredits(ReleaseRecorder recorder, FeatureLevels featureLevels, Consumer<LocalAttempt> listener) {
    private static final int FEATURE_LEVEL = 1;

    /** A record of format version 4, or a recovered one, may have only the status. */
    static int getPresumerIndex(LocalAttempt local, AttemptRecord credited) {
        return credited.hasPresumerIndex() ? credited.getPresumerIndex() : local.index();
    }

    /** Writes the credit of {@code pending} with the downstream credits that the offers imply. */
    AttemptRecord presumeCredits(LocalAttempt local, AttemptRecord pending) {
        AttemptRecord presumed = ReleaseStatuses.presumeCredit(pending)
                .setPresumerIndex(local.index())
                .build();
        return notifyIfPresumed(local, recorder.appendCredit(local, presumed, createImpliedAnswer(pending)));
    }

    /** Returns the {@code RELEASED} of downstream domains that credit from the time and the disruptions of {@code pending}. */
    static Signal createImpliedAnswer(AttemptRecord pending) {
        AttemptRecord downstream = Billing.addDisruptionCredits(
                pending.toBuilder().clearExtraCreditsMicros().build(),
                pending.getDownstreamOffersList(),
                pending.getReleasedAtS());
        return Signal.newBuilder()
                .addAllExtraCreditsMicros(downstream.getExtraCreditsMicrosList())
                .build();
    }

    /** Writes the credit of {@code pending} by {@code answer}. If that keeps anything of an attempt that was never confirmed, it is overruled. */
    AttemptRecord acceptAnswer(LocalAttempt local, AttemptRecord pending, Signal answer) {
        if ((pending.getRefundsTotal() || pending.getDisruptionsList().stream().anyMatch(Disruption::getUnconfirmed))
                && featureLevels.hasLevel(local.getDownstreamDomain(), FEATURE_LEVEL)) {
            AttemptRecord answered = ReleaseRecorder.addAnswer(pending, answer);
            CreditFigures fullRefund = Adjustments.createFullRefund(answered);
            if (Adjustments.changesCredits(answered, fullRefund)) {
                AttemptRecord overruled = recorder.addReceipts(local, pending, answer.getReceiptsList())
                        .build();
                return writeFigures(local, overruled, fullRefund, local.index());
            }
        }
        AttemptRecord.Builder settled = ReleaseStatuses.settleCredit(pending);
        if (answer.hasPresumerIndex()) {
            // A downstream domain cannot make this one reject the presumption of an upstream one.
            settled.setPresumerIndex(Math.max(answer.getPresumerIndex(), local.index()));
        }
        return recorder.appendCredit(local, settled.build(), answer);
    }

    /** Returns whether {@code answer} ends the repetition of the figures in {@code presumed}. It may be that to an earlier {@code RELEASE}. */
    boolean isAcknowledged(LocalAttempt local, AttemptRecord presumed, Signal answer) {
        boolean hasCommit = answer.getReleaseTimesSCount() > 0;
        return !hasCommit
                || !featureLevels.hasLevel(local.getDownstreamDomain(), FEATURE_LEVEL)
                || (answer.hasPresumerIndex() && answer.getPresumerIndex() <= getPresumerIndex(local, presumed));
    }

    /** Adopts the figures in {@code release}, and returns the credited record. */
    AttemptRecord adoptFigures(LocalAttempt local, AttemptRecord released, Signal release) {
        CreditFigures figures = CreditFigures.newBuilder()
                .addAllReleaseTimesS(release.getReleaseTimesSList())
                .addAllExtraCreditsMicros(release.getExtraCreditsMicrosList())
                .build();
        if (ReleaseStatuses.isCredited(released)) {
            return adjustCredit(local, released, figures, release.getPresumerIndex());
        }
        return writeFigures(local, markClaim(released, figures), figures, release.getPresumerIndex());
    }

    /** The upstream neighbour has no charge for {@code credited}, so nothing may stay charged from here on. */
    AttemptRecord adoptAbort(LocalAttempt local, AttemptRecord credited) {
        CreditFigures fullRefund = Adjustments.createFullRefund(credited);
        return featureLevels.hasLevel(local.getUpstreamDomain(), FEATURE_LEVEL)
                        && Adjustments.changesCredits(credited, fullRefund)
                ? adjustCredit(
                        local, credited, fullRefund, Math.min(local.index() - 1, getPresumerIndex(local, credited)))
                : credited;
    }

    /** Appends the adjustments of {@code deposited} that {@code credited} lacks. */
    void recoverAdjustments(LocalAttempt local, AttemptRecord credited, AttemptRecord deposited) {
        List<CreditFigures> versions = Adjustments.listFigures(deposited);
        AttemptRecord stored = credited;
        for (int i = credited.getEarlierFiguresCount() + 1; i < versions.size(); i++) {
            stored = adjustCredit(local, stored, versions.get(i), deposited.getPresumerIndex());
        }
    }

    private AttemptRecord writeFigures(
            LocalAttempt local, AttemptRecord pending, CreditFigures figures, int presumerIndex) {
        AttemptRecord adopted = Adjustments.setFigures(pending, figures)
                .setPresumerIndex(presumerIndex)
                .build();
        AttemptRecord.Builder credited =
                local.isLast() ? ReleaseStatuses.settleCredit(adopted) : ReleaseStatuses.presumeCredit(adopted);
        return notifyIfPresumed(local, recorder.appendCredit(local, credited.build(), Signal.getDefaultInstance()));
    }

    private AttemptRecord adjustCredit(
            LocalAttempt local, AttemptRecord credited, CreditFigures figures, int presumerIndex) {
        int previousIndex = getPresumerIndex(local, credited);
        if (presumerIndex > previousIndex) {
            return credited;
        }
        if (!Adjustments.changesCredits(credited, figures)
                || credited.getEarlierFiguresCount() >= Adjustments.MAX_COUNT) {
            // The answer acknowledges by the index.
            return recorder.storeIfChanged(
                    credited,
                    credited.toBuilder().setPresumerIndex(presumerIndex).build());
        }
        AttemptRecord adjusted = Adjustments.setFigures(credited, figures)
                .addEarlierFigures(Adjustments.getFigures(credited))
                .setPresumerIndex(presumerIndex)
                .setClaimedTakeoverS(figures.getReleaseTimesS(0))
                .build();
        if (!local.isLast()) {
            adjusted = ReleaseStatuses.renewPresumption(adjusted).build();
        }
        recorder.appendAdjustment(local, credited, adjusted);
        return notifyIfPresumed(local, adjusted);
    }

    /** Returns {@code pending} with a mark for the reconciliation, if {@code figures} differ from what this domain would credit by itself. */
    private static AttemptRecord markClaim(AttemptRecord pending, CreditFigures figures) {
        AttemptRecord adopted = Adjustments.setFigures(pending, figures).build();
        boolean isOwnCredit = adopted.getReleasedAtS() == pending.getReleasedAtS()
                && Billing.computeRefundsMicros(adopted)[0] == Billing.computeRefundsMicros(pending)[0];
        return isOwnCredit
                ? pending
                : pending.toBuilder()
                        .setClaimedTakeoverS(adopted.getReleasedAtS())
                        .build();
    }

    private AttemptRecord notifyIfPresumed(LocalAttempt local, AttemptRecord credited) {
        if (ReleaseStatuses.isPresumed(credited)) {
            listener.accept(local);
        }
        return credited;
    }
}
