package io.bwbroker.core.origin.transactions;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import com.google.common.math.LongMath;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.origin.attempts.Deadline;
import io.bwbroker.core.origin.attempts.HeldAttempt;
import io.bwbroker.core.origin.attempts.OpenSignal;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.ReleaseCredits;
import io.bwbroker.core.origin.flow.RequestQueue;
import io.bwbroker.core.origin.negotiation.Negotiation;
import io.bwbroker.core.origin.negotiation.Negotiations;
import io.bwbroker.core.origin.requests.CostLimit;
import io.bwbroker.core.origin.requests.Diversity;
import io.bwbroker.core.origin.requests.RequestResolver;
import io.bwbroker.core.origin.routing.RouteSearch;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds cheaper routes for a group whose votes exceed a {@link CostLimit}. It only quotes, so it holds and records nothing. Each
 * member of such a feed has a {@link PartSearch}, and the members that restrict each other's routes also a {@link JointSearch}. They run until
 * the feed is within its limit or none finds an improvement.
 */
final class CostSearch {
    private static final int MAX_STEP_COUNT_PER_TURN = 16;

    /** Has at most one quote or pending step at a time. */
    private abstract class Search {
        final CostLimit limit;

        @Nullable
        PartQuote quote;

        /** Why the search ended although a cheaper route may exist. */
        @Nullable
        Interruption interruption;

        Search(CostLimit limit) {
            this.limit = limit;
        }

        abstract void runFirstStep();

        final void restart() {
            cancel();
            interruption = null;
            scheduleStep(this::runFirstStep);
        }

        final void cancel() {
            pendingSteps.remove(this);
            if (quote != null) {
                quote.cancel();
                quote = null;
            }
        }

        final boolean isRunning() {
            return quote != null || pendingSteps.containsKey(this);
        }

        final void scheduleStep(Runnable step) {
            pendingSteps.put(this, step);
            scheduleTurn();
        }

        /** Quotes the next route of {@code routes} that can be an improvement if other parts save {@code savedMicros}. */
        final void startQuote(
                CostPart part,
                RouteSearch routes,
                long savedMicros,
                Consumer<Reservation> onPriced,
                Runnable onExhausted) {
            quote = new PartQuote(this, part, limitPrice(part, savedMicros), routes, onPriced, onExhausted);
            negotiations.startNegotiation(quote);
        }

        final boolean isImprovement(Function<CostPart, Reservation> getPriced) {
            return computeExcessMicros(limit, getPriced) < computeExcessMicros(limit, CostPart::getBest);
        }

        final void applyMoves(RouteMoves moves) {
            deadline.recordProgress();
            moves.applyToParts();
        }
    }

    private record Interruption(CostPart part, Refusal refusal) {}

    /** Quotes the cheaper routes of one part. It takes one that displaces no other part, and all of them lower the part's bound. */
    private final class PartSearch extends Search {
        private final CostPart part;
        private final JointSearch jointSearch;

        PartSearch(CostPart part, JointSearch jointSearch) {
            super(jointSearch.limit);
            this.part = part;
            this.jointSearch = jointSearch;
        }

        @Override
        void runFirstStep() {
            RouteSearch routes = createRouteSearch(part, List.of());
            if (routes != null) {
                routes.excludeDomainSequence(part.getRoute());
                quoteNextRoute(routes);
            }
        }

        private void quoteNextRoute(RouteSearch routes) {
            startQuote(part, routes, 0, priced -> onPriced(routes, priced), () -> {});
        }

        private void onPriced(RouteSearch routes, Reservation priced) {
            RouteMoves moves = RouteMoves.NONE.withMove(part, priced);
            if (part.updateLowerBound(priced)) {
                listJointSearches(limit).forEach(search -> search.outdated = true);
            }
            if (isImprovement(moves::getPriced)
                    && moves.findDisplacedPart(
                                    part.diverseParts, resolver.feeds().getTopology())
                            == null) {
                applyMoves(moves);
                jointSearch.outdated = true;
                restart();
            } else {
                quoteNextRoute(routes);
            }
        }
    }

    /** Searches by branch and bound for moves of several parts, whose first moves may cost more than they save. */
    private final class JointSearch extends Search {
        /** A connected component of the diversity relation. */
        final List<CostPart> parts = new ArrayList<>();

        /** Whether a route or a lower bound has changed since the last start. */
        boolean outdated;

        /** The lower bound of the last visit of each subproblem. */
        private final Map<RouteMoves.Subproblem, Reservation> visitedBounds = new HashMap<>();

