package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.Maps;
import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.booking.ReleaseHistory;
import io.bwbroker.cli.booking.ReservationPrinter;
import io.bwbroker.cli.booking.ReserveCommand;
import io.bwbroker.cli.booking.RowFeeds;
import io.bwbroker.cli.booking.RowLabel;
import io.bwbroker.cli.booking.schedule.BookingPlan.Batch;
import io.bwbroker.cli.booking.schedule.BookingPlan.Step;
import io.bwbroker.cli.booking.schedule.BookingResult.Outcome;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.FeedRevision;
import io.bwbroker.client.Group;
import io.bwbroker.client.RejectedException;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.client.WrittenOffException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sends a plan to the origins: first the releases, then the changes, then the additions, so that each can use the freed capacity. */
final class BatchSender {
    /** Bounds the retries of a long chain of changes, each of which needs the capacity that the next one frees. */
    private static final int MAX_CHANGE_ROUNDS = 8;

    private static final int CONTENT_TOO_LARGE_STATUS = 413;

    private final FederationClient federation;
    private final boolean sync;
    private final Map<String, String> originsByRowId;
    private Runnable progressListener = () -> {};
    private final Map<String, List<BookingResult>> resultsByRowId = new ConcurrentHashMap<>();
    private final Queue<Long> costsMicros = new ConcurrentLinkedQueue<>();
    private final AtomicInteger releasedCount = new AtomicInteger();
    private final AtomicBoolean outdated = new AtomicBoolean();
    private final Queue<String> releaseErrors = new ConcurrentLinkedQueue<>();

    BatchSender(FederationClient federation, boolean sync, List<ScheduleRow> rows) {
        this.federation = federation;
        this.sync = sync;
        this.originsByRowId = rows.stream()
                .collect(Collectors.toMap(ScheduleRow::requestId, row -> federation.findOrigin(row.source())));
    }

    /** Returns whether an origin has rejected a part of the last plan, because a feed had changed since the comparison. */
    boolean isPlanOutdated() {
        return outdated.get();
    }

    /** Returns the results of all steps. {@code listener} is called from any thread, once for each step. */
    List<BookingResult> applyPlan(BookingPlan plan, Runnable listener) {
        progressListener = listener;
        resultsByRowId.clear();
        releaseErrors.clear();
        outdated.set(false);
        List<Batch> releases = new ArrayList<>();
        List<Batch> changes = new ArrayList<>();
        List<Batch> additions = new ArrayList<>();
        for (Batch batch : plan.batches()) {
            boolean onlyAdds =
                    batch.releases().isEmpty() && batch.steps().stream().allMatch(step -> step.feed() == null);
            (batch.steps().isEmpty() ? releases : onlyAdds ? additions : changes).add(batch);
        }
        sendBatches(releases);
        for (int round = 0; round < MAX_CHANGE_ROUNDS; round++) {
            sendBatches(changes);
            if (!changes.removeIf(batch -> !isRefusedForCapacity(batch))) {
                break;
            }
        }
        sendBatches(additions);
        String cause = "the origin did not answer earlier rows";
        plan.streamSteps()
                .map(Step::target)
                .forEach(row -> resultsByRowId.computeIfAbsent(
                        row.requestId(), _ -> BookingResult.listFailures(row, Outcome.NOT_SENT, cause)));
        return resultsByRowId.values().stream().flatMap(List::stream).toList();
    }

    /** Prints what the run has cost, and returns whether every release is complete. */
    boolean printCost(PrintWriter output) {
        String cost = Formats.formatTotal(
                costsMicros.stream(), federation.getDirectory().currency());
        output.println("Released: " + releasedCount + "; cost of this run, after credits: " + cost);
        if (!releaseErrors.isEmpty()) {
            output.println(Formats.escapeControlCharacters(
                    "Some releases are not complete. Run the same command again. First cause: "
                            + releaseErrors.element()));
        }
        return releaseErrors.isEmpty();
    }

    private boolean isRefusedForCapacity(Batch batch) {
        return batch.steps().stream()
                .flatMap(step -> resultsByRowId.getOrDefault(step.target().requestId(), List.of()).stream())
                .anyMatch(result -> result.refusal() != null
                        && result.refusal().reason().equals("capacity")
                        && (batch.grouped() || !result.backup()));
    }

    private void sendBatches(List<Batch> batches) {
        int stepCount = batches.stream().mapToInt(batch -> batch.steps().size()).sum();
        int stepsPerBatch = Math.max(1, stepCount / Math.max(1, batches.size()));
        OriginWorkers.run(batches, Batch::origin, stepsPerBatch, federation, this::sendBatch);
    }

