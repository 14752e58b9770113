package io.bwbroker.core.origin.requests;

import com.google.common.collect.Lists;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.model.feed.DiverseRoutes;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.Exclusions;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.routing.RouteSearch;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationOrBuilder;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Determines what the route of a resolved reservation must avoid, and which route to try first. It throws {@link InvalidInputException}. */
record RouteSearchFactory(DomainState state, BrokerEnvironment environment, Feeds feeds) {
    void checkPaths(Reservation reservation) {
        String destinationDomain = getSiteDomain(state, "destination", reservation.getDestination());
        resolveExclusions(reservation);
        resolveFixedRoute(reservation, destinationDomain);
    }

    private Exclusions resolveExclusions(Reservation reservation) {
        ReservationRequest request = Requests.getEffective(reservation);
        if (!request.hasDiverseFromPath()) {
            return Exclusions.NONE;
        }
        Topology topology = state.getConfig().getTopology();
        List<String> links = request.getDiverseFromPath().getLinksList();
        return reservation.getRequest().hasDiverseFromPath()
                ? DiverseRoutes.createExclusions(resolveDiverseFromPath(request), topology)
                : topology.createExclusions(state.getDomainId(), links);
    }

    private Route resolveDiverseFromPath(ReservationRequest request) {
        return feeds.getTopology()
                .resolveRoute(
                        "diverse_from_path",
                        state.getDomainId(),
                        request.getDiverseFromPath().getLinksList());
    }

    private @Nullable Route resolveFixedRoute(Reservation reservation, String destinationDomain) {
        if (!RequestResolver.hasFixedPath(reservation)) {
            return null;
        }
        ReservationRequest request = Requests.getEffective(reservation);
        String field =
                request.hasPath() ? "path" : reservation.getRequest().hasExpectedPath() ? "expected_path" : "extends";
        Route route = state.getConfig()
                .getTopology()
                .resolveRoute(
                        field,
                        state.getDomainId(),
                        request.hasPath() ? request.getPath().getLinksList() : reservation.getPathList());
        if (!route.domains().getLast().equals(destinationDomain)) {
            throw new InvalidInputException(
                    field,
                    "the path ends in " + route.domains().getLast() + ", but the destination is in "
                            + destinationDomain);
        }
        return route;
    }

    RouteSearch createRouteSearch(
            Reservation reservation, Diversity diversity, List<Route> primaryRoutes, boolean protectable) {
        ReservationRequest request = Requests.getEffective(reservation);
        String destinationDomain = getSiteDomain(state, "destination", reservation.getDestination());
        Exclusions exclusions = resolveExclusions(reservation);
        boolean hasExpectedPath = reservation.getRequest().hasExpectedPath();
        Route fixedRoute = resolveFixedRoute(reservation, destinationDomain);
        Route firstRoute = null;
        Exclusions withFailedLinks = null;
        if (fixedRoute == null && (request.hasReplaces() || reservation.getPathCount() > 0)) {
            Reservation old = feeds.findReservation(reservation.getCustomer(), request.getReplaces());
            withFailedLinks = old != null && mayKeepFailedLinks(old, reservation) ? exclusions : null;
            exclusions = exclusions.withLinks(old == null ? List.of() : listFailedLinks(old, reservation));
            boolean searchesAgain = reservation.hasIntent()
                    ? reservation.getPathCount() == 0
                    : reservation.getRequest().getRouteOptions().hasOptimize();
            firstRoute = searchesAgain
                    ? null
                    : findFirstRoute(
                            old == null || reservation.getPathCount() > 0
                                    ? reservation.getPathList()
                                    : old.getPathList(),
                            destinationDomain,
                            exclusions);
        }
        if (reservation.getRemainder()) {
            // It keeps a path that is booked, even one that the customer has let another leg share.
            return new RouteSearch(
                    state, environment, destinationDomain, fixedRoute, null, Exclusions.NONE, /* protectable= */ false);
        }
        List<Route> bookedRoutes = diversity.listBookedRoutes(reservation);
        // A backup to another site may cross the domain in which its primary ends.
        String allowedDomain =
                Reservations.isPrimary(reservation) && !reservation.getRequest().hasDiverseFrom()
                        ? destinationDomain
                        : "";
        Exclusions diverse = addRoutes(addRoutes(exclusions, primaryRoutes, ""), bookedRoutes, allowedDomain);
        // A primary that must move leaves its backups their paths, and so their prices, if it can.
        Exclusions preferred = addRoutes(diverse, diversity.listBackupRoutes(reservation), allowedDomain);
        if (fixedRoute != null
                || (firstRoute != null && exclusions.allowsRoute(firstRoute) && !preferred.allowsRoute(firstRoute))) {
            preferred = diverse;
        }
        Exclusions ideal = addRoutes(preferred, diversity.listFollowerRoutes(reservation), allowedDomain);
        if (fixedRoute != null
                || (firstRoute != null && preferred.allowsRoute(firstRoute) && !ideal.allowsRoute(firstRoute))) {
            ideal = preferred;
        }
        RouteSearch search = new RouteSearch(
                state,
                environment,
                destinationDomain,
                fixedRoute,
                firstRoute,
                ideal,
                protectable || request.getProtectable());
        if (request.getRouteOptions().hasMaxDelayDifferenceUs()) {
            List<Route> otherLegs = new ArrayList<>(primaryRoutes);
            otherLegs.addAll(diversity.listOtherLegRoutes(reservation));
            if (reservation.getRequest().hasDiverseFromPath()) {
                otherLegs.add(resolveDiverseFromPath(reservation.getRequest()));
            }
            search.setOtherLegs(otherLegs);
        }
        if (Feeds.isChange(reservation)) {
            List<Exclusions> choices = Lists.newArrayList(
                    ideal, preferred, diverse, reservation.getMayShareLinks() ? exclusions : diverse);
            if (withFailedLinks != null) {
                choices.add(addRoutes(addRoutes(withFailedLinks, primaryRoutes, ""), bookedRoutes, allowedDomain));
                if (reservation.getMayShareLinks()) {
                    choices.add(withFailedLinks);
                }
            }
            search.setFallbackExclusions(choices.stream().distinct().skip(1).toList());
        }
        if (fixedRoute != null && reservation.getRequest().hasExtendedRequestId()) {
            if (!hasExpectedPath) {
                search.setOutageExclusions(
                        Stream.of(diverse, exclusions).distinct().toList());
            }
            if (!diverse.allowsRoute(fixedRoute) && hasGivenUpDiversity(reservation)) {
                search.setFallbackExclusions(List.of(exclusions));
            }
        }
        return search;
    }