        JointSearch(CostLimit limit) {
            super(limit);
        }

        @Override
        void runFirstStep() {
            visitedBounds.clear();
            extendMoves(RouteMoves.NONE, () -> {});
        }

        /** Runs {@code backtrack} if no extension of {@code moves} is an improvement with which the limit can be met. */
        private void extendMoves(RouteMoves moves, Runnable backtrack) {
            Map<CostPart, Reservation> boundsByPart = new HashMap<>();
            parts.forEach(part -> boundsByPart.put(part, moves.getLowerBound(part)));
            if (!isImprovement(part -> boundsByPart.getOrDefault(part, part.getBest()))
                    || computeExcessMicros(limit, moves::getLowerBound) > 0
                    || !recordVisit(moves, CostPart.sumPrices(boundsByPart.values()))) {
                scheduleStep(backtrack);
                return;
            }
            CostPart displaced = moves.findDisplacedPart(
                    partsByRequestId.values(), resolver.feeds().getTopology());
            CostPart next = displaced != null ? displaced : moves.findImprovablePart(parts);
            if (next == null) {
                applyMoves(moves);
                outdated = true;
                return;
            }
            Runnable onExhausted =
                    displaced != null ? backtrack : () -> extendMoves(moves.withSkippedPart(next), backtrack);
            RouteSearch routes = parts.contains(next) ? createRouteSearch(next, moves.listAvoidedRoutes(next)) : null;
            if (routes == null) {
                scheduleStep(onExhausted);
                return;
            }
            quoteNextRoute(moves, next, routes, displaced != null, onExhausted);
        }

        /** Only a {@code displaced} part has a reason to take a route that is not cheaper. */
        private void quoteNextRoute(
                RouteMoves moves, CostPart part, RouteSearch routes, boolean displaced, Runnable onExhausted) {
            long savedMicros = parts.stream()
                    .filter(other -> displaced && !other.equals(part))
                    .mapToLong(other -> other.computeMaxSavingMicros(moves.getLowerBound(other)))
                    .reduce(0, LongMath::saturatedAdd);
            Runnable backtrack = () -> quoteNextRoute(moves, part, routes, displaced, onExhausted);
            Consumer<Reservation> onPriced = priced -> {
                if (displaced || CostPart.isCheaper(priced, part.getBest())) {
                    extendMoves(moves.withMove(part, priced), backtrack);
                } else {
                    backtrack.run();
                }
            };
            startQuote(part, routes, savedMicros, onPriced, onExhausted);
        }

        /** Returns false if the subproblem of {@code moves} has already failed with prices of at most {@code bound}. */
        private boolean recordVisit(RouteMoves moves, Reservation bound) {
            Reservation visited = visitedBounds.get(moves.getSubproblem());
            if (visited != null && !CostPart.isCheaper(bound, visited)) {
                return false;
            }
            visitedBounds.put(moves.getSubproblem(), bound);
            deadline.recordProgress();
            return true;
        }
    }

    private final class PartQuote extends Negotiation {
        private final Search owner;
        private final CostPart part;
        private final RouteSearch routes;
        private final Consumer<Reservation> onPriced;
        private final Runnable onExhausted;

        PartQuote(
                Search owner,
                CostPart part,
                Reservation limited,
                RouteSearch routes,
                Consumer<Reservation> onPriced,
                Runnable onExhausted) {
            super(CostSearch.this.negotiations, limited, routes, CostSearch.this.permit, CostSearch.this.deadline);
            this.owner = owner;
            this.part = part;
            this.routes = routes;
            this.onPriced = onPriced;
            this.onExhausted = onExhausted;
        }

        @Override
        protected void tryRoute(boolean wasUnreachable) {
            sendQuote();
        }

        @Override
        protected boolean acceptsUnrecordedRefusal() {
            return true;
        }

        @Override
        protected void onRouteAvailable(OpenSignal answered, List<Offer> offers) {
            owner.cancel();
            routes.excludeDomainSequence(getRoute());
            Reservation priced = addReplacedCredit(createPricedOutcome(offers).build(), offers);
            owner.scheduleStep(() -> onPriced.accept(priced));
        }

        @Override
        protected void finishRefused(Reservation refused, boolean byOrigin) {
            owner.quote = null;
            owner.scheduleStep(
                    RerouteFailures.isTransient(refused.getRefusal())
                            ? () -> owner.interruption = new Interruption(part, refused.getRefusal())
                            : onExhausted);
        }
    }

