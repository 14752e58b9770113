package io.bwbroker.cli.support.text;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads times as people, spreadsheets and calendars write them, and rejects any text with two readings. */
public final class TimeParser {
    public enum DateOrder {
        DMY,
        MDY,
        YMD
    }

    private final @Nullable ZoneId zone;
    private final DateParser dateParser;

    /**
     * @param zone applies to times without an offset; if null, they are rejected
     * @param dateOrder applies to numeric dates that do not start with a four-digit year
     */
    public TimeParser(@Nullable ZoneId zone, @Nullable DateOrder dateOrder) {
        this.zone = zone;
        this.dateParser = new DateParser(dateOrder, Set.of());
    }

    private TimeParser(TimeParser original, DateParser dateParser) {
        this.zone = original.zone;
        this.dateParser = dateParser;
    }

    /** Returns a parser that reads 03/04/2027 in the order that the other dates in {@code texts} prove, if any. */
    public TimeParser observeDates(Stream<String> texts) {
        return new TimeParser(this, dateParser.observeOrders(texts));
    }

    public Instant parseTime(String text) throws InvalidValueException {
        TimeText time = TimeText.split(text);
        String date = time == null ? null : time.date();
        if (time == null || date == null) {
            throw new InvalidValueException(
                    "is not a date with a time of day; write it as YYYY-MM-DD HH:MM, optionally with an offset such as +01:00");
        }
        return resolveTime(parseDate(date), time, time.zone());
    }

    /** As {@link #parseTime}, but a date alone means the start of that day, in UTC if there is no {@code zone}. */
    public Instant parseTimeOrDate(String text) throws InvalidValueException {
        return TimeText.split(text) != null
                ? parseTime(text)
                : parseDate(text)
                        .atStartOfDay(zone == null ? ZoneOffset.UTC : zone)
                        .toInstant();
    }

    public LocalDate parseDate(String text) throws InvalidValueException {
        return dateParser.parseDate(Characters.normalizeText(text));
    }

    /** Returns the time of day of {@code time} on {@code date}. A null {@code zoneText} selects the parser's zone. */
    public Instant resolveTime(LocalDate date, TimeText time, @Nullable String zoneText) throws InvalidValueException {
        return Zones.resolveTime(date.atStartOfDay().plus(time.timeOfDay()), zoneText, zone);
    }
}
