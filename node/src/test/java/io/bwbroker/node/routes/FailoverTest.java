package io.bwbroker.node.routes;

import static io.bwbroker.node.routes.TestDomain.BODY;
import static io.bwbroker.node.routes.TestDomain.CUSTOMER_TOKEN;
import static io.bwbroker.node.routes.TestDomain.OPERATOR_TOKEN;
import static io.bwbroker.node.routes.TestDomain.waitUntil;
import static java.net.http.HttpClient.Version.HTTP_1_1;
import static java.net.http.HttpClient.Version.HTTP_2;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.node.routes.ApiClient.Result;
import io.bwbroker.raft.replica.Replica.Role;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest extends ThreadingFixture {
    @Test
    void holdsCallUntilElection() throws Exception {
        startDomain(3);
        domain.setStatus(1, Role.CANDIDATE, -1);
        try (Http2Socket socket = new Http2Socket(domain, 1)) {
            int streamId = socket.writeRequest("PUT", "/v1/reservations/r", CUSTOMER_TOKEN, BODY);
            assertThat(socket.readStatus(socket.writeRequest("GET", "/v1/status", "", "")))
                    .isEqualTo(200);
            domain.electLeader(2);
            assertThat(socket.readStatus(streamId)).isEqualTo(201);
        }
    }

    @Test
    void nodeThatIsCutOffDoesNotHoldCalls() throws Exception {
        leaderTimeoutMs = Long.MAX_VALUE / 2;
        startDomain(3);
        domain.nodes.get(1).cutOff = true;
        domain.setStatus(1, Role.CANDIDATE, -1);

        Result result = domain.createClient(1, HTTP_2, CUSTOMER_TOKEN).reserve("r", BODY);

        result.expectJson(503);
        assertThat(result.getHeader("Broker-Leader")).isNull();
    }

    @Test
    void answers503WithoutLeader() throws Exception {
        leaderTimeoutMs = 200;
        startDomain(3);
        ApiClient client = domain.createClient(1, HTTP_2, CUSTOMER_TOKEN);
        domain.createClient(0, HTTP_2, CUSTOMER_TOKEN).reserve("r", BODY).expectJson(201);
        domain.setStatus(1, Role.RECOVERING, -1);

        Result result = client.get("/v1/reservations/r");
        result.expectJson(503);
        assertThat(result.getHeader("Broker-Leader")).isNull();
        client.withToken("unknown").get("/v1/reservations/r").expectJson(503);
        JsonNode status = client.get("/v1/status").expectJson(200);
        assertThat(status.get("role").asText()).isEqualTo("recovering");
        assertThat(status.get("leader").isNull()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void repeatsCallWhenLeaderStepsDown(int calledIndex) throws Exception {
        startDomain(3);
        domain.logStalled = true;
        CompletableFuture<Result> setup =
                domain.createClient(calledIndex, HTTP_2, CUSTOMER_TOKEN).reserveAsync("r", BODY);
        waitUntil(() -> domain.getOpenReservationCount(0) == 1);
        domain.electLeader(2);
        domain.logStalled = false;
        setup.join().expectJson(201);
        assertThat(setup.join().getHeader("Broker-Leader")).isEqualTo(domain.getUrl(2));
    }

    @Test
    void abandonsLeaderThatNeverAnswers() throws Exception {
        startDomain(3);
        domain.logStalled = true;
        CompletableFuture<Result> setup =
                domain.createClient(1, HTTP_1_1, CUSTOMER_TOKEN).reserveAsync("r", BODY);
        waitUntil(() -> domain.getOpenReservationCount(0) == 1);
        domain.electLeader(2, 0);
        domain.logStalled = false;
        setup.join().expectJson(201);
    }

    @Test
    void repeatsCallAfterBrokenConnection() throws Exception {
        startDomain(3);
        domain.logStalled = true;
        ApiClient client = domain.createClient(1, HTTP_2, CUSTOMER_TOKEN);
        CompletableFuture<Result> sent = client.reserveAsync("a", BODY);
        waitUntil(() -> domain.getOpenReservationCount(0) == 1);
        domain.run(domain.nodes.getFirst()::close);
        CompletableFuture<Result> unsent = client.reserveAsync("b", BODY);
        domain.logStalled = false;
        domain.call(domain.nodes.getFirst().server::bind).sync();
        sent.join().expectJson(201);
        unsent.join().expectJson(201);
        assertThat(client.withToken(OPERATOR_TOKEN).get("/v1/domain/charges").expectLines())
                .hasSize(2);
    }

    @Test
    void doesNotRepeatTokenCreation() throws Exception {
        startDomain(3);
        domain.logStalled = true;
        CompletableFuture<Result> creation =
                domain.createClient(1, HTTP_2, OPERATOR_TOKEN).sendAsync("POST", "/v1/domain/tokens", "{}");
        waitUntil(() -> domain.call(
                () -> domain.nodes.getFirst().broker.getLocalView().getConfig().getCredentialsCount() == 4));
        domain.electLeader(2);
        domain.logStalled = false;
        creation.join().expectJson(503);
    }

    @Test
    void neverForwardsTwice() throws Exception {
        leaderTimeoutMs = 500;
        startDomain(3);
        domain.setStatus(1, Role.FOLLOWER, 2);
        domain.createClient(1, HTTP_2, CUSTOMER_TOKEN).reserve("r", BODY).expectJson(503);
        domain.createClient(0, HTTP_2, CUSTOMER_TOKEN).get("/v1/reservations/r").expectJson(404);
    }

    @Test
    void acceptsTokenThatDeposedLeaderLacks() throws Exception {
        startDomain(3);
        domain.electLeader(2, 0);
        String token = domain.createClient(2, HTTP_2, OPERATOR_TOKEN)
                .send("POST", "/v1/domain/tokens", "{\"customer\": \"new\"}")
                .expectJson(201)
                .get("token")
                .asText();
        try (Http2Socket socket = new Http2Socket(domain, 0)) {
            int streamId = socket.writeRequest("GET", "/v1/directory", token, "");
            assertThat(socket.readStatus(socket.writeRequest("GET", "/v1/status", "", "")))
                    .isEqualTo(200);
            domain.setStatus(0, Role.FOLLOWER, 2);
            assertThat(socket.readStatus(streamId)).isEqualTo(200);
        }
    }
}
