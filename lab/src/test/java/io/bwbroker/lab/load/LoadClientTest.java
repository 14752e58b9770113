package io.bwbroker.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.bwbroker.cli.support.session.NodeResponse;
import io.bwbroker.cli.support.session.RetryPolicy;
import io.bwbroker.client.DomainEndpoint;
import io.bwbroker.lab.load.LoopbackServer.Responder;
import io.bwbroker.lab.load.LoopbackServer.Response;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoadClientTest {
    private static final LoadCall CALL = LoadCall.createReservation("loopback", "r1", "{}");
    private static final Response CONFIRMED = createResponse(201);
    /** Never takes a slow machine for a silent node. */
    private static final RetryPolicy POLICY = new RetryPolicy(false, true, 5_000, 60_000, 0, 0, 0, 0, 60_000);

    private final List<AutoCloseable> resources = new ArrayList<>();
    private final List<Answer> history = new CopyOnWriteArrayList<>();

    private static Response createResponse(int status) {
        return new Response(status, "{\"refusal\":{\"reason\":\"capacity\"}}", Map.of());
    }

    private DomainEndpoint startServer(int nodeCount, Responder responder) throws IOException {
        LoopbackServer server = new LoopbackServer(nodeCount, responder);
        resources.add(server);
        return server.getEndpoint();
    }

    private LoadClient openClient(DomainEndpoint endpoint, RetryPolicy policy) throws InterruptedException {
        LoadClient client = new LoadClient(Map.of(endpoint, "token"), policy, history::add);
        resources.add(client);
        client.awaitConnections();
        return client;
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
    }

    @Test
    void repeatsCallWithSameIdUntilAnswerIsFinal() throws Exception {
        List<String> paths = new CopyOnWriteArrayList<>();
        List<Integer> statuses = List.of(503, 429, 408, 202, 409);
        DomainEndpoint endpoint = startServer(1, (_, path) -> {
            paths.add(path);
            return createResponse(statuses.get(paths.size() - 1));
        });
        LoadClient client = openClient(endpoint, POLICY);

        assertThat(client.sendCall(CALL).join().getRefusalReason()).isEqualTo("capacity");
        assertThat(paths).hasSize(5).containsOnly("/v1/reservations/r1");
        assertThat(history).map(Answer::status).isEqualTo(statuses);
        assertThat(client.getRetryCounts()).isEqualTo(new LoadClient.RetryCounts(1, 1, 1, 0));
    }

    @Test
    void waitsForRetryAfter() throws Exception {
        AtomicBoolean isFirst = new AtomicBoolean(true);
        Response overloaded = new Response(429, "{}", Map.of("retry-after", "1"));
        LoadClient client =
                openClient(startServer(1, (_, _) -> isFirst.getAndSet(false) ? overloaded : CONFIRMED), POLICY);

        Answer answer = client.sendCall(CALL).join();

        assertThat(Duration.ofNanos(answer.sentNanos() - history.getFirst().receivedNanos()))
                .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }

    @Test
    @Timeout(120)
    void leavesLeaderlessNodesWithoutWaitingForThem() throws Exception {
        Response leaderless = new Response(503, "{}", Map.of("retry-after", "3600"));
        LoadClient client = openClient(
                startServer(3, (nodeIndex, _) -> nodeIndex == 2 ? CONFIRMED : leaderless),
                new RetryPolicy(false, true, 3_600_000, 60_000, 0, 0, 0, 0, 60_000));

        LoadReport report = new LoadRun(client, () -> CALL, _ -> {}, _ -> {}).runClosedLoop(40, 1);

        assertThat(report.confirmedCount()).isEqualTo(40);
        assertThat(history).filteredOn(answer -> answer.status() == 503).hasSizeBetween(1, 2);
    }

    @Test
    void followsLeaderHint() throws Exception {
        CompletableFuture<URI> leaderUrl = new CompletableFuture<>();
        List<Integer> nodeIndexes = new CopyOnWriteArrayList<>();
        DomainEndpoint endpoint = startServer(3, (nodeIndex, _) -> {
            nodeIndexes.add(nodeIndex);
            return new Response(
                    201, "{}", Map.of("broker-leader", leaderUrl.join().toString()));
        });
        leaderUrl.complete(endpoint.nodeUrls().get(2));
        LoadClient client = openClient(endpoint, POLICY);

        new LoadRun(client, () -> CALL, _ -> {}, _ -> {}).runClosedLoop(20, 1);

        assertThat(nodeIndexes.subList(1, 20)).containsOnly(2);
    }

    @Test
    void resendsToAnotherNodeWhenLeaderIsSilent() throws Exception {
        CompletableFuture<URI> leaderUrl = new CompletableFuture<>();
        CountDownLatch resumption = new CountDownLatch(1);
        Responder follower = (_, _) ->
                new Response(201, "{}", Map.of("broker-leader", leaderUrl.join().toString()));
        DomainEndpoint followerEndpoint = startServer(1, follower);
        DomainEndpoint leaderEndpoint = startServer(1, (nodeIndex, path) -> {
            if (path.endsWith("r1")) {
                Uninterruptibles.awaitUninterruptibly(resumption);
            }
            return follower.createResponse(nodeIndex, path);
        });
        resources.add(resumption::countDown);
        leaderUrl.complete(leaderEndpoint.nodeUrls().getFirst());
        Path caFile = Files.writeString(
                leaderEndpoint.caFile().resolveSibling("both.pem"),
                Files.readString(leaderEndpoint.caFile()) + Files.readString(followerEndpoint.caFile()));
        List<URI> urls = List.of(leaderUrl.join(), followerEndpoint.nodeUrls().getFirst());
        LoadClient client = openClient(new DomainEndpoint("loopback", urls, caFile), RetryPolicy.DEFAULT);
        client.readTermSum();

        assertThat(client.sendCall(CALL).join().status()).isEqualTo(201);
        assertThat(client.getRetryCounts().resent()).isPositive();
    }

    @Test
    void endsUnansweredCallAtDeadline() throws Exception {
        LoadClient client =
                openClient(startServer(1, (_, _) -> null), new RetryPolicy(false, true, 0, 60_000, 10, 20, 0, 0, 200));

        LoadReport report = new LoadRun(client, () -> CALL, _ -> {}, _ -> {}).runClosedLoop(1, 1);

        assertThat(report.errors()).isEqualTo(Map.of("PUT no final answer", 1L));
        assertThat(report.latency().p99Ms()).isGreaterThanOrEqualTo(200);
        assertThat(history).map(Answer::status).containsExactly(NodeResponse.TIMED_OUT);
    }

    @Test
    void recordsEveryAnswerToDuplicates() throws Exception {
        LoadClient client = openClient(
                startServer(3, (_, _) -> CONFIRMED), new RetryPolicy(false, true, 0, 60_000, 0, 0, 100, 0, 60_000));

        client.sendCall(CALL).join();
        while (history.size() < 3) {
            Thread.sleep(10);
        }

        assertThat(history).map(Answer::status).containsExactly(201, 201, 201);
    }

    @Test
    void countsOutcomesAndShedCallsSeparately() throws Exception {
        AtomicInteger requestCount = new AtomicInteger();
        List<Integer> statuses = List.of(201, 201, 409, 429, 400);
        LoadClient client = openClient(
                startServer(1, (_, _) -> createResponse(statuses.get(requestCount.getAndIncrement() % 5))),
                new RetryPolicy(false, false, 0, 60_000, 0, 0, 0, 0, 60_000));

        LoadReport report = new LoadRun(client, () -> CALL, _ -> {}, _ -> {}).runClosedLoop(50, 4);

        assertThat(report.confirmedCount()).isEqualTo(20);
        assertThat(report.refusals()).isEqualTo(Map.of("capacity", 10L));
        assertThat(report.shedCount()).isEqualTo(10);
        assertThat(report.errors()).isEqualTo(Map.of("PUT HTTP 400", 10L));
    }

    @Test
    void countsGeneratorStallAsLatencyAndStillSendsEveryCall() throws Exception {
        LoadClient client = openClient(startServer(1, (_, _) -> CONFIRMED), POLICY);
        AtomicBoolean isFirst = new AtomicBoolean(true);
        LoadRun run = new LoadRun(
                client,
                () -> {
                    if (isFirst.getAndSet(false)) {
                        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
                    }
                    return CALL;
                },
                _ -> {},
                _ -> {});

        LoadReport report = run.runOpenLoop(2_000, Duration.ofMillis(500), 1);

        assertThat(report.confirmedCount()).isEqualTo(report.sentCount()).isBetween(900L, 1_100L);
        assertThat(report.latency().p50Ms()).isGreaterThan(700);
        assertThat(report.generatorLag().p50Ms()).isGreaterThan(700);
    }
}
