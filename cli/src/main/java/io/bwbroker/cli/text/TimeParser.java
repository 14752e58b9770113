package io.bwbroker.cli.text;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads times as people and spreadsheets write them, and rejects any text with two readings.
 *
 * @param zone applies to times without an offset; if null, they are rejected
 * @param dateOrder applies to numeric dates that do not start with a four-digit year
 */
public record TimeParser(@Nullable ZoneId zone, @Nullable DateOrder dateOrder) {
    public enum DateOrder {
        DMY,
        MDY,
        YMD
    }

    private static final Pattern DATE_TIME = Pattern.compile("(?<date>.+?)(?:T|,? +(?:AT )?)"
            + "(?<hour>\\d{1,2}):(?<minute>\\d\\d)(?::(?<second>\\d\\d)(?:[.,](?<fraction>\\d+))?)?"
            + " *(?<meridiem>[AP]M)? *(?<offset>Z|(?:UTC|GMT)?[+-]\\d\\d?(?::?\\d\\d)?|[A-Z]{3,5})?");
    private static final Pattern WEEKDAY = Pattern.compile("^(MON|TUE|WED|THU|FRI|SAT|SUN)[A-Z]*[.,]? +");
    private static final Pattern NUMERIC_DATE = Pattern.compile("(\\d{1,4})([-/.]) ?(\\d\\d?)\\2 ?(\\d{1,4})\\.?");
    private static final String YEAR = "(?<year>\\d{4}|\\d\\d)";
    private static final String DAY = "(?<day>\\d\\d?)(?:ST|ND|RD|TH)?";
    private static final List<Pattern> NAMED_MONTH_DATES = List.of(
            Pattern.compile(DAY + "[-./ ]+(?<month>[A-Z]{3,9})[-.,/ ]+" + YEAR),
            Pattern.compile("(?<month>[A-Z]{3,9})[-./ ]+" + DAY + "[-,/ ]+" + YEAR));
    private static final String FORMAT_HINT = "write it as YYYY-MM-DD HH:MM, optionally with an offset such as +01:00";

    public Instant parseTime(String text) throws InvalidValueException {
        Matcher match = DATE_TIME.matcher(text.toUpperCase(Locale.ROOT));
        if (!match.matches()) {
            throw new InvalidValueException("is not a date with a time of day; " + FORMAT_HINT);
        }
        try {
            LocalDateTime localTime = addTimeOfDay(parseDate(match.group("date")), match);
            String offset = match.group("offset");
            return offset == null ? resolveInZone(localTime) : localTime.toInstant(parseOffset(offset));
        } catch (DateTimeException failure) {
            throw new InvalidValueException("is not a valid time: " + failure.getMessage());
        }
    }

    /** As {@link #parseTime}, but a date alone means the start of that day, in UTC if there is no {@code zone}. */
    public Instant parseTimeOrDate(String text) throws InvalidValueException {
        if (text.contains(":")) {
            return parseTime(text);
        }
        try {
            return parseDate(text.toUpperCase(Locale.ROOT))
                    .atStartOfDay(zone == null ? ZoneOffset.UTC : zone)
                    .toInstant();
        } catch (DateTimeException failure) {
            throw new InvalidValueException("is not a valid date: " + failure.getMessage());
        }
    }

    private LocalDate parseDate(String text) throws InvalidValueException {
        Matcher weekday = WEEKDAY.matcher(text);
        if (!weekday.find()) {
            return parseDateWithoutWeekday(text);
        }
        LocalDate date = parseDateWithoutWeekday(text.substring(weekday.end()));
        if (!date.getDayOfWeek().name().startsWith(weekday.group(1))) {
            throw new InvalidValueException("names the wrong weekday: " + date + " is a "
                    + date.getDayOfWeek().name().toLowerCase(Locale.ROOT));
        }
        return date;
    }

