package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.NeighbourListener;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.core.model.codec.AttemptSignal;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.codec.ReceiptList;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DecisionFactory;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.PathMonitor;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.PathMarker;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A domain's part in every attempt that crosses it, the origin's own included. It dispatches signals, and recovers
 * those that were lost. Timers only cause retransmission, so safety needs no clock.
 */
public final class Participant implements NeighbourListener {
    private final String domainId;
    private final int term;
    private final StoreReader reader;
    private final Scheduler scheduler;
    private final ParticipationTable participations;
    private final SignalFilter filter;
    private final FeatureLevels featureLevels;
    private final SignalSender sender;
    private final PendingConfirmations confirmations;
    private final HoldHandler holds;
    private final CommitHandler commits;
    private final ReleaseHandler releases;
    private final ProbeHandler probes;
    private final VoteCollector votes;
    private final StallMonitor stalls;
    private final SignalPrefetcher prefetcher;
    private final MarkerRelay markers;
    private final TraceRelay traces;

    private Consumer<LocalAttempt> abortedListener = _ -> {};
    private Consumer<LocalAttempt> releasedListener = _ -> {};
    private Consumer<LocalAttempt> presumedListener = _ -> {};

    /** Takes over the holds in the state. */
    public Participant(
            DomainState state,
            LeaderLog log,
            StoreReader reader,
            Scheduler scheduler,
            ClockGuard clockGuard,
            BrokerEnvironment environment,
            BrokerOptions options,
            OriginListener origin,
            SignalFilter filter,
            FeatureLevels featureLevels) {
        domainId = state.getDomainId();
        term = log.getTerm();
        this.reader = reader;
        this.scheduler = scheduler;
        this.filter = filter;
        this.featureLevels = featureLevels;

        DecisionFactory decisions = new DecisionFactory(state, environment);
        Keyring keyring = new Keyring(state.getSecretTable());
        CommitReceipts receipts = new CommitReceipts(log, keyring, environment);

        participations = new ParticipationTable(scheduler);
        Admitter admitter = new Admitter(state, log, clockGuard, environment, options, keyring, participations);
        sender = new SignalSender(log, scheduler, environment, origin);
        RefusalRecorder refusals = new RefusalRecorder(log, decisions, sender, environment);
        releases = ReleaseHandler.create(
                state,
                log,
                clockGuard,
                environment,
                sender,
                keyring,
                featureLevels,
                local -> presumedListener.accept(local));
        confirmations = new PendingConfirmations(log);
        holds = new HoldHandler(
                participations,
                log,
                decisions,
                scheduler,
                admitter,
                sender,
                keyring,
                refusals,
                receipts,
                releases.replaced(),
                confirmations);
        votes = new VoteCollector(participations, log, holds, refusals);

        commits = new CommitHandler(
                participations,
                log,
                clockGuard,
                environment,
                sender,
                keyring,
                receipts,
                releases.replaced(),
                new WrittenOffCommits(state, log, sender));
        probes = new ProbeHandler(log, decisions, admitter, sender, refusals);
        stalls = new StallMonitor(participations, sender, scheduler, environment);
        prefetcher = new SignalPrefetcher(reader);
        PathMonitor pathMonitor = scheduler.getOutbox().getPathMonitor();
        markers = new MarkerRelay(domainId, log, environment, sender, featureLevels, prefetcher, pathMonitor);
        pathMonitor.setTransport(markers);
        traces = new TraceRelay(domainId, environment, sender, featureLevels);
        for (LoggedHold hold : state.getHolds().getLoggedHolds()) {
            LocalAttempt local =
                    new LocalAttempt(hold.getAttempt(), hold.getExtension().getContext());
            participations.add(local, hold, log.getOpenEntry());
        }
        stalls.ensureScheduled();
    }

    public FeatureLevels getFeatureLevels() {
        return featureLevels;
    }

    public TraceRelay getTraceRelay() {
        return traces;
    }

