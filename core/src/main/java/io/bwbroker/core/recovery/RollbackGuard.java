package io.bwbroker.core.recovery;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.model.codec.AttemptSignal;
import io.bwbroker.core.origin.Origin;
import io.bwbroker.core.origin.flow.DepositProgress;
import io.bwbroker.core.origin.rebuild.ReservationRebuilder;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.signalling.SignalFilter;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.ConfigChanges;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.RecoveryChange;
import io.bwbroker.proto.RecoveryState;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.StateHeader;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps a leader from acting on a state that has lost durable records. It connects the parts of this package, and routes border messages to them. See docs/carrier/recovery.md.
 */
public final class RollbackGuard implements SignalFilter {

    /** The actor of the configuration changes that a restore makes. */
    public static final String RESTORE_ACTOR = "(restore)";

    private final DomainState state;
    private final LeaderLog log;
    private final BrokerEnvironment environment;
    private final ClockGuard clockGuard;
    private final Origin origin;
    private final SessionTable sessions;
    private final StartupGate gate;
    private final PositionExchange positions;
    private final PositionBarrier positionBarrier;
    private final RecoveryGossip gossip;
    private final DomainRecovery recovery;
    private final ScanResponder scanResponder;
    private final DepositKeeper depositKeeper;
    private final DepositSender depositSender;
    private final CommitTracer tracer;
    private final CommitRelay relay;
    private final SiblingSearch siblings;
    private final ReleaseSearch releases;
    private final CallGuard calls;
    private final RollbackDetector detector;
    private final RecoverySignalFilter filter;

    private List<Object> announcedProgress;

    /**
     * @param sessions shared by all guards of one leadership
     * @param recoveredDomainListener receives each domain that may have lost outages, or notices of them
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
            SessionTable sessions,
            Consumer<String> recoveredDomainListener,
            Runnable rollbackListener) {
        this.state = state;
        this.log = log;
        this.environment = environment;
        this.sessions = sessions;
        dropOwnHoldsIfSuspended();
        this.clockGuard = clockGuard;
        origin = new Origin(
                state, log, reader, scheduler, clockGuard, environment, options, this, sessions.getFeatureLevels());
        Participant participant = origin.getParticipant();
        BorderChannel channel = new BorderChannel(environment, clockGuard);
        BorderRecords records = new BorderRecords(state.getDomainId(), state.getHeader());
        RecoveredReplacements replacements = new RecoveredReplacements(state, log);
        ReservationRebuilder reservations = origin.createReservationRebuilder();
        RecoveredGroups groups = new RecoveredGroups(log, environment, records, reservations);
        DelayedEvents events = new DelayedEvents(reader);
        origin.getResumer().addResumeListener(() -> {
            if (state.getHeaderView().getRecoveredCount() > 0) {
                events.publishRemainingEvents();
            }
        });
        NeighbourDirectory neighbours = new NeighbourDirectory(state, log, sessions);
        RecordAdopter adopter = new RecordAdopter(
                state,
                log,
                clockGuard,
                environment,
                participant,
                reservations,
                replacements,
                groups,
                events,
                records,
                neighbours);
        depositSender = new DepositSender(state, reader, channel, records.sealer(), sessions);
        ConfigChanges configChanges = new ConfigChanges(state, log, clockGuard, environment);
        DepositAdopter deposits = new DepositAdopter(
                state, log, configChanges, records.sealer(), origin.createDepositRebuilder(), depositSender, adopter);
        depositKeeper = new DepositKeeper(reader, channel, options.maxDepositBytes());

        gate = new StartupGate(log, scheduler, channel, sessions, neighbours);
        OperatorTokenRecovery tokens = new OperatorTokenRecovery(configChanges, records.sealer());
        positions = new PositionExchange(state, log, scheduler, channel, sessions, tokens);
        positionBarrier = new PositionBarrier(state, scheduler, positions, sessions);
        gossip = new RecoveryGossip(state, scheduler, channel, recoveredDomainListener);
        recovery = new DomainRecovery(
                state, reader, channel, records, adopter, deposits, neighbours, gate, this::onRecoveryProgress);
        scanResponder = new ScanResponder(state, reader, channel, records, recovery::getDepth);
        tracer = new CommitTracer(state, log, reader, channel, records, participant, this::onUncommittedAttempt);
        relay = new CommitRelay(log, channel, records, recovery, tracer, sessions);
        siblings = new SiblingSearch(reader, channel, records, groups);
        releases = new ReleaseSearch(channel, records, adopter, recovery, tracer);
        calls = new CallGuard(state, log, gate, neighbours, recovery);
        detector = new RollbackDetector(
                state,
                channel,
                records,
                positions,
                gate,
                recovery,
                adopter,
                deposits,
                depositKeeper,
                neighbours,
                tokens,
                this::resumeReservations,
                rollbackListener);
        filter = new RecoverySignalFilter(
                records,
                adopter,
                recovery,
                detector,
                calls,
                tracer,
                relay,
                siblings,
                releases,
                new LostAttemptSearch(state, reader, environment, participant),
                sessions);
        announcedProgress = describeProgress();
    }

    /** Returns the record that makes the state of a backup recover before it admits anything. */
    public static LogRecord.Builder createRestoreRecord(boolean awaitsOperator) {
        return LogRecord.newBuilder()
                .setRecoveryChange(RecoveryChange.newBuilder()
                        .setIsRestore(true)
                        .setState(RecoveryState.newBuilder().setSuspended(true).setAwaitsOperator(awaitsOperator)));
    }

