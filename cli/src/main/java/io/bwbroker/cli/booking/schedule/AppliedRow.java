package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A row as {@code book} last applied it, which is stored in a label of its feed. It is the base of a three-way merge: a
 * value that differs from it in the file was edited there, and one that differs from it in the feed was changed elsewhere.
 *
 * @param values those of {@link ScheduleRow#COLUMNS}, with a hash for the labels
 * @param revised false if it was stored by the feed's first request, which precedes the request for the backup
 */
record AppliedRow(List<String> values, boolean revised) {
    static final String LABEL = Labels.RESERVED_PREFIX + "row";

    /** In a group of more reservations, the labels could exceed the 64 KiB of a request body. */
    static final int MAX_COUNT_PER_GROUP = 128;

    private static final String FORMAT_VERSION = "1";

    static AppliedRow of(ScheduleRow row, boolean revised) {
        List<String> values = new ArrayList<>(row.formatValues(ZoneOffset.UTC));
        values.add(Lookups.computeHash(values.removeLast()));
        return new AppliedRow(values, revised);
    }

    /** A feed without the label, as earlier releases booked it, counts as its own row, apart from its extensions. */
    static AppliedRow of(Feed feed) {
        List<String> fields = List.of(feed.labels().getOrDefault(LABEL, "").split(",", -1));
        if (fields.getFirst().equals(FORMAT_VERSION) && fields.size() == ScheduleRow.COLUMNS.size() + 2) {
            return new AppliedRow(fields.subList(2, fields.size()), Boolean.parseBoolean(fields.get(1)));
        }
        Instant end =
                feed.reservations().stream().map(Reservation::end).findFirst().orElse(feed.end());
        return of(ScheduleRow.of(feed).withEndAndBackup(end, feed.backup()), false);
    }

    String encodeLabel() {
        return FORMAT_VERSION + "," + revised + "," + String.join(",", values);
    }

    /** Returns whether {@code row} was edited in one of {@code columns}. */
    boolean isEdited(ScheduleRow row, List<String> columns) {
        return !Collections.disjoint(listEditedColumns(row), columns);
    }

    /** Returns {@code feed} with the values that were edited in {@code row}. */
    ScheduleRow mergeRow(ScheduleRow row, ScheduleRow feed) {
        List<String> edited = listEditedColumns(row);
        boolean moved = edited.contains("start") || edited.contains("end");
        // Time that was added elsewhere follows the row's end, unless the row now includes it.
        Duration duration = Duration.between(Instant.parse(getValue("start")), Instant.parse(getValue("end")));
        Duration extraTime = feed.getDuration().minus(duration);
        boolean included = !row.getDuration().equals(duration)
                && (row.end().equals(feed.end()) || row.getDuration().equals(feed.getDuration()));
        // A limit from elsewhere was meant for the purchase of that time, and not for a new one.
        boolean limitStays = List.of("reroute percent", "labels").containsAll(edited);
        return new ScheduleRow(
                row.number(),
                row.requestId(),
                (edited.contains("source") ? row : feed).source(),
                (edited.contains("destination") ? row : feed).destination(),
                (edited.contains("gbps") ? row : feed).mbps(),
                (moved ? row : feed).start(),
                moved ? row.end().plus(extraTime.isNegative() || included ? Duration.ZERO : extraTime) : feed.end(),
                (edited.contains("backup") ? row : feed).backup(),
                (limitStays ? feed : row).maxPriceMicros(),
                (edited.contains("reroute percent") ? row : feed).reroutePercent(),
                (edited.contains("labels") ? row : feed).labels());
    }

    private List<String> listEditedColumns(ScheduleRow row) {
        AppliedRow present = of(row, revised);
        return ScheduleRow.COLUMNS.stream()
                .filter(column -> !present.getValue(column).equals(getValue(column)))
                .toList();
    }

    private String getValue(String column) {
        return values.get(ScheduleRow.COLUMNS.indexOf(column));
    }
}
