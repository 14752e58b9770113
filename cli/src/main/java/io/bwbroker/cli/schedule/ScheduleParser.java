package io.bwbroker.cli.schedule;

import io.bwbroker.cli.schedule.CsvTable.Row;
import io.bwbroker.cli.text.InvalidValueException;
import io.bwbroker.cli.text.TimeParser;
import io.bwbroker.core.config.Identifiers;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the rows of a table into feeds, and reports every error that can be found without the brokers. */
final class ScheduleParser {
    static final List<String> REQUIRED_COLUMNS = List.of("request_id", "source", "destination", "gbps", "start", "end");

    private static final List<String> COLUMNS =
            Stream.concat(REQUIRED_COLUMNS.stream(), Stream.of("backup")).toList();
    private static final int MAX_CELL_LENGTH = 200;

    private interface CellParser<T> {
        T parse(String cell) throws InvalidValueException;
    }

    private final CsvTable table;
    private final TimeParser timeParser;
    private final BandwidthParser bandwidthParser;
    private final RowErrors errors;
    private final Map<String, Integer> indexesByColumn = new HashMap<>();
    private final Map<String, Long> rowNumbersByRequestId = new HashMap<>();

    ScheduleParser(CsvTable table, TimeParser timeParser, @Nullable Character decimalSeparator, RowErrors errors) {
        this.table = table;
        this.timeParser = timeParser;
        this.errors = errors;
        COLUMNS.forEach(column -> indexesByColumn.put(column, table.header().findColumn(column)));
        int gbpsIndex = table.header().findColumn("gbps");
        this.bandwidthParser = new BandwidthParser(
                decimalSeparator,
                table.rows().stream()
                        .map(row -> row.getCell(gbpsIndex))
                        .filter(cell -> cell.length() <= MAX_CELL_LENGTH),
                table.delimiter());
    }

    /** Returns the rows whose cells are all readable. */
    List<ScheduleRow> parseRows() {
        List<String> names =
                table.header().cells().stream().map(CsvTable::normalizeName).toList();
        for (String column : COLUMNS) {
            if (names.lastIndexOf(CsvTable.normalizeName(column))
                    != table.header().findColumn(column)) {
                errors.add(table.header().number(), "the header has the column " + column + " twice");
            }
        }
        List<ScheduleRow> rows = new ArrayList<>();
        for (Row row : table.rows()) {
            ScheduleRow parsedRow = parseRow(row);
            if (parsedRow != null) {
                rows.add(parsedRow);
            }
        }
        return rows;
    }

    List<String> listIgnoredColumns() {
        List<String> knownNames = COLUMNS.stream().map(CsvTable::normalizeName).toList();
        return table.header().cells().stream()
                .filter(name -> !name.isEmpty() && !knownNames.contains(CsvTable.normalizeName(name)))
                .toList();
    }

    private @Nullable ScheduleRow parseRow(Row row) {
        int columnCount = table.header().cells().size();
        if (row.cells().stream().skip(columnCount).anyMatch(cell -> !cell.isEmpty())) {
            errors.add(
                    row.number(),
                    "it has %d cells, but the header has %d; put a value that contains '%c' in quotes"
                            .formatted(row.cells().size(), columnCount, table.delimiter()));
            return null;
        }
        String requestId = parseCell(row, "request_id", ScheduleParser::parseRequestId);
        String source = parseCell(row, "source", cell -> cell);
        String destination = parseCell(row, "destination", cell -> cell);
        Long mbps = parseCell(row, "gbps", bandwidthParser::parseMbps);
        Instant start = parseCell(row, "start", timeParser::parseTime);
        Instant end = parseCell(row, "end", timeParser::parseTime);
        boolean backup = Boolean.TRUE.equals(parseCell(row, "backup", ScheduleParser::parseFlag));
        if (requestId != null) {
            registerRequestId(row, requestId);
            if (backup) {
                registerRequestId(row, requestId + BookCommand.BACKUP_SUFFIX);
            }
        }
        if (start != null && end != null && !end.isAfter(start)) {
            errors.add(row.number(), "end " + end + " is not after start " + start);
        }
        if (source != null && source.equals(destination)) {
            errors.add(row.number(), "source and destination are both '" + source + "'");
        }
        return requestId == null
                        || source == null
                        || destination == null
                        || mbps == null
                        || start == null
                        || end == null
                ? null
                : new ScheduleRow(row.number(), requestId, source, destination, mbps, start, end, backup);
    }

    private <T> @Nullable T parseCell(Row row, String column, CellParser<T> parser) {
        String cell = row.getCell(indexesByColumn.getOrDefault(column, -1));
        if (cell.isEmpty() && REQUIRED_COLUMNS.contains(column)) {
            errors.add(row.number(), column + " is empty");
        } else if (cell.length() > MAX_CELL_LENGTH) {
            errors.add(row.number(), column + " is longer than " + MAX_CELL_LENGTH + " characters");
        } else {
            try {
                return parser.parse(cell);
            } catch (InvalidValueException failure) {
                errors.add(row.number(), column + " '" + cell + "' " + failure.getMessage());
            }
        }
        return null;
    }

    private void registerRequestId(Row row, String requestId) {
        Long firstRowNumber = rowNumbersByRequestId.putIfAbsent(requestId, row.number());
        if (firstRowNumber != null) {
            errors.add(
                    row.number(),
                    "request_id '%s' is a duplicate of row %d; give each feed its own ID"
                            .formatted(requestId, firstRowNumber));
        } else if (!Identifiers.isValidRequestId(requestId)) {
            errors.add(row.number(), "the backup's request ID '" + requestId + "' exceeds 128 characters");
        }
    }

    private static String parseRequestId(String cell) throws InvalidValueException {
        if (!Identifiers.isValidRequestId(cell)) {
            throw new InvalidValueException(
                    "must be at most 128 ASCII letters, digits and . _ : -, and start with a letter or digit");
        }
        return cell;
    }

    private static boolean parseFlag(String cell) throws InvalidValueException {
        return switch (cell.toLowerCase(Locale.ROOT)) {
            case "yes", "y", "true", "1", "x" -> true;
            case "no", "n", "false", "0", "" -> false;
            default -> throw new InvalidValueException("is not yes or no");
        };
    }
}
