package io.bwbroker.cli.support.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DelaysTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            40ms         | Max delay              | 40000
            12,5 MS      | max_delay_us           | 12500
            0.125        | Max latency ms         | 125
            40           | Max delay (ms)         | 40000
            800          | max_delay_us           | 800
            800          | Max delay [\u00B5s]    | 800
            800 \u03BCs  | Max delay (ms)         | 800
            0.1          | Max delay seconds      | 100000
            1,250.5      | Max delay milliseconds | 1250500
            0            | Max delay msec         | 0
            """)
    void unitOfTheValueOverridesThatOfTheHeading(String text, String heading, long expectedUs)
            throws InvalidValueException {
        assertThat(Delays.parseDelayUs(text, Delays.findUnit(heading), null)).isEqualTo(expectedUs);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            40     | Max delays         | has no unit
            2      | Max delay (frames) | has no unit
            40,000 | max_delay_us       | is ambiguous
            0.5    | max_delay_us       | is not a whole number
            -4 ms  | Max delay          | is not a delay
            4 min  | Max delay          | is not a delay
            """)
    void rejectsAnUnclearValue(String text, String heading, String expectedCause) {
        assertThatThrownBy(() -> Delays.parseDelayUs(text, Delays.findUnit(heading), null))
                .hasMessageContaining(expectedCause);
    }
}