    /** Returns the undecided attempts that originate here. */
    public List<LocalAttempt> listOwnAttempts() {
        return participations.listAll().stream()
                .filter(participation -> participation.local.isOrigin() && participation.isHolding())
                .map(participation -> participation.local)
                .toList();
    }

    /** Starts or repeats a {@code HOLD}, {@code RECOVER}, {@code PROBE} or {@code QUOTE}, or ends it with {@code ABORT}. */
    public void sendFromOrigin(LocalAttempt local, Signal.Type type) {
        dispatchSignal(
                local,
                local.createPlainSignal(type, OfferList.EMPTY, ReceiptList.EMPTY),
                participations.find(local.getAttemptKey()));
    }

    /** Ends a {@code HOLD} of this leader. In a race most never leave the origin, and those need no {@code ABORT}. */
    public void withdrawHold(LocalAttempt local) {
        if (participations.contains(local)) {
            sendFromOrigin(local, Signal.Type.ABORT);
        } else {
            holds.dropAttempt(local);
        }
    }

    /** Returns an action that appends the origin's decision with a time. {@code derivable} means that {@code decided} adds only its path and prices to the request. */
    public LongConsumer prepareDecision(
            LocalAttempt local, List<Offer> offers, Reservation decided, boolean derivable) {
        Participation participation =
                Objects.requireNonNull(participations.find(local.getAttemptKey()), "the origin has no hold");
        LongConsumer appender = commits.prepareDecision(participation, OfferList.copyOf(offers), decided, derivable);
        return timeMs -> {
            appender.accept(timeMs);
            holds.scheduleQueueCheck();
        };
    }

    /** {@code appender} appends the confirmation of {@code members}. A {@code HOLD} that replaces one of them waits until it is durable. */
    public void appendConfirmation(List<Reservation> members, Runnable appender) {
        confirmations.appendConfirmation(
                members.stream().map(Reservation::getAttempt).toList(), appender);
    }

    public void sendCommit(LocalAttempt local) {
        commits.forwardCommit(local);
        stalls.ensureScheduled();
    }

    /** Starts or repeats the release of the {@code RELEASING} reservation in {@code record}, which becomes the release record. */
    public void release(LocalAttempt local, LogRecord.Builder record) {
        releases.onRelease(local, createRelease(record.getReservation()), record);
        holds.scheduleQueueCheck();
    }

    /** As {@link #release}, in this domain alone. The signal waits for a later call of that. */
    public void recordRelease(LocalAttempt local, LogRecord.Builder record) {
        Signal release = createRelease(record.getReservation()).toBuilder()
                .setReleaseWaitS(ClockGuard.MAX_RELEASE_WAIT_S)
                .build();
        releases.recordRelease(local, release, record);
        holds.scheduleQueueCheck();
    }

    private Signal createRelease(Reservation releasing) {
        Signal.Builder signal = Disruptions.addDisruptions(Signal.newBuilder(), releasing.getDisruptionsList())
                .setReleasedAtS(releasing.getReleasedAtS());
        Reservation replacement = releasing.getReplacedBy().isEmpty()
                ? Reservation.getDefaultInstance()
                : reader.log()
                        .findReservation(
                                StoreKeys.createReservationKey(releasing.getCustomer(), releasing.getReplacedBy()));
        // A recovery may not have returned the replacement yet.
        if (replacement != null
                && (releasing.getReplacedBy().isEmpty()
                        || !replacement.getAttempt().isEmpty())) {
            signal.setReplacementAttempt(replacement.getAttempt());
        }
        return signal.build();
    }

    /** Releases the attempt in this domain and downstream, without a word from upstream. */
    public void terminate(LocalAttempt local, Disruption termination) {
        releases.terminate(local, termination);
        holds.scheduleQueueCheck();
    }

    /** Sends the {@code RELEASE} of a released attempt again, or presumes its answer if the next domain is written off. */
    public void continueRelease(LocalAttempt local) {
        releases.continueRelease(local, Objects.requireNonNull(reader.log().findAttemptRecord(local)));
    }

