package io.bwbroker.core.origin;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.proto.Alternatives;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the route and the price that a request would get now. It holds and records nothing. */
final class Quote extends Negotiation {
    private static final AttemptContext WITH_ALTERNATIVES =
            AttemptContext.newBuilder().setWantsAlternatives(true).build();

    private final List<Alternatives> linkAlternatives = new ArrayList<>();
    private @Nullable QuotedLoads siblingLoads;

    Quote(Coordinator coordinator, Reservation reservation, RouteSearch search, RequestQueue.Permit permit) {
        super(coordinator, reservation, search, permit, new Deadline(coordinator));
    }

    /** Returns the alternatives of each link that has refused, if the request asks for them. */
    List<Alternatives> getLinkAlternatives() {
        return linkAlternatives;
    }

    void setSiblingLoads(QuotedLoads loads) {
        siblingLoads = loads;
    }

    @Override
    LocalAttempt addReplacedAttempts(LocalAttempt local) {
        return siblingLoads == null ? local : siblingLoads.addToAttempt(local);
    }

    @Override
    AttemptContext getAttemptContext() {
        return reservation.getRequest().getAlternatives() ? WITH_ALTERNATIVES : super.getAttemptContext();
    }

    @Override
    void observeRefusal(Refusal refusal) {
        if (refusal.hasAlternatives()) {
            linkAlternatives.add(refusal.getAlternatives());
        }
    }

    @Override
    void tryRoute(boolean wasUnreachable) {
        sendQuote();
    }

    @Override
    void onRouteAvailable(OpenSignal answered, List<Offer> offers) {
        recordRoundTrip(answered);
        Reservation.Builder quote = createPricedOutcome(offers).setPhase(Reservation.Phase.CONFIRMED);
        for (int i = 0; i < offers.size(); i++) {
            quote.getHopsBuilder(i).setOffer(offers.get(i));
        }
        Reservation old = coordinator.getFeeds().findReplaced(reservation);
        if (old != null) {
            quote.setReplacedCreditMicros(Reservations.sumCreditsMicros(
                    Release.beginReplacement(coordinator.getLog(), old, quote.build(), offers)));
        }
        finishQuote(quote.build());
    }

    /** A quote cannot stay pending, so it must end before its call does. */
    @Override
    boolean hasExpired(long nowMs) {
        return deadline.getAgeMs(nowMs) >= Limits.DEADLINE_MS;
    }

    @Override
    boolean acceptsUnrecordedRefusal() {
        return true;
    }

    @Override
    void finishRefused(Reservation refused, boolean byOrigin) {
        finishQuote(refused);
    }

    private void finishQuote(Reservation result) {
        coordinator.removeNegotiation(this);
        coordinator.getLog().getOpenEntry().runWhenDurable(() -> notifyListeners(result));
    }
}
