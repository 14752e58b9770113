package io.bwbroker.core.origin.routing;

import io.bwbroker.core.admission.RefusalScopes;
import io.bwbroker.core.model.routing.Exclusions;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.routing.RouteConstraints;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.proto.PriceScope;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the refusals and offers that one request has received imply for its other routes. A domain's statement excludes only
 * routes through that domain, which it could refuse one by one anyway.
 */
final class RouteKnowledge {
    private static final int MAX_SINGLE_ROUTE_REFUSALS = 16;

    private final RouteConstraints constraints = new RouteConstraints();
    /** For each transit domain, the number of its refusals that excluded only one sequence of domains or links. */
    private final Map<String, Integer> singleRouteRefusalCounts = new HashMap<>();

    private Exclusions exclusions;
    private boolean everyRouteExcluded;

    RouteKnowledge(Exclusions exclusions) {
        this.exclusions = exclusions;
    }

    Exclusions getExclusions() {
        return exclusions;
    }

    RouteConstraints getConstraints() {
        return constraints;
    }

    /** Returns whether the first or the last domain has refused in a way that no route avoids. */
    boolean isEveryRouteExcluded() {
        return everyRouteExcluded;
    }

    /** Returns the transit domains that refuse route after route. Trying them all first could use up the deadline. */
    List<String> listFrequentlyRefusingDomains() {
        return singleRouteRefusalCounts.entrySet().stream()
                .filter(entry -> entry.getValue() >= MAX_SINGLE_ROUTE_REFUSALS)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** {@code refusal} is from a domain of {@code route}. It excludes at least that route. */
    void addRefusal(Route route, Refusal refusal, Topology topology) {
        String linkId = refusal.getLink();
        if (route.links().contains(linkId)) {
            exclusions = exclusions.withLinks(listRefusedLinks(route, refusal, topology));
        } else if (!linkId.isEmpty() || route.links().isEmpty()) {
            // An access link, or the only domain of the only route.
            everyRouteExcluded = true;
        } else {
            excludeScope(route, route.domains().indexOf(refusal.getDomain()), RefusalScopes.getScope(refusal));
            if (refusal.getRefusesLongerPaths()) {
                constraints.limitDomainCount(
                        refusal.getDomain(), route.domains().size() - 1);
            }
            if (refusal.getScope() == Refusal.Scope.ALL_LINKS && refusal.getOtherFullLinksCount() > 0) {
                excludeParallelLinks(route, Set.copyOf(refusal.getOtherFullLinksList()), topology);
            }
        }
    }

    /** Returns the inter-domain links that {@code refusal} rules out. A domain is believed only about those that it owns or that are on {@code route}. */
    static List<String> listRefusedLinks(Route route, Refusal refusal, Topology topology) {
        return Stream.concat(
                        Stream.of(refusal.getLink()).filter(route.links()::contains),
                        refusal.getOtherFullLinksList().stream()
                                .filter(otherId -> refusal.getDomain().equals(topology.findLinkOwner(otherId))))
                .toList();
    }

    /** Excludes the routes that differ from {@code route} only by those of {@code linkIds} that are parallel to its own. */
    private void excludeParallelLinks(Route route, Set<String> linkIds, Topology topology) {
        List<String> refusedIds = new ArrayList<>(route.links());
        for (int i = 0; i < route.links().size(); i++) {
            topology.listLinks(route.domains().get(i), route.domains().get(i + 1)).stream()
                    .filter(linkIds::contains)
                    .forEach(refusedIds::add);
        }
        constraints.excludeLinkSet(refusedIds);
    }

    /** {@code answer} is {@code HELD} or {@code CLEAR}, with one offer for each domain of {@code route}. */
    void addPrices(Route route, Signal answer) {
        for (int i = 0; i < answer.getOffersCount(); i++) {
            String domain = route.domains().get(i);
            long priceMicros = answer.getOffers(i).getPriceMicros();
            constraints.addPrice(route.getUpstreamDomain(i), domain, priceMicros);
            PriceScope scope =
                    i < answer.getPriceScopesCount() ? answer.getPriceScopes(i) : PriceScope.getDefaultInstance();
            if (scope.getIsDefault()) {
                constraints.setDefaultPrice(domain, priceMicros, scope.getExceptedNeighboursList());
            }
        }
    }

    private void excludeScope(Route route, int index, Refusal.Scope scope) {
        List<String> domains = route.domains();
        boolean transit = index > 0 && index < route.links().size();
        if (scope == Refusal.Scope.ALL_DOMAINS || scope == Refusal.Scope.ALL_LINKS) {
            if (scope == Refusal.Scope.ALL_DOMAINS) {
                constraints.excludeDomainSequence(route);
            } else {
                constraints.excludeRoute(route);
            }
            if (transit) {
                singleRouteRefusalCounts.merge(domains.get(index), 1, Integer::sum);
            }
            return;
        }
        // The first domain's upstream and the last domain's downstream are the same on every route.
        boolean byUpstream =
                index > 0 && (scope == Refusal.Scope.UPSTREAM || scope == Refusal.Scope.UPSTREAM_AND_DOWNSTREAM);
        boolean byDownstream = index < route.links().size()
                && (scope == Refusal.Scope.DOWNSTREAM || scope == Refusal.Scope.UPSTREAM_AND_DOWNSTREAM);
        if (byUpstream && byDownstream) {
            constraints.excludeTransit(domains.get(index - 1), domains.get(index), domains.get(index + 1));
        } else if (byUpstream || byDownstream) {
            int fromIndex = byUpstream ? index - 1 : index;
            exclusions =
                    exclusions.withBorder(new Exclusions.Border(domains.get(fromIndex), domains.get(fromIndex + 1)));
        } else if (transit) {
            exclusions = exclusions.withDomain(domains.get(index));
        } else {
            everyRouteExcluded = true;
        }
    }
}
