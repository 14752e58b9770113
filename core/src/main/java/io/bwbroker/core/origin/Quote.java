package io.bwbroker.core.origin;

import com.google.protobuf.ByteString;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Reservation;
import java.util.List;

/** Finds the route and the price that a request would get now. It holds and records nothing. */
final class Quote extends Negotiation {
    Quote(Coordinator coordinator, ByteString key, Reservation reservation, RouteSearch search) {
        super(coordinator, key, reservation, search);
    }

    @Override
    void tryRoute(boolean wasUnreachable) {
        sendQuote();
    }

    @Override
    void onRouteAvailable(List<Offer> offers) {
        finish(createPricedOutcome(offers).setPhase(Reservation.Phase.CONFIRMED).build());
    }

    @Override
    boolean acceptsUnrecordedRefusal() {
        return true;
    }

    @Override
    void finishRefused(Reservation refused, boolean byOrigin) {
        finish(refused);
    }

    private void finish(Reservation result) {
        coordinator.removeOperation(this);
        context.log().getOpenEntry().afterCommit(() -> notifyListeners(result));
    }
}
