package io.bwbroker.node.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.bwbroker.core.api.InvalidInputException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimestampsTest {
    @Property
    void agreesWithJavaTime(
            @ForAll @LongRange(min = -62_000_000_000L, max = 253_000_000_000L) long timeS,
            @ForAll @IntRange(max = 999_999_999) int nanos,
            @ForAll @IntRange(min = -1_080, max = 1_080) int offsetMinutes) {
        String text = DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                Instant.ofEpochSecond(timeS, nanos).atOffset(ZoneOffset.ofTotalSeconds(60 * offsetMinutes)));
        assertThat(Timestamps.parseTime("start", text)).isEqualTo(timeS);
        assertThat(Timestamps.formatTime(timeS))
                .isEqualTo(Instant.ofEpochSecond(timeS).toString());
    }

    @ParameterizedTest
    @CsvSource({
        "2027-03-06t19:45:00z, 2027-03-06T19:45:00Z",
        "2027-03-06T19:45:00.9999999999999-00:00, 2027-03-06T19:45:00Z",
        "2027-03-06T23:59:00+23:59, 2027-03-06T00:00:00Z",
        "2016-12-31T23:59:60Z, 2016-12-31T23:59:59Z"
    })
    void acceptsAllOfRfc3339(String text, Instant expected) {
        assertThat(Timestamps.parseTime("start", text)).isEqualTo(expected.getEpochSecond());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "2027-03-06",
                "2027-03-06T19:45Z",
                "2027-03-06T19:45:00",
                "2027-03-06T19:45:00.5",
                "2027-03-06T19:45:00.Z",
                "2027-03-06T19:45:00+0100",
                "2027-03-06T19:45:00+24:00",
                "2027-03-06T19:45:00Z ",
                "2027-02-29T19:45:00Z",
                "2027-03-06T24:00:00Z",
                "2027-03-06T19:45:61Z",
                "9999-12-31T23:59:59-01:00"
            })
    void rejectsInvalidTime(String text) {
        assertThatExceptionOfType(InvalidInputException.class)
                .isThrownBy(() -> Timestamps.parseTime("start", text))
                .withMessageStartingWith("start: ");
    }
}
