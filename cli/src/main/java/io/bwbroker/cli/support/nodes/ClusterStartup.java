package io.bwbroker.cli.support.nodes;

import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.OperatorClient.NodeStatus;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.config.NodeConfigFile;
import io.bwbroker.raft.replica.ReplicaDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** One attempt to start the nodes that are down and to wait until the federation serves. */
final class ClusterStartup {
    /** How long a node that was just killed may still hold its ports. */
    private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(2);

    private static final long POLL_INTERVAL_MS = 200;
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(15);

    /** An unhealthy node never gets the leadership, which must not fail the start. */
    private static final Duration PREFERRED_LEADER_TIMEOUT = Duration.ofSeconds(20);

    private final LocalCluster cluster;
    private final List<Node> nodes;
    private final Map<String, StartedNode> startedNodes = new LinkedHashMap<>();
    private final Map<String, Boolean> servingByDomain = new HashMap<>();
    private final Map<String, Long> leaderDeadlinesNanos = new ConcurrentHashMap<>();
    private final Set<String> printedMessages = ConcurrentHashMap.newKeySet();

    /** @param nodes the nodes that must run on this machine */
    ClusterStartup(LocalCluster cluster, List<Node> nodes) {
        this.cluster = cluster;
        this.nodes = nodes;
    }

    /**
     * Returns the number of nodes that it started. If one of them fails to start, all of them are killed. After a
     * timeout they keep running, unless they are the whole federation: the cause may be a fault elsewhere.
     */
    int startNodes(LocalCluster.StartOptions options) throws IOException, InterruptedException {
        Optional<String> problem;
        try {
            if (options.checksMemory()) {
                int downNodeCount = listDownNodes().size();
                MachineResources.checkMemory(downNodeCount, nodes.size() - downNodeCount);
            }
            problem = pollUntilServing(options);
        } catch (IOException | InterruptedException | RuntimeException failure) {
            killStartedNodes();
            throw failure;
        }
        if (problem.isPresent()) {
            boolean isWholeFederation =
                    startedNodes.size() == cluster.listNodes().size();
            if (isWholeFederation) {
                killStartedNodes();
            }
            throw new CommandException(
                    "the federation does not serve after " + options.timeout().toSeconds() + " s: " + problem.get()
                            + (isWholeFederation ? "" : ". The nodes keep running"));
        }
        return startedNodes.size();
    }

