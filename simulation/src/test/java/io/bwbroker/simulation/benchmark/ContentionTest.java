package io.bwbroker.simulation.benchmark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.simulation.benchmark.Race.Shape;
import org.junit.jupiter.api.Test;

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

    /** A domain takes 2 to 5 ms for a signal, or a replication round 1 s. */
    @Test
    void slowDomainsCauseNoTimeout() {
        assertNoTimeout(new Race(Shape.RING, 500, 100_000), 5_000);
        assertNoTimeout(new Race(Shape.ROUTED_RING, 500, 100_000), 5_000);
        assertNoTimeout(new Race(Shape.ONE_LINK, 500, 12_000), 2_000);
        assertNoTimeout(new Race(Shape.RING, 500, 1_000_000), 0);
    }

    /** The known issue replica-9. The right count is 0. */
    @Test
    void expectedFailureOverloadedDomainCausesTimeouts() {
        assertThat(new Race(Shape.ONE_LINK, 500, 12_000).run(0, 5_000).timeoutCount())
                .isPositive();
    }

    /** The known issue replica-8. The race must end without this error. */
    @Test
    void expectedFailureStarvedDomainKeepsHolds() {
        assertThatThrownBy(() -> new Race(Shape.ONE_LINK, 500, 12_000).run(0, 10_000))
                .hasMessageContaining("has leaked the hold");
    }

    private static void assertNoTimeout(Race race, long processingTimeUs) {
        Race.Result result = race.run(0, processingTimeUs);
        assertThat(result.falseRefusalCount()).as("%s", race).isZero();
        assertThat(result.timeoutCount()).as("%s", race).isZero();
    }
}
