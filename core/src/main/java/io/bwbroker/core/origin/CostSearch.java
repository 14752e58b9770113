package io.bwbroker.core.origin;

import com.google.common.math.LongMath;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.Exclusions;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds cheaper routes for a group whose votes exceed a {@link CostLimit}. It only quotes, so it holds and records nothing. Each
 * member of such a feed looks for a cheaper route, and then for other routes of the legs that this displaces, until the feed is within its
 * limit or no member has one.
 */
final class CostSearch {
    private static final class Part {
        final Transaction.Member member;
        final List<Part> diverseParts = new ArrayList<>();
        /** A quote ignores the siblings' load, so a hold may fail on a route that it proposes. None is proposed twice. */
        final List<Route> proposedRoutes = new ArrayList<>();

        /** The member with its cheapest known route, and that route's prices. */
        Reservation best;

        @Nullable
        PartQuote quote;

        /** Why the search ended although a cheaper route may exist. */
        @Nullable
        Refusal interruption;

        Part(Transaction.Member member) {
            this.member = member;
            this.best = member.reservation;
        }

        void cancelQuote() {
            if (quote != null) {
                quote.cancel();
                quote = null;
            }
        }
    }

    /**
     * The search for a route of {@code part}, as one step of an improvement that began with a cheaper route of {@code owner}.
     *
     * @param moves the routes that the earlier steps have found
     * @param previous the step that continues once this one has no route left
     */
    private record Step(
            CostLimit limit,
            Part owner,
            Part part,
            Map<Part, Reservation> moves,
            RouteSearch search,
            @Nullable Step previous) {}

    private final class PartQuote extends Negotiation {
        private final Step step;

        PartQuote(Step step) {
            super(
                    CostSearch.this.coordinator,
                    limitPrice(step.part, step.moves),
                    step.search,
                    CostSearch.this.permit,
                    CostSearch.this.deadline);
            this.step = step;
        }

        @Override
        void tryRoute(boolean wasUnreachable) {
            sendQuote();
        }

        @Override
        boolean acceptsUnrecordedRefusal() {
            return true;
        }

        @Override
        void onRouteAvailable(OpenSignal answered, List<Offer> offers) {
            step.owner.cancelQuote();
            step.search.excludeDomainSequence(getRoute());
            Map<Part, Reservation> moves = new LinkedHashMap<>(step.moves);
            moves.put(step.part, addReplacedCredit(createPricedOutcome(offers).build(), offers));
            if (computeExcessMicros(step.limit, moves) >= computeExcessMicros(step.limit, Map.of())) {
                startQuote(step);
                return;
            }
            Part displaced = findDisplacedPart(moves);
            if (displaced == null) {
                applyMoves(step.limit, moves);
            } else {
                RouteSearch search = listParts(step.limit).contains(displaced)
                        ? createSearch(displaced, displaced.diverseParts, moves)
                        : null;
                startQuote(search == null ? step : new Step(step.limit, step.owner, displaced, moves, search, step));
            }
        }

        @Override
        void finishRefused(Reservation refused, boolean byOrigin) {
            Refusal.Reason reason = refused.getRefusal().getReason();
            step.owner.quote = null;
            if (reason == Refusal.Reason.TIMEOUT || reason == Refusal.Reason.UNREACHABLE) {
                step.owner.interruption = refused.getRefusal();
            } else if (step.previous != null) {
                startQuote(step.previous);
            }
            checkOutcome(step.limit);
        }
    }

    private final Coordinator coordinator;
    private final Transaction transaction;
    private final Group group;
    private final Diversity diversity;
    private final RequestQueue.Permit permit;
    private final Deadline deadline;
    private final Runnable holdAction;
    private final Map<String, Part> partsByRequestId = new LinkedHashMap<>();
    private final Map<String, Route> plannedRoutesByRequestId = new HashMap<>();
    private final List<CostLimit> exceededLimits = new ArrayList<>();

