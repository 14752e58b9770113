package io.bwbroker.core.origin.negotiation;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.origin.requests.RequestResolver;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Alternatives;
import io.bwbroker.proto.Reservation;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds what would fit instead of an unavailable quote. The links that refused it cut every route, so nothing fits before the best
 * of their own alternatives. That one is quoted next, until a quote is available.
 */
public final class AlternativeSearch {
    /** After this time from the start of the first quote, what has not been found is reported as absent. */
    private static final long TIMEOUT_MS = 4500;

    private enum Dimension {
        MBPS,
        EARLIER_START,
        LATER_START;

        /** Returns the variant of {@code request} that the alternative of one link suggests, if it is a step forward. */
        @Nullable
        Reservation createVariant(Reservation request, Alternatives link) {
            if (this == MBPS) {
                return link.getMaxMbps() > 0 && link.getMaxMbps() < request.getMbps()
                        ? request.toBuilder().setMbps(link.getMaxMbps()).build()
                        : null;
            }
            long startS = this == EARLIER_START ? link.getEarlierStartS() : link.getLaterStartS();
            long nowS = request.getArrivalMs() / 1000;
            boolean forward = this == EARLIER_START ? startS < request.getStartS() : startS > request.getStartS();
            return forward && startS >= nowS && startS <= RequestResolver.getMaxStartS(nowS)
                    ? request.toBuilder()
                            .setStartS(startS)
                            .setEndS(startS + request.getEndS() - request.getStartS())
                            .build()
                    : null;
        }
    }

    /** The number of quotes that one search has in progress at once. */
    public static final int PARALLEL_QUOTE_COUNT = Dimension.values().length;

    private final RequestResolver resolver;
    private final Negotiations negotiations;
    private final Reservation refused;
    private final PendingCall<Reservation> call;
    private final Alternatives.Builder alternatives = Alternatives.newBuilder();
    private int openDimensionCount = PARALLEL_QUOTE_COUNT;

    private AlternativeSearch(
            RequestResolver resolver, Negotiations negotiations, Reservation refused, PendingCall<Reservation> call) {
        this.resolver = resolver;
        this.negotiations = negotiations;
        this.refused = refused;
        this.call = call;
    }

    /** {@code result} is that of {@code quote}. An extension has a fixed bandwidth and start, and so no alternatives. */
    public static void answerWithAlternatives(
            Scheduler scheduler,
            RequestResolver resolver,
            Negotiations negotiations,
            Quote quote,
            Reservation result,
            PendingCall<Reservation> call) {
        if (result.getPhase() == Reservation.Phase.CONFIRMED
                || quote.getLinkAlternatives().isEmpty()
                || result.getRequest().hasExtendedRequestId()) {
            call.succeed(result);
            return;
        }
        AlternativeSearch search = new AlternativeSearch(resolver, negotiations, result, call);
        scheduler.schedule(
                Math.max(0, quote.getStartMs() + TIMEOUT_MS - scheduler.getMonotonicMs()), search::sendAlternatives);
        for (Dimension dimension : Dimension.values()) {
            search.quoteNextVariant(dimension, quote);
        }
    }

    private void quoteNextVariant(Dimension dimension, Quote previous) {
        Reservation request = previous.reservation;
        Reservation variant = previous.getLinkAlternatives().stream()
                .map(link -> dimension.createVariant(request, link))
                .filter(Objects::nonNull)
                .min(Comparator.comparingLong(candidate -> request.getMbps()
                        - candidate.getMbps()
                        + Math.abs(candidate.getStartS() - request.getStartS())))
                .orElse(null);
        if (variant == null) {
            finishDimension();
            return;
        }
        try {
            Quote quote = new Quote(negotiations, variant, resolver.createRouteSearch(variant), previous.permit);
            quote.addListener(call, result -> onResult(dimension, quote, result));
            negotiations.startNegotiation(quote);
        } catch (InvalidInputException e) {
            call.complete(e.toReply());
        }
    }

    private void onResult(Dimension dimension, Quote quote, Reservation result) {
        if (result.getPhase() != Reservation.Phase.CONFIRMED) {
            quoteNextVariant(dimension, quote);
            return;
        }
        switch (dimension) {
            case MBPS -> alternatives.setMaxMbps(result.getMbps());
            case EARLIER_START -> alternatives.setEarlierStartS(result.getStartS());
            case LATER_START -> alternatives.setLaterStartS(result.getStartS());
        }
        finishDimension();
    }

    private void finishDimension() {
        if (--openDimensionCount == 0) {
            sendAlternatives();
        }
    }

    private void sendAlternatives() {
        call.succeed(refused.toBuilder().setAlternatives(alternatives).build());
    }
}
