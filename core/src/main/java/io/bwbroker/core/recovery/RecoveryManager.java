package io.bwbroker.core.recovery;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.ResumeOptions;
import io.bwbroker.core.model.codec.AttemptSignal;
import io.bwbroker.core.origin.Origin;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.origin.rebuild.ReservationRebuilder;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.signalling.Keyring;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.signalling.SessionTable;
import io.bwbroker.core.signalling.SignalFilter;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.ConfigChanges;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.PendingBorders;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.witness.WitnessTable;
import io.bwbroker.core.witness.Witnesses;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.Evidence;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.RecoveryChange;
import io.bwbroker.proto.RecoveryState;
import io.bwbroker.proto.Secret;
import io.bwbroker.proto.StateHeader;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps a leader from acting on a state that has lost durable records. It connects the parts of this package, and routes border messages to them. See docs/carrier/recovery.md.
 */
public final class RecoveryManager implements SignalFilter {

    /** The actor of the configuration changes that a restore makes. */
    public static final String RESTORE_ACTOR = "(restore)";

    private final DomainState state;
    private final LeaderLog log;
    private final BrokerEnvironment environment;
    private final Origin origin;
    private final SessionTable sessions;
    private final StartupGate gate;
    private final PositionExchange positions;
    private final WitnessTable witnessTable;
    private final Witnesses witnesses;
    private final SecretRotation rotation;
    private final Runnable positionPublisher;
    private final RecoveryGossip gossip;
    private final DomainRecovery recovery;
    private final ScanResponder scanResponder;
    private final CommitTracer tracer;
    private final CommitRelay relay;
    private final SiblingSearch siblings;
    private final ReleaseSearch releases;
    private final PendingBorders pendingBorders;
    private final CallGuard calls;
    private final RollbackDetector detector;
    private final RecoverySignalFilter filter;

    private List<Object> announcedProgress;

