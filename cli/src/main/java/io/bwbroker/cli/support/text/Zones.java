package io.bwbroker.cli.support.text;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts local times to instants. */
public final class Zones {
    /** Matches an offset, a zone ID or an abbreviation, but no word with which a date can start. */
    static final String REGEX = "(?:UTC|GMT)? ?[+-]\\d\\d?(?::?\\d\\d)?|[A-Z]+(?:/[A-Z_+\\d-]+)+"
            + "|(?!ON|MON|TUE|WED|THU|FRI|SAT|SUN|JAN|FEB|MAR|APR|MAY|JUN|JUL|AUG|SEP|OCT|NOV|DEC)[A-Z]{1,5}";

    private static final Pattern OFFSET =
            Pattern.compile("Z|ZULU|UTC|GMT|(?:UTC|GMT)? ?([+-])(\\d\\d?)(?::?([0-5]\\d))?", Pattern.CASE_INSENSITIVE);
    private static final DateTimeFormatter ABBREVIATION = DateTimeFormatter.ofPattern("z", Locale.US);
    /** These follow daylight saving. */
    private static final Map<String, String> GENERIC_ZONES = Map.of(
            "ET", "America/New_York", "CT", "America/Chicago", "MT", "America/Denver", "PT", "America/Los_Angeles");

    /** It is not among {@link #USUAL_ZONES}, because other zones use BST too. */
    private static final String UK_ZONE = "Europe/London";

    /** Each of these zones is the usual meaning of its abbreviations, except for {@link #SHARED_ABBREVIATIONS}. */
    private static final List<ZoneId> USUAL_ZONES = Stream.concat(
                    GENERIC_ZONES.values().stream(),
                    Stream.of("Europe/Lisbon", "Europe/Berlin", "Europe/Athens", "Asia/Tokyo", "Australia/Sydney"))
            .map(ZoneId::of)
            .toList();

    private static final List<String> SHARED_ABBREVIATIONS = List.of("CST", "CDT", "PST");

    /** "Mgmt", "Sgmt" and "Segmt" abbreviate words. */
    private static final Pattern HEADING_ZONE = Pattern.compile(
            "(?i:UTC|(?<!(?<![a-z])(?:m|s|se))GMT)(?: *[+-] *\\d[\\d:]*(?:h\\d\\d)?|(?![A-Za-z]))|(?:US|Canada|Atlantic)/[A-Z][a-z]\\w+|(?:Africa|America|Asia|Australia|Europe|Pacific)/[\\w/]+");

    /** The abbreviations of zones without daylight saving. */
    private static final Pattern FIXED_ABBREVIATION = Pattern.compile("SAST|GST|(?:SG|HK|BR|PK|MY|PH|TR|WA)T|WIB");

    private static final Pattern HEADING_ABBREVIATION = Pattern.compile(
            "(?<![A-Za-z])(?:[ECMP][SD]?T|[WCE]ES?T|[BIJK]ST|A[ECW][SD]T|MES?Z|MSK|Z|(?i:ZULU)|(?:NZ|AK|[AHN])[SD]T|"
                    + FIXED_ABBREVIATION + ")(?![A-Za-z.])");

    private static final Pattern HEADING_OFFSET =
            Pattern.compile("(?<![\\w:])[+-](?:\\d\\d:\\d\\d|[01]\\d[034][05](?!\\d))");

    private Zones() {}

    /** Returns the zone that a column's heading such as "Start UTC*" or "KO GMT - 5" certainly names, or null. */
    public static @Nullable String findZoneInHeading(String heading) {
        Matcher zone = HEADING_ZONE.matcher(heading.replace(".", "").replaceAll("[\u2212\u2013]", "-"));
        // "GMT/BST" names civil time, whose offset depends on the date.
        return zone.find()
                        && HEADING_ABBREVIATION
                                .matcher(heading)
                                .results()
                                .allMatch(abbreviation -> zone.group().matches(".*\\d")
                                        && FIXED_ABBREVIATION
                                                .matcher(abbreviation.group())
                                                .matches())
                ? zone.group().replace(" ", "").replaceFirst("(?<=\\d)h", ":")
                : null;
    }

