package io.bwbroker.node.documents;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.ObjectArrays;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.node.json.Field;
import io.bwbroker.node.json.JsonBody;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.ReservationRequest;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Parses the body of a reservation or quote. It checks types only; the broker validates the values. */
public final class ReservationRequests {
    private static final Field<String> SOURCE = Field.ofString("source");
    private static final Field<String> DESTINATION = Field.ofString("destination");
    private static final Field<Long> MBPS = Field.ofInteger("mbps");
    private static final Field<Long> DURATION = Field.ofInteger("duration_s");
    private static final Field<Long> START = Field.ofTime("start");
    private static final Field<Long> END = Field.ofTime("end");
    private static final Field<List<String>> PATH = Field.ofStrings("path");
    private static final Field<Long> MAX_PRICE = Field.ofInteger("max_price_micros");
    private static final Field<String> EXTENDS = Field.ofString("extends");
    private static final Field<String> DIVERSE_FROM = Field.ofString("diverse_from");
    private static final Field<List<String>> DIVERSE_FROM_PATH = Field.ofStrings("diverse_from_path");
    private static final Field<Boolean> PROTECTABLE = Field.ofBoolean("protectable");
    private static final Field<String> REPLACES = Field.ofString("replaces");
    private static final Field<Map<String, String>> LABELS = Field.ofStringMap("labels");
    private static final Field<Boolean> ALTERNATIVES = Field.ofBoolean("alternatives");
    private static final Field<?>[] FIELDS = {
        SOURCE,
        DESTINATION,
        MBPS,
        DURATION,
        START,
        END,
        PATH,
        MAX_PRICE,
        EXTENDS,
        DIVERSE_FROM,
        DIVERSE_FROM_PATH,
        PROTECTABLE,
        REPLACES,
        LABELS,
        ALTERNATIVES
    };
    private static final Field<String> REQUEST_ID = Field.ofString("request_id");
    private static final Field<?>[] MEMBER_FIELDS = ObjectArrays.concat(REQUEST_ID, FIELDS);
    private static final Field<Map<String, ReservationRequest>> MEMBERS =
            new Field<>("reservations", ReservationRequests::readMembers);

    private ReservationRequests() {}

    public static ReservationRequest parseRequest(byte[] bytes) {
        return createRequest(JsonBody.parse(bytes, FIELDS));
    }

    /** Returns the members by request ID, in the order of the body. */
    public static Map<String, ReservationRequest> parseGroup(byte[] bytes) {
        return JsonBody.parse(bytes, MEMBERS).getRequired(MEMBERS);
    }

    private static Map<String, ReservationRequest> readMembers(String name, JsonParser parser) throws IOException {
        if (parser.currentToken() != JsonToken.START_ARRAY) {
            throw new InvalidInputException(name, "must be an array of reservations");
        }
        Map<String, ReservationRequest> members = new LinkedHashMap<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            InvalidInputException.checkRange("number of " + name, members.size() + 1L, 1, Limits.MAX_GROUP_SIZE);
            String element = name + "[" + members.size() + "]";
            JsonBody member = JsonBody.readObject(element, parser, MEMBER_FIELDS);
            String requestId = member.getOrDefault(REQUEST_ID, "");
            if (requestId.isEmpty() || members.put(requestId, createRequest(member)) != null) {
                throw new InvalidInputException(
                        element + ".request_id", requestId.isEmpty() ? "is required" : "occurs more than once");
            }
        }
        return members;
    }

    private static ReservationRequest createRequest(JsonBody body) {
        ReservationRequest.Builder request = ReservationRequest.newBuilder();
        body.copyValue(SOURCE, request::setSource);
        body.copyValue(DESTINATION, request::setDestination);
        body.copyValue(MBPS, request::setMbps);
        body.copyValue(DURATION, request::setDurationS);
        body.copyValue(START, request::setStartS);
        body.copyValue(END, request::setEndS);
        body.copyValue(PATH, links -> request.setPath(Path.newBuilder().addAllLinks(links)));
        body.copyValue(MAX_PRICE, request::setMaxPriceMicros);
        body.copyValue(EXTENDS, request::setExtendedRequestId);
        body.copyValue(DIVERSE_FROM, request::setDiverseFrom);
        body.copyValue(
                DIVERSE_FROM_PATH,
                links -> request.setDiverseFromPath(Path.newBuilder().addAllLinks(links)));
        body.copyValue(PROTECTABLE, request::setProtectable);
        body.copyValue(REPLACES, request::setReplaces);
        body.copyValue(LABELS, request::putAllLabels);
        body.copyValue(ALTERNATIVES, request::setAlternatives);
        return request.build();
    }
}
