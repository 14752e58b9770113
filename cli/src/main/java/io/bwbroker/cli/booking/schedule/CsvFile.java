package io.bwbroker.cli.booking.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import io.bwbroker.cli.support.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** Reads delimited text as spreadsheets save it. */
final class CsvFile {
    private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');

    private CsvFile() {}

    /** The delimiter is the one that shows the most required columns. */
    static Table readTable(Path file, byte[] content, Map<Column, String> headingsByColumn) throws IOException {
        String text = decodeText(content);
        char bestDelimiter = ',';
        Header bestHeader = Header.find(Stream.empty(), headingsByColumn);
        for (char delimiter : DELIMITERS) {
            Header header = Header.find(parseLeniently(file, text, delimiter, Header.MAX_ROW_NUMBER), headingsByColumn);
            if (header.listMissingColumns().size()
                    < bestHeader.listMissingColumns().size()) {
                bestDelimiter = delimiter;
                bestHeader = header;
            }
        }
        Table.checkHeader(file, bestHeader);
        List<CSVRecord> records =
                parseRecords(file, text, createFormat(bestDelimiter).get(), Long.MAX_VALUE);
        for (int index = 0; index < records.size(); index++) {
            CSVRecord record = records.get(index);
            long endPosition =
                    index + 1 < records.size() ? records.get(index + 1).getCharacterPosition() : text.length();
            checkQuotedLines(
                    file,
                    record,
                    text.substring((int) record.getCharacterPosition(), (int) endPosition),
                    bestDelimiter,
                    bestHeader);
        }
        return Table.create(bestDelimiter, bestHeader, Lists.transform(records, CsvFile::createRow));
    }

    /** Throws if two stray quotation marks, such as ditto marks, have joined the line of a feed to {@code record}, which was read from {@code source}. */
    private static void checkQuotedLines(Path file, CSVRecord record, String source, char delimiter, Header header) {
        if (source.lines().limit(2).count() < 2 || !mayJoinRows(file, source, delimiter, header)) {
            return;
        }
        int idIndex = header.getIndex(Column.REQUEST_ID);
        String ownId = createRow(record).getCell(idIndex);
        source.lines()
                .flatMap(line -> Stream.of(line, line.replace('"', '\'')))
                .flatMap(line -> parseLeniently(file, line, delimiter, 1))
                .filter(row -> row.cells().size() >= header.getColumnCount() && header.resemblesFeed(row))
                .map(row -> row.getCell(idIndex))
                .filter(id -> !id.equals(ownId))
                .findFirst()
                .ifPresent(id -> {
                    throw new CommandException(
                            "%s: a quotation mark in row %d starts a cell that contains the line of '%s'; remove the mark, or write it as \"\"\"\""
                                    .formatted(file, record.getRecordNumber(), id));
                });
    }

    /**
     * The last line of a valid cell is followed by the rest of its row, and so can resemble a feed too. Joined rows also have the
     * delimiters of two rows, a feed in their first line, or two cells that are only a quotation mark.
     */
    private static boolean mayJoinRows(Path file, String source, char delimiter, Header header) {
        List<Row> lines = parseLeniently(file, source.replace('"', '\''), delimiter, Long.MAX_VALUE)
                .toList();
        return CharMatcher.is(delimiter).countIn(source) >= 2 * (header.getColumnCount() - 1)
                || header.resemblesFeed(lines.getFirst())
                || lines.stream().filter(line -> line.cells().contains("'")).count() >= 2;
    }

    private static Stream<Row> parseLeniently(Path file, String text, char delimiter, long maxRowCount) {
        return parseRecords(
                        file, text, createFormat(delimiter).setLenientEof(true).get(), maxRowCount)
                .stream()
                .map(CsvFile::createRow);
    }

    private static Row createRow(CSVRecord record) {
        return new Row(
                record.getRecordNumber(), record.stream().map(Row.Value::create).toList());
    }

    private static String decodeText(byte[] content) throws IOException {
        try (BOMInputStream input = BOMInputStream.builder()
                .setByteArray(content)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get()) {
            Charset charset = input.hasBOM() ? Charset.forName(input.getBOMCharsetName()) : UTF_8;
            return new String(input.readAllBytes(), charset);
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

    private static List<CSVRecord> parseRecords(Path file, String text, CSVFormat format, long maxRowCount) {
        try (CSVParser parser = CSVParser.parse(text, format)) {
            return parser.stream().limit(maxRowCount).toList();
        } catch (IOException | UncheckedIOException failure) {
            throw new CommandException(file + " has a quote that is not closed: " + failure.getMessage(), failure);
        }
    }
}
