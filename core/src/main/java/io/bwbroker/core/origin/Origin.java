package io.bwbroker.core.origin;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.model.codec.AttemptSignal;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.origin.attempts.Attempts;
import io.bwbroker.core.origin.attempts.Operation;
import io.bwbroker.core.origin.attempts.Sequences;
import io.bwbroker.core.origin.calls.CustomerHandler;
import io.bwbroker.core.origin.calls.FeedHandler;
import io.bwbroker.core.origin.calls.GroupHandler;
import io.bwbroker.core.origin.calls.PartialReleases;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.flow.FlowControl;
import io.bwbroker.core.origin.negotiation.Negotiations;
import io.bwbroker.core.origin.negotiation.PlanQuoter;
import io.bwbroker.core.origin.rebuild.DepositRebuilder;
import io.bwbroker.core.origin.rebuild.ReservationRebuilder;
import io.bwbroker.core.origin.releases.PendingReleases;
import io.bwbroker.core.origin.releases.Release;
import io.bwbroker.core.origin.releases.Releases;
import io.bwbroker.core.origin.requests.RequestResolver;
import io.bwbroker.core.origin.reroutes.DisruptionRecorder;
import io.bwbroker.core.origin.reroutes.Rerouter;
import io.bwbroker.core.origin.reroutes.RiskGroupMonitor;
import io.bwbroker.core.origin.reroutes.TerminationRecorder;
import io.bwbroker.core.origin.traces.SetupTracer;
import io.bwbroker.core.origin.transactions.OpenOperations;
import io.bwbroker.core.origin.transactions.Resumer;
import io.bwbroker.core.origin.transactions.Transaction;
import io.bwbroker.core.origin.transactions.Transactions;
import io.bwbroker.core.signalling.FeatureLevels;
import io.bwbroker.core.signalling.OriginListener;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.signalling.SignalFilter;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.SignalBatches;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Creates the components of the origin for one leadership, and dispatches the signals of its attempts to them. Only the wiring of the broker uses it. */
public final class Origin implements OriginListener, Releases.Resumption {
    private final DomainState state;
    private final LeaderLog log;
    private final StoreReader reader;
    private final BrokerEnvironment environment;
    private final Participant participant;
    private final Feeds feeds;
    private final RequestResolver resolver;
    private final FlowControl flowControl;
    private final Sequences sequences;
    private final Attempts attempts;
    private final Negotiations negotiations;
    private final Releases releases;
    private final PendingReleases pendingReleases;
    private final Transactions transactions;
    private final Resumer resumer;
    private final OpenOperations operations;
    private final ClockGuard clockGuard;
    private final CustomerHandler customers;
    private final GroupHandler groups;
    private final FeedHandler feedHandler;

    /** A recovery confirms the reservations of a feed one by one. */
    private final SignalBatches inheritedCommits;

