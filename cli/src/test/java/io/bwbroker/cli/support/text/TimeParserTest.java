package io.bwbroker.cli.support.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.cli.support.text.TimeParser.DateOrder;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeParserTest {
    private static final ZoneId BERLIN = ZoneId.of("Europe/Berlin");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2027-03-06T19:45:00Z                |     | 2027-03-06T19:45:00Z
            2027-03-06t19:45:00.000z            |     | 2027-03-06T19:45:00Z
            2027-03-06 19:45 +0530              |     | 2027-03-06T14:15:00Z
            2027-03-06 19:45 GMT-5:30           |     | 2027-03-07T01:15:00Z
            2027-03-06 19:45 UTC                |     | 2027-03-06T19:45:00Z
            2027/7/6 19:45                      | DMY | 2027-07-06T17:45:00Z
            06.03.2027 19:45                    |     | 2027-03-06T18:45:00Z
            16/03/27 24:00                      |     | 2027-03-16T23:00:00Z
            3/16/2027 12:05 AM                  |     | 2027-03-15T23:05:00Z
            03/03/2027 12:05 pm                 |     | 2027-03-03T11:05:00Z
            03/04/2027 9:00                     | DMY | 2027-04-03T07:00:00Z
            03/04/2027 9:00                     | MDY | 2027-03-04T08:00:00Z
            27-03-28 9:00                       | YMD | 2027-03-28T07:00:00Z
            6-Mar-27 19:45                      |     | 2027-03-06T18:45:00Z
            Saturday, March 6th, 2027 at 7:45PM |     | 2027-03-06T18:45:00Z
            2027-10-31 02:30+01:00              |     | 2027-10-31T01:30:00Z
            2027-03-06 19:45-05:00              |     | 2027-03-07T00:45:00Z
            2027-03-06 03:00 -05:00             |     | 2027-03-06T08:00:00Z
            2027-03-06T03:00-05:00              |     | 2027-03-06T08:00:00Z
            2027-03-06 03:00:00-05              |     | 2027-03-06T08:00:00Z
            22 Feb 2028 - 17:00                 |     | 2028-02-22T16:00:00Z
            22 Feb 2028 \u2013 17:00                 |     | 2028-02-22T16:00:00Z
            Sat 6 Mar 2027 @ 7.45pm             |     | 2027-03-06T18:45:00Z
            6th of March 2027, 7 p.m.           |     | 2027-03-06T18:00:00Z
            March 6, 2027 7:45 p.m. ET          |     | 2027-03-07T00:45:00Z
            July 6, 2027 7:45 PM EDT            |     | 2027-07-06T23:45:00Z
            6 March 2027 12 noon                |     | 2027-03-06T11:00:00Z
            06.03.2027, 19.45 Uhr               |     | 2027-03-06T18:45:00Z
            16/03/2027 19h45                    |     | 2027-03-16T18:45:00Z
            16/03/2027 19h                      |     | 2027-03-16T18:00:00Z
            19:45 16/03/2027                    |     | 2027-03-16T18:45:00Z
            7:45 PM, Sat 6 March 2027           |     | 2027-03-06T18:45:00Z
            19:45 Sat 6 March 2027              |     | 2027-03-06T18:45:00Z
            19:45 March 6, 2027                 |     | 2027-03-06T18:45:00Z
            19:45 UTC on 6 March 2027           |     | 2027-03-06T19:45:00Z
            20270306T194500Z                    |     | 2027-03-06T19:45:00Z
            TZID=Asia/Tokyo:20270306T194500     |     | 2027-03-06T10:45:00Z
            2027-03-06 19:45 America/New_York   |     | 2027-03-07T00:45:00Z
            2027-10-31 02:30 CEST               |     | 2027-10-31T00:30:00Z
            2027-03-06 19:45 (UTC)              |     | 2027-03-06T19:45:00Z
            Sat, 06 Mar 2027 19:45:00 +0000     |     | 2027-03-06T19:45:00Z
            Sat Mar 06 2027 19:45:00 GMT+0100 (Central European Standard Time) | | 2027-03-06T18:45:00Z
            2027-03-06T19:45+09:00[Asia/Tokyo]  |     | 2027-03-06T10:45:00Z
            """)
    void readsUnambiguousTimes(String text, DateOrder dateOrder, Instant expected) throws InvalidValueException {
        assertThat(new TimeParser(BERLIN, dateOrder).parseTime(text)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            03/04/2027 19:45         | 2027-04-03 or 2027-03-04; pass --date-order
            27-03-28 19:45           | the year can be 2027 or 2028
            2027-10-31 02:30         | add the offset +02:00 or +01:00
            2027-03-28 02:30         | does not exist in Europe/Berlin
            2027-02-29 10:00         | is not a valid time
            2027-03-06 19:45 IST     | zone abbreviation IST
            2027-03-06 19:45 PM      | needs 1 to 12
            2027-03-06 19:45:00.5Z   | whole seconds
            Sun 2027-03-06 19:45     | wrong weekday
            2027-03-06               | is not a date with a time of day
            2027-03-06 09:00-11:00   | it can be a range
            2027-03-06 15:00-17:00   | it can be a range
            6 Mar 2027 22:00-01:00   | it can be a range
            6 Mar 2027 15:00 - 17:00 | has no readable date
            2027-03-06 19:45 -17:00  | which no zone has
            2027-07-06 19:45 CET     | not in use on that date
            2027-07-06 19:45 BST     | zone abbreviation BST
            2027-03-06 19:45 CST     | zone abbreviation CST
            2027-03-06 24:30         | from 00:00 to 24:00
            2027-03-06 1\u00B2:00    | is not a date with a time of day
            Sat 6 Mar 19:45          | with a year
            46452.82                 | is not a date with a time of day
            """)
    void rejectsAmbiguousAndInvalidTimes(String text, String expectedMessage) {
        assertThatThrownBy(() -> new TimeParser(BERLIN, null).parseTime(text))
                .isInstanceOf(InvalidValueException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void readsAnAbbreviationOfTheGivenZone() throws InvalidValueException {
        assertThat(new TimeParser(ZoneId.of("Europe/London"), null).parseTime("2027-07-06 19:45 BST"))
                .isEqualTo("2027-07-06T18:45:00Z");
        assertThat(new TimeParser(ZoneId.of("Asia/Shanghai"), null).parseTime("2027-01-06 19:45 CST"))
                .isEqualTo("2027-01-06T11:45:00Z");
    }

    @Test
    void requiresAZoneForALocalTimeButNotForADate() throws InvalidValueException {
        TimeParser parser = new TimeParser(null, null);

        assertThatThrownBy(() -> parser.parseTimeOrDate("2027-03-06 19:45")).hasMessageContaining("pass --timezone");
        for (String date : List.of("2027-03-06", "06.03.2027", "6 Mar 27", "March 6, 2027", "20270306")) {
            assertThat(parser.parseTimeOrDate(date)).as(date).isEqualTo("2027-03-06T00:00:00Z");
        }
    }
}
