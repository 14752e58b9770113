package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.Formats;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.ReadingOptions;
import org.dhatim.fastexcel.reader.Sheet;
import org.dhatim.fastexcel.reader.SheetVisibility;
import org.jspecify.annotations.Nullable;

/** Reads a schedule from an .xlsx file. */
final class WorkbookFile {
    private static final long MAX_UNPACKED_BYTES = 256L << 20;
    /** Formatting can extend a row to 16,384 empty cells. */
    private static final int MAX_COLUMN_COUNT = 256;

    private WorkbookFile() {}

    static Table readTable(Path file, byte[] content, Table.Options options) {
        try (ZipFile archive = ZipFile.builder().setByteArray(content).get()) {
            List<ZipArchiveEntry> entries = Collections.list(archive.getEntries());
            if (entries.stream().mapToLong(ZipArchiveEntry::getSize).sum() > MAX_UNPACKED_BYTES) {
                throw new CommandException(
                        file + " exceeds " + (MAX_UNPACKED_BYTES >> 20) + " MiB when unpacked; split it");
            }
            // Styles are optional in the format, but the library fails if it is asked for absent ones.
            boolean hasStyles =
                    entries.stream().anyMatch(entry -> entry.getName().endsWith("styles.xml"));
            try (var workbook =
                    new ReadableWorkbook(new ByteArrayInputStream(content), new ReadingOptions(hasStyles, true))) {
                return readTable(file, archive, listSheets(file, workbook, options.sheetName()), options);
            }
        } catch (CommandException failure) {
            throw failure;
        } catch (IOException | XMLStreamException | RuntimeException failure) {
            throw new CommandException(
                    "cannot read %s as an .xlsx workbook (%s); save it again as .xlsx or CSV"
                            .formatted(file, Formats.escapeControlCharacters(String.valueOf(failure.getMessage()))),
                    failure);
        }
    }

    private static Table readTable(Path file, ZipFile archive, List<Sheet> sheets, Table.Options options)
            throws IOException, XMLStreamException {
        Map<Sheet, Header> headers = new LinkedHashMap<>();
        for (Sheet sheet : sheets) {
            try (Stream<Row> rows = streamRows(sheet)) {
                headers.put(sheet, Header.find(rows, options.headingsByColumn()));
            }
        }
        Header header = headers.values().stream()
                .min(Comparator.comparingInt(
                        candidate -> candidate.listMissingColumns().size()))
                .orElseThrow();
        Table.checkHeader(file, header);
        headers.values().removeIf(candidate -> !candidate.listMissingColumns().isEmpty());
        if (headers.size() > 1) {
            throw new CommandException(
                    file + " has several schedules; pass --sheet with one of: " + joinNames(headers.keySet().stream()));
        }
        Sheet sheet = headers.keySet().iterator().next();
        int columnCount = header.getRow().cells().size();
        try (Stream<Row> rows = streamRows(sheet)) {
            // Unlike in a CSV file, a cell beyond the header cannot be the result of a missing quote.
            Table table = Table.create(
                    ',',
                    header,
                    rows.map(row -> new Row(
                                    row.number(),
                                    IntStream.range(0, columnCount)
                                            .mapToObj(row::getCell)
                                            .toList()))
                            .filter(row -> !row.isEmpty())
                            .toList());
            return new Table(',', header, MergedCells.fillRows(table.rows(), archive, sheet));
        }
    }

    private static List<Sheet> listSheets(Path file, ReadableWorkbook workbook, @Nullable String sheetName) {
        if (sheetName == null) {
            return workbook.getSheets()
                    .filter(sheet -> sheet.getVisibility() == SheetVisibility.VISIBLE)
                    .toList();
        }
        return List.of(workbook.findSheet(sheetName)
                .orElseThrow(() -> new CommandException("%s has no sheet '%s'; --sheet must be one of: %s"
                        .formatted(file, sheetName, joinNames(workbook.getSheets())))));
    }

    private static Stream<Row> streamRows(Sheet sheet) throws IOException {
        // The row number is optional in the file, and the library then counts from 0.
        AtomicLong lastNumber = new AtomicLong();
        return sheet.openStream()
                .map(row -> Row.create(
                        lastNumber.updateAndGet(last -> Math.max(last + 1, row.getRowNum())),
                        IntStream.range(0, Math.min(row.getCellCount(), MAX_COLUMN_COUNT))
                                .mapToObj(index -> WorkbookCells.formatCell(row.getCell(index)))));
    }

    private static String joinNames(Stream<Sheet> sheets) {
        return Formats.escapeControlCharacters(
                String.join(", ", sheets.map(Sheet::getName).toList()));
    }
}
