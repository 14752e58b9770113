package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.Range;
import io.bwbroker.cli.booking.BookedLeg;
import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.booking.ReleaseHistory;
import io.bwbroker.cli.booking.RowFeeds;
import io.bwbroker.cli.booking.RowLabel;
import io.bwbroker.cli.booking.RowLabel.Lineage;
import io.bwbroker.cli.booking.Shift;
import io.bwbroker.cli.booking.schedule.BookingPlan.Step;
import io.bwbroker.cli.booking.schedule.BookingResult.Outcome;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.FeedSegment;
import io.bwbroker.client.Reservation;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares single rows with their feeds. It changes nothing. Thread-safe. */
final class RowComparison {
    /**
     * A row has either a {@code step} or its {@code results}.
     *
     * @param releases the row's other feeds, which are released once the row is booked
     */
    record Decision(ScheduleRow row, @Nullable Step step, List<BookingResult> results, List<Feed> releases) {}

    private enum Repair {
        NONE,
        NEEDED,
        /** It is needed, but would undo a release by the customer. */
        BLOCKED
    }

    private final FederationClient federation;
    private final BookedFeeds booked;
    private final Schedule schedule;
    private final ScheduleComparison.Options options;
    private final Consumer<String> noteListener;
    private final Map<String, ReleaseHistory> historiesByOrigin = new ConcurrentHashMap<>();

    RowComparison(
            FederationClient federation,
            BookedFeeds booked,
            Schedule schedule,
            ScheduleComparison.Options options,
            Consumer<String> noteListener) {
        this.federation = federation;
        this.booked = booked;
        this.schedule = schedule;
        this.options = options;
        this.noteListener = noteListener;
    }

    Decision compareRow(ScheduleRow row) {
        String origin = federation.findOrigin(row.source());
        List<Feed> feeds = listFeeds(row, origin);
        if (booked.omittedOrigins().contains(origin)
                || (feeds.stream().allMatch(Feed::isReleased)
                        && (!booked.results().failures().isEmpty()
                                || schedule.provisional()
                                || mayBeAtOmittedOrigin(row)))) {
            String origins = String.join(", ", booked.listSilentOrigins());
            return rejectRow(row, Outcome.NOT_SENT, origins + " did not answer, and may have booked this request_id");
        }
        if (feeds.isEmpty()) {
            // A single request is idempotent, but a new group cannot have a member of an earlier one.
            BrokerClient client = federation.getClient(origin);
            return !options.sync() && options.findGroup(row.labels()) != null && Lookups.isUsed(client, row.requestId())
                    ? reportResults(row, List.of(BookingResult.fetchEarlierResult(row, false, client, row.requestId())))
                    : planAddition(row, row, null, schedule.name(), List.of());
        }
        Feed feed = feeds.getFirst();
        if (feed.isReleased()) {
            return compareReleased(row, feed, origin);
        }
        List<Feed> otherFeeds =
                feeds.stream().skip(1).filter(Lookups::isUnfinished).toList();
        if (!options.sync()) {
            return compareWithoutChange(row, feed, otherFeeds, "run again with --sync");
        }
        if (!findOwner(feed).equals(schedule.name())) {
            String advice = "if the file replaces that schedule, pass --schedule " + findOwner(feed);
            noteListener.accept(
                    "some rows belong to another schedule, which is neither changed nor released; " + advice);
            return compareWithoutChange(row, feed, otherFeeds, "it belongs to another schedule; " + advice);
        }
        if (!feed.origin().equals(origin)
                && booked.streamFeeds(row.requestId())
                        .anyMatch(other -> !other.isReleased() && other.origin().equals(origin))) {
            return rejectRow(
                    row, Outcome.CHANGED, origin + " has an unrelated feed with this request_id; use a new request_id");
        }
        return compareWithChange(row, feed, otherFeeds, origin);
    }

