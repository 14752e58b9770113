package io.bwbroker.core.recovery;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.codec.AttemptSignal;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.Coordinator;
import io.bwbroker.core.origin.ReservationRebuilder;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.signalling.SignalFilter;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.RecentSegments;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.BorderRecord;
import io.bwbroker.proto.CommitReceipt;
import io.bwbroker.proto.Evidence;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogCounters;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.RecoveryChange;
import io.bwbroker.proto.RecoveryState;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Segment;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.StateHeader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a leader from acting on a state that has lost durable records. It exchanges evidence with the neighbours,
 * suspends the domain when one returns its own signature on a log position or an attempt that it does not know, and decides which calls and
 * signals may pass meanwhile. See docs/recovery.md.
 */
public final class RollbackGuard implements SignalFilter {

    /** How long after a neighbour's first inquiry an origin without evidence of a loss traces, before it presumes aborts. */
    private static final long PRECAUTIONARY_TRACE_PERIOD_MS = 3000;

    /** Fits a frame, whatever another neighbour has put into the attempts. */
    private static final int MAX_EVIDENCE_BYTES = 192 << 10;

    private final DomainState state;
    private final LeaderLog log;
    private final Scheduler scheduler;
    private final BrokerEnvironment environment;
    private final Coordinator coordinator;
    private final Participant participant;
    private final Runnable rollbackListener;
    private final BorderChannel channel;
    private final BorderRecords records;
    private final RecoveredReplacements replacements;
    private final RecoveredGroups groups;
    private final RecordAdopter adopter;
    private final NeighbourSessions sessions;
    private final StartupGate gate;
    private final PositionExchange positions;
    private final RecoveryGossip gossip;
    private final DomainRecovery recovery;
    private final ScanResponder scanResponder;
    private final CommitTracer tracer;
    private final Map<String, Long> firstInquiryTimesMs = new HashMap<>();

    private List<Object> announcedProgress;
    /** From then on every open reservation has its operation, which customers' calls rely on. */
    private boolean operationsStarted;
    /** Whether a neighbour that lacks nothing has sent evidence that shows no loss. */
    private boolean vouched;

    /**
     * @param sessions shared by all guards of one leadership
     * @param recoveredOriginListener receives each origin that may have lost notices of outages
     * @param rollbackListener must replace all handlers of this leadership, this one included
     */
    public RollbackGuard(
            DomainState state,
            LeaderLog log,
            StoreReader reader,
            Scheduler scheduler,
            ClockGuard clockGuard,
            BrokerEnvironment environment,
            BrokerOptions options,
            NeighbourSessions sessions,
            Consumer<String> recoveredOriginListener,
            Runnable rollbackListener) {
        this.state = state;
        this.log = log;
        this.scheduler = scheduler;
        this.environment = environment;
        this.sessions = sessions;
        this.rollbackListener = rollbackListener;
        dropOwnHoldsIfSuspended();
        coordinator = new Coordinator(state, log, reader, scheduler, clockGuard, environment, options, this);
        participant = coordinator.getParticipant();
        channel = new BorderChannel(environment);
        records = new BorderRecords(state.getDomainId(), state.getHeader());
        replacements = new RecoveredReplacements(state, log);
        ReservationRebuilder reservations = new ReservationRebuilder(coordinator);
        groups = new RecoveredGroups(log, environment, records, reservations);
        adopter =
                new RecordAdopter(state, log, clockGuard, environment, participant, reservations, replacements, groups);
        gate = new StartupGate(log, scheduler);
        positions = new PositionExchange(state, log, scheduler, channel, sessions);
        gossip = new RecoveryGossip(state, scheduler, channel, recoveredOriginListener);
        recovery = new DomainRecovery(state, reader, channel, records, adopter, this::onRecoveryProgress);
        scanResponder =
                new ScanResponder(state, reader, channel, records, () -> gate.isClosed() ? 0 : recovery.getDepth());
        tracer = new CommitTracer(state, log, reader, channel, records, participant, this::onUncommittedAttempt);
        announcedProgress = describeProgress();
    }

    /** Returns the record that makes the state of a backup recover before it admits anything. */
    public static LogRecord.Builder createRestoreRecord(boolean awaitsOperator) {
        return LogRecord.newBuilder()
                .setRecoveryChange(RecoveryChange.newBuilder()
                        .setState(RecoveryState.newBuilder().setSuspended(true).setAwaitsOperator(awaitsOperator)));
    }

