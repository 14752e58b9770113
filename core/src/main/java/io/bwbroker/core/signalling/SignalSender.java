package io.bwbroker.core.signalling;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.core.model.codec.AttemptKey;
import io.bwbroker.core.model.codec.AttemptSignal;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.codec.ReceiptList;
import io.bwbroker.core.model.ledger.Borders;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sends signals along the path of an attempt, and knows which neighbours are down. */
final class SignalSender {
    /** A neighbour without a session is presumed to be electing a leader for this long. */
    private static final long FAILOVER_GRACE_MS = 300;

    private final LeaderLog log;
    private final Scheduler scheduler;
    private final BrokerEnvironment environment;
    private final OriginListener origin;
    private final long leadershipStartMs;
    private final RelayedSignals relayedSignals;
    private final SentSignals sentSignals;
    private final Set<String> connectedNeighbours = new HashSet<>();
    private final Map<String, Long> disconnectionTimesMs = new HashMap<>();

    /** The attempts that this leader has committed, and for which it has neither sent {@code COMMITTED} nor written a credit. */
    private final Set<AttemptKey> unacknowledgedCommits = new HashSet<>();

    SignalSender(LeaderLog log, Scheduler scheduler, BrokerEnvironment environment, OriginListener origin) {
        this.log = log;
        this.scheduler = scheduler;
        this.environment = environment;
        this.origin = origin;
        this.relayedSignals = new RelayedSignals(scheduler.getOutbox(), environment);
        this.sentSignals = new SentSignals(scheduler);
        this.leadershipStartMs = environment.getMonotonicMs();
    }

    SentSignals getSentSignals() {
        return sentSignals;
    }

    static Signal.Builder createSignal(Signal.Type type, LocalAttempt local) {
        Signal.Builder signal = Signal.newBuilder().setType(type).setAttempt(local.key());
        boolean admitting = type == Signal.Type.HOLD || type == Signal.Type.PROBE || type == Signal.Type.QUOTE;
        return admitting && local.hasContext() ? signal.setContext(local.context()) : signal;
    }

    void sendUpstream(LocalAttempt local, Signal.Type type) {
        sendUpstream(local, local.createPlainSignal(type, OfferList.EMPTY, ReceiptList.EMPTY));
    }

    void sendUpstream(LocalAttempt local, Signal.Type type, Refusal refusal) {
        sendUpstream(local, createSignal(type, local).setRefusal(refusal).build());
    }

    /** Called with the commit record, so that no other leader can have acknowledged {@code local}. */
    void markUnacknowledged(LocalAttempt local) {
        if (!local.isOrigin()) {
            unacknowledgedCommits.add(local.getAttemptKey());
        }
    }

    void forgetCommit(LocalAttempt local) {
        unacknowledgedCommits.remove(local.getAttemptKey());
    }

    /** Returns true only if no {@code COMMITTED} of {@code local} has left this domain, so that no origin can have confirmed it. */
    boolean isUnacknowledged(LocalAttempt local) {
        return unacknowledgedCommits.contains(local.getAttemptKey());
    }

    /** Without a session the first acknowledgement waits for the repetition of {@code COMMIT}. */
    void sendCommitted(LocalAttempt local) {
        if (isConnected(local.getUpstreamDomain()) || !isUnacknowledged(local)) {
            forgetCommit(local);
            sendUpstream(local, Signal.Type.COMMITTED);
        }
    }

    /** Runs {@code action} once the appended records are durable, and the witnesses have their deposits. */
    void runWhenDeposited(Runnable action) {
        log.runWhenAllDurable(() -> log.runWhenDeposited(action));
    }

    /** Sends a {@code BUSY} or {@code OVERLOADED} whose cause is load. */
    void sendTransient(LocalAttempt local, Signal.Type type) {
        sendUpstream(
                local,
                createSignal(type, local)
                        .setTransient(true)
                        .setMayWait(type == Signal.Type.OVERLOADED)
                        .build());
    }

    /** Sends an {@code OVERLOADED} whose refusal names this domain, so that the origin tries other routes. Feature level 0 only repeats it. */
    void sendDiskFull(LocalAttempt local) {
        sendUpstream(
                local,
                createSignal(Signal.Type.OVERLOADED, local)
                        .setTransient(true)
                        .setMayWait(true)
                        .setRefusal(local.createRefusal(
                                Refusal.Reason.UNREACHABLE, local.getDomain() + " has too little disk space"))
                        .build());
    }

    void sendUpstream(LocalAttempt local, Signal signal) {
        sendUpstream(local, AttemptSignal.fromMessage(signal));
    }

    void sendUpstream(LocalAttempt local, AttemptSignal signal) {
        sendUpstream(local, signal.type(), signal);
    }

    void sendUpstream(LocalAttempt local, Vote vote) {
        sendUpstream(local, Signal.Type.HELD, vote);
    }

