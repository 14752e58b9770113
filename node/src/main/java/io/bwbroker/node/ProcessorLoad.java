package io.bwbroker.node;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures the share of processor time that other processes use, on the cores of a Linux machine that this one may use.
 * Processes with a positive nice value yield to a node without one, so they are no load for it. Not thread-safe.
 */
final class ProcessorLoad {
    private static final long PERIOD_NANOS = 250_000_000;
    /** The result trails a rise by at most this much. A burst without pacing soon builds a backlog. */
    private static final int MAX_LAG_PERCENT = 15;
    /** Below this load, frequent calls may be the start of a burst, so they shorten the period. */
    private static final int LOW_LOAD_PERCENT = 22;

    private static final int MIN_BURST_CALL_COUNT = 8;
    /** The short period, summed over the cores. It has 100 ticks, so that one tick changes little. */
    private static final long SHORT_PERIOD_CORE_NANOS = 1_000_000_000;

    private static final String AFFINITY_PREFIX = "Cpus_allowed:";

    private record Sample(long totalTicks, long otherTicks) {}

    private final Path procDirectory;
    private final LongSupplier monotonicNanos;
    private @Nullable BigInteger affinityMask;
    private Sample sample = new Sample(0, 0);
    private long sampleTimeNanos;
    private double percent;
    private int allowedCoreCount = 1;
    private int callCount;

    ProcessorLoad(Path procDirectory, LongSupplier monotonicNanos) {
        this.procDirectory = procDirectory;
        this.monotonicNanos = monotonicNanos;
    }

    /**
     * Reads the counters once per period. The previous result counts as one more period, which keeps pacing from
     * oscillating. Returns 0 until it has read them twice.
     */
    int measurePercent() {
        long elapsedNanos = monotonicNanos.getAsLong() - sampleTimeNanos;
        boolean mayBeBurst = ++callCount >= MIN_BURST_CALL_COUNT && percent < LOW_LOAD_PERCENT;
        if (elapsedNanos >= PERIOD_NANOS
                || (mayBeBurst && elapsedNanos >= SHORT_PERIOD_CORE_NANOS / allowedCoreCount)) {
            callCount = 0;
            Sample previous = sample;
            sample = readSample();
            sampleTimeNanos += elapsedNanos;
            if (previous.totalTicks > 0 && sample.totalTicks > previous.totalTicks) {
                double latestPercent = Math.clamp(
                        100.0 * (sample.otherTicks - previous.otherTicks) / (sample.totalTicks - previous.totalTicks),
                        0,
                        100);
                percent = (percent * PERIOD_NANOS + latestPercent * elapsedNanos) / (PERIOD_NANOS + elapsedNanos);
                percent = Math.max(percent, latestPercent - MAX_LAG_PERCENT);
            }
        }
        return (int) percent;
    }

    /** See proc_stat(5) and proc_pid_stat(5) for the fields. Time that the host withholds counts as neither busy nor idle. */
    private Sample readSample() {
        try {
            String processLine = readLines("self/stat").getFirst();
            List<String> process = splitFields(processLine.substring(processLine.lastIndexOf(')')));
            boolean hasPositiveNiceValue = Integer.parseInt(process.get(17)) > 0;
            long totalTicks = 0;
            long availableTicks = 0;
            for (String line : readLinesOfAllowedCores()) {
                List<String> core = splitFields(line);
                totalTicks += sumFields(core, 1, 7);
                availableTicks += sumFields(core, 4, 2) + (hasPositiveNiceValue ? 0 : sumFields(core, 2, 1));
            }
            return new Sample(totalTicks, totalTicks - availableTicks - sumFields(process, 12, 2));
        } catch (IOException | RuntimeException unavailable) {
            // The files are missing, empty or malformed, or the process has no free file descriptor.
            return sample;
        }
    }

    /** Returns only the line with the machine's sums if every core is allowed. */
    private List<String> readLinesOfAllowedCores() throws IOException {
        if (affinityMask == null) {
            affinityMask = readAffinityMask();
        }
        List<String> lines = readLines("stat");
        List<String> allowedLines = new ArrayList<>();
        int coreCount = 0;
        for (String line : lines.subList(1, lines.size())) {
            if (line.startsWith("cpu")) {
                coreCount++;
                if (affinityMask.testBit(Integer.parseInt(line.substring("cpu".length(), line.indexOf(' '))))) {
                    allowedLines.add(line);
                }
            }
        }
        allowedCoreCount = Math.max(1, allowedLines.size());
        return allowedLines.size() == coreCount ? List.of(lines.getFirst()) : allowedLines;
    }

    /** All bits are set if the kernel reports no mask. */
    private BigInteger readAffinityMask() throws IOException {
        return readLines("self/status").stream()
                .filter(line -> line.startsWith(AFFINITY_PREFIX))
                .map(line -> new BigInteger(
                        line.substring(AFFINITY_PREFIX.length()).strip().replace(",", ""), 16))
                .findFirst()
                .orElse(BigInteger.valueOf(-1));
    }

    private List<String> readLines(String name) throws IOException {
        return Files.readAllLines(procDirectory.resolve(name), StandardCharsets.ISO_8859_1);
    }

    private static List<String> splitFields(String line) {
        return Splitter.on(' ').omitEmptyStrings().splitToList(line);
    }

    private static long sumFields(List<String> fields, int firstIndex, int count) {
        return fields.subList(firstIndex, firstIndex + count).stream()
                .mapToLong(Long::parseUnsignedLong)
                .sum();
    }
}