    /** No other carrier knows a feed that starts and ends at an omitted origin. */
    private boolean mayBeAtOmittedOrigin(ScheduleRow row) {
        return !booked.omittedOrigins().isEmpty()
                && (booked.transitRowIds().contains(row.requestId())
                        || schedule.earlierResults().mayBeAtOmittedOrigin(row.requestId())
                        || booked.omittedOrigins().contains(federation.findOrigin(row.destination())));
    }

    /** Returns the feeds that may be the row's, the present one first. An ID is unique per origin only, so others can share it. */
    private List<Feed> listFeeds(ScheduleRow row, String origin) {
        // After an interrupted move, a sync takes the feed at the row's origin, and a plain run reports the other.
        List<Feed> feeds = booked.streamFeeds(row.requestId())
                .sorted(Comparator.comparing(Feed::isReleased)
                        .thenComparing(
                                feed -> !feed.isReleased() && feed.origin().equals(origin) != options.sync())
                        .thenComparingInt(
                                feed -> -RowLabel.getLineage(feed.mergeLabels()).generation())
                        .thenComparing(Feed::createdAt, Comparator.reverseOrder()))
                .toList();
        List<Feed> ownFeeds =
                feeds.stream().filter(feed -> isOwnFeed(row, feed)).toList();
        if (ownFeeds.stream().anyMatch(feed -> !feed.isReleased())) {
            return ownFeeds;
        }
        List<Feed> candidates = new ArrayList<>();
        for (Feed feed : feeds) {
            boolean mayHaveMoved = ownFeeds.isEmpty()
                    && !feed.isReleased()
                    && (!options.sync() || feed.mergeLabels().containsKey(Labels.SCHEDULE));
            if (feed.origin().equals(origin) || ownFeeds.contains(feed) || mayHaveMoved) {
                candidates.add(feed);
            } else if (Lookups.isUnfinished(feed)) {
                noteListener.accept("%s also has a feed %s, which is not of this schedule and stays booked"
                        .formatted(feed.origin(), feed.feedId()));
            }
        }
        return candidates;
    }

    private boolean isOwnFeed(ScheduleRow row, Feed feed) {
        return feed.mergeLabels().containsKey(Labels.SCHEDULE)
                ? findOwner(feed).equals(schedule.name())
                : schedule.earlierResults().isConfirmedAt(row.requestId(), feed.origin());
    }

    private Decision compareReleased(ScheduleRow row, Feed feed, String origin) {
        Decision staysReleased = rejectRow(
                row,
                Outcome.RELEASED,
                feed.feedId() + " was released; to book it again, use a new request_id or --sync --overwrite");
        if (!options.sync()) {
            return feed.origin().equals(origin)
                    ? staysReleased
                    : planAddition(row, row, null, schedule.name(), List.of());
        }
        if (!row.end().isAfter(options.now()) && !feed.end().isAfter(options.now())) {
            return staysReleased;
        }
        Decision addition = row.end().isAfter(options.now())
                ? planAddition(row, row, null, schedule.name(), List.of())
                : staysReleased;
        if (options.overwrite()
                || getHistory(feed).isReleasedBySync(feed)
                || wasDeletedByLegacySync(row, feed)
                || schedule.deletedRows().containsFeed(feed)) {
            return addition;
        }
        AppliedRow applied = findAppliedRow(row, feed);
        boolean edited = applied.isEdited(row, ScheduleRow.SERVICE_COLUMNS);
        // Another schedule may have used the ID for something else.
        if ((!edited || findOwner(feed).equals(schedule.name()))
                && getHistory(feed).isTerminated(feed, _ -> true)
                && (edited || !feed.backup() || !getHistory(feed).hasCancelledEnd(feed))) {
            ScheduleRow target = mergeRow(row, feed, applied);
            if (target == null) {
                return rejectAmbiguousRow(row, feed);
            }
            return target.end().isAfter(options.now())
                    ? planAddition(row, target, feed, findOwner(feed), List.of())
                    : staysReleased;
        }
        return edited ? addition : staysReleased;
    }

