package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.support.text.InvalidValueException;
import io.bwbroker.cli.support.text.Quantities;
import io.bwbroker.cli.support.text.ValueParser;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the cells of {@code table}, and adds their errors to {@code errors}. */
final class CellReader {
    private static final int MAX_CELL_LENGTH = 200;

    private final Table table;
    private final RowErrors errors;
    private final Set<Column> usedColumns = EnumSet.noneOf(Column.class);

    CellReader(Table table, RowErrors errors) {
        this.table = table;
        this.errors = errors;
    }

    /** Returns the empty string if the table lacks {@code column}. */
    String getCell(Row row, Column column) {
        usedColumns.add(column);
        return row.getCell(table.header().getIndex(column));
    }

    /** Returns all cells of {@code column} that are short enough to be parsed. */
    Stream<String> streamCells(Column column) {
        int index = table.header().getIndex(column);
        return table.rows().stream().map(row -> row.getCell(index)).filter(cell -> cell.length() <= MAX_CELL_LENGTH);
    }

    /** Returns {@code selected} unless that is null, and otherwise the only separator that the cells of {@code column} prove, or null. */
    @Nullable
    Character inferDecimalSeparator(Column column, @Nullable Character selected) {
        Set<Character> separators = streamCells(column)
                .flatMap(cell -> Quantities.findDecimalSeparator(cell.replaceAll("[^\\d.,]", "")).stream())
                .collect(Collectors.toSet());
        return selected == null && separators.size() == 1
                ? separators.iterator().next()
                : selected;
    }

    /** Returns null after an error. An empty cell is one. */
    <T> @Nullable T parseCell(Row row, Column column, ValueParser<T> parser) {
        String cell = getCell(row, column);
        String name = table.header().getName(column);
        if (cell.isEmpty()) {
            errors.add(row.number(), name + " is empty", name + " is empty");
        } else if (cell.length() > MAX_CELL_LENGTH) {
            errors.addFormatted(row.number(), "%s is longer than %d characters", name, MAX_CELL_LENGTH);
        } else if (row.getValue(table.header().getIndex(column)).display() == Row.Display.MISLEADING) {
            errors.addFormatted(
                    row.number(),
                    "%s is ambiguous: it stores '%s', but its number format shows another value; change the format",
                    name,
                    cell);
        } else {
            try {
                return parser.parse(cell);
            } catch (InvalidValueException failure) {
                errors.add(row.number(), failure.getFormat(), name + " '" + cell + "' " + failure.getMessage());
            }
        }
        return null;
    }

    /** Returns null for an empty cell, and after an error. */
    <T> @Nullable T parseOptionalCell(Row row, Column column, ValueParser<T> parser) {
        return getCell(row, column).isEmpty() ? null : parseCell(row, column, parser);
    }

    /** Returns the names of the columns from which no cell was read. */
    List<String> listIgnoredColumns() {
        return table.header().listOtherNames(usedColumns);
    }
}
