package io.bwbroker.node;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Raises the priority of a busy state thread that waits for a processor. Linux queues the threads that it wakes on its own core, so a hub
 * gets half of a core while others are idle, and limits the whole federation. See journal/decisions/hub-priority.md. Not thread-safe.
 */
final class StateThreadPriority {
    private static final int RAISED_NICE_CHANGE = -10;

    private static final long PERIOD_NANOS = 250_000_000;
    /** An idle thread thus reads its statistics less often. */
    private static final int MIN_ITERATION_COUNT = 16;

    private static final double MIN_RUN_SHARE_TO_RAISE = 0.35;
    private static final double MIN_WAIT_SHARE_TO_RAISE = 0.1;
    private static final double MIN_RUN_SHARE_TO_KEEP = 0.25;

    private final Path schedulerStatisticsFile;
    private final IntPredicate niceChanger;
    private boolean available = true;
    private boolean raised;
    private int iterationCount;
    private long sampleTimeNanos;
    private long runNanos;
    private long waitNanos;

    /** {@code niceChanger} acts as {@link #changeNiceValue}. */
    StateThreadPriority(Path schedulerStatisticsFile, IntPredicate niceChanger, long nowNanos) {
        this.schedulerStatisticsFile = schedulerStatisticsFile;
        this.niceChanger = niceChanger;
        sampleTimeNanos = nowNanos;
    }

    /** Adds {@code change} to the nice value of the calling thread, and returns whether it could. Only the native image implements it. */
    static boolean changeNiceValue(int change) {
        return false;
    }

    /** The state thread calls it in each iteration. After one failure it does nothing. */
    void updatePriority(long nowNanos) {
        long elapsedNanos = nowNanos - sampleTimeNanos;
        if (!available || (++iterationCount < MIN_ITERATION_COUNT && !raised) || elapsedNanos < PERIOD_NANOS) {
            return;
        }
        long previousRunNanos = runNanos;
        long previousWaitNanos = waitNanos;
        iterationCount = 0;
        sampleTimeNanos = nowNanos;
        readStatistics();
        double runShare = (double) (runNanos - previousRunNanos) / elapsedNanos;
        double waitShare = (double) (waitNanos - previousWaitNanos) / elapsedNanos;
        boolean isNeeded = raised
                ? runShare >= MIN_RUN_SHARE_TO_KEEP
                : runShare >= MIN_RUN_SHARE_TO_RAISE && waitShare >= MIN_WAIT_SHARE_TO_RAISE;
        if (isNeeded != raised) {
            raised = isNeeded;
            available = niceChanger.test(raised ? RAISED_NICE_CHANGE : -RAISED_NICE_CHANGE);
        }
    }

    /** The fields are in Linux's Documentation/scheduler/sched-stats.rst. */
    private void readStatistics() {
        try {
            List<String> fields = Splitter.on(' ').splitToList(Files.readString(schedulerStatisticsFile));
            runNanos = Long.parseLong(fields.get(0));
            waitNanos = Long.parseLong(fields.get(1));
        } catch (IOException | RuntimeException _) {
            // The file is missing or malformed, or the process has no free file descriptor. The thread then counts as
            // idle.
        }
    }
}
