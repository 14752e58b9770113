package io.bwbroker.lab.cluster;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.nodes.ClusterDirectory;
import io.bwbroker.cli.support.nodes.ClusterInitializer;
import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.cli.support.nodes.Installation;
import io.bwbroker.cli.support.nodes.LocalCluster;
import io.bwbroker.cli.support.nodes.MachineResources;
import io.bwbroker.cli.support.nodes.NodeImage;
import io.bwbroker.cli.support.nodes.Placement;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "cluster",
        description = "Creates, starts and stops a federation with one process per node.",
        subcommands = {
            ClusterCommand.Init.class,
            ClusterCommand.Up.class,
            StatusCommand.class,
            ClusterCommand.Down.class,
            ClusterCommand.Train.class,
            ClusterCommand.Compile.class
        })
public final class ClusterCommand {
    private ClusterCommand() {}

    abstract static class DirectoryCommand implements Callable<Integer> {
        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster directory.")
        Path directory = Path.of("");
    }

    @Command(name = "init", description = "Writes the keys, configuration and initial state of every node.")
    static final class Init extends DirectoryCommand {
        @Mixin
        private ClusterOptions options = new ClusterOptions();

        @Option(
                names = "--hosts",
                split = ",",
                paramLabel = "HOST",
                description = "Machines over which each domain's nodes are spread (default: loopback addresses).")
        private List<String> hosts = new ArrayList<>();

        @Option(
                names = "--pin",
                paramLabel = "DOMAINS=HOSTS",
                description = "Puts these domains on these hosts instead, as in d01,d02=h1,h2,h3. Repeatable.")
        private List<String> pins = new ArrayList<>();

        @Option(
                names = "--leader-hosts",
                split = ",",
                paramLabel = "HOST",
                description =
                        "Spreads the preferred leaders over these hosts, such as those of one site (default: all).")
        private List<String> leaderHosts = new ArrayList<>();

        @Option(names = "--data-root", paramLabel = "DIR", description = "Puts each data directory at DIR/NODE_ID.")
        private @Nullable Path dataRoot;

        @Override
        public Integer call() throws IOException {
            Placement placement = new Placement(
                    options.getBasePort(),
                    hosts,
                    ClusterOptions.parsePins(pins),
                    dataRoot,
                    options.getDelays(),
                    options.getLeaders(leaderHosts));
            createCluster(directory, options.loadFederation(), placement);
            return 0;
        }
    }

    @Command(
            name = "up",
            description =
                    "Creates the cluster if DIR is new, starts the nodes that are down, and waits until every domain serves.")
    static final class Up extends DirectoryCommand {
        @Mixin
        private ClusterOptions options = new ClusterOptions();

        @Option(names = "--host", paramLabel = "HOST", description = "Starts only the nodes of this host.")
        private @Nullable String host;

        @Option(names = "--no-wait", description = "Waits only until the started nodes answer.")
        private boolean skipsWaiting;

        @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: 120, plus 10 per node and core.")
        private @Nullable Integer timeoutS;

        @Option(names = "--skip-memory-check", description = "Starts the nodes even if memory seems too small.")
        private boolean skipsMemoryCheck;

        @Override
        public Integer call() throws IOException, InterruptedException {
            long startNanos = System.nanoTime();
            if (timeoutS != null && timeoutS < 1) {
                throw new CommandException("--timeout must be at least 1, but is " + timeoutS);
            }
            ClusterDirectory clusterDirectory = new ClusterDirectory(directory);
            if (clusterDirectory.isInitialized()) {
                options.checkConsistency(clusterDirectory);
            } else {
                createLocalCluster();
            }
            int nodeCount = clusterDirectory.readManifest().domains().stream()
                    .mapToInt(domain -> domain.nodes().size())
                    .sum();
            NodePreparation.prepareNodes(nodeCount);
            try (LocalCluster cluster = LocalCluster.open(directory)) {
                Duration timeout = timeoutS == null
                        ? LocalCluster.StartOptions.computeDefaultTimeout(nodeCount)
                        : Duration.ofSeconds(timeoutS);
                int startedCount =
                        cluster.start(new LocalCluster.StartOptions(host, timeout, !skipsMemoryCheck, !skipsWaiting));
                if (!skipsWaiting) {
                    FederationWarmUp.warmUp(cluster, startedCount);
                }

                System.out.printf(
                        Locale.ROOT,
                        "Started %d of %d nodes in %.1f s.%s%n",
                        startedCount,
                        nodeCount,
                        (System.nanoTime() - startNanos) / 1e9,
                        skipsWaiting ? "" : " Every domain serves.");
            }
            return 0;
        }

        /** Checks the machine first, so that a failure leaves no directory that is tied to unusable settings. */
        private void createLocalCluster() throws IOException {
            if (host != null) {
                throw new CommandException(directory
                        + " holds no cluster; --host needs a copy of a directory from `cluster init --hosts`");
            }
            Federation federation = options.loadFederation();
            Placement placement = Placement.createLocal(options.getBasePort())
                    .withDelays(options.getDelays())
                    .withLeaders(options.getLeaders(List.of()));
            if (!skipsMemoryCheck) {
                MachineResources.checkMemory(federation.getNodeCount(), 0);
            }
            placement.assignAddresses(federation).values().forEach(MachineResources::checkPorts);
            createCluster(directory, federation, placement);
        }
    }

    @Command(name = "down", description = "Stops the nodes and keeps their data.")
    static final class Down extends DirectoryCommand {
        @Option(names = "--host", paramLabel = "HOST", description = "Stops only the nodes of this host.")
        private @Nullable String host;

        @Override
        public Integer call() throws IOException, InterruptedException {
            try (LocalCluster cluster = LocalCluster.open(directory)) {
                System.out.println("Stopped " + cluster.stop(host) + " nodes. Their data is kept.");
            }
            return 0;
        }
    }

    @Command(name = "train", description = "Creates the AOT caches with which nodes and commands start faster.")
    static final class Train implements Callable<Integer> {
        @Override
        public Integer call() throws IOException, InterruptedException {
            Installation installation = Installation.locateCurrent();
            AotTraining.createCache(installation);
            System.out.println(installation.getAotCacheFile());
            return 0;
        }
    }

    @Command(name = "compile", description = "Creates the native image with which a large federation needs less CPU.")
    static final class Compile implements Callable<Integer> {
        @Override
        public Integer call() throws IOException, InterruptedException {
            Installation installation = Installation.locateCurrent();
            new ImageCompiler(installation).compileImage();
            System.out.println(NodeImage.getExecutable(installation));
            return 0;
        }
    }

    private static void createCluster(Path directory, Federation federation, Placement placement) throws IOException {
        ClusterDirectory clusterDirectory = new ClusterDirectory(directory);
        new ClusterInitializer(clusterDirectory, federation, placement).initializeCluster(Installation.locateCurrent());
        int lastPort = placement.basePort() + Placement.PORTS_PER_NODE * federation.getNodeCount() - 1;
        System.out.printf(
                "Created %s: %d domains, %d nodes, ports %d to %d.%n",
                clusterDirectory.getManifestFile(),
                federation.domains().size(),
                federation.getNodeCount(),
                placement.basePort(),
                lastPort);
        if (lastPort >= MachineResources.FIRST_EPHEMERAL_PORT) {
            System.err.println("warning: ports from " + MachineResources.FIRST_EPHEMERAL_PORT
                    + " are ephemeral, so an outgoing connection can take the port of a stopped node");
        }
    }
}
