package io.bwbroker.core.origin;

import com.google.common.collect.ImmutableMultimap;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.codec.AttemptKey;
import io.bwbroker.core.model.codec.AttemptSignal;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.signalling.OriginListener;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.signalling.SignalFilter;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DecisionFactory;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.RecoveryStates;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.SignalBatches;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.DecisionRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Owns the operations of the reservations that originate in this domain, and routes signals to them. */
public final class Coordinator implements OriginListener {
    private static final long FULL_LINK_MEMORY_MS = 5000;
    private static final long SEQUENCE_EPOCH_MS =
            Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();
    private static final long SEQUENCES_PER_MS = 1000;
    private static final long MAX_GROUP_ARRIVAL_LEAD_MS = 1000;

    private final DomainState state;
    private final LeaderLog log;
    private final Scheduler scheduler;
    private final BrokerEnvironment environment;
    private final Participant participant;
    private final Feeds feeds;
    private final RequestResolver resolver;
    private final Route localRoute;
    private final Scheduler.PeriodicCheck progressCheck;
    private final Resumer resumer;

    /** A recovery confirms the reservations of a feed one by one. */
    private final SignalBatches inheritedCommits;

    private final Supersessions supersessions = new Supersessions(this);
    private final PendingReleases pendingReleases = new PendingReleases(this);

    /** Oldest first. */
    private final Set<Negotiation> negotiations = new LinkedHashSet<>();

    private final Map<ByteString, Transaction.Member> membersByKey = new LinkedHashMap<>();
    private final Map<ByteString, Release> releasesByKey = new HashMap<>();
    private final List<Runnable> resumeListeners = new ArrayList<>();

    private final Map<AttemptKey, Operation> operationsByAttempt = new HashMap<>();

    private final RecentDelays recentDelays = new RecentDelays();
    private final FlowControl flowControl;
    /** When each link was last reported full. It only breaks ties between equal routes. */
    private final Map<String, Long> fullLinkTimesMs = new HashMap<>();

