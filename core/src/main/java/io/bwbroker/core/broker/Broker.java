package io.bwbroker.core.broker;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.DomainView;
import io.bwbroker.core.api.NeighbourListener;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.ResumeOptions;
import io.bwbroker.core.api.SecretReport;
import io.bwbroker.core.api.SetupTrace;
import io.bwbroker.core.api.StateMachine;
import io.bwbroker.core.api.StateMachine.Urgency;
import io.bwbroker.core.api.WitnessReport;
import io.bwbroker.core.directory.DirectoryUpdater;
import io.bwbroker.core.disruption.NoticeSender;
import io.bwbroker.core.disruption.OutageHandler;
import io.bwbroker.core.disruption.TerminationHandler;
import io.bwbroker.core.model.codec.AttemptSignal;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.core.model.store.MemoryStore;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.Origin;
import io.bwbroker.core.origin.calls.CustomerHandler;
import io.bwbroker.core.origin.calls.FeedHandler;
import io.bwbroker.core.origin.calls.GroupHandler;
import io.bwbroker.core.origin.flow.PendingCalls;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.origin.reroutes.RiskGroupMonitor;
import io.bwbroker.core.origin.traces.SetupTracer;
import io.bwbroker.core.recovery.CallGuard;
import io.bwbroker.core.recovery.RecoveryManager;
import io.bwbroker.core.recovery.RecoveryPhase;
import io.bwbroker.core.recovery.SecretRotation;
import io.bwbroker.core.recovery.StartupGate;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.signalling.SessionTable;
import io.bwbroker.core.signalling.SignalFilter;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.ConfigChanges;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StateView;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.witness.Witnesses;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Secret;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.WriteOffResult;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The broker of one node. It does no I/O and has no thread or clock of its own: every method is called on the state
 * thread, and {@link #runTimers} after each batch of calls. An exception from any method means that an invariant is
 * violated, and the node must stop.
 */
public final class Broker implements StateMachine, BrokerService, NeighbourListener {
    private record Leadership(
            LeaderLog log,
            Scheduler scheduler,
            ClockGuard clockGuard,
            PendingCalls calls,
            RecoveryManager recovery,
            Witnesses witnesses,
            CallGuard guard,
            Participant participant,
            CustomerHandler customers,
            GroupHandler groups,
            FeedHandler feedHandler,
            SetupTracer tracer,
            OperatorHandler operators,
            RiskGroupMonitor riskGroups,
            NoticeSender notices,
            OutageHandler outages,
            TerminationHandler terminations,
            EventFeeds feeds,
            DirectoryUpdater directory) {}

    private final String domainId;
    private final Supplier<DomainConfig> bootstrapConfig;
    private final KeyValueStore store;
    private final BrokerEnvironment environment;
    private final BrokerOptions options;

    private SessionTable sessions = new SessionTable();
    private DomainState state;
    private @Nullable Leadership leadership;
    /** The first term in which this process has led, or has followed a running leader, since it last suspected a rollback. */
    private int firstLiveTerm = Integer.MAX_VALUE;

    /** {@code bootstrapConfig} is called only if this node becomes the first leader of the domain. */
    public Broker(
            String domainId,
            Supplier<DomainConfig> bootstrapConfig,
            KeyValueStore store,
            BrokerEnvironment environment,
            BrokerOptions options) {
        this.domainId = domainId;
        this.bootstrapConfig = bootstrapConfig;
        this.store = store;
        this.environment = environment;
        this.options = options;
        this.state = new DomainState(domainId, new MemoryStore(), environment::onConfigDurable);
    }

    /** Does what is due, and returns the milliseconds until more is, or {@code Long.MAX_VALUE}. */
    public long runTimers() {
        return leadership == null ? Long.MAX_VALUE : leadership.scheduler.runTimers();
    }

    /** Returns what {@link #runTimers} would, without running anything. */
    public long getTimerDelayMs() {
        return leadership == null ? Long.MAX_VALUE : leadership.scheduler.getTimerDelayMs();
    }

    @Override
    public void restore() {
        state = new DomainState(domainId, store, environment::onConfigDurable);
    }

    @Override
    public void applyEntry(byte[] entry) {
        if (leadership == null) {
            state.applyDurableEntry(entry);
        } else {
            runAsLeader(leader -> {
                leader.log.completeOldestEntry();
                leader.recovery.onEntryDurable();
                leader.riskGroups.startPassIfDue();
                leader.directory.startStepIfDue();
            });
        }
    }

    @Override
    public void onLeadershipGained(int term) {
        LeaderLog log = new LeaderLog(term, state, store, environment::getDomainTimeMs);
        // A domain's first leader has nothing to lose.
        boolean verified = !state.isBootstrapped() || state.getHeader().getVerifiedTerm() >= firstLiveTerm;
        onLeaderObserved(term);
        sessions = new SessionTable();
        startHandlers(log, verified);
    }

    @Override
    public void onLeaderObserved(int term) {
        firstLiveTerm = Math.min(firstLiveTerm, term);
    }

    @Override
    public int getFirstLiveTerm() {
        return firstLiveTerm;
    }

    @Override
    public void onRollbackSuspected() {
        firstLiveTerm = Integer.MAX_VALUE;
    }

    /** Abandons everything in progress, as a failover does, because it may conflict with what the domain has lost. */
    private void restartHandlers() {
        Leadership previous = Objects.requireNonNull(leadership, "not the leader");
        previous.log.discardDrafts();
        startHandlers(previous.log, /* verified= */ true);
        sessions.listConnected().forEach(this::onNeighbourConnected);
        previous.calls.failAll();
    }

    private void startHandlers(LeaderLog log, boolean verified) {
        Scheduler scheduler = new Scheduler(environment::getMonotonicMs);
        ClockGuard clockGuard = new ClockGuard(state, log, scheduler, environment, options);
        StoreReader reader = new StoreReader(store, log, scheduler);
        ConfigChanges configChanges = new ConfigChanges(state, log, clockGuard, environment);
        if (!state.isBootstrapped()) {
            configChanges.appendBootstrap(bootstrapConfig.get());
        }
        RecoveryManager.dropOwnHoldsIfSuspended(state, log);
        SignalFilter filter = (local, signal, active) ->
                Objects.requireNonNull(leadership, "not the leader").recovery.interceptSignal(local, signal, active);
        Origin origin = new Origin(
                state, log, reader, scheduler, clockGuard, environment, options, filter, sessions.getFeatureLevels());
        RecoveryManager recovery = new RecoveryManager(
                state,
                log,
                reader,
                scheduler,
                clockGuard,
                environment,
                options,
                origin,
                sessions,
                this::onDomainRecovered,
                this::restartHandlers);
        CallGuard guard = recovery.getCallGuard();
        Witnesses witnesses = recovery.getWitnesses();
        CustomerHandler customers = origin.getCustomerHandler();
        BooleanSupplier admitting = () -> guard.hasReached(RecoveryPhase.ADMITTING);
        NoticeSender notices = new NoticeSender(
                state,
                reader,
                environment,
                origin.createDisruptionRecorder(admitting, () -> guard.hasReached(RecoveryPhase.COMPLETE)),
                () -> guard.hasReached(RecoveryPhase.COLLECTED),
                admitting);
        TerminationHandler terminations =
                new TerminationHandler(state, reader, environment, origin.getParticipant(), notices);
        OutageHandler outages = new OutageHandler(state, reader, environment, clockGuard, configChanges, notices);
        origin.getResumer().addResumeListener(terminations::resumeTerminations);
        // A recovery may have returned releases that a connected neighbour has missed.
        origin.getResumer()
                .addResumeListener(() -> sessions.listConnected().forEach(terminations::onNeighbourConnected));
        origin.getResumer().addResumeListener(outages::resumeAnnouncements);

        origin.getParticipant().setOverlapListener(outages::announceToReplacement);
        GroupHandler groups = origin.getGroupHandler();
        leadership = new Leadership(
                log,
                scheduler,
                clockGuard,
                new PendingCalls(log, scheduler, witnesses.getReplicator()),
                recovery,
                witnesses,
                guard,
                origin.getParticipant(),
                customers,
                groups,
                origin.getFeedHandler(),
                origin.createSetupTracer(),
                new OperatorHandler(
                        state,
                        log,
                        environment,
                        configChanges,
                        reader,
                        notices.getRelayedOutages(),
                        witnesses.getReplicator()),
                origin.createRiskGroupMonitor(admitting),
                notices,
                outages,
                terminations,
                new EventFeeds(state, reader, scheduler, witnesses.getReplicator()),
                new DirectoryUpdater(
                        configChanges,
                        scheduler,
                        sessions.getFeatureLevels(),
                        admitting,
                        terminations::writeOffOrphanedHolds));
        runAsLeader(leader -> {
            clockGuard.start();
            leader.recovery.start(verified);
            witnesses.getAbsences().start(this::onSignal);
        });
    }

    private void onDomainRecovered(String recoveredId) {
        Leadership leader = Objects.requireNonNull(leadership, "not the leader");
        leader.outages.repeatNotices(recoveredId);
        leader.notices.verifyOutages();
    }

    @Override
    public void onLeadershipLost() {
        Leadership lost = leadership;
        if (lost != null) {
            leadership = null;
            state.getEvents().setListener(_ -> {});
            lost.log.rollBack();
            lost.calls.failAll();
        }
    }

    @Override
    public Urgency getUrgency() {
        return leadership == null ? Urgency.NONE : leadership.log.getUrgency();
    }

    @Override
    public long getDeadlineMs(int budgetMs) {
        return leadership == null ? NO_DEADLINE : leadership.log.getDeadlineMs(budgetMs);
    }

    @Override
    public byte[] pollEntry() {
        return Objects.requireNonNull(leadership, "not the leader").log.pollEntry();
    }

    @Override
    public void onNeighbourConnected(String neighbourId) {
        runAsLeader(leader -> {
            leader.recovery.onNeighbourConnected(neighbourId);
            leader.participant.onNeighbourConnected(neighbourId);
            leader.terminations.onNeighbourConnected(neighbourId);
            leader.directory.onNeighbourConnected(neighbourId);
        });
    }

    @Override
    public void onNeighbourDisconnected(String neighbourId) {
        runAsLeader(leader -> leader.recovery.onNeighbourDisconnected(neighbourId));
        runAsLeader(leader -> leader.participant.onNeighbourDisconnected(neighbourId));
        runAsLeader(leader -> leader.terminations.onNeighbourDisconnected(neighbourId));
        runAsLeader(leader -> leader.directory.onNeighbourDisconnected(neighbourId));
    }

    @Override
    public void onSignal(String neighbourId, Signal signal) {
        Leadership leader = leadership;
        if (leader != null) {
            if (signal.getBorderMessage().isEmpty()
                    && leader.witnesses.getAbsences().deferSignal(neighbourId, signal)) {
                leader.scheduler.runTasks();
                return;
            }
            if (signal.getType() == Signal.Type.DISRUPTED
                    || signal.getType() == Signal.Type.NOTED
                    || signal.getType() == Signal.Type.VERIFY) {
                leader.notices.onSignal(neighbourId, signal);
            } else if (signal.hasTrace()) {
                leader.participant.getTraceRelay().onMessage(neighbourId, signal.getTrace());
            } else if (signal.hasMarker()) {
                leader.notices.runAfterNotices(
                        signal.getMarker(), () -> leader.participant.onMarker(neighbourId, signal.getMarker()));
            } else if (signal.getBorderMessage().isEmpty()) {
                leader.participant.onSignal(neighbourId, signal);
            } else {
                leader.clockGuard.recordNeighbourTime(signal.getVerifiedTimeS());
                BorderMessage message = BorderChannel.decodeMessage(signal);
                leader.recovery.onBorderMessage(neighbourId, message);
                // Evidence of a rollback replaces the handlers.
                Objects.requireNonNull(leadership).directory.onBorderMessage(neighbourId, message);
            }
            leader.scheduler.runTasks();
        }
    }

    @Override
    public void onSignals(String neighbourId, List<PeerSignal> signals) {
        runAsLeader(leader -> leader.participant.prefetchParticipations(signals));
        boolean isDeferred =
                leadership != null && leadership.witnesses.getAbsences().defersSignals(neighbourId);
        for (PeerSignal signal : signals) {
            // The hottest call, so it allocates no lambda for runAsLeader.
            Leadership leader = leadership;
            if (leader != null && !isDeferred && signal instanceof AttemptSignal plain && plain.isPlain()) {
                leader.participant.onAttemptSignal(neighbourId, plain);
                leader.scheduler.runTasks();
            } else {
                onSignal(neighbourId, signal.toMessage());
            }
        }
    }

    @Override
    public void reserve(
            String customer, String requestId, ReservationRequest request, Consumer<Reply<Reservation>> callback) {
        handleCustomerCall(RecoveryPhase.COLLECTED, callback, (leader, call) -> {
            leader.guard.checkRequest(customer, requestId, RecoveryPhase.ADMITTING);
            call.awaitDepositIf(Deposits::isDeposited);
            leader.customers.reserve(customer, requestId, request, call);
        });
    }

    @Override
    public void getReservation(String customer, String requestId, Consumer<Reply<Reservation>> callback) {
        handleCustomerCall(RecoveryPhase.COLLECTED, callback, (leader, call) -> {
            leader.guard.checkRequest(customer, requestId, RecoveryPhase.RECOVERED);
            call.awaitDepositIf(Deposits::isDeposited);
            leader.customers.getReservation(customer, requestId, call);
        });
    }

    @Override
    public void traceSetup(String customer, String requestId, Consumer<Reply<SetupTrace>> callback) {
        handleCustomerCall(
                RecoveryPhase.COLLECTED,
                callback,
                (leader, call) -> leader.tracer.traceSetup(customer, requestId, call));
    }

    @Override
    public void release(String customer, String requestId, long waitedMs, Consumer<Reply<Reservation>> callback) {
        handleCustomerCall(RecoveryPhase.COLLECTED, callback, (leader, call) -> {
            leader.guard.checkRequest(customer, requestId, RecoveryPhase.RECOVERED);
            call.awaitDepositIf(Deposits::isDeposited);
            leader.customers.release(customer, requestId, waitedMs, call);
        });
    }

    @Override
    public void recordShedRelease(String customer, String requestId, boolean isFeed) {
        // A gate that is closed would keep any number of these calls.
        if (leadership == null || leadership.guard.getGate().isClosed() || !Identifiers.isValidRequestId(requestId)) {
            return;
        }
        this.<Boolean>handleCustomerCall(RecoveryPhase.COLLECTED, _ -> {}, (leader, call) -> {
            leader.customers.recordShedRelease(
                    customer,
                    isFeed
                            ? StoreKeys.createFeedKey(customer, requestId)
                            : StoreKeys.createReservationKey(customer, requestId));
            call.succeed(true);
        });
    }

    @Override
    public void quote(String customer, ReservationRequest request, Consumer<Reply<Reservation>> callback) {
        handleCustomerCall(
                RecoveryPhase.ADMITTING, callback, (leader, call) -> leader.customers.quote(customer, request, call));
    }

    @Override
    public void quoteRelease(String customer, String requestId, Consumer<Reply<Reservation>> callback) {
        handleCustomerCall(
                RecoveryPhase.RECOVERED,
                callback,
                (leader, call) -> leader.customers.quoteRelease(customer, requestId, call));
    }

    @Override
    public void reserveGroup(
            String customer,
            String groupId,
            Map<String, ReservationRequest> requests,
            Map<String, FeedRevision> revisions,
            Consumer<Reply<GroupStatus>> callback) {
        RecoveryPhase minPhase = revisions.isEmpty() ? RecoveryPhase.COLLECTED : RecoveryPhase.ADMITTING;
        handleCustomerCall(minPhase, callback, (leader, call) -> {
            requests.keySet().forEach(id -> leader.guard.checkRequest(customer, id, RecoveryPhase.ADMITTING));
            revisions.keySet().forEach(id -> leader.guard.checkFeed(customer, id));
            call.awaitDepositIf(_ -> true);
            leader.groups.reserve(customer, groupId, requests, revisions, call);
        });
    }

    @Override
    public void getFeed(String customer, String feedId, Consumer<Reply<FeedStatus>> callback) {
        handleFeedCall(customer, feedId, callback, (feeds, call) -> feeds.getFeed(customer, feedId, call));
    }

    @Override
    public void reviseFeed(
            String customer,
            String feedId,
            String revisionId,
            FeedRevision revision,
            Consumer<Reply<GroupStatus>> callback) {
        handleCustomerCall(RecoveryPhase.ADMITTING, callback, (leader, call) -> {
            leader.guard.checkFeed(customer, feedId);
            call.awaitDepositIf(_ -> true);
            leader.feedHandler.reviseFeed(customer, feedId, revisionId, revision, call);
        });
    }

    @Override
    public void getRevision(String customer, String feedId, String revisionId, Consumer<Reply<GroupStatus>> callback) {
        handleFeedCall(customer, feedId, callback, (feeds, call) -> {
            call.awaitDepositIf(_ -> true);
            feeds.getRevision(customer, feedId, revisionId, call);
        });
    }

    @Override
    public void quoteRevision(
            String customer, String feedId, FeedRevision revision, Consumer<Reply<FeedStatus>> callback) {
        handleCustomerCall(RecoveryPhase.ADMITTING, callback, (leader, call) -> {
            leader.guard.checkFeed(customer, feedId);
            leader.feedHandler.quoteRevision(customer, feedId, revision, call);
        });
    }

    @Override
    public void releaseFeed(String customer, String feedId, long waitedMs, Consumer<Reply<FeedStatus>> callback) {
        handleFeedCall(customer, feedId, callback, (feeds, call) -> {
            call.awaitDepositIf(_ -> true);
            feeds.releaseFeed(customer, feedId, waitedMs, call);
        });
    }

    @Override
    public void quoteFeedRelease(String customer, String feedId, Consumer<Reply<FeedStatus>> callback) {
        handleFeedCall(customer, feedId, callback, (feeds, call) -> feeds.quoteRelease(customer, feedId, call));
    }

    @Override
    public void getGroup(String customer, String groupId, Consumer<Reply<GroupStatus>> callback) {
        handleCustomerCall(RecoveryPhase.RECOVERED, callback, (leader, call) -> {
            call.awaitDepositIf(_ -> true);
            leader.groups.getGroup(customer, groupId, call);
        });
    }

    @Override
    public void awaitReservationListing(String customer, Consumer<Reply<Long>> callback) {
        handleCustomerCall(
                RecoveryPhase.RECOVERED,
                callback,
                (leader, call) -> leader.customers.awaitReservationListing(customer, call));
    }

    @Override
    public void changeConfig(String actor, ConfigChange change, Consumer<Reply<DomainConfig>> callback) {
        handleCall(callback, (leader, call) -> {
            leader.guard.checkConfigChange(change);
            leader.operators.changeConfig(actor, change, call);
            if (change.hasPutDescriptor()) {
                leader.terminations.writeOffOrphanedHolds();
                leader.directory.requestOffers();
            }
        });
    }

    @Override
    public void listEvents(String feed, long afterSeq, long waitMs, Consumer<Reply<List<Event>>> callback) {
        handleGatedCall(callback, (leader, call) -> {
            if (!feed.isEmpty()) {
                leader.guard.checkConfigCurrent();
                leader.guard.checkPhase(RecoveryPhase.COLLECTED);
            }
            leader.feeds.listEvents(feed, afterSeq, waitMs, call);
        });
    }

    @Override
    public void putOutage(String actor, Outage outage, Consumer<Reply<Outage>> callback) {
        handleGatedCall(callback, (leader, call) -> {
            call.awaitDepositIf(_ -> true);
            leader.outages.putOutage(actor, outage, call);
        });
    }

    @Override
    public void getOutage(String id, Consumer<Reply<Outage>> callback) {
        handleGatedCall(callback, (leader, call) -> {
            leader.guard.checkPhase(RecoveryPhase.COLLECTED);
            leader.outages.getOutage(id, call);
        });
    }

    @Override
    public void withdrawOutage(String actor, String id, Consumer<Reply<Boolean>> callback) {
        handleGatedCall(callback, (leader, call) -> {
            // A deposit that returns later would declare the outage again.
            leader.guard.checkPhase(RecoveryPhase.COLLECTED);
            call.awaitDepositIf(_ -> true);
            leader.outages.withdrawOutage(actor, id, call);
        });
    }

    @Override
    public void terminate(String actor, String reservationId, String reason, Consumer<Reply<Termination>> callback) {
        handleGatedCall(callback, (leader, call) -> {
            leader.guard.checkPhase(RecoveryPhase.COLLECTED);
            call.awaitDepositIf(_ -> true);
            leader.terminations.terminate(actor, reservationId, reason, call);
        });
    }

    @Override
    public void writeOff(String actor, String neighbourId, String reason, Consumer<Reply<WriteOffResult>> callback) {
        handleCall(callback, (leader, call) -> {
            leader.guard.checkNotSuspended();
            Identifiers.checkName("neighbour", neighbourId);
            call.awaitDepositIf(_ -> true);

            leader.terminations.writeOff(actor, neighbourId, reason, call);
        });
    }

    @Override
    public void getRecovery(Consumer<Reply<RecoveryReport>> callback) {
        handleCall(
                callback,
                (leader, call) -> call.completeAfterBarrier(new Reply.Success<>(leader.recovery.createReport())));
    }

    @Override
    public void resumeAdmission(String actor, ResumeOptions resumeOptions, Consumer<Reply<RecoveryReport>> callback) {
        handleCall(callback, (leader, call) -> leader.recovery.resumeAdmission(actor, resumeOptions, call));
    }

    @Override
    public void addSecrets(
            String actor, List<Secret> secrets, boolean abandonsMissing, Consumer<Reply<SecretReport>> callback) {
        handleGatedCall(callback, (leader, call) -> {
            boolean lackedSecrets = state.getHeaderView().getRecovery().getMissingSecretIdsCount() > 0;
            SecretRotation rotation = leader.recovery.getSecretRotation();
            rotation.addSecrets(
                    actor,
                    secrets,
                    abandonsMissing,
                    () -> call.completeAfterBarrier(new Reply.Success<>(rotation.createReport())));
            if (lackedSecrets) {
                // Each evidence may replace the handlers.
                sessions.listConnected()
                        .forEach(id ->
                                Objects.requireNonNull(leadership).recovery.reexamineEvidence(id));
            }
        });
    }

    @Override
    public void getWitnesses(Consumer<Reply<WitnessReport>> callback) {
        handleWitnessCall(callback, _ -> {});
    }

    @Override
    public void pinWitnesses(List<String> neighbourIds, Consumer<Reply<WitnessReport>> callback) {
        handleWitnessCall(callback, leader -> {
            leader.guard.checkPhase(RecoveryPhase.ADMITTING);
            leader.witnesses.getSelector().pinWitnesses(neighbourIds);
        });
    }

    @Override
    public void recordBackup(long timeMs, Consumer<Reply<WitnessReport>> callback) {
        handleWitnessCall(callback, leader -> leader.recovery.recordBackup(timeMs));
    }

    @Override
    public @Nullable WitnessReport findLocalWitnessReport() {
        return leadership == null ? null : leadership.witnesses.getSelector().createReport();
    }

    private void handleWitnessCall(Consumer<Reply<WitnessReport>> callback, Consumer<Leadership> change) {
        handleCall(callback, (leader, call) -> {
            change.accept(leader);
            call.completeAfterBarrier(
                    new Reply.Success<>(leader.witnesses.getSelector().createReport()));
        });
    }

    @Override
    public void storeDocument(String name, ByteString content, Consumer<Reply<Boolean>> callback) {
        handleCall(callback, (leader, call) -> leader.operators.storeDocument(name, content, call));
    }

    @Override
    public <T> void read(Function<DomainView, T> query, Consumer<Reply<T>> callback) {
        handleCall(
                callback,
                (leader, call) -> call.completeAfterBarrier(new Reply.Success<>(query.apply(getLocalView()))));
    }

    @Override
    public DomainView getLocalView() {
        return new StateView(state, environment, options, leadership == null ? null : leadership.clockGuard);
    }

    /** A feed is not whole while a recovery may still return some of its reservations. */
    private <T> void handleFeedCall(
            String customer,
            String feedId,
            Consumer<Reply<T>> callback,
            BiConsumer<FeedHandler, PendingCall<T>> handler) {
        handleCustomerCall(RecoveryPhase.RECOVERED, callback, (leader, call) -> {
            leader.guard.checkFeed(customer, feedId);
            handler.accept(leader.feedHandler, call);
        });
    }

    /** As {@link #handleGatedCall}, but fails before {@code minPhase}, and while the customer's token may be a revoked one. */
    private <T> void handleCustomerCall(
            RecoveryPhase minPhase, Consumer<Reply<T>> callback, BiConsumer<Leadership, PendingCall<T>> handler) {
        handleGatedCall(callback, (leader, call) -> {
            leader.guard.checkConfigCurrent();
            leader.guard.checkPhase(minPhase);
            handler.accept(leader, call);
        });
    }

    /** As {@link #handleCall}, once the {@link StartupGate} is open. A call that times out before is dropped. */
    private <T> void handleGatedCall(Consumer<Reply<T>> callback, BiConsumer<Leadership, PendingCall<T>> handler) {
        Leadership current = leadership;
        if (current == null || !current.guard.getGate().isClosed()) {
            handleCall(callback, handler);
            return;
        }
        StartupGate gate = current.guard.getGate();
        Object key = new Object();
        this.<T>handleCall(
                reply -> callback.accept(
                        gate.cancelTask(key) && leadership == current
                                ? new Reply.Failure<>(Reply.Kind.UNAVAILABLE, "", current.guard.describeSuspension())
                                : reply),
                (leader, call) -> gate.delayTask(key, () -> call.runHandler(() -> handler.accept(leader, call))));
    }

    private <T> void handleCall(Consumer<Reply<T>> callback, BiConsumer<Leadership, PendingCall<T>> handler) {
        if (leadership == null) {
            callback.accept(
                    new Reply.Failure<>(Reply.Kind.NOT_LEADER, "", "this node is not the leader of " + domainId));
        }
        runAsLeader(leader -> {
            PendingCall<T> call = leader.calls.open(callback);
            call.runHandler(() -> handler.accept(leader, call));
        });
    }

    private void runAsLeader(Consumer<Leadership> handler) {
        Leadership leader = leadership;
        if (leader != null) {
            handler.accept(leader);
            leader.scheduler.runTasks();
        }
    }
}
