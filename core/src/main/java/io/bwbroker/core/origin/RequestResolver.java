package io.bwbroker.core.origin;

import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.Exclusions;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Segment;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Validates a request and turns it into an undecided reservation. It throws {@link InvalidInputException}. */
record RequestResolver(DomainState state, LeaderLog log, BrokerEnvironment environment) {
    private static final long MAX_PAST_START_S = 15 * 60;
    private static final int MAX_YEARS_AHEAD = 2;

    /** {@code request} is normalized. The path of the result is set if the origin may not choose one. */
    Reservation resolve(String customer, String requestId, ReservationRequest request) {
        long nowMs = environment.getDomainTimeMs();
        long nowS = nowMs / 1000;
        Reservation.Builder reservation = Reservation.newBuilder()
                .setCustomer(customer)
                .setRequestId(requestId)
                .setRequest(request)
                .setArrivalMs(nowMs);
        if (request.hasExtendedRequestId()) {
            resolveExtension(reservation, request);
        } else if (request.hasReplaces()) {
            resolveReplacement(reservation, request, nowS);
        } else {
            reservation
                    .setSource(request.getSource())
                    .setDestination(request.getDestination())
                    .setMbps(request.getMbps())
                    .addAllPath(request.getPath().getLinksList());
            setInterval(reservation, request, request.hasStartS() ? request.getStartS() : nowS);
        }
        checkSites(reservation.getSource(), reservation.getDestination());
        checkStart(request.hasExtendedRequestId() ? "extends" : "start", reservation.getStartS(), nowS);
        if (reservation.getEndS() <= nowS) {
            throw new InvalidInputException(
                    "end", "the interval has already ended, at " + Instant.ofEpochSecond(reservation.getEndS()));
        }
        return reservation.build();
    }

    /** Returns the route that {@code reservation} must be diverse from, or null. */
    @Nullable
    Route findPrimaryRoute(Reservation reservation) {
        ReservationRequest request = Requests.getEffective(reservation);
        if (!request.hasDiverseFrom()) {
            return null;
        }
        Reservation primary = new Relations(state, log)
                .findSuccessor(getConfirmed("diverse_from", reservation.getCustomer(), request.getDiverseFrom()));
        checkRelationCount("diverse_from", primary, primary.getBackupsCount());
        return Relations.getRoute(primary);
    }

    RouteSearch createRouteSearch(Reservation reservation) {
        return createRouteSearch(reservation, findPrimaryRoute(reservation), false);
    }

    /** Validates the path of {@code reservation} and the paths that it must be diverse from. */
    RouteSearch createRouteSearch(Reservation reservation, @Nullable Route primaryRoute, boolean protectable) {
        Topology topology = state.getConfig().getTopology();
        ReservationRequest request = Requests.getEffective(reservation);
        String destinationDomain = getSiteDomain("destination", reservation.getDestination());
        Exclusions exclusions = primaryRoute == null ? Exclusions.NONE : Exclusions.NONE.withRoute(primaryRoute);
        if (request.hasDiverseFromPath()) {
            exclusions = exclusions.withRoute(topology.resolveRoute(
                    "diverse_from_path",
                    state.getDomainId(),
                    request.getDiverseFromPath().getLinksList()));
        }
        Route fixedRoute = null;
        Route firstRoute = null;
        if (request.hasPath() || request.hasExtendedRequestId()) {
            String field = request.hasPath() ? "path" : "extends";
            fixedRoute = topology.resolveRoute(field, state.getDomainId(), reservation.getPathList());
            if (!fixedRoute.domains().getLast().equals(destinationDomain)) {
                throw new InvalidInputException(
                        field,
                        "the path ends in " + fixedRoute.domains().getLast() + ", but the destination is in "
                                + destinationDomain);
            }
        } else if (request.hasReplaces()) {
            Reservation old = getConfirmed("replaces", reservation.getCustomer(), request.getReplaces());
            exclusions = exclusions.withLinks(old.getDisruptionsList().stream()
                    .filter(outage -> Disruptions.overlaps(outage, reservation.getStartS(), reservation.getEndS()))
                    .map(Disruption::getLink)
                    .toList());
            firstRoute = Relations.getRoute(old).domains().getLast().equals(destinationDomain)
                    ? substituteParallelLinks(Relations.getRoute(old), exclusions.links())
                    : null;
            for (Reservation backup : new Relations(state, log).listBackups(old)) {
                if (state.findUndecidedReplacement(backup) == null) {
                    exclusions = exclusions.withRoute(Relations.getRoute(backup));
                }
            }
        }
        return new RouteSearch(
                state,
                environment,
                destinationDomain,
                fixedRoute,
                firstRoute,
                exclusions,
                protectable || request.getProtectable());
    }

