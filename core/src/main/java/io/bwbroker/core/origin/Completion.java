package io.bwbroker.core.origin;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Segment;
import io.bwbroker.proto.Signal;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Rule 6: repeats COMMIT or RELEASE until the whole path has acknowledged it, across failovers. */
final class Completion extends Operation {

    private final Coordinator coordinator;
    private final Reservation reservation;
    private final LocalAttempt local;
    private final boolean inherited;
    private final long startMs;
    private long lastSendMs;
    private boolean acknowledged;

    /** {@code inherited} means that an earlier leader began it, and may have told the client that it is complete. */
    Completion(
            Coordinator coordinator,
            ByteString reservationKey,
            Reservation reservation,
            LocalAttempt local,
            boolean inherited) {
        super(reservationKey);
        this.coordinator = coordinator;
        this.reservation = reservation;
        this.local = local;
        this.inherited = inherited;
        this.startMs = coordinator.getMonotonicMs();
        this.lastSendMs = startMs;
        coordinator.registerAttempt(local, this);
    }

    /** Returns whether the reservation must not be reported as pending. */
    boolean mayBeConfirmed() {
        return inherited && reservation.getPhase() == Reservation.Phase.COMMITTING;
    }

    String getCustomer() {
        return reservation.getCustomer();
    }

    void send() {
        lastSendMs = coordinator.getMonotonicMs();
        if (reservation.getPhase() == Reservation.Phase.COMMITTING) {
            coordinator.getParticipant().resendCommit(local);
        } else {
            coordinator
                    .getParticipant()
                    .release(local, coordinator.getRelations().createRecord(reservation));
        }
    }

    @Override
    void onSignal(Signal signal) {
        boolean committing = reservation.getPhase() == Reservation.Phase.COMMITTING;
        if (signal.getType() != (committing ? Signal.Type.COMMITTED : Signal.Type.RELEASED)) {
            return;
        }
        coordinator.unregisterAttempt(local);
        acknowledged = true;
        if (committing) {
            confirmAfterReplacedRelease();
        } else {
            finishRelease();
        }
    }

    /** A replacement stays pending until the old reservation is released. That begins only now, when every shared domain has credited it. */
    private void confirmAfterReplacedRelease() {

        ByteString oldKey = reservation.getRequest().hasReplaces()
                ? StoreKeys.createReservationKey(
                        getCustomer(), reservation.getRequest().getReplaces())
                : null;
        Reservation old = oldKey == null ? null : coordinator.getLog().findReservation(oldKey);
        if (oldKey == null || old == null) {
            confirmReservation();
        } else if (old.getPhase() == Reservation.Phase.RELEASED) {
            coordinator.getLog().runWhenAllDurable(this::confirmReservation);
        } else {
            Operation release = coordinator.findOperation(oldKey);
            if (release == null) {
                // Only a restore can leave the old reservation confirmed.
                release = coordinator.startCompletion(
                        oldKey,
                        old.getPhase() != Reservation.Phase.CONFIRMED
                                ? old
                                : beginRelease(
                                                coordinator.getLog(),
                                                old,
                                                coordinator.getEnvironment().getDomainTimeMs() / 1000)
                                        .setReplacedBy(reservation.getRequestId())
                                        .build(),
                        false);
            }
            release.addContinuation(this::confirmAfterReplacedRelease);
        }
    }

    private void confirmReservation() {

        Reservation confirmed = getOpenReservation().toBuilder()
                .setPhase(Reservation.Phase.CONFIRMED)
                .build();
        coordinator.removeOperation(this);
        coordinator.getLog().append(LogRecord.newBuilder().setCompleteReservation(reservationKey));
        if (coordinator.getEnvironment().isDebugLogEnabled()) {
            coordinator
                    .getEnvironment()
                    .logEvent(
                            "confirmed",
                            local.getReservationId(),
                            "across " + local.attempt().getDomainsList());
        }
        // Every domain has durably committed, so the answer need not wait for this record.
        notifyListeners(confirmed);
    }

    private void finishRelease() {
        LeaderLog log = coordinator.getLog();
        coordinator.removeOperation(this);
        Reservation released = addCredits(getOpenReservation(), Objects.requireNonNull(log.findSegment(local.key())))
                .setPhase(Reservation.Phase.RELEASED)
                .build();
        log.append(LogRecord.newBuilder().setReservation(released)).runWhenDurable(() -> notifyListeners(released));
    }

    /** Its lists of extensions and backups may have changed since this operation began. */
    private Reservation getOpenReservation() {
        return Objects.requireNonNull(coordinator.getState().findOpenReservation(reservationKey));
    }

    /** Returns {@code confirmed} as {@code RELEASING}, with the credits that follow if every domain takes {@code releasedAtS}. */
    static Reservation.Builder beginRelease(LeaderLog log, Reservation confirmed, long releasedAtS) {
        Segment segment = Objects.requireNonNull(log.findSegment(confirmed.getAttempt()));
        List<Offer> offers = Lists.newArrayList(
                Iterables.concat(List.of(segment.getHold().getOffer()), segment.getDownstreamOffersList()));
        Segment released = segment.toBuilder()
                .setReleasedAtS(releasedAtS)
                .addAllDisruptions(confirmed.getDisruptionsList())
                .build();
        return addCredits(confirmed, Billing.addDisruptionCredits(released, offers, releasedAtS))
                .setPhase(Reservation.Phase.RELEASING)
                .setReleasedAtS(releasedAtS);
    }

    /** Sets each hop's credit from the release times in the origin's {@code segment}. */
    static Reservation.Builder addCredits(Reservation reservation, Segment segment) {
        Reservation.Builder credited = reservation.toBuilder();
        Set<Disruption> disruptions = new LinkedHashSet<>(segment.getDisruptionsList());
        if (disruptions.size() > reservation.getDisruptionsCount()) {
            // A recovery has returned them with the release.
            credited.clearDisruptions().addAllDisruptions(disruptions);
        }
        long[] refundsMicros = Billing.computeRefundsMicros(segment);
        for (int i = 0; i < refundsMicros.length; i++) {
            credited.getHopsBuilder(i).setCreditMicros(refundsMicros[i]);
        }
        return credited;
    }

    @Override
    void checkProgress(long nowMs) {

        if (!acknowledged && nowMs - lastSendMs >= coordinator.getResendIntervalMs(startMs, nowMs)) {
            send();
        }
    }
}
