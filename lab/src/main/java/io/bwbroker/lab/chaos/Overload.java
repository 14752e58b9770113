package io.bwbroker.lab.chaos;

import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.cli.support.session.RetryPolicy;
import io.bwbroker.lab.load.FeedGenerator;
import io.bwbroker.lab.load.LoadCall;
import io.bwbroker.lab.load.LoadClient;
import io.bwbroker.lab.load.LoadReport;
import io.bwbroker.lab.load.LoadRun;
import io.bwbroker.lab.load.ResourceUsage;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The measurements of docs/carrier/overload.md. Each fails on a refusal, an error or an election that the load causes, and only
 * reports speed. A second customer sends 10 setups/s to the busiest origin meanwhile.
 */
final class Overload {
    static final List<Scenario> SCENARIOS = List.of(
            createScenario("flood-3x", "3 times the capacity for 30 s", overload -> overload.runFlood(3, false)),
            createScenario("flood-10x", "10 times the capacity for 30 s", overload -> overload.runFlood(10, false)),
            createScenario("origin-flood-3x", "3 times one origin's capacity", overload -> overload.runFlood(3, true)),
            createScenario(
                    "origin-flood-10x", "10 times one origin's capacity", overload -> overload.runFlood(10, true)),
            createScenario(
                    "peak",
                    "3 times the capacity for 10 s, until all is answered",
                    overload -> overload.runPeak(false)),
            createScenario(
                    "peak-frozen-cores",
                    "The same with frozen cores, and clients that wait at most 5 s and time out after 6 s",
                    overload -> overload.runPeak(true)),
            createScenario(
                    "frozen-cores", "Random cores freeze for 5 to 50 ms, as on a busy host", Overload::freezeCores),
            createScenario("burst", "The calls of 10 s arrive in 1 s", Overload::sendBurst),
            createScenario("busy-machine", "Other threads take half of the cores", Overload::occupyCores),
            createScenario("quote-flood", "5,000 open quotes toward a carrier that is down", Overload::floodQuotes),
            new Scenario(
                    "client-failover",
                    "The Java client's origin loses its leader to SIGKILL, then to SIGSTOP",
                    ClientFailover::runScenario));

    private static final Duration FLOOD_DURATION = Duration.ofSeconds(30);
    private static final Duration PEAK_DURATION = Duration.ofSeconds(10);
    private static final RetryPolicy FLOOD_POLICY = RetryPolicy.createDefault(600_000);
    private static final RetryPolicy SHORT_TIMEOUT_POLICY = new RetryPolicy(
            false, true, 5_000, FLOOD_POLICY.silenceTimeoutMs(), 6_000, 6_000, 0, 0, FLOOD_POLICY.deadlineMs());
    /** The backlog of a larger flood would take minutes to serve, so its clients leave when it ends. */
    private static final int MAX_DRAINED_FACTOR = 3;
    /** A fast origin gets a shorter flood, and its clients leave too, to stay within one customer's live reservations. */
    private static final int MAX_ORIGIN_SETUP_COUNT = 150_000;

    private static final Duration RECOVERY_TIME = Duration.ofSeconds(1);

    private static final Duration NORMAL_LOAD_DURATION = Duration.ofSeconds(10);
    /** With fewer open calls, latency limits the rate of the full federation. */
    private static final int CAPACITY_CONCURRENCY = 4_000;

    private static final int QUOTE_CONCURRENCY = 5_000;
    private static final int SECOND_CUSTOMER_RATE_PER_S = 10;
    /** Feeds of 2 to 8 Mbps all fit. */
    private static final double BANDWIDTH_SCALE = 0.001;

    private interface Measurement {
        void execute(Overload overload) throws IOException, InterruptedException;
    }

    private record Background(LoadRun run, CompletableFuture<LoadReport> report) {}

    private final ScenarioRun run;
    private final LoadClient client;
    private final LoadClient secondClient;
    private final String busiestOrigin;

