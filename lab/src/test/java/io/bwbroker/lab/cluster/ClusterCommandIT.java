package io.bwbroker.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.cli.support.nodes.LocalCluster;
import io.bwbroker.cli.support.nodes.MachineResources;
import io.bwbroker.cli.support.nodes.NodeJvm;
import io.bwbroker.cli.support.nodes.TopologyFile;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.lab.load.CommandResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class ClusterCommandIT {
    private static final String TOPOLOGY = """
            customers: [{id: jelvane}]
            domains:
              - {id: d01, nodes: 3, pricing: {setup_fee_micros: 1, micros_per_gbps_hour: 1}}
              - {id: d02, nodes: 1, pricing: {setup_fee_micros: 1, micros_per_gbps_hour: 1}}
            links: [{id: l1, a: d01, b: d02, owner: d01, capacity_mbps: 10000}]
            sites: [{id: a, domain: d01, capacity_mbps: 10000}, {id: b, domain: d02, capacity_mbps: 10000}]
            """;

    @TempDir
    Path root;

    private Path directory;
    private Path topologyFile;
    private int basePort;

    @BeforeEach
    void writeTopology() throws IOException {
        directory = root.resolve("a cluster");
        topologyFile = Files.writeString(root.resolve("topology.yaml"), TOPOLOGY);
        basePort = MachineResources.findFreeBasePort(TopologyFile.read(topologyFile));
    }

    @AfterEach
    void killNodes() throws Exception {
        if (Files.exists(directory.resolve(ClusterManifest.FILE_NAME))) {
            try (LocalCluster cluster = LocalCluster.open(directory)) {
                cluster.killNodes(cluster.listNodes());
            }
        }
    }

    @Test
    void upStartsOnlyTheNodesThatAreDownAndDataSurvivesDownAndAMove() throws Exception {
        assertSuccess(runWithTopology("up"), "Started 4 of 4 nodes");
        Reservation original = reserveFeed();
        assertSuccess(runCluster("status"), "2 of 2 domains serve; 4 of 4 nodes are ready");
        assertSuccess(runWithTopology("up"), "Started 0 of 4 nodes");

        try (LocalCluster cluster = LocalCluster.open(directory)) {
            Node node = cluster.listNodes().getLast();
            long pid = Long.parseLong(Files.readString(Path.of(node.pidFile())).strip());
            assertThat(Files.readAllLines(Path.of("/proc/" + pid + "/maps")))
                    .filteredOn(line -> line.contains("librocksdbjni") || line.contains("libnetty_"))
                    .isNotEmpty()
                    .allMatch(line -> line.contains("/lib/native/"));
            ProcessHandle.of(pid).orElseThrow().destroyForcibly();
            assertSuccess(runCluster("up"), "Started 1 of 4 nodes");
            cluster.pauseNodes(List.of(node));
        }
        assertSuccess(runCluster("down"), "Stopped 4 nodes");
        assertThat(findProcesses()).isEmpty();
        CommandResult status = runCluster("status", "--json");
        assertThat(status.exitCode()).isEqualTo(1);
        assertThat(status.stdout()).contains("\"down\"");

        directory = Files.move(directory, root.resolve("moved"));
        assertSuccess(runCluster("up"), "Started 4 of 4 nodes");
        assertThat(reserveFeed()).isEqualTo(original);
    }

    @Test
    void stalePidFileNeitherPreventsAStartNorKillsAnotherProcess() throws Exception {
        assertSuccess(runWithTopology("init"), "4 nodes");
        Process unrelated = new ProcessBuilder("sleep", "600").start();
        try {
            Path pidFile = Path.of(getFirstNode().pidFile());
            Files.writeString(pidFile, unrelated.pid() + "\n");
            assertSuccess(runCluster("down"), "Stopped 0 nodes");
            Files.writeString(pidFile, unrelated.pid() + "\n");
            assertSuccess(runCluster("up"), "Started 4 of 4 nodes");

            assertThat(unrelated.isAlive()).isTrue();
        } finally {
            unrelated.destroyForcibly();
        }
    }

    @Test
    void foregroundNodeJoinsTheClusterAndIsStoppedWithIt() throws Exception {
        assertSuccess(runWithTopology("init"), "4 nodes");
        Process node = CommandResult.createBwbrokerProcess("node", "--config", "node.json")
                .directory(directory.resolve("domains/d02/nodes/d02-n1").toFile())
                .redirectErrorStream(true)
                .redirectOutput(root.resolve("node.log").toFile())
                .start();
        try (LocalCluster cluster = LocalCluster.open(directory)) {
            cluster.awaitLeader("d02", Duration.ofMinutes(2));

            assertSuccess(runCluster("up"), "Started 3 of 4 nodes");
            assertThat(reserveFeed().isConfirmed()).isTrue();
            assertSuccess(runCluster("down"), "Stopped 4 nodes");
            assertThat(node.waitFor(Duration.ofMinutes(1))).isTrue();
        } finally {
            node.destroyForcibly();
        }
    }

    @Test
    void hostsStartOneByOneAndALostDataDirectoryIsNotInitializedAgain() throws Exception {
        List<String> hosts = List.of("127.0.0.2", "127.0.0.3", "127.0.0.4");
        Path dataRoot = root.resolve("data");
        assertSuccess(
                runWithTopology("init", "--hosts", String.join(",", hosts), "--data-root", dataRoot.toString()),
                "4 nodes");

        assertSuccess(runCluster("up", "--host", hosts.get(0), "--no-wait"), "Started 2 of 4 nodes");
        assertSuccess(runCluster("up", "--host", hosts.get(1)), "Started 1 of 4 nodes");
        assertThat(reserveFeed().isConfirmed()).isTrue();
        assertSuccess(runCluster("down", "--host", hosts.get(1)), "Stopped 1 nodes");
        assertThat(findProcesses()).containsOnlyKeys("d01-n1", "d02-n1");

        assertSuccess(runCluster("down"), "Stopped 2 nodes");
        MoreFiles.deleteRecursively(dataRoot.resolve("d01-n2"));
        assertSuccess(runCluster("up", "--host", hosts.get(1), "--no-wait"), "Started 1 of 4 nodes");
        assertThat(runCluster("status").stdout()).containsPattern("d01-n2 +recovering");
    }

    @Test
    void firstStartBesideAServingDomainResyncs() throws Exception {
        assertSuccess(
                runWithTopology(
                        "init",
                        "--hosts",
                        "127.0.0.2,127.0.0.3,127.0.0.4",
                        "--data-root",
                        root.resolve("data").toString()),
                "4 nodes");
        assertSuccess(runCluster("up", "--host", "127.0.0.2", "--no-wait"), "Started 2 of 4 nodes");
        assertSuccess(runCluster("up", "--host", "127.0.0.3"), "Started 1 of 4 nodes");

        assertSuccess(runCluster("up", "--host", "127.0.0.4"), "Started 1 of 4 nodes");

        assertThat(directory.resolve("domains/d01/nodes/d01-n3/node.log"))
                .content()
                .contains("Resyncing after a lost disk");
    }

    @Test
    void invalidTopologyLeavesNothing() throws Exception {
        Files.writeString(topologyFile, TOPOLOGY.replace("owner: d01", "owner: d09"));

        assertFailure(runWithTopology("up"), topologyFile.toString(), "links[0] (l1).owner", "unknown domain d09");
        assertThat(directory).doesNotExist();
    }

    @Test
    void portInUseStartsNothing() throws Exception {
        int port = basePort + 7;
        try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral("127.1.2.1"))) {
            assertFailure(runWithTopology("up"), "d02-n1", "port " + port, "in use");
            assertThat(directory).doesNotExist();

            assertSuccess(runWithTopology("init"), "4 nodes");
            assertFailure(runCluster("up"), "d02-n1", "port " + port, "in use");
            assertThat(findProcesses()).isEmpty();
        }
    }

    @Test
    void dataDirectoryInUseLeavesNoProcess() throws Exception {
        assertSuccess(runWithTopology("init"), "4 nodes");
        Path dataDirectory = Path.of(getFirstNode().dataDir());
        try (FileChannel channel =
                FileChannel.open(dataDirectory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            channel.lock();

            assertFailure(runCluster("up"), dataDirectory.toString(), "in use");
            assertThat(findProcesses()).isEmpty();
        }
    }

    @Test
    void tooLittleMemoryStartsNothing() throws Exception {
        Federation.Domain template = TopologyFile.read(topologyFile).domains().getFirst();
        List<Federation.Domain> domains = IntStream.range(0, 1_600)
                .mapToObj(index -> new Federation.Domain("d" + index, 5, template.terms()))
                .toList();
        Files.writeString(
                topologyFile, TopologyFile.format(new Federation("USD", List.of(), domains, List.of(), List.of())));
        assumeTrue(MachineResources.readMemoryLimitBytes() < 8_000 * NodeJvm.EXPECTED_RESIDENT_BYTES);

        assertFailure(runWithTopology("up"), "not enough memory", "8000 nodes");
        assertThat(directory).doesNotExist();
    }

    @Test
    void optionsThatContradictAnExistingClusterAreErrors() throws Exception {
        assertFailure(runCluster("down"), "holds no cluster");
        assertSuccess(runWithTopology("init"), "4 nodes");

        assertFailure(runCluster("up", "--preset", "small"), "different topology");
        assertFailure(runCluster("up", "--base-port", "1234"), "--base-port " + basePort);
        assertFailure(runCluster("up", "--host", "other"), "no node on the host other");
        assertThat(findProcesses()).isEmpty();
    }

    private CommandResult runWithTopology(String subcommand, String... options) throws Exception {
        Stream<String> common = Stream.of("--topology", topologyFile.toString(), "--base-port", "" + basePort);
        return runCluster(subcommand, Stream.concat(common, Stream.of(options)).toArray(String[]::new));
    }

    private CommandResult runCluster(String subcommand, String... options) throws Exception {
        Stream<String> common = Stream.of("cluster", subcommand, "--dir", directory.toString());
        return CommandResult.runBwbroker(
                Stream.concat(common, Stream.of(options)).toArray(String[]::new));
    }

    private Reservation reserveFeed() {
        try (FederationClient client = new Connection(directory, null).openFederation()) {
            return client.reserve(
                    "feed",
                    ReservationRequest.between("a", "b", 1_000)
                            .duration(Duration.ofHours(1))
                            .build());
        }
    }

    private Node getFirstNode() throws IOException {
        return ClusterManifest.read(directory).domains().getFirst().nodes().getFirst();
    }

    private Map<String, ProcessHandle> findProcesses() throws IOException {
        try (LocalCluster cluster = LocalCluster.open(directory)) {
            return cluster.findProcesses(cluster.listNodes());
        }
    }

    private static void assertSuccess(CommandResult result, String expectedOutput) {
        assertThat(result.exitCode()).as("%s", result).isZero();
        assertThat(result.stdout()).contains(expectedOutput);
    }

    private static void assertFailure(CommandResult result, String... expectedFragments) {
        assertThat(result.exitCode()).as("%s", result).isEqualTo(2);
        assertThat(result.stderr()).startsWith("error: ").hasLineCount(1).contains(expectedFragments);
    }
}
