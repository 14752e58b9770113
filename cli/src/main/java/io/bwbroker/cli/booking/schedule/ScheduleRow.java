package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.booking.RouteOption;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.Feed;
import io.bwbroker.client.FeedRevision;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.client.RouteOptions;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One feed of a schedule. {@code number} is its row in the file, counted from 1 with title and empty rows. */
record ScheduleRow(
        long number,
        String requestId,
        String source,
        String destination,
        long mbps,
        Instant start,
        Instant end,
        boolean backup,
        @Nullable Long maxPriceMicros,
        @Nullable Integer reroutePercent,
        RouteOptions routeOptions,
        Map<String, String> labels) {
    /** What the carriers sell. */
    static final List<String> SERVICE_COLUMNS = List.of("source", "destination", "gbps", "start", "end");

    static final List<String> COLUMNS = Stream.concat(
                    SERVICE_COLUMNS.stream(), Stream.of("backup", "max price", "reroute percent", "labels"))
            .toList();

    static ScheduleRow of(Feed feed) {
        return of(0, feed.feedId(), feed);
    }

    static ScheduleRow of(long number, String requestId, Feed feed) {
        return new ScheduleRow(
                number,
                requestId,
                feed.source(),
                feed.destination(),
                feed.mbps(),
                feed.start(),
                feed.end(),
                feed.backup(),
                feed.maxPriceMicros(),
                feed.reroutePercent(),
                feed.getRouteOptions(),
                feed.labels());
    }

    ScheduleRow withLabels(Map<String, String> newLabels) {
        return new ScheduleRow(
                number,
                requestId,
                source,
                destination,
                mbps,
                start,
                end,
                backup,
                maxPriceMicros,
                reroutePercent,
                routeOptions,
                newLabels);
    }

    ScheduleRow withLabel(String name, String value) {
        Map<String, String> newLabels = new HashMap<>(labels);
        newLabels.put(name, value);
        return withLabels(newLabels);
    }

    ScheduleRow withSites(String newSource, String newDestination) {
        return new ScheduleRow(
                number,
                requestId,
                newSource,
                newDestination,
                mbps,
                start,
                end,
                backup,
                maxPriceMicros,
                reroutePercent,
                routeOptions,
                labels);
    }

    ScheduleRow withEndAndBackup(Instant newEnd, boolean newBackup) {
        return new ScheduleRow(
                number,
                requestId,
                source,
                destination,
                mbps,
                start,
                newEnd,
                newBackup,
                maxPriceMicros,
                reroutePercent,
                routeOptions,
                labels);
    }

    ScheduleRow withInterval(Instant newStart, Instant newEnd) {
        return new ScheduleRow(
                number,
                requestId,
                source,
                destination,
                mbps,
                newStart,
                newEnd,
                backup,
                maxPriceMicros,
                reroutePercent,
                routeOptions,
                labels);
    }

    ScheduleRow withMbps(long newMbps) {
        return new ScheduleRow(
                number,
                requestId,
                source,
                destination,
                newMbps,
                start,
                end,
                backup,
                maxPriceMicros,
                reroutePercent,
                routeOptions,
                labels);
    }

    /** Returns this row with the sites and the bandwidth that the backup of {@code feed} has of its own. */
    ScheduleRow withBackupValues(Feed feed) {
        return withSites(
                        Objects.requireNonNullElse(feed.backupSource(), source),
                        Objects.requireNonNullElse(feed.backupDestination(), destination))
                .withMbps(Objects.requireNonNullElse(feed.backupMbps(), mbps));
    }

    boolean hasSameValues(ScheduleRow other) {
        return formatValues(ZoneOffset.UTC).equals(other.formatValues(ZoneOffset.UTC))
                && listChangedOptions(other.routeOptions).isEmpty();
    }

    /** Returns the route options in which this row differs from {@code other}. */
    List<RouteOption> listChangedOptions(RouteOptions other) {
        return Stream.of(RouteOption.values())
                .filter(option -> !Objects.equals(option.formatValue(routeOptions), option.formatValue(other)))
                .toList();
    }

    /** Omits the reserved labels. */
    int countLabels() {
        return Labels.removeReserved(labels).size();
    }

    Duration getDuration() {
        return Duration.between(start, end);
    }

    boolean hasSameService(ScheduleRow other) {
        int count = SERVICE_COLUMNS.size();
        return formatValues(ZoneOffset.UTC)
                .subList(0, count)
                .equals(other.formatValues(ZoneOffset.UTC).subList(0, count));
    }

    /** Formats the column, the value in {@code old} and the value in this row, for each column in which they differ. */
    String describeDifferences(ScheduleRow old, String format, ZoneId zone) {
        List<String> oldValues = old.formatValues(zone);
        List<String> values = formatValues(zone);
        Stream<String> options = listChangedOptions(old.routeOptions).stream()
                .map(option -> format.formatted(
                        option.getDisplayName(),
                        Objects.toString(option.formatValue(old.routeOptions), "none"),
                        Objects.toString(option.formatValue(routeOptions), "none")));
        Stream<String> columns = IntStream.range(0, COLUMNS.size())
                .filter(index -> !oldValues.get(index).equals(values.get(index)))
                .mapToObj(index -> format.formatted(COLUMNS.get(index), oldValues.get(index), values.get(index)));
        return Stream.concat(columns, options).collect(Collectors.joining("; "));
    }

    String describeService(ZoneId zone) {
        return "%s -> %s, %s Gbps, %s to %s%s"
                .formatted(
                        source,
                        destination,
                        Formats.formatGbps(mbps),
                        Formats.formatTime(start, zone),
                        Formats.formatTime(end, zone),
                        backup ? ", with a backup" : "");
    }

    ReservationRequest.Builder createRequest() {
        return ReservationRequest.between(source, destination, mbps)
                .start(start)
                .end(end)
                .maxPriceMicros(maxPriceMicros)
                .reroutePercent(reroutePercent)
                .routeOptions(routeOptions)
                .labels(labels);
    }

    /** Returns the fields in which this row differs from {@code feed}, and the labels. */
    FeedRevision createRevision(Feed feed) {
        FeedRevision revision = FeedRevision.EMPTY.withLabels(labels);
        revision = source.equals(feed.source()) ? revision : revision.withSource(source);
        revision = destination.equals(feed.destination()) ? revision : revision.withDestination(destination);
        revision = mbps == feed.mbps() ? revision : revision.withMbps(mbps);
        revision = start.equals(feed.start()) && end.equals(feed.end())
                ? revision
                : revision.withStart(start).withEnd(end);
        revision = backup == feed.backup() ? revision : revision.withBackup(backup);
        for (RouteOption option : listChangedOptions(feed.getRouteOptions())) {
            revision = option.copyValue(routeOptions, revision);
        }
        // Single reservations of the feed can have limits of their own, which a purchase must also replace.
        revision = hasSameService(of(feed)) && Objects.equals(maxPriceMicros, feed.maxPriceMicros())
                ? revision
                : revision.withMaxPriceMicros(maxPriceMicros);
        return Objects.equals(reroutePercent, feed.reroutePercent())
                ? revision
                : revision.withReroutePercent(reroutePercent);
    }

    /** Returns the values of {@link #COLUMNS}. {@link AppliedRow} hashes them, so another format needs a new version there. */
    List<String> formatValues(ZoneId zone) {
        return List.of(
                source,
                destination,
                Formats.formatGbps(mbps),
                Formats.formatTime(start, zone),
                Formats.formatTime(end, zone),
                backup ? "yes" : "no",
                maxPriceMicros == null ? "none" : Formats.formatAmount(maxPriceMicros),
                Objects.toString(reroutePercent, "none"),
                "[" + Labels.formatLabels(labels) + "]");
    }
}
