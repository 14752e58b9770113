package io.bwbroker.core.origin;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.ledger.Billing;
import io.bwbroker.core.routing.Route;
import io.bwbroker.core.state.LeaderContext;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tries routes for one request until it has an outcome or its deadline passes. It covers what a setup and a quote have
 * in common: crankback after refusals, waiting for unreachable domains, and the price limit.
 */
abstract class Negotiation extends Operation {

    private static final long DEADLINE_MS = 4000;
    private static final long MAX_EXTENSION_MS = 8000;
    private static final long UNREACHABLE_RETRY_MS = 100;

    final Coordinator coordinator;
    final LeaderContext context;
    final Reservation reservation;
    private final RouteSearch search;
    private final long startMs;

    /** The route being tried, or tried last. */
    private Route route;

    /** Set while the latest news of the request is that a domain could not be reached. */
    private @Nullable Refusal unreachable;

    private int timerGeneration;

    Negotiation(Coordinator coordinator, ByteString reservationKey, Reservation reservation, RouteSearch search) {
        super(reservationKey);
        this.coordinator = coordinator;
        this.context = coordinator.getContext();
        this.reservation = reservation;
        this.search = search;
        this.startMs = context.getNowMs();
        this.route = new Route(List.of(context.domainId()), List.of());
    }

    /** Sends the first signal along the current route. {@code doubtful} means that it was unreachable a moment ago. */
    abstract void tryRoute(boolean doubtful);

    /** Ends whatever is in flight on the current route. */
    abstract void abandonRoute();

    abstract void resendIfSilent(long nowMs);

    /** {@code byOrigin} means that the refusal is the coordinator's own, so no domain has recorded it. */
    abstract void finishRefused(Reservation refused, boolean byOrigin);

    final void start() {
        if (!selectRoute(false)) {
            refuse(
                    createRefusal(
                            Refusal.Reason.NO_ROUTE,
                            "no route leads to " + reservation.getDestination() + describeConstraint()),
                    true);
        }
    }

    final long getStartMs() {
        return startMs;
    }

    @Override
    final void checkProgress(long nowMs) {
        // Under overload the answer is on its way, and a refusal would waste the work that is queued for it.
        long extensionMs = coordinator.getShedder().isAnsweringSlowly(nowMs) ? MAX_EXTENSION_MS : 0;
        if (nowMs - startMs < DEADLINE_MS + extensionMs) {
            resendIfSilent(nowMs);
        } else {
            refuse(
                    unreachable != null
                            ? unreachable
                            : createRefusal(
                                    Refusal.Reason.TIMEOUT, "no route was settled within " + (nowMs - startMs) + " ms"),
                    true);
        }
    }

    /** Returns a new attempt on the current route, whose signals come to this operation. */
    final LocalAttempt createAttempt() {
        Attempt attempt = Attempt.newBuilder()
                .setTerm(context.term())
                .setSequence(coordinator.takeSequence())
                .addAllDomains(route.domains())
                .addAllLinks(route.links())
                .setCustomer(reservation.getCustomer())
                .setRequestId(reservation.getRequestId())
                .setSource(reservation.getSource())
                .setDestination(reservation.getDestination())
                .setMbps(reservation.getMbps())
                .setStartS(reservation.getStartS())
                .setEndS(reservation.getEndS())
                .setArrivalMs(reservation.getArrivalMs())
                .build();
        LocalAttempt local = new LocalAttempt(attempt.toByteString(), attempt, 0);
        coordinator.registerAttempt(local, this);
        return local;
    }

    /** Routes around {@code refusal} if it can. Otherwise the request is refused, but only if the refusal is recorded. */
    final void onRefusal(Refusal refusal, boolean recorded) {
        markReachable();
        coordinator.noteRefusal(refusal);
        if (search.tryToAvoid(route, refusal, refusal.getDomain())) {
            reroute();
        } else if (recorded) {
            refuse(refusal, false);
        }
    }

    final void onUnreachable(Refusal refusal) {
        unreachable = refusal;
        coordinator.getShedder().markBlocked(this);
        search.addUnreachableBorder(route, refusal.getDomain());
        reroute();
    }

    final void markReachable() {
        unreachable = null;
    }

    /** Returns the reservation with its path and prices, or null if they exceed the limit and it was dealt with. */
    final Reservation.@Nullable Builder acceptOffers(List<Offer> offers) {
        if (!Offers.isWithinPriceLimit(reservation, offers)) {
            Refusal refusal = createRefusal(
                    Refusal.Reason.PRICE,
                    "total_micros=" + Billing.sumPrices(offers) + " exceeds max_price_micros="
                            + reservation.getRequest().getMaxPriceMicros());
            String dearestDomain = route.getTransitDomains().stream()
                    .max(Comparator.comparingLong(domain ->
                            offers.get(route.domains().indexOf(domain)).getPriceMicros()))
                    .orElse("");
            if (search.tryToAvoid(route, refusal, dearestDomain)) {
                reroute();
            } else {
                refuse(refusal, true);
            }
            return null;
        }
        return Offers.addPrices(createOutcome(), route.domains(), offers);
    }

    /** Runs {@code action} after {@code delayMs}, in place of any earlier timer. */
    final void setTimer(long delayMs, Runnable action) {
        int generation = ++timerGeneration;
        context.scheduler().schedule(delayMs, () -> {
            if (generation == timerGeneration) {
                action.run();
            }
        });
    }

    final void cancelTimer() {
        timerGeneration++;
    }

    private void reroute() {
        cancelTimer();
        abandonRoute();
        if (!selectRoute(false)) {
            setTimer(UNREACHABLE_RETRY_MS, this::retryUnreachableRoutes);
        }
    }

    private void retryUnreachableRoutes() {
        search.clearUnreachableBorders();
        if (!selectRoute(true)) {
            setTimer(UNREACHABLE_RETRY_MS, this::retryUnreachableRoutes);
        }
    }

    private boolean selectRoute(boolean doubtful) {
        Route next = search.findReachableRoute(coordinator::avoidsFullLinks);
        if (next != null) {
            route = next;
            tryRoute(doubtful);
        }
        return next != null;
    }

    private void refuse(Refusal refusal, boolean byOrigin) {
        cancelTimer();
        abandonRoute();
        Reservation.Builder refused =
                createOutcome().setPhase(Reservation.Phase.REFUSED).setRefusal(refusal);
        int refusingIndex = byOrigin ? 0 : route.domains().indexOf(refusal.getDomain());
        int hopCount =
                refusal.getReason() == Refusal.Reason.PRICE ? route.domains().size() : refusingIndex + 1;
        for (int i = 0; i < hopCount; i++) {
            refused.addHops(Hop.newBuilder().setDomain(route.domains().get(i)).setAdmitted(i != refusingIndex));
        }
        finishRefused(refused.build(), byOrigin);
    }

    private Reservation.Builder createOutcome() {
        return reservation.toBuilder()
                .clearPath()
                .addAllPath(route.links())
                .addAllEarlierRefusals(search.getRefusals());
    }

    private Refusal createRefusal(Refusal.Reason reason, String detail) {
        return Refusal.newBuilder()
                .setReason(reason)
                .setDomain(context.domainId())
                .setDetail(detail)
                .build();
    }

    private String describeConstraint() {
        ReservationRequest request = reservation.getRequest();
        return request.hasDiverseFrom() || request.hasDiverseFromPath() ? " that is diverse from the other path" : "";
    }
}
