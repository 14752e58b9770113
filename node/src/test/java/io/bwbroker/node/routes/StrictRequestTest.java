package io.bwbroker.node.routes;

import static io.bwbroker.node.routes.TestDomain.BODY;
import static io.bwbroker.node.routes.TestDomain.CUSTOMER_TOKEN;
import static io.bwbroker.node.routes.TestDomain.OPERATOR_TOKEN;
import static io.bwbroker.node.routes.TestDomain.OTHER_CUSTOMER_TOKEN;
import static java.net.http.HttpClient.Version.HTTP_2;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.node.http.Route;
import io.bwbroker.node.http.Route.Access;
import io.bwbroker.node.http.transport.Response;
import java.net.http.HttpClient;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No route ignores a part of a request. Node 0 leads, and node 1 forwards. */
class StrictRequestTest extends ThreadingFixture {
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void everyRouteRejectsUnknownAndRepeatedParametersAndUnexpectedBody(int nodeIndex) throws Exception {
        startDomain(2);
        ApiClient customer = domain.createClient(nodeIndex, HTTP_2, CUSTOMER_TOKEN);
        customer.reserve("r", BODY).expectJson(201);

        for (Route route : domain.nodes.getFirst().server.getRoutes().listRoutes()) {
            ApiClient client = route.access() == Access.OPERATOR || route.access() == Access.LOCAL_OPERATOR
                    ? customer.withToken(OPERATOR_TOKEN)
                    : customer;
            String path = route.pattern().replaceAll("\\{\\w+}", "r");
            client.send(route.method(), path + "?dry_run=true", "").expectInvalid("dry_run");
            client.send(route.method(), path + "?dry_run", "").expectInvalid("dry_run");
            for (String name : route.queryParameters()) {
                client.send(route.method(), "%s?%s=&%s=".formatted(path, name, name), "")
                        .expectInvalid(name);
            }
            if (route.method().equals("GET") || route.method().equals("DELETE")) {
                client.send(route.method(), path, "{}").expectInvalid("body");
            }
        }

        assertThat(customer.get("/v1/reservations/r")
                        .expectJson(200)
                        .get("state")
                        .asText())
                .isEqualTo("active");
        assertThat(domain.nodes.getFirst().transferCount).hasValue(0);
    }

    @Test
    void filtersHoldsAndAllocationsByLink() throws Exception {
        startDomain(1);
        ApiClient customer = domain.createClient(0, HTTP_2, CUSTOMER_TOKEN);
        ApiClient operator = customer.withToken(OPERATOR_TOKEN);
        customer.reserve("local", BODY).expectJson(201);
        domain.run(() -> domain.nodes.getFirst().broker.onNeighbourConnected("d02"));
        var _ = customer.reserveAsync("far", BODY.replace("studio", "remote"));
        TestDomain.waitUntil(
                () -> !operator.get("/v1/domain/holds").expectLines().isEmpty());

        assertThat(listValues(operator.get("/v1/domain/allocations?link=studio").expectLines(), "reservation_id"))
                .containsExactly("d01/jelvane/local");
        assertThat(operator.get("/v1/domain/allocations?link=l1").expectLines()).isEmpty();
        assertThat(listValues(operator.get("/v1/domain/holds?link=l1").expectLines(), "reservation_id"))
                .containsExactly("d01/jelvane/far");
        assertThat(operator.get("/v1/domain/holds?link=studio").expectLines()).isEmpty();
        operator.get("/v1/domain/allocations?link=remote").expectInvalid("link");
    }

    @ParameterizedTest
    @CsvSource({"HTTP_1_1, 0", "HTTP_2, 0", "HTTP_1_1, 1", "HTTP_2, 1"})
    void raisesBodyLimitOnlyForPermittedCaller(HttpClient.Version version, int nodeIndex) throws Exception {
        int maxBodyBytes = 1 << 20;
        startDomain(2);
        Route route = new Route(
                        "PUT",
                        "/echo",
                        Access.OPERATOR,
                        call -> call.respond(new Response(200, "text/plain", call.getBody())))
                .withMaxBodyBytes(maxBodyBytes);
        domain.run(() -> domain.nodes.forEach(node -> node.server.getRoutes().add(route)));
        ApiClient operator = domain.createClient(nodeIndex, version, OPERATOR_TOKEN);
        String body = "x".repeat(maxBodyBytes);

        assertThat(operator.http()
                        .send(operator.createRequest("PUT", "/echo", body).build(), BodyHandlers.ofString())
                        .body()
                        .length())
                .isEqualTo(maxBodyBytes);
        operator.send("PUT", "/echo", body + "x").expectJson(413);
        operator.withToken(OTHER_CUSTOMER_TOKEN).send("PUT", "/echo", body).expectJson(413);
        operator.withToken("unknown").send("PUT", "/echo", body + "x").expectJson(413);
        operator.withToken("unknown").send("PUT", "/echo", body).expectJson(401);
    }

    @Test
    void transfersLeadershipOnlyToKnownReachableTarget() throws Exception {
        startDomain(3);
        ApiClient operator = domain.createClient(1, HTTP_2, OPERATOR_TOKEN);
        String path = "/v1/domain/leader-transfer";

        operator.send("POST", path, "{\"node\": \"d01-n2\"}").expectInvalid("node");
        operator.send("POST", path, "{\"target\": \"d01-n9\"}").expectInvalid("target");
        operator.send("POST", path, "{\"target\": \"d01-n3\"}").expectJson(409);
        operator.send("POST", path, "{\"target\": \"d01-n2\"}").expectJson(202);

        TestDomain.waitUntil(() -> domain.nodes.getFirst().transferTargets.equals(List.of(1)));
        assertThat(domain.nodes.getFirst().transferCount).hasValue(0);
    }

    @Test
    void listsAsArrayThroughFollower() throws Exception {
        startDomain(2);
        ApiClient operator = domain.createClient(1, HTTP_2, OPERATOR_TOKEN);
        for (String path : new String[] {"/v1/domain/links", "/v1/domain/charges"}) {
            String body = operator.http()
                    .send(
                            operator.createRequest("GET", path, "")
                                    .header("Accept", "application/vnd.bwbroker.array+json")
                                    .build(),
                            BodyHandlers.ofString())
                    .body();

            assertThat(body).startsWith("[");
            assertThat(ApiClient.parseJson(body))
                    .containsExactlyElementsOf(operator.get(path).expectLines());
        }
        operator.get("/v1/domain/links/l1/calendar?to=2027-03-06T21:00:00.000000+0000")
                .expectLines();
    }
}