    private final LeaderLog log;
    private final Scheduler scheduler;
    private final Feeds feeds;
    private final RequestResolver resolver;
    private final Negotiations negotiations;
    private final Transaction transaction;
    private final Group group;
    private final Diversity diversity;
    private final RequestQueue.Permit permit;
    private final Deadline deadline;
    private final Runnable holdAction;
    private final Map<String, CostPart> partsByRequestId = new LinkedHashMap<>();
    private final Map<String, Route> plannedRoutesByRequestId = new HashMap<>();
    private final Map<CostLimit, List<Search>> searchesByExceededLimit = new LinkedHashMap<>();
    private final SequencedMap<Search, Runnable> pendingSteps = new LinkedHashMap<>();
    private boolean turnScheduled;

    /** {@code holdAction} holds the members again, once {@link #findPlannedRoute} has routes within every limit. */
    CostSearch(
            LeaderLog log,
            Scheduler scheduler,
            Feeds feeds,
            RequestResolver resolver,
            Negotiations negotiations,
            Transaction transaction,
            Group group,
            Diversity diversity,
            RequestQueue.Permit permit,
            Deadline deadline,
            Runnable holdAction) {
        this.log = log;
        this.scheduler = scheduler;
        this.feeds = feeds;
        this.resolver = resolver;
        this.negotiations = negotiations;
        this.transaction = transaction;
        this.group = group;
        this.diversity = diversity;
        this.permit = permit;
        this.deadline = deadline;
        this.holdAction = holdAction;
    }

    /** Takes over the members' votes, and returns whether they are within every limit. */
    boolean checkVotes() {
        List<Transaction.Member> members = transaction.getMembers();
        List<CostLimit> limits = CostLimit.listLimits(
                log,
                feeds,
                group,
                members.stream().map(member -> member.reservation).toList());
        if (limits.isEmpty()) {
            return true;
        }
        for (Transaction.Member member : members) {
            HeldAttempt vote = Objects.requireNonNull(member.vote);
            partsByRequestId
                    .computeIfAbsent(
                            member.reservation.getRequestId(), _ -> new CostPart(member, partsByRequestId.size()))
                    .resetToVote(addReplacedCredit(vote.accepted().build(), vote.offers()));
        }
        limits.stream()
                .filter(limit -> computeExcessMicros(limit, CostPart::getBest) > 0)
                .forEach(limit -> searchesByExceededLimit.put(limit, new ArrayList<>()));
        return searchesByExceededLimit.isEmpty();
    }

    /** Follows a failed {@link #checkVotes}, once the holds are aborted. It ends with {@code holdAction} or a refusal. */
    void start() {
        partsByRequestId.forEach((requestId, part) -> {
            Route planned = findPlannedRoute(requestId);
            if (planned != null) {
                part.proposedRoutes.add(planned);
            }
            for (Reservation primary : diversity.listPrimaries(part.member.reservation)) {
                part.diverseParts.add(getPart(primary.getRequestId()));
                getPart(primary.getRequestId()).diverseParts.add(part);
            }
        });
        searchesByExceededLimit.forEach((limit, searches) -> {
            searches.addAll(createSearches(limit));
            searches.stream().filter(PartSearch.class::isInstance).forEach(Search::restart);
        });
    }

    void cancel() {
        searchesByExceededLimit.values().forEach(searches -> searches.forEach(Search::cancel));
        searchesByExceededLimit.clear();
    }

    @Nullable
    Route findPlannedRoute(String requestId) {
        return plannedRoutesByRequestId.get(requestId);
    }

    private List<Search> createSearches(CostLimit limit) {
        List<Search> searches = new ArrayList<>();
        SequencedSet<CostPart> remainingParts = new LinkedHashSet<>(listParts(limit));
        while (!remainingParts.isEmpty()) {
            JointSearch jointSearch = new JointSearch(limit);
            for (CostPart part :
                    Traverser.<CostPart>forGraph(node -> node.diverseParts).breadthFirst(remainingParts.getFirst())) {
                if (remainingParts.remove(part)) {
                    jointSearch.parts.add(part);
                    searches.add(new PartSearch(part, jointSearch));
                }
            }
            searches.add(jointSearch);
        }
        return searches;
    }

    private Iterable<JointSearch> listJointSearches(CostLimit limit) {
        return Iterables.filter(Objects.requireNonNull(searchesByExceededLimit.get(limit)), JointSearch.class);
    }

    private void scheduleTurn() {
        if (!turnScheduled && !pendingSteps.isEmpty()) {
            turnScheduled = true;
            scheduler.schedule(0, this::runTurn);
        }
    }

