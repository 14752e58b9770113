package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.booking.RowFeeds;
import io.bwbroker.cli.booking.RowLabel;
import io.bwbroker.cli.booking.RowLabel.Lineage;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A row as {@code book} last applied it. It is the base of a three-way merge: a value that differs from it in the file was
 * edited there, and one that differs from it in the feed was changed elsewhere.
 */
record AppliedRow(RowLabel label) {
    private static final List<String> VALUE_COLUMNS =
            ScheduleRow.COLUMNS.subList(0, ScheduleRow.COLUMNS.indexOf("labels"));
    private static final String LABEL_PREFIX = "label:";

    static AppliedRow of(ScheduleRow row, Lineage lineage, boolean backupSettled) {
        Set<String> hashes = new HashSet<>(Set.of(RowLabel.hashValue(RowLabel.ID_COLUMN, row.requestId())));
        Streams.zip(VALUE_COLUMNS.stream(), row.formatValues(ZoneOffset.UTC).stream(), RowLabel::hashValue)
                .forEach(hashes::add);
        Labels.removeReserved(row.labels())
                .forEach((name, value) -> hashes.add(RowLabel.hashValue(LABEL_PREFIX + name, value)));
        return new AppliedRow(new RowLabel(lineage, backupSettled, row.start(), row.end(), hashes));
    }

    /** Returns the names of the labels that {@code feed} has from its row. In a feed of an earlier release, any label may be one. */
    static Set<String> listRowLabelNames(Feed feed) {
        Map<String, String> labels = Labels.removeReserved(feed.labels());
        return RowLabel.parseLabel(feed.mergeLabels())
                .map(label -> Maps.filterEntries(labels, new AppliedRow(label)::hasLabel))
                .orElse(labels)
                .keySet();
    }

    AppliedRow withBackup() {
        Set<String> hashes = new HashSet<>(label.hashes());
        hashes.remove(RowLabel.hashValue("backup", "no"));
        hashes.add(RowLabel.hashValue("backup", "yes"));
        return new AppliedRow(new RowLabel(label.lineage(), true, label.start(), label.end(), hashes));
    }

    /** Returns whether any value or label of {@code row} was edited. */
    boolean isEdited(ScheduleRow row) {
        return !of(row, Lineage.UNKNOWN, false).label.hashes().equals(label.hashes());
    }

    /** Returns whether {@code row} was edited in one of {@code columns}. */
    boolean isEdited(ScheduleRow row, List<String> columns) {
        return listEditedColumns(row).stream().anyMatch(columns::contains);
    }

    /** Returns {@code feed} with the values that were edited in {@code row}. {@code history} is that of its origin. */
    ScheduleRow mergeRow(ScheduleRow row, Feed feed, ReleaseHistory history) {
        ScheduleRow current = ScheduleRow.of(feed);
        List<String> edited = listEditedColumns(row);
        // A limit from elsewhere was meant for the purchase of that time, and not for a new one.
        boolean limitStays = List.of("reroute percent").containsAll(edited);
        ScheduleRow interval = mergeInterval(row, feed, history);
        return new ScheduleRow(
                row.number(),
                row.requestId(),
                (edited.contains("source") ? row : current).source(),
                (edited.contains("destination") ? row : current).destination(),
                (edited.contains("gbps") ? row : current).mbps(),
                interval.start(),
                interval.end(),
                (edited.contains("backup") ? row : current).backup(),
                (limitStays ? current : row).maxPriceMicros(),
                (edited.contains("reroute percent") ? row : current).reroutePercent(),
                mergeLabels(row.labels(), feed.labels()));
    }

    private ScheduleRow mergeInterval(ScheduleRow row, Feed feed, ReleaseHistory history) {
        boolean startEdited = !row.start().equals(label.start());
        boolean endEdited = !row.end().equals(label.end());
        if (!startEdited && !endEdited) {
            return row.withInterval(feed.start(), feed.end());
        }
        Instant extendedEnd = row.end().plus(computeExtraTime(row, feed, history));
        Instant start = startEdited ? row.start() : feed.start();
        Instant end = endEdited ? extendedEnd : feed.end();
        // One bound of the row and one of a feed that was moved to another time would span the time between them.
        boolean disjoint = !feed.start().isBefore(label.end()) || !feed.end().isAfter(label.start());
        return disjoint || !end.isAfter(start)
                ? row.withInterval(row.start(), extendedEnd)
                : row.withInterval(start, end);
    }

    /** Returns the time that was added elsewhere after the end, or zero if {@code row} now includes it. */
    private Duration computeExtraTime(ScheduleRow row, Feed feed, ReleaseHistory history) {
        Duration duration = Duration.between(label.start(), label.end());
        Duration extraTime = findExtraTime(feed, history);
        boolean moved = !row.start().isBefore(label.start()) || row.end().isBefore(label.end());
        boolean included = !row.getDuration().equals(duration)
                && (row.end().equals(feed.end()) || (moved && row.getDuration().equals(duration.plus(extraTime))));
        return extraTime.isNegative() || included ? Duration.ZERO : extraTime;
    }

    /** A feed whose start was changed elsewhere may have been moved, or only have become longer or shorter at its start. */
    private Duration findExtraTime(Feed feed, ReleaseHistory history) {
        Instant movedEnd = feed.start().plus(Duration.between(label.start(), label.end()));
        Duration ifResized = Duration.between(label.end(), feed.end());
        Duration ifMoved = Duration.between(movedEnd, feed.end());
        if (feed.start().isBefore(label.start())) {
            return ifMoved.isPositive()
                    ? Comparators.max(ifResized, Comparators.min(ifMoved, history.computeBoughtExtraTime(feed)))
                    : ifMoved;
        }
        List<Reservation> parts = Lookups.listBookedParts(feed, false);
        // A move would have replaced what follows the applied end.
        boolean onlyExtended = parts.stream()
                .filter(part -> part.end().isAfter(label.end()))
                .allMatch(part -> part.replaces() == null && !RowFeeds.isSyncRequest(part));
        // A feed that a sync has booked again while on air also starts after its row.
        boolean resized = !feed.start().isAfter(feed.createdAt())
                || (ifResized.isPositive()
                        && ifResized.equals(history.computeBoughtExtraTime(feed))
                        && history.isEndSetBySync(feed))
                || (Lists.transform(parts, Reservation::end).contains(label.end())
                        && (ifMoved.isNegative()
                                || onlyExtended
                                || ifResized.equals(history.computeBoughtExtraTime(feed))));
        return resized ? ifResized : ifMoved;
    }

    private Map<String, String> mergeLabels(Map<String, String> rowLabels, Map<String, String> feedLabels) {
        Map<String, String> labels = new HashMap<>(Labels.removeReserved(feedLabels));
        labels.entrySet().removeIf(entry -> hasLabel(entry) && !rowLabels.containsKey(entry.getKey()));
        labels.putAll(Maps.filterEntries(rowLabels, entry -> !hasLabel(entry)));
        return labels;
    }

    private boolean hasLabel(Map.Entry<String, String> entry) {
        return label.hasValue(LABEL_PREFIX + entry.getKey(), entry.getValue());
    }

    private List<String> listEditedColumns(ScheduleRow row) {
        List<String> values = row.formatValues(ZoneOffset.UTC);
        return VALUE_COLUMNS.stream()
                .filter(column -> !label.hasValue(column, values.get(VALUE_COLUMNS.indexOf(column))))
                .toList();
    }
}
