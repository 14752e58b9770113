package io.bwbroker.lab.chaos;

import io.bwbroker.cli.support.ClusterManifest.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * The scenarios that damage the disk or the clock of one node in the busiest origin of three nodes. Each
 * then makes the faulty node the leader, so that the rest of the load and the audit read the faulty node's state.
 */
final class ReplicaFaults {
    private static final int WRITE_COUNT = 50;
    private static final int MAX_PROMOTION_ATTEMPTS = 3;
    /** Longer than the interval at which members persist each other's progress. */
    private static final Duration OBSERVER_DELAY = Duration.ofSeconds(2);

    private final ScenarioRun run;
    private final FaultInjector faults;
    private final MixedWorkload workload;
    private final String domain;
    private final Node faultyNode;
    private final DataDirectory disk;

    /** Starts the load. The faulty node is the leader at that time. */
    ReplicaFaults(ScenarioRun run) throws InterruptedException {
        this.run = run;
        faults = run.faults;
        workload = run.startLoad();
        domain = workload.getProfile().listBusiestOrigins().stream()
                .filter(origin -> run.faults.listNodes(origin).size() == 3)
                .findFirst()
                .orElseThrow(() -> ScenarioException.createSkip("needs an origin domain of exactly 3 nodes"));
        faultyNode = faults.awaitLeader(domain);
        disk = new DataDirectory(faultyNode);
    }

    void simulateTornWrite() throws IOException, InterruptedException {
        faults.killNodes(List.of(faultyNode));
        disk.simulateTornWrite();
        recoverFaultyNode();
    }

    /** A node may stop on damage. Its operator then wipes it. */
    void corruptRecord() throws IOException, InterruptedException {
        faults.killNodes(List.of(faultyNode));
        disk.corruptLogRecord();
        faults.startNodes(List.of(faultyNode));
        Polling.waitUntil(
                "node " + faultyNode.id() + " recovers or stops",
                () -> faults.isReady(faultyNode) || !faults.isRunning(faultyNode));
        boolean hasStopped = !faults.isRunning(faultyNode);
        run.addFigure("faulty_node", hasStopped ? "stopped" : "recovered");
        if (hasStopped) {
            faults.killNodes(List.of(faultyNode));
            disk.deleteContents();
        }
        recoverFaultyNode();
    }

    void wipeDisk() throws IOException, InterruptedException {
        faults.killNodes(List.of(faultyNode));
        disk.deleteContents();
        recoverFaultyNode();
    }

    void rollBackDisk() throws IOException, InterruptedException {
        saveOldDisk();
        faults.killNodes(List.of(faultyNode));
        disk.restoreCopy();
        recoverFaultyNode();
    }

    void fillDisk() throws IOException, InterruptedException {
        DataDirectory volume = faults.moveToSmallVolume(faultyNode);
        promoteFaultyNode();
        volume.fillVolume();
        long fullNanos = System.nanoTime();
        Polling.waitUntil(
                "node " + faultyNode.id() + " stops leading on its full disk", () -> !faults.isLeader(faultyNode));
        run.addFigure("led_on_full_disk_ms", Polling.measureElapsedMs(fullNanos));
        awaitWrites();
        run.addFigure("faulty_node", faults.isRunning(faultyNode) ? "running" : "stopped");
        faults.removeVolumes();
        recoverFaultyNode();
    }

    /**
     * Only the faulty node and a observer hold the latest confirmations. The faulty node loses them and the observer is killed,
     * so the faulty node and the stale third node are a majority that must not elect a leader.
     */
    void loseOneOfTwoCopies(boolean rollsBack) throws IOException, InterruptedException {
        if (rollsBack) {
            saveOldDisk();
        }
        List<Node> others = listOtherNodes();
        Node observer = others.getFirst();
        Node staleNode = others.getLast();
        faults.killNodes(List.of(staleNode));
        awaitWrites();
        faults.killNodes(List.of(faultyNode, observer));
        if (rollsBack) {
            disk.restoreCopy();
        } else {
            disk.deleteContents();
        }
        requireNoElection(staleNode);
        recoverFaultyNode();
    }

