package io.bwbroker.lab.chaos;

import com.google.common.collect.Lists;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.client.Json;
import io.bwbroker.client.OperatorClient.LinkLoad;
import io.bwbroker.lab.chaos.TrafficProfile.Route;
import io.bwbroker.lab.load.Answer;
import io.bwbroker.lab.load.FeedGenerator;
import io.bwbroker.lab.load.LoadCall;
import io.bwbroker.lab.load.LoadClient;
import io.bwbroker.lab.topology.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Fills the links of the busiest route to 96%, stalls setups by crashing and pausing whole domains on it, and then
 * books the route's remaining capacity to the last Mbps, which a single leaked hold would prevent.
 */
final class LeakedHolds {
    /** Feeds of 1 or 2 Mbps, so that the load does not use up the last 4% by itself. */
    private static final double BANDWIDTH_SCALE = 0.000_3;

    private static final double FILL_FRACTION = 0.96;
    private static final double TARGET_STALLED_PERCENT = 5;
    private static final int MIN_ROUND_COUNT = 4;
    private static final int MAX_ROUND_COUNT = 12;
    private static final int EXPECTED_DURATION_S = 60;
    private static final int MAX_OPEN_CALLS = 100;
    private static final Duration STALL_DURATION = Duration.ofSeconds(2);

    private final ScenarioRun run;
    private final MixedWorkload workload;
    private final Route route;
    private final LoadClient client;
    private final Map<String, String> ownersByLink = new HashMap<>();

    LeakedHolds(ScenarioRun run) throws InterruptedException {
        this.run = run;
        workload = run.startLoad(ScenarioRun.RETRY_POLICY, BANDWIDTH_SCALE);
        route = workload.getProfile().getBusiestRoute();
        client = run.openClient(ScenarioRun.RETRY_POLICY);
        run.getOperator(route.domains().getFirst()).getDirectory().links().stream()
                .filter(link -> route.links().contains(link.id()))
                .forEach(link -> ownersByLink.put(link.id(), link.owner()));
    }

    void runScenario() throws IOException, InterruptedException {
        List<LinkLoad> originalLinks = readLinks();
        bookRoute((long) (run.ratePerS * EXPECTED_DURATION_S / (1 - FILL_FRACTION)));
        for (LinkLoad link : readLinks()) {
            setCapacity(link, Math.min(link.capacityMbps(), (long) (link.peakTotalMbps() / FILL_FRACTION)));
        }
        run.addFigure("fill_percent", computeMinFillPercent());
        long stalledHoldCount = 0;
        for (int round = 0;
                round < MIN_ROUND_COUNT
                        || (round < MAX_ROUND_COUNT && workload.computeStalledPercent() < TARGET_STALLED_PERCENT);
                round++) {
            stalledHoldCount += stallSetups(round);
        }
        run.finishLoad();
        run.addFigure("stalled_percent", workload.computeStalledPercent());
        run.addFigure("stalled_holds", stalledHoldCount);
        run.requireCondition(
                workload.computeStalledPercent() >= TARGET_STALLED_PERCENT, "the faults stalled too few setups");

        long freeMbps = readLinks().stream()
                .mapToLong(link -> link.capacityMbps() - link.peakCommittedMbps())
                .min()
                .orElseThrow();
        long bookedMbps = bookRoute(freeMbps);
        run.addFigure("last_capacity_mbps", bookedMbps);
        run.requireCondition(
                bookedMbps == freeMbps, "only " + bookedMbps + " of the last " + freeMbps + " Mbps could be booked");
        originalLinks.forEach(link -> setCapacity(link, link.capacityMbps()));
    }

    /** Alternates between a downstream domain and the origin, and between pausing and killing. */
    private long stallSetups(int round) throws IOException, InterruptedException {
        String domain = route.domains().get(round % 2 == 0 ? route.domains().size() / 2 : 0);
        List<Node> nodes = run.faults.listNodes(domain);
        if (round % 4 < 2) {
            run.faults.pauseNodes(nodes);
        } else {
            run.faults.killNodes(nodes);
        }
        Thread.sleep(STALL_DURATION);
        List<String> others = new ArrayList<>(run.listDomains());
        others.remove(domain);
        long stalledHoldCount = run.listHolds(others).stream()
                .filter(hold -> hold.ageMs() > STALL_DURATION.toMillis() / 2)
                .count();
        run.healFaults();
        return stalledHoldCount;
    }

    /** Requests {@code totalMbps} on the route in feeds of the largest size, and returns the Mbps confirmed. */
    private long bookRoute(long totalMbps) {
        String requestIdPrefix = FeedGenerator.createRequestIdPrefix();
        List<LoadCall> calls = new ArrayList<>();
        for (long remainingMbps = totalMbps; remainingMbps > 0; remainingMbps -= Workload.MAX_MBPS) {
            String body = Json.write(Map.of(
                    "source", route.source(),
                    "destination", route.destination(),
                    "path", route.links(),
                    "mbps", Math.min(remainingMbps, Workload.MAX_MBPS),
                    "duration_s", Workload.MIN_DURATION_S));
            calls.add(LoadCall.createReservation(route.domains().getFirst(), requestIdPrefix + calls.size(), body));
        }
        return Lists.partition(calls, MAX_OPEN_CALLS).stream()
                .flatMap(batch -> client.sendCalls(batch).stream())
                .filter(Answer::isConfirmed)
                .mapToLong(answer -> answer.parseBody().path("mbps").asLong())
                .sum();
    }

    private List<LinkLoad> readLinks() {
        return ownersByLink.values().stream()
                .distinct()
                .flatMap(owner -> run.getOperator(owner).listLinks().stream())
                .filter(link -> ownersByLink.containsKey(link.id()))
                .toList();
    }

    private double computeMinFillPercent() {
        return readLinks().stream()
                .mapToDouble(link -> 100.0 * link.peakCommittedMbps() / link.capacityMbps())
                .min()
                .orElseThrow();
    }

    private void setCapacity(LinkLoad link, long capacityMbps) {
        run.getOperator(Objects.requireNonNull(ownersByLink.get(link.id())))
                .call("PATCH", "/v1/domain/links/" + link.id(), Map.of("capacity_mbps", capacityMbps));
    }
}
