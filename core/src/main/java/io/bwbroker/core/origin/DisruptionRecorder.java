package io.bwbroker.core.origin;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Records at the origin what a domain of the path reports about a reservation: an outage, its withdrawal, or a termination. */
public final class DisruptionRecorder {
    /** Every domain credits the time of an outage, so one carrier may not date it back further than this. */
    private static final long MAX_BACKDATING_S = 86_400;

    private final DomainState state;
    private final LeaderLog log;
    private final StoreReader reader;
    private final ClockGuard clockGuard;

    private final Coordinator coordinator;
    private final BooleanSupplier complete;
    private final Rerouter rerouter;

    /** Nothing is rerouted while {@code operating} is false. */
    public DisruptionRecorder(
            DomainState state,
            LeaderLog log,
            StoreReader reader,
            ClockGuard clockGuard,
            Coordinator coordinator,
            BooleanSupplier operating,
            BooleanSupplier complete) {
        this.state = state;
        this.log = log;
        this.reader = reader;
        this.clockGuard = clockGuard;

        this.coordinator = coordinator;
        this.complete = complete;
        this.rerouter = new Rerouter(reader, clockGuard, coordinator, operating);
    }

    /**
     * {@code onRecorded} runs once nothing remains to be done about the notice. If it does not, the notice must be repeated. It receives
     * {@code Signal.replaced_by}.
     */
    public void recordDisruption(LocalAttempt local, Disruption disruption, Consumer<String> onRecorded) {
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
                new TerminationRecorder(coordinator)
                        .recordTermination(local, reservation, boundStart(disruption), answer);
            } else if (reservation.getPhase() != Reservation.Phase.UNDECIDED
                    && reservation.getPhase() != Reservation.Phase.COMMITTING
                    && !shortensOutageOfReroute(key, reservation, disruption)) {
                recordOutage(reservation, disruption);
                answer.accept("");
            }
        });
    }

    /** The price limit of a reroute counts on the credit for the outage, so a withdrawal waits for its outcome. */
    private boolean shortensOutageOfReroute(ByteString key, Reservation reservation, Disruption outage) {
        ByteString changeKey = state.findUndecidedChange(key);
        Reservation change = changeKey == null ? null : state.findOpenReservation(changeKey);
        return change != null
                && change.getRequest().getReroute()
                && reservation.getDisruptionsList().stream()
                        .anyMatch(known -> isSameOutage(known, outage) && outage.getEndS() < known.getEndS());
    }

    private static boolean isSameOutage(Disruption a, Disruption b) {
        return a.getDomain().equals(b.getDomain()) && a.getSerial() == b.getSerial();
    }

    private void recordOutage(Reservation reservation, Disruption outage) {
        List<Disruption> disruptions = new ArrayList<>(reservation.getDisruptionsList());
        int index = Iterables.indexOf(disruptions, known -> isSameOutage(known, outage));
        // An outage only ever shrinks, so the order of its notices does not matter.
        boolean changed = index < 0
                ? Disruptions.overlaps(outage, reservation.getStartS(), reservation.getEndS())
                : outage.getEndS() < disruptions.get(index).getEndS();
        if (!changed || reservation.getPhase() != Reservation.Phase.CONFIRMED) {
            return;
        }

        if (index >= 0) {
            disruptions.set(
                    index,
                    disruptions.get(index).toBuilder().setEndS(outage.getEndS()).build());
        } else {
            disruptions.removeIf(known -> !Disruptions.overlaps(known, reservation.getStartS(), reservation.getEndS()));
            disruptions.add(
                    disruptions.size() < Disruptions.MAX_COUNT - 1
                            ? boundStart(outage)
                            : createHull(boundStart(outage), disruptions.removeLast()));
        }
        Reservation impaired = reservation.toBuilder()
                .clearDisruptions()
                .addAllDisruptions(disruptions)
                .build();
        Feeds feeds = coordinator.getFeeds();
        log.append(feeds.createOutageRecord(impaired, outage, index < 0));
        if (index < 0) {
            rerouter.startReroute(feeds.getFeed(impaired));
        }
    }

    private Disruption boundStart(Disruption disruption) {
        return disruption.toBuilder()
                .setStartS(Math.max(disruption.getStartS(), clockGuard.getPastEndS() - MAX_BACKDATING_S))
                .build();
    }

    /** Errs in the customer's favour. */
    private static Disruption createHull(Disruption later, Disruption earlier) {
        return later.toBuilder()
                .setStartS(Math.min(later.getStartS(), earlier.getStartS()))
                .setEndS(Math.max(later.getEndS(), earlier.getEndS()))
                .build();
    }
}
