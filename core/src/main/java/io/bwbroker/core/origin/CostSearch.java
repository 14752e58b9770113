package io.bwbroker.core.origin;

import com.google.common.math.LongMath;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Requests;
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
 * member of such a feed looks for a cheaper route that is diverse from the best routes of its primaries and backups, until the feed is within
 * its limit or no member has one.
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

    private final class PartQuote extends Negotiation {
        private final Part part;
        private final CostLimit limit;
        private final RouteSearch routeSearch;

        PartQuote(Part part, CostLimit limit, RouteSearch routeSearch) {
            super(
                    CostSearch.this.coordinator,
                    limitPrice(part),
                    routeSearch,
                    CostSearch.this.permit,
                    CostSearch.this.deadline);
            this.part = part;
            this.limit = limit;
            this.routeSearch = routeSearch;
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
            part.cancelQuote();
            long excessMicros = computeExcessMicros(limit);
            Reservation previous = part.best;
            part.best = addReplacedCredit(createPricedOutcome(offers).build(), offers);
            if (computeExcessMicros(limit) < excessMicros) {
                deadline.recordProgress();
                part.diverseParts.stream()
                        .filter(listParts(limit)::contains)
                        .forEach(other -> startSearch(other, limit));
                startSearch(part, limit);
            } else {
                part.best = previous;
                routeSearch.excludeDomainSequence(getRoute());
                startQuote(part, limit, routeSearch);
            }
            checkOutcome(limit);
        }

        @Override
        void finishRefused(Reservation refused, boolean byOrigin) {
            Refusal.Reason reason = refused.getRefusal().getReason();
            part.quote = null;
            if (reason == Refusal.Reason.TIMEOUT || reason == Refusal.Reason.UNREACHABLE) {
                part.interruption = refused.getRefusal();
            }
            checkOutcome(limit);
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
        limits.stream().filter(limit -> computeExcessMicros(limit) > 0).forEach(exceededLimits::add);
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
        if (part.best.getPathCount() == 0 || RequestResolver.hasFixedPath(part.member.reservation)) {
            return;
        }
        List<Route> diverseRoutes = part.diverseParts.stream()
                .map(other -> Reservations.getRoute(other.best))
                .toList();
        try {
            RouteSearch search = coordinator
                    .getResolver()
                    .createRouteSearch(part.member.reservation, diversity, diverseRoutes, false);
            search.excludeDomainSequence(Reservations.getRoute(part.best));
            part.proposedRoutes.forEach(search::excludeRoute);
            startQuote(part, limit, search);
        } catch (InvalidInputException _) {
            // A site or link of the member has left the directory, so it has no other route.
        }
    }

    /** The quote starts in a task of its own, because it may be refused at once. */
    private void startQuote(Part part, CostLimit limit, RouteSearch search) {
        PartQuote quote = new PartQuote(part, limit, search);
        part.quote = quote;
        coordinator.getScheduler().enqueue(() -> {
            if (part.quote == quote) {
                coordinator.startNegotiation(quote);
            }
        });
    }

    private void checkOutcome(CostLimit limit) {
        List<Part> parts = listParts(limit);
        if (computeExcessMicros(limit) == 0) {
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
                    limit.describeExcess(listBest(limit))
                            + (interruption == null
                                    ? ""
                                    : ", and a cheaper route may exist: " + interruption.getDetail()));
        }
    }

    /** Returns the member with the highest price limit at which a route can still be cheaper than its best. */
    private Reservation limitPrice(Part part) {
        Reservation member = part.member.reservation;
        Reservation old = coordinator.getFeeds().findReplaced(member);
        long maxMicros = LongMath.saturatedAdd(
                part.best.getTotalMicros() - 1,
                old == null ? 0 : old.getTotalMicros() - part.best.getReplacedCreditMicros());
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

    private long computeExcessMicros(CostLimit limit) {
        return limit.computeExcessMicros(listBest(limit));
    }

    private List<Reservation> listBest(CostLimit limit) {
        return listParts(limit).stream().map(part -> part.best).toList();
    }

    private List<Part> listParts(CostLimit limit) {
        return limit.requestIds().stream().map(this::getPart).toList();
    }

    private Part getPart(String requestId) {
        return Objects.requireNonNull(partsByRequestId.get(requestId), requestId);
    }
}