    /** Replaces each of {@code excludedLinks} that has a parallel link. The same domains need no search for a price. */
    private Route substituteParallelLinks(Route route, Set<String> excludedLinks) {
        Topology topology = state.getConfig().getTopology();
        List<String> links = new ArrayList<>(route.links());
        for (int i = 0; i < links.size(); i++) {
            if (excludedLinks.contains(links.get(i))) {
                String from = route.domains().get(i);
                String to = route.domains().get(i + 1);
                List<String> candidates = Stream.of(from, to)
                        .flatMap(owner -> topology.listOwnedLinks(owner).stream())
                        .filter(link -> !excludedLinks.contains(link) && to.equals(topology.findNextDomain(from, link)))
                        .toList();
                if (!candidates.isEmpty()) {
                    links.set(i, candidates.get(environment.getRandom().nextInt(candidates.size())));
                }
            }
        }
        return new Route(route.domains(), links);
    }

    /** Returns the origin's segment of the reservation that {@code reservation} replaces, or null if that is no longer booked. */
    @Nullable
    Segment findReplacedSegment(Reservation reservation) {
        Reservation old = getConfirmed(
                "replaces", reservation.getCustomer(), reservation.getRequest().getReplaces());
        return old.getPhase() == Reservation.Phase.CONFIRMED ? log.findSegment(old.getAttempt()) : null;
    }

    private void resolveExtension(Reservation.Builder reservation, ReservationRequest request) {
        Reservation base = getConfirmed("extends", reservation.getCustomer(), request.getExtendedRequestId());
        checkUnreleased("extends", base);
        Reservation root = new Relations(state, log).findRoot(base);
        checkRelationCount("extends", root, root.getExtensionsCount());
        reservation
                .setRootRequestId(root.getRequestId())
                .setSource(base.getSource())
                .setDestination(base.getDestination())
                .setMbps(base.getMbps())
                .addAllPath(base.getPathList());
        setInterval(
                reservation,
                request,
                root.getExtensionsCount() == 0
                        ? base.getEndS()
                        : Math.max(
                                base.getEndS(),
                                root.getExtensionsList().getLast().getEndS()));
        Map<String, String> labels = Requests.getEffective(base).getLabelsMap();
        if (request.getLabelsCount() == 0 && !labels.isEmpty()) {
            reservation.setEffectiveRequest(request.toBuilder().putAllLabels(labels));
        }
    }

    /** The loser of a race is refused rather than rejected, so a reservation that was replaced passes here. */
    private void resolveReplacement(Reservation.Builder reservation, ReservationRequest request, long nowS) {
        Reservation old = getConfirmed("replaces", reservation.getCustomer(), request.getReplaces());
        if (old.getReplacedBy().isEmpty()) {
            checkUnreleased("replaces", old);
        }
        checkRelationCount("replaces", old, old.getReplacementCount());
        reservation
                .setReplacementCount(old.getReplacementCount() + 1)
                .setSource(request.hasSource() ? request.getSource() : old.getSource())
                .setDestination(request.hasDestination() ? request.getDestination() : old.getDestination())
                .setMbps(request.hasMbps() ? request.getMbps() : old.getMbps());
        boolean sameSites = reservation.getSource().equals(old.getSource())
                && reservation.getDestination().equals(old.getDestination());
        ReservationRequest effective = inheritConstraints(request, Requests.getEffective(old), sameSites);
        reservation
                .setEffectiveRequest(effective)
                .addAllPath(effective.getPath().getLinksList());
        setInterval(
                reservation,
                request.hasDurationS() || request.hasEndS()
                        ? request
                        : request.toBuilder()
                                .setDurationS(old.getEndS() - old.getStartS())
                                .build(),
                request.hasStartS() ? request.getStartS() : old.getStartS());
        if (reservation.getStartS() >= old.getStartS() && reservation.getStartS() < old.getEndS()) {
            // The old reservation has delivered the time until now, and stays charged for it.
            reservation.setStartS(Math.max(reservation.getStartS(), nowS));
        }
        Reservation root = new Relations(state, log).findRoot(old);
        if (root != old && reservation.getStartS() >= root.getEndS()) {
            reservation.setRootRequestId(root.getRequestId());
        }
    }

