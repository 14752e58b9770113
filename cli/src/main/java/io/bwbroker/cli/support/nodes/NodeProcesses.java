package io.bwbroker.cli.support.nodes;

import com.google.common.net.InetAddresses;
import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Poller;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * Starts, finds and signals node processes. A node is identified by the configuration file on its command line and
 * never by its PID file, which is stale after a crash, may name a reused PID, and is missing during start-up.
 */
public final class NodeProcesses {
    static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

    private static final Duration GRACE_PERIOD = Duration.ofSeconds(10);
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
    private static final long POLL_INTERVAL_MS = 10;

    private NodeProcesses() {}

    /**
     * Starts the nodes detached from the terminal and the pipes of this process, each appending to its log file, and
     * returns their processes in order; one that has already exited is empty. They share one new session, because Linux
     * gives each session an equal share of a busy machine: a session per node would starve every client.
     */
    static List<Optional<ProcessHandle>> startProcesses(List<ClusterManifest.Node> nodes) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(IS_LINUX ? "setsid" : "nohup", "sh").redirectErrorStream(true);
        NodeJvm.ENVIRONMENT.forEach(builder.environment()::putIfAbsent);
        Process shell = builder.start();
        try (Writer script = shell.outputWriter()) {
            // With SCHED_BATCH, which the nodes inherit, a node that wakes up does not preempt one whose caches are
            // warm.
            // Only Linux has chrt.
            script.write("chrt --batch --pid 0 $$ >/dev/null 2>&1\n");
            // A container may forbid this, and the nodes then keep their random addresses.
            script.write("fixed_layout=; setarch -R true >/dev/null 2>&1 && fixed_layout='setarch -R'\n");
            for (ClusterManifest.Node node : nodes) {
                String prefix = hasFixedLayout(node) ? "$fixed_layout " : "";
                String command = prefix
                        + Objects.requireNonNullElse(node.imageCommand(), node.command()).stream()
                                .map(NodeProcesses::quoteWord)
                                .collect(Collectors.joining(" "));
                script.write("cd " + quoteWord(new File(node.logFile()).getParent()) + "; " + command + " </dev/null >>"
                        + quoteWord(node.logFile()) + " 2>&1 & echo $!\n");
            }
        }
        try (BufferedReader output = shell.inputReader()) {
            List<String> lines = output.lines().toList();
            if (lines.size() != nodes.size()) {
                throw new CommandException("cannot start the nodes: " + String.join(" ", lines));
            }
            return lines.stream()
                    .map(pid -> ProcessHandle.of(Long.parseLong(pid)))
                    .toList();
        }
    }

    /**
     * Returns whether {@code node} runs without address space randomization. Images with equal code addresses share the processor's branch
     * predictions (journal/decisions/shared-addresses.md). A node that another machine can reach keeps that protection.
     */
    private static boolean hasFixedLayout(ClusterManifest.Node node) {
        return node.imageCommand() != null
                && InetAddresses.isInetAddress(node.host())
                && InetAddresses.forString(node.host()).isLoopbackAddress();
    }

    private static String quoteWord(String word) {
        return "'" + word.replace("'", "'\\''") + "'";
    }

    /**
     * Returns the running nodes by ID. The keys of {@code nodeIdsByConfigFile} are real paths. Of two processes with
     * one configuration it selects the older, since the other cannot lock the data directory and exits.
     */
    static Map<String, ProcessHandle> findProcesses(Map<Path, String> nodeIdsByConfigFile) {
        Map<String, ProcessHandle> processes = new HashMap<>();
        BinaryOperator<ProcessHandle> selectOlder = BinaryOperator.minBy(
                Comparator.comparing(process -> process.info().startInstant().orElse(Instant.MAX)));
        if (!nodeIdsByConfigFile.isEmpty()) {
            ProcessHandle.allProcesses()
                    .forEach(process -> findConfigFile(process)
                            .map(nodeIdsByConfigFile::get)
                            .ifPresent(nodeId -> processes.merge(nodeId, process, selectOlder)));
        }
        return processes;
    }

    private static Optional<Path> findConfigFile(ProcessHandle process) {
        ProcessHandle.Info info = process.info();
        List<String> arguments = List.of(info.arguments().orElse(new String[0]));
        int size = arguments.size();
        String executable = info.command().orElse("");
        boolean isNodeClass = (size >= 2 && arguments.get(size - 2).matches("io\\.bwbroker\\..*NodeMain"))
                || Collections.indexOfSubList(arguments, List.of("io.bwbroker.cli.Main", "node")) >= 0;
        boolean isImage = size >= 1 && executable.contains("/" + NodeImage.FILE_NAME);
        if (!isImage && !(isNodeClass && executable.contains("/bin/java"))) {
            return Optional.empty();
        }
        try {
            String configArgument = arguments.getLast().replaceFirst("^--config=", "");
            return Optional.of(
                    getProcFile(process, "cwd").resolve(configArgument).toRealPath());
        } catch (IOException | InvalidPathException failure) {
            // The process has exited, or it belongs to a cluster that this user cannot read.
            return Optional.empty();
        }
    }

    /** A zombie has exited, but only once its last thread is gone and has released the ports and file locks. */
    public static boolean isRunning(ProcessHandle process) {
        if (!process.isAlive()) {
            return false;
        }
        try {
            String status = Files.readString(getProcFile(process, "status"), StandardCharsets.ISO_8859_1);
            return !(status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n"));
        } catch (IOException failure) {
            return process.isAlive();
        }
    }

    /** Sends SIGTERM, with SIGCONT so that a paused node receives it, and SIGKILL after the grace period. */
    static void stopProcesses(Collection<ProcessHandle> processes) throws IOException, InterruptedException {
        processes.forEach(ProcessHandle::destroy);
        sendSignal("CONT", processes);
        if (!awaitExit(processes, GRACE_PERIOD)) {
            killProcesses(processes);
        }
    }

    /** Sends SIGKILL and returns once every process has exited. */
    static void killProcesses(Collection<ProcessHandle> processes) throws InterruptedException {
        processes.forEach(ProcessHandle::destroyForcibly);
        if (!awaitExit(processes, KILL_TIMEOUT)) {
            throw new CommandException("these PIDs still run after SIGKILL: "
                    + processes.stream().filter(NodeProcesses::isRunning).toList());
        }
    }

    /** Java can send only SIGTERM and SIGKILL itself. A process that has exited is skipped. */
    static void sendSignal(String signalName, Collection<ProcessHandle> processes)
            throws IOException, InterruptedException {
        List<String> pids = processes.stream()
                .filter(ProcessHandle::isAlive)
                .map(process -> Long.toString(process.pid()))
                .toList();
        if (!pids.isEmpty()) {
            new ProcessBuilder("sh", "-c", "kill -s " + signalName + " " + String.join(" ", pids))
                    .redirectError(Redirect.DISCARD)
                    .start()
                    .waitFor();
        }
    }

    public static boolean awaitExit(Collection<ProcessHandle> processes, Duration timeout) throws InterruptedException {
        return new Poller(timeout, POLL_INTERVAL_MS)
                .waitUntil(() -> processes.stream().noneMatch(NodeProcesses::isRunning));
    }

    private static Path getProcFile(ProcessHandle process, String name) {
        return Path.of("/proc", Long.toString(process.pid()), name);
    }
}
