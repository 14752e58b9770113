package io.bwbroker.node.api.json;

import io.bwbroker.proto.Path;
import io.bwbroker.proto.ReservationRequest;
import java.util.List;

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
        PROTECTABLE
    };

    private ReservationRequests() {}

    public static ReservationRequest parseRequest(byte[] bytes) {
        JsonBody body = JsonBody.parse(bytes, FIELDS);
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
        return request.build();
    }
}
