package io.bwbroker.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bwbroker.cli.support.Futures;
import io.bwbroker.client.DomainEndpoint;
import io.bwbroker.client.FederationClient;
import io.bwbroker.node.network.Transports;
import io.bwbroker.node.security.CertifiedKey;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * Has the JVM compile the path of a call. A second gateway in this process relays calls to mock origins on loopback, so no broker sees
 * them. See journal/decisions/gateway.md.
 */
final class WarmUp {
    private static final String HOST = "127.0.0.1";
    private static final List<String> DOMAIN_IDS = List.of("warm-up-1", "warm-up-2", "warm-up-3", "warm-up-4");
    /** The rounds alternate, since full buffers and queues take other branches than empty ones. */
    private static final List<Integer> CONCURRENCIES = List.of(8, 200);

    private static final int CALL_COUNT_PER_ROUND = 4000;
    /** The optimizing compiler takes a method after up to 15,000 invocations. */
    private static final int MIN_ROUND_COUNT = 5;
    /** A round in which the JVM has compiled for less than this is the last. */
    private static final long SETTLED_COMPILATION_MS = 100;

    private static final int RELEASE_PERIOD = 10;
    private static final int POLL_PERIOD = 100;

    private final GatewayFiles files;
    private final FederationClient federation;
    private final Function<CallRouter, GatewayHandler> handlerFactory;
    private final long deadlineNanos;
    private final CertifiedKey identity;
    private final String token;

    WarmUp(
            GatewayFiles files,
            FederationClient federation,
            Function<CallRouter, GatewayHandler> handlerFactory,
            Duration timeout)
            throws IOException {
        this.files = files;
        this.federation = federation;
        this.handlerFactory = handlerFactory;
        deadlineNanos = System.nanoTime() + timeout.toNanos();
        identity = files.getAuthority().issueNodeCertificate("warm-up", "warm-up", HOST);
        token = files.readTokens().stream()
                .findFirst()
                .orElseThrow(() -> new IOException(files.getTokenFile() + " has no token"));
    }

    /** Returns once the compiler has settled, or after the timeout. */
    void relayMockCalls() throws Exception {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        for (int roundCount = 1; !hasTimedOut(); roundCount++) {
            long earlierCompilationMs = compiler.getTotalCompilationTime();
            runRound(CONCURRENCIES.get(roundCount % CONCURRENCIES.size()));
            if (roundCount >= MIN_ROUND_COUNT
                    && compiler.getTotalCompilationTime() - earlierCompilationMs < SETTLED_COMPILATION_MS) {
                break;
            }
        }
    }

    /** Each round has new servers, since the first handshake or empty buffer pool would discard code that was compiled without one. */
    private void runRound(int concurrency) throws Exception {
        EventLoopGroup eventLoops = Transports.createEventLoops("warm-up", DOMAIN_IDS.size());
        try (HttpsServer originServer = new HttpsServer(HOST, 0, identity);
                HttpsServer gatewayServer = new HttpsServer(HOST, 0, identity)) {
            originServer.start(new MockOrigin(formatUrl(originServer)));
            Origins origins = connectTo(originServer, eventLoops);
            // The router would ask an origin that is not indexed for each ID, and the mock would claim it.
            origins.listAll().forEach(Origin::indexNextEvents);
            Map<String, String> originIdsBySite = DOMAIN_IDS.stream().collect(Collectors.toMap(id -> id, id -> id));
            gatewayServer.start(handlerFactory.apply(new CallRouter(origins, federation, originIdsBySite)));
            List<Origin> clients =
                    List.copyOf(connectTo(gatewayServer, eventLoops).listAll());
            List<CompletableFuture<Void>> workers = IntStream.range(0, concurrency)
                    .mapToObj(index -> clients.get(index % clients.size()))
                    .map(client -> BlockingTasks.<Void>startTask(() -> {
                        sendCalls(client, origins.getOrigin(client.getId()), CALL_COUNT_PER_ROUND / concurrency);
                        return null;
                    }))
                    .toList();
            workers.forEach(Futures::awaitResult);
        } finally {
            eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    private void sendCalls(Origin client, Origin origin, int callCount) {
        byte[] body = """
                {"source":"%s","destination":"studio","mbps":6000,"start":"2027-03-06T19:45:00Z","duration_s":10800,"labels":{"match":"m03"}}""".formatted(origin.getId()).getBytes(UTF_8);
        for (int index = 0; index < callCount && !hasTimedOut(); index++) {
            if (index % POLL_PERIOD == POLL_PERIOD - 1) {
                origin.indexNextEvents();
            }
            String path = "/v1/reservations/" + UUID.randomUUID();
            requireSuccess(client.sendCall("PUT", path, body));
            if (index % RELEASE_PERIOD == 0) {
                requireSuccess(client.sendCall("DELETE", path, new byte[0]));
            }
        }
    }

    private static void requireSuccess(Answer answer) {
        if (answer.status() / 100 != 2) {
            throw new IllegalStateException(
                    "a call of the warm-up got " + answer.status() + ": " + new String(answer.body(), UTF_8));
        }
    }

    private Origins connectTo(HttpsServer server, EventLoopGroup eventLoops) {
        List<URI> urls = List.of(URI.create(formatUrl(server)));
        return new Origins(
                DOMAIN_IDS.stream()
                        .collect(Collectors.toMap(id -> new DomainEndpoint(id, urls, files.getCaFile()), _ -> token)),
                eventLoops);
    }

    private static String formatUrl(HttpsServer server) {
        return "https://" + HOST + ":" + server.getPort();
    }

    private boolean hasTimedOut() {
        return System.nanoTime() - deadlineNanos >= 0;
    }

    /** Confirms every request. A page of its events spans several frames, as a real one does during a kickoff. */
    private static final class MockOrigin extends Handler.Abstract.NonBlocking {
        private static final Map<String, Object> EVENT = Map.of(
                "seq",
                1,
                "type",
                "confirmed",
                "request_id",
                "warm-up",
                "feed_id",
                "warm-up",
                "time",
                "2027-03-06T19:45:00Z");

        private final String url;
        private final Answer page =
                Answer.createJson(200, Map.of("events", Collections.nCopies(200, EVENT), "next", 1));
        private final Answer confirmation = Answer.createJson(201, Collections.nCopies(8, EVENT));

        MockOrigin(String url) {
            this.url = url;
        }

        @Override
        public boolean handle(Request request, Response response, Callback callback) {
            Answer answer = request.getMethod().equals("GET") ? page : confirmation;
            response.getHeaders().put("Broker-Leader", url);
            Content.Source.consumeAll(
                    request,
                    Callback.from(
                            InvocationType.NON_BLOCKING,
                            () -> GatewayHandler.sendAnswer(answer, response, callback),
                            callback::failed));
            return true;
        }
    }
}
