package io.bwbroker.node.routes;

import static io.bwbroker.node.routes.ApiClient.parseJson;
import static io.bwbroker.node.routes.TestDomain.BODY;
import static io.bwbroker.node.routes.TestDomain.CUSTOMER_TOKEN;
import static io.bwbroker.node.routes.TestDomain.OPERATOR_TOKEN;
import static io.bwbroker.node.routes.TestDomain.OTHER_CUSTOMER_TOKEN;
import static io.bwbroker.node.routes.TestDomain.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.node.http.transport.ApiLimits;
import io.bwbroker.node.routes.ApiClient.Result;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Signal;
import java.net.http.HttpClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 0 leads, and node 1 forwards. */
@ParameterizedClass
@CsvSource({"HTTP_1_1, 0", "HTTP_2, 0", "HTTP_1_1, 1", "HTTP_2, 1"})
class ReservationApiTest extends DomainFixture {
    @Parameter(0)
    HttpClient.Version version;

    @Parameter(1)
    int nodeIndex;

    private ApiClient client;

    @BeforeEach
    void createClient() throws Exception {
        startDomain(2);
        client = domain.createClient(nodeIndex, version, CUSTOMER_TOKEN);
    }

    /** The client checks each request and response against the OpenAPI document. */
    @Test
    void servesFeedsAsDocumented() {
        client.reserve("m:1", addFields("\"reroute_percent\": 5")).expectJson(201);
        String revision =
                "{\"backup\": true, \"backup_mbps\": 1, \"labels\": {\"a\": \"b\"}, \"clear\": [\"reroute_percent\"]}";
        JsonNode quote = client.send("POST", "/v1/feeds/m:1/quotes", revision).expectJson(200);
        JsonNode result =
                client.send("PUT", "/v1/feeds/m%3A1/revisions/r%3A1", revision).expectJson(201);

        assertThat(result.get("cost_micros")).isEqualTo(quote.get("total_micros"));
        assertThat(result.get("feed").has("reroute_percent")).isFalse();
        assertThat(client.get("/v1/feeds/m:1:backup/revisions/r:1").expectJson(200))
                .isEqualTo(result);
        assertThat(client.get("/v1/feeds?label=a:b").expectJson(200).get("feeds"))
                .containsExactly(result.get("feed"));
        for (String path : List.of("m:1/revisions/", "m:1/revisions/r:1/x", "/revisions/r:1", "m:1/other/r:1")) {
            client.get("/v1/feeds/" + path).expectJson(404);
        }
        String group = "{\"revisions\": [{\"feed_id\": \"m:1\", \"revision_id\": \"extra\", \"extend_s\": 60}]}";
        assertThat(listValues(
                        client.send("PUT", "/v1/groups/g", group)
                                .expectJson(201)
                                .get("reservations"),
                        "request_id"))
                .containsExactly("m:1:extra", "m:1:backup:extra");
        client.send("PUT", "/v1/groups/other", group).expectJson(422);
        JsonNode feed = client.get("/v1/feeds/m:1").expectJson(200);
        assertThat(client.send("PUT", "/v1/feeds/m:1/revisions/extra", "{\"extend_s\": 60}")
                        .expectJson(201)
                        .get("feed"))
                .isEqualTo(feed);
        assertThat(listValues(client.get("/v1/events?after=0").expectJson(200).get("events"), "feed_id"))
                .containsOnly("m:1");
        JsonNode trace = client.get("/v1/reservations/m:1:extra/trace").expectJson(200);
        assertThat(listValues(trace.get("attempts"), "result")).endsWith("committed");
        client.get("/v1/reservations/unknown/trace").expectJson(404);
        long creditMicros = client.get("/v1/feeds/m:1/refund")
                .expectJson(200)
                .get("credit_micros")
                .asLong();
        assertThat(client.send("DELETE", "/v1/feeds/m:1", "")
                        .expectJson(200)
                        .get("net_micros")
                        .asLong())
                .isEqualTo(feed.get("net_micros").asLong() - creditMicros);
    }

