package io.bwbroker.core.origin.negotiation;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.origin.attempts.Deadline;
import io.bwbroker.core.origin.attempts.HeldAttempt;
import io.bwbroker.core.origin.attempts.Offers;
import io.bwbroker.core.origin.attempts.OpenSignal;
import io.bwbroker.core.origin.flow.ProbeQueue;
import io.bwbroker.core.origin.flow.RequestQueue;
import io.bwbroker.core.origin.routing.RouteSearch;
import io.bwbroker.core.signalling.ReceiptSealer;
import io.bwbroker.core.signalling.SignalValidator;
import io.bwbroker.core.state.RecoveryStates;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.RouteOptions;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.StateHeaderOrBuilder;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Negotiates one undecided request. After contention it probes its whole path, and holds again only when its backoff
 * has passed and a probe has found no holds in the way. The probe ends a request that no longer fits, which would
 * otherwise keep taking turns on the last capacity with those that do.
 */
public abstract class Setup extends Negotiation implements ProbeQueue.Prober {
    private static final long MIN_BACKOFF_WINDOW_MS = 8;
    private static final long MAX_BACKOFF_WINDOW_MS = 500;
    private static final long MIN_PROBE_INTERVAL_MS = 5;
    /** Probes slow down as a request ages, so their number grows only with the logarithm of a race's duration. */
    private static final long AGE_PER_PROBE_INTERVAL = 16;

    private static final long MIN_OVERLOAD_BACKOFF_MS = 50;
    /** Each retry costs the overloaded path a {@code HOLD} and an {@code ABORT}, so retries slow down too, within the deadline. */
    private static final long MAX_OVERLOAD_BACKOFF_MS = Limits.DEADLINE_MS / 2;

    /** The attempt that may hold capacity. Once it is aborted it is never decided. */
    private @Nullable OpenSignal hold;

    /** Each probe is a new attempt, so that the answer to a repetition starts no second chain of probes. */
    private @Nullable OpenSignal probe;

    private boolean probeQueued;
    private long holdStartMs;
    /** Whether the hold has waited for other holds, so that its round trip says nothing about load. */
    private boolean holdQueued;

    private long backoffEndMs;

    protected Setup(
            Negotiations negotiations,
            Reservation reservation,
            RouteSearch search,
            RequestQueue.Permit permit,
            Deadline deadline) {
        super(negotiations, reservation, search, permit, deadline, namesObjective(reservation));
    }

    /** A plain setup waits for no quote, and takes the best route by the prices that are known. */
    private static boolean namesObjective(Reservation reservation) {
        return Requests.getEffective(reservation).getRouteOptions().getOptimize() != RouteOptions.Objective.HOPS;
    }

    @Override
    protected void tryRoute(boolean wasUnreachable) {
        backoffEndMs = 0;
        if (wasUnreachable || isDryRun()) {
            sendProbe();
        } else {
            startHold();
        }
    }

    @Override
    protected void onRouteAvailable(OpenSignal answered, List<Offer> offers) {
        tryRoute(false);
    }

    @Override
    protected boolean acceptsUnrecordedRefusal() {
        return false;
    }

    @Override
    final void onAttemptCreated(LocalAttempt local, Signal.Type type) {
        negotiations
                .attempts
                .getRecentSetups()
                .recordAttempt(reservation, local, type, getRoute().domains());
    }

    @Override
    protected void abandonAttempts() {
        abortHold();
        forgetProbe();
    }

    /** A probe that waits in the queue is delayed by the routes of the open ones. */
    @Override
    protected boolean isWaitingForSlowPath(long nowMs) {
        boolean slow = super.isWaitingForSlowPath(nowMs);
        if (slow && probe != null) {
            permit.getProbeQueue().recordDelay(nowMs);
        }
        return slow || (probeQueued && permit.getProbeQueue().isDelayed(nowMs));
    }

    @Override
    protected void checkAttempts(long nowMs) {
        if (hold != null && holdQueued && deadline.isOverdue(holdStartMs, nowMs) && !deadline.isDelayed(nowMs)) {
            // The probes keep the request alive, but must not keep its holds.
            backOff(0);
            sendProbe();
        }
    }

    @Override
    protected void onAttemptSignal(Signal signal) {
        if (probe != null
                && (signal.getType() == Signal.Type.BLOCKED || signal.getType() == Signal.Type.PROBE_REFUSED)) {
            permit.getProbeQueue().recordRefusal();
        }
        switch (signal.getType()) {
            case BLOCKED -> onRefusal(signal.getRefusal(), false);
            case REFUSED, PROBE_REFUSED -> onRefusal(signal.getRefusal(), true);
            case UNREACHABLE -> {
                if (negotiations.reportsLostAttempt(signal.getRefusal())) {
                    refuseRequest(signal.getRefusal(), true);
                } else {
                    onUnreachable(signal.getRefusal());
                }
            }
            case CLEAR -> onProbeAnswer(signal);
            case BUSY -> {
                if (hold != null && hold.local.key().equals(signal.getAttempt())) {
                    if (!holdQueued) {
                        hold.recordAnswer(negotiations.scheduler.getMonotonicMs());
                    }
                    backOff(0);
                    sendProbe();
                } else {
                    onProbeAnswer(signal);
                }
            }
            case OVERLOADED -> {
                backOff(drawOverloadBackoffMs());
                forgetProbe();
                setTimer(backoffEndMs - negotiations.scheduler.getMonotonicMs(), () -> tryRoute(false));
            }
            case QUEUED -> {
                holdQueued = true;
                sendProbe();
            }
            default -> {}
        }
    }

    /** Takes over the hold, for which every domain has voted. */
    protected abstract void finishHeld(HeldAttempt vote);

