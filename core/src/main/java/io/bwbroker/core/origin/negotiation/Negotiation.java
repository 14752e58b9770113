package io.bwbroker.core.origin.negotiation;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.codec.DecodedAttempt;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.attempts.Deadline;
import io.bwbroker.core.origin.attempts.Offers;
import io.bwbroker.core.origin.attempts.OpenSignal;
import io.bwbroker.core.origin.attempts.Operation;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.flow.RequestQueue;
import io.bwbroker.core.origin.routing.RecentOutages;
import io.bwbroker.core.origin.routing.RouteSearch;
import io.bwbroker.core.signalling.ReplacementProofs;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tries routes for one request until it has an outcome or its deadline passes. It covers what a setup and a quote have
 * in common: crankback after refusals, waiting for unreachable domains, and the price limit. A long search and the check
 * of a backup route use {@code QUOTE}, which holds and records nothing.
 */
public abstract class Negotiation extends Operation {
    private static final long MIN_UNREACHABLE_RETRY_MS = 100;
    private static final long MAX_UNREACHABLE_RETRY_MS = Limits.DEADLINE_MS / 4;
    /** After this many refusals the next route will probably be refused too, so it is quoted before it is held. */
    private static final int MAX_UNQUOTED_REFUSALS = 8;

    private static final int MIN_SHARED_SEARCH_REFUSALS = 2;
    /** The other search may concern other links, so the waits for it are few and short. */
    private static final int MAX_SEARCH_WAIT_COUNT = 3;

    static final long MAX_SEARCH_WAIT_MS = 1000;

    private static final int MAX_EARLIER_REFUSALS = 16;
    /** A slow path is then known before the search for a backup ends, and a long one causes no markers. */
    private static final long MIN_MONITORED_AGE_MS = 800;

    final Negotiations negotiations;

    protected final Reservation reservation;
    final RequestQueue.Permit permit;
    final Deadline deadline;
    private final RouteSearch search;
    private final RouteSelector selector;
    private final long startMs;
    private final List<Refusal> earlierRefusals = new ArrayList<>();

    /** The route being tried, or tried last. */
    private Route route;

    /** Set while the latest news of the request is that a domain could not be reached. */
    private @Nullable Refusal unreachable;

    /** The link on which holds were last in the way, and its owner. */
    private @Nullable Refusal contention;

    private @Nullable OpenSignal quote;
    private boolean quotesFirst;

    /** While {@code route} is a backup that is being quoted, the primary that follows. */
    private @Nullable Route pendingPrimary;

    private @Nullable Route availableBackup;
    /** Whether the routes of the latest selection were unreachable a moment ago. */
    private boolean recentlyUnreachable;

    /** From then on each route is probed first. A hold would wait for the request's own aborted one, which counts as progress. */
    private boolean allRoutesWereUnreachable;
    /** Whether no other route would be admitted, so that a refusal of {@code route} is final. */
    private boolean lastRoute;

    /** Set once a change of a feed has met a limit on live reservations. An attempt without a context costs less. */
    private boolean claimsReserve;

    private boolean metFullDisk;

    private @Nullable AttemptRecord replacedAttemptRecord;
    private int timerGeneration;
    private int waitCount;
    /** The index of the present wait for another search, or -1. */
    private int waitingIndex = -1;

    protected Negotiation(
            Negotiations negotiations,
            Reservation reservation,
            RouteSearch search,
            RequestQueue.Permit permit,
            Deadline deadline) {
        this(negotiations, reservation, search, permit, deadline, /* exact= */ false);
    }

    /** See {@link RouteSelector} for {@code exact}. */
    Negotiation(
            Negotiations negotiations,
            Reservation reservation,
            RouteSearch search,
            RequestQueue.Permit permit,
            Deadline deadline,
            boolean exact) {

        this.negotiations = negotiations;

        this.reservation = startAtTakeover(reservation, negotiations.feeds.findReplaced(reservation));
        this.search = search;
        this.selector = new RouteSelector(negotiations, this.reservation, search, exact);
        this.permit = permit.getPart(reservation.getDestination());
        this.deadline = deadline;
        this.startMs = negotiations.scheduler.getMonotonicMs();
        this.route = negotiations.getLocalRoute();
    }

