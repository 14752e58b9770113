package io.bwbroker.node.http.listing;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.node.json.Json;
import io.bwbroker.node.json.JsonReader;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Asks which of a customer's requests at the domain {@code origin} this domain carries, holds or has carried. */
public record TransitLookup(String origin, Set<String> requestIds) {
    private static final int MAX_REQUEST_COUNT = 1_500;

    public static TransitLookup parse(byte[] bytes) {
        JsonReader body = JsonReader.parseBody(bytes, List.of("origin", "request_ids"));
        String origin = body.getField("origin").getString();
        List<String> requestIds = body.getField("request_ids").getStrings();
        Identifiers.checkName("origin", origin);
        InvalidInputException.checkRange("number of request_ids", requestIds.size(), 1, MAX_REQUEST_COUNT);
        requestIds.forEach(requestId -> Identifiers.checkRequestId("request_ids", requestId));
        return new TransitLookup(origin, ImmutableSet.copyOf(requestIds));
    }

    public ChunkSource createSource(History history, String customer) {
        return (json, _) -> {
            Map<String, String> requestIdsByReservationId = Maps.uniqueIndex(
                    requestIds, requestId -> Identifiers.createReservationId(origin, customer, requestId));
            Set<String> admittedIds = history.findAdmittedIds(requestIdsByReservationId.keySet());
            json.writeStartObject();
            Json.writeStrings(
                    json,
                    "request_ids",
                    List.copyOf(Maps.filterKeys(requestIdsByReservationId, admittedIds::contains)
                            .values()));
            json.writeEndObject();
            return false;
        };
    }
}
