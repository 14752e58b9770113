package io.bwbroker.core.model.calendar;

import java.util.List;
import java.util.Random;

/** Prints the time and the heap that a reservation at distinct times takes on two links. Argument: the reservation count. */
public final class CalendarBenchmark {
    private CalendarBenchmark() {}

    public static void main(String[] arguments) {
        int count = Integer.parseInt(arguments[0]);
        List<LinkCalendar> links = List.of(new LinkCalendar(), new LinkCalendar());
        links.forEach(link -> link.setCapacity(Long.MAX_VALUE / 2, List.of()));
        Random random = new Random(1);
        long startBytes = measureLiveBytes();
        long startNanos = System.nanoTime();
        for (int index = 0; index < count; index++) {
            long startS = random.nextInt(63_000_000);
            long endS = startS + random.nextInt(7_200, 14_400);
            for (LinkCalendar link : links) {
                if (link.hasFreeCapacity(startS, endS, 1)) {
                    link.getTotal().add(startS, endS, 1);
                    link.getCommitted().add(startS, endS, 1);
                }
            }
        }
        long nanos = System.nanoTime() - startNanos;
        System.out.printf(
                "ns_per_reservation=%d bytes_per_reservation=%d peak=%d%n",
                nanos / count,
                (measureLiveBytes() - startBytes) / count,
                links.getFirst().getTotal().getPeak(0, Long.MAX_VALUE));
    }

    private static long measureLiveBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
