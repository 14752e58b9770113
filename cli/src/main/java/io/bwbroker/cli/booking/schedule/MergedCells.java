package io.bwbroker.cli.booking.schedule;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.dhatim.fastexcel.reader.CellRangeAddress;
import org.dhatim.fastexcel.reader.Sheet;

/** Applies a worksheet's merged ranges, which the workbook library does not expose. Only their first cell has a value. */
final class MergedCells {
    private MergedCells() {}

    /** Returns {@code rows}, in which the value of each merged range is copied to its other rows. */
    static List<Row> fillRows(List<Row> rows, ZipFile archive, Sheet sheet) throws IOException, XMLStreamException {
        NavigableMap<Long, List<String>> cellsByRowNumber = new TreeMap<>();
        rows.forEach(row -> cellsByRowNumber.put(row.number(), new ArrayList<>(row.cells())));
        for (CellRangeAddress range : readRanges(archive, sheet)) {
            long firstRowNumber = range.getFirstRow() + 1L;
            List<String> firstCells = cellsByRowNumber.getOrDefault(firstRowNumber, List.of());
            int index = range.getFirstColumn();
            if (index < firstCells.size()) {
                cellsByRowNumber
                        .subMap(firstRowNumber, false, range.getLastRow() + 1L, true)
                        .values()
                        .forEach(cells -> cells.set(index, firstCells.get(index)));
            }
        }
        return cellsByRowNumber.entrySet().stream()
                .map(entry -> new Row(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static List<CellRangeAddress> readRanges(ZipFile archive, Sheet sheet)
            throws IOException, XMLStreamException {
        List<String> sheetPaths = new ArrayList<>();
        for (ZipArchiveEntry entry : Collections.list(archive.getEntries())) {
            if (entry.getName().matches(".*_rels/workbook[^/]*\\.rels")) {
                URI directory = URI.create("/" + entry.getName()).resolve("..");
                visitElements(archive, entry, "Relationship", element -> {
                    if (sheet.getId().equals(element.getAttributeValue(null, "Id"))) {
                        sheetPaths.add(directory
                                .resolve(element.getAttributeValue(null, "Target"))
                                .getPath());
                    }
                });
            }
        }
        List<CellRangeAddress> ranges = new ArrayList<>();
        visitElements(
                archive,
                Objects.requireNonNull(archive.getEntry(sheetPaths.getFirst().substring(1)), "a worksheet is missing"),
                "mergeCell",
                element -> ranges.add(CellRangeAddress.valueOf(element.getAttributeValue(null, "ref"))));
        return ranges;
    }

    private static void visitElements(
            ZipFile archive, ZipArchiveEntry entry, String localName, Consumer<XMLStreamReader> visitor)
            throws IOException, XMLStreamException {
        XMLInputFactory factory = XMLInputFactory.newFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        try (InputStream input = archive.getInputStream(entry)) {
            XMLStreamReader reader = factory.createXMLStreamReader(input);
            while (reader.hasNext()) {
                if (reader.next() == XMLStreamReader.START_ELEMENT
                        && reader.getLocalName().equals(localName)) {
                    visitor.accept(reader);
                }
            }
        }
    }
}
