package io.bwbroker.core.origin;

import static io.bwbroker.core.InvalidInputException.checkRange;

import io.bwbroker.core.InvalidInputException;
import io.bwbroker.core.Limits;
import io.bwbroker.core.Reply;
import io.bwbroker.core.config.Identifiers;
import io.bwbroker.core.routing.Exclusions;
import io.bwbroker.core.routing.Route;
import io.bwbroker.core.routing.Topology;
import io.bwbroker.core.state.LeaderContext;
import io.bwbroker.core.store.StoreKeys;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.time.Instant;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** Validates a request and turns it into an undecided reservation. It throws {@link InvalidInputException}. */
record RequestResolver(LeaderContext context) {
    private static final long MAX_PAST_START_S = 15 * 60;
    private static final int MAX_YEARS_AHEAD = 2;

    /** Checks what depends on neither time nor state, and returns the form in which retries are compared. */
    static ReservationRequest normalize(ReservationRequest received) {
        ReservationRequest request = removeEmptyPaths(received);
        if (request.hasExtendedRequestId()) {
            checkExtension(request);
        } else {
            checkPresent("source", request.hasSource());
            checkPresent("destination", request.hasDestination());
            checkPresent("mbps", request.hasMbps());
            Identifiers.checkName("source", request.getSource());
            Identifiers.checkName("destination", request.getDestination());
            checkRange("mbps", request.getMbps(), 1, Limits.MAX_MBPS);
        }
        if (request.hasDiverseFrom()) {
            Identifiers.checkRequestId("diverse_from", request.getDiverseFrom());
        }
        checkRange("max_price_micros", request.getMaxPriceMicros(), 0, Long.MAX_VALUE);
        if (request.hasDurationS() == request.hasEndS()) {
            throw new InvalidInputException("duration_s", "exactly one of duration_s and end is required");
        }
        if (request.hasDurationS()) {
            checkRange("duration_s", request.getDurationS(), 1, Limits.MAX_DURATION_S);
        } else if (request.hasStartS()) {
            return request.toBuilder()
                    .clearEndS()
                    .setDurationS(computeDurationS(request.getStartS(), request.getEndS()))
                    .build();
        }
        return request;
    }

    /** Generated clients send an empty list for a list that was not set. */
    static ReservationRequest removeEmptyPaths(ReservationRequest request) {
        if (request.hasPath() && request.getPath().getLinksCount() == 0) {
            return removeEmptyPaths(request.toBuilder().clearPath().build());
        }
        return request.hasDiverseFromPath() && request.getDiverseFromPath().getLinksCount() == 0
                ? request.toBuilder().clearDiverseFromPath().build()
                : request;
    }

    /** Returns the ID of the reservation that {@code request} refers to, or null. */
    static @Nullable String findReferencedId(ReservationRequest request) {
        if (request.hasExtendedRequestId()) {
            return request.getExtendedRequestId();
        }
        return request.hasDiverseFrom() ? request.getDiverseFrom() : null;
    }

    /** {@code request} is normalized. The path of the result is set if the origin may not choose one. */
    Reservation resolve(String customer, String requestId, ReservationRequest request) {
        long nowMs = context.getTimeMs();
        Reservation.Builder reservation = Reservation.newBuilder()
                .setCustomer(customer)
                .setRequestId(requestId)
                .setRequest(request)
                .setArrivalMs(nowMs);
        if (request.hasExtendedRequestId()) {
            Reservation base = getConfirmed("extends", customer, request.getExtendedRequestId());
            if (base.getPhase() != Reservation.Phase.CONFIRMED) {
                throw new InvalidInputException("extends", "the reservation " + base.getRequestId() + " was released");
            }
            if (!context.state().getHeader().getRelationsIndexed()) {
                throw new InvalidInputException(
                        Reply.Kind.UNAVAILABLE, "extends", "the stored extensions are being indexed after an upgrade");
            }
            Reservation root = new Relations(context).findRoot(base);
            checkRelationCount("extends", root, root.getExtensionsCount());
            reservation
                    .setRootRequestId(root.getRequestId())
                    .setSource(base.getSource())
                    .setDestination(base.getDestination())
                    .setMbps(base.getMbps())
                    .setStartS(
                            root.getExtensionsCount() == 0
                                    ? base.getEndS()
                                    : root.getExtensionsList().getLast().getEndS())
                    .addAllPath(base.getPathList());
        } else {
            reservation
                    .setSource(request.getSource())
                    .setDestination(request.getDestination())
                    .setMbps(request.getMbps())
                    .setStartS(request.hasStartS() ? request.getStartS() : nowMs / 1000)
                    .addAllPath(request.getPath().getLinksList());
        }
        if (request.hasDiverseFrom()) {
            Reservation primary = getConfirmed("diverse_from", customer, request.getDiverseFrom());
            checkRelationCount("diverse_from", primary, primary.getBackupsCount());
        }
        checkSites(reservation.getSource(), reservation.getDestination());
        long startS = reservation.getStartS();
        checkStart(request.hasExtendedRequestId() ? "extends" : "start", startS, nowMs / 1000);
        long endS = startS
                + (request.hasDurationS() ? request.getDurationS() : computeDurationS(startS, request.getEndS()));
        if (endS <= nowMs / 1000) {
            throw new InvalidInputException("end", "the interval has already ended, at " + Instant.ofEpochSecond(endS));
        }
        return reservation.setEndS(endS).build();
    }

