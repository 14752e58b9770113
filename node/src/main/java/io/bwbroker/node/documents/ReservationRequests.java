package io.bwbroker.node.documents;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.node.json.JsonReader;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.ReservationRequest;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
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
            "reroute_percent",
            RouteOptionFields.OPTIMIZE,
            RouteOptionFields.MAX_DELAY,
            RouteOptionFields.MAX_DELAY_DIFFERENCE,
            RouteOptionFields.EXCLUDE_DOMAINS,
            "alternatives");
    private static final List<String> MEMBER_FIELDS = Stream.concat(
                    FIELDS.stream(), Stream.of("max_cost_micros", "expected_path", "expected_terms_digest"))
            .toList();

    /** The members by request ID and the revisions by feed ID, in the order of the body. */
    public record GroupRequest(Map<String, ReservationRequest> requests, Map<String, FeedRevision> revisions) {}

    private ReservationRequests() {}

    public static ReservationRequest parseRequest(byte[] bytes) {
        return createRequest(JsonReader.parseBody(bytes, FIELDS));
    }

    public static GroupRequest parseGroup(byte[] bytes) {
        JsonReader body = JsonReader.parseBody(bytes, List.of("reservations", "revisions"));
        JsonReader reservations = body.getField("reservations");
        JsonReader revisions = body.getField("revisions");
        return new GroupRequest(
                reservations.isPresent() || !revisions.isPresent()
                        ? parseElements(reservations, "request_id", MEMBER_FIELDS, ReservationRequests::createRequest)
                        : Map.of(),
                revisions.isPresent()
                        ? parseElements(revisions, "feed_id", FeedRequests.GROUP_FIELDS, FeedRequests::createRevision)
                        : Map.of());
    }

    static int getReroutePercent(JsonReader field) {
        return (int) field.getLong(Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    static long getTermsDigest(JsonReader field) {
        String text = field.getString();
        if (text.length() != 2 * Long.BYTES || !text.chars().allMatch(HexFormat::isHexDigit)) {
            throw field.createError("must be the terms_digest of a quote");
        }
        return HexFormat.fromHexDigitsToLong(text);
    }

    private static <T> Map<String, T> parseElements(
            JsonReader array, String idName, List<String> fieldNames, Function<JsonReader, T> parser) {
        List<String> knownNames =
                Stream.concat(Stream.of(idName), fieldNames.stream()).toList();
        Map<String, T> elements = new LinkedHashMap<>();
        for (JsonReader element : array.getElements()) {
            InvalidInputException.checkRange(
                    "number of " + array.path(), elements.size() + 1L, 1, Limits.MAX_GROUP_SIZE);
            element.rejectUnknownFields(knownNames);
            JsonReader id = element.getField(idName);
            if (id.getString().isEmpty()) {
                throw id.createError("is required");
            }
            if (elements.put(id.getString(), parser.apply(element)) != null) {
                throw id.createError("occurs more than once");
            }
        }
        return elements;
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
            case "max_cost_micros" -> request.setMaxCostMicros(field.getLong());
            case "expected_path" -> {
                // Generated clients send an empty list for a list that was not set.
                if (!field.getStrings().isEmpty()) {
                    request.setExpectedPath(Path.newBuilder().addAllLinks(field.getStrings()));
                }
            }
            case "expected_terms_digest" -> request.setExpectedTermsDigest(getTermsDigest(field));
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
            case "reroute_percent" -> request.setReroutePercent(getReroutePercent(field));
            case "alternatives" -> request.setAlternatives(field.getBoolean());
            case "request_id" -> {} // parseGroup reads it.
            case RouteOptionFields.OPTIMIZE,
                    RouteOptionFields.MAX_DELAY,
                    RouteOptionFields.MAX_DELAY_DIFFERENCE,
                    RouteOptionFields.EXCLUDE_DOMAINS ->
                RouteOptionFields.copyField(name, field, request.getRouteOptionsBuilder());
            default -> throw new IllegalStateException("FIELDS has a name without a case: " + name);
        }
    }
}
