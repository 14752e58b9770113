package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.Maps;
import io.bwbroker.cli.booking.Lineage;
import io.bwbroker.cli.booking.schedule.BookingPlan.Batch;
import io.bwbroker.cli.booking.schedule.BookingPlan.Step;
import io.bwbroker.cli.booking.schedule.BookingResult.Outcome;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Group;
import io.bwbroker.client.Reservation;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares a schedule with all of a customer's reservations. It makes no call, and is used once. */
final class BookingPlanner {
    private static final int MAX_NAMED_COUNT = 10;

    /**
     * @param groupLabel names the label whose rows are booked whole
     * @param sync without it, the plan only adds
     * @param earlierIds the reservation IDs of the previous run, which belong to the schedule unless they have another one's label
     * @param zone that of the times in messages
     */
    record Options(
            String scheduleName, @Nullable String groupLabel, boolean sync, Set<String> earlierIds, ZoneId zone) {}

    private record BatchKey(String origin, boolean grouped, String name) {}

    private final FederationClient federation;
    private final ExistingBookings existing;
    private final Options options;
    private final Instant now = Instant.now();
    private final Set<String> rowIds = new HashSet<>();
    /** The booked reservations, by the reservation ID of their first ancestor. */
    private final Map<String, List<Reservation>> bookedByRoot;
    /** The first ancestors of {@code options.earlierIds}. */
    private final Set<String> earlierRoots;
    /** The keys of {@code bookedByRoot} that a row accounts for. */
    private final Set<String> claimedRoots = new HashSet<>();

    private final List<Reservation> removals = new ArrayList<>();
    private final List<BookingResult> finalResults = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();

    BookingPlanner(FederationClient federation, ExistingBookings existing, Options options) {
        this.federation = federation;
        this.existing = existing;
        this.options = options;
        this.bookedByRoot =
                existing.streamAll().filter(Reservation::isBooked).collect(Collectors.groupingBy(this::findRoot));
        this.earlierRoots = existing.streamAll()
                .filter(reservation -> options.earlierIds().contains(reservation.reservationId()))
                .map(this::findRoot)
                .collect(Collectors.toSet());
    }

    BookingPlan createPlan(List<ScheduleRow> rows) {
        rows.forEach(row -> rowIds.add(row.requestId()));
        Map<BatchKey, List<ScheduleRow>> rowsByKey =
                rows.stream().collect(Collectors.groupingBy(this::createKey, LinkedHashMap::new, Collectors.toList()));
        List<Batch> batches = new ArrayList<>();
        rowsByKey.forEach((key, batchRows) -> planBatch(key, batchRows).ifPresent(batches::add));
        rowsByKey.keySet().stream()
                .filter(BatchKey::grouped)
                .collect(Collectors.groupingBy(BatchKey::name, TreeMap::new, Collectors.counting()))
                .forEach((name, originCount) -> {
                    if (originCount > 1) {
                        notes.add("%s has sources at %d origins, and each origin books its part whole or not at all"
                                .formatted(name, originCount));
                    }
                });
        if (options.sync()) {
            bookedByRoot.forEach((root, reservations) -> {
                if (!claimedRoots.contains(root)) {
                    reservations.stream()
                            .filter(this::isOwned)
                            .filter(this::isUnfinished)
                            .forEach(removals::add);
                }
            });
            removals.sort(Comparator.comparing(Reservation::reservationId));
            noteOtherBackups(batches);
            noteUnlabelledBookings();
        }
        return new BookingPlan(batches, removals, finalResults, notes);
    }

    private BatchKey createKey(ScheduleRow row) {
        String group = options.groupLabel() == null ? null : row.labels().get(options.groupLabel());
        return new BatchKey(
                federation.findOrigin(row.source()), group != null, group == null ? row.requestId() : group);
    }

