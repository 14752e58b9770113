package io.bwbroker.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessorPressureTest {
    private final Path file;
    private final ProcessorPressure pressure;
    private long timeMs;

    ProcessorPressureTest(@TempDir Path directory) {
        file = directory.resolve("cpu");
        pressure = new ProcessorPressure(file, () -> TimeUnit.MILLISECONDS.toNanos(timeMs));
    }

    private int measureAt(long newTimeMs, long stallMs) throws IOException {
        timeMs = newTimeMs;
        Files.writeString(file, "some avg10=1.00 avg60=2.00 avg300=3.00 total=" + stallMs * 1000 + "\nfull total=0\n");
        return pressure.measurePercent();
    }

    @Test
    void approachesThePressureAndForgetsAPeakWhileIdle() throws IOException {
        assertThat(measureAt(1000, 900)).isZero();
        assertThat(measureAt(1250, 1000)).isEqualTo(20);
        assertThat(measureAt(1499, 1200)).isEqualTo(20);
        assertThat(measureAt(1500, 1200)).isEqualTo(50);
        assertThat(measureAt(11_500, 1300)).isEqualTo(2);
    }

    @Test
    void unreadableFileMeansNoPressure() throws IOException {
        measureAt(1000, 900);
        Files.delete(file);
        timeMs = 1250;
        assertThat(pressure.measurePercent()).isZero();
        assertThat(measureAt(1500, 1200)).isZero();
        assertThat(measureAt(1750, 1250)).isEqualTo(10);
    }
}
