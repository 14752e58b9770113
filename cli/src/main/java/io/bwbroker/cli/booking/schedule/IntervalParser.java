package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.support.text.InvalidValueException;
import io.bwbroker.cli.support.text.Quantities;
import io.bwbroker.cli.support.text.TimeParser;
import io.bwbroker.cli.support.text.TimeText;
import io.bwbroker.cli.support.text.Zones;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the start and end of a row from its time, date, duration and zone columns. */
final class IntervalParser {
    /** A longer one is more likely swapped times, or a missing PM. */
    private static final Duration MAX_IMPLICIT_OVERNIGHT_DURATION = Duration.ofHours(12);

    private static final Pattern DURATION_UNIT = Pattern.compile(
            "(?:duration|length)?[\\s_(\\[-]*(h|hrs?|hours?|m|mins?|minutes?|s|secs?|seconds?)[)\\] *?:.]*");
    /** Matches what a time column's name may have in brackets instead of a zone. */
    private static final Pattern ZONELESS_QUALIFIER =
            Pattern.compile("(?i)|local( time)?|24 ?h|[dmyhs]+([-/.: T]+[dmyhs]+)+");

    private static final Pattern POSSIBLE_RANGE =
            Pattern.compile("(?i)(?!.*\\dT\\d).*(?:\\d|[AP]\\.?M?\\.?)-(0\\d):?([0-5]\\d)");

    record Interval(Instant start, Instant end) {}

    /** {@code date} and {@code zone} are those in effect, from whichever column. */
    private record Bound(
            Instant instant,
            LocalDate date,
            TimeText time,
            @Nullable String zone) {}

    private final Header header;
    private final CellReader cells;
    private final TimeParser timeParser;
    private final Map<Column, String> zonesByColumn = new EnumMap<>(Column.class);
    private final Set<Bound> earlierBounds = new HashSet<>();

    IntervalParser(Header header, CellReader cells, TimeParser timeParser) {
        this.header = header;
        this.cells = cells;
        this.timeParser = timeParser.observeDates(Stream.of(Column.START, Column.END, Column.DATE, Column.END_DATE)
                .flatMap(cells::streamCells));
        Stream.of(Column.values()).forEach(column -> zonesByColumn.computeIfAbsent(column, this::findColumnZone));
    }

    /** Returns null after an error. */
    @Nullable
    Interval parseInterval(Row row) {
        Bound start = parseBound(row, Column.START, Column.DATE, null);
        if (cells.getCell(row, Column.END).isEmpty() && header.hasColumn(Column.DURATION)) {
            Duration duration = cells.parseCell(row, Column.DURATION, _ -> parseDuration(row));
            return start == null || duration == null
                    ? null
                    : createInterval(row, start, start.instant().plus(duration));
        }
        Bound end = parseBound(row, Column.END, Column.END_DATE, start);
        if (start == null || end == null) {
            return null;
        }
        return end.time().zone() == null
                ? createInterval(row, start, end.instant())
                : new Interval(start.instant(), end.instant());
    }

    /** Returns null after an error: in 10:30pm-03:00, the offset is more likely an end if the row does end at 03:00. */
    private @Nullable Interval createInterval(Row row, Bound start, Instant end) {
        return cells.parseCell(row, Column.START, cell -> {
            Matcher range = POSSIBLE_RANGE.matcher(cell);
            if (range.matches()) {
                LocalTime rangeEnd = LocalTime.of(Integer.parseInt(range.group(1)), Integer.parseInt(range.group(2)));
                Duration rangeDuration = Duration.ofSeconds(rangeEnd.toSecondOfDay())
                        .minus(start.time().timeOfDay());
                if (Duration.between(start.instant(), end).equals(rangeDuration.plusDays(1))) {
                    throw new InvalidValueException(TimeText.RANGE_PROBLEM);
                }
            }
            return new Interval(start.instant(), end);
        });
    }

