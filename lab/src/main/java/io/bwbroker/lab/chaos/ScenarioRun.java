package io.bwbroker.lab.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Range;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.nodes.LocalCluster;
import io.bwbroker.cli.support.nodes.Parallel;
import io.bwbroker.cli.support.session.RetryPolicy;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.OperatorClient.Hold;
import io.bwbroker.lab.audit.Audit;
import io.bwbroker.lab.audit.AuditReport;
import io.bwbroker.lab.load.FeedGenerator;
import io.bwbroker.lab.load.HistoryWriter;
import io.bwbroker.lab.load.LoadClient;
import io.bwbroker.lab.load.LoadReport;
import io.bwbroker.lab.load.LoadRun;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One execution of a scenario: its cluster, load, client history, figures and unmet requirements. */
final class ScenarioRun implements AutoCloseable {
    /** The deadline outlasts the longest outage of any scenario. */
    static final RetryPolicy RETRY_POLICY = RetryPolicy.createDefault(180_000);

    private static final Duration HOLD_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POST_FAULT_LOAD_DURATION = Duration.ofSeconds(2);
    private static final String SERVING = "serving";
    private static final int MIN_PROFILE_SIZE = 100;
    private static final int MAX_START_ERROR_S = 60;

    final LocalCluster cluster;
    final Connection connection;
    final FaultInjector faults;
    final HistoryWriter history;
    final double ratePerS;
    final long seed;

    private final Path historyFile;
    private final Duration warmUpTime;
    private final Map<String, OperatorClient> operators;
    private final List<LoadClient> clients = new ArrayList<>();
    private final Map<String, Object> figures = new LinkedHashMap<>();
    private final List<String> problems = new ArrayList<>();
    private long undepositedSinceS = Long.MAX_VALUE;
    private @Nullable BackgroundLoad load;
    /** The seconds of the load whose requests a timed fault can delay, and its end cannot. */
    private @Nullable Range<Integer> faultSeconds;

    private record BackgroundLoad(
            MixedWorkload workload, LoadRun run, CompletableFuture<LoadReport> report, long startNanos) {}

    ScenarioRun(LocalCluster cluster, Path historyFile, double ratePerS, long seed, Duration warmUpTime) {
        this.warmUpTime = warmUpTime;
        this.cluster = cluster;
        this.historyFile = historyFile;
        this.ratePerS = ratePerS;
        this.seed = seed;
        Path directory = cluster.getDirectory().path();
        connection = new Connection(
                directory, new Connection(directory, null).listCustomers().getFirst());
        faults = new FaultInjector(cluster);
        history = new HistoryWriter(historyFile, connection.getCustomer());
        operators = connection.openOperators();
    }

    OperatorClient getOperator(String domain) {
        return Objects.requireNonNull(operators.get(domain), domain);
    }

    List<String> listDomains() {
        return List.copyOf(operators.keySet());
    }

    /** Returns a connected client whose responses go to the history. It is closed with this run. */
    LoadClient openClient(RetryPolicy policy) throws InterruptedException {
        return adoptClient(new LoadClient(connection, policy, history));
    }

    LoadClient adoptClient(LoadClient client) throws InterruptedException {
        clients.add(client);
        client.awaitConnections();
        client.readTermSum();
        return client;
    }

    MixedWorkload startLoad() throws InterruptedException {
        return startLoad(RETRY_POLICY, 1);
    }

    /** Starts the mixed workload, and returns once it is warm and has shown which domains are busy. */
    MixedWorkload startLoad(RetryPolicy policy, double bandwidthScale) throws InterruptedException {
        // Opens the operator connections, so that their handshakes are not part of a measured time.
        listHolds(listDomains());
        var options = new FeedGenerator.Options(seed, false, bandwidthScale, null, 0);
        MixedWorkload workload = new MixedWorkload(new FeedGenerator(cluster.getManifest(), options), seed);
        LoadRun run = new LoadRun(openClient(policy), workload, workload::recordAnswer, _ -> {});
        load = new BackgroundLoad(workload, run, startInBackground(run, ratePerS), System.nanoTime());
        Thread.sleep(warmUpTime);
        Polling.waitUntil(
                MIN_PROFILE_SIZE + " feeds are confirmed",
                () -> workload.getProfile().countReservations() >= MIN_PROFILE_SIZE);
        return workload;
    }