    public CallGuard getCallGuard() {
        return calls;
    }

    public DepositProgress getDepositProgress() {
        return depositSender;
    }

    public PositionBarrier getPositionBarrier() {
        return positionBarrier;
    }

    public Origin getOrigin() {
        return origin;
    }

    /** @param verified whether this node has run ever since a leader had a verified state, so that no rollback can lie between */
    public void start(boolean verified) {
        positions.startEpoch(environment.getDomainTimeMs());
        recovery.assignIncarnation();

        gate.setClosed(!verified && !recovery.awaitsAllNeighbours());
        gate.advanceState();
        resumeReservations();
    }

    public void onEntryDurable() {
        positions.announceIfDue();
        depositSender.onEntryDurable();
        // The entry may have written off or removed an awaited neighbour.
        detector.openGateIfVouched();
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
                    "admission_resumed",
                    "",
                    "by " + actor + ", although " + gate.listAwaitedNeighbours() + " have not vouched for the state");
            gate.setClosed(false);
            resumeReservations();
        }
    }

    /** Runs {@code action} once {@link #resumeAdmission} has taken effect. */
    public void runWhenResumed(Runnable action) {
        recovery.runWhenDeferredRecordsApplied(action);
    }

    /** Must precede every signal of a session, so that the neighbour has the evidence before it votes. */
    public void onNeighbourConnected(String neighbourId) {
        sessions.setConnected(neighbourId, true);
        detector.sendEvidence(neighbourId);
        gossip.onNeighbourConnected(neighbourId);
        depositSender.resetTransfer(neighbourId);
    }

    public void onNeighbourDisconnected(String neighbourId) {
        sessions.setConnected(neighbourId, false);
        positionBarrier.releaseWaiters();
        depositSender.resetTransfer(neighbourId);
        detector.openGateIfVouched();
    }

    public void onBorderMessage(String neighbourId, Signal signal) {
        clockGuard.recordNeighbourTime(signal.getVerifiedTimeS());
        BorderMessage message = BorderChannel.decodeMessage(signal);
        switch (message.getKindCase()) {
            case EVIDENCE -> {
                sessions.getFeatureLevels()
                        .setLevel(neighbourId, message.getEvidence().getFeatureLevel());
                sessions.setKeepsDeposits(neighbourId, message.getEvidence().hasLastDeposit());
                sessions.setReportedOwnLinks(neighbourId, message.getEvidence().getReceiverLinkIdsList());
                sessions.setClaimedLinks(neighbourId, message.getEvidence().getSenderLinkIdsList());
                depositSender.updateTransfer(neighbourId);
                detector.onEvidence(neighbourId, message.getEvidence());
            }
            case DEPOSIT_BATCH -> depositKeeper.onBatch(neighbourId, message.getDepositBatch());
            case DEPOSIT_ACKNOWLEDGEMENT ->
                depositSender.onAcknowledgement(neighbourId, message.getDepositAcknowledgement());
            case DEPOSIT_BACKFILL_BATCH ->
                depositKeeper.onBackfillBatch(neighbourId, message.getDepositBackfillBatch());
            case DEPOSIT_BACKFILL_ANSWER ->
                depositSender.onBackfillAnswer(neighbourId, message.getDepositBackfillAnswer());
            case DEPOSIT_QUOTA_EXCEEDED -> depositSender.onQuotaExceeded(neighbourId);
            case EVIDENCE_REQUEST -> detector.sendEvidence(neighbourId);
            case SCAN_REQUEST -> {
                if (message.getScanRequest().hasDepth()) {
                    gate.updateDepth(neighbourId, message.getScanRequest().getDepth());
                }
                scanResponder.onRequest(neighbourId, message.getScanRequest());
            }
            case SCAN_PAGE -> recovery.onPage(neighbourId, message.getScanPage());
            case SIGNED_POSITION ->
                positions.storePosition(neighbourId, message.getSignedPosition(), message.getPositionId());
            case STORED_POSITION_ID -> positionBarrier.onAcknowledgement(message.getStoredPositionId());
            case COMMIT_QUERY -> relay.onQuery(neighbourId, message.getCommitQuery());
            case COMMIT_ANSWER -> {
                releases.onRecord(neighbourId, message.getCommitAnswer());
                relay.onRecord(neighbourId, message.getCommitAnswer());
            }
            case RECOVERED_ORIGINS ->
                message.getRecoveredOrigins().getRecoveryIdsMap().forEach(gossip::addRecovery);
            case TRACE -> tracer.onTrace(neighbourId, message.getTrace());
            case TRACE_UNCOMMITTED -> tracer.onUncommitted(neighbourId, message.getTraceUncommitted());
            case TRACE_COMMITTED -> {
                releases.onRecord(neighbourId, message.getTraceCommitted());
                filter.onCommittedAttempt(neighbourId, message.getTraceCommitted());
            }
            case SIBLING_QUERY -> siblings.onQuery(neighbourId, message.getSiblingQuery());
            case SIBLING_ANSWER -> {
                if (recovery.awaitsFirstScan(neighbourId)) {
                    siblings.onAnswer(neighbourId, message.getSiblingAnswer());
                }
            }
            case KIND_NOT_SET -> {}
        }
    }

    @Override
    public boolean interceptSignal(LocalAttempt local, AttemptSignal signal, boolean active) {
        return filter.interceptSignal(local, signal, active);
    }

    private void onUncommittedAttempt(LocalAttempt local, ByteString originReceipt) {
        filter.onUncommittedAttempt(local, originReceipt);
    }

    /** Adopted records may show a neighbour that it was rolled back too. */
    private void onRecoveryProgress() {
        List<Object> progress = describeProgress();
        if (!progress.equals(announcedProgress)) {
            announcedProgress = progress;
            recovery.getNeighbours().forEach(detector::sendEvidence);
            resumeReservations();
        }
    }

    private List<Object> describeProgress() {
        return List.of(
                state.getHeader().getRecoveredCount(),
                recovery.getPhase(),
                recovery.lacksRecords(),
                recovery.listPendingNeighbours().isEmpty());
    }

    private void resumeReservations() {
        if (calls.startOperations()) {
            StateHeader header = state.getHeader();
            if (header.getIncarnation() != 0) {
                gossip.addRecovery(state.getDomainId(), header.getIncarnation() + header.getRecoveredCount());
            }
            origin.getResumer().resumeAll(calls.hasReached(RecoveryPhase.ADMITTING), calls::mayBeRecovered);
        }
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