    /**
     * @param origin was created after {@link #dropOwnHoldsIfSuspended}, and passes its signals through this filter
     * @param sessions shared by all guards of one leadership
     * @param recoveredDomainListener receives each domain that may have lost outages, or notices of them
     * @param rollbackListener must replace all handlers of this leadership, this one included
     */
    public RecoveryManager(
            DomainState state,
            LeaderLog log,
            StoreReader reader,
            Scheduler scheduler,
            ClockGuard clockGuard,
            BrokerEnvironment environment,
            BrokerOptions options,
            Origin origin,
            SessionTable sessions,
            Consumer<String> recoveredDomainListener,
            Runnable rollbackListener) {
        this.state = state;
        this.log = log;
        this.environment = environment;
        this.sessions = sessions;
        this.origin = origin;
        Participant participant = origin.getParticipant();
        BorderChannel channel = new BorderChannel(environment, clockGuard);
        Keyring keyring = new Keyring(state.getSecretTable());
        BorderRecords records = new BorderRecords(state.getDomainId(), keyring, log, participant);
        RecoveredReplacements replacements = new RecoveredReplacements(state, log, keyring);
        ReservationRebuilder reservations = origin.createReservationRebuilder();
        RecoveredGroups groups = new RecoveredGroups(log, environment, records, reservations);
        DelayedEvents events = new DelayedEvents(reader);
        witnessTable = new WitnessTable(state, log);
        NeighbourDirectory neighbours = new NeighbourDirectory(state, log, sessions, witnessTable);
        RecordImporter importer = new RecordImporter(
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
        ConfigChanges configChanges = new ConfigChanges(state, log, clockGuard, environment);
        OperatorTokenRecovery tokens = new OperatorTokenRecovery(configChanges, keyring);
        positions = new PositionExchange(state, log, scheduler, witnessTable, tokens, keyring);
        witnesses = new Witnesses(
                state,
                reader,
                channel,
                options,
                sessions,
                witnessTable,
                positions::createSignedPosition,
                participant::getAbsenceMs,
                this::isStateVerified);
        DepositImporter deposits = new DepositImporter(
                state,
                log,
                reader,
                configChanges,
                keyring,
                origin.createDepositRebuilder(),
                witnesses.getReplicator(),
                importer);

        gate = new StartupGate(log, scheduler, channel, sessions, neighbours);
        rotation = new SecretRotation(configChanges, sessions, witnesses.getReplicator());
        positionPublisher = () -> {
            witnesses.getReplicator().publishPosition();
            rotation.notifyNeighbours();
        };
        gossip = new RecoveryGossip(state, scheduler, channel, recoveredDomainListener);
        recovery = new DomainRecovery(
                state, reader, channel, records, importer, deposits, neighbours, gate, this::onRecoveryProgress);
        origin.getResumer().addResumeListener(() -> {
            // A replacement may still be in conflict. The domain sells nothing meanwhile.
            if (state.getHeaderView().getRecoveredCount() > 0 && recovery.getPhase() != RecoveryPhase.COLLECTED) {
                events.publishRemainingEvents();
            }
        });
        scanResponder = new ScanResponder(state, reader, channel, records, recovery::getDepth);
        tracer = new CommitTracer(state, log, reader, channel, records, participant, this::onUncommittedAttempt);
        relay = new CommitRelay(log, channel, records, recovery, tracer);
        siblings = new SiblingSearch(reader, channel, records, groups);
        releases = new ReleaseSearch(channel, records, importer, recovery, tracer);
        pendingBorders = new PendingBorders(state, log);
        calls = new CallGuard(state, log, gate, neighbours, recovery);
        detector = new RollbackDetector(
                state,
                channel,
                records,
                positions,
                gate,
                recovery,
                importer,
                deposits,
                witnesses,
                neighbours,
                tokens,
                rotation,
                this::resumeReservations,
                rollbackListener);
        filter = new RecoverySignalFilter(
                records,
                importer,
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

    /** Returns the records that give the state of a backup those of {@code values} that it lacks. They follow {@link #createRestoreRecord}. */
    public static List<LogRecord.Builder> createSecretRecords(DomainState restored, List<Secret> values, long timeMs) {
        List<Secret> added =
                SecretRotation.listNewSecrets(restored.getSecretTable().getSecrets(), values);
        return added.isEmpty()
                ? List.of()
                : List.of(
                        LogRecord.newBuilder()
                                .addAllAddedSecrets(added)
                                .setConfigChange(ConfigChangeEntry.newBuilder()
                                        .setSeq(restored.getHeader().getConfigChangeCount() + 1)
                                        .setActor(RESTORE_ACTOR)
                                        .setChange(SecretRotation.createChange(added, List.of()))
                                        .setTimeMs(timeMs)),
                        LogRecord.newBuilder().setActivateSecret(true));
    }

    public CallGuard getCallGuard() {
        return calls;
    }

    public SecretRotation getSecretRotation() {
        return rotation;
    }

    public Witnesses getWitnesses() {
        return witnesses;
    }

    /** @throws InvalidInputException if {@code timeMs} is in the future */
    public void recordBackup(long timeMs) {
        InvalidInputException.checkRange(
                "time", timeMs / 1000, 1, environment.getDomainTimeMs() / 1000 + ClockGuard.MAX_SIGNAL_DELAY_S);
        witnessTable.recordBackup(timeMs);
    }

    /** @param verified whether this node has run ever since a leader had a verified state, so that no rollback can lie between */
    public void start(boolean verified) {
        positions.startEpoch(environment.getDomainTimeMs());
        recovery.assignIncarnation();

        gate.setClosed(!verified && !recovery.awaitsAllNeighbours());
        gate.advanceState();
        rotation.resumeRotation();
        resumeReservations();
    }

    /** Examines the position that {@code neighbourId} has returned again, since the domain has got the secret that has signed it. */
    public void reexamineEvidence(String neighbourId) {
        Evidence evidence = sessions.getEvidence(neighbourId);
        if (!evidence.getSignedPosition().isEmpty()) {
            detector.onEvidence(neighbourId, evidence);
        }
    }

    public void onEntryDurable() {
        witnesses.onEntryDurable();
        positions.announceIfDue(positionPublisher);
        // The entry may have written off or removed an awaited neighbour.
        detector.openGateIfAttested();
    }

    public RecoveryReport createReport() {
        return recovery.createReport();
    }

    /** {@code call} fails if records or deposits are missing, and {@code options} do not give them up. */
    public void resumeAdmission(String actor, ResumeOptions options, PendingCall<RecoveryReport> call) {
        recovery.prepareResume(
                options,
                gaps -> call.runHandler(() -> {
                    recovery.resumeAdmission(actor, options, gaps);
                    openGate(actor);
                    recovery.runWhenDeferredRecordsApplied(
                            () -> call.completeAfterBarrier(new Reply.Success<>(createReport())));
                }));
    }

    private void openGate(String actor) {
        if (gate.isClosed()) {
            // The state may have been rolled back.
            log.append(LogRecord.newBuilder().setSeqFloorMs(environment.getDomainTimeMs()));
            environment.logEvent(
                    "admission_resumed",
                    "",
                    "by " + actor + ", although " + gate.listAwaitedNeighbours() + " have not attested the state");
            gate.setClosed(false);
            resumeReservations();
        }
    }

    /** Must precede every signal of a session, so that the neighbour has the evidence before it votes. */
    public void onNeighbourConnected(String neighbourId) {
        sessions.setConnected(neighbourId, true);
        rotation.onNeighbourConnected(neighbourId);
        detector.sendEvidence(neighbourId);
        gossip.onNeighbourConnected(neighbourId);
        witnesses.onNeighbourConnected(neighbourId);
    }

    public void onNeighbourDisconnected(String neighbourId) {
        sessions.setConnected(neighbourId, false);
        witnesses.onNeighbourDisconnected(neighbourId);
        detector.openGateIfAttested();
    }

    public void onBorderMessage(String neighbourId, BorderMessage message) {
        switch (message.getKindCase()) {
            case EVIDENCE -> {
                sessions.setEvidence(neighbourId, message.getEvidence());
                detector.onEvidence(neighbourId, message.getEvidence());
            }
            case EVIDENCE_REQUEST -> detector.sendEvidence(neighbourId);
            case SCAN_REQUEST -> {
                gate.updateDepth(neighbourId, message.getScanRequest().getDepth());
                scanResponder.onRequest(neighbourId, message.getScanRequest());
            }
            case SCAN_PAGE -> recovery.onPage(neighbourId, message.getScanPage());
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
            default -> witnesses.onBorderMessage(neighbourId, message);
        }
    }

    @Override
    public boolean interceptSignal(LocalAttempt local, AttemptSignal signal, boolean active) {
        return filter.interceptSignal(local, signal, active);
    }

    /** Returns whether no lost state can have changed the witnesses, or the operator has accepted that risk. */
    private boolean isStateVerified() {
        return !gate.isClosed() && !recovery.isSuspended();
    }

    private void onUncommittedAttempt(LocalAttempt local, ByteString originReceipt) {
        filter.onUncommittedAttempt(local, originReceipt);
    }

    /** Imported records may show a neighbour that it was rolled back too. */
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
                recovery.listPendingNeighbours().isEmpty(),
                pendingBorders.listNeighbours());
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
    public static void dropOwnHoldsIfSuspended(DomainState state, LeaderLog log) {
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
