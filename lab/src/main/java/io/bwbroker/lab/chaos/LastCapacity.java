package io.bwbroker.lab.chaos;

import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.client.Json;
import io.bwbroker.lab.cluster.FederationWarmUp;
import io.bwbroker.lab.load.Answer;
import io.bwbroker.lab.load.FeedGenerator;
import io.bwbroker.lab.load.LoadCall;
import io.bwbroker.lab.load.LoadClient;
import io.bwbroker.lab.topology.TopologyGenerator;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.Terms;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Races 400 requests on pinned paths, in both directions around a ring of six domains, for the 20 Gbps of its links.
 * Each round books a time window of its own.
 */
final class LastCapacity {
    private static final int RING_SIZE = 6;
    private static final long LINK_CAPACITY_MBPS = 20_000;
    private static final long SITE_CAPACITY_MBPS = 10_000_000;
    private static final int REQUEST_COUNT = 400;
    private static final int WARM_UP_ROUND_COUNT = 5;
    private static final int MEASURED_ROUND_COUNT = 20;
    private static final Duration WINDOW_LENGTH = Duration.ofHours(2);

    private final ScenarioRun run;
    private final SplittableRandom random;
    private final Map<String, Long> refusals = new TreeMap<>();
    private long falseRefusalCount;
    private long soldMbps;

    private record Request(LoadCall call, List<String> path, long mbps) {}

    LastCapacity(ScenarioRun run) {
        this.run = run;
        random = new SplittableRandom(run.seed);
    }

    static Federation createRing() {
        Terms terms = Terms.newBuilder()
                .setPricing(Pricing.newBuilder().setSetupFeeMicros(1_000_000).setMicrosPerGbpsHour(700_000))
                .build();
        List<Federation.Domain> domains = new ArrayList<>();
        List<Federation.Link> links = new ArrayList<>();
        List<Federation.Site> sites = new ArrayList<>();
        for (int index = 0; index < RING_SIZE; index++) {
            String domain = formatId("d", index);
            domains.add(new Federation.Domain(domain, 3, terms));
            links.add(new Federation.Link(
                    formatId("l", index), domain, formatId("d", index + 1), domain, LINK_CAPACITY_MBPS, false));
            sites.add(new Federation.Site(formatId("site-", index), domain, SITE_CAPACITY_MBPS));
        }
        return new Federation(Federation.DEFAULT_CURRENCY, List.of(TopologyGenerator.CUSTOMER), domains, links, sites);
    }

    private static String formatId(String prefix, int ringIndex) {
        return prefix + Math.floorMod(ringIndex, RING_SIZE);
    }

    void runScenario(int hopDelayMs) throws IOException, InterruptedException {
        if (hopDelayMs > 0) {
            run.faults.restartWithFlags(
                    run.cluster.listNodes(), List.of("-Dbwbroker.test.signalDelayMs=" + hopDelayMs));
            FederationWarmUp.warmUp(run.cluster, run.cluster.startAll());
        }
        LoadClient client = run.openClient(ScenarioRun.RETRY_POLICY);
        Instant firstStart = Instant.now().plus(Duration.ofDays(1)).truncatedTo(ChronoUnit.HOURS);
        int roundCount = WARM_UP_ROUND_COUNT + MEASURED_ROUND_COUNT;
        List<Long> durationsMs = new ArrayList<>();
        for (int round = 0; round < roundCount; round++) {
            durationsMs.add(runRound(client, firstStart.plus(WINDOW_LENGTH.multipliedBy(round))));
        }
        List<Long> measuredMs =
                durationsMs.stream().skip(WARM_UP_ROUND_COUNT).sorted().toList();
        run.addFigure("rounds", roundCount);
        run.addFigure("first_round_ms", durationsMs.getFirst());
        run.addFigure("median_round_ms", measuredMs.get(measuredMs.size() / 2));
        run.addFigure("slowest_round_ms", measuredMs.getLast());
        run.addFigure("sold_percent", 100.0 * soldMbps / (LINK_CAPACITY_MBPS * RING_SIZE * roundCount));
        run.addFigure("refusals", refusals);
        run.addFigure("false_refusals", falseRefusalCount);
        run.addFigure("http_429", client.getRetryCounts().overloaded());
        run.requireCondition(falseRefusalCount == 0, falseRefusalCount + " refused requests would have fitted");
        run.healFaults();
    }

    /** Returns the time until the last answer. */
    private long runRound(LoadClient client, Instant start) {
        List<Request> requests =
                Stream.generate(() -> createRequest(start)).limit(REQUEST_COUNT).toList();
        List<LoadCall> calls = requests.stream().map(Request::call).toList();
        long startNanos = System.nanoTime();
        List<Answer> answers = client.sendCalls(calls);
        long durationMs = Polling.measureElapsedMs(startNanos);

        Map<String, Long> loadsMbps = new HashMap<>();
        List<Request> refusedRequests = new ArrayList<>();
        for (int index = 0; index < REQUEST_COUNT; index++) {
            Request request = requests.get(index);
            Answer answer = answers.get(index);
            if (answer.isConfirmed()) {
                request.path().forEach(link -> loadsMbps.merge(link, request.mbps(), Long::sum));
                soldMbps += request.mbps() * request.path().size();
            } else if (answer.isRefused()) {
                refusedRequests.add(request);
                refusals.merge(answer.getRefusalReason(), 1L, Long::sum);
            } else {
                throw ScenarioException.createFailure("status " + answer.status() + " for " + request.call());
            }
        }
        falseRefusalCount += refusedRequests.stream()
                .filter(request -> request.path().stream()
                        .allMatch(link -> loadsMbps.getOrDefault(link, 0L) + request.mbps() <= LINK_CAPACITY_MBPS))
                .count();
        return durationMs;
    }

    private Request createRequest(Instant start) {
        int origin = random.nextInt(RING_SIZE);
        int linkCount = random.nextInt(2, RING_SIZE - 1);
        boolean ascending = random.nextBoolean();
        List<String> path = IntStream.range(0, linkCount)
                .mapToObj(step -> formatId("l", ascending ? origin + step : origin - step - 1))
                .toList();
        long mbps = 500L * random.nextInt(4, 17);
        String body = Json.write(Map.of(
                "source",
                formatId("site-", origin),
                "destination",
                formatId("site-", ascending ? origin + linkCount : origin - linkCount),
                "path",
                path,
                "mbps",
                mbps,
                "start",
                start,
                "duration_s",
                WINDOW_LENGTH.toSeconds()));
        String requestId = FeedGenerator.createRequestIdPrefix() + "race";
        return new Request(LoadCall.createReservation(formatId("d", origin), requestId, body), path, mbps);
    }
}
