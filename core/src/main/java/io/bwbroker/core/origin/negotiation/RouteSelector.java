package io.bwbroker.core.origin.negotiation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.origin.routing.Demand;
import io.bwbroker.core.origin.routing.RouteRanking;
import io.bwbroker.core.origin.routing.RouteSearch;
import io.bwbroker.proto.PriceScope;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Connects the route search of one negotiation with what the origin has learned from all. An exact selector quotes each route that may be
 * cheaper than the best known one, until it has the optimum.
 */
final class RouteSelector {
    /** Refusals can lead to further routes with unknown prices. */
    private static final int MAX_SURVEY_COUNT = 4;

    private final Negotiations negotiations;
    private final Reservation reservation;
    private final RouteSearch search;
    private final RouteRanking ranking;

    /** The sequences of the request's first attempt, and of the first on {@code attemptedRoute}. */
    private long firstSequence = Long.MAX_VALUE;

    private long routeSequence;
    private @Nullable Route attemptedRoute;
    /** Whether the latest attempt had siblings, whose load may be the cause of a refusal. */
    private boolean hasSiblings;
    /** Whether it had any context, with which a link may admit more than it does for others, or answer with more. */
    private boolean hasContext;

    /** Whether the latest selection knew all prices of its route. A price that is learned later may make another route the best. */
    private boolean selectedByKnownPrices;

    private @Nullable PriceSurvey survey;
    private int surveyCount;

    RouteSelector(Negotiations negotiations, Reservation reservation, RouteSearch search, boolean exact) {
        this.negotiations = negotiations;
        this.reservation = reservation;
        this.search = search;
        this.ranking = negotiations.memory.createRanking(reservation, exact);
        // A remainder keeps a path that is booked.
        if (!reservation.getRemainder()) {
            search.setOptions(Requests.getEffective(reservation).getRouteOptions());
        }
    }

    RouteSearch.Selection selectRoute() {
        ranking.updateTime();
        return recordSelection(search.selectRoute(ranking));
    }

    /** Also excludes the links that have refused other requests since this one began, if this one could have received the same refusal. */
    RouteSearch.Selection selectRouteAfterRefusal() {
        if (hasContext) {
            return selectRoute();
        }
        ranking.updateTime();
        return recordSelection(ranking.getSharedRefusals().selectRoute(search, firstSequence));
    }

    private RouteSearch.Selection recordSelection(RouteSearch.Selection selection) {
        selectedByKnownPrices = isExact()
                && selection instanceof RouteSearch.Candidate candidate
                && ranking.isPriced(candidate.route());
        return selection;
    }

    /** Returns a route that may be better than {@code quoted}, or null if that is the result. */
    RouteSearch.@Nullable Candidate findBetterRoute(Route quoted) {
        return isExact()
                        && search.wasRanked(quoted)
                        && selectRoute() instanceof RouteSearch.Candidate candidate
                        && ranking.isBetter(candidate.route(), quoted)
                ? candidate
                : null;
    }

    /** Returns whether only its prices can show that {@code route} is the optimum. The other unknown prices are then quoted too. */
    boolean needsQuote(Route route) {
        if (!isExact() || !search.wasRanked(route) || selectedByKnownPrices) {
            return false;
        }
        if ((survey == null || survey.hasEnded())
                && surveyCount < MAX_SURVEY_COUNT
                && !reservation.getRequest().hasReplaces()) {
            surveyCount++;
            survey = negotiations.surveys.startSurvey(
                    reservation.toBuilder().setRequestId(Quote.REQUEST_ID).build(),
                    search.copyForSurvey(search.getExclusions()),
                    ranking);
        }
        return true;
    }

    boolean isExact() {
        return ranking.isExact();
    }

    /** Settles for the known prices. Returns whether those favour another route than {@code route}. */
    boolean abandonOptimum(Route route) {
        endSurvey();
        ranking.abandonExactness();
        return search.wasRanked(route)
                && !ranking.isPriced(route)
                && selectRoute() instanceof RouteSearch.Candidate best
                && ranking.isPriced(best.route());
    }

    void endSurvey() {
        if (survey != null) {
            survey.end();
        }
    }

    Demand getDemand() {
        return ranking.getDemand();
    }

    void recordAttempt(Route route, LocalAttempt local) {
        if (!route.equals(attemptedRoute)) {
            attemptedRoute = route;
            routeSequence = negotiations.sequences.getLastSequence();
            firstSequence = Math.min(firstSequence, routeSequence);
        }
        hasContext = local.hasContext();
        hasSiblings = local.context().hasSiblings();
    }

    /** Returns whether the offers are those that the selection has expected. {@code scopes} is empty for a vote. */
    @CanIgnoreReturnValue
    boolean recordOffers(Route route, OfferList offers, List<PriceScope> scopes) {
        return ranking.addOffers(route, routeSequence, offers, scopes) && selectedByKnownPrices;
    }

    /** Returns whether the refusals of other requests can shorten the search. */
    boolean recordRefusal(Route route, Refusal refusal) {
        if (!hasSiblings) {
            ranking.addRefusal(route, routeSequence, refusal);
        }
        return !hasContext
                && refusal.getReason() == Refusal.Reason.CAPACITY
                && route.links().contains(refusal.getLink());
    }

    void recordUnreachableDomain(Route route, String domainId) {
        ranking.addUnreachableDomain(route, domainId);
    }

    /** Has the prices of the rivals of {@code route} kept current. A request with another objective asks for them itself. */
    void recordChoice(Route route) {
        if (ranking.ranksByLength() && search.wasRanked(route)) {
            negotiations.surveys.recordChoice(reservation, search, route);
        }
    }
}