    /** The sync of afa51d9 released like any other client, so only its results show that the row was deleted. */
    private boolean wasDeletedByLegacySync(ScheduleRow row, Feed feed) {
        return !feed.mergeLabels().containsKey(RowLabel.NAME)
                && schedule.earlierResults().lacksRow(row.requestId());
    }

    /** At most adds a backup that was never requested. {@code advice} ends the message about any other difference. */
    private Decision compareWithoutChange(ScheduleRow row, Feed feed, List<Feed> otherFeeds, String advice) {
        AppliedRow applied = findAppliedRow(row, feed);
        boolean extended = !applied.isEdited(row, List.of("end")) && feed.end().isAfter(row.end());
        ScheduleRow current = ScheduleRow.of(feed)
                .withEndAndBackup(extended ? row.end() : feed.end(), row.backup())
                .withLabels(row.labels());
        ScheduleRow expected = skipMissedTime(row, feed);
        boolean differs = !expected.hasSameService(current)
                || applied.isEdited(row, List.of("max price", "reroute percent"))
                || !current.listChangedOptions(applied.mergeRouteOptions(row, feed))
                        .isEmpty();
        String differences = differs ? expected.describeDifferences(current, "%s %s, not %s", options.zone()) : "";
        if (!differences.isEmpty()) {
            return rejectRow(row, Outcome.CHANGED, feed.feedId() + " is booked with " + differences + "; " + advice);
        }
        Feed backupFeed = findBackupFeed(feed, otherFeeds);
        List<BookingResult> results = new ArrayList<>(listResults(row, feed, backupFeed));
        Reservation backup = backupFeed.backup() ? results.getLast().reservation() : null;
        if (backup != null && !row.backup()) {
            String error = backup.reservationId() + " is booked, but the row asks for no backup; " + advice;
            results.set(1, BookingResult.of(row, true, Outcome.CHANGED, error));
        } else if (row.backup() && !backupFeed.backup() && Lookups.isUnfinished(feed)) {
            String backupId = feed.feedId() + RowFeeds.BACKUP_SUFFIX;
            BrokerClient origin = federation.getClient(feed.origin());
            if (Lookups.isUsed(origin, backupId)) {
                results.add(BookingResult.fetchEarlierResult(row, true, origin, backupId));
            } else if (options.sync()) {
                results.add(BookingResult.of(row, true, Outcome.CHANGED, feed.feedId() + " has no backup; " + advice));
            } else {
                // The row's other edits wait for a sync. For another schedule, the backup is a change that was made
                // elsewhere.
                ScheduleRow target = addLabels(
                        ScheduleRow.of(row.number(), row.requestId(), feed).withEndAndBackup(feed.end(), true),
                        findOwner(feed),
                        findOwner(feed).equals(schedule.name()) ? applied.withBackup() : applied);
                return new Decision(row, new Step(row, target, target, feed, false), List.of(), List.of());
            }
        }
        return reportResults(row, results);
    }

