package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.booking.RowFeeds;
import io.bwbroker.cli.booking.RowLabel;
import io.bwbroker.cli.booking.RowLabel.Lineage;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.RouteOptions;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Recovers the {@link AppliedRow} of a feed that an earlier release has booked, or that was booked without a schedule. */
final class LegacyRows {
    private LegacyRows() {}

    /** Returns the applied row in {@code labels}, in the present format or in that of adc90eb. */
    static Optional<AppliedRow> readAppliedRow(Map<String, String> labels, ScheduleRow row) {
        String[] fields = labels.getOrDefault(RowLabel.NAME, "").split(",", -1);
        if (!fields[0].equals("1") || fields.length != ScheduleRow.COLUMNS.size() + 2) {
            return RowLabel.parseLabel(labels).map(AppliedRow::new);
        }
        // That format has one hash for all labels, which may be the row's or the feed's.
        Map<String, String> appliedLabels = List.of(row.labels(), labels).stream()
                .filter(candidate -> fields[10].equals(Lookups.computeHash(
                        row.withLabels(candidate).formatValues(ZoneOffset.UTC).getLast())))
                .findFirst()
                .orElse(selectRowLabels(labels, row));
        ScheduleRow applied = new ScheduleRow(
                row.number(),
                row.requestId(),
                fields[2],
                fields[3],
                new BigDecimal(fields[4]).movePointRight(3).longValue(),
                Instant.parse(fields[5]),
                Instant.parse(fields[6]),
                fields[7].equals("yes"),
                fields[8].equals("none")
                        ? null
                        : new BigDecimal(fields[8]).movePointRight(6).longValue(),
                fields[9].equals("none") ? null : Integer.valueOf(fields[9]),
                RouteOptions.NONE,
                appliedLabels);
        return Optional.of(AppliedRow.of(applied, Lineage.UNKNOWN, Boolean.parseBoolean(fields[1])));
    }

    /** A reservation never changes, so the last one that {@code book} has requested still has the values of the applied row. */
    static AppliedRow reconstructAppliedRow(
            BrokerClient origin, Feed feed, ScheduleRow row, EarlierResults earlierResults) {
        List<Reservation> versions =
                Lookups.streamSuccessors(origin, feed.feedId()).toList();
        Reservation requested = versions.getFirst();
        for (Reservation version : versions.reversed()) {
            Optional<AppliedRow> stored = readAppliedRow(version.labels(), row);
            if (stored.isPresent()) {
                return stored.get();
            }
            if (RowFeeds.isSyncRequest(version)) {
                requested = version;
                break;
            }
        }
        // A revision divides the row's time and the extra time among the reservations as is cheapest.
        boolean revised = requested.replaces() != null && requested.labels().containsKey(RowLabel.NAME);
        ScheduleRow applied = new ScheduleRow(
                row.number(),
                row.requestId(),
                requested.source(),
                requested.destination(),
                requested.mbps(),
                findRequestedStart(origin, requested),
                revised && requested.isBooked() ? feed.end().minus(sumExtensions(origin, feed)) : requested.end(),
                hadBackup(origin, feed)
                        || (row.backup() && earlierResults.isConfirmed(row.requestId() + RowFeeds.BACKUP_SUFFIX)),
                row.maxPriceMicros() == null ? null : feed.maxPriceMicros(),
                row.reroutePercent() == null ? null : feed.reroutePercent(),
                RouteOptions.NONE,
                selectRowLabels(requested.labels(), row));
        return AppliedRow.of(applied, Lineage.UNKNOWN, false);
    }

    /** A label for which the row has no value may have been added elsewhere, so it does not count as applied. */
    private static Map<String, String> selectRowLabels(Map<String, String> labels, ScheduleRow row) {
        return Maps.filterKeys(Labels.removeReserved(labels), row.labels()::containsKey);
    }

    /** The replacement of a running reservation starts when it is requested, and not with its row. */
    private static Instant findRequestedStart(BrokerClient origin, Reservation requested) {
        List<Reservation> versions =
                Lookups.streamPredecessors(origin, requested).toList();
        return versions.stream()
                .filter(version -> version.start().isAfter(version.createdAt()))
                .findFirst()
                .orElse(versions.getLast())
                .start();
    }

    private static Duration sumExtensions(BrokerClient origin, Feed feed) {
        return Lookups.listBookedParts(feed, false).stream()
                .flatMap(part -> Streams.findLast(Lookups.streamPredecessors(origin, part)).stream())
                .filter(first -> !first.requestId().equals(feed.feedId()) && !RowFeeds.isSyncRequest(first))
                .map(first -> Duration.between(first.start(), first.end()))
                .reduce(Duration.ZERO, Duration::plus);
    }

    /** Returns whether {@code book} has requested a backup that is still booked. */
    private static boolean hadBackup(BrokerClient origin, Feed feed) {
        return Lookups.listBookedParts(feed, true).stream()
                .flatMap(part -> Lookups.streamPredecessors(origin, part))
                .anyMatch(version -> RowFeeds.isSyncRequest(version)
                        || version.requestId().equals(feed.feedId() + RowFeeds.BACKUP_SUFFIX));
    }
}
