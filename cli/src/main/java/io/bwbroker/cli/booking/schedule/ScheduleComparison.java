package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.Maps;
import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.booking.schedule.BookingPlan.Batch;
import io.bwbroker.cli.booking.schedule.BookingPlan.Step;
import io.bwbroker.cli.booking.schedule.BookingResult.Outcome;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the rows of a file with their feeds. It changes nothing, and is used once. */
final class ScheduleComparison {
    /**
     * @param groupLabel names the label whose rows are booked whole
     * @param sync without it, the plan only adds
     * @param overwrite also undoes the changes that were made elsewhere
     * @param zone that of the times in messages
     */
    record Options(@Nullable String groupLabel, boolean sync, boolean overwrite, ZoneId zone) {}

    private record BatchKey(String origin, boolean grouped, String name) {}

    /** A row has either a {@code step} or its {@code results}. */
    private record Decision(ScheduleRow row, @Nullable Step step, List<BookingResult> results) {}

    private final FederationClient federation;
    private final BookedFeeds booked;
    private final Schedule schedule;
    private final Options options;
    private final Set<String> notes = new ConcurrentSkipListSet<>();

    ScheduleComparison(FederationClient federation, BookedFeeds booked, Schedule schedule, Options options) {
        this.federation = federation;
        this.booked = booked;
        this.schedule = schedule;
        this.options = options;
    }

    BookingPlan createPlan(List<ScheduleRow> rows) {
        Map<BatchKey, List<Decision>> decisionsByKey = rows.stream()
                .gather(Gatherers.mapConcurrent(BookedFeeds.MAX_CONCURRENT_LOOKUPS, this::compareRow))
                .collect(Collectors.groupingBy(
                        decision -> createKey(decision.row()), LinkedHashMap::new, Collectors.toList()));
        Map<String, List<BatchKey>> keysByGroup = decisionsByKey.keySet().stream()
                .filter(BatchKey::grouped)
                .collect(Collectors.groupingBy(BatchKey::name));
        Maps.filterValues(keysByGroup, keys -> keys.size() > 1)
                .forEach((name, keys) ->
                        notes.add("%s has sources at %d origins, and each origin books its part whole or not at all"
                                .formatted(name, keys.size())));
        List<Batch> batches = new ArrayList<>();
        Map<BatchKey, List<Feed>> releasesByKey = new HashMap<>();
        for (Feed feed : schedule.deletedFeeds()) {
            // A deleted row of a group is released only with the group's other changes, preferably by the same origin.
            BatchKey key = keysByGroup.getOrDefault(findGroup(feed.labels()), List.of()).stream()
                    .max(Comparator.comparing(candidate -> candidate.origin().equals(feed.origin())))
                    .orElse(new BatchKey(feed.origin(), false, feed.feedId()));
            releasesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(feed);
            decisionsByKey.putIfAbsent(key, List.of());
        }
        List<BookingResult> results = new ArrayList<>();
        decisionsByKey.forEach(
                (key, decisions) -> createBatch(key, decisions, releasesByKey.getOrDefault(key, List.of()), results)
                        .ifPresent(batches::add));
        long listedCount = booked.streamAll().filter(Lookups::isUnfinished).count();
        return new BookingPlan(
                batches,
                results,
                List.copyOf(notes),
                listedCount + schedule.deletedFeeds().size());
    }

    /** Adds the results of the rows that need no call to {@code results}. One failed row stops the whole batch. */
    private Optional<Batch> createBatch(
            BatchKey key, List<Decision> decisions, List<Feed> deletedFeeds, List<BookingResult> results) {
        List<Step> steps =
                decisions.stream().map(Decision::step).filter(Objects::nonNull).toList();

        if (steps.stream().mapToInt(step -> step.target().backup() ? 2 : 1).sum() > AppliedRow.MAX_COUNT_PER_GROUP) {
            steps = steps.stream()
                    .map(step ->
                            new Step(step.target().withLabel(AppliedRow.LABEL, "none"), step.feed(), step.repairs()))
                    .toList();
        }
        decisions.forEach(decision -> results.addAll(decision.results()));
        // A sync leaves a feed that was released elsewhere out of its group.
        Optional<BookingResult> failure = decisions.stream()
                .flatMap(decision -> decision.results().stream())
                .filter(result -> !result.isSuccessful() && !(options.sync() && result.outcome() == Outcome.RELEASED))
                .findFirst();
        if (failure.isPresent()) {
            String cause =
                    failure.get().requestId() + " is " + failure.get().outcome().getLabel();
            steps.forEach(step -> results.addAll(BookingResult.listFailures(step.target(), Outcome.SKIPPED, cause)));
            return Optional.empty();
        }
        Stream<Feed> movedFeeds = decisions.stream()
                .flatMap(decision -> booked.streamFeeds(decision.row().requestId()))
                .filter(feed -> Lookups.isUnfinished(feed) && !feed.origin().equals(key.origin()));
        List<Feed> releases = Stream.concat(deletedFeeds.stream(), movedFeeds).toList();
        return steps.isEmpty() && releases.isEmpty()
                ? Optional.empty()
                : Optional.of(new Batch(key.origin(), key.grouped(), steps, releases));
    }

