package io.bwbroker.node.routes;

import static io.bwbroker.node.routes.TestDomain.BODY;
import static io.bwbroker.node.routes.TestDomain.CUSTOMER_TOKEN;
import static io.bwbroker.node.routes.TestDomain.OPERATOR_TOKEN;
import static io.bwbroker.node.routes.TestDomain.waitUntil;
import static java.net.http.HttpClient.Version.HTTP_2;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.node.http.Route;
import io.bwbroker.node.http.Route.Access;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.node.routes.ApiClient.Result;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Connections before and during their move to the state thread. */
class EdgeLoopTest extends ThreadingFixture {
    @ParameterizedTest
    @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
    void handshakesAndRejectsWithoutStateThread(HttpClient.Version version) throws Exception {
        startDomain(1);
        ApiClient client = domain.createClient(0, version, "").withAuthorization("");
        CompletableFuture<Void> release = domain.blockStateThread();
        try {
            client.reserve("r", BODY).expectJson(401);
            client.get("/unknown").expectJson(404);
            client.get("/v1/status?verbose").expectInvalid("verbose");
        } finally {
            release.complete(null);
        }
        client.withToken(CUSTOMER_TOKEN).reserve("r", BODY).expectJson(201);
    }

    @Test
    void waitingPublicRequestsShareOneCall() throws Exception {
        startDomain(1);
        AtomicInteger callCount = new AtomicInteger();
        addPublicRoute("/counted", callCount, 1);
        try (Http2Socket socket = new Http2Socket(domain, 0)) {
            int lastStreamId = 0;
            for (int index = 0; index < 1_000; index++) {
                lastStreamId = socket.writeRequest("GET", "/counted", "", "");
            }

            assertThat(socket.readStatus(lastStreamId)).isEqualTo(200);
        }
        assertThat(callCount.get()).isLessThan(500);
    }

    /** The long public responses wait for flow control or for the socket while their connection moves. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void answersEveryRequestAroundMove(int nodeIndex) throws Exception {
        int bodyBytes = 200_000;
        startDomain(2);
        addPublicRoute("/long", new AtomicInteger(), bodyBytes);
        for (int round = 0; round < 20; round++) {
            ApiClient client = domain.createClient(nodeIndex, HTTP_2, CUSTOMER_TOKEN);
            client.withAuthorization("").get("/v1/status").expectJson(200);
            List<CompletableFuture<HttpResponse<String>>> downloads = new ArrayList<>();
            for (int index = 0; index < 8; index++) {
                downloads.add(client.http()
                        .sendAsync(
                                client.withAuthorization("")
                                        .createRequest("GET", "/long", "")
                                        .build(),
                                HttpResponse.BodyHandlers.ofString()));
            }
            if (round % 2 == 0) {
                downloads.getFirst().join();
            }
            CompletableFuture<Result> rejection = client.withToken("unknown").reserveAsync("rejected", BODY);

            client.reserve("r" + round, BODY).expectJson(201);

            rejection.join().expectJson(401);
            downloads.forEach(
                    download -> assertThat(download.join().body().length()).isEqualTo(bodyBytes));
        }
    }

    @Test
    void finishesSetupOfClientThatDisconnectsAfterFirstRequest() throws Exception {
        int setupCount = 30;
        startDomain(1);
        for (int index = 0; index < setupCount; index++) {
            try (Http2Socket socket = new Http2Socket(domain, 0)) {
                // Unread input would turn the close into a reset, which discards the request in the kernel.
                socket.readStatus(socket.writeRequest("GET", "/unknown", "", ""));
                socket.writeRequest("PUT", "/v1/reservations/r" + index, CUSTOMER_TOKEN, BODY);
                socket.flush();
            }
        }

        ApiClient operator = domain.createClient(0, HTTP_2, OPERATOR_TOKEN);
        waitUntil(() -> operator.get("/v1/domain/charges").expectLines().size() == setupCount);
    }

    @Test
    void connectionsWithoutTokenDisplaceNoAuthenticatedOne() throws Exception {
        maxConnectionCount = 16;
        startDomain(1);
        List<Socket> idleSockets = new ArrayList<>();
        try (Http2Socket socket = new Http2Socket(domain, 0)) {
            assertThat(socket.readStatus(socket.writeRequest("PUT", "/v1/reservations/r", CUSTOMER_TOKEN, BODY)))
                    .isEqualTo(201);

            while (idleSockets.size() < 3 * maxConnectionCount) {
                idleSockets.add(domain.openSocket(0, "h2"));
            }

            assertThat(socket.readStatus(socket.writeRequest("GET", "/v1/reservations/r", CUSTOMER_TOKEN, "")))
                    .isEqualTo(200);
            domain.createClient(0, HTTP_2, CUSTOMER_TOKEN)
                    .get("/v1/reservations/r")
                    .expectJson(200);
        } finally {
            closeSockets(idleSockets);
        }
    }

    private static void closeSockets(List<Socket> sockets) throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private void addPublicRoute(String path, AtomicInteger callCount, int bodyBytes) {
        Route route = new Route("GET", path, Access.PUBLIC, call -> {
            callCount.incrementAndGet();
            call.respond(new Response(200, "text/plain", new byte[bodyBytes]));
        });
        domain.nodes.forEach(node -> node.server.getRoutes().add(route));
    }
}