    private LocalDate parseDateWithoutWeekday(String text) throws InvalidValueException {
        Matcher numeric = NUMERIC_DATE.matcher(text);
        if (numeric.matches()) {
            int first = Integer.parseInt(numeric.group(1));
            int second = Integer.parseInt(numeric.group(3));
            int third = Integer.parseInt(numeric.group(4));
            return switch (selectDateOrder(first, second, third, numeric.group(2))) {
                case DMY -> LocalDate.of(expandYear(third), second, first);
                case MDY -> LocalDate.of(expandYear(third), first, second);
                case YMD -> LocalDate.of(expandYear(first), second, third);
            };
        }
        for (Pattern pattern : NAMED_MONTH_DATES) {
            Matcher named = pattern.matcher(text);
            for (Month month : Month.values()) {
                if (named.matches() && month.name().startsWith(named.group("month"))) {
                    return LocalDate.of(
                            expandYear(Integer.parseInt(named.group("year"))),
                            month,
                            Integer.parseInt(named.group("day")));
                }
            }
        }
        throw new InvalidValueException("has no readable date; " + FORMAT_HINT);
    }

    private DateOrder selectDateOrder(int first, int second, int third, String separator) throws InvalidValueException {
        if (first > 99) {
            return DateOrder.YMD;
        }
        if (dateOrder != null) {
            return dateOrder;
        }
        // Reservations start within two years, so in 27-03-28 either number can be the year.
        if (first != third && Math.abs(first - third) <= 2) {
            throw new InvalidValueException(
                    "is ambiguous: the year can be %d or %d; pass --date-order dmy or ymd, or write a four-digit year"
                            .formatted(expandYear(first), expandYear(third)));
        }
        if (second > 12) {
            return DateOrder.MDY;
        }
        if (first > 12 || first == second || separator.equals(".")) {
            return DateOrder.DMY;
        }
        throw new InvalidValueException("is ambiguous: %s or %s; pass --date-order dmy or mdy, or write YYYY-MM-DD"
                .formatted(
                        LocalDate.of(expandYear(third), second, first),
                        LocalDate.of(expandYear(third), first, second)));
    }

    private static int expandYear(int year) {
        return year < 100 ? 2000 + year : year;
    }

    private static LocalDateTime addTimeOfDay(LocalDate date, Matcher match) throws InvalidValueException {
        int hour = Integer.parseInt(match.group("hour"));
        int minute = Integer.parseInt(match.group("minute"));
        int second = match.group("second") == null ? 0 : Integer.parseInt(match.group("second"));
        if (match.group("fraction") != null && !match.group("fraction").matches("0+")) {
            throw new InvalidValueException("has a fraction of a second; use whole seconds");
        }
        String meridiem = match.group("meridiem");
        if (meridiem != null) {
            if (hour < 1 || hour > 12) {
                throw new InvalidValueException("has the hour " + hour + ", but " + meridiem + " needs 1 to 12");
            }
            hour = hour % 12 + (meridiem.equals("PM") ? 12 : 0);
        }
        return hour == 24 && minute == 0 && second == 0
                ? date.plusDays(1).atStartOfDay()
                : date.atTime(LocalTime.of(hour, minute, second));
    }

    private static ZoneOffset parseOffset(String text) throws InvalidValueException {
        String offset = text.replaceFirst("^(UTC|GMT|Z$)", "");
        if (offset.matches("[A-Z]+")) {
            throw new InvalidValueException("has the zone abbreviation " + text
                    + ", which is not unique; write an offset such as +01:00, or omit it and pass --timezone");
        }
        return offset.isEmpty() ? ZoneOffset.UTC : ZoneOffset.of(offset.replaceFirst("^([+-])(\\d:)", "$10$2"));
    }

    private Instant resolveInZone(LocalDateTime localTime) throws InvalidValueException {
        if (zone == null) {
            throw new InvalidValueException(
                    "has no UTC offset; pass --timezone (such as Europe/London), or add an offset such as +01:00");
        }
        List<ZoneOffset> offsets = zone.getRules().getValidOffsets(localTime);
        if (offsets.isEmpty()) {
            throw new InvalidValueException("does not exist in " + zone
                    + ", where daylight saving skips it; correct the time, or add an offset");
        }
        if (offsets.size() > 1) {
            throw new InvalidValueException(
                    "is ambiguous: it occurs twice in %s as daylight saving ends; add the offset %s or %s"
                            .formatted(zone, offsets.getFirst(), offsets.getLast()));
        }
        return localTime.toInstant(offsets.getFirst());
    }
}
