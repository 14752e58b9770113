package io.bwbroker.cli.booking.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.cli.support.text.TimeParser;
import io.bwbroker.client.RouteOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads the layouts of fixture lists, calendar exports and workbooks. */
class PublishedSheetTest {
    private static final String FEED_HEADER = "request_id,source,destination,gbps,";
    private static final String TIMES = "2028-02-19T15:00Z,2028-02-19T17:00Z";

    private final RowErrors errors = new RowErrors();
    private Map<Column, String> headingsByColumn = Map.of();
    private ZoneId zone = ZoneId.of("Europe/London");

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Date,Start,End,Home,Away | 19/02/2028,15:00,17:00,Oakmere,Thornwick | 2028-02-19T15:00 | 2028-02-19T17:00
            start,end | 22 Feb 2028 - 17:00,22 Feb 2028 - 19:00 | 2028-02-22T17:00 | 2028-02-22T19:00
            Date,Kick-off,End | Sat 19 Feb 2028,10.30pm,1am | 2028-02-19T22:30 | 2028-02-20T01:00
            date,start,end | 2028-02-19 00:00:00,2200,2400 | 2028-02-19T22:00 | 2028-02-20T00:00
            date,start,end | 2028-03-25,23:00,03:00 | 2028-03-25T23:00 | 2028-03-26T02:00
            date,start,end | 2028-03-26,22:00,01:30 | 2028-03-26T21:00 | 2028-03-27T00:30
            date,start,end | 2028-02-19,7:00 PM ET,10:00 PM | 2028-02-20T00:00 | 2028-02-20T03:00
            start,end | 2028-02-19T23:00+01:00,01:00 | 2028-02-19T22:00 | 2028-02-20T00:00
            Start Date,Start Time,End Date,End Time | 2/19/2028,9:00 PM,2/21/2028,9:00 PM | 2028-02-19T21:00 | 2028-02-21T21:00
            Start Date,End Date | 2028-02-19 15:00,2028-02-19 17:00 | 2028-02-19T15:00 | 2028-02-19T17:00
            date,start,end | 2020-01-01,2028-02-19T15:00Z,2028-02-19T17:00Z | 2028-02-19T15:00 | 2028-02-19T17:00
            date,Start (CET),End | 2028-02-19,15:00,17:00 | 2028-02-19T14:00 | 2028-02-19T16:00
            date,Start (local),End (UTC) | 2028-07-19,15:00,17:00 | 2028-07-19T14:00 | 2028-07-19T17:00
            date,Start (UTC),End (local) | 2028-07-19,15:00,18:00 | 2028-07-19T15:00 | 2028-07-19T17:00
            date,start,end date,end | 2028-02-19,7pm ET,2028-02-20,1am | 2028-02-20T00:00 | 2028-02-20T06:00
            start_utc,end_utc | 2028-07-19 15:00,2028-07-19 17:00 | 2028-07-19T15:00 | 2028-07-19T17:00
            date,start,end,Time Zone | 2028-02-19,15:00,17:00,Asia/Tokyo | 2028-02-19T06:00 | 2028-02-19T08:00
            date,start,end | 2028-02-19,7:30p,11p | 2028-02-19T19:30 | 2028-02-19T23:00
            date,start,end | 2028-02-19,11:30a PT,1:30 P | 2028-02-19T19:30 | 2028-02-19T21:30
            date,start,end | 2028-02-19,24:30,26:00 | 2028-02-20T00:30 | 2028-02-20T02:00
            date,start,end | 2028-02-19,24:30,01:30 | 2028-02-20T00:30 | 2028-02-20T01:30
            start,duration | 2028-02-19 15:00,2:30 | 2028-02-19T15:00 | 2028-02-19T17:30
            start,duration | 2028-02-19 15:00,1 hr 45 mins | 2028-02-19T15:00 | 2028-02-19T16:45
            start,duration | 2028-02-19 15:00,PT2H | 2028-02-19T15:00 | 2028-02-19T17:00
            start,Duration (min) | 2028-02-19 15:00,150 | 2028-02-19T15:00 | 2028-02-19T17:30
            start,duration,status | 2028-02-19 15:00,2h,Postponed from 5 Feb | 2028-02-19T15:00 | 2028-02-19T17:00
            Start (Zulu),duration | 2028-07-19 15:00,2h | 2028-07-19T15:00 | 2028-07-19T17:00
            start,Length | 2028-02-19 15:00,2h30 | 2028-02-19T15:00 | 2028-02-19T17:30
            Date,Kick-off,On air*,Off air* | 2028-02-19,15:00,14:00,17:30 | 2028-02-19T14:00 | 2028-02-19T17:30
            start,end | 2028-02-19 16:00 GMT+1,18:00 | 2028-02-19T15:00 | 2028-02-19T17:00
            date,Start UTC*,End UTC: | 2028-07-19,15:00,17:00 | 2028-07-19T15:00 | 2028-07-19T17:00
            date,Start U.T.C. (hh:mm),End | 2028-07-19,15:00,17:00 | 2028-07-19T15:00 | 2028-07-19T17:00
            start,Hours,Minutes | 2028-02-19 15:00,2.5,150 | 2028-02-19T15:00 | 2028-02-19T17:30
            start,Hours,Minutes | 2028-02-19 15:00,1.67,100 | 2028-02-19T15:00 | 2028-02-19T16:40
            start,Hours,Minutes | 2028-02-19 15:00,1.70,100 | 2028-02-19T15:00 | 2028-02-19T16:40
            start,Hours,Minutes | 2028-02-19 15:00,1.66666666666667,100 | 2028-02-19T15:00 | 2028-02-19T16:40
            start,Duration (h),Minutes | 2028-02-19 15:00,1.7,100 | 2028-02-19T15:00 | 2028-02-19T16:42
            date,start,end | 2028-02-19,7:30pm-05:00,10:30pm-05:00 | 2028-02-20T00:30 | 2028-02-20T03:30
            date,start,end | 2028-02-19,3:00pm-05:00,5:00pm-05:00 | 2028-02-19T20:00 | 2028-02-19T22:00
            date,start,end | 2028-02-19,10:30pm-03:00,3:00am -03:00 | 2028-02-20T01:30 | 2028-02-20T06:00
            start,duration | 19 Feb 2028 11 AM-0800,2h | 2028-02-19T19:00 | 2028-02-19T21:00
            start,Hours,Minutes | 2028-02-19 15:00,0,45 | 2028-02-19T15:00 | 2028-02-19T15:45
            start,hours | 2028-02-19 15:00,2.5 | 2028-02-19T15:00 | 2028-02-19T17:30
            start,end,duration | 2028-02-19 15:00,18:00,90m | 2028-02-19T15:00 | 2028-02-19T18:00
            """)
    void readsTheInterval(String header, String cells, String expectedStart, String expectedEnd) throws IOException {
        List<ScheduleRow> rows = parseText(FEED_HEADER + header + "\nm1,a,b,6," + cells);

        assertThat(errors.listMessages()).isEmpty();
        assertThat(rows.getFirst().start()).isEqualTo(expectedStart + ":00Z");
        assertThat(rows.getFirst().end()).isEqualTo(expectedEnd + ":00Z");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            start,end            | 15:00,17:00              | has no date
            date,start,end       | ,15:00,17:00             | date is empty
            date,start,end       | 2028-02-19,17:00,15:00   | is not after the start
            date,start,end       | 2028-02-19,15:00,15:00   | is not after the start
            date,start,end       | 2028-02-19,7:45,9:45 PM  | only one of start and end has AM or PM
            date,start,end       | 2028-02-19,0.50,0.55     | has no readable time of day
            date,start,end       | 2028-02-19,TBC,TBC       | has no readable time of day
            date,start,duration  | 2028-02-19,09:00-11:00,2h | it can be a range
            date,start,end       | 2028-02-19,22:00,00:30 (+1) | can be the next day or an offset
            date,start,duration  | 2028-02-19,0900-1100,2h | it can be a range
            date,start,duration  | 2028-02-19,09.00-11:00,2h | it can be a range
            date,start,duration  | 2028-02-19,7:30pm-10:30,3h | it can be a range
            date,start,duration  | 2028-02-19,07:30pm-09:00,3h | it can be a range
            date,start,duration  | 2028-02-19,7:30am-09:00,3h | it can be a range
            date,start,duration  | 2028-02-19,11:30pm-03:00,3h | it can be a range
            date,start,duration  | 2028-02-19,10:30pm-03:00,4h30m | it can be a range
            date,start,end       | 2028-02-19,10:30pm-03:00,3:00am | it can be a range
            start,duration       | 2028-02-19 22:00-05:00,7h | it can be a range
            date,start,duration  | 2028-02-19,9:00am-5:00,3h | it can be a range
            start,Hours,Minutes  | 2028-02-19 15:00,1.00,58 | is ambiguous beside Hours '1.00'
            start,Hours,Minutes  | 2028-02-19 15:00,1.5,100 | is ambiguous beside Hours '1.5'
            start,duration       | 2028-02-19 22:00-01:00,3h | it can be a range
            start,duration       | 09:00-11:00 19 Feb 2028,2h | it can be a range
            start,Hours,Minutes  | 2028-02-19 15:00,2,30    | is ambiguous beside Hours '2'
            start,duration,status | 2028-02-19 15:00,2h,Cancelled - weather | its status is
            start,duration,status | 2028-02-19 15:00,2h,Postponed TBC | its status is 'Postponed TBC'
            start,duration,status | 2028-02-19 15:00,2h,Postponed until May | its status is 'Postponed until May'
            start,duration,status | 2028-02-19 15:00,2h,Match postponed | its status is 'Match postponed'
            start,duration,status | 2028-02-19 15:00,2h,Cancelled | its status is 'Cancelled'
            start,duration       | 2028-02-19 15:00,3       | has no unit
            start,duration       | 2028-02-19 15:00,90:00   | is ambiguous
            start,duration (min) | 2028-02-19 15:00,3:00    | is ambiguous
            start,duration_s     | 2028-02-19 15:00,7.200   | is not a duration
            start,duration       | 2028-02-19 15:00,1\u00BDh | is not a duration
            """)
    void rejectsAnUnclearInterval(String header, String cells, String expectedMessage) throws IOException {
        assertThat(parseText(FEED_HEADER + header + "\nm1,a,b,6," + cells)).isEmpty();
        assertThat(errors.listMessages()).singleElement().asString().contains(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            gbps             | \uFF16      | 6000
            gbps             | 500 Mbps    | 500
            Mbps             | 2970        | 2970
            Mbps             | 2,970       | 2970
            Mbps             | 2 970       | 2970
            Bandwidth (Mbps) | 6000        | 6000
            Bandwidth        | 2.5 Gbit/s  | 2500
            Bandwidth        | 6           |
            Mbps             | 2.970       |
            Mbps             | 6.000       |
            Mbps             | 2.5         |
            gbps             | 6 GB/s      |
            gbps             | 6\u00B2     |
            gbps             | 6\u2082     |
            gbps             | \u2465      |
            gbps             | 1\u2488     |
            gbps             | 2\u00BD     |
            """)
    void readsTheBandwidthExactlyOrNotAtAll(String column, String cell, Long expectedMbps) throws IOException {
        List<ScheduleRow> rows = parseText(
                "request_id,source,destination,%s,start,end\nm1,a,b,\"%s\",%s".formatted(column, cell, TIMES));

        assertThat(rows.stream().map(ScheduleRow::mbps).findFirst().orElse(null))
                .isEqualTo(expectedMbps);
        assertThat(errors.listMessages()).hasSize(expectedMbps == null ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Max price        | 250       | 250000000
            Max. price (USD) | $1,250.50 | 1250500000
            Price limit      | 1.250,50 usd | 1250500000
            max_price        | 0.005     | 5000
            Max price        | 1,250     |
            Max price        | 250 EUR   |
            Max price (EUR)  | 250       |
            Max price (000)  | 250       |
            Max price        | -5        |
            max_price_micros | 250       |
            Max price USD    | 250       |
            diverse_from     | m0        |
            """)
    void readsThePriceLimitExactlyOrReportsAnError(String column, String cell, Long expectedMicros) throws IOException {
        List<ScheduleRow> rows =
                parseText(FEED_HEADER + "start,end,%s\nm1,a,b,6,%s,\"%s\"".formatted(column, TIMES, cell));

        assertThat(rows.getFirst().maxPriceMicros()).isEqualTo(expectedMicros);
        assertThat(errors.listMessages()).hasSize(expectedMicros == null ? 1 : 0);
    }

    @Test
    void rejectsARowThatIsTruncatedBeforeItsLastCell() throws IOException {
        assertThat(parseText(FEED_HEADER + "start,end,backup\nm1,a,b,6," + TIMES))
                .isEmpty();
        assertThat(errors.listMessages())
                .singleElement()
                .asString()
                .startsWith("row 2: it has only 6 of the header's 7 cells");
    }

    @ParameterizedTest
    @CsvSource({"KO GMT/BST, 14", "Sgmt start, 14", "kickOffUtc, 15", "KO GMT, 15", "STARTUTC, 15", "startgmt, 15"})
    void readsASummerTimeUnderAHeadingWithGmt(String heading, String expectedHour) throws IOException {
        headingsByColumn = Map.of(Column.START, heading);

        assertThat(parseText(FEED_HEADER + heading + ",duration\nm1,a,b,6,2028-07-19 15:00,2h"))
                .extracting(row -> row.start().toString())
                .containsExactly("2028-07-19T" + expectedHour + ":00:00Z");
    }

    @Test
    void readsATitleWithADateAndACellWhoseSecondLineHasAComma() throws IOException {
        String header = FEED_HEADER + "start,end\n";

        assertThat(parseText("Client:,Jelvane,Issued:,09/01/2027,,\n" + header + "m1,a,b,6," + TIMES))
                .hasSize(1);
        assertThat(parseText(
                        header.replaceFirst(",", ",match,") + "m2,\"Leeds v York\nSaturday, late\",a,b,6," + TIMES))
                .hasSize(1);
        assertThat(errors.listMessages()).isEmpty();
    }

    @Test
    void rejectsAFeedAboveTheHeaderButNoTitle() throws IOException {
        parseText("Feed,Sites,,Rate,Times,\n1,2,3,4,5,6\nm1,a,b,6,%s\n%sstart,end\nm2,a,b,6,%1$s"
                .formatted(TIMES, FEED_HEADER));

        assertThat(errors.listMessages())
                .singleElement()
                .asString()
                .startsWith("row 3: it is a feed above the header in row 4")
                .doesNotContain("also");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 6})
    void rejectsDittoMarksThatJoinTwoFeedsButNoNoteOfSeveralLines(int noteIndex) throws IOException {
        BinaryOperator<String> addNote = (line, note) -> {
            List<String> cells = new ArrayList<>(List.of(line.split(",")));
            cells.add(noteIndex, note);
            return String.join(",", cells) + "\r\n";
        };
        UnaryOperator<String> createText = note -> addNote.apply(FEED_HEADER + "start,end", "notes")
                + addNote.apply("m1,a,b,6," + TIMES, note)
                + addNote.apply("m2,a,b,6," + TIMES, note);

        assertThat(parseText(createText.apply("\"truck\nAnn, Bo, Cy, Di, Ed, Flo, Gus, Hal\"")))
                .hasSize(2);
        assertThatThrownBy(() -> parseText(createText.apply("\""))).hasMessageContaining("a quotation mark in row 2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "start,end,notes,crew\nm1,a,b,6,%1$s,\"\nm2,a,b,6,%1$s,\",Ann",
                "start,end,notes,crew\nm1,a,b,6,%1$s,\"truck\nm2,a,b,6,%1$s,55\",Ann"
            })
    void rejectsQuotationMarksThatJoinAFeedToAShortRow(String text) {
        assertThatThrownBy(() -> parseText(FEED_HEADER + text.formatted(TIMES)))
                .hasMessageContaining("contains the line of 'm2'");
    }

    @Test
    void rejectsDittoMarksThatJoinAFeedToAnIncompleteRow() {
        assertThatThrownBy(() -> parseText("id,match,from,to,gbps,start,end\nm1,\"\nm2,\",a,b,6," + TIMES))
                .hasMessageContaining("contains the line of 'm2'");
    }

    @ParameterizedTest
    @CsvSource({
        "KO GMT - 5, 20",
        "KO UTC\u22125, 20",
        "KO Asia/Tokyo, 06",
        "EST. START, 15",
        "KO WET, 15",
        "KO UTC+2h, 13",
        "KO GMT+10hrs, 05",
        "KO GMT+3h00, 12",
        "KO US/Eastern, 20",
        "KO +02:00,",
        "KO +0200,",
        "KO UTC+8 SGT,07",
        "KO SAST GMT+2,13",
        "KO CET,",
        "KO incl. ET,"
    })
    void readsTheZoneOfASelectedHeading(String heading, String expectedHour) throws IOException {
        headingsByColumn = Map.of(Column.START, heading);

        List<ScheduleRow> rows = parseText(FEED_HEADER + heading + ",hours\nm1,a,b,6,2028-02-19 15:00,2");

        if (expectedHour == null) {
            assertThat(errors.listMessages()).singleElement().asString().contains("in its heading can be a time zone");
        } else {
            assertThat(rows.getFirst().start()).isEqualTo("2028-02-19T" + expectedHour + ":00:00Z");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"KO Z", "KO Zulu", "KO_ZULU"})
    void rejectsZuluInASelectedHeadingIfItChangesTheTime(String heading) throws IOException {
        headingsByColumn = Map.of(Column.START, heading);

        assertThat(parseText(FEED_HEADER + heading + ",hours\nm1,a,b,6,2028-07-19 15:00,2"))
                .isEmpty();
        assertThat(errors.listMessages()).singleElement().asString().contains("in its heading can be a time zone");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SGT", "HKT", "BRT", "NZST"})
    void rejectsAnUnresolvedAbbreviationInASelectedHeading(String abbreviation) throws IOException {
        headingsByColumn = Map.of(Column.START, "KO " + abbreviation);

        assertThat(parseText(FEED_HEADER + "KO " + abbreviation + ",hours\nm1,a,b,6,2028-02-19 15:00,2"))
                .isEmpty();
        assertThat(errors.listMessages()).singleElement().asString().contains("zone abbreviation " + abbreviation);
    }

    @Test
    void doesNotTurnAnIdIntoAnother() throws IOException {
        List<ScheduleRow> rows = parseText(
                FEED_HEADER + "start,end\ncam1\u00B2,stadium-\u2460,b,6," + TIMES + "\nm2,stadium-\u2460,b,6," + TIMES);

        assertThat(errors.listMessages()).singleElement().asString().startsWith("row 2: request_id 'cam1\u00B2'");
        assertThat(rows.getFirst().source()).isEqualTo("stadium-\u2460");
    }

    @ParameterizedTest
    @CsvSource({
        "03/04/2028, 19/04/2028, 2028-04-03",
        "03/04/2028, 03/19/2028, 2028-03-04",
        "03.04.2028, 03.19.2028, 2028-03-04"
    })
    void readsADateInTheOrderThatTheOtherRowsProve(String date, String otherDate, LocalDate expected)
            throws IOException {
        List<ScheduleRow> rows = parseText(FEED_HEADER
                + "date,start,end\nm1,a,b,6,%s,15:00,17:00\nm2,a,b,6,%s,15:00,17:00".formatted(date, otherDate));

        assertThat(LocalDate.ofInstant(rows.getFirst().start(), zone)).isEqualTo(expected);
    }

    @Test
    void reportsOneErrorForOneCause() throws IOException {
        zone = null;

        parseText(IntStream.range(0, 480)
                .mapToObj(index -> "m" + index + ",a,b,6," + (index == 5 ? TIMES : TIMES.replace("Z", "")))
                .collect(Collectors.joining("\n", FEED_HEADER + "start,end\n", "")));

        assertThat(errors.listMessages())
                .singleElement()
                .asString()
                .startsWith("row 2: start '2028-02-19T15:00' has no UTC offset; pass --timezone")
                .endsWith("(also rows 3-6, 8-481)");
    }

    @Test
    void readsTheTypedCellsOfAWorkbook() throws IOException {
        Path file = writeWorkbook("Saturday");

        assertThat(parseFile(file, null))
                .containsExactly(new ScheduleRow(
                        4,
                        "M007",
                        "a",
                        "b",
                        2970,
                        Instant.parse("2028-03-04T22:45:00Z"),
                        Instant.parse("2028-03-05T01:15:00Z"),
                        true,
                        null,
                        null,
                        RouteOptions.NONE,
                        Map.of()));
        assertThat(errors.listMessages()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"Backup?", "Back-up (Y/N)", "Backup required"})
    void findsTheBackupColumn(String heading) throws IOException {
        assertThat(parseText(FEED_HEADER + "start,end,%s\nm1,a,b,6,%s,yes".formatted(heading, TIMES)))
                .extracting(ScheduleRow::backup)
                .containsExactly(true);
    }

    @Test
    void readsTheColumnsThatTheUserSelects() throws IOException {
        String text = "id,Ground,Source,To,gbps,start,end\nm1,a,the league,b,6," + TIMES;
        headingsByColumn = Map.of(Column.SOURCE, "Pitch");
        assertThatThrownBy(() -> parseText(text))
                .hasMessageContaining("lacks the column Pitch")
                .hasMessageContaining("other headings are: Ground, Source");

        headingsByColumn = Map.of(Column.SOURCE, "Ground");
        assertThat(parseText(text)).extracting(ScheduleRow::source).containsExactly("a");
    }

    @Test
    void skipsHeadingsAndTotalsButNoIncompleteFeed() throws IOException {
        List<ScheduleRow> rows = parseText(FEED_HEADER + """
                start,end
                Saturday 19 February,,,,,
                m1,a,b,6,%s
                m2,,,,,
                m3;a;b;6
                Total,,,6,,
                """.formatted(TIMES));

        assertThat(rows).extracting(ScheduleRow::requestId).containsExactly("m1");
        assertThat(errors.listMessages())
                .singleElement()
                .asString()
                .startsWith("row 4:")
                .endsWith("(also row 5)");
    }

    @Test
    void appliesAMergedCellToEachOfItsRows() throws IOException {
        Path file = directory.resolve("merged.xlsx");
        List<String> lines = List.of(
                "Match,ID,Source,Destination,Gbps,Start,End",
                "m1,main,a,b,6," + TIMES,
                ",iso,,b,2,,",
                ",other,c,b,2," + TIMES);
        try (OutputStream output = Files.newOutputStream(file);
                Workbook workbook = new Workbook(output, "test", "1.0")) {
            workbook.newWorksheet("Notes").range(0, 0, 9, 0).merge();
            Worksheet sheet = workbook.newWorksheet("Feeds");
            for (int rowIndex = 0; rowIndex < lines.size(); rowIndex++) {
                String[] cells = lines.get(rowIndex).split(",", -1);
                for (int columnIndex = 0; columnIndex < cells.length; columnIndex++) {
                    sheet.value(rowIndex, columnIndex, cells[columnIndex]);
                }
            }
            List.of(0, 2, 5, 6)
                    .forEach(columnIndex ->
                            sheet.range(1, columnIndex, 2, columnIndex).merge());
        }

        assertThat(Table.read(file, new Table.Options(null, Map.of())).rows())
                .extracting(row -> String.join(",", row.cells()))
                .containsExactly(lines.get(1), "m1,iso,a,b,2," + TIMES, lines.get(3));
    }

    @Test
    void asksWhichOfSeveralSchedulesToRead() throws IOException {
        Path file = writeWorkbook("Saturday", "Sunday");

        assertThatThrownBy(() -> parseFile(file, null)).hasMessageContaining("--sheet with one of: Saturday, Sunday");
        assertThatThrownBy(() -> parseFile(file, "Monday")).hasMessageContaining("has no sheet 'Monday'");
        assertThat(parseFile(file, "Sunday")).hasSize(1);
    }

    @Test
    void rejectsATruncatedWorkbook() throws IOException {
        Path file = writeWorkbook("Saturday");
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 500));

        assertThatThrownBy(() -> parseFile(file, null)).hasMessageContaining("as an .xlsx workbook");
    }

    private Path writeWorkbook(String... sheetNames) throws IOException {
        Path file = directory.resolve("schedule.xlsx");
        try (OutputStream output = Files.newOutputStream(file);
                Workbook workbook = new Workbook(output, "test", "1.0")) {
            workbook.newWorksheet("Notes").value(0, 0, "Source: the league");
            for (String name : sheetNames) {
                Worksheet sheet = workbook.newWorksheet(name);
                sheet.value(0, 0, "Round 28");
                List<String> header = List.of("ID", "Source", "Destination", "Gbps", "Date", "Start", "End", "Backup");
                for (int index = 0; index < header.size(); index++) {
                    sheet.value(2, index + 1, header.get(index));
                }
                writeNumber(sheet, 1, 7, "\"M\"000");
                sheet.value(3, 2, "a");
                sheet.value(3, 3, "b");
                writeNumber(sheet, 4, 2.9700000000000006, "0.0 \"Gbps\"");
                sheet.value(3, 5, LocalDate.of(2028, 3, 4));
                sheet.style(3, 5).format("[$-409]ddd\\ d/m;@").set();
                writeNumber(sheet, 6, 22.75 / 24, "h:mm AM/PM");
                writeNumber(sheet, 7, 25.25 / 24, "hh:mm");
                sheet.value(3, 8, true);
                sheet.value(3, 12, "a note beside the table");
            }
        }
        return file;
    }

    private static void writeNumber(Worksheet sheet, int columnIndex, double value, String format) {
        sheet.value(3, columnIndex, value);
        sheet.style(3, columnIndex).format(format).set();
    }

    private List<ScheduleRow> parseText(String text) throws IOException {
        return parseFile(Files.writeString(directory.resolve("schedule.csv"), text), null);
    }

    private List<ScheduleRow> parseFile(Path file, String sheetName) {
        return new ScheduleParser(
                        Table.read(file, new Table.Options(sheetName, headingsByColumn)),
                        new TimeParser(zone, null),
                        null,
                        () -> "USD",
                        errors)
                .parseRows();
    }
}