    @Test
    void confirmsAndRepeatsOutcome() {
        Result first = client.reserve("match%3A1", addFields("\"start\": \"2027-03-06t20:45:00.9+01:00\""));
        JsonNode expected = parseJson("""
                {"reservation_id": "d01/jelvane/match:1", "request_id": "match:1", "outcome": "confirmed",
                 "state": "scheduled", "source": "stadium", "destination": "studio", "mbps": 6000,
                 "start": "2027-03-06T19:45:00Z", "end": "2027-03-06T20:45:00Z", "path": [],
                 "hops": [{"domain": "d01", "decision": "admit", "charge_micros": 11000000}],
                 "feed_id": "match:1", "role": "primary", "total_micros": 11000000, "delay_us": 0,
                 "created_at": "2027-03-06T19:00:00Z"}""");
        assertThat(first.expectJson(201)).isEqualTo(expected);
        assertThat(first.getHeader("Broker-Leader")).isEqualTo(domain.getUrl(0));
        assertThat(client.reserve("match:1", addFields("\"start\": \"2027-03-06T19:45:00Z\""))
                        .expectJson(201))
                .isEqualTo(expected);
        assertThat(client.get("/v1/reservations/match:1").expectJson(200)).isEqualTo(expected);
        client.reserve("match:1", BODY).expectJson(422);

        domain.advanceTime(45 * 60_000);
        assertThat(client.get("/v1/reservations/match:1")
                        .expectJson(200)
                        .get("state")
                        .asText())
                .isEqualTo("active");
        domain.advanceTime(60 * 60_000);
        assertThat(client.get("/v1/reservations/match:1")
                        .expectJson(200)
                        .get("state")
                        .asText())
                .isEqualTo("ended");
    }

    @Test
    void refusesWithoutCharges() {
        JsonNode refused =
                client.reserve("large", BODY.replace("6000", "95000000")).expectJson(409);
        assertThat(refused.get("refusal").get("reason").asText()).isEqualTo("capacity");
        assertThat(refused.get("refusal").get("link").asText()).isEqualTo("studio");
        assertThat(refused.get("hops")).isEqualTo(parseJson("[{\"domain\": \"d01\", \"decision\": \"refuse\"}]"));
        assertThat(refused.has("state")).isFalse();
        assertThat(client.send("DELETE", "/v1/reservations/large", "").expectJson(409))
                .isEqualTo(refused);

        JsonNode expensive =
                client.reserve("cheap", addFields("\"max_price_micros\": 1")).expectJson(409);
        assertThat(expensive.get("refusal").get("reason").asText()).isEqualTo("price");
        assertThat(expensive.findValues("charge_micros")).isEmpty();
    }

    @Test
    void answers202WhileNeighbourIsSilent() {
        String body = BODY.replace("studio", "remote");
        domain.run(() -> domain.nodes.getFirst().broker.onNeighbourConnected("d02"));
        CompletableFuture<Result> setup = client.reserveAsync("far", body);
        answerSignal(
                Signal.Type.HOLD,
                Signal.newBuilder()
                        .setType(Signal.Type.HELD)
                        .addOffers(Offer.newBuilder().setPriceMicros(4)));
        JsonNode pending = client.send("DELETE", "/v1/reservations/far", "").expectJson(409);
        assertThat(pending.get("outcome").asText()).isEqualTo("pending");
        assertThat(pending.get("hops")).isEmpty();
        domain.advanceTimers(5_500);
        assertThat(setup.join().expectJson(202)).isEqualTo(pending);

        answerSignal(Signal.Type.COMMIT, Signal.newBuilder().setType(Signal.Type.COMMITTED));
        JsonNode confirmed = client.reserve("far", body).expectJson(201);
        assertThat(confirmed.get("path")).isEqualTo(parseJson("[\"l1\"]"));
        assertThat(listValues(confirmed.get("hops"), "charge_micros")).containsExactly("11000000", "4");

        CompletableFuture<Result> release = client.sendAsync("DELETE", "/v1/reservations/far", "");
        waitUntil(() -> client.get("/v1/reservations/far")
                .expectJson(200)
                .get("state")
                .asText()
                .equals("releasing"));
        domain.advanceTimers(5_500);
        JsonNode releasing = release.join().expectJson(202);
        assertThat(releasing.get("state").asText()).isEqualTo("releasing");
        assertThat(releasing.has("released_at")).isFalse();
    }