    /** Validates the path of {@code reservation} and the paths that it must be diverse from. */
    RouteSearch createRouteSearch(Reservation reservation) {
        Topology topology = context.getConfig().getTopology();
        ReservationRequest request = reservation.getRequest();
        String destinationDomain = getSiteDomain("destination", reservation.getDestination());
        Exclusions exclusions = Exclusions.NONE;
        if (request.hasDiverseFrom()) {
            Reservation other = getConfirmed("diverse_from", reservation.getCustomer(), request.getDiverseFrom());
            exclusions = exclusions.withRoute(
                    new Route(other.getHopsList().stream().map(Hop::getDomain).toList(), other.getPathList()));
        }
        if (request.hasDiverseFromPath()) {
            exclusions = exclusions.withRoute(topology.resolveRoute(
                    "diverse_from_path",
                    context.domainId(),
                    request.getDiverseFromPath().getLinksList()));
        }
        Route fixedRoute = null;
        if (request.hasPath() || request.hasExtendedRequestId()) {
            String field = request.hasPath() ? "path" : "extends";
            fixedRoute = topology.resolveRoute(field, context.domainId(), reservation.getPathList());
            if (!fixedRoute.domains().getLast().equals(destinationDomain)) {
                throw new InvalidInputException(
                        field,
                        "the path ends in " + fixedRoute.domains().getLast() + ", but the destination is in "
                                + destinationDomain);
            }
        }
        return new RouteSearch(context, destinationDomain, fixedRoute, exclusions, request.getProtectable());
    }

    private Reservation getConfirmed(String field, String customer, String requestId) {
        Reservation reservation = context.log().findReservation(StoreKeys.createReservationKey(customer, requestId));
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
        if (!origin.equals(context.domainId())) {
            throw new InvalidInputException(
                    Reply.Kind.NOT_ORIGIN,
                    "source",
                    "the origin of " + source + " is " + origin + ", not " + context.domainId());
        }
        if (source.equals(destination)) {
            throw new InvalidInputException("destination", "must differ from source");
        }
    }

    private String getSiteDomain(String field, String site) {
        String domain = context.getConfig().getTopology().findSiteDomain(site);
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

    private static void checkStart(String field, long startS, long nowS) {
        if (startS < nowS - MAX_PAST_START_S) {
            throw new InvalidInputException(
                    field, "the start is more than 15 minutes before " + Instant.ofEpochSecond(nowS));
        }
        boolean near = startS - nowS <= MAX_YEARS_AHEAD * 365L * 86_400;
        if (!near
                && startS
                        > Instant.ofEpochSecond(nowS)
                                .atOffset(ZoneOffset.UTC)
                                .plusYears(MAX_YEARS_AHEAD)
                                .toEpochSecond()) {
            throw new InvalidInputException(
                    field, "the start is more than two years after " + Instant.ofEpochSecond(nowS));
        }
    }

    private static long computeDurationS(long startS, long endS) {
        long durationS = endS - startS;
        if (endS <= startS || durationS < 1 || durationS > Limits.MAX_DURATION_S) {
            throw new InvalidInputException(
                    "end", "must be after the start, by at most " + Limits.MAX_DURATION_S + " s");
        }
        return durationS;
    }

    private static void checkExtension(ReservationRequest request) {
        Identifiers.checkRequestId("extends", request.getExtendedRequestId());
        checkNotInExtension("source", request.hasSource());
        checkNotInExtension("destination", request.hasDestination());
        checkNotInExtension("mbps", request.hasMbps());
        checkNotInExtension("start", request.hasStartS());
        checkNotInExtension("path", request.hasPath());
        checkNotInExtension("diverse_from", request.hasDiverseFrom());
        checkNotInExtension("diverse_from_path", request.hasDiverseFromPath());
        checkNotInExtension("protectable", request.getProtectable());
    }

    private static void checkNotInExtension(String field, boolean present) {
        if (present) {
            throw new InvalidInputException(
                    field, "cannot be combined with extends, which takes it from the other reservation");
        }
    }

    private static void checkPresent(String field, boolean present) {
        if (!present) {
            throw new InvalidInputException(field, "is required");
        }
    }
}