    private Optional<Batch> planBatch(BatchKey key, List<ScheduleRow> rows) {
        int firstResultIndex = finalResults.size();
        List<Step> steps = new ArrayList<>();
        List<Step> laterSteps = new ArrayList<>();
        for (ScheduleRow row : rows) {
            steps.addAll(planFeed(key.origin(), row, null));
            if (row.backup()) {
                // Outside a group, a new backup that is refused does not undo its primary.
                planFeed(key.origin(), row, row.requestId())
                        .forEach(step -> (key.grouped() || step.replaced() != null ? steps : laterSteps).add(step));
            } else if (!rowIds.contains(row.getBackupRequestId())) {
                planSurplusBackup(key.origin(), row);
            }
        }
        if (steps.size() > Group.MAX_SIZE) {
            throw new CommandException("%s needs %d reservations, but a group has at most %d; nothing was booked"
                    .formatted(key.name(), steps.size(), Group.MAX_SIZE));
        }
        Batch batch = new Batch(key.origin(), steps, laterSteps);
        Optional<BookingResult> failure = finalResults.subList(firstResultIndex, finalResults.size()).stream()
                .filter(result -> !result.isSuccessful())
                .findFirst();
        failure.ifPresent(cause -> batch.streamSteps()
                .forEach(step -> finalResults.add(BookingResult.of(
                        step.row(),
                        step.feedId(),
                        Outcome.SKIPPED,
                        cause.requestId() + " is " + cause.outcome().getLabel()))));
        return failure.isPresent() || batch.streamSteps().findAny().isEmpty() ? Optional.empty() : Optional.of(batch);
    }

    /** Plans the backup of {@code primaryId}, or the primary if that is null. */
    private List<Step> planFeed(String origin, ScheduleRow row, @Nullable String primaryId) {
        String feedId = primaryId == null ? row.requestId() : row.getBackupRequestId();
        List<Reservation> live = existing.streamLive(feedId).toList();
        live.forEach(reservation -> claimedRoots.add(findRoot(reservation)));
        if (live.stream().anyMatch(reservation -> !reservation.isConfirmed())) {
            return recordResult(BookingResult.of(row, feedId, Outcome.UNKNOWN, "an earlier request is still pending"));
        }
        Reservation current = live.stream()
                .filter(reservation -> reservation.getOrigin().equals(origin))
                .findFirst()
                .orElse(null);
        List<Reservation> elsewhere = live.stream()
                .filter(reservation -> !reservation.getOrigin().equals(origin))
                .toList();
        if (!options.sync()
                || !elsewhere.stream().allMatch(this::isOwned)
                || (live.isEmpty() && !row.end().isAfter(now))) {
            Optional<BookingResult> result =
                    new RowComparison(row, origin, existing, options.zone()).findResult(feedId);
            if (result.isPresent()) {
                return recordResult(result.get());
            }
        }
        List<Reservation> superseded =
                elsewhere.stream().flatMap(this::streamUnfinishedParts).toList();
        if (current == null) {
            superseded.stream()
                    .filter(part -> !elsewhere.contains(part))
                    .forEach(extension -> notes.add("the extension " + extension.requestId()
                            + " cannot move to another origin, and is released"));
            return List.of(new Step(row, feedId, null, superseded, primaryId));
        }
        removals.addAll(superseded);
        boolean sameValues = row.listDifferences(current, options.zone()).isEmpty()
                && (primaryId == null || existing.isBackupOf(current, primaryId));
        String owner = current.labels().getOrDefault(ScheduleIdentity.LABEL, options.scheduleName());
        String conflictReason = !owner.equals(options.scheduleName())
                ? "belongs to the schedule " + owner + "; sync that one, or give the row a new request_id"
                : !isUnfinished(current) ? "has ended and cannot change; give the row a new request_id" : null;
        if (sameValues
                && (conflictReason != null || getSheetLabels(current.labels()).equals(getSheetLabels(row.labels())))) {
            return recordResult(BookingResult.of(row, feedId, current));
        }
        if (conflictReason != null) {
            return recordResult(
                    BookingResult.of(row, feedId, Outcome.CHANGED, current.reservationId() + " " + conflictReason));
        }
        List<Step> steps = new ArrayList<>(List.of(new Step(row, feedId, current, List.of(), primaryId)));
        Duration shift = Duration.between(current.end(), row.end());
        streamUnfinishedParts(current)
                .filter(part -> !part.equals(current) && !rowIds.contains(part.requestId()))
                .forEach(extension -> {
                    String extensionId = Lineage.removeRevision(extension.requestId());
                    ScheduleRow moved = new ScheduleRow(
                            row.number(),
                            extensionId,
                            row.source(),
                            row.destination(),
                            row.mbps(),
                            extension.start().plus(shift),
                            extension.end().plus(shift),
                            false,
                            null,
                            null,
                            row.labels());
                    steps.add(new Step(moved, extensionId, extension, List.of(), primaryId));
                });
        return steps;
    }

