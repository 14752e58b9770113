package io.bwbroker.client;

import static io.bwbroker.client.MockNode.SILENCE;
import static io.bwbroker.client.MockNode.createResponse;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientTest {
    private static final ReservationRequest REQUEST = ReservationRequest.between("a", "b", 6000)
            .duration(Duration.ofHours(1))
            .build();
    private static final String EXPECTED_PUT =
            "PUT /v1/reservations/r1 {\"source\":\"a\",\"destination\":\"b\",\"mbps\":6000,\"duration_s\":3600}";
    private static final String CONFIRMED = """
            {"reservation_id": "d1/c/r1", "outcome": "confirmed", "start": "2027-03-06T19:45:00Z", "future_field": 1}""";
    private static final String DIRECTORY = """
            {"currency": "USD", "sites": [{"id": "a", "domain": "d2"}]}""";

    private static TestIdentity identity;
    private static TestIdentity otherIdentity;

    private final List<AutoCloseable> resources = new ArrayList<>();

    @BeforeAll
    static void generateIdentities(@TempDir Path directory) throws Exception {
        identity = TestIdentity.generate(directory, "d1");
        otherIdentity = TestIdentity.generate(directory, "d2");
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void preservesTheUncertainFlagOfAListing() {
        for (Class<?> type : List.of(Reservation.class, Feed.class)) {
            assertThat(Json.write(Json.read("{\"uncertain\": true}".getBytes(UTF_8), type)))
                    .contains("\"uncertain\":true");
            assertThat(Json.write(Json.read("{}".getBytes(UTF_8), type))).doesNotContain("uncertain");
        }
    }

    @Test
    void writeOffIsFinal() throws IOException {
        MockNode node = startNode(createResponse(410, "{\"detail\": \"d2 was written off\"}"));
        FeedRevision revision = FeedRevision.EMPTY.withMbps(1).withMaxPriceMicros(null);

        assertThatThrownBy(() -> createClient(node).reviseFeed("f", "r", revision))
                .isInstanceOf(WrittenOffException.class)
                .hasMessageContaining("d2 was written off");
        assertThat(node.getCalls())
                .containsOnly("PUT /v1/feeds/f/revisions/r {\"mbps\":1,\"clear\":[\"max_price_micros\"]}");
    }

    @Test
    void repeatsTheSameRequestUntilTheOutcomeIsFinal() throws IOException {
        MockNode node = startNode(
                createResponse(202, "{}"),
                createResponse(429, "{}", "Retry-After", "1"),
                createResponse(503, ""),
                createResponse(201, CONFIRMED));
        long startNanos = System.nanoTime();

        Reservation reservation = createClient(node).reserveAsync("r1", REQUEST).join();

        assertThat(reservation.isConfirmed()).isTrue();
        assertThat(reservation.start()).isEqualTo(Instant.parse("2027-03-06T19:45:00Z"));
        assertThat(reservation.earlierRefusals()).isEmpty();
        assertThat(node.getCalls()).hasSizeGreaterThanOrEqualTo(4).containsOnly(EXPECTED_PUT);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }

    @Test
    void rejectsTheEventCursorOfAGateway() throws IOException {
        BrokerClient client = createClient(startNode(createResponse(200, "{\"events\": [], \"next\": \"8.d01\"}")));

        assertThatThrownBy(() -> client.getEvents().readPages(0, _ -> {}))
                .isInstanceOf(BrokerException.class)
                .hasMessageContaining("gateway");
    }

    @Test
    void followsEventsAcrossAFailoverAndAJumpOfTheSeq() throws IOException {
        String page = "{\"events\": [{\"seq\": %1$s, \"type\": \"impaired\", \"request_id\": \"r1\"}], \"next\": %1$s}";
        MockNode failing = startNode(createResponse(200, page.formatted(8)), createResponse(503, ""));
        MockNode restored = startNode(
                createResponse(200, "{\"events\": [], \"next\": 8}"), createResponse(200, page.formatted(1L << 50)));
        List<Long> seqs = new ArrayList<>();

        createClient(failing, restored)
                .getEvents()
                .follow(
                        7,
                        received -> {
                            seqs.add(received.events().getFirst().seq());
                            if (seqs.size() == 2) {
                                Thread.currentThread().interrupt();
                            }
                        },
                        _ -> {});

        assertThat(Thread.interrupted()).isTrue();
        assertThat(seqs).containsExactly(8L, 1L << 50);
        assertThat(restored.getCalls()).allMatch(call -> call.startsWith("GET /v1/events?after=8&"));
    }

    @Test
    void repeatsAWriteOffUntilItHasFinished() throws IOException {
        MockNode node = startNode(createResponse(503, ""), createResponse(200, "{\"allocation_count\": 80000}"));

        try (OperatorClient operator = new OperatorClient(createEndpoint(node), "token")) {
            assertThat(operator.writeOffNeighbour("d2", "insolvent").allocationCount())
                    .isEqualTo(80_000);
        }
    }

    @Test
    void skipsDisconnectingAndSilentNodes() throws IOException {
        MockNode disconnecting = startNode(exchange -> exchange.close());
        MockNode silent = startNode(SILENCE);
        MockNode healthy = startNode(createResponse(201, CONFIRMED));

        assertThat(createClient(disconnecting, silent, healthy)
                        .reserve("r1", REQUEST)
                        .isConfirmed())
                .isTrue();
        assertThat(healthy.getCalls()).containsOnly(EXPECTED_PUT);
    }

    @Test
    void leavesALeaderlessNodeWithoutWaitingForIt() throws IOException {
        MockNode cutOff = startNode(createResponse(503, "{}", "Retry-After", "3600"));
        MockNode healthy = startNode(createResponse(201, CONFIRMED));

        assertThat(createClient(cutOff, healthy).reserve("r1", REQUEST).isConfirmed())
                .isTrue();
    }

    @Test
    void followsLeaderHintsOnlyToConfiguredNodes() throws IOException {
        MockNode unlisted = startNode(createResponse(201, CONFIRMED));
        MockNode leader = startNode(createResponse(
                201, CONFIRMED, "Broker-Leader", unlisted.getUrl().toString()));
        MockNode follower = startNode(
                createResponse(201, CONFIRMED, "Broker-Leader", leader.getUrl().toString()));
        BrokerClient client = createClient(follower, leader);

        List.of("r1", "r2", "r3").forEach(requestId -> client.reserve(requestId, REQUEST));

        assertThat(leader.getCalls()).anyMatch(call -> call.contains("/r3 "));
        assertThat(unlisted.getCalls()).isEmpty();
    }

    @Test
    void reportsAnUnknownOutcomeAtTheTimeout() throws IOException {
        try (BrokerClient client = new BrokerClient(
                createEndpoint(startNode(createResponse(202, "{}"))), "token", Duration.ofSeconds(1))) {
            assertThatThrownBy(() -> client.reserve("r1", REQUEST))
                    .isInstanceOf(OutcomeUnknownException.class)
                    .hasMessageContaining("no final answer to PUT /v1/reservations/r1");
        }
    }

    @Test
    void namesTheLastAnswerIfTheLastAttemptGetsNone() throws IOException {
        MockNode node = startNode(createResponse(503, "{\"detail\": \"no leader\"}"), SILENCE);
        try (BrokerClient client = new BrokerClient(createEndpoint(node), "token", Duration.ofSeconds(8))) {
            assertThatThrownBy(() -> client.reserve("r1", REQUEST)).hasMessageContaining("last answer: 503: no leader");
        }
    }

    @Test
    void waitsBeyondTheResponseTimeoutForABodyThatKeepsArriving() throws IOException {
        MockNode node = startNode(exchange -> Thread.startVirtualThread(() -> {
            try (exchange) {
                exchange.sendResponseHeaders(201, 0);
                for (int second = 0; second <= RetryRules.RESPONSE_TIMEOUT.toSeconds(); second++) {
                    exchange.getResponseBody().write(' ');
                    exchange.getResponseBody().flush();
                    Thread.sleep(Duration.ofSeconds(1));
                }
                exchange.getResponseBody().write(CONFIRMED.getBytes(UTF_8));
            } catch (IOException | InterruptedException _) {
                // The client has cancelled the call.
            }
        }));

        assertThat(createClient(node).reserve("r1", REQUEST).isConfirmed()).isTrue();
    }

    @Test
    void returnsARefusalAndThrowsARejection() throws IOException {
        BrokerClient refusing = createClient(
                startNode(createResponse(409, "{\"outcome\": \"refused\", \"refusal\": {\"reason\": \"price\"}}")));
        BrokerClient rejecting = createClient(startNode(createResponse(422, "{\"detail\": \"mbps differs\"}")));

        assertThat(refusing.reserve("r1", REQUEST).refusal().reason()).isEqualTo("price");
        assertThatThrownBy(() -> rejecting.reserve("r1", REQUEST))
                .isInstanceOfSatisfying(
                        RejectedException.class,
                        failure -> assertThat(failure.getStatusCode()).isEqualTo(422))
                .hasMessageContaining("mbps differs");
    }

    @Test
    void sendsNothingToANodeCertifiedByAnotherDomain() throws IOException {
        try (MockNode node = new MockNode(otherIdentity, createResponse(201, CONFIRMED))) {
            assertThatThrownBy(() -> createClient(node).reserve("r1", REQUEST))
                    .isExactlyInstanceOf(BrokerException.class)
                    .hasMessageContaining("valid certificate");
            assertThat(node.getCalls()).isEmpty();
        }
    }

    @Test
    void rejectsUrlsOutsideTheEndpoint() throws IOException {
        MockNode unlisted = startNode(createResponse(200, "{}"));
        try (OperatorClient client = new OperatorClient(createEndpoint(startNode(SILENCE)), "token")) {
            assertThatThrownBy(() -> client.call("GET", unlisted.getUrl() + "/x", null))
                    .isInstanceOf(IllegalArgumentException.class);
        }
        assertThat(unlisted.getCalls()).isEmpty();
        assertThatThrownBy(() -> new DomainEndpoint(
                        "d1", List.of(URI.create("http://" + unlisted.getUrl().getAuthority())), identity.caFile()))
                .hasMessageContaining("must be https");
    }

    @Test
    void encodesTheRequestIdAsOnePathSegment() throws IOException {
        MockNode node = startNode(createResponse(404, "{}"));

        assertThat(createClient(node).get("../a b?c")).isEmpty();
        assertThat(node.getCalls()).containsOnly("GET /v1/reservations/..%2Fa%20b%3Fc");
    }

    @Test
    void listsAllPagesIncludingEmptyOnes() throws IOException {
        Map<String, String> pagesByQuery = Map.of(
                "limit=1000&state=active",
                "{\"reservations\": [], \"next\": \"c1\"}",
                "limit=1000&after=c1&state=active",
                "{\"reservations\": [" + CONFIRMED + "], \"next\": null}");
        MockNode node = startNode(exchange -> createResponse(
                        200, pagesByQuery.get(exchange.getRequestURI().getQuery()))
                .handle(exchange));

        assertThat(createClient(node).list(new ReservationFilter(null, "active", null, null, null, null)))
                .extracting(Reservation::reservationId)
                .containsExactly("d1/c/r1");
    }

    @Test
    void failsAListingThatStalls() throws IOException {
        MockNode node = startNode(exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("{\"id\": \"l1\"}\n".getBytes(UTF_8));
            exchange.getResponseBody().flush();
        });
        try (OperatorClient client = new OperatorClient(createEndpoint(node), "token", Duration.ofSeconds(8))) {
            assertThatThrownBy(client::listLinks).hasMessageContaining("is incomplete");
        }
    }

    @Test
    void doesNotRepeatAnOperatorPostThatMayHaveTakenEffect() throws IOException {
        MockNode node = startNode(createResponse(503, "{}"), createResponse(200, "{}"));
        try (OperatorClient client = new OperatorClient(createEndpoint(node), "token")) {
            assertThatThrownBy(() -> client.call("POST", "/v1/domain/tokens", Map.of()))
                    .isInstanceOf(OutcomeUnknownException.class);
        }
        assertThat(node.getCalls()).hasSize(1);
    }

    @Test
    void selectsTheOriginFromTheDirectoryOfADomainThatAnswers() throws IOException {
        MockNode origin = startNode(exchange -> (exchange.getRequestMethod().equals("GET")
                        ? createResponse(200, DIRECTORY)
                        : createResponse(201, CONFIRMED))
                .handle(exchange));
        FederationClient federation =
                new FederationClient(Map.of("d1", createClient(startNode(SILENCE)), "d2", createClient(origin)));

        assertThat(federation.reserve("r1", REQUEST).isConfirmed()).isTrue();
        assertThat(origin.getCalls()).contains(EXPECTED_PUT);
        assertThatThrownBy(() -> federation.findOrigin("z")).hasMessage("site 'z' is not in the directory");
    }

    @Test
    void followsASiteThatIsAddedOrMoves() throws IOException {
        AtomicReference<String> directory = new AtomicReference<>("{\"currency\": \"USD\", \"sites\": []}");
        Map<String, BrokerClient> clients = new HashMap<>();
        for (String domainId : List.of("d1", "d2")) {
            clients.put(
                    domainId,
                    createClient(
                            startNode(exchange -> (exchange.getRequestMethod().equals("GET")
                                            ? createResponse(200, directory.get())
                                            : directory.get().contains(domainId)
                                                    ? createResponse(201, CONFIRMED)
                                                    : createResponse(421, "{}"))
                                    .handle(exchange))));
        }
        FederationClient federation = new FederationClient(clients);
        assertThatThrownBy(() -> federation.findOrigin("a")).hasMessageContaining("not in the directory");

        directory.set(DIRECTORY);
        assertThat(federation.findOrigin("a")).isEqualTo("d2");

        directory.set(DIRECTORY.replace("d2", "d1"));
        assertThat(federation.reserve("r1", REQUEST).isConfirmed()).isTrue();
        assertThat(federation.findOrigin("a")).isEqualTo("d1");
    }

    private MockNode startNode(HttpHandler... handlers) throws IOException {
        MockNode node = new MockNode(identity, handlers);
        resources.add(node);
        return node;
    }

    private BrokerClient createClient(MockNode... nodes) {
        BrokerClient client = new BrokerClient(createEndpoint(nodes), "token");
        resources.add(client);
        return client;
    }

    private static DomainEndpoint createEndpoint(MockNode... nodes) {
        return new DomainEndpoint(
                "d1", Arrays.stream(nodes).map(MockNode::getUrl).toList(), identity.caFile());
    }

    @Test
    void repeatedRemovalThatGets404HasAnUnknownOutcome() throws IOException {
        MockNode node = startNode(createResponse(503, ""), createResponse(404, "{}"));
        try (OperatorClient operator = new OperatorClient(createEndpoint(node), "token")) {
            assertThatThrownBy(() -> operator.call("DELETE", "/v1/domain/sites/s", null))
                    .isInstanceOf(OutcomeUnknownException.class);
        }
    }

    @Test
    void readsCaFileAgainAfterACertificateFailure(@TempDir Path caDirectory) throws IOException {
        Path caFile = Files.copy(otherIdentity.caFile(), caDirectory.resolve("ca.pem"));
        MockNode node = startNode(createResponse(200, ""));
        try (OperatorClient operator =
                new OperatorClient(new DomainEndpoint("d1", List.of(node.getUrl()), caFile), "token")) {
            assertThatThrownBy(operator::listLinks).hasMessageContaining("valid certificate");

            Files.write(caFile, Files.readAllBytes(identity.caFile()));
            assertThat(operator.listLinks()).isEmpty();
        }
    }
}
