package io.bwbroker.cli.console;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * A row of the page's list: a feed, or a request for one that is pending, refused or written off.
 *
 * @param status the feed's health unless that is ok, or else its state or {@code terminated}; or the request's outcome
 */
record FeedSummary(
        String origin,
        String feedId,
        @Nullable String changedBy,
        @Nullable Long bookedCount,
        String status,
        boolean releasable,
        String source,
        String destination,
        long mbps,
        Instant start,
        Instant end,
        @Nullable Long netMicros,
        Map<String, String> labels,
        List<String> links,
        @JsonIgnore Instant createdAt,
        @JsonIgnore String searchText) {

    private static final String WRITTEN_OFF = "written off";

    FeedSummary asWrittenOff() {
        return new FeedSummary(
                origin,
                feedId,
                null,
                null,
                WRITTEN_OFF,
                false,
                source,
                destination,
                mbps,
                start,
                end,
                null,
                labels,
                List.of(),
                createdAt,
                searchText);
    }

    static FeedSummary fromFeed(Feed feed, boolean terminated) {
        String state = feed.isReleased() && terminated ? "terminated" : feed.state();
        return new FeedSummary(
                feed.origin().intern(),
                feed.feedId(),
                feed.changedBy(),
                feed.bookedCount(),
                (feed.health().equals("ok") ? state : feed.health()).intern(),
                Lookups.isReleasable(feed),
                feed.source().intern(),
                feed.destination().intern(),
                feed.mbps(),
                feed.start(),
                feed.end(),
                feed.netMicros(),
                Map.copyOf(feed.labels()),
                feed.reservations().stream()
                        .flatMap(reservation -> reservation.path().stream())
                        .map(String::intern)
                        .toList(),
                feed.createdAt(),
                createSearchText(
                        List.of(feed.origin(), feed.feedId(), feed.source(), feed.destination()),
                        feed.labels(),
                        feed.reservations()));
    }

    static FeedSummary fromRequest(Reservation request) {
        return new FeedSummary(
                request.getOrigin(),
                request.requestId(),
                null,
                null,
                request.writtenOff() ? WRITTEN_OFF : request.outcome().name().toLowerCase(Locale.ROOT),
                false,
                request.source(),
                request.destination(),
                request.mbps(),
                request.start(),
                request.end(),
                null,
                request.labels(),
                List.of(),
                request.createdAt(),
                createSearchText(List.of(request.source(), request.destination()), request.labels(), List.of(request)));
    }

    private static String createSearchText(
            List<String> names, Map<String, String> labels, List<Reservation> reservations) {
        StringJoiner text = new StringJoiner(" ").add(Labels.formatLabels(labels));
        names.forEach(text::add);
        for (Reservation reservation : reservations) {
            text.add(reservation.reservationId()).add(reservation.destination());
            reservation.path().forEach(text::add);
            reservation.hops().forEach(hop -> text.add(hop.domain()));
        }
        return text.toString().toLowerCase(Locale.ROOT);
    }
}
