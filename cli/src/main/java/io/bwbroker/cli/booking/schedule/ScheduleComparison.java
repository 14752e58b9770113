package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.Maps;
import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.booking.schedule.BookingPlan.Batch;
import io.bwbroker.cli.booking.schedule.BookingPlan.Step;
import io.bwbroker.cli.booking.schedule.BookingResult.Outcome;
import io.bwbroker.cli.booking.schedule.RowComparison.Decision;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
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
     * @param now the time that divides the past from the remaining time
     */
    record Options(@Nullable String groupLabel, boolean sync, boolean overwrite, ZoneId zone, Instant now) {
        @Nullable
        String findGroup(Map<String, String> labels) {
            return groupLabel == null ? null : labels.get(groupLabel);
        }
    }

    private record BatchKey(String origin, boolean grouped, String name) {}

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
        schedule.keptFeeds()
                .forEach(feed ->
                        notes.add("%s was added by another file, and stays booked; to release it, pass --schedule %s"
                                .formatted(feed.feedId(), schedule.name())));
        RowComparison comparison = new RowComparison(federation, booked, schedule, options, notes::add);
        Map<BatchKey, List<Decision>> decisionsByKey = rows.stream()
                .gather(Gatherers.mapConcurrent(BookedFeeds.MAX_CONCURRENT_LOOKUPS, comparison::compareRow))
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
            keysByGroup.getOrDefault(options.findGroup(feed.mergeLabels()), List.of()).stream()
                    .max(Comparator.comparing((BatchKey key) -> decisionsByKey.getOrDefault(key, List.of()).stream()
                                    .anyMatch(decision -> decision.step() != null))
                            .thenComparing(key -> key.origin().equals(feed.origin())))
                    .ifPresentOrElse(
                            key -> releasesByKey
                                    .computeIfAbsent(key, _ -> new ArrayList<>())
                                    .add(feed),
                            () -> batches.add(Batch.createRelease(feed)));
        }
        List<BookingResult> results = new ArrayList<>();
        decisionsByKey.forEach((key, decisions) ->
                batches.addAll(createBatches(key, decisions, releasesByKey.getOrDefault(key, List.of()), results)));
        long listedCount = booked.streamAll()
                .filter(feed -> Lookups.isUnfinished(feed)
                        && schedule.name().equals(feed.mergeLabels().getOrDefault(Labels.SCHEDULE, schedule.name())))
                .count();
        return new BookingPlan(
                batches,
                results,
                List.copyOf(notes),
                listedCount + schedule.deletedFeeds().size());
    }

    /** Adds the results of the rows that need no call to {@code results}. One failed row stops the whole batch. */
    private List<Batch> createBatches(
            BatchKey key, List<Decision> decisions, List<Feed> deletedFeeds, List<BookingResult> results) {
        List<Step> steps =
                decisions.stream().map(Decision::step).filter(Objects::nonNull).toList();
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
            return List.of();
        }
        List<Feed> releases = Stream.concat(
                        deletedFeeds.stream(), decisions.stream().flatMap(decision -> decision.releases().stream()))
                .toList();
        return steps.isEmpty()
                ? releases.stream().map(Batch::createRelease).toList()
                : List.of(new Batch(key.origin(), key.grouped() || !releases.isEmpty(), steps, releases));
    }

    private BatchKey createKey(ScheduleRow row) {
        String group = options.findGroup(row.labels());
        return new BatchKey(
                federation.findOrigin(row.source()), group != null, group == null ? row.requestId() : group);
    }
}