    public Coordinator getCoordinator() {
        return coordinator;
    }

    /** @param verified whether this node has run ever since a leader had a verified state, so that no rollback can lie between */
    public void start(boolean verified) {
        positions.startEpoch(environment.getDomainTimeMs());
        recovery.assignIncarnation();
        gate.setClosed(!verified
                && !recovery.isRecovering()
                && !recovery.getNeighbours().isEmpty());
        resumeReservations();
    }

    /** Returns whether the state is complete, so that the domain may act on its own initiative. */
    public boolean isOperating() {
        return operationsStarted && !recovery.isSuspended();
    }

    /** Returns whether no neighbour can return a reservation that this domain lacks. */
    public boolean isComplete() {
        return isOperating() && !recovery.isActive();
    }

    public StartupGate getGate() {
        return gate;
    }

    public void onEntryDurable() {
        positions.announceIfDue();
    }

    /** @throws InvalidInputException while a customer's token may be one that the lost configuration had revoked */
    public void checkConfigCurrent() {
        if (recovery.hasLostConfig()) {
            throw createSuspensionError();
        }
    }

    /** @throws InvalidInputException while the domain may lack the reservation that a customer asks about */
    public void checkRecovered() {
        if (recovery.isRecovering() || recovery.hasLostConfig()) {
            throw createSuspensionError();
        }
    }

    /** @throws InvalidInputException while the domain is suspended */
    public void checkAdmitting() {
        if (recovery.isSuspended()) {
            throw createSuspensionError();
        }
    }

    /** As {@link #isOperating}, but also true if only conflicts remain. A termination may be what resolves one. */
    public boolean hasCollected() {
        return operationsStarted && !recovery.isCollecting();
    }

    /** As {@link #checkAdmitting}, but passes once the neighbours have sent everything. */
    public void checkCollected() {
        if (recovery.isSuspended() && !hasCollected()) {
            throw createSuspensionError();
        }
    }

    /** As {@link #checkRecovered}, but a call about a decided request passes once the neighbours have sent everything. */
    public void checkReservation(String customer, String requestId) {
        if (recovery.isActive()) {
            checkDecided(customer, requestId, recovery.isRecovering());
        }
    }

    /** As {@link #checkAdmitting}, with the same exception as {@link #checkReservation}. */
    public void checkRequest(String customer, String requestId) {
        if (recovery.isActive()) {
            checkDecided(customer, requestId, recovery.isSuspended());
        }
    }

    private void checkDecided(String customer, String requestId, boolean suspended) {
        checkConfigCurrent();
        checkCollected();
        Reservation reservation = log.findReservation(StoreKeys.createReservationKey(customer, requestId));
        if (reservation != null && reservation.getPhase() != Reservation.Phase.UNDECIDED) {
            return;
        }
        if (suspended) {
            throw createSuspensionError();
        }
        if (reservation == null ? recovery.isDeferred(customer, requestId) : mayBeRecovered(reservation)) {
            throw new InvalidInputException(
                    Reply.Kind.UNAVAILABLE,
                    "",
                    state.getDomainId() + " has lost the outcome of " + requestId + ", and has not recovered it yet");
        }
    }

    /** Returns whether a neighbour may yet return a commit of {@code undecided}, or of a member of its group. */
    private boolean mayBeRecovered(Reservation undecided) {
        return recovery.isActive()
                && undecided.getArrivalMs() <= state.getHeaderView().getIncarnation()
                && !recovery.listPendingNeighbours().isEmpty();
    }

    public RecoveryReport createReport() {
        return recovery.createReport();
    }

    /** @throws InvalidInputException if a neighbour is not recovered, unless {@code force} is set */
    public void resumeAdmission(String actor, boolean force) {
        recovery.resumeAdmission(actor, force);
        if (gate.isClosed()) {
            // The state may have been rolled back.
            log.append(LogRecord.newBuilder().setSeqFloorMs(environment.getDomainTimeMs()));
            environment.logEvent(
                    "admission_resumed", "", "by " + actor + ", although no neighbour has vouched for the state");
            openGate();
        }
    }

    /** Must precede every signal of a session, so that the neighbour has the evidence before it votes. */
    public void onNeighbourConnected(String neighbourId) {
        sessions.setConnected(neighbourId, true);
        sendEvidence(neighbourId);
        gossip.onNeighbourConnected(neighbourId);
    }

    public void onNeighbourDisconnected(String neighbourId) {
        sessions.setConnected(neighbourId, false);
        openGateIfVouched();
    }

