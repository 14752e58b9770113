package io.bwbroker.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PolledValueTest {
    @Test
    void discardsAResultThatWasNotRefreshedInTime() throws InterruptedException {
        PolledValue<String> value = new PolledValue<>(() -> "load", Duration.ofMinutes(1), 0);
        while (value.poll().isEmpty()) {
            Thread.sleep(10);
        }

        // Longer than the interval of 1 s plus the tolerated delay of 4 s.
        Thread.sleep(5200);

        assertThat(value.poll()).isEmpty();
        assertThat(value.hasFailed()).isFalse();
    }
}