    /** Sends open-loop load until {@code run} is stopped. */
    CompletableFuture<LoadReport> startInBackground(LoadRun run, double loadRatePerS) {
        CompletableFuture<LoadReport> report = new CompletableFuture<>();
        Thread.ofPlatform().name("chaos-load").daemon().start(() -> {
            try {
                report.complete(run.runOpenLoop(loadRatePerS, Duration.ofDays(1), seed));
            } catch (InterruptedException | RuntimeException failure) {
                report.completeExceptionally(failure);
            }
        });
        return report;
    }

    /** Requires that feeds are still confirmed, then stops the load and requires a final answer to every call. */
    LoadReport finishLoad() throws InterruptedException {
        BackgroundLoad running = Objects.requireNonNull(load);
        TrafficProfile profile = running.workload().getProfile();
        Thread.sleep(POST_FAULT_LOAD_DURATION);
        int confirmedCount = profile.countReservations();
        Polling.waitUntil("feeds are confirmed again", () -> profile.countReservations() > confirmedCount);
        running.run().requestStop();
        LoadReport report = running.report().join();
        addFigure("calls", report.sentCount());
        addFigure("confirmed", report.confirmedCount());
        addFigure("refusals", report.refusals());
        addFigure("p99_ms", Math.round(report.latency().p99Ms()));
        addFigure("slowest_ms", Math.round(report.latency().maxMs()));
        if (faultSeconds != null) {
            // The two figures above include the cold start and the restart of the failed nodes.
            addFigure(
                    "slowest_before_fault_ms",
                    findSlowestMs(report, Range.singleton(faultSeconds.lowerEndpoint() - 1)));
            addFigure("slowest_during_fault_ms", findSlowestMs(report, faultSeconds));
        }
        addFigure("http_503", report.retries().unavailable());
        addFigure("http_429", report.retries().overloaded());
        addFigure("resent", report.retries().resent());
        requireCondition(report.errors().isEmpty(), "calls failed: " + report.errors());
        return report;
    }

    private static long findSlowestMs(LoadReport report, Range<Integer> seconds) {
        return report.seconds().stream()
                .filter(second -> seconds.contains(second.second()))
                .mapToLong(second -> Math.round(second.latency().maxMs()))
                .max()
                .orElse(0);
    }

    /** Lets a fault last {@code duration}, and requires that the feeds sent meanwhile do not wait for its end. */
    void awaitServiceDuringFault(Duration duration) throws InterruptedException {
        MixedWorkload workload = Objects.requireNonNull(load).workload();
        int faultSecond = (int) (Polling.measureElapsedMs(load.startNanos()) / 1000);
        faultSeconds = Range.closed(faultSecond - 1, faultSecond + (int) duration.toSeconds() - 2);
        Thread.sleep(duration);
        Instant now = Instant.now();
        Polling.waitUntil("the feeds sent during the fault are answered", () -> !workload.hasOpenFeedSentBefore(now));
    }

    /** Waits until {@code count} more feeds are confirmed whose path includes {@code domain}. */
    void awaitConfirmations(String domain, int count) throws InterruptedException {
        TrafficProfile profile = Objects.requireNonNull(load).workload().getProfile();
        int expectedCount = profile.countReservations(domain) + count;
        Polling.waitUntil(
                count + " more feeds through domain " + domain + " are confirmed",
                () -> profile.countReservations(domain) >= expectedCount);
    }

    void requireCorrectDefaultStarts() {
        long errorS = Objects.requireNonNull(load).workload().getMaxStartErrorS();
        addFigure("start_error_s", errorS);
        requireCondition(errorS <= MAX_START_ERROR_S, "a default start followed the wrong clock");
    }

    /** As {@link #finishLoad}, for faults that may delay a request but must not refuse it. */
    void finishLoadWithoutRefusals() throws InterruptedException {
        Map<String, Long> refusals = finishLoad().refusals();
        requireCondition(
                refusals.keySet().stream().noneMatch(MixedWorkload.FAULT_REASONS::contains),
                "the fault caused refusals: " + refusals);
    }

