package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.Maps;
import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.booking.ReservationPrinter;
import io.bwbroker.cli.booking.ReserveCommand;
import io.bwbroker.cli.booking.schedule.BookingPlan.Batch;
import io.bwbroker.cli.booking.schedule.BookingPlan.Step;
import io.bwbroker.cli.booking.schedule.BookingResult.Outcome;
import io.bwbroker.cli.support.text.Formats;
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
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sends a plan to the origins: first the releases, then the changes, then the additions, so that each can use the freed capacity. */
final class BatchSender {
    /** Starts the IDs of groups. By it a sync recognizes its own releases. The rest is random, since each run compares anew. */
    static final String ID_PREFIX = "book:";

    /** Bounds the retries of a long chain of changes, each of which needs the capacity that the next one frees. */
    private static final int MAX_CHANGE_ROUNDS = 8;

    private final FederationClient federation;
    private final boolean sync;
    private final Set<String> rowIds;
    private final Runnable progressListener;
    private final Map<String, List<BookingResult>> resultsByRowId = new ConcurrentHashMap<>();
    private final Queue<Long> costsMicros = new ConcurrentLinkedQueue<>();
    private final AtomicInteger releasedCount = new AtomicInteger();
    private final Queue<String> releaseErrors = new ConcurrentLinkedQueue<>();

    /** {@code progressListener} is called from any thread, once for each step. */
    BatchSender(FederationClient federation, boolean sync, Set<String> rowIds, Runnable progressListener) {
        this.federation = federation;
        this.sync = sync;
        this.rowIds = rowIds;
        this.progressListener = progressListener;
    }

    /** Returns the results of all steps. */
    List<BookingResult> applyPlan(BookingPlan plan) {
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
            results.addAll(addsRow ? addFeed(batch.steps().getFirst().target(), origin) : sendGroup(batch, origin));
        } catch (BrokerException failure) {
            if (batch.steps().isEmpty()) {
                releaseErrors.add(String.valueOf(failure.getMessage()));
                return failure instanceof RejectedException;
            }
            batch.steps()
                    .forEach(step -> results.addAll(
                            BookingResult.listFailures(step.target(), Outcome.of(failure), failure.getMessage())));
        }
        results.stream().collect(Collectors.groupingBy(BookingResult::row)).forEach((row, rowResults) -> {
            if (resultsByRowId.put(row.requestId(), rowResults) == null) {
                progressListener.run();
            }
        });
        if (results.stream().allMatch(result -> result.backup() || result.isSuccessful())) {
            batch.releases().stream()
                    .filter(feed -> !feed.origin().equals(batch.origin()))
                    .map(feed -> new Batch(feed.origin(), false, List.of(), List.of(feed)))
                    .forEach(release -> sendBatch(release, federation.getClient(release.origin())));
        }
        return results.stream().noneMatch(result -> result.outcome() == Outcome.UNKNOWN);
    }

    private List<BookingResult> addFeed(ScheduleRow row, BrokerClient origin) {
        String feedId = selectFeedId(row, origin);
        return sendRequest(row, false, feedId, origin).addBackup(() -> sendRequest(row, true, feedId, origin));
    }

    private BookingResult sendRequest(ScheduleRow row, boolean backup, String feedId, BrokerClient origin) {
        String requestId = backup ? feedId + ScheduleRow.BACKUP_SUFFIX : feedId;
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

    private List<BookingResult> sendGroup(Batch batch, BrokerClient origin) {
        Map<String, ScheduleRow> rowsById = new HashMap<>();
        Map<String, ReservationRequest> requests = new LinkedHashMap<>();
        Map<String, FeedRevision> revisions = new LinkedHashMap<>();
        for (Step step : batch.steps()) {
            ScheduleRow row = step.target();
            String feedId = step.feed() != null ? step.feed().feedId() : selectFeedId(row, origin);
            rowsById.put(feedId, row);
            if (step.feed() != null) {
                revisions.put(feedId, step.createRevision());
                continue;
            }
            requests.put(feedId, createRequest(row, false, feedId));
            if (row.backup()) {
                rowsById.put(feedId + ScheduleRow.BACKUP_SUFFIX, row);
                requests.put(feedId + ScheduleRow.BACKUP_SUFFIX, createRequest(row, true, feedId));
            }
        }
        List<String> revisedIds = List.copyOf(revisions.keySet());
        batch.releases().stream()
                .filter(feed -> feed.origin().equals(batch.origin()))
                .forEach(feed -> revisions.put(feed.feedId(), FeedRevision.RELEASE));
        Group group = origin.reserveGroup(
                ID_PREFIX + Lookups.computeHash(UUID.randomUUID().toString()), requests, revisions);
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
        for (String feedId : revisedIds) {
            ScheduleRow row = Objects.requireNonNull(rowsById.get(feedId));
            Feed feed = feedsById.get(feedId);
            if (feed != null) {
                results.addAll(BookingResult.listResults(row, feed));
            } else if (group.refusedFeedId() == null || feedId.equals(group.refusedFeedId())) {
                results.add(BookingResult.of(row, group.refusal()));
            } else {
                results.addAll(BookingResult.listFailures(row, Outcome.SKIPPED, group.refusedFeedId() + " is refused"));
            }
        }
        releasedCount.addAndGet(
                group.outcome() == Reservation.Outcome.CONFIRMED ? revisions.size() - revisedIds.size() : 0);
        return results;
    }

    private static ReservationRequest createRequest(ScheduleRow row, boolean backup, String feedId) {
        ReservationRequest.Builder request = row.createRequest();
        return (backup ? request.diverseFrom(feedId) : request.protectable(row.backup())).build();
    }

    /** A sync skips the IDs that hold nothing any more. A run after a crash selects the same, so a request in transit is not doubled. */
    private String selectFeedId(ScheduleRow row, BrokerClient origin) {
        return IntStream.iterate(0, retry -> retry + 1)
                .mapToObj(retry -> Lookups.createRetryId(row.requestId(), retry))
                .filter(id -> id.equals(row.requestId()) || !rowIds.contains(id))
                .filter(id -> !sync || !isFinished(origin, id))
                .findFirst()
                .orElseThrow();
    }

    private static boolean isFinished(BrokerClient origin, String requestId) {
        try {
            return origin.get(requestId)
                    .filter(earlier -> earlier.outcome() != Reservation.Outcome.PENDING
                            && !Lookups.fetchSuccessor(origin, requestId).isBooked())
                    .isPresent();
        } catch (WrittenOffException _) {
            return true;
        }
    }
}
