package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.booking.RowFeeds;
import io.bwbroker.cli.booking.schedule.IntervalParser.Interval;
import io.bwbroker.cli.support.text.InvalidValueException;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.cli.support.text.Quantities;
import io.bwbroker.cli.support.text.TimeParser;
import io.bwbroker.client.RouteOptions;
import io.bwbroker.core.model.names.Identifiers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the rows of a table into feeds, and reports every error that can be found without the brokers. */
final class ScheduleParser {
    private static final Pattern TOTAL_LABEL = Pattern.compile("(?i)(grand |sub-?)?totals?:?");

    /** Only "postponed from" shows that the row has the new date. */
    private static final Pattern CANCELLED_STATUS =
            Pattern.compile("(?is)((match|game|fixture|event|feed) +)?(cancell?ed|postponed(?! +from\\b))\\b.*");

    /** Matches the label names that a reader would take for an instruction. As labels, they would have no effect. */
    private static final Pattern OPTION_NAME = Pattern.compile(
            "(max(imum)?[._-]*(price|cost)|price[_-]?(limit|cap)|reroute).*|diverse_from|extends|replaces|protectable|protected|path"
                    + "|.*latency.*|max(imum)?(.*[._-])?(delay|rtt|jitter|skew|hops).*"
                    + "|delay[._-]*(limit|budget|diff|skew|[mu]s$).*|(differential|one[._-]?way)[._-]*delay.*"
                    + "|optimi[sz](e|ation)([._-].*)?|(.*_to_)?(excluded?|avoid)([._-].*)?");

    /** As {@link #OPTION_NAME}, for which no column exists. */
    private static final Pattern RECURRENCE_NAME =
            Pattern.compile("(repeat(s|ed|ing)?|recur(s|ring|rence)?|rrule|until|every|daily|weekly)([._-].*)?");

    private final Table table;
    private final Supplier<String> currency;
    private final RowErrors errors;
    private final CellReader cells;
    private final IntervalParser intervalParser;
    private final BandwidthParser bandwidthParser;
    private final RouteOptionParser routeOptionParser;
    private final @Nullable Character priceSeparator;
    private final Map<String, Long> rowNumbersByRequestId = new HashMap<>();
    private final List<Row> noteRows = new ArrayList<>();

    ScheduleParser(
            Table table,
            TimeParser timeParser,
            @Nullable Character decimalSeparator,
            Supplier<String> currency,
            RowErrors errors) {
        this.currency = currency;
        this.table = table;
        this.errors = errors;
        this.cells = new CellReader(table, errors);
        this.intervalParser = new IntervalParser(table.header(), cells, timeParser);
        this.bandwidthParser = new BandwidthParser(
                table.header().getName(Column.BANDWIDTH),
                decimalSeparator,
                cells.streamCells(Column.BANDWIDTH),
                table.delimiter());
        this.priceSeparator = cells.inferDecimalSeparator(Column.MAX_PRICE, decimalSeparator);
        this.routeOptionParser = new RouteOptionParser(table.header(), cells, decimalSeparator);
    }

    /** Returns the rows whose cells are all readable. */
    List<ScheduleRow> parseRows() {
        List<ScheduleRow> rows = new ArrayList<>();
        for (Row row : table.titleRows()) {
            if (table.header().resemblesFeed(row)) {
                errors.addFormatted(
                        row.number(),
                        "it is a feed above the header in row %d; move the header above all feeds",
                        table.header().getRow().number());
            } else {
                noteRows.add(row);
            }
        }
        for (Row row : table.rows()) {
            if (isNote(row)) {
                noteRows.add(row);
                continue;
            }
            ScheduleRow parsedRow =
                    hasReliableCells(row) && hasFeedCells(row) && !isCancelled(row) ? parseRow(row) : null;
            if (parsedRow != null) {
                rows.add(parsedRow);
            }
        }
        hasReliableCells(table.header().getRow());
        table.header().listOtherNames(List.of(Column.values())).forEach(this::checkLabelHeading);
        List<String> duplicates = new ArrayList<>(table.header().listDuplicateColumns());
        duplicates.removeIf(name -> Collections.frequency(listIgnoredColumns(), name) > 1);
        if (!duplicates.isEmpty()) {
            errors.addFormatted(
                    table.header().getRow().number(),
                    "the header has the column %s twice",
                    String.join(", ", duplicates));
        }
        return rows;
    }

