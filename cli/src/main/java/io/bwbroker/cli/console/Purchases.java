package io.bwbroker.cli.console;

import io.bwbroker.cli.booking.Lineage;
import io.bwbroker.cli.booking.PriceLimits;
import io.bwbroker.cli.booking.schedule.BookCommand;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Quote;
import io.bwbroker.client.RejectedException;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls that quote and buy. The page sets {@code retry} when it repeats a purchase. Without it the request ID must
 * be unused, so that an earlier outcome is never shown as a new one.
 */
record Purchases(Viewer viewer, ReservationIndex index) {
    /** Returns the quote of the primary path, followed by that of the backup if one is requested. */
    List<Quote> quoteFeed(Parameters parameters) {
        BrokerClient origin = viewer.requireOrigin(viewer.findOrigin(parameters.getText("source")));
        boolean backup = parameters.getFlag("backup");
        Quote primary = quoteRequest(origin, createRequest(parameters).protectable(backup));
        List<Quote> quotes = new ArrayList<>(List.of(primary));
        if (backup && primary.available()) {
            quotes.add(origin.quote(createRequest(parameters)
                    .start(primary.start())
                    .diverseFromPath(primary.path())
                    .build()));
        }
        return quotes;
    }

    /** Returns the primary reservation, followed by the backup if one is requested. */
    List<Reservation> bookFeed(Parameters parameters) {
        BrokerClient origin = viewer.requireWritableOrigin(viewer.findOrigin(parameters.getText("source")));
        String requestId = parameters.getText("request_id");
        String backupId = requestId + BookCommand.BACKUP_SUFFIX;
        boolean backup = parameters.getFlag("backup");
        checkUnused(origin, parameters, backup ? List.of(requestId, backupId) : List.of(requestId));
        Parameters primaryLimit = parameters.getObject("primary_limit");
        ReservationRequest.Builder primaryRequest =
                createRequest(parameters).protectable(backup && !primaryLimit.hasField("path"));
        Reservation primary =
                index.updateReservation(origin.reserve(requestId, applyLimit(primaryRequest, primaryLimit)));
        if (!backup || !primary.isConfirmed()) {
            return List.of(primary);
        }
        ReservationRequest backupRequest = applyLimit(
                ReservationRequest.between(primary.source(), primary.destination(), primary.mbps())
                        .start(primary.start())
                        .end(primary.end())
                        .labels(primary.labels())
                        .maxPriceMicros(findMaxPrice(parameters))
                        .diverseFrom(requestId),
                parameters.getObject("backup_limit"));
        try {
            return List.of(primary, index.updateReservation(origin.reserve(backupId, backupRequest)));
        } catch (RejectedException failure) {
            throw new HttpException(422, requestId + " is booked, but its backup is not: " + failure.getMessage());
        }
    }

    Reservation extendReservation(Parameters parameters) {
        BrokerClient origin = viewer.requireWritableOrigin(parameters.getText("origin"));
        String requestId = parameters.getText("request_id");
        checkUnused(origin, parameters, List.of(requestId));
        return index.updateReservation(origin.reserve(requestId, createExtension(parameters)));
    }

    Quote quoteExtension(Parameters parameters) {
        return viewer.requireOrigin(parameters.getText("origin")).quote(createExtension(parameters));
    }

    /** Returns the first unused one of "match:x1", "match:x2" and so on, for "match" and for its extensions. */
    String findExtensionId(Parameters parameters) {
        BrokerClient origin = viewer.requireOrigin(parameters.getText("origin"));
        String feedId = parameters.getText("request_id").replaceFirst(":x\\d{1,6}$", "");
        int number = 1;
        while (origin.get(Lineage.createRelatedId(feedId, "x" + number)).isPresent()) {
            number++;
        }
        return Lineage.createRelatedId(feedId, "x" + number);
    }

    /** Quotes {@code request}, with alternatives if it lacks capacity. See {@link PriceLimits} for its price limit. */
    static Quote quoteRequest(BrokerClient origin, ReservationRequest.Builder request) {
        Quote quote = PriceLimits.quoteAndRaiseLimit(origin, request);
        return quote.refusal() != null && quote.refusal().reason().equals("capacity")
                ? origin.quote(request.build().withAlternatives())
                : quote;
    }

    static void checkUnused(BrokerClient origin, Parameters parameters, List<String> requestIds) {
        for (String requestId : requestIds) {
            if (!parameters.getFlag("retry") && origin.get(requestId).isPresent()) {
                throw new HttpException(409, "The request ID " + requestId + " is already used. Nothing was bought.");
            }
        }
    }

    /** {@code limit} has the path and the price that the page showed, or is empty if it showed no quote. */
    private static ReservationRequest applyLimit(ReservationRequest.Builder request, Parameters limit) {
        if (limit.hasField("max_price_micros")) {
            request.maxPriceMicros(findMaxPrice(limit));
        }
        return request.path(limit.hasField("path") ? limit.getTexts("path") : null)
                .build();
    }

    static @Nullable Long findMaxPrice(Parameters parameters) {
        return parameters.hasField("max_price_micros") ? parameters.getMicros("max_price_micros") : null;
    }

    private static ReservationRequest createExtension(Parameters parameters) {
        return ReservationRequest.extending(parameters.getText("extends"))
                .duration(Duration.ofSeconds(parameters.getCount("duration_s")))
                .maxPriceMicros(findMaxPrice(parameters))
                .build();
    }

    private static ReservationRequest.Builder createRequest(Parameters parameters) {
        return ReservationRequest.between(
                        parameters.getText("source"), parameters.getText("destination"), parameters.getCount("mbps"))
                .start(parameters.hasField("start") ? parameters.getTime("start") : null)
                .duration(Duration.ofSeconds(parameters.getCount("duration_s")))
                .replaces(parameters.hasField("replaces") ? parameters.getText("replaces") : null)
                .diverseFrom(parameters.hasField("diverse_from") ? parameters.getText("diverse_from") : null)
                .labels(parameters.getTextsByName("labels"))
                .maxPriceMicros(findMaxPrice(parameters));
    }
}
