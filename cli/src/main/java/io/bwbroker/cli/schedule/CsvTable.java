package io.bwbroker.cli.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bwbroker.cli.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/**
 * The header and the non-empty rows below it of a file that a spreadsheet saved.
 *
 * @param rows each may have fewer or more cells than {@code header}
 */
record CsvTable(char delimiter, Row header, List<Row> rows) {
    static final int MAX_FILE_BYTES = 32 << 20;

    private static final int MAX_HEADER_ROW_NUMBER = 100;
    private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
    private static final Pattern NAME_PUNCTUATION = Pattern.compile("[\\s_-]");

    record Row(long number, List<String> cells) {
        /** Returns the empty string for an {@code index} that is negative or beyond the last cell. */
        String getCell(int index) {
            return index >= 0 && index < cells.size() ? cells.get(index) : "";
        }

        /** Returns the index of the cell that names {@code column}, or -1. */
        int findColumn(String column) {
            return cells.stream().map(CsvTable::normalizeName).toList().indexOf(normalizeName(column));
        }
    }

    /** The header is the row, and the delimiter the one, that shows the most of {@code requiredColumns}. */
    static CsvTable read(Path file, List<String> requiredColumns) {
        String text = readText(file);
        char bestDelimiter = ',';
        Row header = new Row(0, List.of());
        List<String> missingColumns = requiredColumns;
        for (char delimiter : DELIMITERS) {
            CSVFormat lenientFormat =
                    createFormat(delimiter).setLenientEof(true).get();
            for (Row row : parseRows(file, text, lenientFormat, MAX_HEADER_ROW_NUMBER)) {
                List<String> missing = requiredColumns.stream()
                        .filter(column -> row.findColumn(column) < 0)
                        .toList();
                if (missing.size() < missingColumns.size()) {
                    bestDelimiter = delimiter;
                    header = row;
                    missingColumns = missing;
                }
            }
        }
        if (header.number() == 0) {
            throw new CommandException("%s has no header row with the columns %s; it must be a table saved as CSV"
                    .formatted(file, String.join(", ", requiredColumns)));
        }
        if (!missingColumns.isEmpty()) {
            throw new CommandException("%s: the header in row %d lacks the column %s"
                    .formatted(file, header.number(), String.join(", ", missingColumns)));
        }
        List<Row> rows = parseRows(file, text, createFormat(bestDelimiter).get(), Long.MAX_VALUE).stream()
                .skip(header.number())
                .filter(row -> !row.cells().stream().allMatch(String::isEmpty))
                .toList();
        return new CsvTable(bestDelimiter, header, rows);
    }

    /** Makes {@code Request ID} equal to {@code request_id}. */
    static String normalizeName(String name) {
        return NAME_PUNCTUATION.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("");
    }

    private static String readText(Path file) {
        try (BOMInputStream input = BOMInputStream.builder()
                .setInputStream(Files.newInputStream(file))
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get()) {
            Charset charset = input.hasBOM() ? Charset.forName(input.getBOMCharsetName()) : UTF_8;
            byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
            if (bytes.length > MAX_FILE_BYTES) {
                throw new CommandException(file + " exceeds " + (MAX_FILE_BYTES >> 20) + " MiB; split it");
            }
            return new String(bytes, charset);
        } catch (NoSuchFileException failure) {
            throw new CommandException(file + " does not exist", failure);
        } catch (IOException | UncheckedIOException failure) {
            throw new CommandException("cannot read " + file + ": " + failure.getMessage(), failure);
        }
    }

    private static CSVFormat.Builder createFormat(char delimiter) {
        return CSVFormat.DEFAULT
                .builder()
                .setDelimiter(delimiter)
                .setIgnoreEmptyLines(false)
                .setIgnoreSurroundingSpaces(true)
                .setTrailingData(true);
    }

    private static List<Row> parseRows(Path file, String text, CSVFormat format, long maxRowCount) {
        try (CSVParser parser = CSVParser.parse(text, format)) {
            return parser.stream().limit(maxRowCount).map(CsvTable::createRow).toList();
        } catch (IOException | UncheckedIOException failure) {
            throw new CommandException(file + " has a quote that is not closed: " + failure.getMessage(), failure);
        }
    }

    /** NFKC turns no-break spaces and full-width digits into their ASCII forms. */
    private static Row createRow(CSVRecord record) {
        return new Row(
                record.getRecordNumber(),
                record.stream()
                        .map(cell ->
                                Normalizer.normalize(cell, Normalizer.Form.NFKC).strip())
                        .toList());
    }
}
