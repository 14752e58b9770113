package io.bwbroker.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProcessorLoadTest {
    private final Path directory;
    private final ProcessorLoad load;
    private long timeMs;
    private int coreCount = 1;

    ProcessorLoadTest(@TempDir Path directory) {
        this.directory = directory;
        load = new ProcessorLoad(directory, () -> TimeUnit.MILLISECONDS.toNanos(timeMs));
    }

    /** The machine has one tick per millisecond. */
    private int measureAt(long newTimeMs, long ownTicks, long otherTicks, long stealTicks) throws IOException {
        timeMs = newTimeMs;
        long idleTicks = newTimeMs - ownTicks - otherTicks;
        Files.writeString(
                directory.resolve("stat"),
                "cpu  %d 0 %d %d %d 0 0 %d 0 0\n"
                                .formatted(ownTicks, otherTicks, idleTicks / 2, idleTicks - idleTicks / 2, stealTicks)
                        + IntStream.range(0, coreCount)
                                .mapToObj("cpu%d 1\n"::formatted)
                                .collect(Collectors.joining()));
        Files.writeString(
                Files.createDirectories(directory.resolve("self")).resolve("stat"),
                "7 (a) b) S 1 7 7 0 -1 4194304 90 0 0 0 %d %d 0 0 20 0\n"
                        .formatted(ownTicks / 2, ownTicks - ownTicks / 2));
        Files.writeString(directory.resolve("self/status"), "Cpus_allowed:\tff\n");
        return load.measurePercent();
    }

    /** Of the four cores, 0 runs ordinary processes, 1 runs processes with a positive nice value, and 2 and 33 idle. */
    @ParameterizedTest
    @CsvSource({"'2,00000007', 0, 25", "'2,00000007', 5, 50", "'2,00000001', 0, 50", "1, 0, 100", "6, 0, 0", "6, 5, 50"
    })
    void countsOnlyProcessesThatCompeteForTheAllowedCores(String mask, int niceValue, int expectedPercent)
            throws IOException {
        Path self = Files.createDirectory(directory.resolve("self"));
        Files.writeString(self.resolve("status"), "Name:\ta\nCpus_allowed:\t" + mask + "\nCpus_allowed_list:\t0\n");
        Files.writeString(self.resolve("stat"), "7 (a) S 1 7 7 0 -1 4194304 90 0 0 0 0 0 0 0 20 " + niceValue + "\n");
        for (timeMs = 1000; timeMs <= 100_000; timeMs *= 100) {
            Files.writeString(directory.resolve("stat"), """
                    cpu  %1$d %1$d 0 %2$d 0 0 0 0 0 0
                    cpu0 %1$d 0 0 0 0 0 0 0 0 0
                    cpu1 0 %1$d 0 0 0 0 0 0 0 0
                    cpu2 0 0 0 %1$d 0 0 0 0 0 0
                    cpu33 0 0 0 %1$d 0 0 0 0 0 0
                    intr 0
                    """.formatted(timeMs, 2 * timeMs));
            load.measurePercent();
        }

        assertThat(load.measurePercent()).isBetween(expectedPercent - 1, expectedPercent);
    }

    @Test
    void approachesTheLoadAndForgetsAPeakWhileIdle() throws IOException {
        assertThat(measureAt(1000, 0, 900, 0)).isZero();
        assertThat(measureAt(1250, 0, 950, 0)).isEqualTo(10);
        assertThat(measureAt(1499, 0, 1025, 100)).isEqualTo(10);
        assertThat(measureAt(1500, 0, 1025, 100)).isEqualTo(20);
        assertThat(measureAt(1750, 0, 1225, 100)).as("a rise to 80%").isEqualTo(65);
        assertThat(measureAt(2000, 0, 1250, 100)).as("a fall to 10%").isEqualTo(37);
        assertThat(measureAt(12_000, 0, 1350, 100)).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"8, 8, 65", "8, 7, 0", "2, 8, 0"})
    void frequentCallsOnManyCoresDetectABurstWithinHalfAPeriod(int allowedCoreCount, int callCount, int expectedPercent)
            throws IOException {
        coreCount = allowedCoreCount;
        measureAt(1000, 0, 0, 0);
        for (int index = 1; index < callCount; index++) {
            assertThat(measureAt(1100, 0, 80, 0)).isZero();
        }

        assertThat(measureAt(1125, 0, 100, 0)).isEqualTo(expectedPercent);
    }

    @Test
    void ownWorkIsNoLoad() throws IOException {
        measureAt(1000, 0, 0, 0);
        assertThat(measureAt(1250, 200, 0, 0)).isZero();
    }

    @Test
    void missingFilesMeanNoLoad() {
        for (timeMs = 1000; timeMs < 2000; timeMs += 250) {
            assertThat(load.measurePercent()).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "cpu  x", "cpu  1 0 1 1 18446744073709551615 0 0 0 0 0"})
    void unusualFilesMeanNoLoad(String content) throws IOException {
        measureAt(1000, 0, 0, 0);
        for (String name : new String[] {"stat", "self/stat"}) {
            Files.writeString(directory.resolve(name), content);
            timeMs += 1000;
            assertThat(load.measurePercent()).isZero();
        }
    }
}