    private BatchKey createKey(ScheduleRow row) {
        String group = findGroup(row.labels());
        return new BatchKey(
                federation.findOrigin(row.source()), group != null, group == null ? row.requestId() : group);
    }

    private @Nullable String findGroup(Map<String, String> labels) {
        return options.groupLabel() == null ? null : labels.get(options.groupLabel());
    }

    private Decision compareRow(ScheduleRow row) {
        String origin = federation.findOrigin(row.source());
        // After an interrupted move, a sync takes the feed at the row's origin, and a plain run reports the other.
        Feed feed = booked.streamFeeds(row.requestId())
                .filter(candidate ->
                        !candidate.isReleased() || candidate.origin().equals(origin))
                .min(Comparator.comparing(Feed::isReleased)
                        .thenComparing(candidate -> candidate.origin().equals(origin) != options.sync()))
                .orElse(null);
        if (feed == null && !booked.results().failures().isEmpty()) {
            String origins = String.join(", ", booked.results().failures().keySet());
            return rejectRow(row, Outcome.NOT_SENT, origins + " did not answer, and may have booked this request_id");
        }
        if (feed == null) {
            // A single request is idempotent, but a new group cannot have a member of an earlier one.
            BrokerClient client = federation.getClient(origin);
            return !options.sync() && createKey(row).grouped() && Lookups.isUsed(client, row.requestId())
                    ? new Decision(
                            row, null, List.of(BookingResult.fetchEarlierResult(row, false, client, row.requestId())))
                    : planStep(row, row, null, false);
        }
        AppliedRow applied = AppliedRow.of(feed);
        if (feed.isReleased()) {
            boolean booksAgain = options.sync()
                    && row.end().isAfter(Instant.now())
                    && (options.overwrite()
                            || applied.isEdited(row, ScheduleRow.SERVICE_COLUMNS)
                            || feed.changedBy().startsWith(BatchSender.ID_PREFIX)
                            || isTerminated(feed, feed.feedId()));
            String error =
                    feed.feedId() + " was released; to book it again, use a new request_id or --sync --overwrite";
            return booksAgain ? planStep(row, row, null, false) : rejectRow(row, Outcome.RELEASED, error);
        }
        String owner = findOwner(feed);
        if (!options.sync()) {
            return compareWithoutChange(row, feed, applied, "run again with --sync");
        }
        if (!owner.equals(schedule.name())) {
            String advice = "if the file replaces that schedule, pass --schedule " + owner;
            notes.add("some rows belong to another schedule, which is neither changed nor released; " + advice);
            return compareWithoutChange(row, feed, applied, "it belongs to another schedule; " + advice);
        }
        return compareWithChange(row, feed, applied, origin);
    }