    @Test
    void extendsAndReleases() {
        client.reserve("first", BODY).expectJson(201);
        JsonNode extension = client.reserve("extra", "{\"extends\": \"first\", \"duration_s\": 1800}")
                .expectJson(201);
        assertThat(extension.get("extends").asText()).isEqualTo("first");
        assertThat(extension.get("start").asText()).isEqualTo("2027-03-06T20:00:00Z");

        JsonNode released = client.send("DELETE", "/v1/reservations/extra", "").expectJson(200);
        assertThat(released.get("state").asText()).isEqualTo("released");
        assertThat(released.get("released_at").asText()).isEqualTo(TestDomain.NOW);
        assertThat(released.get("credit_micros").asLong()).isEqualTo(3_000_000);
        String origin = released.at("/hops/0/domain").asText();
        assertThat(released.at("/credit_micros_by_domain/" + origin).asLong()).isEqualTo(3_000_000);
        assertThat(released.get("hops")).isEqualTo(extension.get("hops"));
        assertThat(client.send("DELETE", "/v1/reservations/extra", "").expectJson(200))
                .isEqualTo(released);
        client.send("DELETE", "/v1/reservations/unknown", "").expectJson(404);
    }

    @Test
    void looksUpTheCallersOwnRequests() {
        JsonNode booked = client.reserve("booked", BODY).expectJson(201);
        client.send("DELETE", "/v1/reservations/booked", "").expectJson(200);
        String origin = booked.at("/hops/0/domain").asText();
        String body = "{\"origin\": \"%s\", \"request_ids\": [\"unknown\", \"booked\"]}";

        assertThat(client.send("POST", "/v1/transit-lookups", body.formatted(origin))
                        .expectJson(200)
                        .get("request_ids"))
                .hasToString("[\"booked\"]");
        assertThat(client.send("POST", "/v1/transit-lookups", body.formatted("other"))
                        .expectJson(200)
                        .get("request_ids"))
                .isEmpty();
        assertThat(client.withToken(OTHER_CUSTOMER_TOKEN)
                        .send("POST", "/v1/transit-lookups", body.formatted(origin))
                        .expectJson(200)
                        .get("request_ids"))
                .isEmpty();
        client.send("POST", "/v1/transit-lookups", body.formatted("a/b")).expectJson(400);
    }

    @Test
    void quotesWithoutRecording() {
        JsonNode quote = client.send("POST", "/v1/quotes", BODY).expectJson(200);
        assertThat(quote.get("available").asBoolean()).isTrue();
        assertThat(quote.get("total_micros").asLong()).isEqualTo(11_000_000);
        JsonNode unavailable = client.send("POST", "/v1/quotes", BODY.replace("6000", "95000000"))
                .expectJson(200);
        assertThat(unavailable.get("available").asBoolean()).isFalse();
        assertThat(unavailable.at("/refusal/reason").asText()).isEqualTo("capacity");
        assertThat(client.withToken(OPERATOR_TOKEN).get("/v1/domain/decisions").expectLines())
                .isEmpty();
    }

    @Test
    void rejectsInvalidRequestsAndRecordsNothing() {
        client.reserve("r", addFields("\"colour\": 1")).expectInvalid("colour");
        client.reserve("r", BODY.replace("6000", "0")).expectInvalid("mbps");
        client.reserve("r", BODY.replace("studio", "nowhere")).expectInvalid("destination");
        client.reserve("r", "").expectInvalid("body");
        client.reserve("a%2Fb", BODY).expectInvalid("request_id");
        client.reserve("%E2%82%AC%00", BODY).expectInvalid("request_id");
        client.reserve("r", BODY.replace("stadium", "remote")).expectJson(421);
        client.reserve("r", BODY + " ".repeat(ApiLimits.MAX_BODY_BYTES + 1 - BODY.length()))
                .expectJson(413);
        client.reserve("r", " ".repeat(2_000_000)).expectJson(413);
        client.get("/v1/nothing").expectJson(404);
        assertThat(client.send("POST", "/v1/reservations/r", BODY).getHeader("Allow"))
                .isEqualTo("PUT, GET, DELETE");

        client.get("/v1/reservations/r").expectJson(404);
        client.reserve("r", BODY + " ".repeat(ApiLimits.MAX_BODY_BYTES - BODY.length()))
                .expectJson(201);
    }