    private void checkLabelHeading(String heading) {
        String name = Labels.normalizeName(heading);
        boolean repeatsRows = RECURRENCE_NAME.matcher(name).matches();
        if (repeatsRows || OPTION_NAME.matcher(name).matches()) {
            errors.add(
                    table.header().getRow().number(),
                    heading,
                    "the column '%s' would only become a label; %s, or rename it"
                            .formatted(
                                    heading,
                                    repeatsRows
                                            ? "a row is booked once, so write one for each date and remove the column"
                                            : "select it with --column NAME=HEADING"));
        }
    }

    /** Returns the names of the columns that {@link #parseRows} did not read. */
    List<String> listIgnoredColumns() {
        return cells.listIgnoredColumns();
    }

    /** Returns the titles, headings, totals and footnotes that {@link #parseRows} skipped. */
    List<Row> listNoteRows() {
        return noteRows;
    }

    /** Returns a letter for the kind of note that ends the table: {@code n}, or the first of a total's label. Empty if a feed ends it. */
    String findTrailer() {
        if (table.rows().isEmpty() || !isNote(table.rows().getLast())) {
            return "";
        }
        return table.rows().getLast().cells().stream()
                .filter(cell -> TOTAL_LABEL.matcher(cell).matches())
                .findFirst()
                .map(cell -> cell.substring(0, 1).toLowerCase(Locale.ROOT))
                .orElse("n");
    }

    /** A line with fewer cells than the header is no note, since it may be a feed with another delimiter. */
    private boolean isNote(Row row) {
        List<String> values =
                row.cells().stream().filter(cell -> !cell.isEmpty()).toList();
        boolean total = TOTAL_LABEL.matcher(values.getFirst()).matches()
                && Stream.of(Column.DESTINATION, Column.START)
                        .allMatch(column -> cells.getCell(row, column).isEmpty());
        return total
                || (values.size() == 1
                        && row.cells().size() >= table.header().getColumnCount()
                        && !Identifiers.isValidRequestId(cells.getCell(row, Column.REQUEST_ID)));
    }

    /** Reports a row that the sheet still lists, but whose status says that it will not take place. */
    private boolean isCancelled(Row row) {
        String status = row.getCell(table.header().getIndex(Column.STATUS));
        boolean cancelled = CANCELLED_STATUS.matcher(status).matches();
        if (cancelled) {
            errors.addFormatted(
                    row.number(),
                    "its status is '%s'; delete the row, and --sync releases it, or change the status to book it",
                    status);
        }
        return cancelled;
    }

    private boolean hasReliableCells(Row row) {
        for (Row.Value value : row.values()) {
            if (value.display() == Row.Display.STRUCK) {
                errors.addFormatted(
                        row.number(),
                        "'%s' has strikethrough text; delete the text or the row, or remove the strikethrough",
                        value.text());
                return false;
            }
            if (value.display() == Row.Display.MAYBE_STRUCK) {
                errors.addFormatted(
                        row.number(),
                        "conditional formatting may give '%s' strikethrough text, by a formula that book cannot evaluate; remove that rule, or save the sheet as CSV",
                        value.text());
                return false;
            }
            if (value.display() == Row.Display.UNCALCULATED) {
                errors.addFormatted(
                        row.number(),
                        "the formula '%s' has no calculated result; recalculate the workbook in a spreadsheet program, and save it",
                        value.text());
                return false;
            }
        }
        return true;
    }

