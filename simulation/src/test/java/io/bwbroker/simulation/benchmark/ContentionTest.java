package io.bwbroker.simulation.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.simulation.benchmark.Race.Shape;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ContentionTest {
    @Test
    void refusesNoRacerThatWouldFit() {
        for (Shape shape : Shape.values()) {
            for (long hopDelayUs : new long[] {500, 10_000}) {
                Race race = new Race(shape, hopDelayUs, 12_000);
                Race.Result result = race.run(0);
                assertThat(result.falseRefusalCount()).as("%s", race).isZero();
                assertThat(result.timeoutCount()).as("%s", race).isZero();
                assertThat(result.retryCount()).as("%s", race).isZero();
            }
        }
    }

    /** A hold lasts longer than a request may wait for it at a link. */
    @ParameterizedTest
    @EnumSource(Shape.class)
    void distanceCausesNoTimeout(Shape shape) {
        assertNoTimeout(new Race(shape, 75_000, 12_000), 0);
    }

    /** A domain takes 2 to 5 ms for a signal, or a replication round 1 s. */
    @Test
    void slowDomainsCauseNoTimeout() {
        assertNoTimeout(new Race(Shape.RING, 500, 100_000), 5_000);
        assertNoTimeout(new Race(Shape.ROUTED_RING, 500, 100_000), 5_000);
        assertNoTimeout(new Race(Shape.ONE_LINK, 500, 12_000), 2_000);
        assertNoTimeout(new Race(Shape.RING, 500, 1_000_000), 0);
    }

    /** Every racer crosses one domain, whose first holds and their answers are 4 or 8 s of work. No hold may outlast the race by 10 s. */
    @ParameterizedTest
    @ValueSource(longs = {5_000, 10_000})
    void overloadedDomainCausesNoTimeoutAndKeepsNoHold(long processingTimeUs) {
        assertNoTimeout(new Race(Shape.ONE_LINK, 500, 12_000), processingTimeUs);
    }

    private static void assertNoTimeout(Race race, long processingTimeUs) {
        Race.Result result = race.run(0, processingTimeUs);
        assertThat(result.falseRefusalCount()).as("%s", race).isZero();
        assertThat(result.timeoutCount()).as("%s", race).isZero();
    }
}