    private void sendEvidence(String neighbourId) {
        Evidence.Builder evidence = Evidence.newBuilder()
                .setIncomplete(recovery.isCollecting())
                .setSignedPosition(positions.getStoredPosition(neighbourId));
        int freeBytes = MAX_EVIDENCE_BYTES;
        for (Segment segment : state.getRecentSegments().listSegments(neighbourId)) {
            BorderRecord record = records.createRecord(segment, neighbourId);
            if (record.getSerializedSize() <= freeBytes) {
                freeBytes -= record.getSerializedSize();
                evidence.addRecords(record);
            }
        }
        channel.sendMessage(neighbourId, BorderMessage.newBuilder().setEvidence(evidence));
    }

    public void onBorderMessage(String neighbourId, Signal signal) {
        BorderMessage message = BorderChannel.decodeMessage(signal);
        switch (message.getKindCase()) {
            case EVIDENCE -> onEvidence(neighbourId, message.getEvidence());
            case SCAN_REQUEST -> scanResponder.onRequest(neighbourId, message.getScanRequest());
            case SCAN_PAGE -> recovery.onPage(neighbourId, message.getScanPage());
            case SIGNED_POSITION -> positions.storePosition(neighbourId, message.getSignedPosition());
            case RECOVERED_ORIGINS ->
                message.getRecoveredOrigins().getRecoveryIdsMap().forEach(gossip::addRecovery);
            case TRACE -> tracer.onTrace(neighbourId, message.getTrace());
            case TRACE_UNCOMMITTED -> tracer.onUncommitted(neighbourId, message.getTraceUncommitted());
            case TRACE_COMMITTED -> onCommittedAttempt(neighbourId, message.getTraceCommitted());
            case CREDIT_REPORT ->
                coordinator.getParticipant().getCreditExchange().onReport(neighbourId, message.getCreditReport());
            case KIND_NOT_SET -> {}
        }
    }

    @Override
    public boolean interceptSignal(LocalAttempt local, AttemptSignal signal, boolean active) {
        return switch (signal.type()) {
            case HOLD, PROBE, QUOTE -> interceptAdmission(local);
            case COMMIT -> active ? mayLackReplacedRelease(local) : interceptCommit(local, signal.toMessage());
            case INQUIRE -> local.isOrigin() && !active && interceptPresumption(local);
            case RECOVER -> !local.isOrigin() && !active && interceptPresumption(local);
            case HELD, REFUSED -> !active && interceptVote(local, signal.toMessage());
            // The scan may bring the time at which the lost state has released.
            case RELEASE -> recovery.awaitsFirstScan(local.getUpstreamDomain());
            default -> false;
        };
    }

    private boolean interceptAdmission(LocalAttempt local) {
        if (recovery.isSuspended() || gate.isClosed()) {
            Signal answer = Signal.newBuilder()
                    .setType(Signal.Type.UNREACHABLE)
                    .setAttempt(local.key())
                    .setRefusal(local.createRefusal(Refusal.Reason.UNREACHABLE, describeSuspension()))
                    .build();
            environment.sendSignal(local.getUpstreamDomain(), answer);
            return true;
        }
        return false;
    }

    private boolean mayLackReplacedRelease(LocalAttempt local) {
        return local.hasContext() && replacements.mayLackRelease(local.context(), recovery.listUnscannedNeighbours());
    }

    /** A vote leaves a hold or a segment, so a {@code COMMIT} without either is evidence too. */
    private boolean interceptCommit(LocalAttempt local, Signal signal) {
        if (log.findSegment(local.key()) != null) {
            return false;
        }
        BorderRecord record = BorderRecord.newBuilder()
                .setAttempt(local.key())
                .addAllOffers(signal.getOffersList())
                .build();
        examineRecord(local.getUpstreamDomain(), records.verifyRecord(record, local.getUpstreamDomain()));
        return true;
    }

    /** Rules 2 and 8 conclude from a missing record that an attempt is not committed, which needs a complete state. */
    private boolean interceptPresumption(LocalAttempt local) {
        if (log.findSegment(local.key()) != null) {
            return false;
        }
        if (gate.isClosed()) {
            return true;
        }
        if (needsTrace(local) || (local.isOrigin() && isEarlyInquiry(local.getDownstreamDomain()))) {
            tracer.startTrace(local);
            return true;
        }
        return false;
    }