    /** Reports one error for a row in which every cell would have one. */
    private boolean hasFeedCells(Row row) {
        int columnCount = table.header().getColumnCount();
        if (row.cells().stream().skip(columnCount).anyMatch(cell -> !cell.isEmpty())) {
            errors.addFormatted(
                    row.number(),
                    "it has %d cells, but the header has %d; put a value that contains '%c' in quotes",
                    row.cells().size(),
                    columnCount,
                    table.delimiter());
            return false;
        }
        if (row.cells().stream().filter(cell -> !cell.isEmpty()).count() == 1) {
            errors.addFormatted(
                    row.number(), "it has only one value; complete it, or remove it if it is a heading or a note");
            return false;
        }
        if (row.cells().size() < columnCount) {
            errors.addFormatted(
                    row.number(),
                    "it has only %d of the header's %d cells; the file may be truncated. An empty cell also needs its '%c'",
                    row.cells().size(),
                    columnCount,
                    table.delimiter());
            return false;
        }
        return true;
    }

    private @Nullable ScheduleRow parseRow(Row row) {
        String requestId = cells.parseCell(row, Column.REQUEST_ID, ScheduleParser::parseRequestId);
        String source = cells.parseCell(row, Column.SOURCE, cell -> cell);
        String destination = cells.parseCell(row, Column.DESTINATION, cell -> cell);
        Long mbps = cells.parseCell(row, Column.BANDWIDTH, bandwidthParser::parseMbps);
        Interval interval = intervalParser.parseInterval(row);
        boolean backup = Boolean.TRUE.equals(cells.parseOptionalCell(row, Column.BACKUP, ScheduleParser::parseFlag));
        Long maxPriceMicros = cells.parseOptionalCell(row, Column.MAX_PRICE, this::parsePrice);
        Integer reroutePercent = cells.parseOptionalCell(row, Column.REROUTE_PERCENT, Quantities::parsePercent);
        RouteOptions routeOptions = routeOptionParser.parseOptions(row);
        if (requestId != null && registerRequestId(row, requestId) && backup) {
            registerRequestId(row, requestId + RowFeeds.BACKUP_SUFFIX);
        }
        if (interval != null && !interval.end().isAfter(interval.start())) {
            errors.addFormatted(row.number(), "end %s is not after start %s", interval.end(), interval.start());
        }
        if (source != null && source.equals(destination)) {
            errors.addFormatted(row.number(), "source and destination are both '%s'", source);
        }
        return requestId == null || source == null || destination == null || mbps == null || interval == null
                ? null
                : new ScheduleRow(
                        row.number(),
                        requestId,
                        source,
                        destination,
                        mbps,
                        interval.start(),
                        interval.end(),
                        backup,
                        maxPriceMicros,
                        reroutePercent,
                        routeOptions,
                        Map.of());
    }

    /** Returns whether {@code requestId} is new. */
    private boolean registerRequestId(Row row, String requestId) {
        Long firstRowNumber = rowNumbersByRequestId.putIfAbsent(requestId, row.number());
        if (firstRowNumber != null) {
            errors.add(
                    row.number(),
                    requestId.endsWith(RowFeeds.BACKUP_SUFFIX) ? "duplicate of a backup" : "duplicate",
                    "request_id '%s' is a duplicate of row %d; give each feed its own ID"
                            .formatted(requestId, firstRowNumber));
        } else if (!Identifiers.isValidRequestId(requestId)) {
            errors.addFormatted(row.number(), "the backup's request ID '%s' exceeds 128 characters", requestId);
        }
        return firstRowNumber == null;
    }

    private long parsePrice(String cell) throws InvalidValueException {
        String unit = table.header().getQualifier(Column.MAX_PRICE);
        if (!Quantities.removeCurrency(unit, currency.get()).isEmpty()) {
            throw new InvalidValueException("has the unit %s, but prices are in %s", unit, currency.get());
        }
        return Quantities.parsePriceAsMicros(cell, currency.get(), priceSeparator);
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
            case "yes", "y", "true", "1", "x", "\u2713", "\u2714" -> true;
            case "no", "n", "false", "0", "-", "\u2013", "n/a" -> false;
            default -> throw new InvalidValueException("is not yes or no");
        };
    }
}
