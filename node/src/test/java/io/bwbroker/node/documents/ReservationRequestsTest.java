package io.bwbroker.node.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.ReservationRequest;
import java.io.IOException;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReservationRequestsTest {
    private static final ObjectMapper STRICT_MAPPER = new ObjectMapper()
            .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
    private static final String COMPLETE_BODY = """
            {"source": "s", "destination": "d", "mbps": 6e3, "duration_s": 60.0, "start": "1970-01-01T00:00:01Z",
             "end": "1970-01-01T00:00:02Z", "path": [], "max_price_micros": 0, "extends": "e", "diverse_from": "f",
             "diverse_from_path": ["l1", "l2"], "protectable": true}""";

    @Test
    void readsEveryField() {
        assertThat(parseText(COMPLETE_BODY))
                .isEqualTo(ReservationRequest.newBuilder()
                        .setSource("s")
                        .setDestination("d")
                        .setMbps(6_000)
                        .setDurationS(60)
                        .setStartS(1)
                        .setEndS(2)
                        .setPath(Path.getDefaultInstance())
                        .setMaxPriceMicros(0)
                        .setExtendedRequestId("e")
                        .setDiverseFrom("f")
                        .setDiverseFromPath(Path.newBuilder().addLinks("l1").addLinks("l2"))
                        .setProtectable(true)
                        .build());
    }

    @Test
    void readsNullAsAbsent() {
        assertThat(parseText("{\"start\": null, \"path\": null, \"mbps\": null}"))
                .isEqualTo(ReservationRequest.getDefaultInstance());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"colour": null}                      | colour
            {"mbps": null, "mbps": 1}             | mbps
            {"labels": {"a": "1", "a": "2"}}      | labels.a
            {"labels": {"a": null}}               | labels.a
            {"path": ["l1", 1e99999999999]}       | path[1]
            {"mbps": "1"}                         | mbps
            {"mbps": 1.5}                         | mbps
            {"mbps": 9223372036854775808}         | mbps
            {"mbps": 1e999999999}                 | mbps
            {"mbps": 1e-999999999}                | mbps
            {"mbps": 1e99999999999}               | mbps
            {"source": 1}                         | source
            {"source": {"a": {}}}                 | source
            {"path": "l1"}                        | path
            {"path": [null]}                      | path
            {"path": [[[[]]]]}                    | path
            {"protectable": 1}                    | protectable
            {"start": "2027-03-06T19:45:00"}      | start
            {"end": 1800000000}                   | end
            {} {}                                 | body
            []                                    | body
            {"mbps": 1                            | body
            {"mbps": NaN}                         | body
            """)
    void namesInvalidField(String body, String expectedField) {
        assertThatExceptionOfType(InvalidInputException.class)
                .isThrownBy(() -> parseText(body))
                .extracting(InvalidInputException::getField)
                .isEqualTo(expectedField);
    }

    @Property(tries = 5_000)
    void agreesWithTreeParserOnMutatedBodies(
            @ForAll @Size(min = 1, max = 3) List<@IntRange(max = 1 << 20) Integer> mutations) throws IOException {
        byte[] body = COMPLETE_BODY.getBytes(UTF_8);
        mutations.forEach(mutation -> body[(mutation >> 8) % body.length] = mutation.byteValue());
        checkAgainstTreeParser(body);
    }

    @Property(tries = 5_000)
    void agreesWithTreeParserOnGeneratedObjects(@ForAll("generateObjects") String body) throws IOException {
        checkAgainstTreeParser(body.getBytes(UTF_8));
    }

    @Property
    void agreesWithTreeParserOnRandomBytes(@ForAll byte[] body) throws IOException {
        checkAgainstTreeParser(body);
    }

    @Provide
    Arbitrary<String> generateObjects() {
        Arbitrary<String> names = Arbitraries.of("source", "mbps", "start", "path", "protectable", "\\ud800", "");
        Arbitrary<String> values = Arbitraries.oneOf(
                Arbitraries.of("null", "true", "[]", "[\"l\"]", "{}", "\"\\ud800\"", "\"2027-03-06T19:45:00Z\""),
                Arbitraries.strings().withChars("-+.eE0123456789").ofMaxLength(80),
                Arbitraries.longs().map(Object::toString),
                Arbitraries.strings().ofMaxLength(30).map(text -> '"' + text + '"'));
        return Combinators.combine(names, values)
                .as((name, value) -> '"' + name + "\":" + value)
                .list()
                .ofMaxSize(3)
                .map(fields -> "{" + String.join(",", fields) + "}");
    }

    /** An accepted body is strict JSON with the same values, and the problem for a rejected one is strict JSON. */
    private static void checkAgainstTreeParser(byte[] body) throws IOException {
        ReservationRequest request;
        try {
            request = ReservationRequests.parseRequest(body);
        } catch (InvalidInputException e) {
            JsonNode problem = STRICT_MAPPER.readTree(
                    Response.createProblem(400, e.getField(), e.getMessage()).body());
            assertThat(problem.get("detail").asText()).isEqualTo(e.getMessage());
            return;
        }
        JsonNode tree = STRICT_MAPPER.readTree(body);
        assertThat(request.hasMbps()).isEqualTo(tree.hasNonNull("mbps"));
        assertThat(request.getMbps()).isEqualTo(tree.path("mbps").decimalValue().longValueExact());
        assertThat(request.getSource()).isEqualTo(tree.path("source").asText(""));
        assertThat(request.getPath().getLinksCount())
                .isEqualTo(tree.path("path").size());
    }

    private static ReservationRequest parseText(String body) {
        return ReservationRequests.parseRequest(body.getBytes(UTF_8));
    }
}
