package io.bwbroker.cli.booking.schedule;

import com.google.common.base.Preconditions;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.Formats;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** Finds the worksheet with the schedule in an .xlsx file, and lays its cells out as a table. */
final class WorkbookFile {
    /** Formatting can extend a row to 16,384 empty cells. */
    private static final int MAX_COLUMN_COUNT = 256;

    private WorkbookFile() {}

    static Table readTable(Path file, byte[] content, Table.Options options) {
        try (ZipFile archive = ZipFile.builder().setByteArray(content).get()) {
            return readTable(file, archive, options);
        } catch (CommandException failure) {
            throw failure;
        } catch (IOException | XMLStreamException | RuntimeException failure) {
            throw new CommandException(
                    Formats.escapeControlCharacters(
                            "cannot read %s as an .xlsx workbook (%s); save it again as .xlsx or CSV"
                                    .formatted(
                                            file,
                                            Throwables.getRootCause(failure).getMessage())),
                    failure);
        }
    }

    private static Table readTable(Path file, ZipFile archive, Table.Options options)
            throws IOException, XMLStreamException {
        String workbookPath = Collections.list(archive.getEntries()).stream()
                .map(ZipArchiveEntry::getName)
                .filter(name -> name.matches("(.*/)?workbook\\d*\\.xml"))
                .findFirst()
                .orElseThrow(() -> new IOException("workbook.xml is missing"));
        // The keys are the IDs of the relationships, and the last segments of their types, such as "/styles".
        Map<String, String> paths = new HashMap<>();
        for (XmlElement relationship : readPart(archive, workbookPath.replaceFirst("[^/]+$", "_rels/$0.rels"))
                .children()) {
            String path = Path.of("/" + workbookPath)
                    .resolveSibling(relationship.getAttribute("Target"))
                    .normalize()
                    .toString()
                    .substring(1);
            paths.put(relationship.getAttribute("Id"), path);
            paths.put(relationship.getAttribute("Type").replaceFirst(".*/", "/"), path);
        }
        XmlElement workbook = readPart(archive, workbookPath);
        XmlElement styleSheet = readPart(archive, paths.get("/styles"));
        WorkbookCells cells = new WorkbookCells(workbook, styleSheet, readPart(archive, paths.get("/sharedStrings")));
        Map<String, Table> tablesByName = new LinkedHashMap<>();
        List<Header> headers = new ArrayList<>();
        for (XmlElement sheet : selectSheets(file, workbook.getChild("sheets").children(), options.sheetName())) {
            XmlElement worksheet = readPart(archive, paths.get(sheet.getAttribute("id")));
            Header header = Header.find(streamRows(worksheet, cells, MAX_COLUMN_COUNT), options.headingsByColumn());
            headers.add(header);
            if (header.listMissingColumns().isEmpty()) {
                // Unlike in a CSV file, a cell beyond the header cannot be the result of a missing quote.
                tablesByName.put(
                        sheet.getAttribute("name"),
                        Table.create(',', header, readRows(worksheet, styleSheet, cells, header.getColumnCount())));
            }
        }
        Table.checkHeader(file, Collections.min(headers, Header.BY_MISSING_COUNT));
        if (tablesByName.size() > 1) {
            throw new CommandException(Formats.escapeControlCharacters(file
                    + " has several schedules; pass --sheet with one of: " + String.join(", ", tablesByName.keySet())));
        }
        return tablesByName.values().iterator().next();
    }

    /** A null {@code path} stands for an optional part that the workbook lacks. */
    private static XmlElement readPart(ZipFile archive, @Nullable String path) throws IOException, XMLStreamException {
        if (path == null) {
            return XmlElement.ABSENT;
        }
        try (InputStream input =
                archive.getInputStream(Objects.requireNonNull(archive.getEntry(path), path + " is missing"))) {
            return XmlElement.parseDocument(input);
        }
    }

    private static List<XmlElement> selectSheets(Path file, List<XmlElement> sheets, @Nullable String name) {
        List<XmlElement> selected = sheets.stream()
                .filter(sheet -> name == null
                        ? sheet.getAttribute("state").matches("|visible")
                        : name.equals(sheet.getAttribute("name")))
                .toList();
        if (selected.isEmpty()) {
            throw new CommandException(Formats.escapeControlCharacters("%s has no %s; --sheet must be one of: %s"
                    .formatted(
                            file,
                            name == null ? "visible sheet" : "sheet '" + name + "'",
                            String.join(", ", Lists.transform(sheets, sheet -> sheet.getAttribute("name"))))));
        }
        return selected;
    }

    /** Returns the non-empty rows. The first cell of each merged range, which alone has a value, is copied to its other rows. */
    private static List<Row> readRows(XmlElement worksheet, XmlElement styleSheet, WorkbookCells cells, int columnCount)
            throws IOException {
        NavigableMap<Long, Row> rows = new TreeMap<>();
        streamRows(worksheet, cells, columnCount).filter(row -> !row.isEmpty()).forEach(row -> {
            rows.put(row.number(), row);
            Preconditions.checkArgument(
                    rows.size() * columnCount <= XmlElement.MAX_COUNT,
                    "the table exceeds %s cells",
                    XmlElement.MAX_COUNT);
        });
        int mergedCount = 0;
        for (XmlElement range : worksheet.getChild("mergeCells").children()) {
            List<CellPosition> corners = CellPosition.parseCorners(range.getAttribute("ref"));
            Row first = rows.get(corners.getFirst().rowNumber());
            int index = corners.getFirst().columnIndex();
            if (first != null && index < columnCount) {
                for (Row row : rows.subMap(
                                first.number(), false, corners.getLast().rowNumber(), true)
                        .values()) {
                    row.values().set(index, first.values().get(index));
                    if (++mergedCount > XmlElement.MAX_COUNT) {
                        throw new IOException("the merged ranges overlap");
                    }
                }
            }
        }
        StrikeRule.readRules(worksheet, styleSheet)
                .forEach(rule -> rows.values().forEach(row -> rule.markCells(row, rows)));
        return List.copyOf(rows.values());
    }

    /** A row or cell without a reference follows the previous one. */
    private static Stream<Row> streamRows(XmlElement worksheet, WorkbookCells cells, int columnCount) {
        AtomicLong lastNumber = new AtomicLong();
        return worksheet.getChild("sheetData").streamChildren("row").map(row -> {
            List<Row.Value> values = new ArrayList<>(Collections.nCopies(columnCount, Row.Value.EMPTY));
            int index = -1;
            for (XmlElement cell : row.children()) {
                String reference = cell.getAttribute("r");
                index = reference.isEmpty()
                        ? index + 1
                        : CellPosition.parseReference(reference).columnIndex();
                if (index < columnCount) {
                    values.set(index, cells.readValue(cell));
                }
            }
            return new Row(lastNumber.updateAndGet(last -> Math.max(last + 1, row.getNumber("r"))), values);
        });
    }
}
