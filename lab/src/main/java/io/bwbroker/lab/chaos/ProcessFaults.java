package io.bwbroker.lab.chaos;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.session.RetryPolicy;
import io.bwbroker.client.Directory;
import io.bwbroker.client.DomainEndpoint;
import io.bwbroker.lab.load.Answer;
import io.bwbroker.lab.load.LoadCall;
import io.bwbroker.lab.load.LoadClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The scenarios that kill, pause or restart processes. */
final class ProcessFaults {
    /** Longer than an election, and than the setup deadline. */
    static final Duration FAULT_DURATION = Duration.ofSeconds(5);

    private static final int OUTAGE_S = 60;
    private static final int STALLED_HOLD_AGE_MS = 5_000;
    private static final int DEPOSED_LEADER_FEED_COUNT = 20;

    private ProcessFaults() {}

    /** Returns the three busiest domains that survive the loss of a node. */
    static List<String> selectBusiestDomains(ScenarioRun run, MixedWorkload workload) {
        return selectReplicated(run, workload.getProfile().listBusiestDomains(), 3);
    }

    private static String selectBusiestOrigin(ScenarioRun run, MixedWorkload workload) {
        return selectReplicated(run, workload.getProfile().listBusiestOrigins(), 1)
                .getFirst();
    }

    /** Adds the busiest origin, since an origin fails in other ways than a transit domain. */
    private static List<String> selectBusiestDomainsAndOrigin(ScenarioRun run, MixedWorkload workload) {
        return Stream.concat(
                        selectBusiestDomains(run, workload).stream(), Stream.of(selectBusiestOrigin(run, workload)))
                .distinct()
                .toList();
    }

    private static List<String> selectReplicated(ScenarioRun run, List<String> candidates, int count) {
        List<String> domains = candidates.stream()
                .filter(domain -> run.faults.listNodes(domain).size() >= 3)
                .limit(count)
                .toList();
        if (domains.isEmpty()) {
            throw ScenarioException.createSkip("needs a busy domain of at least 3 nodes");
        }
        return domains;
    }

    static void killLeaders(ScenarioRun run) throws IOException, InterruptedException {
        run.faults.killNodes(run.faults.awaitLeaders(selectBusiestDomains(run, run.startLoad())));
        run.awaitServiceDuringFault(FAULT_DURATION);
        run.healFaults();
        run.finishLoadWithoutRefusals();
    }

    static void pauseLeaders(ScenarioRun run) throws IOException, InterruptedException {
        run.faults.pauseNodes(run.faults.awaitLeaders(selectBusiestDomains(run, run.startLoad())));
        run.awaitServiceDuringFault(FAULT_DURATION);
        run.healFaults();
        run.finishLoadWithoutRefusals();
    }

    /** The first input of the waking leader is reads and retries of requests that its successor has decided. */
    static void wakeDeposedLeader(ScenarioRun run) throws IOException, InterruptedException {
        MixedWorkload workload = run.startLoad();
        String origin = selectBusiestOrigin(run, workload);
        Node leader = run.faults.awaitLeader(origin);
        Domain domain = run.cluster.getDomain(origin);
        LoadClient directClient = run.adoptClient(new LoadClient(
                Map.of(
                        new DomainEndpoint(origin, List.of(URI.create(leader.url())), Path.of(domain.caFile())),
                        Objects.requireNonNull(domain.customerTokens().get(run.connection.getCustomer()))),
                new RetryPolicy(false, true, 100, 60_000, 0, 0, 0, 0, 60_000),
                run.history));
        run.faults.pauseNodes(List.of(leader));
        int oldCount = workload.listDecidedFeeds(origin).size();
        Polling.waitUntil(
                "the new leader of " + origin + " decides requests",
                () -> workload.listDecidedFeeds(origin).size() >= oldCount + 2 * DEPOSED_LEADER_FEED_COUNT);
        List<CompletableFuture<Answer>> answers = new ArrayList<>();
        for (LoadCall feed : workload.listDecidedFeeds(origin).reversed().subList(0, DEPOSED_LEADER_FEED_COUNT)) {
            answers.add(directClient.sendCall(feed.withKind(LoadCall.Kind.GET)));
            answers.add(directClient.sendCall(feed));
        }
        run.healFaults();
        for (CompletableFuture<Answer> future : answers) {
            Answer answer = future.join();
            run.requireCondition(
                    answer.status() == 200 || answer.isConfirmed() || answer.isRefused(),
                    "the deposed leader answered " + answer.status() + " to " + answer.call());
        }
        run.addFigure("calls_to_deposed_leader", answers.size());
        run.finishLoadWithoutRefusals();
    }