    private static ReservationRequest inheritConstraints(
            ReservationRequest request, ReservationRequest old, boolean sameSites) {
        ReservationRequest.Builder effective = request.toBuilder();
        if (request.getLabelsCount() == 0) {
            effective.putAllLabels(old.getLabelsMap());
        }
        if (!request.hasMaxPriceMicros() && old.hasMaxPriceMicros() && !old.getImplicitPriceLimit()) {
            effective.setMaxPriceMicros(old.getMaxPriceMicros());
        }
        if (!request.hasPath() && old.getPath().getLinksCount() > 0 && sameSites && !request.getReroute()) {
            effective.setPath(old.getPath());
        }
        if (!request.hasDiverseFrom() && old.hasDiverseFrom()) {
            effective.setDiverseFrom(old.getDiverseFrom());
        }
        if (!request.hasDiverseFromPath() && old.hasDiverseFromPath()) {
            effective.setDiverseFromPath(old.getDiverseFromPath());
        }
        return effective.build();
    }

    private static void setInterval(Reservation.Builder reservation, ReservationRequest request, long startS) {
        reservation
                .setStartS(startS)
                .setEndS(startS
                        + (request.hasDurationS()
                                ? request.getDurationS()
                                : RequestSyntax.computeDurationS(startS, request.getEndS())));
    }

    private void checkUnreleased(String field, Reservation other) {
        if (other.getPhase() != Reservation.Phase.CONFIRMED) {
            throw new InvalidInputException(
                    field,
                    "the reservation " + other.getRequestId()
                            + (other.getReplacedBy().isEmpty()
                                    ? " was released"
                                    : " was replaced by " + other.getReplacedBy()));
        }
        if (!state.getHeader().getRelationsIndexed()) {
            throw new InvalidInputException(
                    Reply.Kind.UNAVAILABLE, field, "the stored extensions are being indexed after an upgrade");
        }
    }

    private Reservation getConfirmed(String field, String customer, String requestId) {
        Reservation reservation = log.findReservation(StoreKeys.createReservationKey(customer, requestId));
        if (reservation == null) {
            throw new InvalidInputException(field, "this origin has no reservation " + requestId);
        }
        return switch (reservation.getPhase()) {
            case CONFIRMED, RELEASING, RELEASED -> reservation;
            case UNDECIDED, COMMITTING ->
                throw new InvalidInputException(
                        Reply.Kind.UNAVAILABLE, field, "the outcome of " + requestId + " is not known yet");
            case REFUSED, UNRECOGNIZED ->
                throw new InvalidInputException(field, "the reservation " + requestId + " was refused");
        };
    }

    private void checkSites(String source, String destination) {
        String origin = getSiteDomain("source", source);
        if (!origin.equals(state.getDomainId())) {
            throw new InvalidInputException(
                    Reply.Kind.NOT_ORIGIN,
                    "source",
                    "the origin of " + source + " is " + origin + ", not " + state.getDomainId());
        }
        if (source.equals(destination)) {
            throw new InvalidInputException("destination", "must differ from source");
        }
    }

    private String getSiteDomain(String field, String site) {
        String domain = state.getConfig().getTopology().findSiteDomain(site);
        if (domain == null) {
            throw new InvalidInputException(field, "unknown site " + site);
        }
        return domain;
    }

    private static void checkRelationCount(String field, Reservation other, int count) {
        if (count >= Relations.MAX_COUNT) {
            throw new InvalidInputException(
                    field,
                    Relations.MAX_COUNT + " reservations already refer to " + other.getRequestId() + " in this way");
        }
    }

    static long getMaxStartS(long nowS) {
        return Instant.ofEpochSecond(nowS)
                .atOffset(ZoneOffset.UTC)
                .plusYears(MAX_YEARS_AHEAD)
                .toEpochSecond();
    }

    private static void checkStart(String field, long startS, long nowS) {
        if (startS < nowS - MAX_PAST_START_S) {
            throw new InvalidInputException(
                    field, "the start is more than 15 minutes before " + Instant.ofEpochSecond(nowS));
        }
        boolean near = startS - nowS <= MAX_YEARS_AHEAD * 365L * 86_400;
        if (!near && startS > getMaxStartS(nowS)) {
            throw new InvalidInputException(
                    field, "the start is more than two years after " + Instant.ofEpochSecond(nowS));
        }
    }
}