    private Decision compareWithChange(ScheduleRow row, Feed feed, List<Feed> otherFeeds, String origin) {
        AppliedRow applied = findAppliedRow(row, feed);
        Feed backupFeed = findBackupFeed(feed, otherFeeds);
        ScheduleRow current = ScheduleRow.of(feed);
        Feed base = findUnfinishedMove(feed, otherFeeds).orElse(feed);
        ScheduleRow merged = options.overwrite()
                ? row
                : mergeRow(row, base, base.equals(feed) ? applied : findAppliedRow(row, base));
        if (merged == null) {
            return rejectAmbiguousRow(row, base);
        }
        ScheduleRow target =
                skipMissedTime(base.equals(feed) ? merged : merged.withSites(row.source(), merged.destination()), feed);
        if (!Lookups.isUnfinished(feed)) {
            return skipDeliveredExtraTime(target, feed).hasSameService(current)
                    ? compareEndedLabels(row, feed, applied, target.labels())
                    : rejectRow(
                            row, Outcome.CHANGED, feed.feedId() + " has ended and cannot change; use a new request_id");
        }
        if (!backupFeed.equals(feed)) {
            target = target.withEndAndBackup(target.end(), row.backup());
        }
        ScheduleRow expected = skipMissedTime(row, feed);
        if (!target.hasSameService(expected) || target.backup() != row.backup()) {
            noteKeptValues(feed.feedId(), expected, target);
        }
        ScheduleRow backupTarget = createBackupTarget(target, feed);
        if (!backupTarget.hasSameService(target)) {
            noteKeptValues("the backup of " + feed.feedId(), target, backupTarget);
        }
        if (!feed.mergeLabels().containsKey(Labels.SCHEDULE)) {
            noteListener.accept(
                    "some rows were booked without a schedule. Deleted rows of that kind stay booked unless the results file of their run lists them");
        }
        if (!feed.origin().equals(origin)) {
            return planAddition(
                    row,
                    target,
                    feed,
                    schedule.name(),
                    Stream.concat(Stream.of(feed), otherFeeds.stream()).toList());
        }
        Repair repair = selectRepair(feed, target, applied.isEdited(row, ScheduleRow.SERVICE_COLUMNS));
        boolean repairs = repair == Repair.NEEDED;
        String blockedMessage =
                "a part of %s was terminated, and its repair would also buy a part that was released elsewhere; --overwrite books the row"
                        .formatted(feed.feedId());
        if (repair == Repair.BLOCKED) {
            noteListener.accept(blockedMessage);
        }
        if (!repairs
                && target.backup() != feed.backup()
                && backupFeed.equals(feed)
                && !BookedLeg.of(feed, false).findGaps().isEmpty()) {
            return rejectRow(
                    row,
                    Outcome.CHANGED,
                    "the primary of %s was released elsewhere, and a change of backup would buy it again; use release or --overwrite"
                            .formatted(feed.feedId()));
        }
        if (!backupFeed.equals(feed) && row.backup() && target.hasSameService(current) && !repairs) {
            return keepSeparateBackup(row, target.withEndAndBackup(target.end(), false), feed, backupFeed);
        }
        boolean unchanged = !applied.isEdited(row)
                && LegacyRows.readAppliedRow(feed.mergeLabels(), row).isPresent()
                && target.hasSameValues(current)
                && backupTarget.hasSameService(target.withBackupValues(feed));
        if (unchanged && repair == Repair.BLOCKED) {
            return new Decision(
                    row,
                    null,
                    BookingResult.listUnrepairedResults(row, feed, federation.getClient(feed.origin()), blockedMessage),
                    otherFeeds);
        }
        if (target.countLabels() > LabelColumns.MAX_COUNT && (repairs || !unchanged)) {
            return rejectLabels(row, feed);
        }
        return unchanged
                        && !repairs
                        && (target.countLabels() > LabelColumns.MAX_COUNT || !isLabelOutdated(feed, applied))
                ? new Decision(row, null, listResults(row, feed, feed), otherFeeds)
                : planRevision(row, target, feed, base, repairs, otherFeeds);
    }

    /** Statements group by the present labels, so an edit of those still applies to the ended {@code feed}. */
    private Decision compareEndedLabels(ScheduleRow row, Feed feed, AppliedRow applied, Map<String, String> labels) {
        ScheduleRow current = ScheduleRow.of(row.number(), row.requestId(), feed);
        ScheduleRow target = current.withLabels(labels);
        if (target.hasSameValues(current) || !(options.overwrite() || applied.isEdited(row))) {
            return reportResults(row, listResults(row, feed, feed));
        }
        return target.countLabels() > LabelColumns.MAX_COUNT
                ? rejectLabels(row, feed)
                : planRevision(row, target, feed, feed, false, List.of());
    }

