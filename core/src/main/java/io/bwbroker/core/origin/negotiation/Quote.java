package io.bwbroker.core.origin.negotiation;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.origin.attempts.OpenSignal;
import io.bwbroker.core.origin.feeds.ReleaseCredits;
import io.bwbroker.core.origin.flow.RequestQueue;
import io.bwbroker.core.origin.routing.RouteSearch;
import io.bwbroker.proto.Alternatives;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the route and the price that a request would get now. It holds and records nothing. */
public final class Quote extends Negotiation {
    /** Stands for the request ID of a quote, which has none. */
    public static final String REQUEST_ID = "quote";

    private static final AttemptContext WITH_ALTERNATIVES =
            AttemptContext.newBuilder().setWantsAlternatives(true).build();

    private final List<Alternatives> linkAlternatives = new ArrayList<>();
    private @Nullable QuotedLoads siblingLoads;

    public Quote(Negotiations negotiations, Reservation reservation, RouteSearch search, RequestQueue.Permit permit) {
        super(negotiations, reservation, search, permit, negotiations.createQuoteDeadline(), /* exact= */ true);
    }

    /** Returns the alternatives of each link that has refused, if the request asks for them. */
    List<Alternatives> getLinkAlternatives() {
        return linkAlternatives;
    }

    void setSiblingLoads(QuotedLoads loads) {
        siblingLoads = loads;
    }

    @Override
    protected LocalAttempt addReplacedAttempts(LocalAttempt local) {
        return siblingLoads == null ? local : siblingLoads.addToAttempt(local);
    }

    @Override
    protected AttemptContext getAttemptContext() {
        return reservation.getRequest().getAlternatives() ? WITH_ALTERNATIVES : super.getAttemptContext();
    }

    @Override
    protected void observeRefusal(Refusal refusal) {
        if (refusal.hasAlternatives()) {
            linkAlternatives.add(refusal.getAlternatives());
        }
    }

    @Override
    protected void tryRoute(boolean wasUnreachable) {
        sendQuote();
    }

    @Override
    protected void onRouteAvailable(OpenSignal answered, List<Offer> offers) {
        recordRoundTrip(answered);
        recordChoice();
        Reservation.Builder quote = createPricedOutcome(offers).setPhase(Reservation.Phase.CONFIRMED);
        for (int i = 0; i < offers.size(); i++) {
            quote.getHopsBuilder(i).setOffer(offers.get(i));
        }
        Reservation old = negotiations.feeds.findReplaced(reservation);
        if (old != null) {
            quote.setReplacedCreditMicros(Reservations.sumCreditsMicros(
                    ReleaseCredits.beginReplacement(negotiations.log, old, quote.build(), offers)));
        }
        finishQuote(quote.build());
    }

    /** A quote cannot stay pending, so it ends before its call does. On a slow path it does not, and the call is shed. */
    @Override
    protected boolean hasExpired(long nowMs) {
        return deadline.hasReachedMaxAge(nowMs)
                || (deadline.getAgeMs(nowMs) >= Limits.DEADLINE_MS && !deadline.isDelayed(nowMs));
    }

    /** The deadline of a quote does not start again after a wait. */
    @Override
    protected boolean mayWaitForOtherSearch(int earlierWaitCount) {
        return super.mayWaitForOtherSearch(earlierWaitCount)
                && deadline.getAgeMs(negotiations.scheduler.getMonotonicMs()) < MAX_SEARCH_WAIT_MS;
    }

    @Override
    protected boolean acceptsUnrecordedRefusal() {
        return true;
    }

    @Override
    protected void finishRefused(Reservation refused, boolean byOrigin) {
        finishQuote(refused);
    }

    private void finishQuote(Reservation result) {
        negotiations.removeNegotiation(this);
        negotiations.log.getOpenEntry().runWhenDurable(() -> notifyListeners(result));
    }
}