    /** Returns the last problem if the timeout expires. */
    private Optional<String> pollUntilServing(LocalCluster.StartOptions options)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + options.timeout().toNanos();
        List<DomainProbe> pendingProbes = new ArrayList<>(cluster.listProbes());
        String problem = "";
        startDownNodes();
        long progressNanos = System.nanoTime();
        while (System.nanoTime() - deadlineNanos < 0) {
            List<DomainProbe> probes = List.copyOf(pendingProbes);
            List<Optional<String>> problems = Parallel.mapAll(probes, probe -> findProblem(probe, options));
            for (int index = probes.size() - 1; index >= 0; index--) {
                if (problems.get(index).isEmpty()) {
                    pendingProbes.remove(index);
                } else {
                    problem = problems.get(index).get();
                }
            }
            for (StartedNode node : startedNodes.values()) {
                node.checkRunning();
            }
            // A node that was killed just before this command may have looked alive in the previous round.
            if (startDownNodes()) {
                pendingProbes = new ArrayList<>(cluster.listProbes());
            } else if (pendingProbes.isEmpty()) {
                return Optional.empty();
            }
            if (System.nanoTime() - progressNanos > PROGRESS_INTERVAL.toNanos()) {
                progressNanos = System.nanoTime();
                printOnce("Still waiting: " + problem);
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
        return Optional.of(problem);
    }

    private Optional<String> findProblem(DomainProbe probe, LocalCluster.StartOptions options)
            throws InterruptedException {
        Set<String> startedNodeIds = startedNodes.keySet();
        if (options.awaitsFederation()) {
            Optional<String> problem = probe.findProblem(
                    startedNodeIds,
                    neighbourId -> expectsSession(probe.getDomain().id(), neighbourId));
            return problem.isPresent() ? problem : findLeaderProblem(probe, options);
        }
        return probe.getDomain().nodes().stream()
                .filter(node -> startedNodeIds.contains(node.id())
                        && probe.fetchStatus(node).isEmpty())
                .findFirst()
                .map(node -> "node " + node.id() + " does not answer");
    }

    /** A handover after this command would be an election that its caller has not provoked. */
    private Optional<String> findLeaderProblem(DomainProbe probe, LocalCluster.StartOptions options) {
        Optional<String> problem =
                probe.findDueLeader().map(node -> "the preferred node " + node.id() + " does not lead");
        long timeoutNanos =
                Math.min(PREFERRED_LEADER_TIMEOUT.toNanos(), options.timeout().toNanos() / 4);
        long deadlineNanos =
                leaderDeadlinesNanos.computeIfAbsent(probe.getDomain().id(), _ -> System.nanoTime() + timeoutNanos);
        if (problem.isPresent() && System.nanoTime() - deadlineNanos > 0) {
            printOnce("warning: " + problem.get());
            return Optional.empty();
        }
        return problem;
    }

    /** A neighbour that does not know the link opens no session, however long this command waits. */
    private boolean expectsSession(String domainId, String neighbourId) {
        if (!cluster.hasDomain(neighbourId)) {
            return false;
        }
        if (cluster.listProbes().stream()
                .noneMatch(probe -> probe.getDomain().id().equals(neighbourId) && probe.lacksNeighbour(domainId))) {
            return true;
        }
        printOnce("warning: domain " + neighbourId + " has not imported the link to " + domainId
                + ", so it carries nothing; give the output of `carrier descriptor --domain " + domainId
                + "` to `carrier import --domain " + neighbourId + "`");
        return false;
    }

    private void printOnce(String message) {
        if (printedMessages.add(message)) {
            System.err.println(message);
        }
    }

    private List<Node> listDownNodes() {
        List<Node> otherNodes = nodes.stream()
                .filter(node -> !startedNodes.containsKey(node.id()))
                .toList();
        Map<String, ProcessHandle> processes = cluster.findProcesses(otherNodes);
        return otherNodes.stream()
                .filter(node -> !processes.containsKey(node.id()))
                .toList();
    }

    /** Returns whether any node was down. */
    private boolean startDownNodes() throws IOException, InterruptedException {
        List<Node> downNodes = listDownNodes();
        List<NodeConfig> configs = downNodes.stream()
                .map(node -> NodeConfigFile.read(cluster.getConfigFile(node)))
                .toList();
        awaitFreePorts(configs);
        for (NodeConfig config : configs) {
            initializeExternalDataDirectory(config);
        }
        if (!downNodes.isEmpty()) {
            cluster.launchNodes(downNodes)
                    .forEach(started -> startedNodes.put(started.node().id(), started));
        }
        return !downNodes.isEmpty();
    }

    private static void awaitFreePorts(List<NodeConfig> configs) throws InterruptedException {
        List<NodeConfig.Member> listeners = configs.stream()
                .map(config -> new NodeConfig.Member(
                        config.node(),
                        config.getListenHost(),
                        config.getLocalMember().apiPort(),
                        config.getLocalMember().peerPort()))
                .toList();
        long deadlineNanos = System.nanoTime() + PORT_RELEASE_TIMEOUT.toNanos();
        while (true) {
            try {
                MachineResources.checkPorts(listeners);
                return;
            } catch (CommandException failure) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw failure;
                }
                Thread.sleep(POLL_INTERVAL_MS);
            }
        }
    }

    /** Only the very first start writes the initial state, so a directory that is missing later counts as a lost disk. */
    private void initializeExternalDataDirectory(NodeConfig config) throws IOException {
        Path marker = cluster.getDirectory().getDomain(config.domain()).getFirstStartMarker(config.node());
        if (Files.exists(marker)) {
            if (Files.exists(config.dataDir())) {
                throw new CommandException("the data directory " + config.dataDir() + " of the new node "
                        + config.node() + " already exists; delete it, or delete " + marker
                        + " if it does belong to this node");
            }
            // A machine that replaces a lost one has a marker too, and its node must resync.
            if (!hasServingMember(config.domain())) {
                ReplicaDirectory.initialize(config.dataDir());
            }
            Files.delete(marker);
        }
    }

    private boolean hasServingMember(String domainId) {
        return servingByDomain.computeIfAbsent(
                domainId,
                _ -> cluster.getDomain(domainId).nodes().stream()
                        .anyMatch(node -> cluster.fetchStatus(node)
                                .filter(NodeStatus::ready)
                                .isPresent()));
    }

    private void killStartedNodes() throws InterruptedException {
        NodeProcesses.killProcesses(startedNodes.values().stream()
                .flatMap(node -> node.process().stream())
                .toList());
    }
}