    /** {@code old} stays charged until its replacement arrives, and a group or a new leader takes a later arrival time than the plan. */
    private static Reservation startAtTakeover(Reservation planned, @Nullable Reservation old) {
        long arrivalS = planned.getArrivalMs() / 1000;
        if (old == null || arrivalS <= old.getStartS()) {
            return planned;
        }
        long takeoverS = Math.min(arrivalS, Math.min(old.getEndS(), planned.getEndS() - 1));
        return takeoverS > planned.getStartS()
                ? planned.toBuilder().setStartS(takeoverS).build()
                : planned;
    }

    /** Sends the first signal along the current route. */
    protected abstract void tryRoute(boolean wasUnreachable);

    /** Handles a quote of the current route that is within the price limit. */
    protected abstract void onRouteAvailable(OpenSignal answered, List<Offer> offers);

    /** Returns whether the outcome may be a refusal that its domains have not recorded. */
    protected abstract boolean acceptsUnrecordedRefusal();

    /** Handles a signal for an attempt that the subclass has created. */
    protected void onAttemptSignal(Signal signal) {}

    void onAttemptCreated(LocalAttempt local, Signal.Type type) {}

    /** Ends the attempts that the subclass has created. */
    protected void abandonAttempts() {}

    /** Called periodically until the deadline. */
    protected void checkAttempts(long nowMs) {}

    protected boolean isWaitingForSlowPath(long nowMs) {
        return negotiations.scheduler.getOutbox().getPathMonitor().isSlow(listSignalPath());
    }

    protected boolean hasExpired(long nowMs) {
        return deadline.hasPassed(nowMs, unreachable != null);
    }

    /** {@code byOrigin} means that the refusal is the coordinator's own, so no domain has recorded it. */
    protected abstract void finishRefused(Reservation refused, boolean byOrigin);

    /** Returns what each attempt tells the domains, apart from the reservation that it replaces. */
    protected AttemptContext getAttemptContext() {
        return AttemptContext.getDefaultInstance();
    }

    /** Returns {@code local} with the reservations that other members of its group replace. */
    protected LocalAttempt addReplacedAttempts(LocalAttempt local) {
        return local;
    }

    /** Sees each refusal of a domain, before the next route is selected. */
    protected void observeRefusal(Refusal refusal) {}

    final void start() {
        if (reservation.getRequest().hasReplaces()) {
            replacedAttemptRecord = negotiations.resolver.findReplacedAttemptRecord(reservation);
            if (replacedAttemptRecord == null) {
                refuseRequest(
                        createRefusal(
                                        Refusal.Reason.POLICY,
                                        "the reservation "
                                                + reservation.getRequest().getReplaces()
                                                + " was replaced or released first")
                                .toBuilder()
                                .setRule("already_replaced")
                                .build(),
                        true);
                return;
            }
            // Only QUOTE returns the scopes of the prices, without which a reroute could end otherwise than the quote
            // that has started it.
            quotesFirst = reservation.getRequest().getReroute()
                    && negotiations
                            .feeds
                            .getFeed(reservation)
                            .feed()
                            .containsRefusedReroutes(reservation.getRequest().getReplaces());
            if (reservation.getRequest().getReroute() && !quotesFirst) {
                avoidRecentOutages();
            }
        }
        RouteSearch.Selection selection = selector.selectRoute();
        if (selection instanceof RouteSearch.Exhausted) {
            String unmetLimit = search.describeUnmetLimit();
            refuseRequest(
                    createRefusal(
                            Refusal.Reason.NO_ROUTE,
                            "no route leads to " + reservation.getDestination() + describeConstraint()
                                    + (unmetLimit == null ? "" : ": " + unmetLimit)),
                    true);
        } else {
            followSelection(selection, false);
        }
    }

    private void avoidRecentOutages() {
        Reservation old = Objects.requireNonNull(negotiations.feeds.findReplaced(reservation));
        if (Reservations.isDisrupted(old)) {
            RecentOutages outages = negotiations.memory.recentOutages;
            outages.addOutages(old, startMs);
            search.setSuspectedLinks(outages.listOtherLinks(old, reservation, startMs));
        }
    }

    protected final Route getRoute() {
        return route;
    }