    /** {@code start} is null for the start itself, and if that has an error. */
    private @Nullable Bound parseBound(Row row, Column column, Column dateColumn, @Nullable Bound start) {
        TimeText time = cells.parseCell(row, column, IntervalParser::splitTime);
        if (time == null) {
            return null;
        }
        String ownDate = time.date();
        boolean dateInherited = ownDate == null
                && column == Column.END
                && cells.getCell(row, dateColumn).isEmpty();
        LocalDate date;
        if (ownDate != null) {
            date = cells.parseCell(row, column, _ -> timeParser.parseDate(ownDate));
        } else if (dateInherited) {
            date = start == null ? null : start.date();
        } else if (header.hasColumn(dateColumn)) {
            date = parseDateCell(row, dateColumn);
        } else {
            date = cells.parseCell(row, column, _ -> {
                throw new InvalidValueException("has no date; add it, or add a column named date");
            });
        }
        String zone = selectZone(row, column, time, ownDate == null ? start : null);
        if (date == null) {
            return null;
        }
        return cells.parseCell(row, column, _ -> {
            if (start != null) {
                checkMeridiem(start.time(), time);
            }
            Instant instant = start != null && dateInherited
                    ? resolveEndWithoutDate(start, time, zone)
                    : timeParser.resolveTime(date, time, zone);
            checkHeadingAbbreviation(column, date, time, zone);
            Bound bound = new Bound(instant, date, time, zone);
            if (row.getValue(header.getIndex(column)).display() == Row.Display.TIME_ONLY) {
                checkHiddenDate(row, dateColumn, bound, start);
            }
            earlierBounds.add(bound);
            return bound;
        });
    }

    /** Throws if a word in the heading of {@code column} can be a zone, and would give another time than {@code zone}. */
    private void checkHeadingAbbreviation(Column column, LocalDate date, TimeText time, @Nullable String zone)
            throws InvalidValueException {
        String abbreviation =
                time.zone() == null && header.isSelectedByOption(column) && !zonesByColumn.containsKey(column)
                        ? Zones.findAbbreviationInHeading(header.getBaseName(column))
                        : null;
        if (abbreviation != null
                && !timeParser.resolveTime(date, time, abbreviation).equals(timeParser.resolveTime(date, time, zone))) {
            throw new InvalidValueException(
                    "is ambiguous: %s in its heading can be a time zone; put it in brackets if it is one, or else rename the column",
                    abbreviation);
        }
    }

    /** Throws if the cell of {@code bound}, which shows only a time of day, stores another day than the sheet shows. */
    private void checkHiddenDate(Row row, Column dateColumn, Bound bound, @Nullable Bound start)
            throws InvalidValueException {
        LocalDate storedDate = bound.date().plusDays(bound.time().timeOfDay().toDays());
        boolean consistent;
        if (cells.getCell(row, dateColumn).isEmpty()) {
            consistent = start == null
                    || Duration.between(start.instant(), bound.instant()).toDays() == 0;
        } else {
            // A formula that continues an earlier row, which ends at 24:30, proves that the next day is meant.
            consistent = storedDate.equals(parseDateCell(row, dateColumn))
                    || (bound.time().date() == null && earlierBounds.contains(bound));
        }
        if (!consistent) {
            throw new InvalidValueException(
                    "is ambiguous: its format hides that it is on %s, and the row shows another date; type the time again, and check the date",
                    storedDate);
        }
    }

    /** Returns the most specific zone that the file gives, or null for that of {@code --timezone}. */
    private @Nullable String selectZone(Row row, Column column, TimeText time, @Nullable Bound start) {
        if (time.zone() != null) {
            return time.zone();
        }
        String columnZone = zonesByColumn.get(column);
        if (columnZone != null) {
            return columnZone;
        }
        boolean local = header.getQualifier(column).toLowerCase(Locale.ROOT).startsWith("local");
        if (start != null && !local) {
            return start.zone();
        }
        if (!cells.getCell(row, Column.TIME_ZONE).isEmpty()) {
            return cells.parseCell(row, Column.TIME_ZONE, cell -> cell);
        }
        if (local) {
            return null;
        }
        return Stream.of(Column.START, Column.END, Column.DATE, Column.END_DATE)
                .flatMap(other -> Stream.ofNullable(zonesByColumn.get(other)))
                .findFirst()
                .orElse(null);
    }

    private @Nullable String findColumnZone(Column column) {
        String qualifier = header.getQualifier(column);
        if (!ZONELESS_QUALIFIER.matcher(qualifier).matches()) {
            return qualifier;
        }
        return Zones.findZoneInHeading(header.getBaseName(column));
    }

    private Instant resolveEndWithoutDate(Bound start, TimeText time, @Nullable String zone)
            throws InvalidValueException {
        // The wall clock decides, since the time may not exist on the date of the start.
        boolean overnight = Objects.equals(zone, start.zone())
                ? time.timeOfDay().compareTo(start.time().timeOfDay()) <= 0
                : !timeParser.resolveTime(start.date(), time, zone).isAfter(start.instant());
        Instant end = timeParser.resolveTime(start.date().plusDays(overnight ? 1 : 0), time, zone);
        if (overnight && Duration.between(start.instant(), end).compareTo(MAX_IMPLICIT_OVERNIGHT_DURATION) > 0) {
            throw new InvalidValueException(
                    "is not after the start; for a feed of over %d hours across midnight, add the date of the end",
                    MAX_IMPLICIT_OVERNIGHT_DURATION.toHours());
        }
        return end;
    }