    /** At most adds a backup that was never requested. {@code advice} ends the message about any other difference. */
    private Decision compareWithoutChange(ScheduleRow row, Feed feed, AppliedRow applied, String advice) {
        boolean extended = !applied.isEdited(row, List.of("end")) && feed.end().isAfter(row.end());
        ScheduleRow current = ScheduleRow.of(feed)
                .withEndAndBackup(extended ? row.end() : feed.end(), row.backup())
                .withLabels(row.labels());
        boolean differs =
                !row.hasSameService(current) || applied.isEdited(row, List.of("max price", "reroute percent"));
        String differences = differs ? row.describeDifferences(current, "%s %s, not %s", options.zone()) : "";
        if (!differences.isEmpty()) {
            return rejectRow(row, Outcome.CHANGED, feed.feedId() + " is booked with " + differences + "; " + advice);
        }
        List<BookingResult> results = new ArrayList<>(BookingResult.listResults(row, feed));
        Reservation backup = feed.backup() ? results.getLast().reservation() : null;
        if (backup != null && !row.backup()) {
            String error = backup.reservationId() + " is booked, but the row asks for no backup; " + advice;
            results.set(1, BookingResult.of(row, true, Outcome.CHANGED, error));
        } else if (row.backup() && !feed.backup() && Lookups.isUnfinished(feed)) {
            String backupId = feed.feedId() + ScheduleRow.BACKUP_SUFFIX;
            BrokerClient origin = federation.getClient(feed.origin());
            if (!Lookups.isUsed(origin, backupId)) {
                return planStep(
                        row,
                        applied.mergeRow(row, ScheduleRow.of(feed)).withEndAndBackup(feed.end(), true),
                        feed,
                        false);
            }
            results.add(BookingResult.fetchEarlierResult(row, true, origin, backupId));
        }
        return new Decision(row, null, results);
    }

    private Decision compareWithChange(ScheduleRow row, Feed feed, AppliedRow applied, String origin) {
        ScheduleRow current = ScheduleRow.of(feed);
        ScheduleRow target = options.overwrite() ? row : applied.mergeRow(row, current);
        if (!Lookups.isUnfinished(feed)) {
            return target.hasSameService(current)
                    ? new Decision(row, null, BookingResult.listResults(target, feed))
                    : rejectRow(
                            row, Outcome.CHANGED, feed.feedId() + " has ended and cannot change; use a new request_id");
        }
        if (row.backup() && !target.backup() && !isBackupCancelled(feed, applied)) {
            target = target.withEndAndBackup(target.end(), true);
        }
        if (!target.hasSameService(row) || target.backup() != row.backup()) {
            notes.add("%s was changed elsewhere, and keeps %s; --overwrite applies the row"
                    .formatted(feed.feedId(), row.describeDifferences(target, "%s %s, not %s", options.zone())));
        }
        if (!feed.labels().containsKey(Labels.SCHEDULE)) {
            notes.add(
                    "some rows were booked without a schedule. Deleted rows of that kind stay booked unless the results file of their run lists them");
        }
        List<BookingResult> results = BookingResult.listResults(target, feed);
        boolean repairs = results.stream()
                .filter(result -> result.outcome() == Outcome.RELEASED)
                .anyMatch(result ->
                        isTerminated(feed, feed.feedId() + (result.backup() ? ScheduleRow.BACKUP_SUFFIX : "")));
        boolean unchanged = !applied.isEdited(row, ScheduleRow.COLUMNS)
                && feed.labels().containsKey(AppliedRow.LABEL)
                && target.formatValues(options.zone()).equals(current.formatValues(options.zone()));
        return unchanged && !repairs
                ? new Decision(row, null, results)
                : planStep(row, target, feed.origin().equals(origin) ? feed : null, repairs);
    }

    /** Returns whether the feed has no backup because the customer released it, and not because of a refusal. */
    private boolean isBackupCancelled(Feed feed, AppliedRow applied) {
        String backupId = feed.feedId() + ScheduleRow.BACKUP_SUFFIX;
        BrokerClient origin = federation.getClient(feed.origin());
        return applied.revised() || Lookups.findFeed(origin, backupId).isPresent();
    }

    private boolean isTerminated(Feed feed, String requestId) {
        BrokerClient origin = federation.getClient(feed.origin());
        return Lookups.findFeed(origin, requestId).isPresent()
                && Lookups.fetchSuccessor(origin, requestId).disruptions().stream()
                        .anyMatch(disruption -> disruption.type().equals("termination"));
    }

    private Decision planStep(ScheduleRow row, ScheduleRow target, @Nullable Feed feed, boolean repairs) {
        ScheduleRow labelled = target.withLabel(Labels.SCHEDULE, findOwner(feed))
                .withLabel(AppliedRow.LABEL, AppliedRow.of(row, feed != null).encodeLabel());
        return new Decision(row, new Step(labelled, feed, repairs), List.of());
    }

    private String findOwner(@Nullable Feed feed) {
        return feed == null ? schedule.name() : feed.labels().getOrDefault(Labels.SCHEDULE, schedule.name());
    }

    private static Decision rejectRow(ScheduleRow row, Outcome outcome, String error) {
        return new Decision(row, null, BookingResult.listFailures(row, outcome, error));
    }
}
