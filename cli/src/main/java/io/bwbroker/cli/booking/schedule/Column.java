package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.ImmutableList;

/** The columns of a schedule. */
enum Column {
    REQUEST_ID("request_id", "feed id", "id"),
    SOURCE("source", "source site"),
    DESTINATION("destination", "destination site"),
    BANDWIDTH("gbps", "mbps", "gbit/s", "mbit/s", "bandwidth gbps", "bandwidth mbps", "bandwidth", "bit rate"),
    START(
            "start",
            "start time",
            "start utc",
            "starts",
            "begin",
            "dtstart",
            "kick off",
            "kick off time",
            "time",
            "start date"),
    END("end", "end time", "end utc", "ends", "finish", "dtend", "end date"),
    DURATION("duration", "duration_s", "duration_min", "duration minutes", "duration hours", "minutes", "hours"),
    DATE("start date", "date", "match date"),
    END_DATE("end date"),
    TIME_ZONE("time zone", "tz"),
    BACKUP("backup");

    /** If a header has several of these, the first is used. */
    final ImmutableList<String> names;

    Column(String... names) {
        this.names = ImmutableList.copyOf(names);
    }
}