    private Overload(ScenarioRun run) throws InterruptedException {
        this.run = run;
        if (run.connection.listCustomers().size() < 2) {
            throw ScenarioException.createSkip("needs a cluster with two customers");
        }
        Connection second = new Connection(
                run.connection.getDirectory(), run.connection.listCustomers().getLast());
        secondClient = run.adoptClient(new LoadClient(second, ScenarioRun.RETRY_POLICY, null));
        client = run.openClient(ScenarioRun.RETRY_POLICY);
        busiestOrigin = Stream.generate(createFeeds(false))
                .limit(10_000)
                .collect(Collectors.groupingBy(LoadCall::domain, Collectors.counting()))
                .entrySet()
                .stream()
                .max(Map.Entry.comparingByValue())
                .orElseThrow()
                .getKey();
    }

    static Federation addSecondCustomer(Federation federation) {
        List<String> customers = List.of(federation.customers().getFirst(), "second-customer");
        return new Federation(
                federation.currency(), customers, federation.domains(), federation.links(), federation.sites());
    }

    private static Scenario createScenario(String name, String description, Measurement measurement) {
        return new Scenario(name, description, run -> measurement.execute(new Overload(run)));
    }

    private void runFlood(int factor, boolean oneOrigin) throws InterruptedException {
        double capacityPerS = measureCapacity(oneOrigin);
        boolean drains = factor <= MAX_DRAINED_FACTOR && !oneOrigin;
        long durationS = oneOrigin
                ? Math.min(FLOOD_DURATION.toSeconds(), (long) Math.ceil(MAX_ORIGIN_SETUP_COUNT / capacityPerS))
                : FLOOD_DURATION.toSeconds();
        long termSum = client.readTermSum();
        ResourceUsage.Meter meter = new ResourceUsage.Meter(run.cluster.getManifest());
        LongAdder confirmedCount = new LongAdder();
        LoadClient floodClient = openFloodClient(FLOOD_POLICY);
        Background secondCustomer = startSecondCustomer(createFeeds(true));
        Background flood = startLoad(
                new LoadRun(
                        floodClient,
                        createFeeds(oneOrigin),
                        answer -> confirmedCount.add(answer.isConfirmed() ? 1 : 0),
                        _ -> {}),
                factor * capacityPerS);
        Thread.sleep(Duration.ofSeconds(durationS));
        run.addFigure("duration_s", durationS);
        run.addFigure("goodput_percent", Math.round(100.0 * confirmedCount.sum() / durationS / capacityPerS));
        if (!drains) {
            flood.run.cancel();
        }
        flood.run.requestStop();
        finishSecondCustomer(secondCustomer);
        LoadReport report = checkReport("flood", flood.report.join());
        floodClient.close();
        run.addFigure("offered_per_s", report.sentCount() / durationS);
        run.addFigure("http_429", report.retries().overloaded());
        run.addFigure(
                "rss_mib", meter.finishMeasurement(report.confirmedCount()).residentMib());
        if (drains) {
            run.addFigure("drained_goodput_percent", Math.round(100 * report.goodputPerS() / capacityPerS));
        } else {
            Thread.sleep(RECOVERY_TIME);
        }
        run.addFigure("p99_ms_after", sendNormalLoad(Duration.ofSeconds(1)));
        requireNoElection(termSum);
    }

    private void runPeak(boolean busyHost) throws IOException, InterruptedException {
        try (var _ = busyHost ? new CoreFreezer(run.cluster, run.seed) : null) {
            double capacityPerS = measureCapacity(false);
            long termSum = client.readTermSum();
            LoadClient peakClient = openFloodClient(busyHost ? SHORT_TIMEOUT_POLICY : FLOOD_POLICY);
            Background secondCustomer = startSecondCustomer(createFeeds(true));
            LoadReport report = checkReport(
                    "peak",
                    createRun(peakClient, createFeeds(false))
                            .runOpenLoop(MAX_DRAINED_FACTOR * capacityPerS, PEAK_DURATION, run.seed));
            finishSecondCustomer(secondCustomer);
            run.addFigure("calls", report.sentCount());
            run.addFigure("time_over_ideal", report.elapsedS() / (report.sentCount() / capacityPerS));
            run.addFigure("http_429", report.retries().overloaded());
            run.addFigure("resent", report.retries().resent());
            requireNoElection(termSum);
        }
    }

