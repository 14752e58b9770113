package io.bwbroker.node.routes;

import static io.bwbroker.node.routes.ApiClient.parseJson;
import static io.bwbroker.node.routes.TestDomain.BODY;
import static io.bwbroker.node.routes.TestDomain.CUSTOMER_TOKEN;
import static io.bwbroker.node.routes.TestDomain.OPERATOR_TOKEN;
import static io.bwbroker.node.routes.TestDomain.waitUntil;
import static java.net.http.HttpClient.Version.HTTP_1_1;
import static java.net.http.HttpClient.Version.HTTP_2;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.node.http.Route;
import io.bwbroker.node.routes.ApiClient.Result;
import io.bwbroker.raft.replica.Replica.Role;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OperatorApiTest extends ThreadingFixture {
    private ApiClient operator;
    private ApiClient customer;

    @BeforeEach
    void createClients() throws Exception {
        startDomain(2);
        operator = domain.createClient(1, HTTP_2, OPERATOR_TOKEN);
        customer = operator.withToken(CUSTOMER_TOKEN);
    }

    @Test
    void documentsExactlyTheServedRoutes() {
        assertThat(domain.nodes.getFirst().server.getRoutes().listRoutes())
                .map(route -> route.method() + " " + route.pattern())
                .containsExactlyInAnyOrderElementsOf(OpenApiContract.listOperations());
        assertThat(operator.withAuthorization("").get("/v1/openapi.yaml").expectText(200))
                .startsWith("openapi: 3.1");
    }

    @Test
    void deniesCustomersEveryOperatorRoute() {
        List<Route> routes = domain.nodes.getFirst().server.getRoutes().listRoutes();
        assertThat(routes)
                .filteredOn(route -> route.pattern().startsWith("/v1/domain/"))
                .isNotEmpty()
                .allSatisfy(
                        route -> customer.send(route.method(), route.pattern().replaceAll("\\{.*}", "x"), "")
                                .expectJson(403));
    }

    @Test
    void listsRecords() {
        customer.reserve("a", BODY).expectJson(201);
        customer.reserve("b", BODY).expectJson(201);
        customer.reserve("c", BODY.replace("6000", "95000000")).expectJson(409);
        customer.send("DELETE", "/v1/reservations/b", "").expectJson(200);

        assertThat(operator.get("/v1/domain/charges?after=1").expectLines()).containsExactly(parseJson("""
                {"seq": 2, "reservation_id": "d01/jelvane/b", "amount_micros": 11000000, "payer": "jelvane",
                 "downstream_micros": 0, "downstream_domain": null, "time": "2027-03-06T19:00:00Z",
                 "billing_time": "2027-03-06T19:00:00Z"}"""));
        assertThat(listValues(operator.get("/v1/domain/charges?limit=1").expectLines(), "seq"))
                .containsExactly("1");
        assertThat(listValues(operator.get("/v1/domain/credits").expectLines(), "payee"))
                .containsExactly("jelvane");
        assertThat(listValues(operator.get("/v1/domain/decisions").expectLines(), "decision"))
                .containsExactly("admit", "admit", "refuse");
        assertThat(listValues(operator.get("/v1/domain/allocations").expectLines(), "reservation_id"))
                .containsExactly("d01/jelvane/a");
        assertThat(operator.get("/v1/domain/links").expectLines()).contains(parseJson("""
                {"id": "studio", "capacity_mbps": 90000000, "peak_committed_mbps": 6000, "peak_total_mbps": 6000}"""));
        assertThat(listValues(
                        operator.get("/v1/domain/links/studio/calendar?to=2027-03-06T21:00:00Z&steps=2")
                                .expectLines(),
                        "committed_mbps"))
                .containsExactly("6000", "0");
        assertThat(operator.get("/v1/domain/neighbours").expectLines())
                .containsExactly(parseJson("{\"domain\": \"d02\", \"connected\": false}"));
        operator.get("/v1/domain/links/unknown/calendar").expectJson(404);
        operator.get("/v1/domain/links/studio/calendar?to=2020-01-01T00:00:00Z").expectInvalid("to");
        operator.get("/v1/domain/links/studio/calendar?from=0000-01-01T00:00:00Z&to=9999-01-01T00:00:00Z")
                .expectLines();
        operator.get("/v1/domain/charges?after=x").expectInvalid("after");
    }

    @Test
    void listsHolds() {
        assertThat(operator.get("/v1/domain/holds").expectLines()).isEmpty();
        domain.run(() -> domain.nodes.getFirst().broker.onNeighbourConnected("d02"));
        customer.reserveAsync("far", BODY.replace("studio", "remote"));
        waitUntil(() -> domain.getOpenReservationCount(0) == 1);
        domain.advanceTime(30);
        assertThat(operator.get("/v1/domain/holds").expectLines()).containsExactly(parseJson("""
                {"reservation_id": "d01/jelvane/far", "links": ["stadium", "l1"], "mbps": 6000,
                 "start": "2027-03-06T19:00:00Z", "end": "2027-03-06T20:00:00Z", "age_ms": 30,
                 "ingress": "stadium", "egress": "l1"}"""));
    }

    @Test
    void changesCapacityOnlyAboveLoad() {
        customer.reserve("a", BODY).expectJson(201);
        operator.send("PATCH", "/v1/domain/links/studio", "{\"capacity_mbps\": 5999}")
                .expectJson(409);
        operator.send("PATCH", "/v1/domain/links/studio", "{\"capacity_mbps\": 6000}")
                .expectJson(200);
        customer.reserve("b", BODY).expectJson(409);
        operator.send("PATCH", "/v1/domain/links/unknown", "{\"capacity_mbps\": 1}")
                .expectJson(404);
        operator.send("PATCH", "/v1/domain/links/studio", "{\"capacity_mbps\": -1}")
                .expectInvalid("capacity_mbps");
        operator.send("PATCH", "/v1/domain/links/studio", "{}").expectInvalid("capacity_mbps");
    }

    @Test
    void replacesTermsAndNamesRefusingRule() {
        String terms = """
                {"pricing": {"setup_fee_micros": 7, "micros_per_gbps_hour": 0},
                 "admission": {"rules": [{"name": "small", "expression": "%s"}]}}""";
        operator.send("PUT", "/v1/domain/terms", terms.formatted("mbps <")).expectJson(400);
        operator.send("PUT", "/v1/domain/terms", "{\"prices\": {}}").expectInvalid("prices");
        operator.send("PUT", "/v1/domain/terms", "[".repeat(60_000)).expectJson(400);
        JsonNode stored = operator.send("PUT", "/v1/domain/terms", terms.formatted("mbps < 5000"))
                .expectJson(200);
        assertThat(operator.get("/v1/domain/terms").expectJson(200)).isEqualTo(stored);
        assertThat(customer.reserve("a", BODY)
                        .expectJson(409)
                        .at("/refusal/rule")
                        .asText())
                .isEqualTo("small");
    }

    @Test
    void schedulesMaintenance() {
        JsonNode window = operator.send("PUT", "/v1/domain/maintenance/m1", """
                {"link": "studio", "start": "2027-03-06T19:30:00Z", "end": "2027-03-06T19:40:00Z",
                 "capacity_mbps": 0}""").expectJson(200);
        assertThat(operator.get("/v1/domain/maintenance").expectLines()).containsExactly(window);
        customer.reserve("a", BODY).expectJson(409);
        operator.send("DELETE", "/v1/domain/maintenance/m1", "").expectJson(200);
        customer.reserve("b", BODY).expectJson(201);
        operator.send("DELETE", "/v1/domain/maintenance/m1", "").expectJson(404);
    }

    @Test
    void issuesAndRevokesTokens() {
        JsonNode issued = operator.send("POST", "/v1/domain/tokens", "{\"customer\": \"new\"}")
                .expectJson(201);
        String id = issued.get("id").asText();
        ApiClient newCustomer = operator.withToken(issued.get("token").asText());
        newCustomer.reserve("a", BODY).expectJson(201);
        assertThat(listValues(operator.get("/v1/domain/tokens").expectLines(), "id"))
                .contains(id);
        operator.send("DELETE", "/v1/domain/tokens/" + id, "").expectJson(200);
        newCustomer.reserve("a", BODY).expectJson(401);

        operator.send("POST", "/v1/domain/tokens", "{\"customer\": \"\"}").expectInvalid("customer");
        operator.send("POST", "/v1/domain/tokens", "{\"id\": \"operator\"}").expectJson(409);
        operator.send("DELETE", "/v1/domain/tokens/operator", "").expectJson(409);
        List<JsonNode> changes = operator.get("/v1/domain/changes").expectLines();
        assertThat(listValues(changes, "actor")).containsExactly("operator", "operator");
        assertThat(changes.getFirst().at("/change/add_credential").fieldNames())
                .toIterable()
                .containsExactly("id", "customer", "role");
        assertThat(changes.getLast().at("/change/revoke_credential").asText()).isEqualTo(id);
    }

    @Test
    void growsDirectory() {
        customer.get("/v1/directory").expectJson(200);
        ObjectNode descriptor =
                (ObjectNode) operator.get("/v1/domain/descriptor").expectJson(200);
        descriptor.put("id", "d03").remove(List.of("links", "sites"));
        operator.send("PUT", "/v1/domain/descriptors/d04", descriptor.toString())
                .expectInvalid("id");
        operator.send("PUT", "/v1/domain/descriptors/d03", descriptor.toString())
                .expectJson(200);
        operator.send("PUT", "/v1/domain/links/l2", "{\"a\": \"d01\", \"b\": \"d03\", \"capacity_mbps\": 5}")
                .expectJson(200);
        operator.send("PUT", "/v1/domain/sites/arena", "{\"capacity_mbps\": 5}").expectJson(200);
        operator.send("PUT", "/v1/domain/sites/l2", "{\"capacity_mbps\": 5}").expectJson(409);
        operator.send(
                        "PUT",
                        "/v1/domain/ca-certificates",
                        "{\"certificates\": " + descriptor.get("ca_certificates") + "}")
                .expectJson(200);

        JsonNode directory = customer.get("/v1/directory").expectJson(200);
        assertThat(listValues(directory.get("domains"), "id")).contains("d03");
        assertThat(listValues(directory.get("links"), "id")).contains("l2");
        assertThat(listValues(directory.get("sites"), "id")).contains("arena");
        // The peer network of this node has not heard of d03.
        assertThat(listValues(operator.get("/v1/domain/neighbours").expectLines(), "domain"))
                .containsExactly("d02", "d03");
        assertThat(operator.get("/v1/domain/descriptors").expectLines()).contains(parseJson("""
                {"domain": "d03", "serial": 1, "trust": "imported", "signed": false, "conflicting_ids": [], "unaccepted_links": []}"""));

        descriptor.putArray("ca_certificates").add("not a certificate");
        operator.send("PUT", "/v1/domain/descriptors/d03", descriptor.toString())
                .expectInvalid("ca_certificates[0]");
        operator.send("PUT", "/v1/domain/ca-certificates", "{\"certificates\": [\"\"]}")
                .expectInvalid("certificates[0]");
    }

    @Test
    void publishesAndWithdrawsMembers() {
        String path = "/v1/domain/members";
        String address = "{\"host\": \"localhost\", \"api_port\": %d, \"peer_port\": 14011}";
        assertThat(operator.get(path).expectJson(200).get("nodes")).hasSize(domain.nodes.size());
        operator.send("PUT", path + "/new", address.formatted(0)).expectInvalid("api_port");
        operator.send("PUT", path + "/new", address.formatted(14010)).expectJson(200);
        operator.send("PUT", path + "/new", address.formatted(14010)).expectJson(200);
        operator.send("PUT", path + "/new", address.formatted(14012)).expectJson(409);
        operator.send("PUT", "/v1/domain/preferred-leaders", "{\"nodes\": [\"new\"]}")
                .expectJson(200);

        operator.send("DELETE", path + "/d01-n1", "").expectJson(409);
        operator.send("DELETE", path + "/new", "").expectJson(200);
        operator.send("DELETE", path + "/new", "").expectJson(404);
        assertThat(operator.get("/v1/domain/preferred-leaders").expectJson(200).get("nodes"))
                .isEmpty();
    }

    @Test
    void prefersPublishedAddressOfLeader() {
        int port = domain.nodes.getFirst().config.getLocalMember().apiPort();
        String address = "{\"host\": \"localhost\", \"api_port\": %d, \"peer_port\": 14011}";
        operator.send("PUT", "/v1/domain/nodes/d01-n1", address.formatted(1L << 32 | port))
                .expectInvalid("api_port");
        operator.send("PUT", "/v1/domain/nodes/d01-n1", address.formatted(port)).expectJson(200);
        Result result = customer.reserve("a", BODY);
        result.expectJson(201);
        assertThat(result.getHeader("Broker-Leader")).isEqualTo("https://localhost:" + port);
    }

    @Test
    void storesPreferredLeaders() {
        String path = "/v1/domain/preferred-leaders";
        assertThat(operator.get(path).expectJson(200).get("nodes")).isEmpty();
        operator.send("PUT", path, "{\"nodes\": [\"d01-n1\"]}").expectJson(200);
        operator.send("PUT", path, "{}").expectInvalid("nodes");
        operator.send("PUT", path, "{\"nodes\": [\"d02-n1\"]}").expectInvalid("nodes[0]");
        operator.send("PUT", path, "{\"nodes\": [\"d01-n1\", \"d01-n1\"]}").expectInvalid("nodes[1]");
        assertThat(operator.get(path).expectJson(200).get("nodes")).hasToString("[\"d01-n1\"]");
        operator.send("PUT", path, "{\"nodes\": []}").expectJson(200);
        assertThat(operator.get(path).expectJson(200).get("nodes")).isEmpty();
    }

    @Test
    void transfersLeadershipOnLeader() {
        operator.send("POST", "/v1/domain/leader-transfer", "").expectJson(202);
        waitUntil(() -> domain.nodes.getFirst().transferCount.get() == 1);
        assertThat(domain.nodes.getLast().transferCount).hasValue(0);
    }

    @Test
    void exportsMetricsWithoutCustomerData() {
        customer.reserve("a", BODY).expectJson(201);
        customer.reserve("b", BODY.replace("6000", "95000000")).expectJson(409);
        String metrics = domain.createClient(0, HTTP_1_1, "")
                .withAuthorization("")
                .get("/metrics")
                .expectText(200);
        assertThat(metrics.lines())
                .contains(
                        "bwbroker_setups_total{outcome=\"confirmed\",reason=\"\"} 1.0",
                        "bwbroker_setups_total{outcome=\"refused\",reason=\"capacity\"} 1.0",
                        "bwbroker_setup_duration_seconds_count 2",
                        "bwbroker_http_responses_total{status=\"409\"} 1.0",
                        "bwbroker_holds 0.0",
                        "bwbroker_is_leader 1.0",
                        "bwbroker_charges_total 1.0",
                        "bwbroker_applied_offset 7.0",
                        "bwbroker_neighbour_connected{neighbour=\"d02\"} 0.0");
        assertThat(metrics).contains("bwbroker_process_cpu_seconds_total").doesNotContain("jelvane", "studio");
        assertThat(operator.get("/metrics").expectText(200).lines())
                .contains("bwbroker_is_leader 0.0", "bwbroker_has_leader 1.0");
    }

    @Test
    void exportsOwnMetricsForATokenThatOnlyTheLeaderKnows() {
        domain.electLeader(1, 0);
        String token = operator.send("POST", "/v1/domain/tokens", "{\"role\": \"viewer\"}")
                .expectJson(201)
                .get("token")
                .asText();
        domain.setStatus(0, Role.FOLLOWER, 1);

        assertThat(domain.createClient(0, HTTP_2, token)
                        .get("/v1/domain/metrics")
                        .expectText(200)
                        .lines())
                .contains("bwbroker_is_leader 0.0", "bwbroker_link_capacity_mbps{link=\"l1\"} 10000.0");
    }

    @Test
    void countsAFeedThatATerminationHasImpaired() {
        customer.reserve("a", BODY).expectJson(201);
        customer.reserve("b", "{\"extends\": \"a\", \"duration_s\": 600}").expectJson(201);
        operator.send(
                        "POST",
                        "/v1/domain/terminations",
                        "{\"reservation_id\": \"d01/jelvane/b\", \"reason\": \"test\"}")
                .expectJson(200);

        assertThat(customer.get("/v1/feeds/a").expectJson(200).get("health").asText())
                .isEqualTo("impaired");
        ApiClient leader = domain.createClient(0, HTTP_2, OPERATOR_TOKEN);
        TestDomain.waitUntil(() -> leader.get("/v1/domain/metrics")
                .expectText(200)
                .contains("bwbroker_impaired_feeds{state=\"active\"} 1.0"));
    }

    @Test
    void reportsBrokerExceptionAsFatal() {
        IllegalStateException violation = new IllegalStateException("violated invariant");
        domain.run(() -> domain.nodes
                .getFirst()
                .server
                .getRoutes()
                .add(new Route(
                        "GET",
                        "/v1/domain/failing",
                        Route.Access.OPERATOR,
                        call -> call.read(
                                _ -> {
                                    throw violation;
                                },
                                _ -> {}))));
        domain.createClient(0, HTTP_2, OPERATOR_TOKEN).sendAsync("GET", "/v1/domain/failing", "");
        waitUntil(() -> !domain.fatalErrors.isEmpty());
        assertThat(domain.fatalErrors).containsExactly(violation);
        domain.fatalErrors.clear();
    }
}
