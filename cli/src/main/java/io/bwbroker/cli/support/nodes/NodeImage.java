package io.bwbroker.cli.support.nodes;

import io.bwbroker.cli.support.CommandException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides whether a federation runs the node's native image instead of JVMs, and has the image's settings. All of its
 * processes share one copy of optimized code, and none compiles any. journal/native-image.md has the measurements.
 */
public final class NodeImage {
    public static final String FILE_NAME = "bwbroker-node";
    /** Fewer JVMs neither saturate a machine nor take as long to start as an image or an AOT cache takes to create. */
    public static final int MIN_LARGE_NODE_COUNT = 40;

    private static final String RUNTIME_VARIABLE = "BWBROKER_NODE_RUNTIME";

    private static final List<String> FLAGS = List.of(
            "-XX:ActiveProcessorCount=2",
            "-XX:+ExitOnOutOfMemoryError",
            "-Dio.netty.leakDetection.level=disabled",
            "-Dbwbroker.trimHeap=true",
            "-Xmn24m",
            "-Xmx512m");

    private NodeImage() {}

    /** Returns whether {@code nodeCount} nodes with {@code userFlags} run the image, provided that it exists. */
    public static boolean isPreferred(int nodeCount, List<String> userFlags) {
        return isPreferred(System.getenv().getOrDefault(RUNTIME_VARIABLE, "auto"), nodeCount, userFlags);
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

    /** Returns the command without the configuration file, or an empty list if {@code installation} has no image. */
    static List<String> createCommandPrefix(Installation installation, List<String> extraFlags) {
        Path executable = getExecutable(installation);
        if (!Files.exists(executable)) {
            return List.of();
        }
        List<String> command = new ArrayList<>(List.of(executable.toString()));
        command.addAll(FLAGS);
        command.add("-Djava.library.path=" + installation.getNativeDirectory());
        command.addAll(extraFlags);
        return List.copyOf(command);
    }
}
