package io.bwbroker.cli.booking.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.xml.XmlEscapers;
import io.bwbroker.cli.support.text.TimeParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads workbooks whose stored values differ from what the screen shows. The serial 46816 is 2028-03-04. */
class WorkbookTest {
    /** A cell's style index is the ID of its built-in format, except for this one. */
    private static final int STRUCK_STYLE = 99;

    private final RowErrors errors = new RowErrors();
    private String workbookProperties = "";
    private String conditionalFormatting = "";
    /** The number format of the style 98. */
    private String formatCode = "General";

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            start-after-midnight | 2028-03-04T22:00:00Z PT2H30M false, 2028-03-05T00:30:00Z PT1H false
            empty-formula-result | 2028-03-07T15:00:00Z PT2H true, 2028-03-07T15:00:00Z PT2H false
            strict-format        | 2028-03-10T15:00:00Z PT2H false
            strikethrough-row    | row 3: 'round-2' has strikethrough text
            uncalculated-formula | row 2: the formula '=IF(D2>=6,"yes","no")' has no calculated result
            """)
    void readsTheFilesOfOtherPrograms(String name, String expected) {
        assertThat(describeFile(Path.of("src/test/resources/workbooks", name + ".xlsx")))
                .startsWith(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            14=46816     | 20=0.625     | 20=0.75     | 2028-03-04T15:00:00Z PT3H
            31=46816     | 32=0.625     | 33=0.75     | 2028-03-04T15:00:00Z PT3H
            58=46816     | 18=0.875     | 18=1.125    | 2028-03-04T21:00:00Z PT6H
            14=46816.625 | 20=46816.625 | 20=46817.125 | 2028-03-04T15:00:00Z PT12H
            14=46816     | 46=1.125     | 46=1.25     | 2028-03-05T03:00:00Z PT3H
            14=2028-03-04 | 20=14:59:59.99999999997 | 20=1899-12-31T18:00:00Z | 2028-03-04T15:00:00Z PT3H
            14=46816     | 20=1.125     | 20=1.25     | row 2: start '27:00:00' is ambiguous
            14=46816     | 20=46809.625 | 20=0.75     | row 2: start '2028-02-26T15:00:00' is ambiguous
            14=46816     | 20=0.625     | 20=46823.75 | row 2: end '2028-03-11T18:00:00' is ambiguous
            14=46816     | 20=2028-02-26T15:00:00 | 20=0.75 | row 2: start '2028-02-26T15:00:00' is ambiguous
            """)
    void readsATimeOnlyIfItsDayIsCertain(String date, String start, String end, String expected) throws IOException {
        assertThat(describeFile(writeWorkbook("backup", createCells("0=6", date, start, end))))
                .startsWith(expected);
    }

    @Test
    void readsThe1904Epoch() throws IOException {
        workbookProperties = "<workbookPr date1904='true'/>";

        assertThat(describeFile(writeWorkbook("backup", createCells("0=6", "14=45354", "20=0.625", "20=0.75"))))
                .startsWith("2028-03-04T15:00:00Z PT3H");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            <c t='s'><v>0</v></c> | '12' has strikethrough text
            <c t='inlineStr'><is><r><rPr><strike/></rPr><t>no</t></r><r><t>yes</t></r></is></c> | 'noyes' has strikethrough text
            <c t='inlineStr' s='99'><is><r><t>no</t></r><r><rPr><b/></rPr><t>yes</t></r></is></c> | 'noyes' has strikethrough text
            <c t='inlineStr'><is><r><rPr><strike val='false'/></rPr><t>y</t></r><r><t xml:space='preserve'>es </t></r><rPh><t>x</t></rPh></is></c> | PT3H true
            <c t='inlineStr'><is><r><t>y</t></r><r><t xml:space='preserve'> </t></r><r><t>es</t></r></is></c> | 'y es' is not yes or no
            <c t='inlineStr'><is><t>yes_x000D_</t></is></c> | PT3H true
            <c s='99'><v>1</v></c> | '1' has strikethrough text
            <c s='99'/> | PT3H false
            <c/><c><v>1</v></c> | PT3H false
            <c t='s'><v>1</v></c> | PT3H false
            <c t='s'><v>2</v></c> | PT3H true
            <x:c xmlns:x='urn:x' t='b'> <x:f t='shared' si='0'/> <x:v>1</x:v> </x:c> | PT3H true
            <c><f>A1</f><v>0</v></c> | PT3H false
            <c t='str'><f>A1</f><v/></c> | PT3H false
            <c><f>A1</f><v/></c> | has no calculated result
            <c><f t='shared' si='0'/></c> | has no calculated result
            <c t='e'><f>A1</f><v>#N/A</v></c> | '#N/A' is not yes or no
            """)
    void readsTheBackupCell(String cell, String expected) throws IOException {
        assertThat(describeFile(writeLastCell("backup", cell))).contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            [>=1000]0.0," Gbps";0" Mbps" | 50    | 50 Mbps
            [>=1000]0.0," Gbps";0" Mbps" | 2970  | 2.97 Gbps
            "FEED_"000                   | 7     | FEED_007
            "A;B*"0                      | 7     | A;B*7
            00\\-000                     | 1234  | 01-234
            0\\ ##0                      | 2970  | 2970
            `#\\ ##0`                    | 50    | 50
            `#,##0.00`                   | 1250  | 1250
            `# ?/?`                      | 2.5   | 2.5
            0.00E+00                     | 6000  | 6000
            0 Mbit/s                     | 50    | 50 Mbit/s
            "yes";;"no"                  | 0     | no
            _("$"* #,##0_);_("$"* \\(#,##0\\);_("$"* "-"_);_(@_) | 0 | $0
            [Red][$EUR-407]\\ General    | 2.5   | EUR 2.5
            hh:mm" UTC"                  | 0.625 | 15:00:00 UTC
            hh:mm"Z "dd/mm               | 0.625 | 15:00:00 Z
            hh:mm" z dnia "dd/mm         | 0.625 | 15:00:00
            hh:mm" Uhr"                  | 0.625 | 15:00:00
            """)
    void readsANumberAsItsFormatShowsIt(String code, String stored, String expected) throws IOException {
        formatCode = code;

        Table table =
                Table.read(writeLastCell("notes", createCells("98=" + stored)), new Table.Options(null, Map.of()));

        assertThat(table.rows().getFirst().cells().getLast()).isEqualTo(expected);
    }

    /** The serial 46936 is 2028-07-02. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            KO      | 2028-07-02T15:00:00Z
            LT      | 2028-07-02T15:00:00Z
            LOCAL   | 2028-07-02T15:00:00Z
            (LOCAL) | 2028-07-02T15:00:00Z
            TBC     | 2028-07-02T15:00:00Z
            UK      | 2028-07-02T14:00:00Z
            CEST    | 2028-07-02T13:00:00Z
            cest    | 2028-07-02T13:00:00Z
            UTC +2  | 2028-07-02T13:00:00Z
            [gmt+1] | 2028-07-02T14:00:00Z
            UK time | 2028-07-02T14:00:00Z
            local time | 2028-07-02T15:00:00Z
            CEST "dd/mm" | 2028-07-02T13:00:00Z
            +0200 "dd/mm" | 2028-07-02T13:00:00Z
            +02 "dd/mm" | 2028-07-02T13:00:00Z
            +0200 KO | 2028-07-02T13:00:00Z
            Eastern | row 2: start '15:00:00 Eastern'
            Madrid time | row 2: start '15:00:00 Madrid time'
            SAST    | row 2: start '15:00:00 SAST' has the zone abbreviation SAST
            """)
    void readsTheSuffixOfATimeFormat(String suffix, String expected) throws IOException {
        formatCode = "hh:mm\" " + suffix + "\"";

        assertThat(describeFile(writeWorkbook("backup", createCells("0=6", "14=46936", "98=0.625", "98=0.75"))))
                .startsWith(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0=6     | 20=0.125 | PT3H
            0=6     | 46=1.125 | PT27H
            0=6     | 20=1.125 | its format hides the whole days
            0=6     | 45=0.125 | duration is ambiguous: it stores '03:00:00'
            98=6000 | 20=0.125 | gbps is ambiguous: it stores '6000'
            """)
    void rejectsAFormatThatHidesPartOfAValue(String gbps, String duration, String expected) throws IOException {
        formatCode = "0.0,";

        assertThat(describeFile(writeWorkbook(
                        "duration", createCells(gbps, "14=46816", "20=0.625") + "<c/>" + createCells(duration))))
                .contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            A2:H9 | dxfId='1' | $H2="OFF"                  | 'm1' has strikethrough text
            A:H   | dxfId='1' | OR($H1="x", $D1>5)         | 'm1' has strikethrough text
            H2    | dxfId='1' | NOT(ISERROR(SEARCH("of",H2))) | 'off' has strikethrough text
            D1:D9 | dxfId='1' type='cellIs' operator='equal' | 6 | '6' has strikethrough text
            A2:H9 | dxfId='1' | COUNTIF(Old!A:A,$A2)       | may give 'm1' strikethrough text
            A2:H9 | dxfId='1' | $Z2="x"                    | may give 'm1' strikethrough text
            A2:H9 | dxfId='1' | AND($H2="off",$D2>6)       | PT3H
            A2:H9 | dxfId='1' | $H2="x"                    | PT3H
            A2:H9 | dxfId='0' | $H2="off"                  | PT3H
            A3:H9 | dxfId='1' | TRUE                       | PT3H
            """)
    void stopsAtAConditionalStrikethrough(String range, String attributes, String formula, String expected)
            throws IOException {
        conditionalFormatting =
                "<conditionalFormatting sqref='%s'><cfRule %s><formula>%s</formula></cfRule></conditionalFormatting>"
                        .formatted(range, attributes, formula);

        assertThat(describeFile(writeLastCell("notes", createTextCells("off")))).contains(expected);
    }

    @Test
    void rejectsAnOversizedCell() {
        assertThatThrownBy(() -> parseFile(writeLastCell("notes", createTextCells("x".repeat(4 << 20)))))
                .hasMessageContaining("limit (1048576)");
    }

    @Test
    void readsAPercentageAsItIsShown() throws IOException {
        assertThat(parseFile(writeLastCell("Reroute %", createCells("9=0.5"))))
                .extracting(ScheduleRow::reroutePercent)
                .containsExactly(50);
    }

    @Test
    void rejectsSmallFilesThatWouldExhaustTheHeap() {
        assertThatThrownBy(() -> parseFile(writeLastCell("backup", "<c r='ZZZZZZ2'><v>1</v></c>")))
                .hasMessageContaining("the cell reference ZZZZZZ2 is not within");
        assertThatThrownBy(() -> parseFile(writeLastCell("backup", "<x/>".repeat(XmlElement.MAX_COUNT))))
                .hasMessageContaining("limit (4000000)");
    }

    /** Each of {@code cells} is STYLE=VALUE. */
    private static String createCells(String... cells) {
        return Stream.of(cells)
                .map(cell -> cell.split("=", 2))
                .map(parts -> "<c s='%s' t='%s'><v>%s</v></c>"
                        .formatted(parts[0], parts[1].matches("[\\d.]+") ? "n" : "d", parts[1]))
                .collect(Collectors.joining());
    }

    private static String createTextCells(String... texts) {
        return Stream.of(texts)
                .map("<c t='inlineStr'><is><t>%s</t></is></c>"::formatted)
                .collect(Collectors.joining());
    }

    private Path writeLastCell(String heading, String cell) throws IOException {
        return writeWorkbook(heading, createCells("0=6", "14=46816", "20=0.625", "20=0.75") + cell);
    }

    private Path writeWorkbook(String lastHeading, String cellsFromGbps) throws IOException {
        String styles = IntStream.rangeClosed(0, STRUCK_STYLE)
                .mapToObj(index -> index == STRUCK_STYLE ? "<xf fontId='1'/>" : "<xf numFmtId='" + index + "'/>")
                .collect(Collectors.joining());
        Map<String, String> parts = Map.of(
                "workbook.xml",
                workbookProperties + "<sheets><sheet name='Feeds' id='a'/></sheets>",
                "_rels/workbook.xml.rels",
                """
                <Relationship Id='a' Type='x/worksheet' Target='sheet.xml'/>
                <Relationship Id='b' Type='x/styles' Target='/xl/styles.xml'/>
                <Relationship Id='c' Type='x/sharedStrings' Target='strings.xml'/>""",
                "styles.xml",
                "<numFmts><numFmt numFmtId='98' formatCode='"
                        + XmlEscapers.xmlAttributeEscaper().escape(formatCode) + "'/></numFmts>"
                        + "<dxfs><dxf/><dxf><font><strike/></font></dxf></dxfs>"
                        + "<fonts><font/><font><strike/></font></fonts><cellXfs>" + styles + "</cellXfs>",
                "strings.xml",
                "<si><r><rPr><strike/></rPr><t>1</t></r><r><t>2</t></r></si><si/><si><t>yes</t></si>",
                "sheet.xml",
                "<sheetData><row>%s</row><row>%s</row><row/></sheetData>"
                                .formatted(
                                        createTextCells(
                                                "id",
                                                "source",
                                                "destination",
                                                "gbps",
                                                "date",
                                                "start",
                                                "end",
                                                lastHeading),
                                        createTextCells("m1", "a", "b") + cellsFromGbps)
                        + conditionalFormatting);
        Path file = directory.resolve("schedule.xlsx");
        try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(file))) {
            for (Map.Entry<String, String> part : parts.entrySet()) {
                output.putNextEntry(new ZipEntry("xl/" + part.getKey()));
                output.write(("<root>" + part.getValue() + "</root>").getBytes(UTF_8));
            }
        }
        return file;
    }

    /** Returns the errors, or else the start, duration and backup of each row. */
    private String describeFile(Path file) {
        List<String> rows = parseFile(file).stream()
                .map(row -> row.start() + " " + Duration.between(row.start(), row.end()) + " " + row.backup())
                .toList();
        return String.join(", ", errors.listMessages().isEmpty() ? rows : errors.listMessages());
    }

    private List<ScheduleRow> parseFile(Path file) {
        return new ScheduleParser(
                        Table.read(file, new Table.Options(null, Map.of())),
                        new TimeParser(ZoneOffset.UTC, null),
                        null,
                        () -> "USD",
                        errors)
                .parseRows();
    }
}
