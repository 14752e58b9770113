package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.booking.GroupRequests;
import io.bwbroker.cli.booking.Lineage;
import io.bwbroker.cli.booking.PriceLimits;
import io.bwbroker.cli.booking.schedule.BookingPlan.Batch;
import io.bwbroker.cli.booking.schedule.BookingPlan.Step;
import io.bwbroker.cli.booking.schedule.BookingResult.Outcome;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.RejectedException;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import io.bwbroker.client.ReservationRequest;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies a plan: first the releases, then the changes, then the additions, so that each can use the freed capacity. */
final class PlanExecutor {
    /** Bounds the refused IDs that a long chain of dependent changes uses up. */
    private static final int MAX_CHANGE_ROUNDS = 8;

    private static final ReservationFilter RELEASED_FILTER =
            new ReservationFilter(null, "released", null, null, null, null);

    private final FederationClient federation;
    private final ExistingBookings existing;
    private final Map<String, BookingResult> resultsByFeedId = new ConcurrentHashMap<>();
    /** The IDs that this run has sent, as ORIGIN/REQUEST_ID, and the IDs of all rows. */
    private final Set<String> usedIds = ConcurrentHashMap.newKeySet();

    private final Set<String> rowIds;
    private final Set<String> requotedFeedIds = ConcurrentHashMap.newKeySet();
    private final Queue<Long> costsMicros = new ConcurrentLinkedQueue<>();
    private final Set<String> releasedIds = ConcurrentHashMap.newKeySet();
    private final Queue<String> releaseErrors = new ConcurrentLinkedQueue<>();
    private final Queue<Reservation> replacedReservations = new ConcurrentLinkedQueue<>();

    PlanExecutor(FederationClient federation, ExistingBookings existing, List<ScheduleRow> rows) {
        this.federation = federation;
        this.existing = existing;
        this.rowIds = rows.stream().map(ScheduleRow::requestId).collect(Collectors.toSet());
    }

    /** Returns the result of each step. */
    List<BookingResult> applyPlan(BookingPlan plan) {
        OriginWorkers.run(
                plan.removals(),
                Reservation::getOrigin,
                federation,
                (reservation, _) -> releaseReservation(reservation));
        Map<Boolean, List<Batch>> batchesByAddition = plan.batches().stream()
                .collect(Collectors.partitioningBy(
                        batch -> batch.steps().stream().allMatch(Step::isAddition)));
        // One change can free the capacity that another needs.
        List<Batch> changes = batchesByAddition.getOrDefault(false, List.of());
        for (int round = 0; round < MAX_CHANGE_ROUNDS && !changes.isEmpty(); round++) {
            sendBatches(changes);
            boolean progress =
                    changes.stream().anyMatch(batch -> streamResults(batch).anyMatch(BookingResult::isSuccessful));
            changes = changes.stream()
                    .filter(batch -> (progress && isRefused(batch, "capacity"))
                            || (isRefused(batch, "price") && requoteSteps(batch)))
                    .toList();
        }
        sendBatches(batchesByAddition.getOrDefault(true, List.of()));
        OriginWorkers.run(
                fetchReplacedCredits(),
                Reservation::getOrigin,
                federation,
                (reservation, _) -> fetchCredit(reservation));
        return plan.streamSteps()
                .map(step -> resultsByFeedId.getOrDefault(
                        step.feedId(),
                        BookingResult.of(
                                step.row(), step.feedId(), Outcome.NOT_SENT, "the origin did not answer earlier rows")))
                .toList();
    }

    /** Prints what the run has cost, and returns whether every release is complete. */
    boolean printCost(PrintWriter output) {
        output.println("Released: %s; cost of this run, after credits: %s"
                .formatted(
                        releasedIds.size(),
                        Formats.formatTotal(
                                costsMicros.stream(), federation.getDirectory().currency())));
        if (!releaseErrors.isEmpty()) {
            output.println(Formats.escapeControlCharacters(
                    "Some releases are not complete. Run the same command again. First cause: "
                            + releaseErrors.element()));
        }
        return releaseErrors.isEmpty();
    }

    private Stream<BookingResult> streamResults(Batch batch) {
        return batch.steps().stream()
                .map(step -> resultsByFeedId.get(step.feedId()))
                .filter(Objects::nonNull);
    }

    private boolean isRefused(Batch batch, String reason) {
        return streamResults(batch)
                .anyMatch(result ->
                        result.refusal() != null && result.refusal().reason().equals(reason));
    }

    /** Makes the next attempt of {@code batch} raise its inherited price limits, and returns false if the last one has. */
    private boolean requoteSteps(Batch batch) {
        return requotedFeedIds.addAll(batch.steps().stream().map(Step::feedId).toList());
    }

    private void sendBatches(List<Batch> batches) {
        int stepCount = batches.stream().mapToInt(batch -> batch.steps().size()).sum();
        OriginWorkers.run(
                batches,
                Batch::origin,
                Math.max(1, stepCount / Math.max(1, batches.size())),
                federation,
                (batch, _) -> {
                    Outcome outcome =
                            batch.steps().isEmpty() ? Outcome.CONFIRMED : sendSteps(batch.origin(), batch.steps());
                    for (Step step : batch.laterSteps()) {
                        if (outcome == Outcome.CONFIRMED) {
                            outcome = sendSteps(batch.origin(), List.of(step));
                        } else {
                            storeFailure(step, Outcome.SKIPPED, "the primary is " + outcome.getLabel());
                        }
                    }
                    return outcome != Outcome.UNKNOWN;
                });
    }

