package io.bwbroker.core.origin;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import org.jspecify.annotations.Nullable;

/** Finds the route and the price that a request would get now. It holds and records nothing. */
final class Quote extends Negotiation {
    private @Nullable LocalAttempt attempt;
    private long lastSendMs;

    Quote(Coordinator coordinator, ByteString key, Reservation reservation, RouteSearch search) {
        super(coordinator, key, reservation, search);
    }

    @Override
    void tryRoute(boolean doubtful) {
        attempt = createAttempt();
        send(attempt);
    }

    @Override
    void abandonRoute() {
        if (attempt != null) {
            coordinator.unregisterAttempt(attempt);
            attempt = null;
        }
    }

    @Override
    void resendIfSilent(long nowMs) {
        if (attempt != null && nowMs - lastSendMs >= coordinator.getResendIntervalMs(getStartMs(), nowMs)) {
            send(attempt);
        }
    }

    @Override
    void onSignal(Signal signal) {
        switch (signal.getType()) {
            case CLEAR -> {
                Reservation.Builder accepted = acceptOffers(signal.getOffersList());
                if (accepted != null) {
                    abandonRoute();
                    finish(accepted.setPhase(Reservation.Phase.CONFIRMED).build());
                }
            }
            case BLOCKED -> onRefusal(signal.getRefusal(), true);
            case UNREACHABLE -> onUnreachable(signal.getRefusal());
            default -> {}
        }
    }

    @Override
    void finishRefused(Reservation refused, boolean byOrigin) {
        finish(refused);
    }

    private void finish(Reservation result) {
        coordinator.removeOperation(this);
        context.log().getOpenEntry().afterCommit(() -> notifyListeners(result));
    }

    private void send(LocalAttempt local) {
        lastSendMs = context.getNowMs();
        coordinator.getParticipant().sendFromOrigin(local, Signal.Type.QUOTE);
    }
}