    /** Returns whether {@code origin} has answered. */
    private boolean sendBatch(Batch batch, BrokerClient origin) {
        List<BookingResult> results = new ArrayList<>();
        boolean addsRow = !batch.grouped() && batch.steps().stream().anyMatch(step -> step.feed() == null);
        try {
            results.addAll(addsRow ? addFeed(batch, origin) : sendConditionalGroup(batch, origin));
        } catch (BrokerException failure) {
            if (batch.steps().isEmpty()) {
                releaseErrors.add(String.valueOf(failure.getMessage()));
                return failure instanceof RejectedException;
            }
            batch.steps()
                    .forEach(step -> results.addAll(
                            BookingResult.listFailures(step.target(), Outcome.of(failure), failure.getMessage())));
        }
        results.stream()
                .collect(Collectors.groupingBy(result -> result.row().requestId()))
                .forEach((rowId, rowResults) -> {
                    if (resultsByRowId.put(rowId, rowResults) == null) {
                        progressListener.run();
                    }
                });
        return results.stream().noneMatch(result -> result.outcome() == Outcome.UNKNOWN);
    }

    /** Sends the releases of the confirmed {@code batch} that its own origin cannot apply. */
    private void sendRemoteReleases(Batch batch) {
        batch.releases().stream()
                .filter(feed -> !feed.origin().equals(batch.origin()))
                .forEach(feed -> sendBatch(Batch.createRelease(feed), federation.getClient(feed.origin())));
    }

    private List<BookingResult> addFeed(Batch batch, BrokerClient origin) {
        Step step = batch.steps().getFirst();
        String feedId = selectFeedId(step.target(), origin);
        List<BookingResult> results = sendRequest(step.target(), false, feedId, origin)
                .addBackup(() -> sendRequest(step.backupTarget(), true, feedId, origin));
        if (results.getFirst().isSuccessful()) {
            sendRemoteReleases(batch);
        }
        return results;
    }

    private BookingResult sendRequest(ScheduleRow row, boolean backup, String feedId, BrokerClient origin) {
        String requestId = backup ? feedId + RowFeeds.BACKUP_SUFFIX : feedId;
        try {
            BookingResult result =
                    BookingResult.of(row, backup, origin.reserve(requestId, createRequest(row, backup, feedId)));
            costsMicros.add(result.isSuccessful() ? result.totalMicros() : 0);
            return result;
        } catch (BrokerException failure) {
            return failure instanceof RejectedException rejection
                            && rejection.getStatusCode() == ReserveCommand.PARAMETER_CONFLICT_STATUS
                    ? BookingResult.fetchEarlierResult(row, backup, origin, requestId)
                    : BookingResult.of(row, backup, Outcome.of(failure), failure.getMessage());
        }
    }

    private List<BookingResult> sendConditionalGroup(Batch batch, BrokerClient origin) {
        try {
            return sendGroup(batch, origin, true);
        } catch (RejectedException failure) {
            if (failure.getStatusCode() == CONTENT_TOO_LARGE_STATUS) {
                return sendGroup(removeAppliedRows(batch), origin, false);
            }
            boolean changed = batch.streamFeeds()
                    .anyMatch(feed -> feed.origin().equals(batch.origin()) && hasChanged(feed, origin));
            outdated.compareAndSet(false, changed);
            throw failure;
        }
    }

    /** Makes room in a group whose own labels nearly fill a request. {@link LegacyRows} recovers the rows from the reservations. */
    private static Batch removeAppliedRows(Batch batch) {
        List<Step> steps = batch.steps().stream()
                .map(step -> new Step(
                        step.row(),
                        step.target().withLabel(RowLabel.NAME, "none"),
                        step.backupTarget().withLabel(RowLabel.NAME, "none"),
                        step.feed(),
                        step.repairs()))
                .toList();
        return new Batch(batch.origin(), batch.grouped(), steps, batch.releases());
    }

    /** Returns whether {@code feed} was released, or changed by a customer's call, since it was read. */
    static boolean hasChanged(Feed feed, BrokerClient origin) {
        return origin.getFeed(feed.feedId())
                .filter(present -> !present.isReleased()
                        && present.reservations().stream()
                                        .filter(Reservation::isBooked)
                                        .count()
                                == feed.reservations().stream()
                                        .filter(Reservation::isBooked)
                                        .count()
                        && FeedRevision.EMPTY
                                .withExpectedFeed(present)
                                .equals(FeedRevision.EMPTY.withExpectedFeed(feed)))
                .isEmpty();
    }

