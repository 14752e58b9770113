package io.bwbroker.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NoSuchElementException;
import java.util.function.LongSupplier;

/**
 * Measures the share of time in which a runnable thread of this machine waits for a processor, from Linux's pressure
 * stall information. Not thread-safe.
 */
final class ProcessorPressure {
    static final Path SYSTEM_FILE = Path.of("/proc/pressure/cpu");

    /**
     * The kernel drops the stalls between two reads that are less than a scheduler tick apart. Periods are therefore
     * multiples of this on the machine's monotonic clock, so that all of its nodes read at nearly the same time.
     */
    private static final long PERIOD_NANOS = 250_000_000;

    private final Path file;
    private final LongSupplier monotonicNanos;
    private long sampleTimeNanos;

    /** The file's counter at {@code sampleTimeNanos}, or -1 if it is unknown. */
    private long stallMicros = -1;

    private double percent;

    ProcessorPressure(Path file, LongSupplier monotonicNanos) {
        this.file = file;
        this.monotonicNanos = monotonicNanos;
    }

    /**
     * Reads the file at most once per period. The previous result counts as one more period, which keeps pacing from
     * oscillating. Returns 0 if one of the last two reads failed.
     */
    int measurePercent() {
        long nowNanos = monotonicNanos.getAsLong();
        if (nowNanos / PERIOD_NANOS != sampleTimeNanos / PERIOD_NANOS
                && nowNanos - sampleTimeNanos >= PERIOD_NANOS / 2) {
            long newStallMicros = readStallMicros();
            percent = Math.min(stallMicros, newStallMicros) < 0
                    ? 0
                    : (percent * PERIOD_NANOS + 100.0 * 1000 * (newStallMicros - stallMicros))
                            / (PERIOD_NANOS + nowNanos - sampleTimeNanos);
            stallMicros = newStallMicros;
            sampleTimeNanos = nowNanos;
        }
        return (int) percent;
    }

    /** The first line is {@code some avg10=0.00 avg60=0.00 avg300=0.00 total=MICROSECONDS}. */
    private long readStallMicros() {
        try {
            String line = Files.readAllLines(file).getFirst();
            return Long.parseLong(line.substring(line.lastIndexOf('=') + 1));
        } catch (IOException | NoSuchElementException | NumberFormatException unavailable) {
            // The system has no such information, or the process has no free file descriptor.
            return -1;
        }
    }
}
