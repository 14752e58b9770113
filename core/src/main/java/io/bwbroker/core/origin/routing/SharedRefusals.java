package io.bwbroker.core.origin.routing;

import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.routing.RouteMetric;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Lets one request use the refusals of others as proof. A transit domain can forge the refusal that it relays, so one counts only if this
 * request would reach each of its relays too.
 */
public final class SharedRefusals {
    /** Bounds the searches in one wake-up of the state thread. The next route is then attempted, although a refusal is expected. */
    private static final int MAX_ADOPTED_REFUSALS = 16;

    private final FullLinks fullLinks;
    private final RouteRanking ranking;
    /** The domains that could have refused this request in another's name anyway. */
    private final Set<String> trustedDomains = new HashSet<>();

    SharedRefusals(FullLinks fullLinks, RouteRanking ranking) {
        this.fullLinks = fullLinks;
        this.ranking = ranking;
    }

    void trustDomains(List<String> domains) {
        trustedDomains.addAll(domains);
    }

    /** Selects a route without the links that have refused a part of the demand in an attempt from {@code minSequence} on. */
    public RouteSearch.Selection selectRoute(RouteSearch search, long minSequence) {
        RouteMetric replayed =
                search.replayCrankback(ranking, (linkId, isReached) -> hasRefusal(linkId, minSequence, isReached));
        return replayed != null ? search.selectRoute(replayed) : replayRouteByRoute(search, minSequence);
    }

    /** Needs one search for each refusal, but obeys every constraint. */
    private RouteSearch.Selection replayRouteByRoute(RouteSearch search, long minSequence) {
        // Every route over a link reaches its ends.
        RouteMetric metric = ranking.filterSteps(step -> !hasRefusal(
                step.linkId(), minSequence, domain -> domain.equals(step.from()) || domain.equals(step.to())));
        RouteSearch.Selection selection;
        int adoptedCount = 0;
        do {
            selection = search.selectRoute(metric);
        } while (adoptedCount++ < MAX_ADOPTED_REFUSALS
                && selection instanceof RouteSearch.Candidate candidate
                && adoptRefusal(candidate.route(), minSequence));
        return selection;
    }

    /** Looks for a refusal that an attempt on {@code route} could receive too. Returns whether the domains that would relay it were not all trusted. */
    private boolean adoptRefusal(Route route, long minSequence) {
        for (int i = 0; i < route.links().size(); i++) {
            List<String> reached = route.domains().subList(0, i + 2);
            if (hasRefusal(route.links().get(i), minSequence, reached::contains)) {
                // The domain behind the link may never see an attempt that the link refuses.
                return trustedDomains.addAll(reached.subList(1, i + 1));
            }
        }
        return false;
    }

    private boolean hasRefusal(String linkId, long minSequence, Predicate<String> isReached) {
        return fullLinks.hasRefusedSince(
                linkId,
                ranking.getDemand(),
                minSequence,
                domain -> trustedDomains.contains(domain) || isReached.test(domain));
    }
}
