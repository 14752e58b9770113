package io.bwbroker.core.model.calendar;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.MaintenanceWindow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class CalendarTest {
    private record Booking(int startS, int endS, long load) {}

    /** A small {@code secondCount} makes most bookings share a start or touch end to start. */
    @Property(tries = 300)
    void matchesOneCounterPerSecond(@ForAll long seed, @ForAll @IntRange(min = 1, max = 300) int secondCount) {
        Random random = new Random(seed);
        Calendar calendar = new Calendar();
        long[] expectedLoads = new long[secondCount];
        List<Booking> bookings = new ArrayList<>();
        int horizonS = 0;
        for (int step = 0; step < 400; step++) {
            Booking booking = createBooking(random, 0, secondCount);
            if (!bookings.isEmpty() && random.nextInt(3) == 0) {
                Booking removed = bookings.remove(random.nextInt(bookings.size()));
                booking = new Booking(removed.startS, removed.endS, -removed.load);
            } else {
                bookings.add(booking);
            }
            calendar.add(booking.startS, booking.endS, booking.load);
            for (int second = booking.startS; second < booking.endS; second++) {
                expectedLoads[second] += booking.load;
            }
            if (random.nextInt(100) == 0) {
                horizonS += random.nextInt(secondCount - horizonS);
                calendar.prune(horizonS);
            }
            Booking query = createBooking(random, horizonS, secondCount);
            assertThat(calendar.getPeak(query.startS, query.endS))
                    .isEqualTo(Arrays.stream(expectedLoads, query.startS, query.endS)
                            .max()
                            .orElseThrow());
        }
    }

    /** The tree grows to three levels and shrinks to none, with runs of additions between the queries. */
    @Property(tries = 20)
    void matchesOneCounterPerSecondWhileGrowingAndShrinking(@ForAll long seed) {
        Random random = new Random(seed);
        Calendar calendar = new Calendar();
        long[] expectedLoads = new long[20_000];
        List<Booking> bookings = new ArrayList<>();
        for (int i = 0; i < 4_000; i++) {
            int startS = random.nextInt(expectedLoads.length - 500);
            bookings.add(createBooking(random, startS, startS + 500));
        }
        for (int sign : List.of(1, -1)) {
            Collections.shuffle(bookings, random);
            for (Booking booking : bookings) {
                calendar.add(booking.startS, booking.endS, sign * booking.load);
                for (int second = booking.startS; second < booking.endS; second++) {
                    expectedLoads[second] += sign * booking.load;
                }
                if (random.nextInt(20) == 0) {
                    assertThat(calendar.getPeakBound())
                            .isGreaterThanOrEqualTo(
                                    Arrays.stream(expectedLoads).max().orElseThrow());
                    Booking query = createBooking(random, 0, expectedLoads.length);
                    assertThat(calendar.getPeak(query.startS, query.endS))
                            .isEqualTo(Arrays.stream(expectedLoads, query.startS, query.endS)
                                    .max()
                                    .orElseThrow());
                }
            }
        }
        assertThat(calendar.getPeak(0, Long.MAX_VALUE)).isZero();
    }

    @Test
    void countsEachOfManyIdenticalBookings() {
        Calendar calendar = new Calendar();
        for (int i = 0; i < 5000; i++) {
            calendar.add(100, 200, 4000);
        }
        assertThat(calendar.getPeak(0, 300)).isEqualTo(20_000_000);
    }

    @Test
    void bookingsThatTouchDoNotOverlap() {
        Calendar calendar = new Calendar();
        calendar.add(100, 200, 7);
        calendar.add(200, 300, 5);
        assertThat(calendar.getPeak(0, 100)).isZero();
        assertThat(calendar.getPeak(199, 201)).isEqualTo(7);
        assertThat(calendar.getPeak(200, 400)).isEqualTo(5);
        assertThat(calendar.getPeak(300, 400)).isZero();
    }

    @Test
    void staysBalancedUnderAscendingTimes() {
        Calendar calendar = new Calendar();
        for (int second = 0; second < 300_000; second++) {
            calendar.add(second, 1_000_000, 1);
        }
        assertThat(calendar.getPeak(0, 1000)).isEqualTo(1000);
    }

    @Test
    void maintenanceLowersCapacityOnlyInsideItsWindow() {
        LinkCalendar link = new LinkCalendar();
        link.setCapacity(
                100,
                List.of(MaintenanceWindow.newBuilder()
                        .setStartS(50)
                        .setEndS(60)
                        .setCapacityMbps(30)
                        .build()));
        link.getTotal().add(0, 50, 60);
        link.getTotal().add(55, 70, 10);
        assertThat(link.getFreeMbps(0, 50)).isEqualTo(40);
        assertThat(link.getFreeMbps(0, 56)).isEqualTo(20);
        assertThat(link.getFreeMbps(60, 70)).isEqualTo(90);
        assertThat(link.getUncommittedMbps(0, 70)).isEqualTo(30);
    }

    private static Booking createBooking(Random random, int minStartS, int maxEndS) {
        int startS = random.nextInt(minStartS, maxEndS);
        return new Booking(startS, random.nextInt(startS, maxEndS) + 1, 2000L * random.nextInt(1, 4));
    }
}
