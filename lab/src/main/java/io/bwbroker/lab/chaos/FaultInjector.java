package io.bwbroker.lab.chaos;

import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.nodes.Installation;
import io.bwbroker.cli.support.nodes.LocalCluster;
import io.bwbroker.cli.support.nodes.NodeJvm;
import io.bwbroker.cli.support.nodes.Parallel;
import io.bwbroker.client.OperatorClient.NodeStatus;
import io.bwbroker.node.config.NodeConfig.Member;
import io.bwbroker.node.config.NodeConfigFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Injects faults into a local cluster and remembers them, so that it can undo them and notice any other crash. */
final class FaultInjector {
    private final LocalCluster cluster;
    private final Firewall firewall = new Firewall();
    private final Set<Node> downNodes = new HashSet<>();
    private final Set<Node> pausedNodes = new HashSet<>();
    private final Map<Node, List<String>> extraFlags = new HashMap<>();
    private final Map<Node, DataDirectory> volumes = new HashMap<>();
    private boolean usesNodeCommandFlags;

    FaultInjector(LocalCluster cluster) {
        this.cluster = cluster;
    }

    List<Node> listNodes(String domain) {
        return cluster.getDomain(domain).nodes();
    }

    Node awaitLeader(String domain) throws InterruptedException {
        return cluster.awaitLeader(domain, Polling.TIMEOUT);
    }

    List<Node> awaitLeaders(List<String> domains) {
        return Parallel.mapAll(domains, this::awaitLeader);
    }

    boolean isRunning(Node node) {
        return !cluster.findProcesses(List.of(node)).isEmpty();
    }

    boolean isReady(Node node) {
        return cluster.fetchStatus(node).map(NodeStatus::ready).orElse(false);
    }

    boolean isLeader(Node node) {
        return cluster.fetchStatus(node)
                .filter(status -> status.ready() && status.role().equals("leader"))
                .isPresent();
    }

    void awaitReady(List<Node> nodes) throws InterruptedException {
        for (Node node : nodes) {
            Polling.waitUntil("node " + node.id() + " is ready; see " + node.logFile(), () -> isReady(node));
        }
    }

    /** Fails the scenario if a node has exited that no fault accounts for. */
    synchronized void requireNoCrash() {
        Set<String> runningIds = cluster.findProcesses(cluster.listNodes()).keySet();
        for (Node node : cluster.listNodes()) {
            if (!runningIds.contains(node.id()) && !downNodes.contains(node) && !volumes.containsKey(node)) {
                throw ScenarioException.createFailure("node " + node.id() + " exited by itself; see " + node.logFile());
            }
        }
    }

    synchronized void killNodes(List<Node> nodes) throws InterruptedException {
        downNodes.addAll(nodes);
        cluster.killNodes(nodes);
    }

    /** Sends SIGTERM and waits until the nodes have exited. */
    synchronized void terminateNodes(List<Node> nodes) throws InterruptedException {
        downNodes.addAll(nodes);
        cluster.findProcesses(nodes).values().forEach(ProcessHandle::destroy);
        Polling.waitUntil(
                "the nodes exit on SIGTERM", () -> cluster.findProcesses(nodes).isEmpty());
        // An exiting process leaves the process table before it has released its ports.
        cluster.killNodes(nodes);
    }

    synchronized void pauseNodes(List<Node> nodes) throws IOException, InterruptedException {
        pausedNodes.addAll(nodes);
        cluster.pauseNodes(nodes);
    }

    /** Starts nodes that are down, and does not wait for them. */
    synchronized void startNodes(List<Node> nodes) throws IOException {
        for (Node node : nodes) {
            List<String> command = new ArrayList<>(
                    extraFlags.containsKey(node) ? NodeJvm.addFaultInjection(node.command()) : node.command());
            if (usesNodeCommandFlags) {
                replaceJvmFlags(command);
            }
            command.addAll(1, extraFlags.getOrDefault(node, List.of()));
            List<String> imageCommand = command.equals(node.command()) ? node.imageCommand() : null;
            cluster.startNode(new Node(
                    node.id(),
                    node.host(),
                    node.url(),
                    node.dataDir(),
                    node.pidFile(),
                    node.logFile(),
                    command,
                    imageCommand));
            downNodes.remove(node);
        }
    }