    /** Returns the feed from which a sync has begun to move the row to {@code feed}. It can have changed since, and counts until {@code feed} is changed elsewhere. */
    private Optional<Feed> findUnfinishedMove(Feed feed, List<Feed> otherFeeds) {
        Lineage lineage = RowLabel.getLineage(feed.mergeLabels());
        boolean changedElsewhere = !feed.changedBy().startsWith(RowFeeds.GROUP_ID_PREFIX)
                && !List.of(feed.feedId(), feed.feedId() + RowFeeds.BACKUP_SUFFIX)
                        .contains(feed.changedBy());
        return otherFeeds.stream()
                .filter(other -> !changedElsewhere
                        && !other.origin().equals(feed.origin())
                        && Range.closedOpen(
                                        lineage.firstGeneration(),
                                        Math.max(lineage.firstGeneration(), lineage.generation()))
                                .contains(
                                        RowLabel.getLineage(other.mergeLabels()).generation()))
                .findFirst()
                // A release does not set changed_by.
                .filter(_ -> getHistory(feed).streamCancelled(feed).findAny().isEmpty());
    }

    /** Returns whether the row of {@code feed} is to be stored again, although no value changes. */
    private boolean isLabelOutdated(Feed feed, AppliedRow applied) {
        RowLabel label = applied.label();
        return (label.lineage().fileHash().equals(schedule.fileHash())
                        && !label.trailer().equals(schedule.trailer()))
                || (options.overwrite() && applied.hasExtraTime(feed, getHistory(feed)));
    }

    /** Release afa51d9 booked a lost primary again as a new feed, and left the backup in the old one. */
    private static Feed findBackupFeed(Feed feed, List<Feed> otherFeeds) {
        return otherFeeds.stream()
                .filter(other -> !feed.backup() && other.origin().equals(feed.origin()) && !RowFeeds.hasPrimary(other))
                .findFirst()
                .orElse(feed);
    }

    /** Moving the backup into {@code feed} would buy it again, so that waits for an edit that does so anyway. */
    private Decision keepSeparateBackup(ScheduleRow row, ScheduleRow target, Feed feed, Feed backupFeed) {
        return target.hasSameValues(ScheduleRow.of(feed))
                ? reportResults(row, listResults(row, feed, backupFeed))
                : new Decision(
                        row,
                        planRevision(row, target, feed, feed, false, List.of()).step(),
                        List.of(BookingResult.of(row, true, backupFeed, federation.getClient(feed.origin()))),
                        List.of());
    }

    private @Nullable ScheduleRow mergeRow(ScheduleRow row, Feed feed, AppliedRow applied) {
        ScheduleRow target = applied.mergeRow(row, feed, getHistory(feed));
        return target != null && row.backup() && !target.backup() && !isBackupCancelled(feed, applied)
                ? target.withEndAndBackup(target.end(), true)
                : target;
    }

    /** Returns whether the feed has no backup because the customer released it, and not because of a refusal. */
    private boolean isBackupCancelled(Feed feed, AppliedRow applied) {
        String backupId = feed.feedId() + RowFeeds.BACKUP_SUFFIX;
        return applied.label().backupSettled()
                || Lookups.findFeed(federation.getClient(feed.origin()), backupId)
                        .isPresent();
    }

