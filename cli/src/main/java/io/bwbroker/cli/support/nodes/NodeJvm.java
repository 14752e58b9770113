package io.bwbroker.cli.support.nodes;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Every JVM setting of a node. journal/decisions/jvm-settings.md has the measurements behind them. */
public final class NodeJvm {
    public static final String MAIN_CLASS = "io.bwbroker.node.NodeMain";
    /** The proportional set size of one node of a loaded federation on a shared machine. */
    public static final long EXPECTED_RESIDENT_BYTES = 80L << 20;

    /** Optional settings: malloc reuses the pages of memtables, and RocksDB starts no shell to detect the C library. */
    static final Map<String, String> ENVIRONMENT = Map.of(
            "GLIBC_TUNABLES",
            "glibc.malloc.arena_max=2:glibc.malloc.mmap_threshold=0x400000:glibc.malloc.trim_threshold=0x1000000",
            "ROCKSDB_MUSL_LIBC",
            "false");

    private static final String OPTIONS_VARIABLE = "BWBROKER_NODE_OPTS";

    private static final List<String> COMMON_FLAGS = List.of(
            "-XX:+UseCompactObjectHeaders",
            "-XX:-UsePerfData",
            // The default makes every node stop for a full collection during its first burst.
            "-XX:MetaspaceSize=128m",
            "-XX:+ExitOnOutOfMemoryError",
            "-Dio.netty.leakDetection.level=disabled",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow");

    /** For many nodes on one machine, where every compiler and collector thread is paid for by all of them. */
    private static final List<String> SHARED_MACHINE_FLAGS = List.of(
            "-XX:+UseSerialGC",
            // C2 saves 15 to 35% of a state thread, but compiles for 3 s or more per node
            // (journal/decisions/optimized-code.md).
            "-XX:TieredStopAtLevel=1",
            "-XX:ActiveProcessorCount=2",
            // The old generation costs memory as it fills, and would grow to -Xmx before its first collection.
            "-Dbwbroker.trimHeap=true",
            "-XX:-ShrinkHeapInSteps",
            // Only touched pages are resident. With less, the busiest nodes need a full collection in a burst.
            "-Xms192m",
            "-Xmn12m",
            "-XX:MaxTenuringThreshold=1",
            "-Xmx512m");

    /** A large federation would saturate its machine if it compiled during its first burst. They triple the cost of a start. */
    private static final List<String> EAGER_COMPILATION_FLAGS = List.of(
            // A method that the training compiled is compiled after 16 calls. Others wait for the default of 200.
            "-XX:Tier0InvokeNotifyFreqLog=4",
            "-XX:Tier0BackedgeNotifyFreqLog=7",
            // The loops of executors would otherwise be interpreted for their first 60,000 tasks.
            "-XX:Tier3BackEdgeThreshold=1000",
            // By default a queued method is dropped after 50 ms without a call, which undoes the warm-up.
            "-XX:TieredCompileTaskTimeout=600000");

    /** A small federation compiles only the methods that its own load runs, and not all that the training ran. */
    private static final List<String> LAZY_COMPILATION_FLAGS =
            List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTReplayTraining");

    private static final List<String> DEDICATED_MACHINE_FLAGS = List.of(
            "-XX:+UseG1GC",
            "-XX:MaxGCPauseMillis=20",
            "-Xms256m",
            "-XX:MaxRAMPercentage=50",
            "-Dbwbroker.warmUpMs=2500");

    private final Installation installation;
    private final List<String> extraFlags;

    /**
     * For a federation of {@code nodeCount} nodes. It uses the AOT cache of {@code installation} if that exists, and the flags in
     * {@code BWBROKER_NODE_OPTS}.
     */
    public NodeJvm(Installation installation, int nodeCount) {
        this(installation, listDefaultFlags(installation, nodeCount));
    }

    private NodeJvm(Installation installation, List<String> extraFlags) {
        this.installation = installation;
        this.extraFlags = extraFlags;
    }

    /**
     * The JVM writes {@code cacheFile} when it exits. The cache also lists the methods that were compiled, and the thresholds
     * select those that the load runs.
     */
    public static NodeJvm createRecording(Installation installation, Path cacheFile) {
        List<String> flags = new ArrayList<>(EAGER_COMPILATION_FLAGS);
        flags.addAll(List.of(
                "-XX:AOTCacheOutput=" + cacheFile,
                "-XX:Tier3LoadFeedback=1000",
                "-XX:Tier3InvocationThreshold=400",
                "-XX:Tier3MinInvocationThreshold=300",
                "-XX:Tier3CompileThreshold=20000"));
        return new NodeJvm(installation, flags);
    }

    public NodeJvm withFlag(String flag) {
        List<String> flags = new ArrayList<>(extraFlags);
        flags.add(flag);
        return new NodeJvm(installation, flags);
    }

    /** Prints the flags of {@code bwbroker node}. The build stores them in {@code lib/node.options}. */
    public static void main(String[] arguments) {
        COMMON_FLAGS.forEach(System.out::println);
        DEDICATED_MACHINE_FLAGS.forEach(System.out::println);
    }

    List<String> createCommand(Path configFile) {
        List<String> command = new ArrayList<>();
        command.add(installation.getJavaExecutable().toString());
        command.addAll(COMMON_FLAGS);
        command.addAll(listSharedMachineFlags(NodeProcesses.IS_LINUX));
        command.add("-Djava.library.path=" + installation.getNativeDirectory());
        command.addAll(extraFlags);
        command.addAll(List.of("-cp", installation.getNodeJar().toString(), MAIN_CLASS, configFile.toString()));
        return extraFlags.stream().anyMatch(NodeJvm::isFaultInjectionFlag)
                ? addFaultInjection(command)
                : List.copyOf(command);
    }

    static boolean isFaultInjectionFlag(String flag) {
        return flag.startsWith("-Dbwbroker.test.");
    }

    /** Returns the flags in {@code BWBROKER_NODE_OPTS}. */
    public static List<String> listUserFlags() {
        return Splitter.on(CharMatcher.whitespace())
                .omitEmptyStrings()
                .splitToList(System.getenv().getOrDefault(OPTIONS_VARIABLE, ""));
    }

    /** Returns {@code command} with the main class of the lab, the only one that reads the properties {@code bwbroker.test.*}. */
    public static List<String> addFaultInjection(List<String> command) {
        List<String> result = new ArrayList<>(command);
        int mainClassIndex = command.indexOf(MAIN_CLASS);
        if (mainClassIndex > 0) {
            Path nodeJar = Path.of(command.get(mainClassIndex - 1));
            result.set(mainClassIndex - 1, nodeJar + File.pathSeparator + nodeJar.resolveSibling("bwbroker-lab.jar"));
            result.set(mainClassIndex, "io.bwbroker.lab.chaos.FaultyNodeMain");
        }
        return result;
    }

    static List<String> listSharedMachineFlags(boolean isLinux) {
        List<String> flags = new ArrayList<>(SHARED_MACHINE_FLAGS);
        if (isLinux) {
            // A node wakes up with an empty TLB. The JVMs of other systems do not start with this flag.
            flags.add("-XX:+UseTransparentHugePages");
        }
        return flags;
    }

    private static List<String> listDefaultFlags(Installation installation, int nodeCount) {
        List<String> flags = new ArrayList<>(
                nodeCount >= NodeImage.MIN_LARGE_NODE_COUNT ? EAGER_COMPILATION_FLAGS : LAZY_COMPILATION_FLAGS);
        Path cacheFile = installation.getAotCacheFile();
        if (Files.exists(cacheFile)) {
            // Relocating the cache to a random address would give every process a private copy of 20 MiB of it.
            flags.addAll(List.of(
                    "-XX:AOTCache=" + cacheFile, "-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0"));
        }
        flags.addAll(listUserFlags());
        return flags;
    }
}
