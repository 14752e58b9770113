package io.bwbroker.core.origin.reroutes;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.OutageList;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.transactions.Transaction;
import io.bwbroker.core.origin.transactions.Transactions;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Reservation;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Records at the origin what a domain of the path reports about a reservation: an outage, its withdrawal, or a termination. */
public final class DisruptionRecorder {

    private final DomainState state;
    private final LeaderLog log;
    private final StoreReader reader;
    private final ClockGuard clockGuard;

    private final Feeds feeds;
    private final Transactions transactions;
    private final BooleanSupplier complete;
    private final Rerouter rerouter;
    private final TerminationRecorder terminations;
    private final OutageBudgets outageBudgets;

    public DisruptionRecorder(
            DomainState state,
            LeaderLog log,
            StoreReader reader,
            ClockGuard clockGuard,
            Feeds feeds,
            Transactions transactions,
            Rerouter rerouter,
            TerminationRecorder terminations,
            BooleanSupplier complete) {
        this.state = state;
        this.log = log;
        this.reader = reader;
        this.clockGuard = clockGuard;

        this.feeds = feeds;
        this.transactions = transactions;
        this.complete = complete;
        this.outageBudgets = new OutageBudgets(feeds, log);
        this.rerouter = rerouter;
        this.terminations = terminations;
    }

    /**
     * {@code onRecorded} runs once nothing remains to be done about the notice. If it does not, the notice must be repeated. It receives
     * {@code Signal.replaced_by}. {@code onDeferred} runs if the notice waits for a request, which may depend on another path.
     */
    public void recordDisruption(
            LocalAttempt local, Disruption disruption, Runnable onDeferred, Consumer<String> onRecorded) {
        ByteString key = StoreKeys.createReservationKey(
                local.attempt().getCustomer(), local.attempt().getRequestId());
        Consumer<String> answer =
                replacementId -> log.getOpenEntry().runWhenDurable(() -> onRecorded.accept(replacementId));
        reader.runWhenResident(key, () -> {
            Reservation reservation = log.findReservation(key);
            if (reservation == null) {
                // An incomplete origin may still recover the reservation.
                if (complete.getAsBoolean()) {
                    answer.accept("");
                }
            } else if (reservation.getPhase() != Reservation.Phase.UNDECIDED
                    && !reservation.getAttempt().equals(local.key())) {
                answer.accept("");
            } else if (Disruptions.isTermination(disruption)) {
                terminations.recordTermination(
                        local, reservation, Disruptions.boundStart(disruption, clockGuard.getPastEndS()), answer);
                if (isPending(local) || state.findUndecidedReplacement(reservation) != null) {
                    onDeferred.run();
                }
            } else if (reservation.getPhase() != Reservation.Phase.UNDECIDED
                    && reservation.getPhase() != Reservation.Phase.COMMITTING
                    && !shortensOutageOfReroute(key, reservation, disruption)
                    && recordOutage(reservation, disruption)) {
                answer.accept("");
            } else {
                Transaction.Member member = transactions.findMember(key);
                if (member != null) {
                    member.getTransaction().deferOutage(local.key(), disruption);
                }
                onDeferred.run();
            }
        });
    }

    /** The price limit of a reroute counts on the credit for the outage, so a withdrawal waits for its outcome. */
    private boolean shortensOutageOfReroute(ByteString key, Reservation reservation, Disruption outage) {
        ByteString changeKey = state.findUndecidedChange(key);
        Reservation change = changeKey == null ? null : state.findOpenReservation(changeKey);
        return change != null && change.getRequest().getReroute() && shortensOutage(reservation, outage);
    }

    private static boolean shortensOutage(Reservation reservation, Disruption outage) {
        return reservation.getDisruptionsList().stream()
                .anyMatch(known -> Disruptions.hasSameCause(known, outage) && outage.getEndS() < known.getEndS());
    }

    /** Returns whether the request of {@code local} has no outcome yet. */
    public boolean isPending(LocalAttempt local) {
        return state.findOpenReservation(StoreKeys.createReservationKey(
                        local.attempt().getCustomer(), local.attempt().getRequestId()))
                != null;
    }

    /** Runs {@code action} once the feeds are migrated, which may be at once. */
    public void runWhenMigrated(Runnable action) {
        if (feeds.isIndexed()) {
            action.run();
        } else {
            feeds.runAfterMigration(action);
        }
    }

    /** Returns false if the notice must be repeated. */
    private boolean recordOutage(Reservation reservation, Disruption outage) {
        OutageList known =
                new OutageList(reservation.getDisruptionsList(), reservation.getStartS(), reservation.getEndS());
        boolean isNew = !known.containsOutage(outage);
        if (reservation.getPhase() != Reservation.Phase.CONFIRMED) {
            // The owner keeps a withdrawn outage until the answer, and so can still add or end it in the RELEASE.
            return reservation.getPhase() != Reservation.Phase.RELEASING
                    || !(isNew || (Disruptions.acceptsWithdrawals(reservation) && shortensOutage(reservation, outage)));
        }
        List<Disruption> disruptions = known.applyNotice(outage, clockGuard.getPastEndS());
        if (disruptions == null || disruptions.equals(known.outages())) {
            return disruptions != null;
        }
        Reservation impaired = reservation.toBuilder()
                .clearDisruptions()
                .addAllDisruptions(disruptions)
                .build();
        if (!outageBudgets.reserveGrowth(reservation, impaired)) {
            return false;
        }
        log.append(feeds.createOutageRecord(impaired, outage, isNew));
        if (isNew) {
            rerouter.startReroute(feeds.getFeed(impaired));
        }
        return true;
    }
}
