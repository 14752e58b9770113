package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.Formats;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The header of a schedule file and the non-empty rows below it.
 *
 * @param delimiter the separator of cells; a comma for a workbook, whose numbers have a decimal point
 * @param rows each may have fewer or more cells than {@code header}
 * @param titleRows the non-empty rows above {@code header}
 */
record Table(char delimiter, Header header, List<Row> rows, List<Row> titleRows) {
    static final int MAX_FILE_BYTES = 32 << 20;

    /**
     * @param sheetName selects a worksheet of a workbook, and may be null if only one has a schedule
     * @param headingsByColumn replace the usual names of these columns
     */
    record Options(@Nullable String sheetName, Map<Column, String> headingsByColumn) {}

    static Table read(Path file, Options options) {
        try (InputStream input = Files.newInputStream(file)) {
            byte[] content = input.readNBytes(MAX_FILE_BYTES + 1);
            if (content.length > MAX_FILE_BYTES) {
                throw new CommandException(file + " exceeds " + (MAX_FILE_BYTES >> 20) + " MiB; split it");
            }
            if (isZipArchive(content)) {
                return WorkbookFile.readTable(file, content, options);
            }
            if (options.sheetName() != null) {
                throw new CommandException("--sheet needs an .xlsx file, but " + file + " is not one");
            }
            return CsvFile.readTable(file, content, options.headingsByColumn());
        } catch (NoSuchFileException failure) {
            throw new CommandException(file + " does not exist", failure);
        } catch (IOException failure) {
            throw new CommandException("cannot read " + file + ": " + failure.getMessage(), failure);
        } catch (OutOfMemoryError failure) {
            // All that was read is unreachable here, so the heap has room for the message.
            throw new CommandException(
                    "%s needs more than the heap of %d MiB; split it, or set BWBROKER_OPTS=-Xmx4g"
                            .formatted(file, Runtime.getRuntime().maxMemory() >> 20),
                    failure);
        }
    }

    /** Keeps those of {@code allRows} that are neither empty nor equal to {@code header}. */
    static Table create(char delimiter, Header header, List<Row> allRows) {
        Row headerRow = header.getRow();
        Map<Boolean, List<Row>> rowsByIsBelow = allRows.stream()
                .filter(row -> !row.isEmpty()
                        && !row.removeTrailingEmptyCells().cells().equals(headerRow.cells()))
                .collect(Collectors.partitioningBy(row -> row.number() > headerRow.number()));
        return new Table(
                delimiter,
                header,
                rowsByIsBelow.getOrDefault(true, List.of()),
                rowsByIsBelow.getOrDefault(false, List.of()));
    }

    /** Throws unless {@code header}, the best in {@code file}, has all required columns. */
    static void checkHeader(Path file, Header header) {
        String missingColumns = String.join(", ", header.listMissingColumns());
        if (header.getRow().number() == 0) {
            throw new CommandException(
                    "%s has no header row with the columns %s; it must be a table saved as CSV or .xlsx"
                            .formatted(file, missingColumns));
        }
        if (!missingColumns.isEmpty()) {
            throw new CommandException(Formats.escapeControlCharacters(
                    "%s: the header in row %d lacks the column %s; add it, or select one with --column NAME=HEADING. The other headings are: %s"
                            .formatted(
                                    file,
                                    header.getRow().number(),
                                    missingColumns,
                                    String.join(", ", header.listOtherNames(List.of(Column.values()))))));
        }
    }

    private static boolean isZipArchive(byte[] content) {
        return content.length >= 4 && content[0] == 'P' && content[1] == 'K' && content[2] == 3 && content[3] == 4;
    }
}
