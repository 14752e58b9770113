package io.bwbroker.raft.storage;

import io.bwbroker.core.api.DiskSpace;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the free space of a node's disk on a thread of its own. See journal/decisions/disk-reserve.md. */
public final class DiskMonitor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);
    private static final long DEFAULT_RESERVE_BYTES = 1L << 30;
    private static final long MAX_RESERVE_BYTES = 1L << 60;
    /** The default reserve is at most this fraction of a volume. */
    private static final int MAX_RESERVE_DIVISOR = 4;
    /** The level returns to {@code SUFFICIENT} only with this fraction of the reserve beyond it, so that it does not oscillate. */
    private static final int HYSTERESIS_DIVISOR = 8;
    /** No node writes faster, so the next measurement precedes the use of the reserve. */
    private static final long MAX_WRITE_BYTES_PER_MS = 256 << 10;

    private static final long MIN_INTERVAL_MS = 100;
    private static final long MAX_INTERVAL_MS = 1000;

    record Volume(long freeBytes, long totalBytes) {}

    private final Supplier<List<Volume>> volumeReader;
    private final LongSupplier compactionBytes;
    /** 0 selects the default. */
    private final long configuredReserveBytes;

    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("disk-monitor").daemon().factory(), (_, _) -> {});
    private volatile DiskUsage usage = DiskUsage.UNMEASURED;

    /** {@code directories} may be on different volumes, of which the fullest counts. */
    public DiskMonitor(List<Path> directories, ReplicaStore store, long configuredReserveBytes) {
        this(() -> readVolumes(directories), store::estimateCompactionBytes, configuredReserveBytes);
    }

    DiskMonitor(Supplier<List<Volume>> volumeReader, LongSupplier compactionBytes, long configuredReserveBytes) {
        if (configuredReserveBytes < 0 || configuredReserveBytes > MAX_RESERVE_BYTES) {
            throw new IllegalArgumentException("bwbroker.diskReserveBytes=" + configuredReserveBytes
                    + " is outside [0, " + MAX_RESERVE_BYTES + "]");
        }
        this.volumeReader = volumeReader;
        this.compactionBytes = compactionBytes;
        this.configuredReserveBytes = configuredReserveBytes;
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    /** Measures once on the calling thread, and then in the background. {@code listener} receives each new level. */
    public void start(Consumer<DiskSpace> listener) {
        DiskSpace previousLevel = usage.level();
        DiskUsage measured = measureUsage();
        if (measured.level() != previousLevel) {
            LOGGER.warn(
                    "event=disk_space_changed level={} free_bytes={} reserve_bytes={}",
                    measured.level(),
                    measured.freeBytes(),
                    measured.reserveBytes());
            listener.accept(measured.level());
        }
        long marginBytes = measured.freeBytes() - measured.reserveBytes();
        var _ = executor.schedule(
                () -> start(listener),
                Math.clamp(marginBytes / MAX_WRITE_BYTES_PER_MS, MIN_INTERVAL_MS, MAX_INTERVAL_MS),
                TimeUnit.MILLISECONDS);
    }

    /** Returns the latest measurement, on any thread. */
    public DiskUsage getUsage() {
        return usage;
    }

    DiskUsage measureUsage() {
        long temporaryBytes = compactionBytes.getAsLong();
        DiskUsage measured = volumeReader.get().stream()
                // A file system that cannot be queried reports no size.
                .filter(volume -> volume.totalBytes() > 0)
                .map(volume -> evaluateVolume(volume, temporaryBytes))
                .max(Comparator.comparing(DiskUsage::level)
                        .thenComparingLong(other -> other.reserveBytes() - other.freeBytes()))
                .orElse(DiskUsage.UNMEASURED);
        usage = measured;
        return measured;
    }

    private DiskUsage evaluateVolume(Volume volume, long temporaryBytes) {
        long reserveBytes = configuredReserveBytes > 0
                ? configuredReserveBytes
                : Math.min(DEFAULT_RESERVE_BYTES, volume.totalBytes() / MAX_RESERVE_DIVISOR);
        long hysteresisBytes = usage.level() == DiskSpace.SUFFICIENT ? 0 : reserveBytes / HYSTERESIS_DIVISOR;
        long availableBytes = volume.freeBytes() - temporaryBytes;
        DiskSpace level = availableBytes >= reserveBytes + hysteresisBytes
                ? DiskSpace.SUFFICIENT
                : availableBytes >= reserveBytes / 2 ? DiskSpace.LOW : DiskSpace.CRITICAL;
        return new DiskUsage(volume.freeBytes(), reserveBytes + temporaryBytes, level);
    }

    private static List<Volume> readVolumes(List<Path> directories) {
        return directories.stream()
                .map(Path::toFile)
                .map(directory -> new Volume(directory.getUsableSpace(), directory.getTotalSpace()))
                .toList();
    }

    @Override
    public void close() {
        executor.close();
    }
}
