package io.bwbroker.core.origin;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.List;

/**
 * Rule 8: settles an attempt that an earlier leader left undecided. That leader may have sent {@code COMMIT}, so the attempt
 * has no deadline, and is aborted only if no leader can have committed it.
 */
final class Recovery extends Operation {
    private final Coordinator coordinator;
    private final Reservation reservation;
    private final LocalAttempt local;
    private final long startMs;
    private long lastSendMs;

    Recovery(Coordinator coordinator, ByteString reservationKey, Reservation reservation, LocalAttempt local) {
        super(reservationKey);
        this.coordinator = coordinator;
        this.reservation = reservation;
        this.local = local;
        this.startMs = coordinator.getMonotonicMs();
        coordinator.registerAttempt(local, this);
    }

    void send() {
        lastSendMs = coordinator.getMonotonicMs();
        coordinator.getParticipant().sendFromOrigin(local, Signal.Type.RECOVER);
    }

    @Override
    void onSignal(Signal signal) {
        List<Offer> offers = signal.getOffersList();
        if (signal.getType() == Signal.Type.HELD && Offers.isWithinPriceLimit(reservation, offers)) {
            Attempt attempt = local.attempt();
            Reservation.Builder routed = reservation.toBuilder().clearPath().addAllPath(attempt.getLinksList());
            coordinator.decideAttempt(this, local, offers, Offers.addPrices(routed, attempt.getDomainsList(), offers));
        } else if (signal.getType() == Signal.Type.HELD || signal.getType() == Signal.Type.REFUSED) {
            coordinator.unregisterAttempt(local);
            coordinator.removeOperation(this);
            coordinator.getParticipant().sendFromOrigin(local, Signal.Type.ABORT);
            coordinator.restartSetup(reservationKey, reservation, this);
        }
    }

    @Override
    void checkProgress(long nowMs) {
        if (nowMs - lastSendMs >= coordinator.getResendIntervalMs(startMs, nowMs)) {
            send();
        }
    }
}
