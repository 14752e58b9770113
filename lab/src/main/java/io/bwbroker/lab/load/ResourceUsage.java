package io.bwbroker.lab.load;

import io.bwbroker.cli.support.ClusterManifest;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the node processes on this machine, and the load generator, consumed during a run.
 *
 * @param nodeCount the nodes that ran from its start to its end; the other figures cover only those
 * @param residentMib the sum of RSS at the end; 0 without {@code /proc}
 * @param proportionalMib the sum of PSS, which counts shared pages once; 0 without {@code /proc}
 */
public record ResourceUsage(
        int nodeCount,
        double nodeCores,
        double cpuPerSetupUs,
        long residentMib,
        long proportionalMib,
        double generatorCores,
        long generatorGcMs) {

    /** Measures from its construction until {@link #finishMeasurement}. */
    public static final class Meter {
        private final Map<ProcessHandle, Duration> initialNodeCpu = new HashMap<>();
        private final Duration initialGeneratorCpu = readCpuTime(ProcessHandle.current());
        private final long initialGcMs = readGcPauseMs();
        private final long startNanos;

        public Meter(ClusterManifest manifest) {
            findNodeProcesses(manifest).forEach(process -> initialNodeCpu.put(process, readCpuTime(process)));
            startNanos = System.nanoTime();
        }

        public ResourceUsage finishMeasurement(long setupCount) {
            double elapsedNanos = System.nanoTime() - startNanos;
            long generatorNanos = readCpuTime(ProcessHandle.current())
                    .minus(initialGeneratorCpu)
                    .toNanos();
            initialNodeCpu.keySet().removeIf(process -> !process.isAlive());
            long nodeNanos = initialNodeCpu.entrySet().stream()
                    .mapToLong(node ->
                            readCpuTime(node.getKey()).minus(node.getValue()).toNanos())
                    .sum();
            List<String> memoryLines = initialNodeCpu.keySet().parallelStream()
                    .flatMap(process -> readMemorySummary(process).stream())
                    .toList();
            return new ResourceUsage(
                    initialNodeCpu.size(),
                    nodeNanos / elapsedNanos,
                    nodeNanos / 1e3 / Math.max(setupCount, 1),
                    sumMib(memoryLines, "Rss:"),
                    sumMib(memoryLines, "Pss:"),
                    generatorNanos / elapsedNanos,
                    readGcPauseMs() - initialGcMs);
        }
    }

    private static List<ProcessHandle> findNodeProcesses(ClusterManifest manifest) {
        List<ProcessHandle> processes = new ArrayList<>();
        for (ClusterManifest.Domain domain : manifest.domains()) {
            for (ClusterManifest.Node node : domain.nodes()) {
                try {
                    ProcessHandle.of(Long.parseLong(
                                    Files.readString(Path.of(node.pidFile())).trim()))
                            .ifPresent(processes::add);
                } catch (IOException notRunning) {
                    // The node is down, or runs on another machine.
                }
            }
        }
        return processes;
    }

    private static Duration readCpuTime(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO);
    }

    private static long readGcPauseMs() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().contains("Cycles"))
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }

    private static List<String> readMemorySummary(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "smaps_rollup"));
        } catch (IOException unreadable) {
            return List.of();
        }
    }

    private static long sumMib(List<String> memoryLines, String label) {
        return memoryLines.stream()
                        .filter(line -> line.startsWith(label))
                        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                        .sum()
                / 1024;
    }
}