    /** The millions of 429s stay out of the history. */
    private LoadClient openFloodClient(RetryPolicy policy) throws InterruptedException {
        return run.adoptClient(new LoadClient(run.connection, policy, answer -> {
            if (answer.status() != 429) {
                run.history.accept(answer);
            }
        }));
    }

    private void freezeCores() throws IOException, InterruptedException {
        measureCapacity(false);
        run.addFigure("p99_ms_before", sendNormalLoad(NORMAL_LOAD_DURATION));
        long termSum = client.readTermSum();
        try (var _ = new CoreFreezer(run.cluster, run.seed)) {
            run.addFigure("p99_ms", sendNormalLoad(NORMAL_LOAD_DURATION));
        }
        requireNoElection(termSum);
    }

    private void sendBurst() throws InterruptedException {
        double capacityPerS = measureCapacity(false);
        long termSum = client.readTermSum();
        Background secondCustomer = startSecondCustomer(createFeeds(true));
        LoadReport report = checkReport(
                "burst",
                createRun(client, createFeeds(false)).runOpenLoop(10 * run.ratePerS, Duration.ofSeconds(1), run.seed));
        finishSecondCustomer(secondCustomer);
        run.addFigure("calls", report.sentCount());
        run.addFigure("time_over_ideal", report.elapsedS() / Math.max(1, report.sentCount() / capacityPerS));
        run.addFigure("http_429", report.retries().overloaded());
        requireNoElection(termSum);
    }

    private void occupyCores() throws InterruptedException {
        measureCapacity(false);
        run.addFigure("p99_ms_before", sendNormalLoad(NORMAL_LOAD_DURATION));
        long termSum = client.readTermSum();
        List<Thread> threads = Stream.generate(() -> Thread.ofPlatform()
                        .daemon()
                        .start(() -> {
                            while (!Thread.currentThread().isInterrupted()) {
                                System.nanoTime();
                            }
                        }))
                .limit(Runtime.getRuntime().availableProcessors() / 2)
                .toList();
        try {
            run.addFigure("p99_ms", sendNormalLoad(NORMAL_LOAD_DURATION));
        } finally {
            threads.forEach(Thread::interrupt);
        }
        requireNoElection(termSum);
    }

    private void floodQuotes() throws IOException, InterruptedException {
        measureCapacity(true);
        Domain carrier = run.cluster.getManifest().domains().stream()
                .filter(domain -> !domain.id().equals(busiestOrigin))
                .max(Comparator.comparingLong(domain ->
                        domain.sites().stream().filter(site -> !isSource(site)).count()))
                .orElseThrow(() -> ScenarioException.createSkip("needs two domains"));
        Supplier<LoadCall> quoteFeeds = selectFeeds(carrier, true);
        LoadClient quoteClient = run.openClient(ScenarioRun.RETRY_POLICY);
        run.faults.killNodes(carrier.nodes());
        for (int index = 0; index < QUOTE_CONCURRENCY; index++) {
            repeatQuote(
                    quoteClient,
                    new LoadCall(
                            LoadCall.Kind.QUOTE,
                            busiestOrigin,
                            "",
                            quoteFeeds.get().body()));
        }
        Background secondCustomer = startSecondCustomer(selectFeeds(carrier, false));
        Thread.sleep(NORMAL_LOAD_DURATION);
        finishSecondCustomer(secondCustomer);
        quoteClient.close();
        run.healFaults();
    }

