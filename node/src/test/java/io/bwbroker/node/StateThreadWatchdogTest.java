package io.bwbroker.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateThreadWatchdogTest {
    private static final long INTERVAL_MS = 100;

    private Path statFile;
    private StateThreadWatchdog watchdog;
    private long nowNanos;
    private long cpuMs = 50_000;
    private int keepAliveCount;

    @BeforeEach
    void createWatchdog(@TempDir Path directory) {
        statFile = directory.resolve("stat");
        watchdog = new StateThreadWatchdog(statFile, () -> nowNanos, INTERVAL_MS, () -> keepAliveCount++);
    }

    @Test
    void sendsNothingBeforeDeadline() throws IOException {
        watchdog.setDeadline(TimeUnit.SECONDS.toNanos(1));

        assertThat(countKeepAlives(1_000, "R", 100)).isZero();
    }

    @Test
    void sendsNothingForBlockedThread() throws IOException {
        assertThat(countKeepAlives(1_000, "S", 0)).isZero();
        assertThat(countKeepAlives(1_000, "D", 0)).isZero();
    }

    @Test
    void sendsForThreadThatComputesBetweenDiskReads() throws IOException {
        assertThat(countKeepAlives(1_000, "D", 10)).isEqualTo(9);
    }

    @Test
    void sendsForStarvedThreadUntilDelayLimit() throws IOException {
        assertThat(countKeepAlives(60_000, "R", 0)).isEqualTo(StateThreadWatchdog.MAX_DELAY_MS / INTERVAL_MS);
    }

    @Test
    void sendsForEachIterationUntilProcessorTimeLimit() throws IOException {
        for (int iteration = 0; iteration < 2; iteration++) {
            watchdog.setDeadline(nowNanos);

            assertThat(countKeepAlives(60_000, "R", 100)).isEqualTo(StateThreadWatchdog.MAX_CPU_MS / INTERVAL_MS);
        }
    }

    private int countKeepAlives(long durationMs, String state, long cpuMsPerInterval) throws IOException {
        keepAliveCount = 0;
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += INTERVAL_MS) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(INTERVAL_MS);
            cpuMs += cpuMsPerInterval;
            Files.writeString(
                    statFile, "42 (state) " + state + " 1 42 42 0 -1 4194368 9 0 0 0 " + cpuMs / 10 + " 7 0 0 20 0\n");
            watchdog.checkThread();
        }
        return keepAliveCount;
    }
}
