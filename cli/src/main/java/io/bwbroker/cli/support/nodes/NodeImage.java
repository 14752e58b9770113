package io.bwbroker.cli.support.nodes;

import io.bwbroker.cli.support.CommandException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The settings of a federation that runs the node's native image instead of JVMs. All of its processes share one copy of
 * optimized code, and none compiles any. journal/native-image.md has the measurements behind them.
 */
public final class NodeImage {
    /** Fewer JVMs neither saturate a machine nor take as long to start as an image or an AOT cache takes to create. */
    public static final int MIN_LARGE_NODE_COUNT = 40;

    static final String FILE_NAME = "bwbroker-node";

    private static final String RUNTIME_VARIABLE = "BWBROKER_NODE_RUNTIME";

    private static final List<String> FLAGS = List.of(
            "-XX:ActiveProcessorCount=2",
            "-XX:+ExitOnOutOfMemoryError",
            "-Dio.netty.leakDetection.level=disabled",
            "-Dbwbroker.trimHeap=true",
            "-Xmx512m",
            "-Xmn32m",
            // Near the machine's capacity, a round trip includes collections and waits for a processor in every domain.
            // With the defaults, entries are then delayed and windows close while processors are still idle.
            "-Dbwbroker.maxInFlightEntries=2",
            "-Dbwbroker.maxEntryIntervalMs=20");

    /** The state thread of the domain with the most neighbours limits the federation's rate. */
    private static final List<String> HUB_FLAGS = List.of("-Xmn96m", "-Dbwbroker.ioThreads=true");

    /** An entry costs the image about this share of what it costs a JVM, so entries may be that much closer together. */
    private static final double ENTRY_COST_RATIO = 0.6;

    private final Installation installation;
    private final Path executable;
    private final int entryIntervalMs;
    private final Optional<String> hubId;

    private NodeImage(Installation installation, int entryIntervalMs, Optional<String> hubId) {
        this.installation = installation;
        this.executable = getExecutable(installation);
        this.entryIntervalMs = entryIntervalMs;
        this.hubId = hubId;
    }

    /** Returns empty if the nodes of {@code directory} run as JVMs. {@code hosts} has one element for each node. */
    static Optional<NodeImage> select(Installation installation, ClusterDirectory directory, List<String> hosts) {
        if (!isPreferred(hosts.size()) || !Files.exists(getExecutable(installation))) {
            return Optional.empty();
        }
        int jvmIntervalMs =
                NodeJvm.computeEntryIntervalMs(hosts, Runtime.getRuntime().availableProcessors());
        Optional<String> hubId = Optional.of(directory.getTopologyFile())
                .filter(Files::exists)
                .flatMap(file -> TopologyFile.read(file).findHub());
        return Optional.of(new NodeImage(installation, (int) (ENTRY_COST_RATIO * jvmIntervalMs), hubId));
    }

    /** Returns whether {@code nodeCount} nodes run the image, provided that it exists. */
    public static boolean isPreferred(int nodeCount) {
        return isPreferred(System.getenv().getOrDefault(RUNTIME_VARIABLE, "auto"), nodeCount, NodeJvm.listUserFlags());
    }

    static boolean isPreferred(String runtime, int nodeCount, List<String> userFlags) {
        // The image has no fault injection, and takes system properties and heap sizes but few other flags of a JVM.
        boolean acceptsFlags = userFlags.stream()
                .allMatch(flag -> flag.matches("-D.+|-Xm[nx].+") && !NodeJvm.isFaultInjectionFlag(flag));
        return switch (runtime) {
            case "auto" -> acceptsFlags && nodeCount >= MIN_LARGE_NODE_COUNT;
            case "image" -> acceptsFlags;
            case "jvm" -> false;
            default -> throw new CommandException(RUNTIME_VARIABLE + " must be auto, image or jvm, but is " + runtime);
        };
    }

    /** Returns the executable, which may not exist. */
    public static Path getExecutable(Installation installation) {
        return installation.getImageDirectory().resolve(FILE_NAME);
    }

    /** Of two values for one flag, the later applies. */
    List<String> createCommand(String domainId, Path configFile) {
        List<String> command = new ArrayList<>(List.of(executable.toString()));
        command.addAll(FLAGS);
        if (hubId.equals(Optional.of(domainId))) {
            command.addAll(HUB_FLAGS);
        }
        command.add("-Djava.library.path=" + installation.getNativeDirectory());
        command.add("-Dbwbroker.minEntryIntervalMs=" + entryIntervalMs);
        command.addAll(NodeJvm.listUserFlags());
        command.add(configFile.toString());
        return List.copyOf(command);
    }
}