    static void killAllNodes(ScenarioRun run) throws IOException, InterruptedException {
        run.startLoad();
        run.faults.killNodes(run.cluster.listNodes());
        long killNanos = System.nanoTime();
        run.healFaults();
        run.addFigure("restart_ms", Polling.measureElapsedMs(killNanos));
        run.finishLoad();
    }

    static void restartNodesInTurn(ScenarioRun run) throws IOException, InterruptedException {
        List<List<Node>> groups = selectBusiestDomainsAndOrigin(run, run.startLoad()).stream()
                .map(run.faults::listNodes)
                .toList();
        int maxSize = groups.stream().mapToInt(List::size).max().orElseThrow();
        for (int index = 0; index < maxSize; index++) {
            int skippedCount = index;
            List<Node> nodes = groups.stream()
                    .flatMap(group -> group.stream().skip(skippedCount).limit(1))
                    .toList();
            run.faults.terminateNodes(nodes);
            run.healFaults();
        }
        run.addFigure("restarts", groups.stream().mapToInt(List::size).sum());
        run.finishLoadWithoutRefusals();
    }

    static void provokeChargeDrift(ScenarioRun run) throws IOException, InterruptedException {
        run.faults.restartWithFlags(
                run.cluster.listNodes(),
                List.of("-Dbwbroker.test.signalLossPercent=2", "-Dbwbroker.test.signalDuplicatePercent=5"));
        run.awaitServingDomains();
        RetryPolicy policy =
                new RetryPolicy(true, true, 100, 300, 50, 500, 20, 5, ScenarioRun.RETRY_POLICY.deadlineMs());
        List<String> domains = selectBusiestDomainsAndOrigin(run, run.startLoad(policy, 1));
        for (int round = 0; round < 4; round++) {
            List<Node> leaders = run.faults.awaitLeaders(domains);
            if (round % 2 == 0) {
                run.faults.killNodes(leaders);
            } else {
                run.faults.pauseNodes(leaders);
            }
            Thread.sleep(Duration.ofMillis(1_500));
            run.healFaults();
        }
        run.finishLoad();
    }

    static void stopTransitDomain(ScenarioRun run) throws IOException, InterruptedException {
        MixedWorkload workload = run.startLoad();
        String transit = workload.getProfile().listBusiestDomains().stream()
                .filter(domain -> canRouteAround(run, domain))
                .findFirst()
                .orElseThrow(() -> ScenarioException.createSkip("needs a transit domain that routes can avoid"));
        List<String> others = new ArrayList<>(run.listDomains());
        others.remove(transit);
        run.faults.killNodes(run.faults.listNodes(transit));
        Thread.sleep(Duration.ofSeconds(OUTAGE_S / 4));
        long earlyHoldCount = countStalledHolds(run, others);
        long earlyRefusalCount = workload.getFaultRefusalCount();
        Thread.sleep(Duration.ofSeconds(OUTAGE_S - OUTAGE_S / 4));
        long lateHoldCount = countStalledHolds(run, others);
        long lateRefusalCount = workload.getFaultRefusalCount() - earlyRefusalCount;
        run.addFigure("stalled_holds_after_15_s", earlyHoldCount);
        run.addFigure("stalled_holds_after_60_s", lateHoldCount);
        run.requireCondition(lateHoldCount <= earlyHoldCount, "the number of stalled holds grew during the outage");
        run.requireCondition(lateRefusalCount == 0, lateRefusalCount + " new feeds were refused instead of rerouted");
        run.healFaults();
        run.addFigure("feeds_refused_by_outage", workload.getFaultRefusalCount());
        run.finishLoad();
    }

    private static long countStalledHolds(ScenarioRun run, List<String> domains) {
        return run.listHolds(domains).stream()
                .filter(hold -> hold.ageMs() > STALLED_HOLD_AGE_MS)
                .count();
    }

    /** Returns whether {@code domain} has no sites, and two-way links connect all other domains without it. */
    private static boolean canRouteAround(ScenarioRun run, String domain) {
        Directory directory = run.getOperator(domain).getDirectory();
        MutableGraph<String> graph = GraphBuilder.undirected().build();
        run.listDomains().forEach(graph::addNode);
        directory.links().stream().filter(link -> !link.oneWay()).forEach(link -> graph.putEdge(link.a(), link.b()));
        graph.removeNode(domain);
        return directory.sites().stream().noneMatch(site -> site.domain().equals(domain))
                && Graphs.reachableNodes(graph, graph.nodes().iterator().next()).equals(graph.nodes());
    }
}