    final long getStartMs() {
        return startMs;
    }

    protected final void checkProgress(long nowMs) {
        long ageMs = nowMs - startMs;
        if (ageMs >= MIN_MONITORED_AGE_MS && isWaitingForSlowPath(nowMs)) {
            deadline.recordDelay(nowMs);
        }
        if (permit.isReleased()) {
            // Only a quote loses its permit early: its call has been answered.
            cancel();
        } else if (hasExpired(nowMs)) {
            if (!deadline.restartIfArrivalExpired(nowMs)) {
                refuseRequest(unreachable != null ? unreachable : createTimeoutRefusal(deadline.getAgeMs(nowMs)), true);
            }
        } else if (pendingPrimary != null && ageMs >= Limits.DEADLINE_MS / 2 && !deadline.isDelayed(nowMs)) {
            // A backup that cannot be checked in time must not cost the primary.
            search.abandonProtection();
            tryNextRoute();
        } else if (selector.isExact() && ageMs >= Limits.DEADLINE_MS / 2 && !deadline.isDelayed(nowMs)) {
            // Neither must a route that is only possibly cheaper.
            if (selector.abandonOptimum(route) && quote != null && !lastRoute) {
                tryNextRoute();
            }
        } else {
            checkAttempts(nowMs);
        }
    }

    @Override
    public final void onSignal(Signal signal) {
        permit.recordSignal();
        switch (signal.getType()) {
            case BLOCKED, REFUSED, PROBE_REFUSED -> {}
            default -> negotiations.longSearches.endSearch(this);
        }
        if (signal.getType() == Signal.Type.OVERLOADED && signal.hasRefusal()) {
            onDiskFull(signal.getRefusal().getDomain());
            return;
        }
        switch (signal.getType()) {
            case BUSY, QUEUED, OVERLOADED -> recordObstacle(signal);
            default -> {}
        }
        if (quote == null) {
            onAttemptSignal(signal);
            return;
        }
        switch (signal.getType()) {
            case CLEAR -> onQuoteClear(quote, signal);
            case BLOCKED -> onRefusal(signal.getRefusal(), acceptsUnrecordedRefusal());
            case UNREACHABLE -> onUnreachable(signal.getRefusal());
            default -> {}
        }
    }

    /** Starts a quote of the current route. No other attempt is in flight meanwhile. */
    protected final void sendQuote() {
        quote = new OpenSignal(negotiations.attempts, createAttempt(Signal.Type.QUOTE), Signal.Type.QUOTE);
    }

    /** Returns a new attempt on the current route, which begins with {@code type}, and whose signals come to this operation. */
    final LocalAttempt createAttempt(Signal.Type type) {
        DecodedAttempt decoded = negotiations.createAttempt(reservation, route);
        AttemptContext context = claimsReserve
                ? getAttemptContext().toBuilder().setChangesFeed(true).build()
                : getAttemptContext();
        LocalAttempt local = new LocalAttempt(
                decoded,
                replacedAttemptRecord == null
                        ? context
                        : ReplacementProofs.addProofs(context.toBuilder(), replacedAttemptRecord, decoded.key())
                                .addAllDisruptions(listReplacedDisruptions())
                                .build());
        negotiations.attempts.registerAttempt(local, this);
        onAttemptCreated(local, type);
        permit.recordSend(route.domains());
        LocalAttempt complete = addReplacedAttempts(local);
        selector.recordAttempt(route, complete);
        return complete;
    }

    /** Routes around {@code refusal} if it can. Otherwise the request is refused, but only if the refusal is recorded. */
    final void onRefusal(Refusal refusal, boolean recorded) {
        markReachable();
        if (claimReserve(refusal)) {
            return;
        }
        boolean shareable = selector.recordRefusal(route, refusal);
        observeRefusal(refusal);
        if (!lastRoute) {
            deadline.recordProgress();
            search.addRefusal(route, refusal);
            if (shareable && awaitOtherSearch(refusal)) {
                return;
            }
        }
        routeAround(refusal, recorded, /* recording= */ quote == null);
    }