    /**
     * Returns whether a leg differs from the feed and is to be bought again. What the customer has released or left behind stays so
     * until the row is {@code edited}. A repair covers all legs, so any part that the customer has released prevents it.
     */
    private Repair selectRepair(Feed feed, ScheduleRow target, boolean edited) {
        List<BookedLeg> legs = Stream.of(false, true)
                .filter(backup -> !backup || (feed.backup() && target.backup()))
                .map(backup -> BookedLeg.of(feed, backup))
                .filter(leg -> leg.isLeftBehind() || !leg.findGaps().isEmpty())
                .toList();
        if (options.overwrite() || edited) {
            return legs.isEmpty() ? Repair.NONE : Repair.NEEDED;
        }
        Set<ReleaseHistory.Cause> causes = legs.stream()
                .filter(leg -> !leg.findGaps().isEmpty())
                .flatMap(leg -> getHistory(feed).streamGapCauses(leg))
                .collect(Collectors.toSet());
        if (!causes.contains(ReleaseHistory.Cause.TERMINATION)) {
            return Repair.NONE;
        }
        return causes.contains(ReleaseHistory.Cause.CUSTOMER) ? Repair.BLOCKED : Repair.NEEDED;
    }

    /** Nobody can book the past, so a feed that is on air matches a row that starts earlier. */
    private ScheduleRow skipMissedTime(ScheduleRow row, Feed feed) {
        return row.start().isBefore(feed.start())
                        && !feed.start().isAfter(options.now())
                        && row.end().isAfter(feed.start())
                ? row.withInterval(feed.start(), row.end())
                : row;
    }

    /** Nobody can release the past, so the ended {@code feed} matches a row that ends with its main time. */
    private static ScheduleRow skipDeliveredExtraTime(ScheduleRow row, Feed feed) {
        return feed.segments().stream()
                .filter(segment ->
                        segment.role().equals("primary") && segment.kind().equals("main"))
                .map(FeedSegment::end)
                .max(Comparator.naturalOrder())
                .filter(row.end()::equals)
                .map(_ -> row.withInterval(row.start(), feed.end()))
                .orElse(row);
    }

    private AppliedRow findAppliedRow(ScheduleRow row, Feed feed) {
        return LegacyRows.readAppliedRow(feed.mergeLabels(), row)
                .orElseGet(() -> LegacyRows.reconstructAppliedRow(
                        federation.getClient(feed.origin()), feed, row, schedule.earlierResults()));
    }

    /** {@code predecessor} is the feed that the new one continues, if any. A sync books only the remaining time again. */
    private Decision planAddition(
            ScheduleRow row, ScheduleRow target, @Nullable Feed predecessor, String owner, List<Feed> releases) {
        if (predecessor != null && target.countLabels() > LabelColumns.MAX_COUNT) {
            return rejectLabels(row, predecessor);
        }
        int generation = booked.streamFeeds(row.requestId())
                .mapToInt(feed -> RowLabel.getLineage(feed.mergeLabels()).generation() + 1)
                .max()
                .orElse(0);
        Lineage first = predecessor == null
                ? new Lineage(generation, generation, schedule.fileHash())
                : RowLabel.getLineage(predecessor.mergeLabels());
        Instant now = options.now().truncatedTo(ChronoUnit.SECONDS);
        Instant earliestStart = generation == 0 ? now.minus(ScheduleValidator.MAX_START_AGE) : now;
        boolean running = options.sync()
                && target.start().isBefore(earliestStart)
                && target.end().isAfter(now);
        ScheduleRow requested = running ? target.withInterval(now, target.end()) : target;
        ScheduleRow labelled = addLabels(
                requested,
                owner,
                AppliedRow.of(row, new Lineage(generation, first.firstGeneration(), first.fileHash()), !target.backup())
                        .withBaselineAndTrailer(
                                computeBaseline(row, requested, predecessor, Shift.ZERO), schedule.trailer()));
        return new Decision(
                row,
                new Step(row, labelled, createBackupTarget(labelled, predecessor), null, false),
                List.of(),
                releases);
    }

