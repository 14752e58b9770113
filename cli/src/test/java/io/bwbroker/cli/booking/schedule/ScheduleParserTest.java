package io.bwbroker.cli.booking.schedule;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.cli.support.text.TimeParser;
import io.bwbroker.client.RouteOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScheduleParserTest {
    private static final String HEADER = "request_id,source,destination,gbps,start,end,backup\n";
    private static final Instant START = Instant.parse("2027-03-06T19:45:00Z");
    private static final Instant END = Instant.parse("2027-03-06T22:45:00Z");
    private static final String TIMES = START + "," + END;

    private final RowErrors errors = new RowErrors();

    @TempDir
    private Path directory;

    @Test
    void readsASemicolonFileWithTitleAndEmptyRows() throws IOException {
        String text =
                "\uFEFFsep=;\r\n\"Round 28\", final;;\r\n\r\nEND ;Start;Notes;Gbps;Destination;Source;Request ID;Backup\r\n"
                        + ";;;;;;;\r\n" + END + "; " + START
                        + ";\"two\r\nlines; here\";2,5 Gbps;b;a\u00A0;m1;Yes;\r\n;;;\r\n";

        assertThat(parseRows(text.getBytes(UTF_8), null))
                .containsExactly(new ScheduleRow(
                        6, "m1", "a", "b", 2500, START, END, true, null, null, RouteOptions.NONE, Map.of()));
        assertThat(errors.listMessages()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            optimize,max_delay_us,max_delay_difference_us,exclude_domains                 | delay,40000,2500,"d17, d03"
            Optimise for,max latency ms,Max latency difference (ms),Avoid carriers        | Fastest,40,"2,5",d03;d17
            Optimize,Max delay,Maximum delay difference [\u00B5s],Excluded carriers        | latency,0.04 s,2.5 ms,d03 d17 d03
            Optimize,Delay limit,Max delay difference,Carriers to avoid                   | delay,40 ms,2.5 ms,d03 d17
            """)
    void readsRouteOptionsWithTheirUnits(String headings, String cells) throws IOException {
        String text = HEADER.strip() + "," + headings + "\nm1,a,b,6," + TIMES + ",," + cells + "\nm2,a,b,6," + TIMES
                + ",,,-,none,";

        assertThat(parseRows(text.getBytes(UTF_8), null))
                .extracting(ScheduleRow::routeOptions)
                .containsExactly(
                        new RouteOptions(RouteOptions.Objective.DELAY, 40_000L, 2_500L, List.of("d03", "d17")),
                        RouteOptions.NONE);
        assertThat(errors.listMessages()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            max delay          | 40     | has no unit
            optimize           | speed  | is not hops, price or delay
            Latency            | 40 ms  | would only become a label; select it
            Delay budget (ms)  | 40     | would only become a label; select it
            max jitter         | 1 ms   | would only become a label; select it
            Avoid              | d17    | would only become a label; select it
            Max one-way delay  | 40 ms  | would only become a label; select it
            Max RTT (ms)       | 40     | would only become a label; select it
            Differential delay | 5 ms   | would only become a label; select it
            Domains to exclude | d17    | would only become a label; select it
            repeat             | weekly | write one for each date
            Repeat until       | May    | write one for each date
            until              | May    | write one for each date
            Recurrence         | weekly | write one for each date
            """)
    void rejectsAnInstructionThatWouldHaveNoEffect(String heading, String cell, String expectedMessage)
            throws IOException {
        parseRows((HEADER.strip() + "," + heading + "\nm1,a,b,6," + TIMES + ",," + cell).getBytes(UTF_8), null);

        assertThat(errors.listMessages()).singleElement().asString().contains(heading, expectedMessage);
    }

    @Test
    void readsUtf16WithTabs() throws IOException {
        String text = ("\uFEFF" + HEADER + "m1,a,b,1.485," + TIMES + ",").replace(',', '\t');

        assertThat(parseRows(text.getBytes(UTF_16LE), null))
                .containsExactly(new ScheduleRow(
                        2, "m1", "a", "b", 1485, START, END, false, null, null, RouteOptions.NONE, Map.of()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            , | 1.485 | 6   |   | 1485
            , | 1,485 | 6   |   |
            , | 1,485 | 2,5 |   | 1485
            , | 1,485 | 6   | , | 1485
            ; | 1,485 | 6   |   | 1485
            ; | 1.485 | 2,5 |   |
            ; | 1,485 | 2.5 |   |
            """)
    void acceptsThreeDecimalsOnlyAfterTheDecimalSeparator(
            char delimiter, String gbps, String otherGbps, Character decimalSeparator, Long expectedMbps)
            throws IOException {
        String text = (HEADER + "m1,a,b,\"%s\"," + TIMES + ",\nm2,a,b,\"%s\"," + TIMES + ",").replace(',', delimiter);

        List<ScheduleRow> rows = parseRows(text.formatted(gbps, otherGbps).getBytes(UTF_8), decimalSeparator);

        if (expectedMbps == null) {
            assertThat(errors.listMessages())
                    .singleElement()
                    .asString()
                    .startsWith("row 2: gbps '" + gbps + "' is ambiguous");
        } else {
            assertThat(rows.getFirst().mbps()).isEqualTo(expectedMbps);
        }
    }

    @Test
    void reportsEveryErrorWithItsRow() throws IOException {
        String text = HEADER + """
                m1,a,b,6,TIMES,yes

                m1,a,a,NaN,TIMES,maybe
                m1:backup,,b,0.0001,TIMES,
                =x\u001b,a,b,0,2027-03-06T19:45Z,2027-03-06T19:45Z,
                m2,a,b,2,5,TIMES,no
                """.replace("TIMES", TIMES);

        parseRows(text.getBytes(UTF_8), null);

        assertThat(errors.listMessages())
                .zipSatisfy(
                        List.of(
                                "row 4: gbps 'NaN' is not a positive number",
                                "row 4: backup 'maybe' is not yes or no",
                                "row 4: request_id 'm1' is a duplicate of row 2",
                                "row 4: source and destination are both 'a'",
                                "row 5: source is empty",
                                "row 5: gbps '0.0001' has more than 3 decimals",
                                "row 5: request_id 'm1:backup' is a duplicate of row 2",
                                "row 6: request_id '=x<U+001B>' must be",
                                "row 6: gbps '0' must be greater than 0",
                                "row 6: end 2027-03-06T19:45:00Z is not after start",
                                "row 7: it has 8 cells, but the header has 7"),
                        (message, expectedPrefix) -> assertThat(message).startsWith(expectedPrefix));
    }

    @Test
    void rejectsFilesThatAreNotSchedules() {
        assertThatThrownBy(() -> parseRows(new byte[0], null)).hasMessageContaining("has no header row");
        assertThatThrownBy(() -> parseRows(HEADER.replace("gbps", "speed").getBytes(UTF_8), null))
                .hasMessageContaining("the header in row 1 lacks the column gbps");
        assertThatThrownBy(() -> parseRows((HEADER + "m1,a,b,6," + TIMES + ",\"no\nm2").getBytes(UTF_8), null))
                .hasMessageContaining("a quote that is not closed");
        assertThatThrownBy(() -> parseRows(new byte[Table.MAX_FILE_BYTES + 1], null))
                .hasMessageContaining("exceeds 32 MiB");
    }

    private List<ScheduleRow> parseRows(byte[] content, Character decimalSeparator) throws IOException {
        Table table = Table.read(Files.write(directory.resolve("s.csv"), content), new Table.Options(null, Map.of()));
        return new ScheduleParser(table, new TimeParser(null, null), decimalSeparator, () -> "USD", errors).parseRows();
    }
}