    /** Returns whether to find a route with probes alone, and hold nothing. */
    protected boolean isDryRun() {
        return false;
    }

    /** {@code answer} is {@code CLEAR} or {@code BUSY}: committed reservations leave enough capacity on the route of {@code local}. */
    protected void finishDryRun(LocalAttempt local, Signal answer) {}

    @Override
    public final void onHeld(OfferList offers) {
        OpenSignal decided = Objects.requireNonNull(hold, "HELD without a hold");
        if (!holdQueued) {
            recordRoundTrip(decided);
        }
        recordVotes(offers);
        if (!Offers.areAcceptable(reservation, offers)) {
            refusePrice(Signal.newBuilder().addAllOffers(offers).build(), true);
        } else {
            cancelTimer();
            forgetProbe();
            recordChoice();
            decided.complete();
            decided.close();
            negotiations.removeNegotiation(this);
            finishHeld(new HeldAttempt(decided.local, offers, createPricedOutcome(offers)));
        }
    }

    private void onProbeAnswer(Signal answer) {
        boolean clear = answer.getType() == Signal.Type.CLEAR;
        markReachable();
        long nowMs = negotiations.scheduler.getMonotonicMs();
        OpenSignal answered = Objects.requireNonNull(probe, "an answer without a probe");
        answered.recordAnswer(nowMs);
        permit.getProbeQueue().recordRoundTrip(getRoute(), nowMs - answered.getFirstSendMs());
        forgetProbe();
        if (isDryRun()) {
            finishDryRun(answered.local, answer);
            return;
        }
        if (clear) {
            deadline.recordProgress();
        }
        long remainingMs = backoffEndMs - nowMs;
        long intervalMs = getProbeIntervalMs(nowMs);
        if (hold != null || !clear || remainingMs > intervalMs) {
            setTimer(intervalMs, this::sendProbe);
        } else {
            setTimer(Math.max(0, remainingMs), this::startHold);
        }
    }

    protected final long getProbeIntervalMs(long nowMs) {
        return Math.clamp(
                deadline.getAgeMs(nowMs) / AGE_PER_PROBE_INTERVAL, MIN_PROBE_INTERVAL_MS, MAX_BACKOFF_WINDOW_MS);
    }

    /**
     * The jitter is proportional, because {@code OVERLOADED} returns much sooner than the holds that have caused it end. Requests of a similar age
     * would otherwise meet each other's aborted holds in every retry.
     */
    private long drawOverloadBackoffMs() {
        long meanMs = Math.clamp(
                deadline.getAgeMs(negotiations.scheduler.getMonotonicMs()) / AGE_PER_PROBE_INTERVAL,
                MIN_OVERLOAD_BACKOFF_MS,
                MAX_OVERLOAD_BACKOFF_MS);
        return meanMs - meanMs / 4 + negotiations.environment.getRandom().nextLong(meanMs / 2);
    }

    /** The window is the time that the failed attempt took, which grows with the length of the path. */
    private void backOff(long minimumMs) {
        markReachable();
        cancelTimer();
        abortHold();
        long nowMs = negotiations.scheduler.getMonotonicMs();
        long windowMs = Math.max(MIN_BACKOFF_WINDOW_MS, nowMs - holdStartMs);
        backoffEndMs = nowMs
                + minimumMs
                + negotiations.environment.getRandom().nextLong(Math.min(windowMs, MAX_BACKOFF_WINDOW_MS));
    }

    private void startHold() {
        forgetProbe();
        holdStartMs = negotiations.scheduler.getMonotonicMs();
        holdQueued = false;
        LocalAttempt local = createAttempt(Signal.Type.HOLD);
        if (reservation.getRequest().hasReplaces()
                && ReceiptSealer.estimateListBytes(local, reservation) > ReceiptSealer.MAX_LIST_BYTES) {
            negotiations.attempts.unregisterAttempt(local);
            refuseRequest(
                    createRefusal(
                            Refusal.Reason.POLICY,
                            "the receipts of a replacement across " + local.getDomainCount() + " domains would exceed "
                                    + ReceiptSealer.MAX_LIST_BYTES + " bytes"),
                    true);
            return;
        }
        hold = new OpenSignal(negotiations.attempts, addLossTime(local), Signal.Type.HOLD);
    }

    /** After a forced resume, the request may be the retry of one that only a pending neighbour can return. */
    private LocalAttempt addLossTime(LocalAttempt local) {
        StateHeaderOrBuilder header = negotiations.state.getHeaderView();
        if (!RecoveryStates.hasPendingScans(header.getRecovery())
                || local.isLast()
                || reservation.getRequest().getReroute()) {
            return local;
        }
        AttemptContext context = local.context().toBuilder()
                .setLossTimeMs(header.getIncarnation())
                .build();
        return context.getSerializedSize() <= SignalValidator.MAX_CONTEXT_BYTES ? local.withContext(context) : local;
    }

    private void abortHold() {
        if (hold != null) {
            hold.close();
            negotiations.participant.withdrawHold(hold.local);
            hold = null;
        }
    }

    private void sendProbe() {
        if (probe == null) {
            permit.getProbeQueue().add(this);
            probeQueued = probe == null;
        }
    }

    @Override
    public final void recordProgress() {
        deadline.recordProgress();
    }

    @Override
    public final void openProbe() {
        probeQueued = false;
        probe = new OpenSignal(negotiations.attempts, createAttempt(Signal.Type.PROBE), Signal.Type.PROBE);
    }

    private void forgetProbe() {
        if (probe != null) {
            probe.close();
            probe = null;
            permit.getProbeQueue().closeProbe();
        } else if (probeQueued) {
            probeQueued = false;
            permit.getProbeQueue().remove(this);
        }
    }
}
