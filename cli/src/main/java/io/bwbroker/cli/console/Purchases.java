package io.bwbroker.cli.console;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.cli.booking.ReleaseHistory;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.Feed;
import io.bwbroker.client.FeedRevision;
import io.bwbroker.client.Group;
import io.bwbroker.client.Json;
import io.bwbroker.client.Quote;
import io.bwbroker.client.RejectedException;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.client.RouteOptions;
import io.bwbroker.client.WrittenOffException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls that quote and buy. Every purchase is a group of requests for new feeds and revisions of booked ones. */
record Purchases(Viewer viewer, FeedIndex index) {
    /**
     * Has {@code request} and its request ID in {@code id}, or {@code revision} and the ID of its feed.
     *
     * @param runningMicros by how much the credit can fall within {@link RunningCosts#VALIDITY}
     */
    record Member(
            String origin,
            String id,
            @Nullable ReservationRequest request,
            @Nullable FeedRevision revision,
            Quote quote,
            long runningMicros) {
        @JsonProperty
        @Nullable
        Long getMaxCostMicros() {
            return quote.available() ? quote.getNetMicros() + runningMicros : null;
        }
    }

    /** Returns the members for the rows in {@code feeds}, each quoted alone. A new feed's backup follows its primary. */
    List<Member> quoteFeeds(Parameters parameters) {
        return BrokerCalls.callEach(
                        parameters.getObjects("feeds"),
                        row -> row.hasField("revision") ? List.of(quoteRevision(row)) : quoteNewFeed(row))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Confirms all {@code members} or none. A repetition with the same {@code group_id} buys nothing twice. */
    Group bookGroup(Parameters parameters) {
        String origin = parameters.getText("origin");
        BrokerClient client = viewer.requireWritableOrigin(origin);
        Map<String, ReservationRequest> requestsById = new LinkedHashMap<>();
        Map<String, FeedRevision> revisionsByFeedId = new LinkedHashMap<>();
        for (Parameters member : parameters.getObjects("members")) {
            if (member.hasField("revision")) {
                revisionsByFeedId.put(member.getText("id"), member.getValue("revision", FeedRevision.class));
            } else {
                requestsById.put(member.getText("id"), member.getValue("request", ReservationRequest.class));
            }
        }
        String groupId = parameters.getText("group_id");
        if (parameters.getFlag("quote_first")) {
            try {
                requestsById.forEach((requestId, request) -> requireAvailable(client, requestId, request));
            } catch (HttpException | RejectedException rejection) {
                // Another tab may have repeated the purchase meanwhile, and so taken the quoted capacity.
                if (client.getGroup(groupId).isEmpty()) {
                    throw rejection;
                }
            }
        }
        Group group = client.reserveGroup(groupId, requestsById, revisionsByFeedId);
        try {
            index.getMonitor(origin)
                    .refreshSummaries(
                            Stream.concat(requestsById.keySet().stream(), revisionsByFeedId.keySet().stream()));
        } catch (BrokerException _) {
            // The answer is final. The list marks the origin as stale until it has read the feeds.
        }
        return group;
    }

    /** A refusal would use up the ID of a new feed, while the other origins' feeds of its match are booked under theirs. */
    private static void requireAvailable(BrokerClient client, String requestId, ReservationRequest request) {
        if (request.diverseFrom() != null) {
            return;
        }
        Quote quote = quoteMember(client, request);
        var refusal = quote.refusal();
        if (refusal != null) {
            throw new HttpException(
                    409,
                    requestId + " is no longer available as quoted: " + refusal.reason() + ": " + refusal.detail());
        }
        if (request.expectedTermsDigest() != null
                && !request.expectedTermsDigest().equals(quote.termsDigest())) {
            throw new HttpException(409, "the refund terms of " + requestId + " have changed since the quote");
        }
    }

    /** Quotes a group's member alone, on its expected path and within its cost limit. */
    private static Quote quoteMember(BrokerClient client, ReservationRequest request) {
        ObjectNode body = Json.MAPPER.valueToTree(request);
        body.remove(List.of("diverse_from", "expected_terms_digest"));
        Map.of("max_cost_micros", "max_price_micros", "expected_path", "path").forEach((memberField, quoteField) -> {
            if (body.has(memberField)) {
                body.set(quoteField, body.remove(memberField));
            }
        });
        return client.quote(Json.MAPPER.convertValue(body, ReservationRequest.class));
    }

    Reservation.Outcome fetchOutcome(Parameters parameters) {
        String groupId = parameters.getText("group_id");
        return viewer.requireOrigin(parameters.getText("origin"))
                .getGroup(groupId)
                .orElseThrow(() -> new HttpException(404, "there is no group " + groupId))
                .outcome();
    }

    private Member quoteRevision(Parameters row) {
        FeedKey key = FeedKey.parse(row);
        FeedRevision revision = row.getValue("revision", FeedRevision.class);
        BrokerClient client = viewer.requireOrigin(key.origin());
        Quote quote = client.quoteRevision(key.feedId(), revision);
        boolean isExtension = row.getObject("revision").hasField("extend_s");
        if (isExtension
                && client.getFeed(key.feedId())
                        .filter(new ReleaseHistory(client)::hasCancelledTime)
                        .isPresent()) {
            throw new HttpException(
                    409,
                    "A part of %s was released, and the extension would buy it again or release its backup. Complete the feed with Change, or extend one leg with reserve --extends."
                            .formatted(key.feedId()));
        }
        if (quote.refusal() != null && quote.refusal().reason().equals("capacity") && !isExtension) {
            quote = quoteAlternatives(client, key.feedId(), row.getValue("revision", ReservationRequest.class))
                    .orElse(quote);
        }
        quote = PriceSearch.describeLowestPrice(
                quote, limit -> client.quoteRevision(key.feedId(), revision.withMaxPriceMicros(limit)));
        return new Member(
                key.origin(), key.feedId(), null, revision, quote, computeRunningMicros(client, key.feedId(), quote));
    }

    private static long getCreditMicros(Quote quote) {
        return Objects.requireNonNullElse(quote.replacedCreditMicros(), 0L);
    }

    private static long computeRunningMicros(BrokerClient client, String feedId, Quote quote) {
        if (!quote.available() || getCreditMicros(quote) == 0) {
            return 0;
        }
        return client.getFeed(feedId)
                .map(feed -> RunningCosts.computeMaxDecreaseMicros(feed, getCreditMicros(quote)))
                .orElse(0L);
    }

    /** An origin finds alternatives only for one reservation, so this returns nothing for a feed that has several. */
    private static Optional<Quote> quoteAlternatives(BrokerClient client, String feedId, ReservationRequest changes) {
        return client.getFeed(feedId)
                .filter(feed -> feed.reservations().size() == 1)
                .map(feed -> ReservationRequest.replacing(
                                feed.reservations().getFirst().requestId())
                        .source(changes.source())
                        .destination(changes.destination())
                        .mbps(changes.mbps())
                        .start(changes.start())
                        .end(changes.end())
                        .routeOptions(new RouteOptions(
                                changes.optimize(),
                                changes.maxDelayUs(),
                                changes.maxDelayDifferenceUs(),
                                Objects.requireNonNullElse(changes.excludeDomains(), List.of()))))
                .map(request -> client.quote(request.build().withAlternatives()))
                .filter(quote -> quote.alternatives() != null);
    }

    private List<Member> quoteNewFeed(Parameters row) {
        String origin = viewer.findOrigin(row.getText("source"));
        Instant start = row.hasField("start") ? row.getTime("start") : null;
        ReservationRequest.Builder request = ReservationRequest.between(
                        row.getText("source"), row.getText("destination"), row.getCount("mbps"))
                .start(start)
                .duration(row.hasField("end") ? null : Duration.ofSeconds(row.getCount("duration_s")))
                .end(row.hasField("end") ? row.getTime("end") : null)
                .labels(row.getTextsByName("labels"))
                .maxPriceMicros(row.hasField("max_price_micros") ? row.getValue("max_price_micros", Long.class) : null)
                .reroutePercent(row.hasField("reroute_percent") ? row.getCount("reroute_percent") : null)
                .routeOptions(row.hasField("route_options") ? row.getValue("route_options", RouteOptions.class) : null);
        Member primary = quoteRequest(
                origin,
                findUnusedId(origin, row.getText("feed_id"), row),
                request.protectable(row.getFlag("backup")).build());
        if (!row.getFlag("backup")) {
            return List.of(primary);
        }
        // The primary is not booked yet, so the quote names its path where the purchase names its ID.
        request.protectable(false)
                .diverseFromPath(primary.quote().available() ? primary.quote().path() : null);
        // Without a start, each quote would take the second of its own arrival.
        request.start(primary.quote().start());
        Member backup = quoteRequest(origin, findUnusedId(origin, primary.id() + ":backup", row), request.build());
        request.diverseFromPath(null).diverseFrom(primary.id()).start(start);
        return List.of(primary, new Member(origin, backup.id(), request.build(), null, backup.quote(), 0));
    }

    private Member quoteRequest(String origin, String requestId, ReservationRequest request) {
        BrokerClient client = viewer.requireOrigin(origin);
        Quote quote = PriceSearch.describeLowestPrice(client.quote(request.withAlternatives()), limit -> {
            ObjectNode body = Json.MAPPER.valueToTree(request);
            return client.quote(
                    Json.MAPPER.convertValue(body.put("max_price_micros", limit), ReservationRequest.class));
        });
        return new Member(origin, requestId, request, null, quote, 0);
    }

    /**
     * Returns {@code baseId}, with a suffix such as ":r1" if it was refused, released or written off. If it is booked at any origin,
     * this throws, unless the page has generated it and the row cannot be a repetition of that feed.
     */
    private String findUnusedId(String origin, String baseId, Parameters row) {
        String match = row.getTextsByName("labels").get("match");
        for (int retryCount = 0; ; retryCount++) {
            String requestId = retryCount == 0 ? baseId : baseId + ":r" + retryCount;
            Optional<FeedSummary> other = index.findBookedFeed(requestId)
                    .filter(feed -> !feed.origin().equals(origin));
            try {
                BrokerClient client = viewer.requireOrigin(origin);
                Optional<Reservation> used = client.get(requestId);
                if (used.isEmpty() && other.isEmpty()) {
                    return requestId;
                }
                Optional<Reservation> booked = used.filter(request -> request.outcome() != Reservation.Outcome.REFUSED
                        && client.getFeed(requestId).filter(Feed::isReleased).isEmpty());
                Optional<Map<String, String>> bookedLabels =
                        booked.map(Reservation::labels).or(() -> other.map(FeedSummary::labels));
                if (bookedLabels.isPresent()
                        && !(row.getFlag("generated_id")
                                && (row.getFlag("joins_match")
                                        || !Objects.equals(
                                                match, bookedLabels.get().get("match"))))) {
                    throw new HttpException(
                            409,
                            "The ID %s is already used at carrier %s. Nothing was bought."
                                    .formatted(
                                            requestId,
                                            booked.isPresent()
                                                    ? origin
                                                    : other.orElseThrow().origin()));
                }
            } catch (WrittenOffException _) {
                // The origin remembers requestId, but nothing of it is booked.
            }
        }
    }
}