    /** Listings write "7:45" to "9:45 PM" for an evening. */
    private static void checkMeridiem(TimeText start, TimeText end) throws InvalidValueException {
        long bareHour = (start.hasMeridiem() ? end : start).timeOfDay().toHours();
        if (start.hasMeridiem() != end.hasMeridiem() && bareHour >= 1 && bareHour <= 12) {
            throw new InvalidValueException("is ambiguous: only one of start and end has AM or PM; add it to both");
        }
    }

    /** Spreadsheets export a date with the time 00:00. */
    private @Nullable LocalDate parseDateCell(Row row, Column column) {
        boolean timeHidden = row.getValue(header.getIndex(column)).display() == Row.Display.DATE_ONLY;
        return cells.parseCell(row, column, cell -> {
            TimeText time = TimeText.split(cell);
            String date = time != null && (timeHidden || time.timeOfDay().isZero()) ? time.date() : null;
            return timeParser.parseDate(date != null ? date : cell);
        });
    }

    private Duration parseDuration(Row row) throws InvalidValueException {
        Row.Value value = row.getValue(header.getIndex(Column.DURATION));
        if (value.display() == Row.Display.TIME_ONLY) {
            throw new InvalidValueException(
                    "is ambiguous: its format hides the whole days; type it again, or format it as [h]:mm");
        }
        String unit = findDurationUnit(header.getName(Column.DURATION));
        Duration duration = parseDuration(value.text(), unit);
        if (unit.isEmpty() || header.isSelectedByOption(Column.DURATION)) {
            return duration;
        }
        for (int index = 0; index < header.getColumnCount(); index++) {
            String heading = header.getRow().getCell(index);
            String otherUnit = findDurationUnit(heading);
            String cell = row.getCell(index);
            if (heading.length() > 1
                    && !otherUnit.isEmpty()
                    && !otherUnit.equals(unit)
                    && cell.matches("[0.,:]*[1-9].*")
                    && !isRoundedDuration(cell, otherUnit, duration)
                    && !parseDuration(cell, otherUnit).equals(duration)
                    && !isRoundedDuration(value.text(), unit, parseDuration(cell, otherUnit))) {
                throw new InvalidValueException(
                        "is ambiguous beside %s '%s'; put the whole duration into one column, or pass --column duration=HEADING",
                        heading, cell);
            }
        }
        return duration;
    }

    /** Returns whether {@code cell} is {@code duration} in {@code unit}, rounded to decimals. A whole number may be only a part of it. */
    private static boolean isRoundedDuration(String cell, String unit, Duration duration) throws InvalidValueException {
        if (!cell.matches("\\d{1,9}[.,]0*[1-9]\\d*")) {
            return false;
        }
        BigDecimal number = new BigDecimal(cell.replace(',', '.'))
                .round(MathContext.DECIMAL32)
                .stripTrailingZeros();
        BigDecimal unitSeconds = BigDecimal.valueOf(parseDuration("1", unit).toSeconds());
        return BigDecimal.valueOf(duration.toSeconds())
                        .divide(unitSeconds, number.scale(), RoundingMode.HALF_UP)
                        .compareTo(number)
                == 0;
    }

    /** Returns h, m or s, or the empty string if {@code heading} names no unit of time. */
    private static String findDurationUnit(String heading) {
        Matcher unit = DURATION_UNIT.matcher(heading.toLowerCase(Locale.ROOT));
        return unit.matches() ? unit.group(1).substring(0, 1) : "";
    }

    private static Duration parseDuration(String cell, String unit) throws InvalidValueException {
        boolean hasUnit = !unit.isEmpty();
        if (hasUnit && !unit.equals("h") && cell.matches("\\d+:\\d+")) {
            throw new InvalidValueException("is ambiguous: it can be hours or minutes; write a plain number");
        }
        if (!cell.matches("[\\d.,]+")) {
            return Quantities.parseDuration(cell);
        }
        if (!hasUnit) {
            throw new InvalidValueException("has no unit; write 3h or 90m, or name the column 'duration (min)'");
        }
        return Quantities.parseDuration(cell + unit);
    }

    private static TimeText splitTime(String cell) throws InvalidValueException {
        TimeText time = TimeText.split(cell);
        if (time == null) {
            throw new InvalidValueException(
                    "has no readable time of day; write YYYY-MM-DD HH:MM, or HH:MM beside a column named date");
        }
        return time;
    }
}