    /** If {@code conditional}, the origin revises and releases only feeds that are as the plan has read them. */
    private List<BookingResult> sendGroup(Batch batch, BrokerClient origin, boolean conditional) {
        Map<String, ScheduleRow> rowsById = new HashMap<>();
        Map<String, ReservationRequest> requests = new LinkedHashMap<>();
        Map<String, FeedRevision> revisions = new LinkedHashMap<>();
        for (Step step : batch.steps()) {
            ScheduleRow row = step.target();
            String feedId = step.feed() != null ? step.feed().feedId() : selectFeedId(row, origin);
            rowsById.put(feedId, row);
            if (step.feed() != null) {
                FeedRevision revision = step.createRevision();
                revisions.put(feedId, conditional ? revision.withExpectedFeed(step.feed()) : revision);
                continue;
            }
            requests.put(feedId, createRequest(row, false, feedId));
            if (row.backup()) {
                rowsById.put(feedId + RowFeeds.BACKUP_SUFFIX, step.backupTarget());
                requests.put(feedId + RowFeeds.BACKUP_SUFFIX, createRequest(step.backupTarget(), true, feedId));
            }
        }
        int revisedCount = revisions.size();
        FeedRevision release = FeedRevision.RELEASE.withRevisionId(ReleaseHistory.RELEASE_REVISION_ID);
        batch.releases().stream()
                .filter(feed -> feed.origin().equals(batch.origin()))
                .forEach(feed -> revisions.put(feed.feedId(), conditional ? release.withExpectedFeed(feed) : release));
        // The ID is random, since each run compares anew.
        Group group = origin.reserveGroup(
                RowFeeds.GROUP_ID_PREFIX + Lookups.computeHash(UUID.randomUUID().toString()), requests, revisions);
        if (batch.steps().isEmpty() && group.refusal() != null) {
            throw new BrokerException(ReservationPrinter.describeRefusal(group.refusal()));
        }
        costsMicros.add(group.costMicros());
        List<BookingResult> results = new ArrayList<>();
        for (Reservation member : group.reservations()) {
            if (requests.containsKey(member.requestId())) {
                ScheduleRow row = Objects.requireNonNull(rowsById.get(member.requestId()));
                results.add(BookingResult.of(row, member.diverseFrom() != null, member));
            }
        }
        Map<String, Feed> feedsById = Maps.uniqueIndex(group.feeds(), Feed::feedId);
        for (Step step : batch.steps()) {
            if (step.feed() == null) {
                continue;
            }
            String feedId = step.feed().feedId();
            ScheduleRow row = step.row();
            Feed feed = feedsById.get(feedId);
            if (feed == null && group.outcome() == Reservation.Outcome.CONFIRMED) {
                // An answer omits the feeds that would make it too large.
                feed = origin.getFeed(feedId).orElseThrow();
            }
            if (feed != null) {
                results.addAll(BookingResult.listResults(row, feed, origin));
            } else if (group.refusedFeedId() == null || feedId.equals(group.refusedFeedId())) {
                results.addAll(BookingResult.listRefused(step, group.refusal(), origin));
            } else {
                results.addAll(BookingResult.listFailures(row, Outcome.SKIPPED, group.refusedFeedId() + " is refused"));
            }
        }
        if (group.outcome() == Reservation.Outcome.CONFIRMED) {
            releasedCount.addAndGet(revisions.size() - revisedCount);
            sendRemoteReleases(batch);
        }
        return results;
    }

    private static ReservationRequest createRequest(ScheduleRow row, boolean backup, String feedId) {
        ReservationRequest.Builder request = row.createRequest();
        return (backup ? request.diverseFrom(feedId) : request.protectable(row.backup())).build();
    }

    /**
     * A sync skips the IDs that hold nothing any more, and those of other rows. It leaves no unused ID behind, at which a lookup would
     * stop. A run after a crash selects the same, so a request in transit is not doubled.
     */
    private String selectFeedId(ScheduleRow row, BrokerClient origin) {
        String originId = federation.findOrigin(row.source());
        return IntStream.iterate(0, retry -> retry + 1)
                .mapToObj(retry -> Lookups.createRetryId(row.requestId(), retry))
                .filter(id -> id.equals(row.requestId()) || !originId.equals(originsByRowId.get(id)))
                .filter(id -> !sync || !isUsedUp(origin, id, row.requestId()))
                .findFirst()
                .orElseThrow();
    }

    private static boolean isUsedUp(BrokerClient origin, String requestId, String rowId) {
        try {
            Reservation earlier = origin.get(requestId).orElse(null);
            if (earlier == null || earlier.outcome() == Reservation.Outcome.PENDING) {
                return false;
            }
            return !Lookups.fetchSuccessor(origin, requestId).isBooked()
                    || (!requestId.equals(rowId)
                            && earlier.labels().containsKey(Labels.SCHEDULE)
                            && !RowFeeds.isRetryOfRow(origin, requestId, rowId));
        } catch (WrittenOffException _) {
            return true;
        }
    }
}
