package io.bwbroker.cli.support.text;

import java.io.IOException;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;

/** Writes CSV in which no text cell is a spreadsheet formula. */
public final class CsvOutput {
    private static final CSVFormat FORMAT =
            CSVFormat.DEFAULT.builder().setRecordSeparator('\n').get();
    /** Includes the cells that appear when a spreadsheet splits the line at semicolons. */
    private static final Pattern FORMULA_START = Pattern.compile("(^|;)(?=[\\s\"]*[=+\\-@])");

    private CsvOutput() {}

    /** Writes a {@link Number} as it is, null as an empty cell, and anything else as text. */
    public static void writeRow(Appendable output, @Nullable Object... cells) throws IOException {
        FORMAT.printRecord(
                output, Arrays.stream(cells).map(CsvOutput::escapeCell).toArray());
    }

    private static @Nullable Object escapeCell(@Nullable Object cell) {
        return cell == null || cell instanceof Number
                ? cell
                : FORMULA_START
                        .matcher(Formats.escapeControlCharacters(cell.toString()))
                        .replaceAll("$1'");
    }
}