    /** Returns whether the upstream neighbour is written off, and this domain and all that follow it have written their credits. */
    public boolean isSettledWithoutUpstream(LocalAttempt local) {
        AttemptRecord attemptRecord =
                sender.isWrittenOff(local.getUpstreamDomain()) ? reader.log().findAttemptRecord(local) : null;
        return attemptRecord != null && ReleaseStatuses.isCredited(attemptRecord);
    }

    public boolean isConnected(String neighbourId) {
        return sender.isConnected(neighbourId);
    }

    /** As {@link SignalSender#getAbsenceMs}. */
    public long getAbsenceMs(String neighbourId) {
        return sender.getAbsenceMs(neighbourId);
    }

    /** {@code listener} receives each attempt whose {@code RELEASE} the next domain has answered. */
    public void setReleasedListener(Consumer<LocalAttempt> listener) {
        releasedListener = listener;
    }

    /** {@code listener} receives each attempt whose presumed credits have changed, so that the next domain is owed them. */
    public void setPresumedListener(Consumer<LocalAttempt> listener) {
        presumedListener = listener;
    }

    /** Appends the adjustments of {@code deposited} that this domain lacks, if it has the credit. */
    public void recoverAdjustments(LocalAttempt local, AttemptRecord deposited) {
        AttemptRecord stored = reader.log().findAttemptRecord(local);
        if (stored != null && ReleaseStatuses.isCredited(stored)) {
            releases.presumptions().recoverAdjustments(local, stored, deposited);
        }
    }

    /** Returns the attempts across the border with {@code neighbourId} that are held, or committed and not yet acknowledged. */
    public List<LocalAttempt> listBorderAttempts(String neighbourId) {
        return participations.listAll().stream()
                .map(participation -> participation.local)
                .filter(local -> local.getUpstreamDomain().equals(neighbourId)
                        || local.getDownstreamDomain().equals(neighbourId))
                .toList();
    }

    /** {@code listener} receives each written-off hold or terminated allocation of which no downstream domain keeps anything. */
    public void setAbortedListener(Consumer<LocalAttempt> listener) {
        abortedListener = listener;
    }

    /** {@code listener} receives each new hold that overlaps a replaced allocation, before this domain votes on it. */
    public void setOverlapListener(Consumer<Hold> listener) {
        holds.setOverlapListener(listener);
    }

    /** Gives up the hold of {@code local}, which does not originate here. Its refusal has the reason of {@code writeOff}. */
    public void writeOffHold(LocalAttempt local, Disruption writeOff) {
        holds.writeOff(Objects.requireNonNull(participations.find(local.getAttemptKey())), writeOff.getReason());
    }

    /** As {@link SignalSender#isUnacknowledged}. */
    public boolean isUnacknowledged(LocalAttempt local) {
        return sender.isUnacknowledged(local);
    }

    /** Frees the allocations that {@code hold} replaces or shares load with, for a commit that is recovered. */
    public void freeReplacedAllocations(Hold hold) {
        releases.replaced().freeReplacedAllocations(hold);
    }

    /** Returns the unresolved hold of the attempt, if there is one. */
    public @Nullable Hold findHold(LocalAttempt local) {
        Participation participation = participations.find(local.getAttemptKey());
        return participation != null && participation.isHolding() ? participation.hold.toHold() : null;
    }

    /** Returns whether the attempt has a hold for which no leader of this domain has voted. */
    public boolean hasUnansweredHold(LocalAttempt local) {
        Participation participation = participations.find(local.getAttemptKey());
        return participation != null && participation.revocable;
    }

    /** Nobody can have relied on these holds. Their origins learn of it when they repeat {@code HOLD}. */
    public void dropUnansweredHolds() {
        for (Participation participation : participations.listAll()) {
            if (participation.revocable) {
                holds.dropAttempt(participation.local);
            }
        }
    }

    /** The caller appends the record that replaces the attempt's hold, if it has one. */
    public void forgetAttempt(LocalAttempt local) {
        participations.remove(local);
    }

    /** Answers as for {@code RECOVER}, without asking the filter. */
    public void answerRecover(LocalAttempt local) {
        votes.onRecover(local);
    }

