package io.bwbroker.core.origin.feeds;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Reservation;
import java.util.List;
import java.util.Objects;

/** Computes the credits that the origin shows for a reservation whose release begins or ends. */
public final class ReleaseCredits {
    private ReleaseCredits() {}

    /** Returns {@code confirmed} as {@code RELEASING}, with the credits that follow if every domain takes {@code releasedAtS}. */
    public static Reservation.Builder begin(LeaderLog log, Reservation confirmed, long releasedAtS) {
        return createReleasing(
                confirmed, Objects.requireNonNull(log.findAttemptRecord(confirmed.getAttempt())), releasedAtS);
    }

    /** As {@link #begin}, for a call that may have waited for the change that has bought {@code confirmed}. */
    public static Reservation.Builder beginAfterWait(LeaderLog log, Reservation confirmed, long calledAtS, long nowS) {
        return begin(log, confirmed, Math.max(calledAtS, Math.min(confirmed.getArrivalMs() / 1000, nowS)));
    }

    /** Returns {@code old} as {@code RELEASING}, also with what each domain of both paths credits for {@code replacement}. */
    public static Reservation.Builder beginReplacement(LeaderLog log, Reservation old, Reservation replacement) {
        // Null while a recovery adopts the replacement.
        AttemptRecord newRecord = log.findAttemptRecord(replacement.getAttempt());
        return beginReplacement(log, old, replacement, newRecord == null ? List.of() : listOffers(newRecord));
    }

    /** {@code newOffers} are those of {@code replacement}, or empty if they are unknown. */
    public static Reservation.Builder beginReplacement(
            LeaderLog log, Reservation old, Reservation replacement, List<Offer> newOffers) {
        long releasedAtS = replacement.getArrivalMs() / 1000;
        AttemptRecord oldRecord = Objects.requireNonNull(log.findAttemptRecord(old.getAttempt()));
        AttemptRecord.Builder credited = oldRecord.toBuilder();
        if (!newOffers.isEmpty()) {
            List<String> newDomains = Lists.transform(replacement.getHopsList(), Hop::getDomain);
            List<Offer> oldOffers = listOffers(oldRecord);
            credited.clearExtraCreditsMicros();
            for (int oldIndex = 0; oldIndex < oldOffers.size(); oldIndex++) {
                int newIndex = newDomains.indexOf(old.getHops(oldIndex).getDomain());
                Hold oldHold = oldRecord.getHold().toBuilder()
                        .setOffer(oldOffers.get(oldIndex))
                        .build();
                credited.addExtraCreditsMicros(
                        newIndex < 0
                                ? 0
                                : Billing.computeReplacement(
                                                oldHold, newOffers.get(newIndex), replacement.getEndS(), releasedAtS)
                                        .getCreditMicros());
            }
        }
        return createReleasing(old, credited.build(), releasedAtS).setReplacedBy(replacement.getRequestId());
    }

    private static List<Offer> listOffers(AttemptRecord attemptRecord) {
        return Lists.newArrayList(
                Iterables.concat(List.of(attemptRecord.getHold().getOffer()), attemptRecord.getDownstreamOffersList()));
    }

    private static Reservation.Builder createReleasing(
            Reservation confirmed, AttemptRecord attemptRecord, long releasedAtS) {
        AttemptRecord released = attemptRecord.toBuilder()
                .setReleasedAtS(releasedAtS)
                .addAllDisruptions(confirmed.getDisruptionsList())
                .build();
        return addCredits(confirmed, Billing.addDisruptionCredits(released, listOffers(attemptRecord), releasedAtS))
                .setPhase(Reservation.Phase.RELEASING)
                .setReleasedAtS(releasedAtS);
    }

    /** Sets each hop's credit from the release times in the origin's {@code attemptRecord}. */
    public static Reservation.Builder addCredits(Reservation reservation, AttemptRecord attemptRecord) {
        Reservation.Builder credited = reservation.toBuilder();
        // RELEASED or a recovery may have brought further ones. A write-off after the end has only answered the
        // release.
        List<Disruption> reported = attemptRecord.getDisruptionsList().stream()
                .filter(known -> !Disruptions.isWriteOffAfter(known, reservation.getEndS()))
                .toList();
        credited.clearDisruptions()
                .addAllDisruptions(Disruptions.applyWithdrawals(
                        Disruptions.merge(reservation.getDisruptionsList(), reported), reported));
        long[] refundsMicros = Billing.computeRefundsMicros(attemptRecord);
        List<Long> timesS = Billing.listReleaseTimesS(attemptRecord);
        for (int i = 0; i < refundsMicros.length; i++) {
            Hop.Builder hop = credited.getHopsBuilder(i);
            hop.setCreditMicros(refundsMicros[i])
                    .setCreditPresumed(attemptRecord.hasPresumerIndex() && i > attemptRecord.getPresumerIndex())
                    .clearReleasedAtS();
            if (timesS.get(i) != attemptRecord.getReleasedAtS()) {
                hop.setReleasedAtS(timesS.get(i));
            }
        }
        return credited;
    }
}
