package io.bwbroker.core.origin;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Replaces impaired reservations on other paths, the earliest start first. One that stays is released at its end, for its credit. */
final class Rerouter {
    private static final String REQUEST_ID_PREFIX = "reroute-";
    /** Most tasks of an access link start nothing, so the window does not limit them. */
    private static final int MAX_TASKS_PER_TURN = 64;

    /** No customer has this ID, so reroutes have their own share of a destination's window and leave the customers theirs. */
    private static final String SHARE_ID = "";

    private static final long BUSY_RETRY_MS = 100;
    private static final long MIN_RETRY_MS = 1000;
    private static final long MAX_RETRY_MS = 300_000;

    /** {@code retryMs} is the delay that follows a transient refusal. */
    private record Task(ByteString key, long startS, long retryMs) {}

    private final DomainState state;
    private final LeaderLog log;
    private final Scheduler scheduler;
    private final ClockGuard clockGuard;
    private final BrokerEnvironment environment;
    private final Coordinator coordinator;
    private final BooleanSupplier operating;
    private final RequestResolver resolver;
    private final Scheduler.PeriodicCheck startCheck;
    private final Queue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::startS));
    private final Set<ByteString> runningKeys = new HashSet<>();
    private final RerouteWindow window = new RerouteWindow();

    private boolean continuationScheduled;

    Rerouter(
            DomainState state,
            LeaderLog log,
            StoreReader reader,
            Scheduler scheduler,
            ClockGuard clockGuard,
            BrokerEnvironment environment,
            Coordinator coordinator,
            BooleanSupplier operating) {
        this.state = state;
        this.log = log;
        this.scheduler = scheduler;
        this.clockGuard = clockGuard;
        this.environment = environment;
        this.coordinator = coordinator;
        this.operating = operating;
        this.resolver = coordinator.getResolver();
        this.startCheck = scheduler.createPeriodicCheck(this::startTasks);
        reader.readHistory(
                history -> history.listRows(Table.IMPAIRED_RESERVATION, Reservation.parser()),
                reservations ->
                        reservations.forEach(reservation -> add(Relations.createKey(reservation), reservation)));
    }

    void add(ByteString key, Reservation reservation) {
        addLater(new Task(key, reservation.getStartS(), MIN_RETRY_MS), 0);
    }

    private void addLater(Task task, long delayMs) {
        scheduler.schedule(delayMs, () -> {
            tasks.add(task);
            startCheck.ensureScheduled();
        });
    }

    private boolean startTasks() {
        for (int count = 0; !continuationScheduled && canStartTask(); count++) {
            if (count < MAX_TASKS_PER_TURN) {
                runTask(tasks.remove());
            } else {
                continuationScheduled = true;
                scheduler.schedule(1, () -> {
                    continuationScheduled = false;
                    startTasks();
                });
            }
        }
        return !tasks.isEmpty();
    }

    private boolean canStartTask() {
        return !tasks.isEmpty()
                && runningKeys.size() < window.getSize()
                && operating.getAsBoolean()
                && environment.getMajorityTimeMs().isPresent();
    }

    /** Counts {@code operation} against the window, and runs {@code onEnd} after it. */
    private void trackOperation(ByteString key, Operation operation, Runnable onEnd) {
        runningKeys.add(key);
        operation.addContinuation(() -> scheduler.enqueue(() -> {
            runningKeys.remove(key);
            onEnd.run();
            startTasks();
            if (runningKeys.isEmpty() && tasks.isEmpty()) {
                window.resetSize();
            }
        }));
        // One that waits for an unreachable domain must not keep the others waiting.
        scheduler.schedule(MIN_RETRY_MS, () -> runningKeys.remove(key));
    }

    private void runTask(Task task) {
        Reservation reservation = log.findReservation(task.key);
        if (reservation == null
                || reservation.getPhase() != Reservation.Phase.CONFIRMED
                || !Disruptions.affectInterval(
                        reservation.getDisruptionsList(), reservation.getStartS(), reservation.getEndS())) {
            return;
        }
        // Clocks that have jumped ahead must not end a feed.
        long nowS = clockGuard.getPastEndS();
        List<String> failedLinks = Disruptions.listFailedLinks(reservation, nowS);
        if (isChanging(reservation)) {
            addLater(task, BUSY_RETRY_MS);
        } else if (nowS >= reservation.getEndS()) {
            trackOperation(
                    task.key,
                    coordinator.startRelease(
                            Release.begin(log, reservation, nowS).build()),
                    () -> {});
        } else if (failedLinks.isEmpty() || !reservation.getPathList().containsAll(failedLinks)) {
            // No path avoids an access link.
            awaitEnd(task, reservation);
        } else {
            startReplacement(task, reservation);
        }
    }

    /** A primary and its backups are rerouted one at a time, so that each avoids the path that the other ends up on. */
    private boolean isChanging(Reservation reservation) {
        Relations relations = coordinator.getRelations();
        Reservation primary = log.findReservation(StoreKeys.createReservationKey(
                reservation.getCustomer(), Requests.getEffective(reservation).getDiverseFrom()));
        return Stream.concat(
                        Stream.of(
                                reservation,
                                relations.findRoot(reservation),
                                primary == null ? reservation : relations.findSuccessor(primary)),
                        relations.listBackups(reservation).stream())
                .map(Relations::createKey)
                .anyMatch(key -> state.findUndecidedChange(key) != null || isCommitting(key));
    }

    private boolean isCommitting(ByteString key) {
        Reservation open = state.findOpenReservation(key);
        return open != null && open.getPhase() == Reservation.Phase.COMMITTING;
    }

    private void startReplacement(Task task, Reservation old) {
        Reservation reservation;
        RouteSearch search;
        try {
            reservation = resolver.resolve(old.getCustomer(), createRequestId(old.getCustomer()), createRequest(old));
            search = resolver.createRouteSearch(reservation);
        } catch (InvalidInputException e) {
            environment.logEvent(
                    "reroute_failed",
                    Identifiers.createReservationId(state.getDomainId(), old.getCustomer(), old.getRequestId()),
                    String.valueOf(e.getMessage()));
            scheduleRetry(task, old);
            return;
        }
        RequestQueue.Permit permit = coordinator
                .getFlowControl()
                .admitRecordedSetups(
                        reservation.toBuilder().setCustomer(SHARE_ID).build(), 1);
        Transaction transaction = coordinator.startTransaction(null, List.of(reservation), permit);
        Transaction.Member member = transaction.getMembers().getFirst();
        trackOperation(member.key, member, () -> {
            // A reroute takes three round trips.
            window.recordRoundTrip(
                    (scheduler.getMonotonicMs() - transaction.getStartMs()) / 3,
                    150,
                    runningKeys.size(),
                    permit.getActiveCount() - runningKeys.size());
            finishReplacement(task, old, member.key);
        });
    }

    private void finishReplacement(Task task, Reservation old, ByteString key) {
        Reservation replacement = Objects.requireNonNull(log.findReservation(key));
        Refusal.Reason reason = replacement.getRefusal().getReason();
        if (reason == Refusal.Reason.TIMEOUT || reason == Refusal.Reason.UNREACHABLE) {
            scheduleRetry(task, old);
        } else if (replacement.hasRefusal()) {
            awaitEnd(task, old);
        }
    }

    private void scheduleRetry(Task task, Reservation reservation) {
        addLater(
                new Task(task.key, task.startS, Math.min(2 * task.retryMs, MAX_RETRY_MS)),
                Math.min(task.retryMs, getRemainingMs(reservation)));
    }

    private void awaitEnd(Task task, Reservation reservation) {
        addLater(task, getRemainingMs(reservation));
    }

    private long getRemainingMs(Reservation reservation) {
        return Math.max(BUSY_RETRY_MS, (reservation.getEndS() - clockGuard.getPastEndS()) * 1000);
    }

    /** The new total and what stays charged of {@code old} together stay within its price limit, or else its total. */
    private ReservationRequest createRequest(Reservation old) {
        ReservationRequest oldRequest = Requests.getEffective(old);
        long creditMicros = Release.begin(log, old, environment.getDomainTimeMs() / 1000).getHopsList().stream()
                .mapToLong(Hop::getCreditMicros)
                .sum();
        long limitMicros = oldRequest.hasMaxPriceMicros() ? oldRequest.getMaxPriceMicros() : old.getTotalMicros();
        return ReservationRequest.newBuilder()
                .setReplaces(old.getRequestId())
                .setReroute(true)
                .setMaxPriceMicros(limitMicros - old.getTotalMicros() + creditMicros)
                .setImplicitPriceLimit(!oldRequest.hasMaxPriceMicros() || oldRequest.getImplicitPriceLimit())
                .build();
    }

    private String createRequestId(String customer) {
        String requestId = REQUEST_ID_PREFIX + coordinator.takeSequence();
        return log.findReservation(StoreKeys.createReservationKey(customer, requestId)) == null
                ? requestId
                : createRequestId(customer);
    }
}