    /** At the origin: sends {@code ABORT} unless the attempt is in progress or committed, whatever its term. */
    public void abortUnknownAttempt(LocalAttempt local) {
        if (!participations.contains(local)) {
            holds.onAbort(local);
        }
    }

    @Override
    public void onSignal(String neighbourId, Signal signal) {
        onAttemptSignal(neighbourId, AttemptSignal.fromMessage(signal));
    }

    /** As {@link ParticipationTable#prefetch}. */
    public void prefetchParticipations(List<PeerSignal> signals) {
        participations.prefetch(signals);
    }

    public void onAttemptSignal(String neighbourId, AttemptSignal signal) {
        Participation participation = participations.find(signal.attempt());
        LocalAttempt local =
                participation != null ? participation.local : LocalAttempt.parse(signal.attempt(), domainId);
        String problem =
                local == null ? "the attempt is malformed" : SignalValidator.findProblem(neighbourId, local, signal);
        if (local == null || problem != null) {
            sender.logRejection(local, signal.type() + " from " + neighbourId + ": " + problem);
        } else if (participation != null
                || !needsAttemptRecord(signal.type())
                || reader.isAttemptRecordResident(local)) {
            filterAndDispatch(local, signal, participation);
        } else {
            prefetcher.prefetch(
                    neighbourId,
                    local,
                    signal,
                    () -> filterAndDispatch(local, signal, participations.find(local.getAttemptKey())));
        }
    }

    public void onMarker(String neighbourId, PathMarker marker) {
        markers.onMarker(neighbourId, marker);
    }

    /** Repeats at once what the previous session may have lost. */
    @Override
    public void onNeighbourConnected(String neighbourId) {
        sender.markConnected(neighbourId);
        for (Participation participation : participations.listAll()) {
            LocalAttempt local = participation.local;
            // The origin has its signals in the outbox.
            if (!local.isOrigin() && neighbourId.equals(local.getDownstreamDomain())) {
                if (participation.isHolding()) {
                    holds.forwardHold(participation);
                } else {
                    commits.forwardCommit(local);
                }
            } else if (neighbourId.equals(local.getUpstreamDomain()) && participation.isHolding()) {
                stalls.startInquiry(participation);
            }
        }
    }

    @Override
    public void onNeighbourDisconnected(String neighbourId) {
        sender.markDisconnected(neighbourId);
        // Tells the origins as soon as the neighbour counts as down, rather than at their next retransmission.
        scheduler.schedule(sender.getFailoverGraceMs(neighbourId), () -> {
            for (Participation participation : participations.listAll()) {
                if (participation.isHolding() && neighbourId.equals(participation.local.getDownstreamDomain())) {
                    sender.reportIfUnreachable(participation.local);
                }
            }
        });
    }

    private void filterAndDispatch(LocalAttempt local, AttemptSignal signal, @Nullable Participation participation) {
        if (signal.isPlain()) {
            local.recordNumber(signal);
        }
        if (!filter.interceptSignal(local, signal, participation != null)) {
            dispatchSignal(
                    signal.extension().hasContext()
                            ? local.withContext(signal.extension().getContext())
                            : local,
                    signal,
                    participation);
        }
    }

