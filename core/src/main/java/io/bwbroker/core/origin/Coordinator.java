package io.bwbroker.core.origin;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.signalling.OriginListener;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.signalling.SignalFilter;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DecisionFactory;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.PendingEntry;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.DecisionRecord;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Owns the operations of the reservations that originate in this domain, and routes signals to them. */
public final class Coordinator implements OriginListener {
    private static final long FULL_LINK_MEMORY_MS = 5000;
    private static final long SEQUENCE_EPOCH_MS =
            Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();
    private static final long SEQUENCES_PER_MS = 1000;
    private static final long MAX_GROUP_ARRIVAL_LEAD_MS = 1000;
    /** Bounds the delay of an answer while a domain on the path is down. */
    private static final long UNCERTAIN_RELEASE_TIMEOUT_MS = 1000;

    private final DomainState state;
    private final LeaderLog log;
    private final Scheduler scheduler;
    private final BrokerEnvironment environment;
    private final BrokerOptions options;
    private final Participant participant;
    private final Relations relations;
    private final RequestResolver resolver;
    private final Route localRoute;
    private final Scheduler.PeriodicCheck progressCheck;
    /** Oldest first. */
    private final Map<ByteString, Operation> operationsByReservation = new LinkedHashMap<>();

    private final Map<ByteString, Operation> operationsByAttempt = new HashMap<>();
    private final ResendInterval resendInterval = new ResendInterval();
    private final RecentDelays recentDelays = new RecentDelays();
    private final FlowControl flowControl;
    /** When each link was last reported full. It only breaks ties between equal routes. */
    private final Map<String, Long> fullLinkTimesMs = new HashMap<>();

    private long attemptCount;
    private long lastCheckMs = Long.MIN_VALUE;
    private long lastGroupArrivalMs;
    private long uncertainReleasesUntilMs = Long.MIN_VALUE;

    public Coordinator(
            DomainState state,
            LeaderLog log,
            StoreReader reader,
            Scheduler scheduler,
            ClockGuard clockGuard,
            BrokerEnvironment environment,
            BrokerOptions options,
            SignalFilter filter) {
        // A rollback makes a domain repeat its terms, but not its time.
        this.attemptCount = Math.max(0, environment.getDomainTimeMs() - SEQUENCE_EPOCH_MS) * SEQUENCES_PER_MS;
        this.state = state;
        this.log = log;
        this.scheduler = scheduler;
        this.environment = environment;
        this.options = options;
        this.flowControl = new FlowControl(state, scheduler, environment, options);
        this.progressCheck = scheduler.createPeriodicCheck(this::checkProgress);
        this.participant =
                new Participant(state, log, reader, scheduler, clockGuard, environment, options, this, filter);
        this.localRoute = new Route(List.of(state.getDomainId()), List.of());
        this.relations = new Relations(state, log);
        this.resolver = new RequestResolver(state, log, environment);
        scheduler.enqueue(new RelationMigration(state, log, reader, scheduler)::start);
    }

    public Participant getParticipant() {
        return participant;
    }

    @Override
    public void onUpstreamSignal(Signal signal) {
        Operation operation = operationsByAttempt.get(signal.getAttempt());
        if (operation != null) {
            operation.onSignal(signal);
        }
    }

    RequestResolver getResolver() {
        return resolver;
    }

    DomainState getState() {
        return state;
    }

    LeaderLog getLog() {
        return log;
    }

    Scheduler getScheduler() {
        return scheduler;
    }

    BrokerEnvironment getEnvironment() {
        return environment;
    }

    BrokerOptions getOptions() {
        return options;
    }

    long getMonotonicMs() {
        return scheduler.getMonotonicMs();
    }

    @Nullable
    Operation findOperation(ByteString reservationKey) {
        return operationsByReservation.get(reservationKey);
    }

