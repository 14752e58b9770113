package io.bwbroker.lab.chaos;

import io.bwbroker.cli.support.ClusterManifest.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** The scenarios that drop packets between nodes. Clients still reach every node. */
final class NetworkFaults {
    /** Long enough for TCP's retransmission timer to back off to several seconds. */
    private static final Duration CUT_DURATION = Duration.ofSeconds(8);

    private static final int FLAP_COUNT = 8;

    private NetworkFaults() {}

    private record Border(List<Node> upstream, List<Node> downstream) {}

    static void isolateLeaders(ScenarioRun run) throws IOException, InterruptedException {
        List<Node> leaders = run.faults.awaitLeaders(ProcessFaults.selectBusiestDomains(run, run.startLoad()));
        List<Node> others = run.cluster.listNodes().stream()
                .filter(node -> !leaders.contains(node))
                .toList();
        run.faults.partitionNodes(leaders, others);
        run.awaitServiceDuringFault(ProcessFaults.FAULT_DURATION);
        for (Node leader : leaders) {
            run.requireCondition(
                    !run.faults.isLeader(leader), "isolated node " + leader.id() + " is still a ready leader");
        }
        run.healFaults();
        run.finishLoadWithoutRefusals();
    }

    static void cutNeighbours(ScenarioRun run) throws IOException, InterruptedException {
        Border border = selectBusiestBorder(run);
        run.faults.partitionNodes(border.upstream(), border.downstream());
        endCut(run);
        run.finishLoad();
    }

    static void cutEachDirection(ScenarioRun run) throws IOException, InterruptedException {
        Border border = selectBusiestBorder(run);
        run.faults.blockTraffic(border.downstream(), border.upstream());
        endCut(run);
        Thread.sleep(Duration.ofSeconds(2));
        run.faults.blockTraffic(border.upstream(), border.downstream());
        endCut(run);
        run.finishLoad();
    }

    static void flapNeighbours(ScenarioRun run) throws IOException, InterruptedException {
        Border border = selectBusiestBorder(run);
        SplittableRandom random = new SplittableRandom(run.seed);
        for (int flap = 0; flap < FLAP_COUNT; flap++) {
            run.faults.unblockTraffic();
            Thread.sleep(random.nextInt(100, 1_000));
            run.faults.partitionNodes(border.upstream(), border.downstream());
            Thread.sleep(random.nextInt(100, 1_500));
        }
        run.healFaults();
        run.finishLoad();
    }

    private static Border selectBusiestBorder(ScenarioRun run) throws InterruptedException {
        List<String> domains = run.startLoad().getProfile().getBusiestBorder();
        return new Border(run.faults.listNodes(domains.getFirst()), run.faults.listNodes(domains.getLast()));
    }

    private static void endCut(ScenarioRun run) throws IOException, InterruptedException {
        Thread.sleep(CUT_DURATION);
        run.addMaximum(
                "stalled_holds",
                run.listHolds(run.listDomains()).stream()
                        .filter(hold -> hold.ageMs() > CUT_DURATION.toMillis() / 2)
                        .count());
        run.healFaults();
    }
}