    /** Restarts every node with the JVM flags of {@code bwbroker node}, which it keeps until {@link #undoFaults}. */
    synchronized void restartWithNodeCommandFlags() throws IOException, InterruptedException {
        usesNodeCommandFlags = true;
        killNodes(cluster.listNodes());
        startNodes(cluster.listNodes());
        awaitReady(cluster.listNodes());
    }

    private static void replaceJvmFlags(List<String> command) {
        List<String> flags = command.subList(1, command.indexOf("-cp"));
        List<String> userFlags = NodeJvm.listUserFlags();
        flags.removeIf(flag -> !flag.startsWith("-Djava.library.path=") && !userFlags.contains(flag));
        flags.addFirst("@" + Installation.locateCurrent().getNodeJar().resolveSibling("node.options"));
    }

    /** Restarts {@code nodes} with JVM flags that they keep until {@link #undoFaults}. */
    synchronized void restartWithFlags(List<Node> nodes, List<String> flags) throws IOException, InterruptedException {
        killNodes(nodes);
        nodes.forEach(node -> extraFlags.put(node, flags));
        startNodes(nodes);
        awaitReady(nodes);
    }

    void blockTraffic(List<Node> senders, List<Node> receivers) throws IOException {
        firewall.blockTraffic(readMembers(senders), readMembers(receivers));
    }

    void partitionNodes(List<Node> firstSide, List<Node> secondSide) throws IOException {
        blockTraffic(firstSide, secondSide);
        blockTraffic(secondSide, firstSide);
    }

    void unblockTraffic() throws IOException {
        firewall.removeRules();
    }

    private List<Member> readMembers(List<Node> nodes) {
        return nodes.stream()
                .map(node -> NodeConfigFile.read(cluster.getConfigFile(node)).getLocalMember())
                .toList();
    }

    /** Restarts {@code node} on a small volume. It may then exit by itself. */
    synchronized DataDirectory moveToSmallVolume(Node node) throws IOException, InterruptedException {
        DataDirectory directory = new DataDirectory(node);
        killNodes(List.of(node));
        volumes.put(node, directory);
        directory.mountVolume();
        startNodes(List.of(node));
        awaitReady(List.of(node));
        return directory;
    }

    /** Kills the nodes that are on a small volume, and moves their data back. */
    synchronized void removeVolumes() throws IOException, InterruptedException {
        for (var volume : volumes.entrySet()) {
            killNodes(List.of(volume.getKey()));
            volume.getValue().unmountVolume();
        }
        volumes.clear();
    }

    /**
     * Ends partitions and pauses, starts the nodes that are down, and returns once all of those answer.
     *
     * @return the {@link System#nanoTime()} from which every node was reachable
     */
    synchronized long restoreNodes() throws IOException, InterruptedException {
        List<Node> restartedNodes = List.copyOf(downNodes);
        reconnectNodes();
        startNodes(restartedNodes);
        for (Node node : restartedNodes) {
            Polling.waitUntil(
                    "node " + node.id() + " answers; see " + node.logFile(),
                    () -> cluster.fetchStatus(node).isPresent());
        }
        return System.nanoTime();
    }

    private void reconnectNodes() throws IOException, InterruptedException {
        firewall.removeRules();
        cluster.resumeNodes(List.copyOf(pausedNodes));
        pausedNodes.clear();
    }

    /** Leaves no rule, mount, pause or extra flag behind. Nodes that had extra flags are then down. */
    synchronized void undoFaults() throws IOException, InterruptedException {
        reconnectNodes();
        removeVolumes();
        killNodes(usesNodeCommandFlags ? cluster.listNodes() : List.copyOf(extraFlags.keySet()));
        usesNodeCommandFlags = false;
        extraFlags.clear();
    }
}
