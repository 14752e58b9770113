package io.bwbroker.cli.booking.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;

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
            CSVFormat lenientFormat =
                    createFormat(delimiter).setLenientEof(true).get();
            Header header =
                    Header.find(parseRows(file, text, lenientFormat, Header.MAX_ROW_NUMBER).stream(), headingsByColumn);
            if (header.listMissingColumns().size()
                    < bestHeader.listMissingColumns().size()) {
                bestDelimiter = delimiter;
                bestHeader = header;
            }
        }
        Table.checkHeader(file, bestHeader);
        return Table.create(
                bestDelimiter,
                bestHeader,
                parseRows(file, text, createFormat(bestDelimiter).get(), Long.MAX_VALUE));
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

    private static List<Row> parseRows(Path file, String text, CSVFormat format, long maxRowCount) {
        try (CSVParser parser = CSVParser.parse(text, format)) {
            return parser.stream()
                    .limit(maxRowCount)
                    .map(record -> new Row(
                            record.getRecordNumber(),
                            record.stream().map(Row.Value::create).toList()))
                    .toList();
        } catch (IOException | UncheckedIOException failure) {
            throw new CommandException(file + " has a quote that is not closed: " + failure.getMessage(), failure);
        }
    }
}