    /** {@code signal} evaluates to an {@link AttemptSignal} of {@code type}. */
    private void sendUpstream(LocalAttempt local, Signal.Type type, PeerSignal signal) {
        sentSignals.addSignal(local, type);
        relayedSignals.markAnswered(local);
        if (local.isOrigin()) {
            scheduler.enqueue(() -> origin.onUpstreamSignal((AttemptSignal) signal.evaluate()));
        } else {
            environment.sendSignal(local.getUpstreamDomain(), signal);
        }
    }

    /** Sends a {@code HOLD} or {@code COMMIT}. This domain is not the last. */
    void sendDownstream(LocalAttempt local, AttemptSignal signal) {
        sentSignals.addSignal(local, signal.type());
        environment.sendSignal(local.getDownstreamDomain(), signal);
    }

    /** Does nothing in the last domain. */
    void sendDownstream(LocalAttempt local, Signal.Builder signal) {
        if (!local.isLast()) {
            Signal built = signal.build();
            sentSignals.addSignal(local, built.getType());
            if (!local.isOrigin() && RelayedSignals.isKept(built.getType())) {
                relayedSignals.sendSignal(local, built);
            } else {
                environment.sendSignal(local.getDownstreamDomain(), built);
            }
        }
    }

    /** Sends what the origin has decided: there once the appended records are durable, and elsewhere at once. */
    void sendDownstreamOnceDurableAtOrigin(LocalAttempt local, Signal.Builder signal) {
        if (local.isOrigin()) {
            log.runWhenAllDurable(() -> sendDownstream(local, signal));
        } else {
            sendDownstream(local, signal);
        }
    }

    /** Answers {@code UNREACHABLE} and returns true if the next domain is known to be down. */
    boolean reportIfUnreachable(LocalAttempt local) {
        String next = local.getDownstreamDomain();
        if (local.isLast() || isConnected(next) || getAbsenceMs(next) < getFailoverGraceMs(next)) {
            return false;
        }
        sendUpstream(
                local,
                Signal.Type.UNREACHABLE,
                local.createRefusal(Refusal.Reason.UNREACHABLE, local.getDomain() + " cannot reach " + next)
                        .setDomain(next)
                        .build());
        return true;
    }

    /** As {@link #limitSize}, for a flat record or signal. */
    ReceiptList limitReceipts(LocalAttempt local, List<ByteString> receipts) {
        return ReceiptList.copyOf(limitSize(local, receipts));
    }

    /** As {@link ReceiptSealer#limitSize}, and reports what it omits. */
    List<ByteString> limitSize(LocalAttempt local, List<ByteString> receipts) {
        List<ByteString> kept = ReceiptSealer.limitSize(receipts);
        if (kept.size() < receipts.size()) {
            environment.logEvent(
                    "receipts_omitted",
                    local.getReservationId(),
                    "omittedCount=" + (receipts.size() - kept.size())
                            + " exceed the size limit; a restore of their domains cannot recover this record");
        }
        return kept;
    }

    /** Reports a signal that gets no answer. {@code local} is null if its attempt is malformed. */
    void logRejection(@Nullable LocalAttempt local, String detail) {
        environment.logEvent("signal_rejected", local == null ? "" : local.getReservationId(), detail);
    }

    boolean isConnected(String domainId) {
        return connectedNeighbours.contains(domainId);
    }

    /** A new leader announces itself, and both ends confirm the session, which takes up to two round trips. */
    long getFailoverGraceMs(String domainId) {
        return FAILOVER_GRACE_MS + 2L * environment.getBorderDistanceMs(domainId);
    }

    /** Returns for how long this leader has had no session with {@code domainId}, or 0 if it has one. */
    long getAbsenceMs(String domainId) {
        return connectedNeighbours.contains(domainId)
                ? 0
                : environment.getMonotonicMs() - disconnectionTimesMs.getOrDefault(domainId, leadershipStartMs);
    }

    /** A write-off stands until the neighbour connects again. {@code domainId} is empty at the end of a path. */
    boolean isWrittenOff(String domainId) {
        return findStandingOrder(domainId) != null;
    }

    /** Returns the standing write-off of {@code domainId} if it covers {@code hold}, or else null. */
    @Nullable
    Disruption findWriteOff(String domainId, Hold hold) {
        Termination order = findStandingOrder(domainId);
        return order != null && Borders.isCovered(hold, order) ? order.getDisruption() : null;
    }

    private @Nullable Termination findStandingOrder(String domainId) {
        Termination order =
                domainId.isEmpty() || connectedNeighbours.contains(domainId) ? null : log.findTermination(domainId);
        return order != null && order.hasDisruption() && !order.getReconnected() ? order : null;
    }

    void markConnected(String domainId) {
        connectedNeighbours.add(domainId);
        scheduler.getOutbox().onNeighbourConnected(domainId);
    }

    void markDisconnected(String domainId) {
        if (connectedNeighbours.remove(domainId)) {
            disconnectionTimesMs.put(domainId, environment.getMonotonicMs());
        }
    }
}
