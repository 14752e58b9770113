package io.bwbroker.lab.load;

import io.bwbroker.cli.support.session.RetryPolicy;
import io.bwbroker.client.DomainEndpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;

/** Compiles the generator's code against a server in this process, so that a cluster under test stays cold. */
public final class WarmUp {
    public static final int CLOSED_LOOP_CALL_COUNT = 20_000;

    private static final int CONCURRENCY = 16;
    private static final int OPEN_LOOP_RATE_PER_S = 5_000;
    private static final Duration OPEN_LOOP_DURATION = Duration.ofMillis(300);

    private WarmUp() {}

    static void warmUpGenerator(Supplier<LoadCall> feeds) throws IOException, InterruptedException {
        String document = "{\"outcome\":\"confirmed\",\"hops\":[{\"domain\":\"warm-up\",\"charge_micros\":1}]}";
        try (var server = new LoopbackServer(1, (_, _) -> new LoopbackServer.Response(201, document, Map.of()));
                var history = new HistoryWriter(server.getDirectory().resolve("history"), "warm-up")) {
            DomainEndpoint endpoint = server.getEndpoint();
            try (var client = new LoadClient(Map.of(endpoint, "warm-up"), RetryPolicy.DEFAULT, history)) {
                client.awaitConnections();
                Supplier<LoadCall> calls = () -> {
                    LoadCall feed = feeds.get();
                    return LoadCall.createReservation(endpoint.id(), feed.requestId(), feed.body());
                };
                LoadRun run = new LoadRun(client, calls, _ -> {}, _ -> {});
                run.runClosedLoop(CLOSED_LOOP_CALL_COUNT, CONCURRENCY);
                run.runOpenLoop(OPEN_LOOP_RATE_PER_S, OPEN_LOOP_DURATION, 0);
            }
        }
    }
}
