package io.bwbroker.lab.demo;

import com.google.common.util.concurrent.Futures;
import com.google.errorprone.annotations.FormatMethod;
import io.bwbroker.cli.booking.ReservationPrinter;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.cli.support.nodes.LocalCluster;
import io.bwbroker.cli.support.session.RetryPolicy;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.lab.audit.Audit;
import io.bwbroker.lab.audit.AuditReport;
import io.bwbroker.lab.cluster.FederationWarmUp;
import io.bwbroker.lab.load.Benchmark;
import io.bwbroker.lab.load.FeedGenerator;
import io.bwbroker.lab.load.LoadReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** The steps of the demo, on the preset {@code small}. Every line that it prints comes from the running brokers. */
final class Demo {
    /** The busiest transit carrier. */
    private static final String CRASHED_DOMAIN = "d01";

    private static final String SOURCE = "stadium-002";
    private static final String DESTINATION = "studio-02";
    private static final String REQUEST_ID = "match-4411-cam2";
    private static final int FEED_MBPS = 6_000;
    /** Above the {@code max_request_mbps} of every carrier in the preset. */
    private static final int OVERSIZED_FEED_MBPS = 100_000;

    private static final Duration FEED_DURATION = Duration.ofHours(3);
    private static final Duration KICKOFF_DURATION = Duration.ofSeconds(6);
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(60);
    private static final int SETUPS_PER_S_AND_CORE = 25;
    private static final int WARM_UP_CONCURRENCY = 25;
    private static final int MAX_SETUPS_PER_S = 1_000;

    private final Federation federation;
    private final LocalCluster cluster;
    private final Connection connection;
    private final PrintWriter output;
    private final ReservationPrinter printer;
    private int stepCount;

    Demo(Federation federation, LocalCluster cluster, PrintWriter output) {
        this.federation = federation;
        this.cluster = cluster;
        this.connection = new Connection(cluster.getDirectory().path(), null);
        this.output = output;
        this.printer = new ReservationPrinter(output, federation.currency(), ZoneOffset.UTC);
    }

    /** Returns whether every step had its expected result. */
    boolean runSteps() throws IOException, InterruptedException {
        startFederation();
        try (FederationClient client = connection.openFederation()) {
            printHeading("Reserve a feed. Each carrier on the path decides and charges.");
            Reservation original = client.reserve(REQUEST_ID, createRequest(FEED_MBPS));
            printer.print(original);

            printHeading("Request more than a carrier admits. Nothing is held or charged.");
            Reservation oversized = client.reserve("match-4411-8k", createRequest(OVERSIZED_FEED_MBPS));
            printer.print(oversized);

            Path historyFile = cluster.getDirectory().path().resolve("history.ndjson");
            LoadReport kickoff = runKickoff(historyFile);

            printHeading("Retry the first request, with the same ID, after the crash.");
            Reservation retried = client.reserve(REQUEST_ID, createRequest(FEED_MBPS));
            boolean isSameOutcome = retried.equals(original);
            printLine(
                    "%s: %s",
                    retried.reservationId(),
                    isSameOutcome
                            ? "the original outcome, with the same path, times and charges"
                            : "DIFFERS from the original: " + retried);

            printHeading("Audit every carrier's records against the answers that the client received.");
            AuditReport audit = Audit.auditCluster(connection, List.of(historyFile));
            audit.print(output);
            return original.isConfirmed()
                    && !oversized.isConfirmed()
                    && kickoff.countErrors() == 0
                    && isSameOutcome
                    && audit.isClean();
        }
    }

    private void startFederation() throws IOException, InterruptedException {
        printHeading("Start " + federation.domains().size() + " carriers: " + federation.getNodeCount()
                + " processes with mutual TLS and synced logs.");
        long startNanos = System.nanoTime();
        FederationWarmUp.warmUp(cluster, cluster.startAll());
        printLine("Every carrier has a leader after %.1f s.", (System.nanoTime() - startNanos) / 1e9);
    }

    private LoadReport runKickoff(Path historyFile) throws InterruptedException {
        int ratePerS = Math.min(
                MAX_SETUPS_PER_S, SETUPS_PER_S_AND_CORE * Runtime.getRuntime().availableProcessors());
        printHeading("Kickoff: " + ratePerS + " setups/s for " + KICKOFF_DURATION.toSeconds()
                + " s, while the leader of the transit carrier " + CRASHED_DOMAIN + " crashes.");
        try (Benchmark benchmark = new Benchmark(connection, RetryPolicy.DEFAULT, historyFile, _ -> {});
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            benchmark.runPreload(FeedGenerator.Options.createDefault(1), ratePerS, WARM_UP_CONCURRENCY);
            Future<LoadReport> burst = executor.submit(() -> benchmark
                    .runBurst(FeedGenerator.Options.createDefault(2), ratePerS, KICKOFF_DURATION)
                    .load());
            Thread.sleep(KICKOFF_DURATION.dividedBy(2));
            crashLeader();
            LoadReport load = Objects.requireNonNull(Futures.getUnchecked(burst));
            printLine(
                    "%d requests: %d confirmed, %d refused, %d without an answer.",
                    load.sentCount(), load.confirmedCount(), load.refusedCount(), load.countErrors());
            printLine(
                    "Time to the final answer: p50 %.0f ms, p99 %.0f ms, maximum %.0f ms.",
                    load.latency().p50Ms(),
                    load.latency().p99Ms(),
                    load.latency().maxMs());
            return load;
        }
    }

    private void crashLeader() throws InterruptedException {
        Node leader = cluster.awaitLeader(CRASHED_DOMAIN, ELECTION_TIMEOUT);
        long startNanos = System.nanoTime();
        cluster.killNodes(List.of(leader));
        Node successor = cluster.awaitLeader(CRASHED_DOMAIN, ELECTION_TIMEOUT);
        printLine(
                "Sent SIGKILL to %s; %s leads %d ms later.",
                leader.id(), successor.id(), (System.nanoTime() - startNanos) / 1_000_000);
    }

    private static ReservationRequest createRequest(int mbps) {
        return ReservationRequest.between(SOURCE, DESTINATION, mbps)
                .duration(FEED_DURATION)
                .build();
    }

    private void printHeading(String text) {
        stepCount++;
        printLine("%s%d. %s", stepCount == 1 ? "" : "\n", stepCount, text);
    }

    @FormatMethod
    private void printLine(String format, Object... values) {
        output.println(String.format(Locale.ROOT, format, values));
        output.flush();
    }
}
