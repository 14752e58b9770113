package io.bwbroker.cli.support.text;

import io.bwbroker.cli.support.CommandException;
import java.time.Instant;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A picocli mixin with the options that select a period. */
public final class PeriodOptions {
    /** The interval {@code [start, end)}. A null bound leaves that side unbounded. */
    public record Period(@Nullable Instant start, @Nullable Instant end) {
        public boolean contains(Instant time) {
            return (start == null || !time.isBefore(start)) && (end == null || time.isBefore(end));
        }
    }

    @Option(names = "--from", paramLabel = "TIME", description = "The start of the period, as a time or a date.")
    private @Nullable String from;

    @Option(names = "--to", paramLabel = "TIME", description = "The end of the period, exclusive.")
    private @Nullable String to;

    @Mixin
    private TimeOptions timeOptions = new TimeOptions();

    public ZoneId getZone() {
        return timeOptions.getZone();
    }

    public Period parsePeriod() {
        Instant start = timeOptions.parseTimeOrDate("--from", from);
        Instant end = timeOptions.parseTimeOrDate("--to", to);
        if (start != null && end != null && !start.isBefore(end)) {
            throw new CommandException("--to " + end + " must be after --from " + start);
        }
        return new Period(start, end);
    }
}