    public Origin(
            DomainState state,
            LeaderLog log,
            StoreReader reader,
            Scheduler scheduler,
            ClockGuard clockGuard,
            BrokerEnvironment environment,
            BrokerOptions options,
            SignalFilter filter,
            FeatureLevels featureLevels) {
        this.state = state;
        this.log = log;
        this.reader = reader;
        this.clockGuard = clockGuard;
        this.environment = environment;
        participant = new Participant(
                state, log, reader, scheduler, clockGuard, environment, options, this, filter, featureLevels);
        inheritedCommits = new SignalBatches(reader);
        flowControl = new FlowControl(state, scheduler, environment, options);
        feeds = new Feeds(state, reader, clockGuard, environment);
        resolver = new RequestResolver(state, log, environment, feeds);
        sequences = new Sequences(environment, feeds);
        attempts = new Attempts(state.getDomainId(), scheduler, participant);
        negotiations =
                new Negotiations(state, log, scheduler, environment, participant, feeds, resolver, sequences, attempts);
        releases = new Releases(log, scheduler, participant, feeds, flowControl, attempts, this);
        pendingReleases = new PendingReleases(log, scheduler, feeds, releases);
        transactions = new Transactions(
                state,
                reader,
                scheduler,
                environment,
                participant,
                feeds,
                resolver,
                flowControl,
                sequences,
                attempts,
                negotiations,
                releases,
                pendingReleases);
        resumer = transactions.getResumer();
        operations = transactions.getOperations();
        PlanQuoter planQuoter = new PlanQuoter(state, feeds, resolver, flowControl, negotiations);
        PartialReleases partialReleases =
                new PartialReleases(log, environment, feeds, sequences, planQuoter, releases, transactions);
        customers = new CustomerHandler(
                state,
                log,
                reader,
                environment,
                scheduler,
                feeds,
                resolver,
                flowControl,
                negotiations,
                releases,
                pendingReleases,
                transactions,
                resumer,
                operations,
                partialReleases);
        groups = new GroupHandler(
                log,
                state,
                scheduler,
                feeds,
                resolver,
                flowControl,
                sequences,
                planQuoter,
                releases,
                pendingReleases,
                transactions,
                operations,
                customers);
        feedHandler = new FeedHandler(
                state,
                log,
                scheduler,
                feeds,
                resolver,
                planQuoter,
                releases,
                transactions,
                operations,
                customers,
                groups);
    }

    public Participant getParticipant() {
        return participant;
    }

    public Resumer getResumer() {
        return resumer;
    }

    public CustomerHandler getCustomerHandler() {
        return customers;
    }

    public GroupHandler getGroupHandler() {
        return groups;
    }

    public FeedHandler getFeedHandler() {
        return feedHandler;
    }

    public SetupTracer createSetupTracer() {
        return new SetupTracer(
                log.getTerm(), reader.scheduler(), attempts.getRecentSetups(), participant.getTraceRelay());
    }

    public ReservationRebuilder createReservationRebuilder() {
        return new ReservationRebuilder(state, log, environment, feeds, transactions, operations);
    }

    public DepositRebuilder createDepositRebuilder() {
        return new DepositRebuilder(state, log, environment, feeds, transactions, operations);
    }

    public RiskGroupMonitor createRiskGroupMonitor(BooleanSupplier operating) {
        RiskGroupMonitor monitor = new RiskGroupMonitor(state, reader, feeds, operating);
        resumer.addResumeListener(monitor::startPassIfDue);
        return monitor;
    }

    /** Nothing is rerouted while {@code operating} is false. */
    public DisruptionRecorder createDisruptionRecorder(BooleanSupplier operating, BooleanSupplier complete) {
        Rerouter rerouter = new Rerouter(
                reader,
                clockGuard,
                state,
                environment,
                feeds,
                resolver,
                flowControl,
                sequences,
                negotiations,
                pendingReleases,
                transactions,
                resumer,
                operations,
                operating);
        TerminationRecorder terminations =
                new TerminationRecorder(state, log, environment, participant, feeds, releases, transactions, resumer);
        return new DisruptionRecorder(
                state, log, reader, clockGuard, feeds, transactions, rerouter, terminations, complete);
    }

    @Override
    public Sweep<?> getSweep() {
        return resumer.getSweep();
    }

    @Override
    public Operation resumeCommit(Reservation committing) {
        resumer.resumeDecided(committing);
        return Objects.requireNonNull(transactions.findMember(Reservations.createKey(committing)));
    }

    @Override
    public void onUpstreamSignal(AttemptSignal signal) {
        Operation operation = attempts.findOperation(signal.attempt());
        if (signal.type() == Signal.Type.SUPERSEDED) {
            releases.onSuperseded(signal.attempt().toByteString());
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
        if (ReleaseStatuses.isPresumed(credited)) {
            Reservation releasing =
                    Objects.requireNonNull(feeds.findReservation(local.getCustomer(), local.getRequestId()));
            log.append(LogRecord.newBuilder().addRelatedReservations(releasing));
        }
    }
}