    private void dispatchSignal(LocalAttempt local, AttemptSignal received, @Nullable Participation participation) {
        Signal signal = received.extension();
        switch (received.type()) {
            case HOLD -> holds.onHold(local);
            case RECOVER -> votes.onRecover(local);
            case HELD -> holds.onHeld(participation, received.offers());
            case REFUSED -> holds.onRefused(participation, signal.getRefusal());
            case ABORT -> {
                if (signal.getDisruptionsCount() == 0) {
                    holds.onAbort(local);
                } else {
                    onWrittenOff(local, signal.getDisruptions(0));
                }
            }
            case ABORTED -> {
                if (releases.onAborted(local, signal.getDisruptions(0))) {
                    releasedListener.accept(local);
                } else if (signal.getDisruptions(0).getDomain().equals(domainId)) {
                    abortedListener.accept(local);
                } else {
                    sender.sendUpstream(local, signal);
                }
            }
            case INQUIRE -> onInquire(local);
            case COMMIT -> {
                commits.onCommit(local, received.offers(), received.receipts());
                holds.scheduleQueueCheck();
            }
            case COMMITTED -> commits.onCommitted(local);
            case RELEASE -> onRelease(local, signal);
            case RELEASED -> {
                if (releases.onFreed(local, signal)) {
                    abortedListener.accept(local);
                } else if (!signal.getCreditDeferred()) {
                    releases.onReleased(local, signal);
                    releasedListener.accept(local);
                }
            }
            case SUPERSEDE -> {
                releases.replaced().onSupersede(local);
                holds.scheduleQueueCheck();
            }
            case SUPERSEDED -> releases.replaced().onSuperseded(local);
            case PROBE, QUOTE -> {
                if (participation == null) {
                    probes.onProbe(local, received.type());
                }
            }
            case CLEAR -> probes.onClear(local, signal);
            case PROBE_REFUSED -> probes.onProbeRefused(local, signal.getRefusal());
            case BLOCKED, BUSY, OVERLOADED, QUEUED, UNREACHABLE -> {
                // Feature level 0 reports the progress of a release as a QUEUED with release times.
                if (signal.getReleaseTimesSCount() == 0) {
                    probes.forgetProbe(local, signal.getType());
                    sender.sendUpstream(local, signal);
                }
            }
            case DISRUPTED, NOTED, VERIFY, TYPE_UNSPECIFIED, UNRECOGNIZED ->
                throw new IllegalArgumentException("type=" + signal.getType());
        }
        stalls.ensureScheduled();
    }

    /** No {@code COMMIT} follows a write-off, so its {@code RELEASE} aborts an attempt that this domain has not committed. */
    private void onRelease(LocalAttempt local, Signal signal) {
        Disruption writeOff = WrittenOffCommits.findWriteOff(signal.getDisruptionsList());
        if (writeOff != null && isHeldOrAborted(local)) {
            onWrittenOff(local, writeOff);
        }
        releases.onRelease(local, signal, LogRecord.newBuilder());
        holds.scheduleQueueCheck();
    }

    private boolean isHeldOrAborted(LocalAttempt local) {
        AttemptRecord attemptRecord = reader.log().findAttemptRecord(local);
        return attemptRecord == null ? findHold(local) != null : !attemptRecord.hasHold();
    }

    /** An upstream domain has written the attempt off. This one may have forwarded {@code COMMIT} before a failover lost its own record. */
    private void onWrittenOff(LocalAttempt local, Disruption writeOff) {
        if (findHold(local) != null) {
            writeOffHold(local, writeOff);
        }
        releases.onAbort(local, writeOff);
        holds.scheduleQueueCheck();
    }

    /** Rule 2: only the origin may presume an abort, and only for an attempt that it can no longer decide. */
    private void onInquire(LocalAttempt local) {
        AttemptRecord attemptRecord = findHold(local) == null ? reader.log().findAttemptRecord(local) : null;
        Disruption writeOff =
                attemptRecord == null ? null : WrittenOffCommits.findWriteOff(attemptRecord.getDisruptionsList());
        if (writeOff != null) {
            releases.signals().sendAbort(local, writeOff);
            return;
        }
        if (commits.forwardCommit(local) || holds.abortIfWrittenOff(local)) {
            return;
        }
        if (!local.isOrigin()) {
            // A holder sends inquiries of its own.
            if (!participations.contains(local)) {
                sender.sendUpstream(local, Signal.Type.INQUIRE);
            }
        } else if (local.attempt().getTerm() <= term && !participations.contains(local)) {
            holds.sendAbort(local);
        }
    }

    private static boolean needsAttemptRecord(Signal.Type type) {
        return switch (type) {
            case HOLD, RECOVER, COMMIT, COMMITTED, ABORT, ABORTED, INQUIRE, RELEASE, RELEASED, SUPERSEDE, SUPERSEDED ->
                true;
            default -> false;
        };
    }
}