    /** Ends the faults, requires that the holds they stalled are gone within 10 s, and waits for every node. */
    void healFaults() throws IOException, InterruptedException {
        faults.requireNoCrash();
        long reachableNanos = faults.restoreNodes();
        Set<String> reservationIds =
                listHolds(listDomains()).stream().map(Hold::reservationId).collect(Collectors.toSet());
        Polling.waitUntil(
                "the holds that existed when the fault ended are gone",
                () -> listHolds(listDomains()).stream()
                        .noneMatch(hold -> reservationIds.contains(hold.reservationId())));
        long releaseMs = Polling.measureElapsedMs(reachableNanos);
        addMaximum("holds_gone_ms", releaseMs);
        requireCondition(
                releaseMs <= HOLD_TIMEOUT.toMillis(),
                "holds remained " + releaseMs + " ms after every node was reachable");
        faults.awaitReady(cluster.listNodes());
    }

    /** Waits until no domain waits for a neighbour or recovers. Its nodes are ready before that. */
    void awaitServingDomains() throws InterruptedException {
        for (String domain : listDomains()) {
            Polling.waitUntil(
                    "domain " + domain + " serves", () -> readState(domain).equals(SERVING));
        }
    }

    /** Returns one text for each domain that does not serve. */
    List<String> describeUnavailableDomains() {
        return Parallel.mapAll(listDomains(), domain -> Map.entry(domain, readState(domain))).stream()
                .filter(entry -> !entry.getValue().equals(SERVING))
                .map(entry -> "domain " + entry.getKey() + " does not serve: " + entry.getValue())
                .toList();
    }

    /** Returns {@link #SERVING}, the whole recovery report, or the error of the call. */
    private String readState(String domain) {
        try {
            JsonNode report = getOperator(domain).call("GET", "/v1/domain/recovery", null);
            return report.path("state").asText().equals(SERVING) ? SERVING : report.toString();
        } catch (BrokerException failure) {
            return String.valueOf(failure.getMessage());
        }
    }

    List<Hold> listHolds(Collection<String> domains) {
        return Parallel.mapAll(
                        List.copyOf(domains), domain -> getOperator(domain).listHolds())
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    void addFigure(String name, Object value) {
        figures.put(name, value instanceof Double number ? (Object) (Math.round(number * 100) / 100.0) : value);
    }

    void addMaximum(String name, long value) {
        figures.merge(name, value, (previous, _) -> Math.max((Long) previous, value));
    }

    /** Fails the scenario with {@code problem} unless {@code condition} holds, but lets it continue. */
    void requireCondition(boolean condition, String problem) {
        if (!condition) {
            problems.add(problem);
        }
    }

    Map<String, Object> getFigures() {
        return figures;
    }

    List<String> getProblems() {
        return problems;
    }

    /** A domain is about to lose its data. No answer waits for the deposit of a transit domain's decision, so it may lose those in flight. */
    void recordDataLoss() {
        undepositedSinceS = Instant.now().getEpochSecond() - 1;
    }

    /** Ends the history and audits it. Requests that their client abandoned must be decided by then, too. */
    AuditReport auditHistory() throws InterruptedException {
        closeClients();
        faults.requireNoCrash();
        awaitServingDomains();
        long startNanos = System.nanoTime();
        AuditReport report;
        do {
            report = Audit.auditCluster(connection, List.of(historyFile));
        } while (report.violationCounts().isEmpty()
                && report.pendingCount() > 0
                && Polling.measureElapsedMs(startNanos) < HOLD_TIMEOUT.toMillis());
        addFigure("audited_answers", report.historyAnswerCount());
        requireCondition(
                report.lostDecisionCount() == 0 || report.firstLostDecisionS() >= undepositedSinceS,
                report.lostDecisionCount() + " refusals have lost their decision");
        requireCondition(report.violationCounts().isEmpty(), "the audit found violations: " + report.violationCounts());
        requireCondition(report.pendingCount() == 0, report.pendingCount() + " reservations are still pending");
        return report;
    }

    private void closeClients() {
        if (load != null) {
            load.run().cancel();
        }
        clients.forEach(LoadClient::close);
        clients.clear();
        history.close();
    }

    @Override
    public void close() {
        closeClients();
        operators.values().forEach(OperatorClient::close);
    }
}
