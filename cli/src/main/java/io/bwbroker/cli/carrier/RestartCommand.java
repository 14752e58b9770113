package io.bwbroker.cli.carrier;

import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Poller;
import io.bwbroker.cli.support.nodes.LocalCluster;
import io.bwbroker.client.OperatorClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restart",
        description = "Restarts one node at a time, the leader last, while the domain keeps serving.")
final class RestartCommand implements Callable<Integer> {
    private static final int MIN_NODE_COUNT = 3;
    private static final long POLL_INTERVAL_MS = 100;

    @Mixin
    private Carrier carrier = new Carrier();

    @Option(
            names = "--with",
            paramLabel = "COMMAND",
            description =
                    "A shell command that restarts the node named by the variables NODE and HOST. Default: restarts the processes of `cluster up`.")
    private @Nullable String shellCommand;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long a node may take to become ready. Default: ${DEFAULT-VALUE}.")
    private int timeoutS = 120;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (timeoutS < 1) {
            throw new CommandException("--timeout must be at least 1, but is " + timeoutS);
        }
        try (LocalCluster cluster = carrier.openCluster()) {
            Domain domain = cluster.getDomain(carrier.readDomain().id());
            checkPreconditions(cluster, domain.nodes());
            List<Node> remainingNodes = new ArrayList<>(domain.nodes());
            while (!remainingNodes.isEmpty()) {
                Node leader = cluster.awaitLeader(domain.id(), Duration.ofSeconds(timeoutS));
                Node node = remainingNodes.stream()
                        .filter(candidate -> !candidate.equals(leader))
                        .findFirst()
                        .orElse(leader);
                restartNode(cluster, node);
                awaitReadyNodes(cluster, domain.nodes());
                remainingNodes.remove(node);
                System.out.println(
                        "Restarted " + node.id() + (node.equals(leader) ? ", which handed over leadership." : "."));
            }
        }
        return 0;
    }

    private void checkPreconditions(LocalCluster cluster, List<Node> nodes) {
        if (nodes.size() < MIN_NODE_COUNT) {
            throw new CommandException("a domain with fewer than " + MIN_NODE_COUNT
                    + " nodes cannot serve while one restarts; use `cluster down` and `cluster up`");
        }
        List<String> unreadyNodeIds = findUnreadyNodeIds(cluster, nodes);
        if (!unreadyNodeIds.isEmpty()) {
            throw new CommandException("nothing was restarted, because these nodes are not ready: " + unreadyNodeIds);
        }
        if (shellCommand == null && cluster.findProcesses(nodes).size() < nodes.size()) {
            throw new CommandException(
                    "not all nodes run from this directory on this machine; name a restart command with --with");
        }
    }

    private void restartNode(LocalCluster cluster, Node node) throws IOException, InterruptedException {
        if (shellCommand == null) {
            cluster.stopNodes(List.of(node));
            cluster.startNode(node);
            return;
        }
        ProcessBuilder builder = new ProcessBuilder("sh", "-c", shellCommand).inheritIO();
        builder.environment().putAll(Map.of("NODE", node.id(), "HOST", node.host()));
        int exitCode = builder.start().waitFor();
        if (exitCode != 0) {
            throw new CommandException("the --with command for " + node.id() + " exited with code " + exitCode);
        }
    }

    private void awaitReadyNodes(LocalCluster cluster, List<Node> nodes) throws InterruptedException {
        List<String> nodeIds = new Poller(Duration.ofSeconds(timeoutS), POLL_INTERVAL_MS)
                .pollValue(() -> findUnreadyNodeIds(cluster, nodes), List::isEmpty);
        if (!nodeIds.isEmpty()) {
            throw new CommandException("the restart was stopped, because these nodes are not ready after " + timeoutS
                    + " s: " + nodeIds + "; see their logs");
        }
    }

    private static List<String> findUnreadyNodeIds(LocalCluster cluster, List<Node> nodes) {
        return nodes.stream()
                .filter(node -> !cluster.fetchStatus(node)
                        .map(OperatorClient.NodeStatus::ready)
                        .orElse(false))
                .map(Node::id)
                .toList();
    }
}