    /** {@code holdAction} holds the members again, once {@link #findPlannedRoute} has routes within every limit. */
    CostSearch(
            Coordinator coordinator,
            Transaction transaction,
            Group group,
            Diversity diversity,
            RequestQueue.Permit permit,
            Deadline deadline,
            Runnable holdAction) {
        this.coordinator = coordinator;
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
                coordinator,
                group,
                members.stream().map(member -> member.reservation).toList());
        if (limits.isEmpty()) {
            return true;
        }
        for (Transaction.Member member : members) {
            Transaction.Vote vote = Objects.requireNonNull(member.vote);
            partsByRequestId.computeIfAbsent(member.reservation.getRequestId(), _ -> new Part(member)).best =
                    addReplacedCredit(vote.accepted().build(), vote.offers());
        }
        limits.stream()
                .filter(limit -> computeExcessMicros(limit, Map.of()) > 0)
                .forEach(exceededLimits::add);
        return exceededLimits.isEmpty();
    }

    /** Follows a failed {@link #checkVotes}, once the holds are aborted. It ends with {@code holdAction} or a refusal. */
    void start() {
        partsByRequestId.values().forEach(part -> part.diverseParts.clear());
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
        for (CostLimit limit : List.copyOf(exceededLimits)) {
            if (exceededLimits.contains(limit)) {
                listParts(limit).forEach(part -> startSearch(part, limit));
                checkOutcome(limit);
            }
        }
    }

    void cancel() {
        exceededLimits.clear();
        partsByRequestId.values().forEach(Part::cancelQuote);
    }

    @Nullable
    Route findPlannedRoute(String requestId) {
        return plannedRoutesByRequestId.get(requestId);
    }

    private void startSearch(Part part, CostLimit limit) {
        part.cancelQuote();
        part.interruption = null;
        RouteSearch search = createSearch(part, List.of(), Map.of());
        if (search != null) {
            search.excludeDomainSequence(Reservations.getRoute(part.best));
            startQuote(new Step(limit, part, part, Map.of(), search, null));
        }
    }

    /** Returns null if {@code part} cannot take another route. */
    private @Nullable RouteSearch createSearch(Part part, List<Part> avoidedParts, Map<Part, Reservation> moves) {
        if (part.best.getPathCount() == 0 || RequestResolver.hasFixedPath(part.member.reservation)) {
            return null;
        }
        List<Route> avoidedRoutes =
                avoidedParts.stream().map(other -> getMovedRoute(other, moves)).toList();
        try {
            RouteSearch search = coordinator
                    .getResolver()
                    .createRouteSearch(part.member.reservation, diversity, avoidedRoutes, false);
            part.proposedRoutes.forEach(search::excludeRoute);
            return search;
        } catch (InvalidInputException _) {
            // A site or link of the member has left the directory.
            return null;
        }
    }

    /** The quote starts in a task of its own, because it may be refused at once. */
    private void startQuote(Step step) {
        PartQuote quote = new PartQuote(step);
        step.owner.quote = quote;
        coordinator.getScheduler().enqueue(() -> {
            if (step.owner.quote == quote) {
                coordinator.startNegotiation(quote);
            }
        });
    }

    /** Returns a part that has not moved and is no longer diverse from one that has, or null. */
    private static @Nullable Part findDisplacedPart(Map<Part, Reservation> moves) {
        for (Part moved : moves.keySet()) {
            Exclusions exclusions = Exclusions.NONE.withRoute(getMovedRoute(moved, moves));
            for (Part other : moved.diverseParts) {
                if (!moves.containsKey(other) && !exclusions.allowsRoute(getMovedRoute(other, moves))) {
                    return other;
                }
            }
        }
        return null;
    }

    private static Route getMovedRoute(Part part, Map<Part, Reservation> moves) {
        return Reservations.getRoute(moves.getOrDefault(part, part.best));
    }

    private void applyMoves(CostLimit limit, Map<Part, Reservation> moves) {
        deadline.recordProgress();
        moves.forEach((part, priced) -> part.best = priced);
        listParts(limit).stream()
                .filter(part ->
                        moves.containsKey(part) || part.diverseParts.stream().anyMatch(moves::containsKey))
                .forEach(part -> startSearch(part, limit));
        checkOutcome(limit);
    }

    private void checkOutcome(CostLimit limit) {
        List<Part> parts = listParts(limit);
        if (computeExcessMicros(limit, Map.of()) == 0) {
            parts.forEach(Part::cancelQuote);
            exceededLimits.remove(limit);
            if (exceededLimits.isEmpty()) {
                partsByRequestId.forEach(
                        (requestId, part) -> plannedRoutesByRequestId.put(requestId, Reservations.getRoute(part.best)));
                holdAction.run();
            }
        } else if (parts.stream().allMatch(part -> part.quote == null)) {
            Part cause = parts.stream()
                    .filter(part -> part.interruption != null)
                    .findFirst()
                    .orElse(parts.getFirst());
            Refusal interruption = cause.interruption;
            transaction.refuseByOrigin(
                    cause.member,
                    interruption == null ? Refusal.Reason.PRICE : interruption.getReason(),
                    "",
                    limit.describeExcess(listBest(limit, Map.of()))
                            + (interruption == null
                                    ? ""
                                    : ", and a cheaper route may exist: " + interruption.getDetail()));
        }
    }

    /** Returns the member with the highest price limit at which a route, together with {@code moves}, can still be an improvement. */
    private Reservation limitPrice(Part part, Map<Part, Reservation> moves) {
        Reservation member = part.member.reservation;
        Reservation old = coordinator.getFeeds().findReplaced(member);
        long maxMicros = LongMath.saturatedAdd(
                part.best.getTotalMicros() - 1,
                old == null ? 0 : old.getTotalMicros() - part.best.getReplacedCreditMicros());
        for (Map.Entry<Part, Reservation> move : moves.entrySet()) {
            Reservation best = move.getKey().best;
            long addedCreditMicros =
                    Math.max(0, move.getValue().getReplacedCreditMicros() - best.getReplacedCreditMicros());
            maxMicros = LongMath.saturatedAdd(
                    LongMath.saturatedAdd(maxMicros, addedCreditMicros),
                    best.getTotalMicros() - move.getValue().getTotalMicros());
        }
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
        Reservation old = coordinator.getFeeds().findReplaced(priced);
        return old == null
                ? priced
                : priced.toBuilder()
                        .setReplacedCreditMicros(Reservations.sumCreditsMicros(
                                Release.beginReplacement(coordinator.getLog(), old, priced, offers)))
                        .build();
    }

    private long computeExcessMicros(CostLimit limit, Map<Part, Reservation> moves) {
        return limit.computeExcessMicros(listBest(limit, moves));
    }

    private List<Reservation> listBest(CostLimit limit, Map<Part, Reservation> moves) {
        return listParts(limit).stream()
                .map(part -> moves.getOrDefault(part, part.best))
                .toList();
    }

    private List<Part> listParts(CostLimit limit) {
        return limit.requestIds().stream().map(this::getPart).toList();
    }

    private Part getPart(String requestId) {
        return Objects.requireNonNull(partsByRequestId.get(requestId), requestId);
    }
}
