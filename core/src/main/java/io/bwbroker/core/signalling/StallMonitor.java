package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.PathMonitor;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Signal;
import java.util.List;

/** Rule 2: sends {@code INQUIRE} for the holds that get no decision. It also ends participations that get no {@code COMMITTED}. */
final class StallMonitor {
    /** Longer than the setup deadline, by which a reachable origin has resolved every hold. */
    private static final long STALL_REPORT_DELAY_MS = 5000;

    /** An origin that can be reached resolves its holds, but a group keeps them until its last member is held, or its arrival time expires. */
    private static final long MAX_CONNECTED_AGE_MS = ClockGuard.MAX_SKEW_S * 1000;

    private final class Inquiry extends Outbox.AttemptEntry {
        private final Participation participation;
        /** Whether the vote preceded the marker that this entry awaits. */
        private boolean voted;

        Inquiry(Participation participation) {
            super(participation.local);
            this.participation = participation;
            this.voted = !participation.revocable;
        }

        @Override
        protected String getNeighbourId() {
            return local.getUpstreamDomain();
        }

        @Override
        protected boolean isObsolete() {
            return participation.removed || !participation.isHolding();
        }

        /** The decision on a vote that has followed the marker may still be in a queue. */
        @Override
        protected void repeatAfterTimeout() {
            if (voted || participation.revocable) {
                send();
            }
            voted = !participation.revocable;
        }

        @Override
        protected void send() {
            if (!isObsolete()) {
                sender.sendUpstream(participation.local, Signal.Type.INQUIRE);
            }
        }
    }

    private final ParticipationTable participations;
    private final SignalSender sender;
    private final Outbox outbox;
    private final BrokerEnvironment environment;
    private final Scheduler.PeriodicCheck check;

    StallMonitor(
            ParticipationTable participations,
            SignalSender sender,
            Scheduler scheduler,
            BrokerEnvironment environment) {
        this.participations = participations;
        this.sender = sender;
        this.outbox = scheduler.getOutbox();
        this.environment = environment;
        this.check = scheduler.createPeriodicCheck(this::checkParticipations);
    }

    /** Called whenever a participation may have begun. */
    void ensureScheduled() {
        check.ensureScheduled();
    }

    /** Inquires at once, because a session has ended. */
    void startInquiry(Participation participation) {
        if (!participation.inquiring) {
            participation.inquiring = true;
            outbox.add(new Inquiry(participation));
        }
    }

    private boolean checkParticipations() {
        long nowMs = environment.getMonotonicMs();
        for (Participation participation : participations.listStartedBy(nowMs - Outbox.MIN_INTERVAL_MS)) {
            long idleMs = nowMs - participation.lastActivityMs;
            if (!participation.isHolding()) {
                // The next COMMIT of the origin starts it again.
                if (idleMs >= 2 * Limits.DEADLINE_MS) {
                    participations.remove(participation.local);
                }
            } else {
                checkHold(participation, nowMs);
            }
        }
        return !participations.isEmpty();
    }

    private void checkHold(Participation participation, long nowMs) {
        LocalAttempt local = participation.local;
        long ageMs = nowMs - participation.startMs;
        // Only so early that the measurement is complete when the hold would count as stalled.
        if (ageMs >= Limits.DEADLINE_MS / 2) {
            checkPaths(participation, ageMs, nowMs);
        }
        if (local.isOrigin()) {
            return;
        }
        if (!participation.inquiring) {
            participation.inquiring = true;
            outbox.addUnsent(new Inquiry(participation));
        }
        if (ageMs >= STALL_REPORT_DELAY_MS && !participation.stallReported) {
            participation.stallReported = true;
            environment.logEvent(
                    "hold_stalled",
                    local.getReservationId(),
                    "no decision from " + local.getUpstreamDomain() + " for " + ageMs + " ms");
        }
    }

    /** An old hold has stalled only if a session on its path is down, or if it outlasts every negotiation on a path that is not slow. */
    private void checkPaths(Participation participation, long ageMs, long nowMs) {
        PathMonitor monitor = outbox.getPathMonitor();
        List<String> upstream = participation.local.listUpstreamDomains();
        List<String> downstream = participation.local.listDownstreamDomains();
        boolean slow = monitor.isSlow(upstream) || monitor.isSlow(downstream);
        if (slow
                || (ageMs < MAX_CONNECTED_AGE_MS && monitor.isConnected(upstream) && monitor.isConnected(downstream))) {
            participation.explainedUntilMs = nowMs + PathMonitor.SLOW_ROUND_TRIP_MS;
        }
    }
}
