package io.bwbroker.lab.cluster;

import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.cli.support.nodes.LocalCluster;
import io.bwbroker.cli.support.nodes.TopologyFile;
import io.bwbroker.lab.load.CommandResult;
import io.bwbroker.lab.topology.Preset;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Real node processes on free ports, for integration tests. The directory, with the logs, is kept if the start fails
 * or the environment variable {@code BWBROKER_KEEP_CLUSTERS} is true.
 */
public final class TestCluster implements AutoCloseable {
    private static final Duration LEADER_TIMEOUT = Duration.ofMinutes(2);

    private final TemporaryCluster temporaryCluster;

    private TestCluster(Federation federation) throws IOException {
        temporaryCluster = new TemporaryCluster(federation);
        if (Boolean.parseBoolean(System.getenv("BWBROKER_KEEP_CLUSTERS"))) {
            temporaryCluster.keepFiles();
        }
    }

    /** Writes the cluster and starts nothing. */
    public static TestCluster create(Federation federation) throws IOException {
        return new TestCluster(federation);
    }

    public static TestCluster start(Preset preset) throws IOException, InterruptedException {
        return start(preset.generateFederation());
    }

    /** {@code topologyText} is the content of a topology file, in JSON or YAML. */
    public static TestCluster start(String topologyText) throws IOException, InterruptedException {
        return start(TopologyFile.parse("topology", topologyText));
    }

    public static TestCluster start(Federation federation) throws IOException, InterruptedException {
        TestCluster cluster = new TestCluster(federation);
        try {
            cluster.startAll();
        } catch (IOException | InterruptedException | RuntimeException failure) {
            cluster.temporaryCluster.keepFiles();
            cluster.close();
            throw failure;
        }
        return cluster;
    }

    public Path getDirectory() {
        return temporaryCluster.getDirectory();
    }

    public LocalCluster getCluster() {
        return temporaryCluster.getCluster();
    }

    public ClusterManifest getManifest() {
        return getCluster().getManifest();
    }

    /** Returns a source of clients, for the only customer and for the operators. */
    public Connection createConnection() {
        return new Connection(getDirectory(), null);
    }

    /** Runs {@code bwbroker ARGUMENTS --dir DIR} as a process. */
    public CommandResult runCommand(String... arguments) throws IOException, InterruptedException {
        List<String> allArguments = new ArrayList<>(List.of(arguments));
        allArguments.addAll(List.of("--dir", getDirectory().toString()));
        return CommandResult.runBwbroker(allArguments.toArray(String[]::new));
    }

    public Node awaitLeader(String domainId) throws InterruptedException {
        return getCluster().awaitLeader(domainId, LEADER_TIMEOUT);
    }

    /** Starts the nodes that are down, and waits until they are ready and every domain serves. */
    public void startAll() throws IOException, InterruptedException {
        getCluster().startAll();
    }

    public void killNode(Node node) throws InterruptedException {
        getCluster().killNodes(List.of(node));
    }

    public void pauseNode(Node node) throws IOException, InterruptedException {
        getCluster().pauseNodes(List.of(node));
    }

    public void resumeNode(Node node) throws IOException, InterruptedException {
        getCluster().resumeNodes(List.of(node));
    }

    /** Kills {@code node} if it runs and starts it again, without waiting until it is ready. */
    public void restartNode(Node node) throws IOException, InterruptedException {
        killNode(node);
        getCluster().startNode(node);
    }

    @Override
    public void close() {
        temporaryCluster.close();
    }
}
