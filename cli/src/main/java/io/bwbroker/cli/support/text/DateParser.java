package io.bwbroker.cli.support.text;

import io.bwbroker.cli.support.text.TimeParser.DateOrder;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.Month;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads dates, and rejects any with two readings.
 *
 * @param order applies to numeric dates that do not start with a four-digit year
 * @param observedOrders the orders that other dates of the same file prove; used if {@code order} is null
 */
record DateParser(@Nullable DateOrder order, Set<DateOrder> observedOrders) {
    private static final Pattern WEEKDAY = Pattern.compile("^(MON|TUE|WED|THU|FRI|SAT|SUN)[A-Z]*[.,]? +");
    private static final Pattern NUMERIC_DATE = Pattern.compile("(\\d{1,4})([-/.]) ?(\\d\\d?)\\2 ?(\\d{1,4})\\.?");
    private static final Pattern COMPACT_DATE = Pattern.compile("(20\\d\\d)(\\d\\d)(\\d\\d)");
    private static final String YEAR = "(?<year>\\d{4}|\\d\\d)";
    private static final String DAY = "(?<day>\\d\\d?)(?:ST|ND|RD|TH)?";
    private static final String MONTH = "(?<month>[A-Z]{3,9})";
    private static final List<Pattern> NAMED_MONTH_DATES = List.of(
            Pattern.compile(DAY + "[-./ ]*(?:OF )?" + MONTH + "[-.,/ ]*" + YEAR),
            Pattern.compile(MONTH + "[-./ ]+" + DAY + "[-,/ ]+" + YEAR),
            Pattern.compile("(?<year>\\d{4})[-./ ]+" + MONTH + "[-./ ]+" + DAY));

    /** Returns a parser that knows the orders of the numeric dates in {@code texts} that have only one reading. */
    DateParser observeOrders(Stream<String> texts) {
        Set<DateOrder> orders = EnumSet.noneOf(DateOrder.class);
        texts.flatMap(text -> NUMERIC_DATE.matcher(text).results().limit(1)).forEach(date -> {
            int first = Integer.parseInt(date.group(1));
            int second = Integer.parseInt(date.group(3));
            boolean yearIsLast = first <= 31 && !canYearBeFirst(first, Integer.parseInt(date.group(4)));
            if (yearIsLast && (first > 12) != (second > 12)) {
                orders.add(first > 12 ? DateOrder.DMY : DateOrder.MDY);
            }
        });
        return new DateParser(order, orders);
    }

    LocalDate parseDate(String text) throws InvalidValueException {
        String upperCase = text.toUpperCase(Locale.ROOT);
        Matcher weekday = WEEKDAY.matcher(upperCase);
        boolean hasWeekday = weekday.find();
        LocalDate date;
        try {
            date = parseWithoutWeekday(upperCase.substring(hasWeekday ? weekday.end() : 0));
        } catch (DateTimeException failure) {
            throw new InvalidValueException("is not a valid time: %s", String.valueOf(failure.getMessage()));
        }
        if (hasWeekday && !date.getDayOfWeek().name().startsWith(weekday.group(1))) {
            throw new InvalidValueException(
                    "names the wrong weekday: %s is a %s",
                    date, date.getDayOfWeek().name().toLowerCase(Locale.ROOT));
        }
        return date;
    }

    private LocalDate parseWithoutWeekday(String text) throws InvalidValueException {
        Matcher numeric = NUMERIC_DATE.matcher(COMPACT_DATE.matcher(text).replaceFirst("$1-$2-$3"));
        if (numeric.matches()) {
            int first = Integer.parseInt(numeric.group(1));
            int second = Integer.parseInt(numeric.group(3));
            int third = Integer.parseInt(numeric.group(4));
            return switch (selectOrder(first, second, third, numeric.group(2))) {
                case DMY -> LocalDate.of(expandYear(third), second, first);
                case MDY -> LocalDate.of(expandYear(third), first, second);
                case YMD -> LocalDate.of(expandYear(first), second, third);
            };
        }
        for (Pattern pattern : NAMED_MONTH_DATES) {
            Matcher named = pattern.matcher(text);
            if (named.matches()) {
                for (Month month : Month.values()) {
                    if (month.name().startsWith(named.group("month"))) {
                        return LocalDate.of(
                                expandYear(Integer.parseInt(named.group("year"))),
                                month,
                                Integer.parseInt(named.group("day")));
                    }
                }
            }
        }
        throw new InvalidValueException("has no readable date with a year; write the date as YYYY-MM-DD");
    }

    private DateOrder selectOrder(int first, int second, int third, String separator) throws InvalidValueException {
        if (first > 99) {
            return DateOrder.YMD;
        }
        if (order != null) {
            return order;
        }
        if (first != third && canYearBeFirst(first, third)) {
            throw new InvalidValueException(
                    "is ambiguous: the year can be %d or %d; pass --date-order dmy or ymd, or write a four-digit year",
                    expandYear(first), expandYear(third));
        }
        if (second > 12) {
            return DateOrder.MDY;
        }
        if (first > 12 || first == second) {
            return DateOrder.DMY;
        }
        if (observedOrders.size() == 1) {
            return observedOrders.iterator().next();
        }
        if (observedOrders.isEmpty() && separator.equals(".")) {
            return DateOrder.DMY;
        }
        throw new InvalidValueException(
                "is ambiguous: %s or %s; pass --date-order dmy or mdy, or write YYYY-MM-DD",
                LocalDate.of(expandYear(third), second, first), LocalDate.of(expandYear(third), first, second));
    }

    /** Reservations start within two years, so in 27-03-28 either number can be the year. */
    private static boolean canYearBeFirst(int first, int third) {
        return Math.abs(first - third) <= 2;
    }

    private static int expandYear(int year) {
        return year < 100 ? 2000 + year : year;
    }
}
