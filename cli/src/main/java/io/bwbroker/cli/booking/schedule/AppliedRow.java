package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.booking.ReleaseHistory;
import io.bwbroker.cli.booking.RouteOption;
import io.bwbroker.cli.booking.RowFeeds;
import io.bwbroker.cli.booking.RowLabel;
import io.bwbroker.cli.booking.RowLabel.Lineage;
import io.bwbroker.cli.booking.Shift;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.RouteOptions;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
        for (RouteOption option : RouteOption.values()) {
            Optional.ofNullable(option.formatValue(row.routeOptions()))
                    .ifPresent(value -> hashes.add(RowLabel.hashValue(option.getDisplayName(), value)));
        }
        Labels.removeReserved(row.labels())
                .forEach((name, value) -> hashes.add(RowLabel.hashValue(LABEL_PREFIX + name, value)));
        return new AppliedRow(new RowLabel(lineage, backupSettled, row.start(), row.end(), hashes, null, ""));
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
        return new AppliedRow(new RowLabel(
                label.lineage(), true, label.start(), label.end(), hashes, label.baseline(), label.trailer()));
    }

    AppliedRow withBaselineAndTrailer(@Nullable Shift baseline, String trailer) {
        return new AppliedRow(new RowLabel(
                label.lineage(), label.backupSettled(), label.start(), label.end(), label.hashes(), baseline, trailer));
    }

    /** Returns the end of {@code target} without extra time, or null if that is ambiguous. {@code target} is a result of {@link #mergeRow}. */
    @Nullable
    Instant findOwnEnd(ScheduleRow row, ScheduleRow target, Feed feed, ReleaseHistory history) {
        if (!row.end().equals(label.end()) || (!row.start().equals(label.start()) && needsBothBounds(row, feed))) {
            return row.end();
        }
        return findExtraTime(feed, history).map(target.end()::minus).orElse(null);
    }

    /** Returns whether {@code feed} has extra time, or may have. */
    boolean hasExtraTime(Feed feed, ReleaseHistory history) {
        return findExtraTime(feed, history).filter(Duration::isZero).isEmpty();
    }

    /** Returns whether any value or label of {@code row} was edited. */
    boolean isEdited(ScheduleRow row) {
        return !of(row, Lineage.UNKNOWN, false).label.hashes().equals(label.hashes());
    }

    /** Returns whether {@code row} was edited in one of {@code columns}. */
    boolean isEdited(ScheduleRow row, List<String> columns) {
        return listEditedColumns(row).stream().anyMatch(columns::contains);
    }

    /** Returns {@code feed} with the values that were edited in {@code row}. {@code history} is that of its origin. Returns null if that needs the extra time, and it is ambiguous. */
    @Nullable
    ScheduleRow mergeRow(ScheduleRow row, Feed feed, ReleaseHistory history) {
        ScheduleRow current = ScheduleRow.of(feed);
        List<String> edited = listEditedColumns(row);
        // A limit from elsewhere was meant for the purchase of that time, and not for a new one.
        boolean limitStays = List.of("reroute percent").containsAll(edited);
        ScheduleRow interval = mergeInterval(row, feed, history);
        if (interval == null) {
            return null;
        }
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
                mergeRouteOptions(row, feed),
                mergeLabels(row.labels(), feed.labels()));
    }

    /** As with labels, an empty cell removes only the value that the row has given. */
    RouteOptions mergeRouteOptions(ScheduleRow row, Feed feed) {
        RouteOptions merged = feed.getRouteOptions();
        for (RouteOption option : RouteOption.values()) {
            String value = option.formatValue(row.routeOptions());
            boolean edited = value == null
                    ? label.hasValue(option.getDisplayName(), Objects.toString(option.formatValue(merged), ""))
                    : !label.hasValue(option.getDisplayName(), value);
            merged = edited ? option.copyValue(row.routeOptions(), merged) : merged;
        }
        return merged;
    }

    private @Nullable ScheduleRow mergeInterval(ScheduleRow row, Feed feed, ReleaseHistory history) {
        boolean startEdited = !row.start().equals(label.start());
        boolean endEdited = !row.end().equals(label.end());
        Instant start = startEdited ? row.start() : feed.start();
        if (!endEdited && !(startEdited && needsBothBounds(row, feed))) {
            return row.withInterval(start, feed.end());
        }
        // A row with the feed's end includes all extra time, however much that is.
        return findExtraTime(feed, history)
                .map(extraTime -> row.end().plus(computeKeptExtraTime(row, feed, extraTime)))
                .or(() -> Optional.of(feed.end()).filter(row.end()::equals))
                .map(end -> row.withInterval(isDisjoint(feed) || !end.isAfter(start) ? row.start() : start, end))
                .orElse(null);
    }

    /** Returns whether an edit of the start of {@code row} also applies its end. */
    private boolean needsBothBounds(ScheduleRow row, Feed feed) {
        return isDisjoint(feed) || !feed.end().isAfter(row.start());
    }

    /** One bound of the row and one of a feed that was moved to another time would span the time between them. */
    private boolean isDisjoint(Feed feed) {
        return !feed.start().isBefore(label.end()) || !feed.end().isAfter(label.start());
    }

    /** Returns {@code extraTime}, or zero if it is negative or {@code row} now includes it. */
    private Duration computeKeptExtraTime(ScheduleRow row, Feed feed, Duration extraTime) {
        Duration duration = Duration.between(label.start(), label.end());
        boolean moved = !row.start().isBefore(label.start()) || row.end().isBefore(label.end());
        boolean included = !row.getDuration().equals(duration)
                && (row.end().equals(feed.end()) || (moved && row.getDuration().equals(duration.plus(extraTime))));
        return extraTime.isNegative() || included ? Duration.ZERO : extraTime;
    }

    /** Returns by how much changes other than moves have put the end of {@code feed} after the row's, or nothing if that is ambiguous. */
    private Optional<Duration> findExtraTime(Feed feed, ReleaseHistory history) {
        Shift baseline = label.baseline();
        if (baseline != null) {
            Shift revised = Shift.of(feed).minus(baseline);
            Optional<Duration> ifOnlyRevised = computeExtraTime(feed, revised);
            Optional<Duration> extraTime = ifOnlyRevised
                    .filter(Duration::isZero)
                    .or(() -> computeExtraTime(feed, revised.plus(history.sumReplacements(feed))))
                    .or(() -> ifOnlyRevised);
            if (extraTime.isPresent()) {
                return extraTime;
            }
        }
        return computeExtraTime(feed, Shift.ZERO).or(() -> inferExtraTime(feed, history));
    }

    /** Returns nothing unless {@code shift} accounts for the start of {@code feed}. */
    private Optional<Duration> computeExtraTime(Feed feed, Shift shift) {
        return label.computeExtraTime(feed.start(), feed.end(), shift);
    }

    /** An earlier release has counted no moves. The estimate then holds only if the feed's purchases confirm it. */
    private Optional<Duration> inferExtraTime(Feed feed, ReleaseHistory history) {
        Duration estimate = estimateExtraTime(feed, history);
        boolean endsWithinRow = !feed.end().isAfter(label.end())
                && Duration.between(feed.start(), feed.end()).compareTo(Duration.between(label.start(), label.end()))
                        <= 0;
        return Optional.of(estimate)
                .filter(_ -> endsWithinRow
                        || (Comparators.max(estimate, Duration.ZERO).equals(history.computeBoughtExtraTime(feed))
                                && !history.hasInheritedStart(feed)));
    }

    /** A feed whose start was changed elsewhere may have been moved, or only have become longer or shorter at its start. */
    private Duration estimateExtraTime(Feed feed, ReleaseHistory history) {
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