    private static void repeatQuote(LoadClient quoteClient, LoadCall quote) {
        quoteClient.sendCall(quote, _ -> repeatQuote(quoteClient, quote));
    }

    /** Returns the feeds of the busiest origin that end in {@code carrier}, or those that do not. */
    private Supplier<LoadCall> selectFeeds(Domain carrier, boolean endInCarrier) {
        return Stream.generate(createFeeds(true))
                .filter(call ->
                        carrier.sites().stream().anyMatch(site -> call.body().contains('"' + site + '"'))
                                == endInCarrier)
                .iterator()::next;
    }

    /** Returns the rate of the second of two closed-loop runs. */
    private double measureCapacity(boolean oneOrigin) throws InterruptedException {
        long callCount = Math.round(run.ratePerS * 20);
        createRun(client, createFeeds(oneOrigin)).runClosedLoop(callCount, CAPACITY_CONCURRENCY);
        double capacityPerS = checkReport(
                        "closed loop",
                        createRun(client, createFeeds(oneOrigin)).runClosedLoop(callCount, CAPACITY_CONCURRENCY))
                .goodputPerS();
        run.addFigure("capacity_per_s", Math.round(capacityPerS));
        return capacityPerS;
    }

    /** Returns the p99 in milliseconds. */
    private long sendNormalLoad(Duration duration) throws InterruptedException {
        LoadReport report = createRun(client, createFeeds(false)).runOpenLoop(run.ratePerS, duration, run.seed);
        return Math.round(checkReport("normal load", report).latency().p99Ms());
    }

    private Background startSecondCustomer(Supplier<LoadCall> feeds) throws InterruptedException {
        return startLoad(createRun(secondClient, feeds), SECOND_CUSTOMER_RATE_PER_S);
    }

    private void finishSecondCustomer(Background secondCustomer) {
        secondCustomer.run.requestStop();
        LoadReport.Percentiles latency =
                checkReport("second customer", secondCustomer.report.join()).latency();
        run.addFigure("second_customer_p50_ms", Math.round(latency.p50Ms()));
        run.addFigure("second_customer_p99_ms", Math.round(latency.p99Ms()));
    }

    private Background startLoad(LoadRun load, double ratePerS) {
        return new Background(load, run.startInBackground(load, ratePerS));
    }

    private static LoadRun createRun(LoadClient sender, Supplier<LoadCall> calls) {
        return new LoadRun(sender, calls, _ -> {}, _ -> {});
    }

    private FeedGenerator createFeeds(boolean oneOrigin) {
        ClusterManifest manifest = run.cluster.getManifest();
        List<Domain> domains = manifest.domains().stream()
                .map(domain -> !oneOrigin || domain.id().equals(busiestOrigin) ? domain : removeSources(domain))
                .toList();
        return new FeedGenerator(
                new ClusterManifest(ClusterManifest.FORMAT_VERSION, domains),
                new FeedGenerator.Options(run.seed, false, BANDWIDTH_SCALE, null, 0));
    }

    private static Domain removeSources(Domain domain) {
        List<String> sites =
                domain.sites().stream().filter(site -> !isSource(site)).toList();
        return new Domain(
                domain.id(), domain.caFile(), domain.operatorToken(), domain.customerTokens(), sites, domain.nodes());
    }

    private static boolean isSource(String site) {
        return site.startsWith("stadium-");
    }

    private LoadReport checkReport(String name, LoadReport report) {
        run.requireCondition(report.refusals().isEmpty(), "the " + name + " had refusals: " + report.refusals());
        run.requireCondition(report.errors().isEmpty(), "the " + name + " had errors: " + report.errors());
        return report;
    }

    private void requireNoElection(long earlierTermSum) {
        long electionCount = client.readTermSum() - earlierTermSum;
        run.requireCondition(electionCount == 0, "the load caused " + electionCount + " elections");
    }
}
