package io.bwbroker.node;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Tells a busy state thread from one that hangs. While an iteration is overdue and the kernel shows that the thread computes or
 * waits for a processor, the watchdog's own thread sends keep-alives in its place. It sends none for a thread that is blocked, or
 * in an endless loop, and a paused process has no watchdog. See journal/decisions/busy-leader.md.
 */
final class StateThreadWatchdog {
    /** An iteration that has used this much processor time counts as an endless loop. */
    static final long MAX_CPU_MS = 2_000;

    /** An iteration that is overdue by this much hangs, whatever the cause. */
    static final long MAX_DELAY_MS = 10_000;

    /** Linux reports processor time in ticks of USER_HZ, which is 100. */
    private static final long MS_PER_TICK = 10;

    private final Path statFile;
    private final LongSupplier monotonicNanos;
    private final long intervalNanos;
    private final Runnable keepAliveSender;
    private volatile long deadlineNanos;

    // These belong to the watchdog's thread.
    private long missedDeadlineNanos = Long.MIN_VALUE;
    private long firstCpuMs;
    private long lastCpuMs;

    /** {@code statFile} is the state thread's file of proc_pid_stat(5). */
    StateThreadWatchdog(Path statFile, LongSupplier monotonicNanos, long intervalMs, Runnable keepAliveSender) {
        this.statFile = statFile;
        this.monotonicNanos = monotonicNanos;
        this.intervalNanos = TimeUnit.MILLISECONDS.toNanos(intervalMs);
        this.keepAliveSender = keepAliveSender;
        deadlineNanos = monotonicNanos.getAsLong();
    }

    /** Returns the stat file of the calling thread, which exists only on Linux. */
    static Path locateStatFile() {
        Path link = Path.of("/proc/thread-self/stat");
        try {
            return link.toRealPath();
        } catch (IOException _) {
            return link;
        }
    }

    void start() {
        if (Files.exists(statFile)) {
            Thread.ofPlatform().daemon().name("watchdog").start(() -> {
                while (true) {
                    LockSupport.parkNanos(intervalNanos);
                    checkThread();
                }
            });
        }
    }

    /** The state thread will poll the replica again by {@code newDeadlineNanos}, unless it is busy or hangs. */
    void setDeadline(long newDeadlineNanos) {
        deadlineNanos = newDeadlineNanos;
    }

    void checkThread() {
        long currentDeadlineNanos = deadlineNanos;
        long delayNanos = monotonicNanos.getAsLong() - currentDeadlineNanos;
        if (delayNanos < intervalNanos / 2 || delayNanos > TimeUnit.MILLISECONDS.toNanos(MAX_DELAY_MS)) {
            return;
        }
        List<String> fields;
        try {
            String line = Files.readString(statFile, StandardCharsets.ISO_8859_1);
            fields = Splitter.on(' ').splitToList(line.substring(line.lastIndexOf(')') + 2));
        } catch (IOException _) {
            // The thread has ended, or the process has no free file descriptor.
            return;
        }
        long cpuMs = MS_PER_TICK * (Long.parseLong(fields.get(11)) + Long.parseLong(fields.get(12)));
        if (currentDeadlineNanos != missedDeadlineNanos) {
            missedDeadlineNanos = currentDeadlineNanos;
            firstCpuMs = cpuMs;
            lastCpuMs = cpuMs;
        }
        if ((fields.getFirst().equals("R") || cpuMs > lastCpuMs) && cpuMs - firstCpuMs < MAX_CPU_MS) {
            keepAliveSender.run();
        }
        lastCpuMs = cpuMs;
    }
}
