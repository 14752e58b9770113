package io.bwbroker.cli.support.nodes;

import io.bwbroker.cli.support.CommandException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The settings of a federation that runs the node's native image instead of JVMs. All of its processes share one copy of
 * optimized code, and none compiles any. journal/decisions/native-image.md has the measurements behind them.
 */
public final class NodeImage {
    /** Fewer JVMs neither saturate a machine nor take as long to start as an image or an AOT cache takes to create. */
    public static final int MIN_LARGE_NODE_COUNT = 40;

    static final String FILE_NAME = "bwbroker-node";

    public static final String RUNTIME_VARIABLE = "BWBROKER_NODE_RUNTIME";

    private static final List<String> FLAGS = List.of(
            "-XX:ActiveProcessorCount=2",
            "-XX:+ExitOnOutOfMemoryError",
            "-Dio.netty.leakDetection.level=disabled",
            "-Dbwbroker.trimHeap=true",
            "-Xmx1g");

    private final Installation installation;
    private final Path executable;

    private NodeImage(Installation installation) {
        this.installation = installation;
        this.executable = getExecutable(installation);
    }

    /** Returns empty if a federation of {@code nodeCount} nodes runs as JVMs. */
    static Optional<NodeImage> select(Installation installation, int nodeCount) {
        return isPreferred(nodeCount) && Files.exists(getExecutable(installation))
                ? Optional.of(new NodeImage(installation))
                : Optional.empty();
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
    List<String> createCommand(Path configFile) {
        List<String> command = new ArrayList<>(List.of(executable.toString()));
        command.addAll(FLAGS);
        command.add("-Djava.library.path=" + installation.getNativeDirectory());
        command.addAll(NodeJvm.listUserFlags());
        command.add(configFile.toString());
        return List.copyOf(command);
    }
}
