package io.bwbroker.core.signalling;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.NeighbourListener;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.state.LeaderContext;
import io.bwbroker.core.state.RecentLatency;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Signal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A domain's part in every attempt that crosses it, the origin's own included. It dispatches signals, and recovers
 * those that were lost. Timers only cause retransmission, so safety needs no clock.
 */
public final class Participant implements NeighbourListener {
    private static final long MIN_INQUIRY_INTERVAL_MS = 400;
    private static final long MAX_UNQUEUED_INQUIRY_INTERVAL_MS = 800;
    private static final long QUEUED_HOLD_LIFETIME_MS = 100;

    /** After this long, a commit that was not acknowledged is left to the origin's retransmission. */
    private static final long COMMIT_RETENTION_MS = 10_000;

    /** Longer than the setup deadline, by which a reachable origin has resolved every hold. */
    private static final long STALL_REPORT_DELAY_MS = 5000;

    private static final int MAX_PENDING_PREFETCHES = 16_384;

    private final LeaderContext context;
    private final Map<ByteString, Participation> participations = new LinkedHashMap<>();
    private final SignalFilter filter;
    private final SignalSender sender;
    private final HoldHandler holds;
    private final CommitHandler commits;
    private final ReleaseHandler releases;
    private final ProbeHandler probes;
    private final RecoveryHandler recoveries;
    private final Scheduler.PeriodicCheck stallCheck;
    /** The time from a hold to its COMMIT. */
    private final RecentLatency holdLifetime = new RecentLatency();

    private int pendingPrefetchCount;

    /** Takes over the holds in the state. */
    public Participant(LeaderContext context, OriginListener origin, SignalFilter filter) {
        this.context = context;
        this.filter = filter;
        ReceiptSealer sealer = new ReceiptSealer(context.state().getHeader());
        OfferSigner signer = new OfferSigner(context.state().getHeader());
        sender = new SignalSender(context, origin);
        RefusalRecorder refusals = new RefusalRecorder(context, sender);
        holds = new HoldHandler(context, participations, sender, signer, refusals);
        recoveries = new RecoveryHandler(context, participations, sender, holds, refusals);
        releases = new ReleaseHandler(context, sender, sealer);
        commits = new CommitHandler(context, participations, sender, signer, sealer, releases);
        probes = new ProbeHandler(context, sender, signer);
        stallCheck = context.scheduler().createPeriodicCheck(this::checkStalledAttempts);
        for (Hold hold : List.copyOf(context.state().getHolds().getHolds())) {
            LocalAttempt local = LocalAttempt.parseStored(hold.getAttempt(), context.domainId())
                    .withContext(hold.getContext());
            participations.put(
                    local.key(), new Participation(local, hold, context.log().getOpenEntry(), context.getNowMs()));
        }
        stallCheck.ensureScheduled();
    }

    /** Returns the undecided attempts that originate here. */
    public List<LocalAttempt> listOwnAttempts() {
        return participations.values().stream()
                .filter(participation -> participation.local.isOrigin() && participation.isHolding())
                .map(participation -> participation.local)
                .toList();
    }

    /** Starts or repeats a {@code HOLD}, {@code RECOVER}, {@code PROBE} or {@code QUOTE}, or ends it with {@code ABORT}. */
    public void sendFromOrigin(LocalAttempt local, Signal.Type type) {
        dispatch(local, SignalSender.createSignal(type, local).build());
    }

    /** Appends the origin's decision, in {@code record} with the new value of the reservation, and starts the commit. */
    public void decide(LocalAttempt local, List<Offer> offers, LogRecord.Builder record) {
        Participation participation = Objects.requireNonNull(participations.get(local.key()), "the origin has no hold");
        commits.appendCommit(participation, offers, List.of(), record);
        resendCommit(local);
        holds.scheduleQueueCheck();
    }

    public void resendCommit(LocalAttempt local) {
        commits.forwardCommit(local);
        stallCheck.ensureScheduled();
    }

    /** Starts or repeats the release of the {@code RELEASING} reservation in {@code record}, which becomes the release record. */
    public void release(LocalAttempt local, LogRecord.Builder record) {
        releases.onRelease(local, record.getReservation().getReleasedAtS(), List.of(), record);
    }

