package io.bwbroker.node;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/** Measures the share of a Linux machine's processor time that other processes use. Not thread-safe. */
final class ProcessorLoad {
    private static final long PERIOD_NANOS = 250_000_000;

    private record Sample(long totalTicks, long otherTicks) {}

    private final Path procDirectory;
    private final LongSupplier monotonicNanos;
    private Sample sample = new Sample(0, 0);
    private long sampleTimeNanos;
    private double percent;

    ProcessorLoad(Path procDirectory, LongSupplier monotonicNanos) {
        this.procDirectory = procDirectory;
        this.monotonicNanos = monotonicNanos;
    }

    /**
     * Reads the counters at most once per period. The previous result counts as one more period, which keeps pacing from
     * oscillating. Returns 0 until it has read them twice.
     */
    int measurePercent() {
        long elapsedNanos = monotonicNanos.getAsLong() - sampleTimeNanos;
        if (elapsedNanos >= PERIOD_NANOS) {
            Sample previous = sample;
            sample = readSample();
            sampleTimeNanos += elapsedNanos;
            if (previous.totalTicks > 0 && sample.totalTicks > previous.totalTicks) {
                double latestPercent = Math.clamp(
                        100.0 * (sample.otherTicks - previous.otherTicks) / (sample.totalTicks - previous.totalTicks),
                        0,
                        100);
                percent = (percent * PERIOD_NANOS + latestPercent * elapsedNanos) / (PERIOD_NANOS + elapsedNanos);
            }
        }
        return (int) percent;
    }

    /** See proc_stat(5) and proc_pid_stat(5) for the fields. Time that the host withholds counts as neither busy nor idle. */
    private Sample readSample() {
        try {
            String machine = readFirstLine("stat");
            String process = readFirstLine("self/stat");
            long totalTicks = sumFields(machine, 1, 7);
            long idleTicks = sumFields(machine, 4, 2);
            long ownTicks = sumFields(process.substring(process.lastIndexOf(')')), 12, 2);
            return new Sample(totalTicks, totalTicks - idleTicks - ownTicks);
        } catch (IOException | RuntimeException unavailable) {
            // The files are missing, empty or malformed, or the process has no free file descriptor.
            return sample;
        }
    }

    private String readFirstLine(String name) throws IOException {
        return Files.readAllLines(procDirectory.resolve(name), StandardCharsets.ISO_8859_1)
                .getFirst();
    }

    private static long sumFields(String line, int firstIndex, int count) {
        return Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(line)
                .skip(firstIndex)
                .limit(count)
                .mapToLong(Long::parseUnsignedLong)
                .sum();
    }
}
