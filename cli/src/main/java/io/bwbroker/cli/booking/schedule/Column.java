package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.ImmutableList;
import java.util.Locale;
import java.util.stream.Stream;

/** The columns of a schedule. */
enum Column {
    REQUEST_ID("request_id", "feed id", "id", "booking id", "booking ref", "reference", "uid"),
    SOURCE("source", "source site", "venue", "stadium", "from"),
    DESTINATION("destination", "destination site", "studio", "to"),
    BANDWIDTH(
            "gbps",
            "mbps",
            "gbit/s",
            "mbit/s",
            "gb/s",
            "mb/s",
            "bandwidth gbps",
            "bandwidth mbps",
            "bandwidth",
            "bit rate"),
    START(
            "start",
            "start time",
            "start utc",
            "starts",
            "begin",
            "dtstart",
            "start date time",
            "on air",
            "kick off",
            "kick off time",
            "date/time",
            "time",
            "start date"),
    END("end", "end time", "end utc", "ends", "finish", "dtend", "end date time", "off air", "end date"),
    DURATION(
            "duration",
            "duration_s",
            "duration_min",
            "duration minutes",
            "duration hours",
            "minutes",
            "hours",
            "length"),
    DATE("start date", "date", "match date"),
    END_DATE("end date"),
    TIME_ZONE("time zone", "tz"),
    BACKUP("backup", "backup y/n", "backup required", "backup needed", "needs backup", "with backup"),
    MAX_PRICE("max price", "maximum price", "price limit", "price cap", "max cost", "maximum cost", "cost limit"),
    REROUTE_PERCENT("reroute percent", "reroute %", "reroute"),
    OPTIMIZE("optimize", "optimise", "optimize for", "optimise for"),
    MAX_DELAY(addDelayUnits(
            "max delay", "maximum delay", "delay limit", "max latency", "maximum latency", "latency limit")),
    MAX_DELAY_DIFFERENCE(addDelayUnits(
            "max delay difference",
            "maximum delay difference",
            "max latency difference",
            "maximum latency difference")),
    EXCLUDE_DOMAINS(
            "exclude domains",
            "excluded domains",
            "avoid domains",
            "exclude carriers",
            "excluded carriers",
            "avoid carriers",
            "carriers to avoid"),
    /** Is only checked, and also becomes a label. */
    STATUS("status", "match status");

    /** If a header has several of these, the first is used. */
    final ImmutableList<String> names;

    Column(String... names) {
        this.names = ImmutableList.copyOf(names);
    }

    private static String[] addDelayUnits(String... baseNames) {
        return Stream.of(baseNames)
                .flatMap(name -> Stream.of("", " ms", " us", " \u00B5s", " \u03BCs", " milliseconds", " microseconds")
                        .map(name::concat))
                .toArray(String[]::new);
    }

    /** Returns the name by which {@code --column} selects this column. */
    String getOptionName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