    /** Returns a word of {@code heading} that can be a zone or something else, as ET is also extra time and -01:00 a lead time, or null. */
    public static @Nullable String findAbbreviationInHeading(String heading) {
        return Stream.of(HEADING_ABBREVIATION, HEADING_OFFSET)
                .flatMap(pattern -> pattern.matcher(heading).results())
                .map(MatchResult::group)
                .findFirst()
                .orElse(null);
    }

    /** Reads {@code localTime} in the zone that {@code zoneText} names, or if that is null, in {@code defaultZone}. */
    static Instant resolveTime(LocalDateTime localTime, @Nullable String zoneText, @Nullable ZoneId defaultZone)
            throws InvalidValueException {
        if (zoneText == null) {
            if (defaultZone == null) {
                throw new InvalidValueException(
                        "has no UTC offset; pass --timezone (such as Europe/London), or add an offset such as +01:00");
            }
            return resolveInZone(localTime, defaultZone);
        }
        Matcher offset = OFFSET.matcher(zoneText);
        if (offset.matches()) {
            return localTime.toInstant(parseOffset(offset));
        }
        String zoneId = zoneText.equalsIgnoreCase("UK")
                ? UK_ZONE
                : GENERIC_ZONES.getOrDefault(zoneText.toUpperCase(Locale.ROOT), zoneText);
        if (zoneId.matches("[A-Za-z]{1,5}")) {
            return resolveAbbreviation(localTime, zoneId.toUpperCase(Locale.ROOT), defaultZone);
        }
        try {
            return resolveInZone(localTime, ZoneId.of(zoneId));
        } catch (DateTimeException _) {
            throw new InvalidValueException("has the unknown zone '%s'; write one such as Europe/London", zoneId);
        }
    }

    private static ZoneOffset parseOffset(Matcher offset) throws InvalidValueException {
        if (offset.group(1) == null) {
            return ZoneOffset.UTC;
        }
        int sign = offset.group(1).equals("-") ? -1 : 1;
        int hours = sign * Integer.parseInt(offset.group(2));
        if (hours < -12 || hours > 14) {
            throw new InvalidValueException("has the offset %s, which no zone has", offset.group());
        }
        return ZoneOffset.ofHoursMinutes(
                hours, sign * Integer.parseInt(Objects.requireNonNullElse(offset.group(3), "0")));
    }

    /** The abbreviation must be in use on that date: "CET" in July may mean winter time or local time. */
    private static Instant resolveAbbreviation(
            LocalDateTime localTime, String abbreviation, @Nullable ZoneId defaultZone) throws InvalidValueException {
        return Stream.concat(
                        Stream.ofNullable(defaultZone),
                        SHARED_ABBREVIATIONS.contains(abbreviation) ? Stream.empty() : USUAL_ZONES.stream())
                .flatMap(zone -> zone.getRules().getValidOffsets(localTime).stream()
                        .map(offset -> localTime.toInstant(offset).atZone(zone)))
                .filter(time -> ABBREVIATION.format(time).equals(abbreviation))
                .findFirst()
                .orElseThrow(() -> new InvalidValueException(
                        "has the zone abbreviation %s, which is not unique or not in use on that date; pass a"
                                + " --timezone that uses it, or write an offset such as +01:00",
                        abbreviation))
                .toInstant();
    }

    private static Instant resolveInZone(LocalDateTime localTime, ZoneId zone) throws InvalidValueException {
        List<ZoneOffset> offsets = zone.getRules().getValidOffsets(localTime);
        if (offsets.isEmpty()) {
            throw new InvalidValueException(
                    "does not exist in %s, where daylight saving skips it; correct the time, or add an offset", zone);
        }
        if (offsets.size() > 1) {
            throw new InvalidValueException(
                    "is ambiguous: it occurs twice in %s as daylight saving ends; add the offset %s or %s",
                    zone, offsets.getFirst(), offsets.getLast());
        }
        return localTime.toInstant(offsets.getFirst());
    }
}
