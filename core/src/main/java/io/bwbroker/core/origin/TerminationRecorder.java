package io.bwbroker.core.origin;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import java.util.Objects;
import java.util.function.Consumer;

/** Applies a carrier's termination or write-off at the origin, which puts it in one order with the reservation's replacements. */
record TerminationRecorder(Coordinator coordinator) {
    /** {@code reservation} is undecided, or {@code local} is its attempt. {@code answer} is as in {@link DisruptionRecorder#recordDisruption}. */
    void recordTermination(
            LocalAttempt local, Reservation reservation, Disruption termination, Consumer<String> answer) {
        switch (reservation.getPhase()) {
            case UNDECIDED, COMMITTING -> writeOffTransaction(local, reservation, termination);
            case CONFIRMED -> {
                if (refuseReplacement(reservation, termination)) {
                    long nowS = coordinator.getEnvironment().getDomainTimeMs() / 1000;
                    Reservation terminated =
                            reservation.toBuilder().addDisruptions(termination).build();
                    coordinator
                            .startRelease(Release.begin(coordinator.getLog(), terminated, nowS)
                                    .build())
                            .addContinuation(() -> answerIfEnded(reservation, answer));
                }
            }
            default -> answerIfEnded(reservation, answer);
        }
    }

    /** A plain termination waits for the confirmation. Another domain's write-off of a hold arrives as that domain's vote. */
    private void writeOffTransaction(LocalAttempt local, Reservation reservation, Disruption termination) {
        coordinator.getResumer().resumeDecided(reservation);
        Transaction.Member member = coordinator.findMember(Reservations.createKey(reservation));
        boolean ends = reservation.getPhase() == Reservation.Phase.COMMITTING
                || (termination.getDomain().equals(local.getDomain())
                        && coordinator.getParticipant().findHold(local) != null);
        // A domain that had written off its upstream neighbour has kept the price of the time until then, and answers
        // COMMIT. A transaction must still end if its confirmation would release other reservations.
        boolean mayCommit = !releasesOthers(reservation)
                && !Disruptions.isDownstreamWriteOff(termination, local.attempt())
                && !termination.getUnconfirmed()
                && termination.getStartS() > reservation.getStartS();
        if (member != null && ends && Disruptions.isWriteOff(termination) && !mayCommit) {
            member.getTransaction().writeOff(member, termination);
        }
    }

    private boolean releasesOthers(Reservation member) {
        Group group = member.getGroupId().isEmpty()
                ? null
                : coordinator.getLog().findGroup(StoreKeys.createGroupKey(member.getCustomer(), member.getGroupId()));
        return group == null
                ? member.getRequest().hasReplaces()
                : group.getReleasedRequestIdsCount() > 0
                        || coordinator
                                .getFeeds()
                                .listReservations(group.getCustomer(), group.getRequestIdsList())
                                .stream()
                                .anyMatch(sibling -> sibling.getRequest().hasReplaces());
    }

    /** Refuses an undecided replacement of {@code reservation}. Returns false if one may be decided, and so comes first. */
    private boolean refuseReplacement(Reservation reservation, Disruption termination) {
        ByteString key = coordinator.getState().findUndecidedReplacement(reservation);
        Transaction.Member replacement = key == null ? null : coordinator.findMember(key);
        if (replacement == null) {
            return true;
        }
        boolean undecided = replacement.getTransaction().canBeRefused();
        if (undecided) {
            replacement
                    .getTransaction()
                    .refuseByOrigin(
                            replacement,
                            Refusal.Reason.POLICY,
                            "already_replaced",
                            termination.getDomain() + " terminated the reservation " + reservation.getRequestId()
                                    + " first");
        }
        return undecided;
    }

    private void answerIfEnded(Reservation earlier, Consumer<String> answer) {
        Reservation reservation = getCurrent(earlier);
        if (reservation.getPhase() == Reservation.Phase.RELEASED
                || !reservation.getReplacedBy().isEmpty()) {
            answer.accept(reservation.getReplacedBy());
        } else {
            coordinator.getResumer().resumeDecided(reservation);
        }
    }

    private Reservation getCurrent(Reservation earlier) {
        return Objects.requireNonNull(coordinator.getLog().findReservation(Reservations.createKey(earlier)));
    }
}
