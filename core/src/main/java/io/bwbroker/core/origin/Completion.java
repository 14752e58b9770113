package io.bwbroker.core.origin;

import com.google.protobuf.ByteString;
import io.bwbroker.core.BrokerEnvironment;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.ledger.Billing;
import io.bwbroker.core.state.LeaderContext;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Segment;
import io.bwbroker.proto.Signal;
import java.util.Objects;

/** Rule 6: repeats COMMIT or RELEASE until the whole path has acknowledged it, across failovers. */
final class Completion extends Operation {

    private final Coordinator coordinator;
    private final Reservation reservation;
    private final LocalAttempt local;
    private final boolean inherited;
    private final long startMs;
    private long lastSendMs;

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
        this.startMs = coordinator.getContext().getNowMs();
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
        lastSendMs = coordinator.getContext().getNowMs();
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
        coordinator.removeOperation(this);
        LeaderContext context = coordinator.getContext();
        if (committing) {
            context.log().append(LogRecord.newBuilder().setCompleteReservation(reservationKey));
            BrokerEnvironment environment = context.environment();
            if (environment.isDebugLogEnabled()) {
                environment.logEvent(
                        "confirmed",
                        local.getReservationId(),
                        "across " + local.attempt().getDomainsList());
            }
            // Every domain has durably committed, so the answer need not wait for this record.
            notifyListeners(reservation.toBuilder()
                    .setPhase(Reservation.Phase.CONFIRMED)
                    .build());
        } else {
            Reservation released = addCredits(
                            Objects.requireNonNull(context.state().findOpenReservation(reservationKey)),
                            Objects.requireNonNull(context.log().findSegment(local.key())))
                    .setPhase(Reservation.Phase.RELEASED)
                    .build();
            context.log()
                    .append(LogRecord.newBuilder().setReservation(released))
                    .afterCommit(() -> notifyListeners(released));
        }
    }

    /** Sets each hop's credit from the release times in the origin's {@code segment}. */
    static Reservation.Builder addCredits(Reservation reservation, Segment segment) {
        Reservation.Builder credited = reservation.toBuilder();
        long[] refundsMicros = Billing.computeRefundsMicros(segment);
        for (int i = 0; i < refundsMicros.length; i++) {
            credited.getHopsBuilder(i).setCreditMicros(refundsMicros[i]);
        }
        return credited;
    }

    @Override
    void checkProgress(long nowMs) {

        if (nowMs - lastSendMs >= coordinator.getResendIntervalMs(startMs, nowMs)) {
            send();
        }
    }
}