    /**
     * The stale node is down before the faulty node's disk is copied, so it cannot tell that the copy is old. The only
     * node with the later confirmations is paused when the faulty node returns with that copy.
     */
    void rollBackWithoutObserver() throws IOException, InterruptedException {
        List<Node> others = listOtherNodes();
        Node currentNode = others.getFirst();
        Node staleNode = others.getLast();
        faults.killNodes(List.of(staleNode, faultyNode));
        disk.saveCopy();
        faults.startNodes(List.of(faultyNode));
        run.awaitConfirmations(domain, WRITE_COUNT);
        faults.pauseNodes(List.of(currentNode));
        faults.killNodes(List.of(faultyNode));
        disk.restoreCopy();
        requireNoElection(staleNode);
        recoverFaultyNode();
    }

    /** Starts the faulty node and {@code staleNode}, which are a majority without the latest confirmations. */
    private void requireNoElection(Node staleNode) throws IOException, InterruptedException {
        faults.startNodes(List.of(faultyNode, staleNode));
        for (Node node : List.of(faultyNode, staleNode)) {
            Polling.waitUntil(
                    "node " + node.id() + " answers",
                    () -> run.cluster.fetchStatus(node).isPresent());
        }
        run.requireCondition(
                !Polling.tryWaitUntil(
                        ProcessFaults.FAULT_DURATION, () -> faults.isLeader(faultyNode) || faults.isLeader(staleNode)),
                "nodes " + faultyNode.id() + " and " + staleNode.id() + " elected a leader without the confirmed data");
    }

    void shiftClock(Duration offset) throws IOException, InterruptedException {
        faults.restartWithFlags(List.of(faultyNode), List.of("-Dbwbroker.test.clockOffsetMs=" + offset.toMillis()));
        promoteFaultyNode();
        run.finishLoad();
        run.requireCorrectDefaultStarts();
    }

    /** Copies the faulty node's disk, and lets the faulty node advance beyond the copy in view of both other nodes. */
    private void saveOldDisk() throws IOException, InterruptedException {
        faults.killNodes(List.of(faultyNode));
        disk.saveCopy();
        run.healFaults();
        awaitWrites();
        Thread.sleep(OBSERVER_DELAY);
    }

    private void recoverFaultyNode() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        run.healFaults();
        run.addFigure("recovery_ms", Polling.measureElapsedMs(startNanos));
        promoteFaultyNode();
        run.finishLoad();
    }

    /** Lets the third node fall behind and then kills the leader, so that only the faulty node can win the election. */
    private void promoteFaultyNode() throws IOException, InterruptedException {
        for (int attempt = 0; !faults.awaitLeader(domain).equals(faultyNode); attempt++) {
            if (attempt == MAX_PROMOTION_ATTEMPTS) {
                throw ScenarioException.createFailure("node " + faultyNode.id() + " does not become the leader");
            }
            List<Node> others = listOtherNodes();
            if (faults.isLeader(others.getFirst())) {
                others = others.reversed();
            }
            faults.killNodes(List.of(others.getFirst()));
            awaitWrites();
            faults.killNodes(List.of(others.getLast()));
            faults.startNodes(List.of(others.getFirst()));
            faults.awaitLeader(domain);
            run.healFaults();
        }
    }

    private List<Node> listOtherNodes() {
        return faults.listNodes(domain).stream()
                .filter(node -> !node.equals(faultyNode))
                .toList();
    }

    private void awaitWrites() throws InterruptedException {
        int initialCount = workload.listDecidedFeeds(domain).size();
        Polling.waitUntil(
                "domain " + domain + " decides " + WRITE_COUNT + " more requests",
                () -> workload.listDecidedFeeds(domain).size() >= initialCount + WRITE_COUNT);
    }
}
