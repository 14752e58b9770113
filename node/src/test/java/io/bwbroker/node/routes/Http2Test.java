package io.bwbroker.node.routes;

import static io.bwbroker.node.routes.TestDomain.BODY;
import static io.bwbroker.node.routes.TestDomain.CUSTOMER_TOKEN;
import static io.bwbroker.node.routes.TestDomain.OPERATOR_TOKEN;
import static io.bwbroker.node.routes.TestDomain.OTHER_CUSTOMER_TOKEN;
import static io.bwbroker.node.routes.TestDomain.waitUntil;
import static java.net.http.HttpClient.Version.HTTP_2;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.bwbroker.node.http.Route;
import io.bwbroker.node.http.transport.Response;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class Http2Test extends ThreadingFixture {
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void bulkCancellationEndsNeitherConnectionNorSetups(int nodeIndex) throws Exception {
        int setupCount = 3_000;
        startDomain(2);
        domain.logStalled = true;
        try (Http2Socket socket = new Http2Socket(domain, nodeIndex)) {
            List<Integer> streamIds = new ArrayList<>();
            for (int index = 0; index < setupCount; index++) {
                streamIds.add(socket.writeRequest("PUT", "/v1/reservations/r" + index, CUSTOMER_TOKEN, BODY));
            }
            for (int streamId : streamIds) {
                socket.writeCancel(streamId);
            }
            // The leader handles this request after the others, most of which wait in the origin's queue.
            assertThat(socket.readStatus(socket.writeRequest("PUT", "/v1/reservations/last", CUSTOMER_TOKEN, "[]")))
                    .isEqualTo(400);
            domain.logStalled = false;
            waitUntil(() -> {
                // The queue starts a limited number of requests in one turn, and continues from a timer.
                domain.advanceTimers(1);
                return domain.call(() -> domain.nodes
                                .getFirst()
                                .broker
                                .getLocalView()
                                .getCounts()
                                .getChargeCount())
                        == setupCount;
            });
            assertThat(socket.readStatus(socket.writeRequest("GET", "/v1/reservations/r0", CUSTOMER_TOKEN, "")))
                    .isEqualTo(200);
        }
        assertThat(domain.createClient(0, HTTP_2, OPERATOR_TOKEN)
                        .get("/v1/domain/charges")
                        .expectLines())
                .hasSize(setupCount);
    }

    @Test
    void survivesDataOnCancelledStreams() throws Exception {
        startDomain(1);
        try (Http2Socket socket = new Http2Socket(domain, 0)) {
            for (int index = 0; index < 1_000; index++) {
                int streamId = socket.writeHeaders("PUT", "/v1/reservations/r", CUSTOMER_TOKEN);
                socket.writeCancel(streamId);
                socket.writeData(streamId, BODY, true);
            }
            assertThat(socket.readStatus(socket.writeRequest("GET", "/v1/reservations/r", CUSTOMER_TOKEN, "")))
                    .isEqualTo(404);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shedsCallsAboveLimitEvenIfCancelled(int nodeIndex) throws Exception {
        maxCallCount = 12;
        int callerLimit = 9;
        startDomain(2);
        domain.logStalled = true;
        try (Http2Socket socket = new Http2Socket(domain, nodeIndex)) {
            for (int index = 0; index < maxCallCount; index++) {
                socket.writeCancel(socket.writeRequest("PUT", "/v1/reservations/r" + index, CUSTOMER_TOKEN, BODY));
            }
            socket.flush();
            waitUntil(() -> domain.getOpenReservationCount(0) == callerLimit);
        }
        ApiClient client = domain.createClient(nodeIndex, HTTP_2, CUSTOMER_TOKEN);
        client.reserve("shed", BODY).expectJson(429);
        client.get("/v1/status").expectJson(200);
        try (Http2Socket socket = new Http2Socket(domain, nodeIndex)) {
            socket.writeRequest("PUT", "/v1/reservations/other", TestDomain.OTHER_CUSTOMER_TOKEN, BODY);
            socket.flush();
            waitUntil(() -> domain.getOpenReservationCount(0) == callerLimit + 1);
        }
        domain.logStalled = false;
        waitUntil(() -> client.get("/v1/reservations/shed").getStatus() == 404);
    }

    @Test
    void answersBacklogAfterStateThreadStalls() throws Exception {
        startDomain(1);
        try (Http2Socket socket = new Http2Socket(domain, 0)) {
            assertThat(socket.readStatus(socket.writeRequest("GET", "/v1/reservations/r", CUSTOMER_TOKEN, "")))
                    .isEqualTo(404);
            domain.blockStateThread().completeOnTimeout(null, 500, TimeUnit.MILLISECONDS);
            int requestCount = 1_500;
            for (int index = 0; index < requestCount; index++) {
                socket.writeRequest("GET", "/v1/reservations/r", CUSTOMER_TOKEN, "");
            }
            for (int index = 0; index < requestCount; index++) {
                assertThat(socket.readStatus(Http2Socket.ANY_STREAM)).isEqualTo(404);
            }
        }
    }

    @Test
    void rejectsUndeclaredOversizedBodyAndHeaders() throws Exception {
        startDomain(1);
        try (Http2Socket socket = new Http2Socket(domain, 0)) {
            int streamId = socket.writeHeaders("PUT", "/v1/reservations/r", CUSTOMER_TOKEN);
            assertThat(socket.readStatus(socket.writeRequest("HEAD", "/v1/status", "", "")))
                    .isEqualTo(405);
            for (int index = 0; index < 5; index++) {
                socket.writeData(streamId, " ".repeat(16_000), false);
            }
            assertThat(socket.readStatus(streamId)).isEqualTo(413);
            assertThat(socket.readStatus(socket.writeRequest("GET", "/v1/directory", "a".repeat(9_000), "")))
                    .isEqualTo(431);
        }
    }

    @Test
    void timesOutIncompleteRequestAndIdleConnection() throws Exception {
        requestTimeoutMs = 400;
        idleTimeoutMs = 3_000;
        startDomain(1);
        try (Http2Socket socket = new Http2Socket(domain, 0)) {
            int streamId = socket.writeHeaders("PUT", "/v1/reservations/r", CUSTOMER_TOKEN);
            assertThat(socket.readStatus(streamId)).isEqualTo(408);
            assertThat(socket.readStatus(streamId)).isEqualTo(Http2Socket.RESET);
            assertThatThrownBy(() -> socket.readStatus(streamId + 2)).hasMessageStartingWith("GOAWAY");
        }
    }

    /** The stalled log delays every answer but a 429, and the calls of one connection are admitted in order. */
    @ParameterizedTest
    @ValueSource(strings = {"/v1/reservations/unknown", "/v1/feeds/unknown"})
    void admitsReleaseWhileSheddingSetups(String path) throws Exception {
        maxCallCount = 12;
        int callerLimit = 9;
        startDomain(1);
        domain.logStalled = true;
        try (Http2Socket socket = new Http2Socket(domain, 0)) {
            for (int index = 0; index < callerLimit; index++) {
                socket.writeRequest("PUT", "/v1/reservations/r" + index, CUSTOMER_TOKEN, BODY);
            }
            socket.flush();
            waitUntil(() -> domain.getOpenReservationCount(0) == callerLimit);
            int releaseId = socket.writeRequest("DELETE", path, CUSTOMER_TOKEN, "");
            int setupId = socket.writeRequest("PUT", "/v1/reservations/shed", CUSTOMER_TOKEN, BODY);
            assertThat(socket.readStatus(setupId)).isEqualTo(429);

            domain.logStalled = false;
            assertThat(socket.readStatus(releaseId)).isIn(404, 503);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/reservations/match", "/v1/feeds/match"})
    void shedReleaseKeepsItsTime(String path) throws Exception {
        maxCallCount = 4;
        startDomain(1);
        ApiClient client = domain.createClient(0, HTTP_2, CUSTOMER_TOKEN);
        client.reserve("match", BODY).expectJson(201);
        domain.logStalled = true;
        try (Http2Socket socket = new Http2Socket(domain, 0)) {
            for (int index = 0; index < maxCallCount; index++) {
                socket.writeRequest("DELETE", "/v1/reservations/unknown", CUSTOMER_TOKEN, "");
            }
            assertThat(socket.readStatus(socket.writeRequest("DELETE", path, CUSTOMER_TOKEN, "")))
                    .isEqualTo(429);
        }
        domain.logStalled = false;
        domain.advanceTime(20_000);

        waitUntil(() -> client.send("DELETE", path, "").response().statusCode() == 200);
        assertThat(client.get("/v1/reservations/match")
                        .expectJson(200)
                        .get("released_at")
                        .asText())
                .isEqualTo(TestDomain.NOW);
    }

    /**
     * Each call occupies the state thread for {@code turnTimeoutMs}, so one that is queued behind another times out.
     * The time slices decide which calls those are.
     */
    @ParameterizedTest
    @CsvSource({"NORMAL, 429", "HIGH, 200"})
    void shedsBacklogOfTheStateThreadExceptReleases(Route.Priority priority, int expectedStatus) throws Exception {
        turnTimeoutMs = 50;
        startDomain(1);
        Route route = new Route("GET", "/slow", Route.Access.CUSTOMER, call -> {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(turnTimeoutMs));
                    call.respond(new Response(200, "text/plain", new byte[0]));
                })
                .withPriority(priority);
        domain.run(() -> domain.nodes.getFirst().server.getRoutes().add(route));
        try (Http2Socket socket = new Http2Socket(domain, 0)) {
            int callCount = 10;
            for (int index = 0; index < callCount; index++) {
                socket.writeRequest("GET", "/slow", CUSTOMER_TOKEN, "");
            }
            List<Integer> statuses = new ArrayList<>();
            while (statuses.size() < callCount) {
                statuses.add(socket.readStatus(Http2Socket.ANY_STREAM));
            }

            assertThat(statuses).containsOnly(200, expectedStatus);
        }
    }

    @Test
    void shedsIncompleteRequestWhileOverloaded() throws Exception {
        requestTimeoutMs = 400;
        maxCallCount = 4;
        startDomain(1);
        domain.logStalled = true;
        try (Http2Socket socket = new Http2Socket(domain, 0)) {
            int incompleteId = socket.writeHeaders("PUT", "/v1/reservations/incomplete", CUSTOMER_TOKEN);
            for (int index = 0; index < 2_000; index++) {
                socket.writeRequest("PUT", "/v1/reservations/r" + index, CUSTOMER_TOKEN, BODY);
            }

            assertThat(socket.readStatus(incompleteId)).isEqualTo(429);
        }
    }

    @Test
    void closesConnectionThatBuffersMost() throws Exception {
        maxBufferedBytes = 1 << 20;
        startDomain(1);
        try (Http2Socket small = new Http2Socket(domain, 0);
                Http2Socket large = new Http2Socket(domain, 0)) {
            int streamId = small.writeHeaders("PUT", "/v1/reservations/r", CUSTOMER_TOKEN);
            small.flush();
            assertThatThrownBy(() -> {
                        for (int index = 0; index < 100; index++) {
                            large.writeData(
                                    large.writeHeaders("PUT", "/v1/reservations/r", ""), " ".repeat(16_000), false);
                        }
                        large.readStatus(1);
                    })
                    .isInstanceOf(IOException.class)
                    .isNotInstanceOf(SocketTimeoutException.class);
            small.writeData(streamId, BODY, true);
            assertThat(small.readStatus(streamId)).isEqualTo(201);
        }
    }

    @Test
    void openStreamsCloseConnectionsOfTheTokenThatHasMost() throws Exception {
        startDomain(1);
        List<Http2Socket> floodSockets = new ArrayList<>();
        try (Http2Socket largest = new Http2Socket(domain, 0)) {
            openStreams(largest, OTHER_CUSTOMER_TOKEN, 10_000);
            assertThatThrownBy(() -> {
                        for (int index = 0; index < 3; index++) {
                            floodSockets.add(new Http2Socket(domain, 0));
                            openStreams(floodSockets.getLast(), CUSTOMER_TOKEN, 8_000);
                        }
                        for (Http2Socket socket : floodSockets) {
                            openStreams(socket, CUSTOMER_TOKEN, 0);
                        }
                    })
                    .isInstanceOf(IOException.class)
                    .isNotInstanceOf(SocketTimeoutException.class);
            openStreams(largest, OTHER_CUSTOMER_TOKEN, 0);
        } finally {
            for (Http2Socket socket : floodSockets) {
                socket.close();
            }
        }
    }

    /** Returns once the node has read the streams. */
    private static void openStreams(Http2Socket socket, String token, int streamCount) throws Exception {
        for (int index = 0; index < streamCount; index++) {
            socket.writeHeaders("PUT", "/v1/reservations/r", token);
        }
        assertThat(socket.readStatus(socket.writeRequest("GET", "/v1/reservations/r", token, "")))
                .isEqualTo(404);
    }

    @Test
    void sendsContinue() throws Exception {
        startDomain(1);
        ApiClient client = domain.createClient(0, HTTP_2, CUSTOMER_TOKEN);
        HttpResponse<String> response = client.http()
                .send(
                        client.createRequest("PUT", "/v1/reservations/r", BODY)
                                .expectContinue(true)
                                .build(),
                        HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).isEqualTo(201);
    }
}
