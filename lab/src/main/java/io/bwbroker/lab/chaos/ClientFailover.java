package io.bwbroker.lab.chaos;

import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.lab.load.FeedGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Measures what a user of the Java client sees when the leader of its origin is killed or paused under load. */
final class ClientFailover {
    private static final int REQUEST_COUNT = 300;
    private static final int FAULT_INDEX = 50;
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(10);

    private interface Fault {
        void inject(List<Node> leaders) throws IOException, InterruptedException;
    }

    private ClientFailover() {}

    static void runScenario(ScenarioRun run) throws IOException, InterruptedException {
        TrafficProfile.Route route = run.startLoad().getProfile().getBusiestRoute();
        try (FederationClient client = run.connection.openFederation()) {
            // The first round loads and compiles the client's code.
            measureSlowestMs(run, client, route, _ -> {});
            run.addFigure("java_usual_slowest_ms", measureSlowestMs(run, client, route, _ -> {}));
            run.addFigure("java_kill_slowest_ms", measureSlowestMs(run, client, route, run.faults::killNodes));
            run.addFigure("java_pause_slowest_ms", measureSlowestMs(run, client, route, run.faults::pauseNodes));
        }
        run.finishLoadWithoutRefusals();
    }

    private static long measureSlowestMs(
            ScenarioRun run, FederationClient client, TrafficProfile.Route route, Fault fault)
            throws IOException, InterruptedException {
        Node leader = run.faults.awaitLeader(route.domains().getFirst());
        ReservationRequest request = ReservationRequest.between(route.source(), route.destination(), 1)
                .duration(Duration.ofHours(1))
                .build();
        String prefix = FeedGenerator.createRequestIdPrefix();
        List<CompletableFuture<Long>> latenciesMs = new ArrayList<>();
        for (int index = 0; index < REQUEST_COUNT; index++) {
            if (index == FAULT_INDEX) {
                fault.inject(List.of(leader));
            }
            long startNanos = System.nanoTime();
            latenciesMs.add(client.reserveAsync(prefix + index, request)
                    .thenApply(reservation -> reservation.isConfirmed() ? Polling.measureElapsedMs(startNanos) : -1));
            Thread.sleep(REQUEST_INTERVAL);
        }
        var statistics = latenciesMs.stream().mapToLong(CompletableFuture::join).summaryStatistics();
        run.requireCondition(statistics.getMin() >= 0, "a request of the Java client was refused");
        run.healFaults();
        return statistics.getMax();
    }
}