    private void planSurplusBackup(String origin, ScheduleRow row) {
        if (!options.sync()) {
            new RowComparison(row, origin, existing, options.zone())
                    .findSurplusBackup()
                    .ifPresent(finalResults::add);
            return;
        }
        existing.streamLive(row.getBackupRequestId())
                .filter(backup -> existing.isBackupOf(backup, row.requestId())
                        && backup.labels()
                                .getOrDefault(ScheduleIdentity.LABEL, options.scheduleName())
                                .equals(options.scheduleName()))
                .forEach(backup -> {
                    claimedRoots.add(findRoot(backup));
                    streamUnfinishedParts(backup).forEach(removals::add);
                });
    }

    /** Names the backups that were booked by hand for a feed that changes or is released. */
    private void noteOtherBackups(List<Batch> batches) {
        Stream.concat(
                        removals.stream(),
                        batches.stream()
                                .flatMap(Batch::streamSteps)
                                .flatMap(step ->
                                        Stream.concat(Stream.ofNullable(step.replaced()), step.superseded().stream())))
                .forEach(primary -> primary.backups().stream()
                        .map(existing.getReservations(primary.getOrigin())::get)
                        .filter(backup ->
                                backup != null && !isOwned(backup) && !claimedRoots.contains(findRoot(backup)))
                        .forEach(backup -> notes.add("%s, a backup of %s, is not in the schedule and stays as it is"
                                .formatted(backup.requestId(), primary.requestId()))));
    }

    /** If rows were booked without the schedule's label and no results name them, deleted ones look like anyone's bookings. */
    private void noteUnlabelledBookings() {
        Map<Boolean, List<String>> idsByClaimed = existing.streamAll()
                .filter(reservation -> reservation.isBooked()
                        && isUnfinished(reservation)
                        && !reservation.labels().containsKey(ScheduleIdentity.LABEL)
                        && !isOwned(reservation))
                .collect(Collectors.partitioningBy(
                        reservation -> claimedRoots.contains(findRoot(reservation)),
                        Collectors.mapping(Reservation::requestId, Collectors.toList())));
        List<String> otherIds = idsByClaimed.getOrDefault(false, List.of());
        if (!otherIds.isEmpty()
                && idsByClaimed.getOrDefault(true, List.of()).stream().anyMatch(rowIds::contains)) {
            notes.add(
                    "%d bookings outside this file belong to no schedule and stay booked, such as %s. If they are deleted rows, release them, or restore the results file of their run"
                            .formatted(
                                    otherIds.size(),
                                    otherIds.stream()
                                            .sorted()
                                            .limit(MAX_NAMED_COUNT)
                                            .collect(Collectors.joining(", "))));
        }
    }

    private List<Step> recordResult(BookingResult result) {
        finalResults.add(result);
        return List.of();
    }

    /** Returns {@code feed} and its extensions, as far as they have not ended. */
    private Stream<Reservation> streamUnfinishedParts(Reservation feed) {
        return bookedByRoot.getOrDefault(findRoot(feed), List.of()).stream()
                .filter(part -> isUnfinished(part) && !part.end().isBefore(feed.end()));
    }

    private String findRoot(Reservation reservation) {
        return reservation.getOrigin() + "/"
                + existing.getLineage(reservation.getOrigin()).findRootId(reservation);
    }

    private boolean isOwned(Reservation reservation) {
        String owner = reservation.labels().get(ScheduleIdentity.LABEL);
        return owner == null ? earlierRoots.contains(findRoot(reservation)) : owner.equals(options.scheduleName());
    }

    private boolean isUnfinished(Reservation reservation) {
        return reservation.end().isAfter(now);
    }

    private static Map<String, String> getSheetLabels(Map<String, String> labels) {
        return Maps.filterKeys(labels, name -> !name.startsWith(LabelColumns.RESERVED_PREFIX));
    }
}
