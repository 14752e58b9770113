package io.bwbroker.cli.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.bwbroker.cli.gateway.Origins.Results;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Json;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Merges the origins' listings by ID. Each origin's cursor is its last ID, so one ID serves as the cursor of all. */
record MergedListing(String arrayName, String idName) {
    static final MergedListing RESERVATIONS = new MergedListing("reservations", "request_id");
    static final MergedListing FEEDS = new MergedListing("feeds", "feed_id");

    private static final int DEFAULT_LIMIT = 100;
    /** An origin's elements beyond the page are read again for the next one. This bounds that waste for large pages. */
    private static final int MAX_READ_FACTOR = 4;

    Answer fetchPage(Origins origins, Collection<Origin> targets, Call call) {
        int limit = call.parseInteger("limit", 1, BrokerClient.MAX_PAGE_SIZE, DEFAULT_LIMIT);
        Map<String, String> query = new HashMap<>(call.query());
        query.put(
                "limit",
                String.valueOf(Math.min(limit, Math.max(DEFAULT_LIMIT, MAX_READ_FACTOR * limit / targets.size()))));
        Results<JsonNode> pages = origins.callEach(
                targets,
                origin -> origin.sendCall("GET", Call.formatTarget(call.path(), query), call.body())
                        .requireJson());

        // Beyond the lowest cursor, that origin may have elements that were not read.
        String next = pages.values().values().stream()
                .filter(page -> page.hasNonNull("next"))
                .map(page -> page.get("next").asText())
                .min(Comparator.naturalOrder())
                .orElse(null);
        ListMultimap<String, JsonNode> elementsById =
                MultimapBuilder.treeKeys().arrayListValues().build();
        pages.values()
                .forEach((origin, page) -> page.path(arrayName)
                        .forEach(element -> elementsById.put(
                                element.path(idName).asText(), ((ObjectNode) element).put("origin", origin.getId()))));
        List<JsonNode> elements = new ArrayList<>();
        for (String id : elementsById.keySet()) {
            if (next != null && id.compareTo(next) > 0) {
                break;
            }
            // Elements with one ID share a page.
            if (!elements.isEmpty() && elements.size() + elementsById.get(id).size() > limit) {
                next = elements.getLast().path(idName).asText();
                break;
            }
            elements.addAll(elementsById.get(id));
        }
        ObjectNode page = Json.MAPPER.createObjectNode();
        page.putArray(arrayName).addAll(elements);
        return Answer.createJson(200, page.put("next", next).putPOJO("missing_origins", pages.missingIds()));
    }
}
