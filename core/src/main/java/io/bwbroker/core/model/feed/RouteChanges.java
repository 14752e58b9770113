package io.bwbroker.core.model.feed;

import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.RouteOptions;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The reservations that a revision moves because of the route options, by request ID.
 *
 * @param violatingIds their paths miss a limit
 * @param reselectedIds their routes are searched for again, without a preference for the present ones
 */
public record RouteChanges(Set<String> violatingIds, Set<String> reselectedIds) {
    static final RouteChanges NONE = new RouteChanges(Set.of(), Set.of());

    /** Without {@code reselectsAll}, only a change of {@code optimize} reselects a route. A fixed path is never reselected. */
    public static RouteChanges create(
            FeedState feed, FeedRevision revision, Topology topology, long nowS, boolean reselectsAll) {
        List<Reservation> live = feed.listLive(nowS);
        RouteOptions present = feed.feed().getRouteOptions();
        RouteOptions revised = RouteTerms.reviseOptions(present, revision);
        Function<Reservation, RouteOptions> getRevised = part -> RouteTerms.narrowOptions(
                revised,
                RouteTerms.removeRevisedFields(Requests.getEffective(part).getOwnRouteOptions(), revision));
        Set<String> reselectedIds = live.stream()
                .filter(part -> reselectsAll
                        || getRevised.apply(part).getOptimize()
                                != RouteTerms.getOptions(present, part).getOptimize())
                .filter(part -> part.getPathCount() > 0 && !keepsFixedPath(part, revision))
                .map(Reservation::getRequestId)
                .collect(Collectors.toSet());
        // Extra time leaves the booked time alone.
        boolean checksLimits = revision.hasRouteOptions() || !revision.hasExtendS();
        return new RouteChanges(
                checksLimits ? RouteViolations.listRequestIds(live, getRevised, topology, nowS) : Set.of(),
                reselectedIds);
    }

    boolean mustMove(Reservation part) {
        return violatingIds.contains(part.getRequestId()) || isReselected(part);
    }

    boolean isReselected(Reservation part) {
        return reselectedIds.contains(part.getRequestId());
    }

    private static boolean keepsFixedPath(Reservation part, FeedRevision revision) {
        return (Reservations.isPrimary(part) && revision.hasPath())
                || (Reservations.isOnFixedPath(part) && !Revisions.isCleared(revision, "path"));
    }
}