    /** The only evidence of a rollback may lie beyond the neighbour. A domain that is down must not keep the hold for long. */
    private boolean isEarlyInquiry(String neighbourId) {
        long nowMs = scheduler.getMonotonicMs();
        return nowMs - firstInquiryTimesMs.computeIfAbsent(neighbourId, _ -> nowMs) < PRECAUTIONARY_TRACE_PERIOD_MS;
    }

    /** An attempt of a later term shows that this leader is deposed, or that its domain has lost that term. */
    private boolean needsTrace(LocalAttempt local) {
        return recovery.isPending(local.getDownstreamDomain())
                || (local.isOrigin() && local.attempt().getTerm() > log.getTerm());
    }

    private void onUncommittedAttempt(LocalAttempt local, ByteString originReceipt) {
        if (local.isOrigin()) {
            CommitReceipt receipt = recovery.isPending(local.getDownstreamDomain())
                    ? records.sealer().openHold(local.key(), originReceipt)
                    : null;
            if (receipt == null || !(groups.requestVotes(local, receipt) || mayFindSibling(receipt))) {
                abortUnknownAttempt(local);
            }
        } else if (needsTrace(local) && participant.findHold(local) == null && local.isCanonical()) {
            participant.answerRecover(local);
        }
    }

    /** Returns whether a neighbour may yet return a committed sibling of the held member with {@code receipt}. */
    private boolean mayFindSibling(CommitReceipt receipt) {
        List<String> firstHops = receipt.getGroup().getFirstHopsList();
        boolean found = false;
        for (String neighbourId : recovery.isSuspended() ? recovery.getNeighbours() : Set.<String>of()) {
            boolean awaited = recovery.awaitsFirstScan(neighbourId)
                    && (firstHops.isEmpty() || firstHops.contains(neighbourId) || recovery.isHeard(neighbourId));
            if (awaited && !recovery.isHeard(neighbourId)) {
                firstInquiryTimesMs.remove(neighbourId);
            }
            // The traces of a neighbour's inquiries bring the commits that only a later domain has.
            found |= isEarlyInquiry(neighbourId) || awaited;
        }
        return found;
    }

    private boolean interceptVote(LocalAttempt local, Signal signal) {
        boolean awaited = groups.awaitsVotes(local);
        if (awaited && !groups.commitMember(local, signal)) {
            abortUnknownAttempt(local);
        }
        return awaited;
    }

    private void abortUnknownAttempt(LocalAttempt local) {
        log.getOpenEntry().runWhenDurable(() -> participant.abortUnknownAttempt(local));
    }

    /** The receipt shows that this domain has committed its hold once, and that a failover has lost the record. */
    private void onCommittedAttempt(String neighbourId, BorderRecord borderRecord) {
        VerifiedRecord record = records.verifyRecord(borderRecord, neighbourId);
        if (record == null || !neighbourId.equals(record.local().getDownstreamDomain())) {
            return;
        }
        if (record.local().isOrigin() || participant.findHold(record.local()) == null) {
            examineRecord(neighbourId, record);
        } else {
            adopter.adoptRecord(record, recovery.listUnscannedNeighbours());
            tracer.reportCommit(record.local());
        }
    }

    private void openGate() {
        gate.setClosed(false);
        resumeReservations();
    }

    private void onEvidence(String neighbourId, Evidence evidence) {
        if (examinePosition(neighbourId, positions.verifyPosition(evidence.getSignedPosition()))) {
            return;
        }
        for (int i = 0; i < Math.min(evidence.getRecordsCount(), RecentSegments.MAX_SEGMENT_COUNT); i++) {
            if (examineRecord(neighbourId, records.verifyRecord(evidence.getRecords(i), neighbourId))) {
                return;
            }
        }
        positions.onEvidenceExamined(neighbourId);
        vouched |= !evidence.getIncomplete();
        openGateIfVouched();
    }

    /** The evidence of an open session is on its way. Neighbours that all recover wait for this domain, and leave nobody to ask. */
    private void openGateIfVouched() {
        if (gate.isClosed()
                && sessions.listHeard().containsAll(vouched ? sessions.listConnected() : recovery.getNeighbours())) {
            openGate();
        }
    }

