package io.bwbroker.core.signalling;

import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Signal;

/** Rule 2: sends {@code INQUIRE} for the holds that get no decision. It also ends participations that get no {@code COMMITTED}. */
final class StallMonitor {
    /** Longer than the setup deadline, by which a reachable origin has resolved every hold. */
    private static final long STALL_REPORT_DELAY_MS = 5000;

    private final class Inquiry extends Outbox.AttemptEntry {
        private final Participation participation;
        private boolean reported;

        Inquiry(Participation participation) {
            super(participation.local);
            this.participation = participation;
        }

        @Override
        protected String getNeighbourId() {
            return local.getUpstreamDomain();
        }

        @Override
        protected void send() {
            if (participation.removed || !participation.isHolding()) {
                cancel();
                return;
            }
            long ageMs = environment.getMonotonicMs() - participation.startMs;
            if (ageMs >= STALL_REPORT_DELAY_MS && !reported) {
                reported = true;
                environment.logEvent(
                        "hold_stalled",
                        local.getReservationId(),
                        "no decision from " + local.getUpstreamDomain() + " for " + ageMs + " ms");
            }
            sender.sendUpstream(participation.local, Signal.Type.INQUIRE);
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
            } else if (!participation.local.isOrigin() && idleMs > Outbox.MIN_INTERVAL_MS) {
                startInquiry(participation);
            }
        }
        return !participations.isEmpty();
    }
}