    /** Returns true if this request waits for the refusals that another is collecting, and then routes around {@code refusal}. */
    private boolean awaitOtherSearch(Refusal refusal) {
        if (search.getRefusalCount() < MIN_SHARED_SEARCH_REFUSALS || !mayWaitForOtherSearch(waitCount)) {
            return false;
        }
        int waitIndex = waitCount;
        Runnable resume = () -> {
            waitingIndex = -1;
            deadline.recordProgress();
            routeAround(refusal, acceptsUnrecordedRefusal(), /* recording= */ false);
        };
        Runnable onEnd = () -> {
            if (waitingIndex == waitIndex) {
                setTimer(0, resume);
            }
        };
        if (!negotiations.longSearches.awaitOtherSearch(this, selector.getDemand(), onEnd)) {
            return false;
        }
        abandonRoute();
        waitingIndex = waitCount++;
        setTimer(MAX_SEARCH_WAIT_MS, resume);
        return true;
    }

    protected boolean mayWaitForOtherSearch(int earlierWaitCount) {
        return earlierWaitCount < MAX_SEARCH_WAIT_COUNT;
    }

    /** Called when the negotiation has ended. */
    final void endSearch() {
        negotiations.longSearches.endSearch(this);
        selector.endSurvey();
    }

    /** Learns from the votes of the current route. */
    final void recordVotes(OfferList offers) {
        selector.recordOffers(route, offers, List.of());
    }

    /** Records that the request takes the current route. */
    final void recordChoice() {
        selector.recordChoice(route);
    }

    /** Returns true if {@code refusal} does not count, because the request has a right to the reserve above that limit, and now tries it. */
    private boolean claimReserve(Refusal refusal) {
        if (claimsReserve
                || replacedAttemptRecord != null
                || !refusal.getRule().startsWith(Limits.LIVE_LIMIT_RULE)
                || !Feeds.isChange(reservation)) {
            return false;
        }
        claimsReserve = true;
        deadline.recordProgress();
        if (lastRoute) {
            abandonRoute();
            tryRoute(false);
        } else {
            tryNextRoute();
        }
        return true;
    }

    final void onUnreachable(Refusal refusal) {
        unreachable = refusal;
        deadline.recordFault();
        negotiations.scheduler.getOutbox().getPathMonitor().resetPath(listSignalPath());
        avoidDomain(refusal.getDomain());
    }

    /** A domain without disk space is avoided as an unreachable one is, but the request waits for it without a deadline. */
    private void onDiskFull(String domainId) {
        markReachable();
        deadline.recordProgress();
        metFullDisk = true;
        avoidDomain(domainId);
    }

    private void avoidDomain(String domainId) {
        selector.recordUnreachableDomain(route, domainId);
        if (lastRoute) {
            abandonRoute();
            scheduleRetry(() -> tryRoute(true));
        } else {
            search.addUnreachableBorder(route, domainId);
            tryNextRoute();
        }
    }

    private void scheduleRetry(Runnable retry) {
        if (metFullDisk) {
            permit.suspend();
        }
        setTimer(metFullDisk ? MAX_UNREACHABLE_RETRY_MS : getUnreachableRetryMs(), retry);
    }

    /** Reports that the whole of the current route has answered {@code answered}, without a wait for other holds. */
    final void recordRoundTrip(OpenSignal answered) {
        long nowMs = negotiations.scheduler.getMonotonicMs();
        long lastSendMs = answered.getLastSendMs();
        // A prompt answer to a repeated signal means that the first was lost, which says nothing about load.
        if (answered.getFirstSendMs() == lastSendMs || nowMs - lastSendMs >= permit.getTargetMs()) {
            permit.recordRoundTrip(route, nowMs - answered.getFirstSendMs());
        }
        answered.recordAnswer(nowMs);
    }

    final void markReachable() {
        unreachable = null;
    }