    /** Returns the completion of a reservation of {@code customer} that an earlier leader may have confirmed. */
    @Nullable
    Operation findUncertainCompletion(String customer) {
        return operationsByReservation.values().stream()
                .filter(operation -> operation instanceof Completion completion
                        && completion.mayBeConfirmed()
                        && completion.getCustomer().equals(customer))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether the reservation is being released or replaced, and a state that a rollback has lost may have shown it as released. */
    boolean mayBeReleased(ByteString reservationKey) {
        if (scheduler.getMonotonicMs() >= uncertainReleasesUntilMs) {
            return false;
        }
        Reservation open = state.findOpenReservation(reservationKey);
        return (open != null && open.getPhase() == Reservation.Phase.RELEASING)
                || state.findUndecidedChange(reservationKey) != null;
    }

    Relations getRelations() {
        return relations;
    }

    /** Returns the route that does not leave this domain. */
    Route getLocalRoute() {
        return localRoute;
    }

    FlowControl getFlowControl() {
        return flowControl;
    }

    RecentDelays getRecentDelays() {
        return recentDelays;
    }

    void recordRoundTrip(long roundTripMs) {
        long nowMs = scheduler.getMonotonicMs();
        resendInterval.recordRoundTrip(roundTripMs, nowMs);
        recentDelays.recordDelay(roundTripMs, nowMs);
    }

    long getResendIntervalMs(long startMs, long nowMs) {
        return resendInterval.getIntervalMs(nowMs - startMs, nowMs);
    }

    void startNegotiation(Negotiation negotiation) {
        addOperation(negotiation);
        negotiation.start();
    }

    /** Appends the decision for {@code setup} and hands its calls to the commit phase. */
    void decideAttempt(Operation setup, LocalAttempt local, List<Offer> offers, Reservation.Builder accepted) {
        Reservation committing = accepted.setPhase(Reservation.Phase.COMMITTING)
                .setAttempt(local.key())
                .build();
        removeOperation(setup);
        Completion completion = new Completion(this, setup.reservationKey, committing, local, false);
        setup.moveListenersTo(completion);
        addOperation(completion);
        participant.decideAttempt(local, offers, relations.createRecord(committing));
    }

    /** {@code reservation} is {@code COMMITTING} or {@code RELEASING}. */
    Completion startCompletion(ByteString reservationKey, Reservation reservation, boolean inherited) {
        Completion completion = new Completion(
                this,
                reservationKey,
                reservation,
                LocalAttempt.parseStored(reservation.getAttempt(), state.getDomainId()),
                inherited);
        addOperation(completion);
        completion.send();
        return completion;
    }

    /** Negotiates an inherited request that has no attempt, with a new deadline, for the calls of {@code predecessor}. */
    void restartSetup(ByteString key, Reservation reservation, @Nullable Operation predecessor) {
        RouteSearch search;
        try {
            search = resolver.createRouteSearch(reservation);
        } catch (InvalidInputException e) {
            // The directory has changed since the request was accepted.
            Reservation refused = createRefused(
                    reservation,
                    Refusal.newBuilder().setReason(Refusal.Reason.NO_ROUTE).setDetail(String.valueOf(e.getMessage())));
            PendingEntry entry = appendRefusal(refused, true);
            if (predecessor != null) {
                entry.runWhenDurable(() -> predecessor.notifyListeners(refused));
            }
            return;
        }
        // The other domains compare the arrival time with their clocks, and a recovery has no deadline.
        long timeMs = environment.getDomainTimeMs();
        boolean recent = Math.abs(timeMs - reservation.getArrivalMs()) <= ClockGuard.MAX_SIGNAL_DELAY_S * 1000;
        Reservation restarted = recent
                ? reservation
                : reservation.toBuilder().setArrivalMs(timeMs).build();
        if (!recent) {
            log.append(LogRecord.newBuilder().setReservation(restarted));
        }
        Setup setup = new Setup(this, key, restarted, search, flowControl.admitRecordedSetups(restarted, 1));
        if (predecessor != null) {
            predecessor.moveListenersTo(setup);
        }
        startNegotiation(setup);
    }

    /** Returns {@code reservation} as refused by the origin itself. */
    Reservation createRefused(Reservation reservation, Refusal.Builder refusal) {
        return reservation.toBuilder()
                .setPhase(Reservation.Phase.REFUSED)
                .addHops(Hop.newBuilder().setDomain(state.getDomainId()))
                .setRefusal(refusal.setDomain(state.getDomainId()))
                .build();
    }

    /** {@code byOrigin} adds the origin's own decision record. */
    PendingEntry appendRefusal(Reservation refused, boolean byOrigin) {
        flowControl.countRefusal(refused.getCustomer());
        LogRecord.Builder record = LogRecord.newBuilder().setReservation(refused);
        if (byOrigin) {
            String reservationId =
                    Identifiers.createReservationId(state.getDomainId(), refused.getCustomer(), refused.getRequestId());
            String attemptId = LocalAttempt.formatAttemptId(state.getDomainId(), log.getTerm(), takeSequence());
            record.setDecision(DecisionRecord.newBuilder()
                    .setDecision(new DecisionFactory(state, environment)
                            .createDecision(reservationId, attemptId, refused.getRefusal())));
            environment.logEvent("refused", reservationId, refused.getRefusal().getDetail());
        }
        return log.append(record);
    }

    void removeOperation(Operation operation) {
        operationsByReservation.remove(operation.reservationKey);
    }

    /** Returns the key of an operation that is no reservation's. No reservation key starts with a digit. */
    ByteString createTemporaryKey() {
        return ByteString.copyFromUtf8(Long.toString(takeSequence()));
    }

    /** Returns a time that no other group has, because two racing groups must differ in age. */
    long takeGroupArrivalMs() {
        long timeMs = environment.getDomainTimeMs();
        lastGroupArrivalMs = Math.abs(timeMs - lastGroupArrivalMs) < MAX_GROUP_ARRIVAL_LEAD_MS
                ? Math.max(timeMs, lastGroupArrivalMs + 1)
                : timeMs;
        return lastGroupArrivalMs;
    }

    long takeSequence() {
        return ++attemptCount;
    }

    void registerAttempt(LocalAttempt local, Operation operation) {
        operationsByAttempt.put(local.key(), operation);
    }

    void unregisterAttempt(LocalAttempt local) {
        operationsByAttempt.remove(local.key());
    }

    void noteRefusal(Refusal refusal) {
        if (refusal.getReason() == Refusal.Reason.CAPACITY) {
            fullLinkTimesMs.put(refusal.getLink(), scheduler.getMonotonicMs());
        }
    }

    boolean avoidsFullLinks(Route route) {
        if (fullLinkTimesMs.isEmpty()) {
            return true;
        }
        for (String linkId : route.links()) {
            Long timeMs = fullLinkTimesMs.get(linkId);
            if (timeMs != null && scheduler.getMonotonicMs() - timeMs < FULL_LINK_MEMORY_MS) {
                return false;
            }
        }
        return true;
    }

    void addOperation(Operation operation) {
        operation.addedMs = scheduler.getMonotonicMs();
        operationsByReservation.put(operation.reservationKey, operation);
        progressCheck.ensureScheduled();
    }

    /** Resumes what earlier leaders left open and what a recovery has added. Undecided requests wait unless {@code admitting}. */
    public void resumeOpenReservations(boolean admitting) {
        Map<ByteString, LocalAttempt> attemptsByReservation = new HashMap<>();
        for (LocalAttempt local : participant.listOwnAttempts()) {
            attemptsByReservation.put(
                    StoreKeys.createReservationKey(
                            local.attempt().getCustomer(), local.attempt().getRequestId()),
                    local);
        }
        for (Reservation reservation : List.copyOf(state.getOpenReservations())) {
            ByteString key = StoreKeys.createReservationKey(reservation.getCustomer(), reservation.getRequestId());
            if (findOperation(key) != null
                    || state.findOpenReservation(key) == null
                    || (!admitting && reservation.getPhase() == Reservation.Phase.UNDECIDED)) {
                continue;
            }
            if (reservation.getPhase() == Reservation.Phase.RELEASING
                    || reservation.getRequest().hasReplaces()) {
                uncertainReleasesUntilMs = scheduler.getMonotonicMs() + UNCERTAIN_RELEASE_TIMEOUT_MS;
            }
            LocalAttempt inherited = attemptsByReservation.get(key);
            if (reservation.getPhase() != Reservation.Phase.UNDECIDED) {
                if (!awaitsReplacement(reservation)) {
                    finishIfCredited(startCompletion(key, reservation, true), reservation);
                }
            } else if (!reservation.getGroupId().isEmpty()) {
                restartGroup(reservation, attemptsByReservation);
            } else if (inherited == null) {
                restartSetup(key, reservation, null);
            } else {
                Recovery recovery = new Recovery(this, key, reservation, inherited);
                addOperation(recovery);
                recovery.send();
            }
        }
    }

    /** The credit follows {@code RELEASED}, so a state that has lost only the record after it need not show a release as open. */
    private void finishIfCredited(Completion completion, Reservation reservation) {
        if (reservation.getPhase() == Reservation.Phase.RELEASING
                && !Objects.requireNonNull(log.findSegment(reservation.getAttempt()))
                        .getCreditPending()) {
            completion.onSignal(
                    Signal.newBuilder().setType(Signal.Type.RELEASED).build());
        }
    }

    /** The completion of the replacement starts the release. */
    private boolean awaitsReplacement(Reservation reservation) {
        Reservation replacement = state.findOpenReservation(
                StoreKeys.createReservationKey(reservation.getCustomer(), reservation.getReplacedBy()));
        return replacement != null && replacement.getPhase() == Reservation.Phase.COMMITTING;
    }

    /** No leader sends {@code COMMIT} for a group before its decision is committed, so the inherited attempts can be aborted. */
    private void restartGroup(Reservation member, Map<ByteString, LocalAttempt> attemptsByReservation) {
        Group group = Objects.requireNonNull(
                log.findGroup(StoreKeys.createGroupKey(member.getCustomer(), member.getGroupId())));
        List<Reservation> members = new ArrayList<>();
        for (String requestId : group.getRequestIdsList()) {
            ByteString key = StoreKeys.createReservationKey(member.getCustomer(), requestId);
            LocalAttempt inherited = attemptsByReservation.get(key);
            if (inherited != null) {
                participant.sendFromOrigin(inherited, Signal.Type.ABORT);
            }
            // A restore may have recovered some members and not others.
            Reservation open = state.findOpenReservation(key);
            if (open != null && open.getPhase() == Reservation.Phase.UNDECIDED) {
                members.add(open);
            }
        }
        new GroupSetup(this, members, flowControl.admitRecordedSetups(member, members.size())).start();
    }

    private boolean checkProgress() {
        long nowMs = scheduler.getMonotonicMs();
        // No timeout is shorter than the resend interval, so the many operations that finish in time are never visited.
        List<Operation> overdue = operationsByReservation.values().stream()
                .takeWhile(operation -> nowMs - operation.addedMs >= ResendInterval.MIN_MS)
                .toList();
        if (!overdue.isEmpty()) {
            // After a pause of this thread, the answers may be waiting in the sockets.
            long intervalMs = nowMs - Math.max(lastCheckMs, overdue.getFirst().addedMs);
            recentDelays.recordDelay(intervalMs < ResendInterval.MIN_MS ? 0 : intervalMs, nowMs);
        }
        lastCheckMs = nowMs;
        for (Operation operation : overdue) {
            // The refusal of one member ends its whole group.
            if (findOperation(operation.reservationKey) == operation) {
                operation.checkProgress(nowMs);
            }
        }
        return !operationsByReservation.isEmpty();
    }
}
