package io.bwbroker.core.model.calendar;

import io.bwbroker.proto.MaintenanceWindow;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.LongStream;

/** The capacity that the maintenance windows of one link allow, as a step function of time. */
final class MaintenanceSchedule {
    private static final long UNLIMITED = Long.MAX_VALUE;

    /** Step {@code i} lasts from {@code timesS[i]} until {@code timesS[i + 1]}. */
    private final long[] timesS;

    private final long[] capacitiesMbps;
    /** The steps whose capacity is that of an outage alone. */
    private final BitSet outageSteps = new BitSet();

    MaintenanceSchedule(List<MaintenanceWindow> windows) {
        timesS = windows.stream()
                .flatMapToLong(window -> LongStream.of(window.getStartS(), window.getEndS()))
                .sorted()
                .distinct()
                .toArray();
        capacitiesMbps = new long[timesS.length];
        Queue<MaintenanceWindow> future = new PriorityQueue<>(Comparator.comparingLong(MaintenanceWindow::getStartS));
        Queue<MaintenanceWindow> started =
                new PriorityQueue<>(Comparator.comparingLong(MaintenanceWindow::getCapacityMbps)
                        .thenComparing(MaintenanceSchedule::isOutage));
        future.addAll(windows);
        for (int i = 0; i < timesS.length; i++) {
            while (!future.isEmpty() && future.element().getStartS() <= timesS[i]) {
                started.add(future.remove());
            }
            while (!started.isEmpty() && started.element().getEndS() <= timesS[i]) {
                started.remove();
            }
            capacitiesMbps[i] =
                    started.isEmpty() ? UNLIMITED : started.element().getCapacityMbps();
            outageSteps.set(i, !started.isEmpty() && isOutage(started.element()));
        }
    }

    private static boolean isOutage(MaintenanceWindow window) {
        return window.getId().equals(LinkCalendar.OUTAGE_WINDOW_ID);
    }

    /** Returns the steps on either side of {@code timeS}. */
    LongStream listNearestTimesS(long timeS) {
        int position = Arrays.binarySearch(timesS, timeS);
        int index = position >= 0 ? position : -position - 1;
        return Arrays.stream(timesS, Math.max(0, index - 1), Math.min(timesS.length, index + 2));
    }

    /**
     * Returns the least capacity that {@code load} leaves in a window. An outage leaves 0 whatever the load is, so the load that a
     * replacement shares still counts as free. It visits only the steps in the interval.
     */
    long getRemainingMbps(Calendar load, long startS, long endS) {
        int position = Arrays.binarySearch(timesS, startS);
        long remainingMbps = UNLIMITED;
        for (int i = position >= 0 ? position : Math.max(0, -position - 2);
                i < timesS.length && timesS[i] < endS;
                i++) {
            if (capacitiesMbps[i] != UNLIMITED) {
                long peakMbps = load.getPeak(Math.max(startS, timesS[i]), Math.min(endS, timesS[i + 1]));
                remainingMbps = Math.min(remainingMbps, outageSteps.get(i) ? 0 : capacitiesMbps[i] - peakMbps);
            }
        }
        return remainingMbps;
    }
}
