package io.bwbroker.simulation.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions.ContentionPolicy;
import io.bwbroker.simulation.benchmark.Race.Shape;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ContentionTest {
    @ParameterizedTest
    @EnumSource
    void refusesNoRacerThatWouldFit(ContentionPolicy policy) {
        for (Shape shape : Shape.values()) {
            for (long hopDelayUs : new long[] {500, 10_000}) {
                Race race = new Race(shape, policy, hopDelayUs, 12_000);
                Race.Result result = race.run(0);
                assertThat(result.falseRefusalCount()).as("%s", race).isZero();
                assertThat(result.timeoutCount()).as("%s", race).isZero();
            }
        }
    }
}