    /** {@code target} was merged from {@code base}. */
    private Decision planRevision(
            ScheduleRow row, ScheduleRow target, Feed feed, Feed base, boolean repairs, List<Feed> releases) {
        Shift shift = feed.movedS() == null
                ? Shift.ZERO
                : Shift.of(feed).plus(Shift.between(feed.start(), feed.end(), target.start(), target.end()));
        ScheduleRow labelled = addLabels(
                target,
                findOwner(feed),
                AppliedRow.of(row, RowLabel.getLineage(feed.mergeLabels()), true)
                        .withBaselineAndTrailer(computeBaseline(row, target, base, shift), schedule.trailer()));
        // Only the labels of an ended feed can change.
        ScheduleRow backupTarget =
                Lookups.isUnfinished(feed) ? createBackupTarget(labelled, feed) : labelled.withBackupValues(feed);
        return new Decision(row, new Step(row, labelled, backupTarget, feed, repairs), List.of(), releases);
    }

    /** Returns {@link RowLabel#baseline} for a feed that has {@code shift} once it equals {@code target}, which continues {@code feed}. */
    private @Nullable Shift computeBaseline(ScheduleRow row, ScheduleRow target, @Nullable Feed feed, Shift shift) {
        Instant ownEnd = feed == null || options.overwrite()
                ? row.end()
                : findAppliedRow(row, feed).findOwnEnd(row, target, feed, getHistory(feed));
        return ownEnd == null
                ? null
                : shift.minus(new Shift(
                        ChronoUnit.SECONDS.between(row.start(), target.start()),
                        ChronoUnit.SECONDS.between(row.end(), ownEnd)));
    }

    /** Returns {@code target} with the values that the backup of {@code feed} was given elsewhere. */
    private ScheduleRow createBackupTarget(ScheduleRow target, @Nullable Feed feed) {
        if (feed == null || !target.backup() || options.overwrite()) {
            return target;
        }
        ScheduleRow backup = target.withBackupValues(feed);
        return feed.origin().equals(federation.findOrigin(target.source()))
                ? backup
                : backup.withSites(target.source(), backup.destination());
    }

    private static ScheduleRow addLabels(ScheduleRow target, String owner, AppliedRow applied) {
        return target.withLabel(Labels.SCHEDULE, owner)
                .withLabel(RowLabel.NAME, applied.label().encodeLabel());
    }

    private void noteKeptValues(String subject, ScheduleRow expected, ScheduleRow kept) {
        noteListener.accept("%s was changed elsewhere, and keeps %s; --overwrite applies the row"
                .formatted(subject, expected.describeDifferences(kept, "%s %s, not %s", options.zone())));
    }

    private ReleaseHistory getHistory(Feed feed) {
        return historiesByOrigin.computeIfAbsent(
                feed.origin(), origin -> new ReleaseHistory(federation.getClient(origin)));
    }

    private String findOwner(Feed feed) {
        return feed.mergeLabels().getOrDefault(Labels.SCHEDULE, schedule.name());
    }

    private List<BookingResult> listResults(ScheduleRow row, Feed feed, Feed backupFeed) {
        return BookingResult.listRoles(
                backupFeed.backup(),
                backup ->
                        BookingResult.of(row, backup, backup ? backupFeed : feed, federation.getClient(feed.origin())));
    }

    private static Decision reportResults(ScheduleRow row, List<BookingResult> results) {
        return new Decision(row, null, results, List.of());
    }

    private Decision rejectAmbiguousRow(ScheduleRow row, Feed feed) {
        return rejectRow(
                row,
                Outcome.CHANGED,
                "the start of %s was changed elsewhere, and its history does not show how much of it is extra time; sync once with its end %s in the row, or use --overwrite"
                        .formatted(feed.feedId(), Formats.formatTime(feed.end(), options.zone())));
    }

    private static Decision rejectLabels(ScheduleRow row, Feed feed) {
        return rejectRow(
                row,
                Outcome.CHANGED,
                "with those that were added elsewhere, %s would have more than %d labels; remove one, or use --overwrite"
                        .formatted(feed.feedId(), LabelColumns.MAX_COUNT));
    }

    private static Decision rejectRow(ScheduleRow row, Outcome outcome, String error) {
        return reportResults(row, BookingResult.listFailures(row, outcome, error));
    }
}
