package io.bwbroker.core.origin.negotiation;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.routing.RouteMetric;
import io.bwbroker.core.origin.attempts.OpenSignal;
import io.bwbroker.core.origin.attempts.Operation;
import io.bwbroker.core.origin.routing.RouteRanking;
import io.bwbroker.core.origin.routing.RouteSearch;
import io.bwbroker.core.state.PathMonitor;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** Quotes, several at a time, the routes that may be the best for a request and have an unknown price. Its only result is what the ranking learns. */
final class PriceSurvey {
    private static final int MAX_OPEN_QUOTE_COUNT = 8;
    private static final int MAX_QUOTE_COUNT = 256;

    private final class RouteQuote extends Operation {
        final Route route;
        final OpenSignal signal;

        RouteQuote(Route route) {
            this.route = route;
            LocalAttempt local = new LocalAttempt(
                    negotiations.createAttempt(reservation, route), AttemptContext.getDefaultInstance());
            negotiations.attempts.registerAttempt(local, this);
            this.signal = new OpenSignal(negotiations.attempts, local, Signal.Type.QUOTE);
        }

        @Override
        public void onSignal(Signal answer) {
            long sequence = signal.local.attempt().getSequence();
            switch (answer.getType()) {
                case CLEAR ->
                    ranking.addOffers(
                            route, sequence, OfferList.copyOf(answer.getOffersList()), answer.getPriceScopesList());
                case BLOCKED -> {
                    metFullLink |= answer.getRefusal().getReason() == Refusal.Reason.CAPACITY;
                    ranking.addRefusal(route, sequence, answer.getRefusal());
                    search.addRefusal(route, answer.getRefusal());
                }
                case UNREACHABLE ->
                    search.addUnreachableBorder(route, answer.getRefusal().getDomain());
                default -> search.excludeDomainSequence(route);
            }
            signal.close();
            openQuotes.remove(this);
            scheduleStep();
        }
    }

    private final Negotiations negotiations;
    private final Reservation reservation;
    private final RouteSearch search;
    private final RouteRanking ranking;
    private final Consumer<PriceSurvey> onEnd;
    private final List<RouteQuote> openQuotes = new ArrayList<>();
    /** The rank of the first route. A route of a worse rank matters only after refusals, and then gets a survey of its own. */
    private long maxRank;

    private int quoteCount;
    private boolean stepScheduled;
    private boolean ended;
    private boolean metFullLink;

    /** {@code search} is a result of {@link RouteSearch#copyForSurvey}, and {@code ranking} is exact. */
    PriceSurvey(
            Negotiations negotiations,
            Reservation reservation,
            RouteSearch search,
            RouteRanking ranking,
            Consumer<PriceSurvey> onEnd) {
        this.negotiations = negotiations;
        this.reservation = reservation;
        this.search = search;
        this.ranking = ranking;
        this.onEnd = onEnd;
        scheduleStep();
    }

    boolean hasMetFullLink() {
        return metFullLink;
    }

    boolean hasEnded() {
        return ended;
    }

    void end() {
        if (!ended) {
            ended = true;
            openQuotes.forEach(quote -> quote.signal.close());
            onEnd.accept(this);
        }
    }

    /** Each search gets a turn of its own on the state thread. */
    private void scheduleStep() {
        if (!stepScheduled) {
            stepScheduled = true;
            negotiations.scheduler.schedule(0, this::runStep);
        }
    }

    private void runStep() {
        stepScheduled = false;
        if (ended || openQuotes.size() == MAX_OPEN_QUOTE_COUNT) {
            return;
        }
        if (quoteCount < MAX_QUOTE_COUNT && quoteNextRoute()) {
            scheduleStep();
        } else if (openQuotes.isEmpty()) {
            end();
        }
    }

    private boolean quoteNextRoute() {
        Set<String> quotedDomains = new HashSet<>();
        openQuotes.forEach(quote -> quotedDomains.addAll(quote.route.domains()));
        ranking.updateTime();
        RouteMetric metric = ranking.preferUnpricedRoutes(quotedDomains);
        if (!(search.selectRoute(metric) instanceof RouteSearch.Candidate candidate)
                || !revealsPrice(candidate.route(), quotedDomains)) {
            return false;
        }
        Route route = candidate.route();
        if (isBehindQueue(route)) {
            return false;
        }
        long rank = Objects.requireNonNull(metric.sumCosts(route)).rank();
        if (quoteCount == 0) {
            if (!search.hasRival(route, metric)) {
                return false;
            }
            maxRank = rank;
            negotiations.scheduler.schedule(Limits.DEADLINE_MS, this::end);
        } else if (rank > maxRank) {
            return false;
        }
        quoteCount++;
        openQuotes.add(new RouteQuote(route));
        return true;
    }

    /** Returns whether the answer of {@code route} may arrive after the survey's end, so that its quote would only lengthen a queue. */
    private boolean isBehindQueue(Route route) {
        PathMonitor monitor = negotiations.scheduler.getOutbox().getPathMonitor();
        return monitor.getQueueingMs(route.domains().get(1)) >= Limits.DEADLINE_MS;
    }

    private boolean revealsPrice(Route route, Set<String> quotedDomains) {
        for (int i = 1; i < route.domains().size(); i++) {
            String domain = route.domains().get(i);
            if (!quotedDomains.contains(domain) && !ranking.isPriced(route.getUpstreamDomain(i), domain)) {
                return true;
            }
        }
        return false;
    }
}
