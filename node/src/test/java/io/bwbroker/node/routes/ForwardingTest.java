package io.bwbroker.node.routes;

import static io.bwbroker.node.routes.TestDomain.BODY;
import static io.bwbroker.node.routes.TestDomain.CUSTOMER_TOKEN;
import static io.bwbroker.node.routes.TestDomain.OPERATOR_TOKEN;
import static io.bwbroker.node.routes.TestDomain.OTHER_CUSTOMER_TOKEN;
import static io.bwbroker.node.routes.TestDomain.waitUntil;
import static java.net.http.HttpClient.Version.HTTP_2;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.node.routes.ApiClient.Result;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The followers reach the leader through a proxy. */
class ForwardingTest extends ThreadingFixture {
    private PausingProxy proxy;
    private ApiClient follower;

    @BeforeEach
    void startProxy() throws Exception {
        startDomain(3);
        proxy = new PausingProxy(domain.nodes.getFirst().config.getLocalMember().apiPort());
        String address = """
                {"host": "127.0.0.1", "api_port": %d, "peer_port": 14011}""".formatted(proxy.getPort());
        domain.createClient(0, HTTP_2, OPERATOR_TOKEN)
                .send("PUT", "/v1/domain/nodes/d01-n1", address)
                .expectJson(200);
        follower = domain.createClient(1, HTTP_2, CUSTOMER_TOKEN);
        follower.reserve("first", BODY).expectJson(201);
    }

    @AfterEach
    void stopProxy() throws Exception {
        proxy.close();
    }

    @Test
    void passesBacklogOfAnotherCaller() throws Exception {
        Runnable resume = proxy.pauseOpenConnections();
        try (Http2Socket socket = new Http2Socket(domain, 1)) {
            int delayedStreamId = socket.writeRequest("PUT", "/v1/reservations/delayed", CUSTOMER_TOKEN, BODY);
            assertThat(socket.readStatus(socket.writeRequest("GET", "/v1/status", "", "")))
                    .isEqualTo(200);

            assertThat(socket.readStatus(socket.writeRequest("GET", "/v1/domain/holds", OPERATOR_TOKEN, "")))
                    .isEqualTo(200);
            assertThat(socket.readStatus(socket.writeRequest("PUT", "/v1/reservations/r", OTHER_CUSTOMER_TOKEN, BODY)))
                    .isEqualTo(201);

            domain.createClient(0, HTTP_2, CUSTOMER_TOKEN)
                    .get("/v1/reservations/delayed")
                    .expectJson(404);
            resume.run();
            assertThat(socket.readStatus(delayedStreamId)).isEqualTo(201);
        }
    }

    @Test
    void reusesIdleConnectionForAnotherCaller() throws Exception {
        follower.withToken(OTHER_CUSTOMER_TOKEN).reserve("r", BODY).expectJson(201);
        follower.withToken(OPERATOR_TOKEN).get("/v1/directory").expectJson(200);

        assertThat(proxy.getConnectionCount()).isEqualTo(1);
    }

    @Test
    void keepsCallsOfOneCallerOnOneConnection() {
        List<CompletableFuture<Result>> setups = startStalledSetups(List.of(CUSTOMER_TOKEN, OTHER_CUSTOMER_TOKEN), 20);

        assertThat(proxy.getConnectionCount()).isEqualTo(2);
        domain.logStalled = false;
        setups.forEach(setup -> setup.join().expectJson(201));
    }

    @Test
    void sharesConnectionsBeyondTheirLimit() throws Exception {
        ApiClient operator = domain.createClient(0, HTTP_2, OPERATOR_TOKEN);
        List<String> tokens = IntStream.range(0, 40)
                .mapToObj(index -> operator.send("POST", "/v1/domain/tokens", "{\"customer\": \"c" + index + "\"}")
                        .expectJson(201)
                        .get("token")
                        .asText())
                .toList();

        List<CompletableFuture<Result>> setups = startStalledSetups(tokens, 40);

        assertThat(proxy.getConnectionCount()).isEqualTo(32);
        domain.electLeader(2);
        domain.logStalled = false;
        setups.forEach(setup -> setup.join().expectJson(201));
    }

    @Test
    void sharesConnectionIfLeaderAcceptsNoOther() throws Exception {
        proxy.refuseNewConnections();

        List<CompletableFuture<Result>> setups = startStalledSetups(List.of(CUSTOMER_TOKEN, OTHER_CUSTOMER_TOKEN), 4);

        domain.logStalled = false;
        setups.forEach(setup -> setup.join().expectJson(201));
    }

    @Test
    void dropsIdleConnectionsAfterOneHasFailed() throws Exception {
        List<CompletableFuture<Result>> setups = startStalledSetups(List.of(CUSTOMER_TOKEN, OTHER_CUSTOMER_TOKEN), 2);
        domain.logStalled = false;
        setups.forEach(setup -> setup.join().expectJson(201));
        proxy.pauseOpenConnections();
        proxy.closeFirstConnection();

        CompletableFuture<Result> setup = follower.reserveAsync("later", BODY);

        waitUntil(setup::isDone);
        setup.join().expectJson(201);
    }

    /** Returns once the leader has them all. The callers in {@code tokens} alternate. */
    private List<CompletableFuture<Result>> startStalledSetups(List<String> tokens, int setupCount) {
        domain.logStalled = true;
        return IntStream.range(0, setupCount)
                .mapToObj(index -> {
                    CompletableFuture<Result> setup = follower.withToken(tokens.get(index % tokens.size()))
                            .reserveAsync("r" + index, BODY);
                    waitUntil(() -> domain.getOpenReservationCount(0) == index + 1);
                    return setup;
                })
                .toList();
    }
}