    private long attemptCount;
    private long lastCheckMs = Long.MIN_VALUE;
    private long lastGroupArrivalMs;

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
        this.flowControl = new FlowControl(state, scheduler, environment, options);
        this.progressCheck = scheduler.createPeriodicCheck(this::checkProgress);
        this.participant =
                new Participant(state, log, reader, scheduler, clockGuard, environment, options, this, filter);
        this.localRoute = new Route(List.of(state.getDomainId()), List.of());
        this.resumer = new Resumer(this, reader);
        this.inheritedCommits = new SignalBatches(reader);
        this.feeds = new Feeds(state, reader, clockGuard, environment);
        this.resolver = new RequestResolver(state, log, environment, feeds);
    }

    public Participant getParticipant() {
        return participant;
    }

    @Override
    public void onUpstreamSignal(AttemptSignal signal) {
        Operation operation = operationsByAttempt.get(signal.attempt());
        if (signal.type() == Signal.Type.SUPERSEDED) {
            supersessions.onAnswer(signal.attempt().toByteString());
        } else if (operation != null && signal.type() == Signal.Type.HELD) {
            operation.onHeld(signal.offers());
        } else if (operation instanceof Transaction.Member member && member.mayBeConfirmed()) {
            Signal answer = signal.toMessage();
            inheritedCommits.handleSignal(member.reservation.getCustomer(), answer, () -> member.onSignal(answer));
        } else if (operation != null) {
            if (operation instanceof Release && signal.type() == Signal.Type.RELEASED) {
                depositIfPresumed(LocalAttempt.parseStored(signal.attempt().toByteString(), state.getDomainId()));
            }
            operation.onSignal(signal.toMessage());
        }
    }

    /** No neighbour has a receipt of a release whose answer this domain has presumed. Every related reservation is deposited. */
    private void depositIfPresumed(LocalAttempt local) {
        AttemptRecord credited = Objects.requireNonNull(log.findAttemptRecord(local));
        if (credited.getReleasePresumed()) {
            Reservation releasing =
                    Objects.requireNonNull(feeds.findReservation(local.getCustomer(), local.getRequestId()));
            log.append(LogRecord.newBuilder()
                    .addRelatedReservations(releasing.toBuilder()
                            .setTiersPresumed(credited.getDisruptionsCount() == 0)
                            .build()));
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

    long getMonotonicMs() {
        return scheduler.getMonotonicMs();
    }

    /** Returns the transaction's member or the release that is in progress for a reservation. */
    @Nullable
    Operation findOperation(ByteString reservationKey) {
        Operation member = findMember(reservationKey);
        return member != null ? member : releasesByKey.get(reservationKey);
    }

    Transaction.@Nullable Member findMember(ByteString reservationKey) {
        return membersByKey.get(reservationKey);
    }

    /** Returns whether {@code refusal} only shows that the request has an earlier attempt, which a scan may return. */
    boolean reportsLostAttempt(Refusal refusal) {
        return refusal.getRule().equals(Limits.LOST_ATTEMPT_RULE)
                && refusal.getReason() == Refusal.Reason.UNREACHABLE
                && hasPendingScans();
    }

    boolean hasPendingScans() {
        return RecoveryStates.hasPendingScans(state.getHeaderView().getRecovery());
    }

    /** Ends the operation of the request with {@code reservationKey} if it only waits for its lost attempt. */
    void removeIfAwaitingLostAttempt(ByteString reservationKey) {
        if (!isInProgress(reservationKey)) {
            membersByKey.remove(reservationKey);
        }
    }

    /** Returns whether the reservation has an operation that does more than wait for a lost attempt. */
    boolean isInProgress(ByteString reservationKey) {
        Operation operation = findOperation(reservationKey);
        return operation != null
                && !(operation instanceof Transaction.Member member
                        && member.getTransaction().awaitsLostAttempt());
    }

    /** Returns what a read of {@code reservation} must wait for, because a client may already have seen its next phase. */
    @Nullable
    Operation findUncertainOperation(Reservation reservation) {
        resumer.resumeDecided(reservation);
        ByteString key = Reservations.createKey(reservation);
        Transaction.Member member = findMember(key);
        if (member != null && member.getTransaction().awaitsLostAttempt()) {
            scheduler.enqueue(member.getTransaction()::renegotiateIfLostAttemptHeld);
        }
        if (member != null && (member.mayBeConfirmed() || member.awaitsReleases())) {
            return member;
        }
        Release release = findUncertainRelease(reservation);
        return release == null && Reservations.wasConfirmed(reservation)
                ? findUncertainRelease(feeds.findReplaced(reservation))
                : release;
    }

    private @Nullable Release findUncertainRelease(@Nullable Reservation reservation) {
        if (reservation == null) {
            return null;
        }
        resumer.resumeDecided(reservation);
        Release release = releasesByKey.get(Reservations.createKey(reservation));
        return release != null && release.mayBeReleased() ? release : null;
    }

    /** Resumes the recovered reservations of {@code feed} that are still {@code COMMITTING} and its pending releases, and returns one to wait for, or null. */
    @Nullable
    Operation resumeRecoveredMembers(FeedState feed) {
        Operation pending = pendingReleases.resumeFeed(
                feed.feed().getCustomer(), feed.feed().getFeedId());
        for (Reservation member : feed.reservations()) {
            if (Reservations.isCommitting(member)) {
                pending = findUncertainOperation(member);
            }
        }
        return pending;
    }

    /** Returns a member of {@code customer} that an earlier leader may have confirmed, and whose commit may yet be prompt. */
    @Nullable
    Operation findRecentlyInherited(String customer) {
        long minStartMs = getMonotonicMs() - Limits.DEADLINE_MS;
        return membersByKey.values().stream()
                .filter(member -> member.mayBeConfirmed()
                        && member.getTransaction().getStartMs() > minStartMs
                        && member.reservation.getCustomer().equals(customer))
                .findFirst()
                .orElse(null);
    }

    Resumer getResumer() {
        return resumer;
    }

    PendingReleases getPendingReleases() {
        return pendingReleases;
    }

    Supersessions getSupersessions() {
        return supersessions;
    }

    /** {@code reservation} is decided. */
    LocalAttempt parseAttempt(Reservation reservation) {
        return LocalAttempt.parseStored(reservation.getAttempt(), state.getDomainId());
    }

    Feeds getFeeds() {
        return feeds;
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
        scheduler.getOutbox().recordRoundTrip(roundTripMs, nowMs);
        recentDelays.recordDelay(roundTripMs, nowMs);
    }

    /** Records {@code members}, which are undecided, and negotiates them. {@code group} is null for a single request. */
    Transaction startTransaction(@Nullable Group group, List<Reservation> members, RequestQueue.Permit permit) {
        Transaction transaction = new Transaction(this, group, members);
        transaction.appendRequests();
        transaction.negotiate(permit);
        return transaction;
    }

    /** Applies the revisions and starts the releases of {@code group}, which has no member to negotiate. It is stored if it has an ID. */
    void applyChanges(Group group) {
        appendConfirmation(group, List.of(), ImmutableMultimap.of());
    }

    /**
     * Confirms {@code members} and the revisions of {@code group} in one entry, and returns the releases that it has started. Their records
     * follow that entry, because a new leader derives them from it.
     */
    List<Release> appendConfirmation(
            Group group, List<Reservation> members, Multimap<ByteString, Disruption> outagesByAttempt) {
        List<Reservation> releasing = new ArrayList<>();
        log.appendAtomically(() -> {
            if (members.isEmpty() && !group.getGroupId().isEmpty()) {
                log.append(LogRecord.newBuilder().setGroup(group));
            }
            releasing.addAll(feeds.appendConfirmation(group, members, outagesByAttempt));
        });
        feeds.listReservations(group.getCustomer(), group.getReleasedRequestIdsList()).stream()
                .map(Reservations::getFeedId)
                .distinct()
                .forEach(feedId -> pendingReleases.resumeFeed(group.getCustomer(), feedId));
        return releasing.stream().map(this::startRelease).toList();
    }

    /** Returns an unused request ID for a reservation that the origin makes itself. */
    String createRequestId(String customer, String prefix) {
        String requestId = prefix + takeSequence();
        return feeds.findReservation(customer, requestId) == null ? requestId : createRequestId(customer, prefix);
    }

    /** Returns the release of {@code releasing}, a result of {@link Release#begin}, and starts it unless it is in progress. */
    Release startRelease(Reservation releasing) {
        return startRelease(releasing, /* inherited= */ false);
    }

    Release startRelease(Reservation releasing, boolean inherited) {
        ByteString key = Reservations.createKey(releasing);
        Release release = releasesByKey.get(key);
        if (release == null) {
            release = new Release(this, key, releasing, inherited);
            releasesByKey.put(key, release);
            release.start();
        }
        return release;
    }

    void startNegotiation(Negotiation negotiation) {
        negotiations.add(negotiation);
        progressCheck.ensureScheduled();
        negotiation.start();
    }

    /** {@code byOrigin} adds the origin's own decision record. */
    void appendRefusal(Reservation refused, boolean byOrigin) {
        if (!refused.getRequest().getReroute()) {
            flowControl.countRefusal(refused.getCustomer());
        }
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
        log.append(record);
    }

    void removeNegotiation(Negotiation negotiation) {
        negotiations.remove(negotiation);
    }

    void addMember(Transaction.Member member) {
        membersByKey.put(member.key, member);
    }

    void removeMember(Transaction.Member member) {
        membersByKey.remove(member.key);
    }

    void removeRelease(ByteString reservationKey) {
        releasesByKey.remove(reservationKey);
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
        operationsByAttempt.put(local.getAttemptKey(), operation);
    }

    void unregisterAttempt(LocalAttempt local) {
        operationsByAttempt.remove(local.getAttemptKey());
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

    /** Resumes what earlier leaders left open and what a recovery has added. Undecided requests wait unless {@code admitting}, and while {@code mayBeRecovered}. */
    public void resumeOpenReservations(boolean admitting, Predicate<Reservation> mayBeRecovered) {
        resumer.resumeAll(admitting, mayBeRecovered);
        resumeListeners.forEach(Runnable::run);
    }

    /** {@code listener} runs with each {@link #resumeOpenReservations}, to resume other work from the replicated state. */
    public void addResumeListener(Runnable listener) {
        resumeListeners.add(listener);
    }

    private boolean checkProgress() {
        long nowMs = scheduler.getMonotonicMs();
        // The many negotiations that finish in time are never visited.
        List<Negotiation> overdue = negotiations.stream()
                .takeWhile(negotiation -> nowMs - negotiation.getStartMs() >= Outbox.MIN_INTERVAL_MS)
                .toList();
        if (!overdue.isEmpty()) {
            // After a pause of this thread, the answers may be waiting in the sockets.
            long intervalMs = nowMs - Math.max(lastCheckMs, overdue.getFirst().getStartMs());
            recentDelays.recordDelay(intervalMs < Outbox.MIN_INTERVAL_MS ? 0 : intervalMs, nowMs);
        }
        lastCheckMs = nowMs;
        for (Negotiation negotiation : overdue) {
            // The refusal of one member ends its whole group.
            if (negotiations.contains(negotiation)) {
                negotiation.checkProgress(nowMs);
            }
        }
        return !negotiations.isEmpty();
    }
}