    @Test
    void separatesRolesAndCustomers() {
        client.reserve("r", BODY).expectJson(201);
        Result anonymous = client.withAuthorization("").get("/v1/reservations/r");
        anonymous.expectJson(401);
        assertThat(anonymous.getHeader("WWW-Authenticate")).isEqualTo("Bearer");
        client.withAuthorization("Basic " + CUSTOMER_TOKEN)
                .get("/v1/reservations/r")
                .expectJson(401);
        client.withToken(CUSTOMER_TOKEN + "x").get("/v1/reservations/r").expectJson(401);
        client.withAuthorization("bearer " + CUSTOMER_TOKEN)
                .get("/v1/reservations/r")
                .expectJson(200);
        client.withToken(OPERATOR_TOKEN).get("/v1/reservations/r").expectJson(403);
        client.get("/v1/domain/charges").expectJson(403);

        ApiClient other = client.withToken(OTHER_CUSTOMER_TOKEN);
        other.get("/v1/reservations/r").expectJson(404);
        other.send("DELETE", "/v1/reservations/r", "").expectJson(404);
        assertThat(other.get("/v1/reservations").expectJson(200))
                .isEqualTo(parseJson("{\"reservations\": [], \"next\": null}"));
    }

    @Test
    void pagesAndFiltersReservations() {
        client.reserve("a", BODY).expectJson(201);
        client.reserve("b", BODY.replace("6000", "95000000")).expectJson(409);
        client.reserve("c", addFields("\"start\": \"2027-03-06T20:00:00Z\"")).expectJson(201);

        assertThat(client.get("/v1/reservations?limit=2")
                        .expectJson(200)
                        .get("next")
                        .asText())
                .isEqualTo("b");
        assertThat(client.get("/v1/reservations?limit=3")
                        .expectJson(200)
                        .get("next")
                        .isNull())
                .isTrue();
        assertThat(listRequestIds("limit=2&after=b")).containsExactly("c");
        assertThat(listRequestIds("outcome=refused")).containsExactly("b");
        assertThat(listRequestIds("state=scheduled")).containsExactly("c");
        assertThat(listRequestIds("source=stadium&destination=studio&after=")).containsExactly("a", "b", "c");
        assertThat(listRequestIds("source=studio")).isEmpty();
        assertThat(listRequestIds("from=2027-03-06T21:00:00+01:00")).containsExactly("c");
        assertThat(listRequestIds("to=2027-03-06T20:00:00Z")).containsExactly("a", "b");
        client.get("/v1/reservations?limit=1001").expectInvalid("limit");
        client.get("/v1/reservations?outcome=lost").expectInvalid("outcome");
        client.get("/v1/reservations?status=active").expectInvalid("status");
    }

    @Test
    void describesFederationAndNode() {
        JsonNode directory = client.get("/v1/directory").expectJson(200);
        assertThat(directory.get("links")).isEqualTo(parseJson("""
                [{"id": "l1", "a": "d01", "b": "d02", "owner": "d01", "one_way": false}]"""));
        assertThat(listValues(directory.get("sites"), "domain")).containsExactly("d01", "d01", "d02");
        assertThat(directory.at("/domains/0/nodes/1/url").asText()).isEqualTo(domain.getUrl(1));

        JsonNode status = client.withAuthorization("").get("/v1/status").expectJson(200);
        assertThat(status.get("role").asText()).isEqualTo(nodeIndex == 0 ? "leader" : "follower");
        assertThat(status.get("leader").asText()).isEqualTo("d01-n1");
    }

    private void answerSignal(Signal.Type awaitedType, Signal.Builder answer) {
        TestNode leader = domain.nodes.getFirst();
        waitUntil(() -> leader.sentSignals.stream().anyMatch(signal -> signal.getType() == awaitedType));
        answer.setAttempt(leader.sentSignals.getLast().getAttempt());
        domain.run(() -> leader.broker.onSignal("d02", answer.build()));
    }

    private List<String> listRequestIds(String query) {
        return listValues(
                client.get("/v1/reservations?" + query).expectJson(200).get("reservations"), "request_id");
    }
}
