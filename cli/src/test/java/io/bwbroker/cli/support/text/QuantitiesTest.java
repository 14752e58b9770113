package io.bwbroker.cli.support.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuantitiesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2,000      | . | 2000000000
            2,000      | , | 2000000
            2.000      | , | 2000000000
            $1,250.50  |   | 1250500000
            1.250,50   |   | 1250500000
            99,50 USD  | . | 99500000
            1,250,000  |   | 1250000000000
            1.250.000  |   | 1250000000000
            0,125      |   | 125000
            """)
    void readsAPrice(String text, Character decimalSeparator, long expectedMicros) throws InvalidValueException {
        assertThat(Quantities.parsePriceAsMicros(text, "USD", decimalSeparator)).isEqualTo(expectedMicros);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2,000   | --decimal-separator
            1,25,0  | is not a positive number
            12,5.00 | is not a positive number
            """)
    void rejectsAnAmbiguousOrMalformedPrice(String text, String expectedMessage) {
        assertThatThrownBy(() -> Quantities.parsePriceAsMicros(text, "USD", null))
                .hasMessageContaining(expectedMessage);
    }
}
