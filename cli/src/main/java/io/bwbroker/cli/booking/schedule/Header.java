package io.bwbroker.cli.booking.schedule;

import io.bwbroker.core.model.names.Identifiers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the columns in a row of names. A name may end in a qualifier in brackets, as in "Start (UTC)". */
final class Header {
    static final int MAX_ROW_NUMBER = 100;
    static final Comparator<Header> BY_MISSING_COUNT =
            Comparator.comparingInt(header -> header.listMissingColumns().size());

    /** {@code DURATION} can replace {@code END}. */
    private static final List<Column> REQUIRED_COLUMNS =
            List.of(Column.REQUEST_ID, Column.SOURCE, Column.DESTINATION, Column.BANDWIDTH, Column.START, Column.END);

    private static final Pattern PUNCTUATION = Pattern.compile("[\\s_*?:.-]");
    private static final Pattern QUALIFIER = Pattern.compile("[(\\[]([^()\\[\\]]*)[)\\]][ *?:]*$");

    private static final Pattern TIME_OF_DAY = Pattern.compile("\\d[:.hT]\\d\\d");
    private static final Pattern NUMBER_WITH_UNIT = Pattern.compile("\\d+(?:[.,]\\d+)?\\D*");

    private final Row row;
    private final Map<Column, String> headingsByColumn;
    private final List<String> names;
    private final Map<Column, Integer> indexesByColumn = new EnumMap<>(Column.class);

    /** {@code headingsByColumn} replace the usual names of their columns, and name no other column. */
    Header(Row fullRow, Map<Column, String> headingsByColumn) {
        this.row = fullRow.removeTrailingEmptyCells();
        this.headingsByColumn = headingsByColumn;
        this.names = row.cells().stream().map(Header::normalizeName).toList();
        List<String> baseNames = row.cells().stream()
                .map(cell -> normalizeName(QUALIFIER.matcher(cell).replaceFirst("")))
                .toList();
        List<String> selectedNames =
                headingsByColumn.values().stream().map(Header::normalizeName).toList();
        for (Column column : Column.values()) {
            String heading = headingsByColumn.get(column);
            (heading == null ? column.names.stream() : Stream.of(heading))
                    .map(Header::normalizeName)
                    .filter(name -> heading != null || !selectedNames.contains(name))
                    .map(name -> names.contains(name) ? names.indexOf(name) : baseNames.indexOf(name))
                    .filter(index -> index >= 0)
                    .findFirst()
                    .ifPresent(index -> indexesByColumn.put(column, index));
        }
    }

    /** Returns the first of {@code rows} with the most required columns. */
    static Header find(Stream<Row> rows, Map<Column, String> headingsByColumn) {
        return Stream.concat(Stream.of(new Row(0, List.of())), rows.takeWhile(row -> row.number() <= MAX_ROW_NUMBER))
                .map(row -> new Header(row, headingsByColumn))
                .min(BY_MISSING_COUNT)
                .orElseThrow();
    }

    /** The number of the result is 0 if no row has a required column. */
    Row getRow() {
        return row;
    }

    int getColumnCount() {
        return names.size();
    }

    /** Returns the index of {@code column}, or -1. */
    int getIndex(Column column) {
        return indexesByColumn.getOrDefault(column, -1);
    }

    boolean hasColumn(Column column) {
        return indexesByColumn.containsKey(column);
    }

    /** Returns the name of {@code column} as the file spells it, or its usual name. */
    String getName(Column column) {
        return hasColumn(column)
                ? row.getCell(getIndex(column))
                : headingsByColumn.getOrDefault(column, column.names.getFirst());
    }

    /** Returns the text in brackets after the name of {@code column}, or the empty string. */
    String getQualifier(Column column) {
        Matcher qualifier = QUALIFIER.matcher(getName(column));
        return qualifier.find() ? qualifier.group(1).strip() : "";
    }

    /** Returns the name of {@code column} without its qualifier. */
    String getBaseName(Column column) {
        return QUALIFIER.matcher(getName(column)).replaceFirst("");
    }

    boolean isSelectedByOption(Column column) {
        return headingsByColumn.containsKey(column);
    }

    /** Returns whether {@code other} has an ID, two sites, and a bandwidth or a start under this header, as no title or note has. */
    boolean resemblesFeed(Row other) {
        Function<Column, String> getCell = column -> other.getCell(getIndex(column));
        return Identifiers.isValidRequestId(getCell.apply(Column.REQUEST_ID))
                && Stream.of(Column.SOURCE, Column.DESTINATION).map(getCell).noneMatch(String::isEmpty)
                && (TIME_OF_DAY.matcher(getCell.apply(Column.START)).find()
                        || (NUMBER_WITH_UNIT
                                        .matcher(getCell.apply(Column.BANDWIDTH))
                                        .matches()
                                && !getCell.apply(Column.SOURCE).matches("\\d+")));
    }

    List<String> listMissingColumns() {
        return Stream.concat(REQUIRED_COLUMNS.stream(), headingsByColumn.keySet().stream())
                .distinct()
                .filter(column -> !hasColumn(column) && !(column == Column.END && hasColumn(Column.DURATION)))
                .map(this::getName)
                .toList();
    }

    List<String> listDuplicateColumns() {
        return indexesByColumn.entrySet().stream()
                .filter(entry -> Collections.frequency(names, names.get(entry.getValue())) > 1)
                .map(entry -> getName(entry.getKey()))
                .distinct()
                .toList();
    }

    /** Returns the names of all columns except {@code usedColumns}. */
    List<String> listOtherNames(Collection<Column> usedColumns) {
        List<String> otherNames = new ArrayList<>(row.cells());
        usedColumns.stream().filter(this::hasColumn).forEach(column -> otherNames.set(getIndex(column), ""));
        return otherNames.stream().filter(name -> !name.isEmpty()).toList();
    }

    /** Makes {@code Request ID} equal to {@code request_id}. */
    private static String normalizeName(String name) {
        return PUNCTUATION.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("");
    }
}