    /** Returns true if {@code position} proves a rollback, after which this instance is no longer used. */
    private boolean examinePosition(String neighbourId, LogCounters position) {
        PositionExchange.Loss loss = positions.findLoss(position);
        long lostConfigVersion = loss == PositionExchange.Loss.CONFIGURATION ? position.getConfigVersion() : 0;
        // A position from before the last recovery is news only once, so a neighbour cannot suspend the domain
        // repeatedly.
        boolean newLoss = loss != PositionExchange.Loss.NONE
                && position.getEpoch() >= state.getHeader().getIncarnation();
        boolean newConfigLoss = recovery.isPending(neighbourId)
                && lostConfigVersion > state.getHeader().getRecovery().getLostConfigVersion();
        if (!newLoss && !newConfigLoss) {
            return false;
        }
        if (lostConfigVersion > 0) {
            environment.logEvent(
                    "configuration_lost",
                    "",
                    neighbourId + " has seen later changes; repeat them, then run `carrier resume`");
        }
        if (!newLoss && recovery.isSuspended()) {
            recovery.recordLostConfig(lostConfigVersion);
            return false;
        }
        // The lost epoch is in the future if the clocks were set back.
        positions.startEpoch(position.getEpoch() + 1);
        restartSuspended(neighbourId, "", "log position", lostConfigVersion);
        return true;
    }

    private void restartSuspended(String neighbourId, String reservationId, String subject, long lostConfigVersion) {
        environment.logEvent(
                "rollback_detected", reservationId, neighbourId + " has this domain's signature on a lost " + subject);
        participant.dropUnansweredHolds();
        recovery.suspendAdmission(lostConfigVersion);
        positions.onEvidenceExamined(neighbourId);
        rollbackListener.run();
    }

    /** Returns true if {@code record} proves a rollback, after which this instance is no longer used. */
    private boolean examineRecord(String neighbourId, @Nullable VerifiedRecord record) {
        if (record == null || recovery.isPending(neighbourId) || !adopter.provesLoss(record, neighbourId)) {
            return false;
        }
        // A neighbour could otherwise suspend the domain again and again with votes that an earlier loss has left it.
        long suspendedUntilMs = state.getHeader().getSuspendedUntilMs();
        if (record.getTimeMs() < suspendedUntilMs && suspendedUntilMs <= environment.getDomainTimeMs()) {
            recovery.rescanNeighbour(neighbourId);
            return false;
        }
        restartSuspended(
                neighbourId,
                record.local().getReservationId(),
                "record of the attempt " + record.local().getAttemptId(),
                0);
        return true;
    }

    /** Adopted records may show a neighbour that it was rolled back too. */
    private void onRecoveryProgress() {
        List<Object> progress = describeProgress();
        if (!progress.equals(announcedProgress)) {
            announcedProgress = progress;
            recovery.getNeighbours().forEach(this::sendEvidence);
            resumeReservations();
        }
    }

    private List<Object> describeProgress() {
        return List.of(
                state.getHeader().getRecoveredCount(),
                recovery.hasCollectedAll(),
                recovery.listPendingNeighbours().isEmpty(),
                recovery.isSuspended());
    }

    private void resumeReservations() {
        operationsStarted |= !gate.isClosed() && !recovery.isCollecting();
        if (operationsStarted) {
            StateHeader header = state.getHeader();
            if (header.getIncarnation() != 0) {
                gossip.addRecovery(state.getDomainId(), header.getIncarnation() + header.getRecoveredCount());
            }
            coordinator.resumeOpenReservations(!recovery.isSuspended(), this::mayBeRecovered);
        }
    }

    private InvalidInputException createSuspensionError() {
        return new InvalidInputException(Reply.Kind.UNAVAILABLE, "", describeSuspension());
    }

    public String describeSuspension() {
        return state.getDomainId()
                + (gate.isClosed()
                        ? " has restarted, and serves nothing until a neighbour vouches for its data or its operator runs `carrier resume`"
                        : recovery.isRecovering()
                                ? " admits nothing until it has recovered lost data (suspended-after-restore)"
                                : " has recovered lost data, and admits nothing until its operator runs `carrier resume` (suspended-after-restore)");
    }

    /**
     * The lost state may have aborted them and sold their capacity again, or decided another attempt of their request. A
     * trace settles the downstream holds, and an attempt that was committed returns with the scan.
     */
    private void dropOwnHoldsIfSuspended() {
        RecoveryState recoveryState = state.findRecoveryState();
        if (recoveryState != null && recoveryState.getSuspended()) {
            for (Hold hold : List.copyOf(state.getHolds().getHolds())) {
                if (hold.getUpstreamDomain().isEmpty()) {
                    log.append(LogRecord.newBuilder()
                            .setAbortHold(hold.getDecision().getSeq()));
                }
            }
        }
    }
}
