package io.bwbroker.cli.support.text;

import io.bwbroker.cli.support.text.TimeParser.DateOrder;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A picocli mixin with the options that decide how times are read. */
public final class TimeOptions {
    @Option(
            names = "--timezone",
            paramLabel = "ZONE",
            description = "The zone of times without an offset, such as Europe/London or UTC.")
    private @Nullable ZoneId zone;

    @Option(
            names = "--date-order",
            paramLabel = "dmy|mdy|ymd",
            description = "The order of the numbers in a date such as 03/04/2027.")
    private @Nullable DateOrder dateOrder;

    public ZoneId getZone() {
        return zone == null ? ZoneOffset.UTC : zone;
    }

    public TimeParser createParser() {
        return new TimeParser(zone, dateOrder);
    }

    /** Reads {@code text}, the value of {@code option}, as a time. Null gives null. */
    public @Nullable Instant parseTime(String option, @Nullable String text) {
        return ValueParser.parseOption(option, text, createParser()::parseTime);
    }

    /** As {@link #parseTime}, but a date alone means the start of that day. */
    public @Nullable Instant parseTimeOrDate(String option, @Nullable String text) {
        return ValueParser.parseOption(option, text, createParser()::parseTimeOrDate);
    }
}