    private void runTurn() {
        for (int count = 0; count < MAX_STEP_COUNT_PER_TURN && !pendingSteps.isEmpty(); count++) {
            Map.Entry<Search, Runnable> step = pendingSteps.pollFirstEntry();
            step.getValue().run();
            checkOutcome(step.getKey().limit);
        }
        turnScheduled = false;
        scheduleTurn();
    }

    /** Returns null if {@code part} cannot take another route. */
    private @Nullable RouteSearch createRouteSearch(CostPart part, List<Route> avoidedRoutes) {
        if (part.getBest().getPathCount() == 0 || RequestResolver.hasFixedPath(part.member.reservation)) {
            return null;
        }
        try {
            RouteSearch search = resolver.createRouteSearch(part.member.reservation, diversity, avoidedRoutes, false);
            part.proposedRoutes.forEach(search::excludeRoute);
            return search;
        } catch (InvalidInputException _) {
            // A site or link of the member has left the directory.
            return null;
        }
    }

    private void checkOutcome(CostLimit limit) {
        List<Search> searches = Objects.requireNonNull(searchesByExceededLimit.get(limit));
        if (computeExcessMicros(limit, CostPart::getBest) == 0) {
            searches.forEach(Search::cancel);
            searchesByExceededLimit.remove(limit);
            if (searchesByExceededLimit.isEmpty()) {
                partsByRequestId.forEach((requestId, part) -> plannedRoutesByRequestId.put(requestId, part.getRoute()));
                holdAction.run();
            }
            return;
        }
        // No joint move can reach a limit that even the cheapest route of each part exceeds.
        if (computeExcessMicros(limit, CostPart::getLowerBound) == 0) {
            for (JointSearch jointSearch : listJointSearches(limit)) {
                if (jointSearch.outdated) {
                    jointSearch.outdated = false;
                    jointSearch.restart();
                }
            }
        }
        if (searches.stream().noneMatch(Search::isRunning)) {
            refuseGroup(
                    limit,
                    searches.stream()
                            .map(search -> search.interruption)
                            .filter(Objects::nonNull)
                            .findFirst()
                            .orElse(null));
        }
    }

    private void refuseGroup(CostLimit limit, @Nullable Interruption interruption) {
        String detail = limit.describeExcess(listPriced(limit, CostPart::getBest));
        if (interruption == null) {
            transaction.refuseByOrigin(listParts(limit).getFirst().member, Refusal.Reason.PRICE, "", detail);
        } else {
            transaction.refuseByOrigin(
                    interruption.part.member,
                    interruption.refusal.getReason(),
                    "",
                    detail + ", and a cheaper route may exist: " + interruption.refusal.getDetail());
        }
    }

    /** Returns the member with the highest price limit at which a route, together with {@code savedMicros}, can still be an improvement. */
    private Reservation limitPrice(CostPart part, long savedMicros) {
        Reservation member = part.member.reservation;
        Reservation best = part.getBest();
        Reservation old = feeds.findReplaced(member);
        long maxMicros = LongMath.saturatedAdd(
                LongMath.saturatedAdd(best.getTotalMicros() - 1, savedMicros),
                old == null ? 0 : old.getTotalMicros() - best.getReplacedCreditMicros());
        ReservationRequest request = Requests.getEffective(member);
        return member.toBuilder()
                .setEffectiveRequest(request.toBuilder()
                        .setMaxPriceMicros(
                                request.hasMaxPriceMicros()
                                        ? Math.min(request.getMaxPriceMicros(), maxMicros)
                                        : maxMicros))
                .build();
    }

    private Reservation addReplacedCredit(Reservation priced, List<Offer> offers) {
        Reservation old = feeds.findReplaced(priced);
        return old == null
                ? priced
                : priced.toBuilder()
                        .setReplacedCreditMicros(Reservations.sumCreditsMicros(
                                ReleaseCredits.beginReplacement(log, old, priced, offers)))
                        .build();
    }

    private long computeExcessMicros(CostLimit limit, Function<CostPart, Reservation> getPriced) {
        return limit.computeExcessMicros(listPriced(limit, getPriced));
    }

    private List<Reservation> listPriced(CostLimit limit, Function<CostPart, Reservation> getPriced) {
        return listParts(limit).stream().map(getPriced).toList();
    }

    private List<CostPart> listParts(CostLimit limit) {
        return limit.requestIds().stream().map(this::getPart).toList();
    }

    private CostPart getPart(String requestId) {
        return Objects.requireNonNull(partsByRequestId.get(requestId), requestId);
    }
}
