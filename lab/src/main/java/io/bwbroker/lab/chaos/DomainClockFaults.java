package io.bwbroker.lab.chaos;

import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.OperatorClient.LinkLoad;
import io.bwbroker.client.RejectedException;
import io.bwbroker.lab.load.Answer;
import io.bwbroker.lab.load.FeedGenerator;
import io.bwbroker.lab.load.LoadCall;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The scenarios in which all clocks of one domain are wrong for a while, as after a fault of its NTP server. */
final class DomainClockFaults {
    private static final Duration PRUNING_INTERVAL = Duration.ofSeconds(1);
    private static final int CONFIRMATION_COUNT = 50;

    private DomainClockFaults() {}

    static void advanceTransitClocks(ScenarioRun run) throws IOException, InterruptedException {
        String domain = run.startLoad().getProfile().getBusiestTransitDomain();
        OperatorClient operator = run.getOperator(domain);
        LinkLoad link = operator.listLinks().stream()
                .max(Comparator.comparingLong(LinkLoad::peakCommittedMbps))
                .filter(busiest -> busiest.peakCommittedMbps() > 0)
                .orElseThrow(() -> ScenarioException.createSkip("needs a transit domain that owns a loaded link"));

        shiftClocks(run, domain, Duration.ofDays(6));
        Thread.sleep(ProcessFaults.FAULT_DURATION);
        run.requireCondition(
                !tryLowerCapacity(operator, link),
                "domain " + domain + " accepted capacity_mbps=1 under the load of " + link);

        shiftClocks(run, domain, Duration.ZERO);
        run.requireCondition(
                operator.listLinks().stream()
                        .anyMatch(later -> later.id().equals(link.id()) && later.peakCommittedMbps() > 0),
                "domain " + domain + " no longer reports the load of " + link);
        run.awaitConfirmations(domain, CONFIRMATION_COUNT);
        run.finishLoad();
    }

    static void delayOriginClocks(ScenarioRun run) throws IOException, InterruptedException {
        MixedWorkload workload = run.startLoad();
        String origin = workload.getProfile().getBusiestOrigin();
        String body = workload.listDecidedFeeds(origin).getFirst().body();

        shiftClocks(run, origin, Duration.ofHours(-6));
        Thread.sleep(ProcessFaults.FAULT_DURATION);
        Answer answer = run.openClient(ScenarioRun.RETRY_POLICY)
                .sendCall(LoadCall.createReservation(origin, FeedGenerator.createRequestIdPrefix() + "skewed", body))
                .join();
        run.requireCondition(
                answer.isRefused()
                        && answer.parseBody().at("/refusal/rule").asText().equals("clock_skew"),
                "expected a refusal by the rule clock_skew, but got " + answer.status() + " " + answer.parseBody());

        shiftClocks(run, origin, Duration.ZERO);
        run.awaitConfirmations(origin, CONFIRMATION_COUNT);
        run.finishLoad();
        run.requireCorrectDefaultStarts();
    }

    /** Restarts the domain, whose leader then prunes its calendars several times within a fault's duration. */
    private static void shiftClocks(ScenarioRun run, String domain, Duration offset)
            throws IOException, InterruptedException {
        run.faults.restartWithFlags(
                run.faults.listNodes(domain),
                List.of(
                        "-Dbwbroker.test.clockOffsetMs=" + offset.toMillis(),
                        "-Dbwbroker.horizonIntervalMs=" + PRUNING_INTERVAL.toMillis()));
        run.healFaults();
    }

    /** Returns whether the owner accepted a capacity of 1 Mbps, which it then undoes. */
    private static boolean tryLowerCapacity(OperatorClient owner, LinkLoad link) {
        String path = "/v1/domain/links/" + link.id();
        try {
            owner.call("PATCH", path, Map.of("capacity_mbps", 1));
        } catch (RejectedException rejection) {
            if (rejection.getStatusCode() != 409) {
                throw rejection;
            }
            return false;
        }
        owner.call("PATCH", path, Map.of("capacity_mbps", link.capacityMbps()));
        return true;
    }
}