    /** Counts the route as refused, because the offers in {@code answer} exceed the price limit or lack the expected terms. */
    final void refusePrice(Signal answer, boolean recorded) {
        long maxPriceMicros = Requests.getPriceTerms(reservation).getMaxPriceMicros();
        // Prices are learned one route at a time, and holds for that would fill the ledgers.
        quotesFirst = true;
        deadline.recordProgress();
        search.addPriceRefusal(route, answer, maxPriceMicros);
        routeAround(
                Offers.haveExpectedTerms(reservation, answer.getOffersList())
                        ? createRefusal(
                                Refusal.Reason.PRICE,
                                "total_micros=" + Billing.sumPrices(answer.getOffersList())
                                        + " exceeds max_price_micros=" + maxPriceMicros)
                        : createRefusal(Refusal.Reason.PRICE, "the refund terms have changed since the quote")
                                .toBuilder()
                                .setRule("expected_terms")
                                .build(),
                recorded,
                /* recording= */ quote == null);
    }

    /** Returns the reservation with the current route and its prices. */
    protected final Reservation.Builder createPricedOutcome(List<Offer> offers) {
        return Offers.addPrices(createOutcome(), route.domains(), offers);
    }

    /** Runs {@code action} after {@code delayMs}, in place of any earlier timer. */
    final void setTimer(long delayMs, Runnable action) {
        int generation = ++timerGeneration;
        negotiations.scheduler.schedule(delayMs, () -> {
            if (generation == timerGeneration) {
                action.run();
            }
        });
    }

    final void cancelTimer() {
        timerGeneration++;
    }

    /** Ends the negotiation without an outcome. */
    public final void cancel() {
        abandonRoute();
        negotiations.removeNegotiation(this);
    }

    private List<String> listSignalPath() {
        return route.domains().subList(1, route.domains().size());
    }

    private List<Disruption> listReplacedDisruptions() {
        ByteString key = StoreKeys.createReservationKey(
                reservation.getCustomer(), reservation.getRequest().getReplaces());
        Reservation old = Objects.requireNonNull(negotiations.log.findReservation(key));
        // The offer depends only on whether one overlaps, and the RELEASE brings them all.
        return old.getDisruptionsList().stream()
                .filter(outage -> Disruptions.overlaps(outage, old.getStartS(), old.getEndS()))
                .limit(Disruptions.MAX_COUNT)
                .toList();
    }

    private void recordObstacle(Signal signal) {
        if (signal.getType() == Signal.Type.OVERLOADED) {
            permit.recordOverload();
        } else if (signal.hasRefusal()) {
            contention = signal.getRefusal();
        }
        if (signal.getTransient()) {
            deadline.recordProgress();
        } else {
            deadline.recordStall();
        }
    }

    private Refusal createTimeoutRefusal(long ageMs) {
        String detail = "no route was settled within " + ageMs + " ms";
        Refusal blocking = contention;
        return blocking == null || !route.domains().contains(blocking.getDomain())
                ? createRefusal(Refusal.Reason.TIMEOUT, detail + ", after " + search.getRefusalCount() + " refusals")
                : Refusal.newBuilder()
                        .setReason(Refusal.Reason.TIMEOUT)
                        .setDomain(blocking.getDomain())
                        .setLink(blocking.getLink())
                        .setDetail(detail + ": unresolved holds occupy " + blocking.getLink() + ", which "
                                + blocking.getDomain() + " owns")
                        .build();
    }

    private void onQuoteClear(OpenSignal answered, Signal answer) {
        markReachable();
        boolean expected =
                selector.recordOffers(route, OfferList.copyOf(answer.getOffersList()), answer.getPriceScopesList());
        if (!Offers.areAcceptable(reservation, answer.getOffersList())) {
            refusePrice(answer, acceptsUnrecordedRefusal());
            return;
        }
        Route primary = pendingPrimary;
        abandonRoute();
        if (primary != null) {
            availableBackup = route;
            tryPrimary(primary);
            return;
        }
        RouteSearch.Candidate better = expected || lastRoute ? null : selector.findBetterRoute(route);
        if (better == null) {
            onRouteAvailable(answered, answer.getOffersList());
        } else {
            deadline.recordProgress();
            followSelection(better, false);
        }
    }

