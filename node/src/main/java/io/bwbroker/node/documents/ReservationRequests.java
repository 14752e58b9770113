package io.bwbroker.node.documents;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.node.json.JsonReader;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.ReservationRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Parses the body of a reservation or quote. It checks types only; the broker validates the values. */
public final class ReservationRequests {
    private static final List<String> FIELDS = List.of(
            "source",
            "destination",
            "mbps",
            "duration_s",
            "start",
            "end",
            "path",
            "max_price_micros",
            "extends",
            "diverse_from",
            "diverse_from_path",
            "protectable",
            "replaces",
            "labels",
            "alternatives");
    private static final List<String> MEMBER_FIELDS =
            Stream.concat(Stream.of("request_id"), FIELDS.stream()).toList();

    private ReservationRequests() {}

    public static ReservationRequest parseRequest(byte[] bytes) {
        return createRequest(JsonReader.parseBody(bytes, FIELDS));
    }

    /** Returns the members by request ID, in the order of the body. */
    public static Map<String, ReservationRequest> parseGroup(byte[] bytes) {
        JsonReader array = JsonReader.parseBody(bytes, List.of("reservations")).getField("reservations");
        Map<String, ReservationRequest> members = new LinkedHashMap<>();
        for (JsonReader member : array.getElements()) {
            InvalidInputException.checkRange("number of reservations", members.size() + 1L, 1, Limits.MAX_GROUP_SIZE);
            member.rejectUnknownFields(MEMBER_FIELDS);
            JsonReader requestId = member.getField("request_id");
            if (requestId.getString().isEmpty()) {
                throw requestId.createError("is required");
            }
            if (members.put(requestId.getString(), createRequest(member)) != null) {
                throw requestId.createError("occurs more than once");
            }
        }
        return members;
    }

    private static ReservationRequest createRequest(JsonReader body) {
        ReservationRequest.Builder request = ReservationRequest.newBuilder();
        for (String name : body.getFieldNames()) {
            JsonReader field = body.getField(name);
            if (field.isPresent()) {
                copyField(name, field, request);
            }
        }
        return request.build();
    }

    private static void copyField(String name, JsonReader field, ReservationRequest.Builder request) {
        switch (name) {
            case "source" -> request.setSource(field.getString());
            case "destination" -> request.setDestination(field.getString());
            case "mbps" -> request.setMbps(field.getLong());
            case "duration_s" -> request.setDurationS(field.getLong());
            case "start" -> request.setStartS(field.getTimeS());
            case "end" -> request.setEndS(field.getTimeS());
            case "path" -> request.setPath(Path.newBuilder().addAllLinks(field.getStrings()));
            case "max_price_micros" -> request.setMaxPriceMicros(field.getLong());
            case "extends" -> request.setExtendedRequestId(field.getString());
            case "diverse_from" -> request.setDiverseFrom(field.getString());
            case "diverse_from_path" ->
                request.setDiverseFromPath(Path.newBuilder().addAllLinks(field.getStrings()));
            case "protectable" -> request.setProtectable(field.getBoolean());
            case "replaces" -> request.setReplaces(field.getString());
            case "labels" ->
                field.getFieldNames()
                        .forEach(key ->
                                request.putLabels(key, field.getField(key).getString()));
            case "alternatives" -> request.setAlternatives(field.getBoolean());
            case "request_id" -> {} // parseGroup reads it.
            default -> throw new IllegalStateException("FIELDS has a name without a case: " + name);
        }
    }
}