    /** Returns the unresolved hold of the attempt, if there is one. */
    public @Nullable Hold findHold(LocalAttempt local) {
        Participation participation = participations.get(local.key());
        return participation != null && participation.isHolding() ? participation.hold : null;
    }

    /** Returns whether the attempt has a hold for which no leader of this domain has voted. */
    public boolean hasUnansweredHold(LocalAttempt local) {
        Participation participation = participations.get(local.key());
        return participation != null && participation.revocable;
    }

    /** Nobody can have relied on these holds. Their origins learn of it when they repeat {@code HOLD}. */
    public void dropUnansweredHolds() {
        for (Participation participation : List.copyOf(participations.values())) {
            if (participation.revocable) {
                holds.withdraw(participation.local);
            }
        }
    }

    /** The caller appends the record that replaces the attempt's hold, if it has one. */
    public void forgetAttempt(LocalAttempt local) {
        participations.remove(local.key());
    }

    /** Answers as for {@code RECOVER}, without asking the filter. */
    public void answerRecover(LocalAttempt local) {
        recoveries.onRecover(local);
    }

    /** At the origin: sends {@code ABORT} unless the attempt is in progress or committed, whatever its term. */
    public void abortUnknownAttempt(LocalAttempt local) {
        if (!participations.containsKey(local.key())) {
            holds.onAbort(local);
        }
    }

    @Override
    public void onSignal(String domainId, Signal signal) {
        Participation participation = participations.get(signal.getAttempt());
        LocalAttempt local = participation != null
                ? participation.local
                : LocalAttempt.parse(signal.getAttempt(), context.domainId());
        String problem =
                local == null ? "the attempt is malformed" : SignalValidator.findProblem(domainId, local, signal);
        if (local == null || problem != null) {
            context.environment()
                    .logEvent(
                            "signal_rejected",
                            local == null ? "" : local.getReservationId(),
                            signal.getType() + " from " + domainId + ": " + problem);
        } else if (participation != null
                || !needsSegment(signal.getType())
                || context.store().isResident(Table.SEGMENT.createKey(local.key()))) {
            filterAndDispatch(local, signal, participation != null);
        } else if (pendingPrefetchCount < MAX_PENDING_PREFETCHES) {
            pendingPrefetchCount++;
            context.prefetch(Table.SEGMENT.createKey(local.key()), () -> {
                pendingPrefetchCount--;
                filterAndDispatch(local, signal, participations.containsKey(local.key()));
            });
        }
    }

    /** Repeats at once what the previous session may have lost. */
    @Override
    public void onNeighbourConnected(String domainId) {
        sender.markConnected(domainId);
        for (Participation participation : List.copyOf(participations.values())) {
            LocalAttempt local = participation.local;
            if (domainId.equals(local.getDownstreamDomain())) {
                if (participation.isHolding()) {
                    holds.forwardHold(participation);
                } else {
                    commits.forwardCommit(local);
                }
            } else if (domainId.equals(local.getUpstreamDomain()) && participation.isHolding()) {
                sendInquiry(participation);
            }
        }
    }

    @Override
    public void onNeighbourDisconnected(String domainId) {
        sender.markDisconnected(domainId);
        // Tells the origins as soon as the neighbour counts as down, rather than at their next retransmission.
        context.scheduler().schedule(SignalSender.FAILOVER_GRACE_MS, () -> {
            for (Participation participation : participations.values()) {
                if (participation.isHolding() && domainId.equals(participation.local.getDownstreamDomain())) {
                    sender.reportIfUnreachable(participation.local);
                }
            }
        });
    }

    private void filterAndDispatch(LocalAttempt local, Signal signal, boolean active) {
        if (!filter.interceptSignal(local, signal, active)) {
            dispatch(signal.hasContext() ? local.withContext(signal.getContext()) : local, signal);
        }
    }

