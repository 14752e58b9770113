package io.bwbroker.raft.log;

import io.bwbroker.raft.storage.TestDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.server.common.OffsetAndEpoch;

/**
 * Measures append and flush of 500-byte batches in many logs on one disk (docs/internals/testing.md). The arguments are the log
 * count, the flushes per second of each log, the seconds, and the flushes between snapshots.
 */
public final class LogBenchmark {
    private LogBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        int logCount = Integer.parseInt(arguments[0]);
        int flushesPerS = Integer.parseInt(arguments[1]);
        int flushCount = flushesPerS * Integer.parseInt(arguments[2]);
        LogOptions options = LogOptions.DEFAULT;
        int snapshotInterval = Integer.parseInt(arguments[3]);
        try (TestDirectory directory = TestDirectory.create()) {
            // Keeps class loading out of the measurement.
            runLoad(SegmentedRaftLog.open(directory.path().resolve("warm-up"), Runnable::run, options), 1000, 500, 200);
            List<CompletableFuture<SegmentedRaftLog>> logs = new ArrayList<>();
            long startNanos = System.nanoTime();
            for (int index = 0; index < logCount; index++) {
                Path path = directory.path().resolve("log-" + index);
                logs.add(CompletableFuture.supplyAsync(
                        () -> SegmentedRaftLog.open(path, Runnable::run, options), Thread.ofPlatform()::start));
            }
            logs.forEach(CompletableFuture::join);
            long openMs = (System.nanoTime() - startNanos) / 1_000_000;
            List<CompletableFuture<long[]>> runs = logs.stream()
                    .map(log -> log.thenApplyAsync(
                            opened -> runLoad(opened, flushesPerS, flushCount, snapshotInterval),
                            Thread.ofPlatform()::start))
                    .toList();
            long[] micros = runs.stream()
                    .flatMapToLong(run -> Arrays.stream(run.join()))
                    .sorted()
                    .toArray();
            System.out.printf(
                    "open_ms=%d p50_us=%d p99_us=%d max_us=%d%n",
                    openMs, micros[micros.length / 2], micros[micros.length / 100 * 99], micros[micros.length - 1]);
        }
    }

    /** Returns each batch's latency from its scheduled time. Batches that are due share a flush. */
    private static long[] runLoad(SegmentedRaftLog log, int flushesPerS, int batchCount, int snapshotInterval) {
        long intervalNanos = 1_000_000_000L / flushesPerS;
        long startNanos = System.nanoTime() + ThreadLocalRandom.current().nextLong(intervalNanos);
        long[] latencyMicros = new long[batchCount];
        try (log) {
            for (int nextIndex = 0; nextIndex < batchCount; ) {
                LockSupport.parkNanos(startNanos + nextIndex * intervalNanos - System.nanoTime());
                int firstIndex = nextIndex;
                do {
                    log.appendAsLeader(TestBatches.createBatch(nextIndex, 1, 1, 500), 1);
                    if (++nextIndex % snapshotInterval == 0) {
                        OffsetAndEpoch snapshotId = new OffsetAndEpoch(nextIndex, 1);
                        log.updateHighWatermark(log.endOffset());
                        TestBatches.freezeSnapshot(
                                log.createNewSnapshot(snapshotId).orElseThrow());
                        log.deleteBeforeSnapshot(snapshotId);
                    }
                } while (nextIndex < batchCount && startNanos + nextIndex * intervalNanos - System.nanoTime() < 0);
                log.flush(true);
                for (int index = firstIndex; index < nextIndex; index++) {
                    latencyMicros[index] = (System.nanoTime() - startNanos - index * intervalNanos) / 1000;
                }
            }
        }
        return latencyMicros;
    }
}
