package io.bwbroker.cli.console;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Json;
import io.bwbroker.client.Quote;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the cheapest route. An origin takes any route within the price limit, so the search lowers that until none is left. */
final class PriceSearch {
    private static final int MAX_QUOTE_COUNT = 16;

    /**
     * The cheapest path around an outage. Both amounts are null if no path is available.
     *
     * @param minPercent the {@code reroute_percent} that covers it
     */
    record RerouteOffer(
            @Nullable Long totalMicros, @Nullable Long minPercent) {}

    private PriceSearch() {}

    /** Returns {@code quote}. If that is refused for its price, its detail then names the lowest limit that is enough. */
    static Quote describeLowestPrice(Quote quote, LongFunction<Quote> quoteWithinLimit) {
        if (quote.refusal() == null || !quote.refusal().reason().equals("price")) {
            return quote;
        }
        return findCheapest(quoteWithinLimit, _ -> true)
                .map(cheapest -> {
                    ObjectNode document = Json.MAPPER.valueToTree(quote);
                    document.putObject("refusal")
                            .put("reason", "price")
                            .put(
                                    "detail",
                                    "the cheapest route needs a price_limit_of_micros="
                                            + getHighestTotalMicros(cheapest));
                    return Json.MAPPER.convertValue(document, Quote.class);
                })
                .orElse(quote);
    }

    /** A replacement counts the capacity of {@code impaired} as free, but may stay on its path, which a reroute leaves. */
    static RerouteOffer quoteReroute(BrokerClient client, Reservation impaired) {
        ReservationRequest.Builder replacement = ReservationRequest.replacing(impaired.requestId());
        ReservationRequest.Builder unrelated = ReservationRequest.between(
                        impaired.source(), impaired.destination(), impaired.mbps())
                .start(impaired.start().isAfter(Instant.now()) ? impaired.start() : null)
                .end(impaired.end())
                .routeOptions(client.getFeed(impaired.feedId())
                        .map(Feed::getRouteOptions)
                        .orElse(null));
        List<String> failedLinks = impaired.disruptions().stream()
                .filter(outage -> outage.end() != null && outage.end().isAfter(Instant.now()))
                .map(Reservation.Disruption::link)
                .toList();
        return Stream.of(replacement, unrelated)
                .flatMap(request -> findCheapest(
                        limit -> client.quote(request.maxPriceMicros(limit).build()),
                        quote -> Collections.disjoint(quote.path(), failedLinks))
                        .stream())
                .findFirst()
                .map(quote -> {
                    long totalMicros = getHighestTotalMicros(quote);
                    long creditMicros = Objects.requireNonNullElseGet(
                            quote.replacedCreditMicros(),
                            () -> client.getRefund(impaired.requestId()).creditMicros());
                    long bookedMicros = Math.max(1, Objects.requireNonNull(impaired.totalMicros()));
                    return new RerouteOffer(totalMicros, (long)
                            Math.max(0, Math.ceil(100.0 * (totalMicros - creditMicros) / bookedMicros)));
                })
                .orElse(new RerouteOffer(null, null));
    }

    private static Optional<Quote> findCheapest(LongFunction<Quote> quoteWithinLimit, Predicate<Quote> usable) {
        Quote cheapest = null;
        long limitMicros = Long.MAX_VALUE;
        for (int count = 0; count < MAX_QUOTE_COUNT && limitMicros >= 0; count++) {
            Quote quote = quoteWithinLimit.apply(limitMicros);
            if (!quote.available() || !usable.test(quote) || getHighestTotalMicros(quote) > limitMicros) {
                break;
            }
            cheapest = quote;
            limitMicros = getHighestTotalMicros(quote) - 1;
        }
        return Optional.ofNullable(cheapest);
    }

    /** A price limit applies to each reservation of a revision. */
    private static long getHighestTotalMicros(Quote quote) {
        return (quote.reservations().isEmpty() ? Stream.of(quote) : quote.reservations().stream())
                .mapToLong(part -> Objects.requireNonNullElse(part.totalMicros(), 0L))
                .max()
                .orElse(0);
    }
}