    /** {@code recording} means that the refused attempt is still open, and that its recorded refusal will follow. */
    private void routeAround(Refusal refusal, boolean recorded, boolean recording) {
        RouteSearch.Selection selection = lastRoute ? new RouteSearch.Exhausted() : selector.selectRouteAfterRefusal();
        boolean timeout = refusal.getReason() == Refusal.Reason.TIMEOUT;
        if (selection instanceof RouteSearch.Exhausted || (timeout && selection instanceof RouteSearch.Incomplete)) {
            lastRoute = true;
            endSearch();
            if (recorded) {
                refuseRequest(refusal, refusal.getReason() == Refusal.Reason.PRICE);
            } else if (!recording) {
                // The domains must have recorded the decisions that the client sees.
                abandonRoute();
                tryRoute(false);
            }
            return;
        }
        if (earlierRefusals.size() < MAX_EARLIER_REFUSALS) {
            earlierRefusals.add(refusal.toBuilder()
                    .clearOtherFullLinks()
                    .clearAlternatives()
                    .build());
        }
        abandonRoute();
        boolean longSearch = search.getRefusalCount() >= MAX_UNQUOTED_REFUSALS;
        quotesFirst |= longSearch;
        if (longSearch
                && refusal.getDomain().equals(negotiations.state.getDomainId())
                && refusal.getReason() != Refusal.Reason.PRICE) {
            // This domain's own refusals need no I/O, so the search would otherwise never yield the state thread.
            setTimer(1, () -> followSelection(selection, false));
        } else {
            followSelection(selection, false);
        }
    }

    /** All requests toward one destination together retry at most once a millisecond. */
    private long getUnreachableRetryMs() {
        return Math.clamp(permit.getActiveCount(), MIN_UNREACHABLE_RETRY_MS, MAX_UNREACHABLE_RETRY_MS);
    }

    private void tryNextRoute() {
        abandonRoute();
        followSelection(selector.selectRoute(), false);
    }

    private void retryUnreachableRoutes() {
        search.clearUnreachableBorders();
        allRoutesWereUnreachable = true;
        followSelection(selector.selectRoute(), true);
    }

    private void followSelection(RouteSearch.Selection selection, boolean wasUnreachable) {
        recentlyUnreachable = wasUnreachable || allRoutesWereUnreachable;
        switch (selection) {
            case RouteSearch.Candidate(Route primary, Route backup) -> {
                if (backup == null || backup.equals(availableBackup)) {
                    tryPrimary(primary);
                } else {
                    pendingPrimary = primary;
                    route = backup;
                    sendQuote();
                }
            }
            case RouteSearch.Incomplete(String cause) ->
                refuseRequest(
                        createRefusal(
                                Refusal.Reason.TIMEOUT,
                                "the route search ended after " + search.getRefusalCount()
                                        + " refusals although a route may remain: " + cause),
                        true);
            // Without a new refusal, only a change of the directory exhausts the routes.
            case RouteSearch.Unreachable _, RouteSearch.Exhausted _ -> {
                if (reservation.getRequest().getReroute()) {
                    // The Rerouter retries in its next pass, and other feeds need its window meanwhile.
                    refuseRequest(
                            unreachable != null
                                    ? unreachable
                                    : createRefusal(Refusal.Reason.UNREACHABLE, "no remaining route is reachable"),
                            true);
                } else {
                    scheduleRetry(this::retryUnreachableRoutes);
                }
            }
        }
    }

    private void tryPrimary(Route primary) {
        route = primary;
        if (selector.needsQuote(primary) || quotesFirst) {
            sendQuote();
        } else {
            tryRoute(recentlyUnreachable);
        }
    }

    /** Ends whatever is in flight on the current route. */
    private void abandonRoute() {
        cancelTimer();
        abandonAttempts();
        pendingPrimary = null;
        waitingIndex = -1;
        if (quote != null) {
            quote.close();
            quote = null;
        }
    }

    final void refuseRequest(Refusal refusal, boolean byOrigin) {
        cancel();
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
                .addAllEarlierRefusals(earlierRefusals)
                .setMayShareLinks(reservation.getMayShareLinks() || search.hasRelaxedFixedRoute());
    }

    final Refusal createRefusal(Refusal.Reason reason, String detail) {
        return Refusal.newBuilder()
                .setReason(reason)
                .setDomain(negotiations.state.getDomainId())
                .setDetail(detail)
                .build();
    }

    private String describeConstraint() {
        ReservationRequest request = Requests.getEffective(reservation);
        return request.hasDiverseFrom() || request.hasDiverseFromPath() ? " that is diverse from the other path" : "";
    }
}
