package io.bwbroker.cli.support.text;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A written time, split into its parts.
 *
 * @param date null if the text has only a time of day
 * @param timeOfDay the wall-clock time since midnight, up to 24 hours, or 36 without a {@code date}
 * @param hasMeridiem whether the text has AM or PM
 * @param zone an offset, a zone ID or an abbreviation, or null
 */
public record TimeText(
        @Nullable String date,
        Duration timeOfDay,
        boolean hasMeridiem,
        @Nullable String zone) {
    public static final String RANGE_PROBLEM =
            "is ambiguous: it can be a range or have an offset; write one time, and a space before an offset";

    /** A lone hour needs a suffix, and 0.50 is a spreadsheet's fraction of a day. */
    private static final String CLOCK = "(?!0\\.)(?<hour>\\d\\d?)(?=[:.]\\d\\d| ?(?:[AP]\\.?M|[AP]\\b|H|UHR))"
            + "(?:(?:[:.]| ?H ?)(?<minute>\\d\\d)(?::(?<second>\\d\\d)(?:[.,](?<fraction>\\d+))?)?)?"
            + "(?: *(?<meridiem>[AP])(?:\\.?M)?\\b\\.?| ?(?:HRS?|H|UHR)\\b)?";

    private static final String COMPACT_CLOCK = "(?<hour>\\d\\d)(?<minute>\\d\\d)(?<second>\\d\\d)?";
    /** A zone name after an offset, as JavaScript and Java print it, adds nothing. */
    private static final String ZONE = "(?: *\\(?(?<zone>" + Zones.REGEX + ")\\)?(?:(?<=\\d) *[(\\[][\\w /]+[)\\]])?)?";

    private static final String SEPARATOR = "(?:,? +(?:AT |[-@|] )? *|, *| *[\u2013\u2014] *)";
    private static final List<Pattern> PATTERNS = Stream.of(
                    CLOCK + ZONE,
                    COMPACT_CLOCK + ZONE,
                    "(?<date>.+?)(?:(?<=\\d)T|" + SEPARATOR + ")" + CLOCK + ZONE,
                    "(?<date>\\d{8})T" + COMPACT_CLOCK + ZONE,
                    "TZID=(?<zone>[^:]+):(?<date>\\d{8})T" + COMPACT_CLOCK,
                    CLOCK + ZONE + SEPARATOR + "(?:ON )?(?<date>.+)")
            .map(regex -> Pattern.compile(regex, Pattern.CASE_INSENSITIVE))
            .toList();
    private static final Pattern NOON = Pattern.compile("\\b(12(:00)? ?)?noon\\b", Pattern.CASE_INSENSITIVE);

    /** Hardly anyone lives between this offset and UTC, so a smaller negative one is more likely the end of a range. */
    private static final int MIN_COMMON_OFFSET_HOURS = 3;

    /** Feeds last up to this long. */
    private static final int MAX_OVERNIGHT_RANGE_HOURS = 4;

    private static final Pattern NEXT_DAY = Pattern.compile("(?i)(?<!UTC|GMT|UTC |GMT )\\+1\\)?$");
    private static final Pattern ISO_TIME = Pattern.compile("\\d{4}-\\d\\d-\\d\\d.*:\\d\\d");

    /** Returns null if {@code text} has no time of day. */
    public static @Nullable TimeText split(String text) throws InvalidValueException {
        String normalized = NOON.matcher(Characters.normalizeText(text))
                .replaceFirst("12:00 PM")
                .replace('\u2212', '-');
        if (NEXT_DAY.matcher(normalized).find()) {
            throw new InvalidValueException(
                    "is ambiguous: +1 can be the next day or an offset; remove it, or write the offset as +01:00");
        }
        for (Pattern pattern : PATTERNS) {
            Matcher match = pattern.matcher(normalized);
            if (match.matches()) {
                checkNotRange(match);
                return new TimeText(
                        findGroup(match, "date"),
                        parseTimeOfDay(match),
                        findGroup(match, "meridiem") != null,
                        match.group("zone"));
            }
        }
        return null;
    }

    /** In 09:00-11:00, the second part can be an end or an offset. */
    private static void checkNotRange(Matcher match) throws InvalidValueException {
        String zone = match.group("zone");
        if (zone == null || !zone.startsWith("-") || findGroup(match, "second") != null) {
            return;
        }
        String beforeZone = match.group().substring(0, match.start("zone"));
        // No range has a space only before its dash, a T, or a colon only in its start.
        if (beforeZone.matches("(?i).*([ (=]|\\dT[\\d:]+)")
                || (beforeZone + zone).matches(".*:\\d\\d-\\d{4}")
                || isOffsetAfterMeridiem(match, zone)) {
            return;
        }
        int startHour = parseNumber(match, "hour");
        int endHour = Integer.parseInt(zone.replaceFirst("-(\\d\\d?).*", "$1"));
        if (!ISO_TIME.matcher(beforeZone).matches()
                || endHour >= startHour
                || endHour < MIN_COMMON_OFFSET_HOURS
                || endHour + 24 - startHour <= MAX_OVERNIGHT_RANGE_HOURS) {
            throw new InvalidValueException(RANGE_PROBLEM);
        }
    }

    /** Returns whether {@code zone}, as in 7:30pm-05:00, has the form of an offset, and as the end of a range would be too late. */
    private static boolean isOffsetAfterMeridiem(Matcher match, String zone) throws InvalidValueException {
        if (findGroup(match, "meridiem") == null || !zone.matches("-0[3-9](:?00)?|-03:?30")) {
            return false;
        }
        // A 12-hour clock that writes 7:30 for the start does not write 09:00 for the end.
        Duration period = Duration.ofHours(match.group("hour").length() == 1 ? 24 : 12);
        Duration range =
                Duration.ofHours(Integer.parseInt(zone.substring(1, 3))).minus(parseTimeOfDay(match));
        return Math.floorMod(range.toMinutes(), period.toMinutes()) > MAX_OVERNIGHT_RANGE_HOURS * 60;
    }

    private static Duration parseTimeOfDay(Matcher match) throws InvalidValueException {
        int hour = parseNumber(match, "hour");
        int minute = parseNumber(match, "minute");
        int second = parseNumber(match, "second");
        String fraction = findGroup(match, "fraction");
        if (fraction != null && !fraction.matches("0+")) {
            throw new InvalidValueException("has a fraction of a second; use whole seconds");
        }
        String meridiem = findGroup(match, "meridiem");
        if (meridiem != null) {
            if (hour < 1 || hour > 12) {
                throw new InvalidValueException(
                        "has the hour %d, but %sM needs 1 to 12", hour, meridiem.toUpperCase(Locale.ROOT));
            }
            hour = hour % 12 + (meridiem.equalsIgnoreCase("P") ? 12 : 0);
        }
        Duration timeOfDay = Duration.ofHours(hour).plusMinutes(minute).plusSeconds(second);
        // Broadcast schedules write 25:30 for a time after midnight that belongs to the previous date.
        int maxHour = findGroup(match, "date") == null && match.group().contains(":") ? 36 : 24;
        if (minute > 59 || second > 59 || timeOfDay.compareTo(Duration.ofHours(maxHour)) > 0) {
            throw new InvalidValueException(
                    "is not a valid time: the time of day must be from 00:00 to %d:00", maxHour);
        }
        return timeOfDay;
    }

    private static int parseNumber(Matcher match, String group) {
        return Integer.parseInt(Objects.requireNonNullElse(findGroup(match, group), "0"));
    }

    private static @Nullable String findGroup(Matcher match, String group) {
        return match.namedGroups().containsKey(group) ? match.group(group) : null;
    }
}