    private Outcome sendSteps(String origin, List<Step> steps) {
        try {
            List<Reservation> reservations =
                    GroupRequests.reserveAll(federation.getClient(origin), createRequests(origin, steps));
            for (int index = 0; index < steps.size(); index++) {
                storeResult(steps.get(index), reservations.get(index));
            }
            return reservations.getFirst().isConfirmed() ? Outcome.CONFIRMED : Outcome.REFUSED;
        } catch (BrokerException failure) {
            Outcome outcome = failure instanceof RejectedException ? Outcome.REJECTED : Outcome.UNKNOWN;
            steps.forEach(step -> storeFailure(step, outcome, failure.getMessage()));
            return outcome;
        }
    }

    /** Returns the requests by their IDs, in the order of {@code steps}. */
    private Map<String, ReservationRequest> createRequests(String origin, List<Step> steps) {
        Map<String, String> requestIdsByFeedId = new HashMap<>();
        Map<String, ReservationRequest> requestsById = new LinkedHashMap<>();
        for (Step step : steps) {
            String requestId = allocateRequestId(origin, step.feedId());
            requestIdsByFeedId.put(step.feedId(), requestId);
            ReservationRequest.Builder request = step.createRequest(Instant.now());
            if (step.replaced() == null && !requestId.equals(step.feedId())) {
                Map<String, String> labels = new HashMap<>(step.row().labels());
                labels.put(ExistingBookings.FEED_LABEL, step.feedId());
                request.labels(labels);
            }
            if (step.replaced() != null && requotedFeedIds.contains(step.feedId())) {
                PriceLimits.quoteAndRaiseLimit(federation.getClient(origin), request);
            }
            String primaryId = step.primaryId();
            if (primaryId != null) {
                request.diverseFrom(
                        requestIdsByFeedId.containsKey(primaryId)
                                ? requestIdsByFeedId.get(primaryId)
                                : getBookedId(origin, primaryId));
            }
            requestsById.put(requestId, request.build());
        }
        return requestsById;
    }

    /** Returns the first unused revision. A run after a crash chooses the same, so a request in transit is not doubled. */
    private String allocateRequestId(String origin, String feedId) {
        for (int revision = 0; ; revision++) {
            String requestId = Lineage.createRevisionId(feedId, revision);
            if (!existing.getReservations(origin).containsKey(requestId)
                    && (revision == 0 || !rowIds.contains(requestId))
                    && usedIds.add(origin + "/" + requestId)) {
                return requestId;
            }
        }
    }

    private String getBookedId(String origin, String feedId) {
        BookingResult result = resultsByFeedId.get(feedId);
        return Objects.requireNonNull(
                        result != null && result.isSuccessful() ? result.reservation() : existing.find(origin, feedId))
                .requestId();
    }

    private void storeResult(Step step, Reservation reservation) {
        resultsByFeedId.put(step.feedId(), BookingResult.of(step.row(), step.feedId(), reservation));
        if (reservation.isConfirmed()) {
            costsMicros.add(Objects.requireNonNullElse(reservation.totalMicros(), 0L));
            Optional.ofNullable(step.replaced()).ifPresent(replacedReservations::add);
            step.superseded().forEach(this::releaseReservation);
        }
    }

    private void storeFailure(Step step, Outcome outcome, @Nullable String error) {
        resultsByFeedId.put(step.feedId(), BookingResult.of(step.row(), step.feedId(), outcome, error));
    }

    /** Adds the credits of the replaced reservations whose release is complete, and returns the others. */
    private List<Reservation> fetchReplacedCredits() {
        if (replacedReservations.isEmpty()) {
            return List.of();
        }
        Map<BrokerClient, Set<String>> requestIdsByOrigin = replacedReservations.stream()
                .collect(Collectors.groupingBy(
                        reservation -> federation.getClient(reservation.getOrigin()),
                        Collectors.mapping(Reservation::requestId, Collectors.toSet())));
        Map<String, Map<String, Reservation>> fetchedByOrigin = federation
                .tryAllOrigins(origin -> ExistingBookings.fetchReservations(
                        origin, RELEASED_FILTER, requestIdsByOrigin.getOrDefault(origin, Set.of())))
                .values();
        List<Reservation> incomplete = new ArrayList<>();
        for (Reservation replaced : replacedReservations) {
            Reservation fetched =
                    fetchedByOrigin.getOrDefault(replaced.getOrigin(), Map.of()).get(replaced.requestId());
            if (fetched != null && "released".equals(fetched.state())) {
                addCredit(fetched);
            } else {
                incomplete.add(replaced);
            }
        }
        return incomplete;
    }

    private void addCredit(Reservation released) {
        costsMicros.add(-Objects.requireNonNullElse(released.creditMicros(), 0L));
    }

    private boolean releaseReservation(Reservation reservation) {
        boolean released = fetchCredit(reservation);
        if (released) {
            releasedIds.add(reservation.reservationId());
        }
        return released;
    }

    /** Releases {@code reservation}, or waits for the release that its replacement has begun. */
    private boolean fetchCredit(Reservation reservation) {
        try {
            addCredit(federation.getClient(reservation.getOrigin()).release(reservation.requestId()));
            return true;
        } catch (BrokerException failure) {
            releaseErrors.add(String.valueOf(failure.getMessage()));
            return false;
        }
    }
}
