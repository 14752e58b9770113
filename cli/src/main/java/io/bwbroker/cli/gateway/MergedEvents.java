package io.bwbroker.cli.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.bwbroker.cli.gateway.Origins.Results;
import io.bwbroker.client.Json;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Reads the events of all origins, with their feeds' labels. Thread-safe. */
final class MergedEvents {
    /** With the reads of its labels, a page from an origin that is 150 ms away takes two round trips. */
    private static final int MAX_EVENT_COUNT_PER_ORIGIN = 128;

    private static final int MAX_PAGE_SIZE = 1000;
    private static final int MAX_WAIT_S = 60;
    /** After an origin with new events has shed the call. */
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    record Page(List<JsonNode> events, Set<String> missingIds) {}

    private final Origins origins;

    MergedEvents(Origins origins) {
        this.origins = origins;
    }

    static EventCursor advanceCursor(EventCursor cursor, JsonNode event) {
        return cursor.withSeq(event.path("origin").asText(), event.path("seq").asLong());
    }

    Answer answerCall(Call call) throws InterruptedException {
        call.requireKnownParameters("after", "wait_s");
        EventCursor cursor = EventCursor.parseCursor(call.query().getOrDefault("after", EventCursor.START));
        Duration wait = Duration.ofSeconds(call.parseInteger("wait_s", 0, MAX_WAIT_S, 0));
        // A call that does not wait must show the events of every call that has ended, which the last poll may lack.
        Page page = wait.isZero() ? fetchPage(cursor, origins.listAll()) : awaitPage(cursor, wait);
        for (JsonNode event : page.events) {
            cursor = advanceCursor(cursor, event);
        }
        return Answer.createJson(
                200, Map.of("events", page.events, "next", cursor.format(), "missing_origins", page.missingIds));
    }

    /** Returns an empty page only after {@code timeout}. */
    Page awaitPage(EventCursor cursor, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (origins.awaitCondition(
                () -> origins.listAll().stream().anyMatch(origin -> hasNewEvents(origin, cursor)),
                Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
            Page page = fetchPage(
                    cursor,
                    origins.listAll().stream()
                            .filter(origin -> origin.isDown() || hasNewEvents(origin, cursor))
                            .toList());
            if (!page.events.isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
                return page;
            }
            Thread.sleep(RETRY_DELAY);
        }
        return fetchPage(
                cursor, origins.listAll().stream().filter(Origin::isDown).toList());
    }

    private static boolean hasNewEvents(Origin origin, EventCursor cursor) {
        return !origin.isDown() && origin.getLastSeq() > cursor.getSeq(origin);
    }

    private Page fetchPage(EventCursor cursor, Collection<Origin> targets) {
        Results<List<JsonNode>> results = origins.callEach(targets, origin -> fetchEvents(origin, cursor));
        // Their times have whole seconds, and the origins' clocks differ. So an origin's own order prevails.
        Comparator<JsonNode> byTime =
                Comparator.comparing(event -> event.path("time").asText());
        return new Page(
                Streams.stream(Iterables.mergeSorted(results.values().values(), byTime))
                        .limit(MAX_PAGE_SIZE)
                        .toList(),
                results.missingIds());
    }

    private static List<JsonNode> fetchEvents(Origin origin, EventCursor cursor) {
        List<JsonNode> events = origin.fetchEvents(cursor.getSeq(origin), 0)
                .path("events")
                .valueStream()
                .limit(MAX_EVENT_COUNT_PER_ORIGIN)
                .toList();
        Map<String, JsonNode> labelsByFeedId = events.stream()
                .map(MergedEvents::getFeedId)
                .distinct()
                .gather(Gatherers.mapConcurrent(
                        MAX_EVENT_COUNT_PER_ORIGIN, id -> Map.entry(id, fetchLabels(origin, id))))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (first, _) -> first, HashMap::new));
        events.forEach(event ->
                ((ObjectNode) event).put("origin", origin.getId()).set("labels", labelsByFeedId.get(getFeedId(event))));
        return events;
    }

    private static String getFeedId(JsonNode event) {
        return event.path("feed_id").asText(event.path("request_id").asText());
    }

    /** A refused request starts no feed, but keeps its labels. One that was written off shows none. */
    private static JsonNode fetchLabels(Origin origin, String feedId) {
        for (String collection : List.of("/v1/feeds/", "/v1/reservations/")) {
            Answer answer = origin.sendGet(collection + feedId);
            if (answer.status() == 200 || answer.status() == 429) {
                return ((ObjectNode) answer.requireJson()).withObjectProperty("labels");
            }
        }
        return Json.MAPPER.createObjectNode();
    }
}