    /** Returns whether an outage has permitted the legs of the feed of {@code extension} to share links, or they already share a risk group. */
    private boolean hasGivenUpDiversity(Reservation extension) {
        FeedState feed = feeds.getFeed(extension);
        // The backup may have ended just before its extra time.
        return feed.listBooked().stream().anyMatch(Reservation::getMayShareLinks)
                || feed.sharesOnlyRisk(feeds.getTopology(), Math.min(feeds.getNowS(), extension.getStartS() - 1));
    }

    private Exclusions addRoutes(Exclusions exclusions, List<Route> routes, String allowedDomain) {
        Exclusions result = exclusions;
        for (Route route : routes) {
            result = result.withLinks(feeds.getTopology().listLinksSharingRisk(route.links()));
            for (String domain : route.getTransitDomains()) {
                result = domain.equals(allowedDomain) ? result : result.withDomain(domain);
            }
        }
        return result;
    }

    @Nullable
    Route findFirstRoute(List<String> path, String destinationDomain, Exclusions exclusions) {
        try {
            Route route = state.getConfig().getTopology().resolveRoute("path", state.getDomainId(), path);
            return route.domains().getLast().equals(destinationDomain)
                    ? substituteParallelLinks(route, exclusions.links())
                    : null;
        } catch (InvalidInputException _) {
            // A link has left the directory.
            return null;
        }
    }

    /** Returns the links of {@code booked} that are out during a part of {@code planned}. */
    static List<String> listFailedLinks(Reservation booked, ReservationOrBuilder planned) {
        return booked.getDisruptionsList().stream()
                .filter(outage -> Disruptions.overlaps(outage, planned.getStartS(), planned.getEndS()))
                .map(Disruption::getLink)
                .toList();
    }

    /**
     * Returns whether {@code replacement} may stay on the failed links of {@code old}, for lack of another route: it adds no load during
     * their outages, and changes more than the path.
     */
    private static boolean mayKeepFailedLinks(Reservation old, Reservation replacement) {
        boolean keepsValues = Reservations.getLeg(old).equals(Reservations.getLeg(replacement))
                && old.getEndS() == replacement.getEndS()
                && replacement.getStartS() >= old.getStartS()
                && replacement.getStartS() <= Math.max(old.getStartS(), replacement.getArrivalMs() / 1000);
        List<Disruption> outages = old.getDisruptionsList().stream()
                .filter(outage -> old.getPathList().contains(outage.getLink())
                        && Disruptions.overlaps(outage, replacement.getStartS(), replacement.getEndS()))
                .toList();
        return !outages.isEmpty()
                && !keepsValues
                && !replacement.getRequest().getReroute()
                && replacement.getMbps() <= old.getMbps()
                && outages.stream()
                        .allMatch(outage -> old.getStartS() <= Math.max(replacement.getStartS(), outage.getStartS())
                                && old.getEndS() >= Math.min(replacement.getEndS(), outage.getEndS()));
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

    static String getSiteDomain(DomainState state, String field, String site) {
        String domain = state.getConfig().getTopology().findSiteDomain(site);
        if (domain == null) {
            throw new InvalidInputException(field, "unknown site " + site);
        }
        return domain;
    }
}
