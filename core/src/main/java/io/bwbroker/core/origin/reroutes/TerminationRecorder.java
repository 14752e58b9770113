package io.bwbroker.core.origin.reroutes;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.ReleaseCredits;
import io.bwbroker.core.origin.releases.Releases;
import io.bwbroker.core.origin.transactions.Resumer;
import io.bwbroker.core.origin.transactions.Transaction;
import io.bwbroker.core.origin.transactions.Transactions;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import java.util.Objects;
import java.util.function.Consumer;

/** Applies a carrier's termination or write-off at the origin, which puts it in one order with the reservation's replacements. */
public record TerminationRecorder(
        DomainState state,
        LeaderLog log,
        BrokerEnvironment environment,
        Participant participant,
        Feeds feeds,
        Releases releases,
        Transactions transactions,
        Resumer resumer) {
    /** {@code reservation} is undecided, or {@code local} is its attempt. {@code answer} is as in {@link DisruptionRecorder#recordDisruption}. */
    void recordTermination(
            LocalAttempt local, Reservation reservation, Disruption termination, Consumer<String> answer) {
        switch (reservation.getPhase()) {
            case UNDECIDED, COMMITTING -> writeOffTransaction(local, reservation, termination);
            case CONFIRMED -> {
                if (refuseReplacement(reservation, termination)) {
                    long nowS = environment.getDomainTimeMs() / 1000;
                    Reservation terminated =
                            reservation.toBuilder().addDisruptions(termination).build();
                    releases.startRelease(
                                    ReleaseCredits.begin(log, terminated, nowS).build())
                            .addContinuation(() -> answerIfEnded(reservation, answer));
                }
            }
            default -> answerIfEnded(reservation, answer);
        }
    }

    /** A plain termination waits for the confirmation. Another domain's write-off of a hold arrives as that domain's vote. */
    private void writeOffTransaction(LocalAttempt local, Reservation reservation, Disruption termination) {
        resumer.resumeDecided(reservation);
        Transaction.Member member = transactions.findMember(Reservations.createKey(reservation));
        boolean ends = reservation.getPhase() == Reservation.Phase.COMMITTING
                || (termination.getDomain().equals(local.getDomain()) && participant.findHold(local) != null);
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
                : log.findGroup(StoreKeys.createGroupKey(member.getCustomer(), member.getGroupId()));
        return group == null
                ? member.getRequest().hasReplaces()
                : group.getReleasedRequestIdsCount() > 0
                        || feeds.listReservations(group.getCustomer(), group.getRequestIdsList()).stream()
                                .anyMatch(sibling -> sibling.getRequest().hasReplaces());
    }

    /** Refuses an undecided replacement of {@code reservation}. Returns false if one may be decided, and so comes first. */
    private boolean refuseReplacement(Reservation reservation, Disruption termination) {
        ByteString key = state.findUndecidedReplacement(reservation);
        Transaction.Member replacement = key == null ? null : transactions.findMember(key);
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
            resumer.resumeDecided(reservation);
        }
    }

    private Reservation getCurrent(Reservation earlier) {
        return Objects.requireNonNull(log.findReservation(Reservations.createKey(earlier)));
    }
}
