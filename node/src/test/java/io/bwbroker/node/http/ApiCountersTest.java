package io.bwbroker.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.bwbroker.proto.Reservation;
import org.junit.jupiter.api.Test;

class ApiCountersTest {
    private static final Reservation CONFIRMED = Reservation.newBuilder()
            .setRequestId("r")
            .setPhase(Reservation.Phase.CONFIRMED)
            .build();

    @Test
    void bucketOfEveryDurationIsAtMostTenPercentWide() {
        for (long nanos = 100_001; nanos < 100e9; nanos += nanos / 100) {
            ApiCounters counters = new ApiCounters();
            counters.countSetup(CONFIRMED, 0, nanos);

            int index = Longs.indexOf(counters.durationCounts, 1);
            double lowerS = ApiCounters.DURATION_BOUNDS_S.get(index - 1);
            assertThat(lowerS).isLessThan(nanos / 1e9);
            assertThat(ApiCounters.DURATION_BOUNDS_S.get(index)).isBetween(nanos / 1e9, 1.100_001 * lowerS);
        }
    }

    @Test
    void durationIncludesTheCallsThatWereAnsweredAsPending() {
        ApiCounters counters = new ApiCounters();
        Reservation pending =
                CONFIRMED.toBuilder().setPhase(Reservation.Phase.COMMITTING).build();

        counters.countSetup(pending, 0, 5_000_000_000L);
        counters.countSetup(pending, 5_000_000_000L, 10_000_000_000L);
        counters.countSetup(CONFIRMED, 10_000_000_000L, 10_355_000_000L);

        assertThat(counters.durationSumS).isEqualTo(10.355);
        assertThat(counters.durationCounts).containsOnlyOnce(1L).containsOnly(0L, 1L);
        counters.countSetup(CONFIRMED, 20_000_000_000L, 20_000_000_000L);
        assertThat(counters.durationSumS).isEqualTo(10.355);
    }
}