    private void dispatch(LocalAttempt local, Signal signal) {
        switch (signal.getType()) {
            case HOLD -> holds.onHold(local);
            case RECOVER -> recoveries.onRecover(local);
            case HELD -> holds.onHeld(local, signal.getOffersList());
            case REFUSED -> holds.onRefused(local, signal.getRefusal());
            case ABORT -> holds.onAbort(local);
            case INQUIRE -> onInquire(local);
            case COMMIT -> {
                Participation participation = participations.get(local.key());
                if (participation != null && participation.isHolding()) {
                    holdLifetime.addSample(participation.startMs, context.getNowMs());
                }
                commits.onCommit(local, signal.getOffersList(), signal.getReceiptsList());
                holds.scheduleQueueCheck();
            }
            case COMMITTED -> commits.onCommitted(local);
            case RELEASE -> {
                releases.onRelease(local, signal.getReleasedAtS(), signal.getReceiptsList(), LogRecord.newBuilder());
                holds.scheduleQueueCheck();
            }
            case RELEASED -> releases.onReleased(local, signal);
            case PROBE, QUOTE -> {
                if (!participations.containsKey(local.key())) {
                    probes.onProbe(local, signal.getType());
                }
            }
            case CLEAR -> probes.onClear(local, signal);
            case PROBE_REFUSED -> probes.onProbeRefused(local, signal.getRefusal());
            case BLOCKED, BUSY, OVERLOADED, QUEUED, UNREACHABLE -> {
                probes.forgetProbe(local, signal.getType());
                sender.sendUpstream(local, signal);
            }
            case TYPE_UNSPECIFIED, UNRECOGNIZED -> throw new IllegalArgumentException("type=" + signal.getType());
        }
        stallCheck.ensureScheduled();
    }

    /** Rule 2: only the origin may presume an abort, and only for an attempt that it can no longer decide. */
    private void onInquire(LocalAttempt local) {
        if (commits.forwardCommit(local)) {
            return;
        }
        if (!local.isOrigin()) {
            sender.sendUpstream(local, Signal.Type.INQUIRE);
        } else if (local.attempt().getTerm() <= context.term() && !participations.containsKey(local.key())) {
            holds.sendAbort(local);
        }
    }

    private boolean checkStalledAttempts() {
        long nowMs = context.getNowMs();

        for (var iterator = participations.values().iterator(); iterator.hasNext(); ) {
            Participation participation = iterator.next();
            long idleMs = nowMs - participation.lastActivityMs;
            if (!participation.isHolding()) {
                if (idleMs >= COMMIT_RETENTION_MS) {
                    iterator.remove();
                }
            } else if (!participation.local.isOrigin() && idleMs >= getInquiryIntervalMs(participation, nowMs)) {
                reportStallOnce(participation, nowMs - participation.startMs);
                sendInquiry(participation);
            }
        }
        return !participations.isEmpty();
    }

    private void reportStallOnce(Participation participation, long ageMs) {
        if (ageMs >= STALL_REPORT_DELAY_MS && !participation.stallReported) {
            participation.stallReported = true;
            LocalAttempt local = participation.local;
            context.environment()
                    .logEvent(
                            "hold_stalled",
                            local.getReservationId(),
                            "no decision from " + local.getUpstreamDomain() + " for " + ageMs + " ms");
        }
    }

    /** Lost signals make exchanges slow too, so only a standing queue may leave a hold few inquiries within 10 s. */
    private long getInquiryIntervalMs(Participation participation, long nowMs) {
        long intervalMs =
                holdLifetime.getRetransmissionIntervalMs(MIN_INQUIRY_INTERVAL_MS, nowMs - participation.startMs, nowMs);
        return holdLifetime.getMinimumMs(nowMs) >= QUEUED_HOLD_LIFETIME_MS
                ? intervalMs
                : Math.min(intervalMs, MAX_UNQUEUED_INQUIRY_INTERVAL_MS);
    }

    private void sendInquiry(Participation participation) {
        participation.lastActivityMs = context.getNowMs();
        sender.sendUpstream(participation.local, Signal.Type.INQUIRE);
    }

    private static boolean needsSegment(Signal.Type type) {
        return switch (type) {
            case HOLD, RECOVER, COMMIT, COMMITTED, ABORT, INQUIRE, RELEASE, RELEASED -> true;
            default -> false;
        };
    }
}
