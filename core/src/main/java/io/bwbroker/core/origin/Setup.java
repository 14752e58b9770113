package io.bwbroker.core.origin;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Negotiates one undecided request. After contention it probes its whole path, and holds again only when its backoff
 * has passed and a probe has found no holds in the way. The probe ends a request that no longer fits, which would
 * otherwise keep taking turns on the last capacity with those that do.
 */
class Setup extends Negotiation {
    private static final long MIN_BACKOFF_WINDOW_MS = 8;
    private static final long MAX_BACKOFF_WINDOW_MS = 500;
    private static final long MIN_PROBE_INTERVAL_MS = 5;
    private static final long MAX_PROBE_INTERVAL_MS = 20;
    private static final long MIN_OVERLOAD_BACKOFF_MS = 50;

    /** The attempt that may hold capacity. Once it is aborted it is never decided. */
    private @Nullable LocalAttempt holdAttempt;

    private @Nullable LocalAttempt probeAttempt;
    private long holdStartMs;
    /** Whether the hold has waited for other holds, so that its round trip says nothing about load. */
    private boolean holdQueued;

    private long lastSendMs;
    private long backoffEndMs;
    private int contentionCount;

    Setup(
            Coordinator coordinator,
            ByteString reservationKey,
            Reservation reservation,
            RouteSearch search,
            RequestQueue.Permit permit) {
        super(coordinator, reservationKey, reservation, search, permit);
    }

    @Override
    void tryRoute(boolean wasUnreachable) {
        backoffEndMs = 0;
        if (wasUnreachable) {
            sendProbe();
        } else {
            startHold();
        }
    }

    @Override
    void onRouteAvailable(List<Offer> offers) {
        tryRoute(false);
    }

    @Override
    boolean acceptsUnrecordedRefusal() {
        return false;
    }

    @Override
    void abandonAttempts() {
        abortHold();
        forgetProbe();
    }

    @Override
    void resendIfSilent(long nowMs) {
        if (nowMs - lastSendMs >= coordinator.getResendIntervalMs(holdAttempt == null ? nowMs : holdStartMs, nowMs)) {
            if (holdAttempt != null) {
                send(holdAttempt, Signal.Type.HOLD);
            }
            if (probeAttempt != null) {
                send(probeAttempt, Signal.Type.PROBE);
            }
        }
    }

    @Override
    void onAttemptSignal(Signal signal) {
        boolean forHold = holdAttempt != null && holdAttempt.key().equals(signal.getAttempt());
        switch (signal.getType()) {
            case HELD -> onHeld(signal);
            case BLOCKED -> onRefusal(signal.getRefusal(), false);
            case REFUSED, PROBE_REFUSED -> onRefusal(signal.getRefusal(), true);
            case UNREACHABLE -> onUnreachable(signal.getRefusal());
            case CLEAR -> onProbeAnswer(true);
            case BUSY -> {
                if (forHold) {
                    backOff(0);
                    sendProbe();
                } else {
                    onProbeAnswer(false);
                }
            }
            case OVERLOADED -> {
                backOff(MIN_OVERLOAD_BACKOFF_MS);
                forgetProbe();
                setTimer(backoffEndMs - coordinator.getMonotonicMs(), this::startHold);
            }
            case QUEUED -> {
                holdQueued = true;
                if (probeAttempt == null) {
                    sendProbe();
                }
            }
            default -> {}
        }
    }

    @Override
    void finishRefused(Reservation refused, boolean byOrigin) {
        coordinator.removeOperation(this);
        // Rule 7: the refusal is committed before the client sees it.
        coordinator.appendRefusal(refused, byOrigin).runWhenDurable(() -> notifyListeners(refused));
        // Storing the refusal is part of the work that counts against the customer's share.
        coordinator.getLog().runWhenAllDurable(permit::release);
    }

    /** Takes over the hold of {@code local}, for which every domain has voted. */
    void finishHeld(LocalAttempt local, List<Offer> offers, Reservation.Builder accepted) {
        coordinator.decideAttempt(this, local, offers, accepted);
        if (local.isLast()) {
            // No neighbour has delayed this setup, so only the origin's own log can push back.
            coordinator.getLog().runWhenAllDurable(permit::release);
        } else {
            permit.release();
        }
    }

    private void onHeld(Signal answer) {
        LocalAttempt decided = Objects.requireNonNull(holdAttempt, "HELD without a hold");
        if (!holdQueued) {
            recordRoundTrip(holdStartMs, lastSendMs);
        }
        if (checkPrice(answer, true)) {
            cancelTimer();
            forgetProbe();
            finishHeld(decided, answer.getOffersList(), createPricedOutcome(answer.getOffersList()));
        }
    }

    private void onProbeAnswer(boolean clear) {
        markReachable();
        long remainingMs = backoffEndMs - coordinator.getMonotonicMs();
        // A race is over within a few hundred milliseconds. A longer wait means a stalled hold, so probing slows down.
        long ageMs = coordinator.getMonotonicMs() - getStartMs();
        long intervalMs = Math.clamp(ageMs / 100, MIN_PROBE_INTERVAL_MS, MAX_PROBE_INTERVAL_MS);
        if (holdAttempt != null || !clear || remainingMs > intervalMs) {
            setTimer(intervalMs, this::sendProbe);
        } else {
            setTimer(Math.max(0, remainingMs), this::startHold);
        }
    }

    /** The window starts at the time that the failed attempt took, which grows with the length of the path. */
    private void backOff(long minimumMs) {
        markReachable();
        cancelTimer();
        abortHold();
        contentionCount++;
        long nowMs = coordinator.getMonotonicMs();
        boolean priority = coordinator.getOptions().contentionPolicy() == BrokerOptions.ContentionPolicy.PRIORITY;
        long windowMs =
                Math.max(MIN_BACKOFF_WINDOW_MS, nowMs - holdStartMs) << (priority ? 0 : Math.min(contentionCount, 8));
        backoffEndMs = nowMs
                + minimumMs
                + coordinator.getEnvironment().getRandom().nextLong(Math.min(windowMs, MAX_BACKOFF_WINDOW_MS));
    }

    private void startHold() {
        forgetProbe();
        holdStartMs = coordinator.getMonotonicMs();
        holdQueued = false;
        holdAttempt = createAttempt();
        send(holdAttempt, Signal.Type.HOLD);
    }

    private void abortHold() {
        if (holdAttempt != null) {
            coordinator.unregisterAttempt(holdAttempt);
            coordinator.getParticipant().sendFromOrigin(holdAttempt, Signal.Type.ABORT);
            holdAttempt = null;
        }
    }

    private void sendProbe() {
        if (probeAttempt == null) {
            probeAttempt = createAttempt();
        }
        send(probeAttempt, Signal.Type.PROBE);
    }

    private void forgetProbe() {
        if (probeAttempt != null) {
            coordinator.unregisterAttempt(probeAttempt);
            probeAttempt = null;
        }
    }

    private void send(LocalAttempt local, Signal.Type type) {
        lastSendMs = coordinator.getMonotonicMs();
        coordinator.getParticipant().sendFromOrigin(local, type);
    }
}
