package io.bwbroker.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.core.api.DiskSpace;
import io.bwbroker.raft.storage.DiskMonitor.Volume;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DiskMonitorTest {
    private volatile List<Volume> volumes = List.of();
    private final DiskMonitor monitor = new DiskMonitor(() -> volumes, () -> 0, 800);

    @Test
    void levelReturnsOnlyBeyondTheReserve() {
        assertThat(LongStream.of(800, 799, 399, 400, 899, 900)
                        .mapToObj(freeBytes -> measure(freeBytes, 10_000).level()))
                .containsExactly(
                        DiskSpace.SUFFICIENT,
                        DiskSpace.LOW,
                        DiskSpace.CRITICAL,
                        DiskSpace.LOW,
                        DiskSpace.LOW,
                        DiskSpace.SUFFICIENT);
    }

    @Test
    void defaultReserveIsAtMostAQuarterOfTheVolumePlusTheSpaceForCompactions() {
        DiskMonitor defaultMonitor = new DiskMonitor(() -> volumes, () -> 100, 0);

        volumes = List.of(new Volume(349, 1_000));
        assertThat(defaultMonitor.measureUsage()).isEqualTo(new DiskUsage(349, 350, DiskSpace.LOW));
        volumes = List.of(new Volume(349, 1L << 40));
        assertThat(defaultMonitor.measureUsage().reserveBytes()).isEqualTo((1L << 30) + 100);
    }

    @Test
    void fullestVolumeCountsUnlessItHasNoSize() {
        volumes = List.of(new Volume(5_000, 10_000), new Volume(700, 10_000), new Volume(0, 0));

        assertThat(monitor.measureUsage()).isEqualTo(new DiskUsage(700, 800, DiskSpace.LOW));
    }

    @Test
    void reportsEachNewLevel() throws InterruptedException {
        BlockingQueue<DiskSpace> levels = new LinkedBlockingQueue<>();
        volumes = List.of(new Volume(0, 10_000));
        try (monitor) {
            monitor.start(levels::add);
            assertThat(levels.remove()).isEqualTo(DiskSpace.CRITICAL);

            volumes = List.of(new Volume(5_000, 10_000));
            assertThat(levels.poll(5, TimeUnit.MINUTES)).isEqualTo(DiskSpace.SUFFICIENT);
        }
    }

    @Test
    void rejectsANegativeReserve() {
        assertThatThrownBy(() -> new DiskMonitor(List::of, () -> 0, -1))
                .hasMessageStartingWith("bwbroker.diskReserveBytes=-1 is outside [0, ");
    }

    private DiskUsage measure(long freeBytes, long totalBytes) {
        volumes = List.of(new Volume(freeBytes, totalBytes));
        return monitor.measureUsage();
    }
}
