package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Signal;

/** Rule 2: sends {@code INQUIRE} for the holds that get no decision. It also ends participations that get no {@code COMMITTED}. */
final class StallMonitor {
    private static final long MIN_INQUIRY_INTERVAL_MS = 400;
    private static final long MAX_INQUIRY_INTERVAL_MS = 800;

    /** After this long, a commit that was not acknowledged is left to the origin's retransmission. */
    private static final long COMMIT_RETENTION_MS = 10_000;

    /** Longer than the setup deadline, by which a reachable origin has resolved every hold. */
    private static final long STALL_REPORT_DELAY_MS = 5000;

    private final ParticipationTable participations;
    private final SignalSender sender;
    private final BrokerEnvironment environment;
    private final Scheduler.PeriodicCheck check;

    StallMonitor(
            ParticipationTable participations,
            SignalSender sender,
            Scheduler scheduler,
            BrokerEnvironment environment) {
        this.participations = participations;
        this.sender = sender;
        this.environment = environment;
        this.check = scheduler.createPeriodicCheck(this::checkParticipations);
    }

    /** Called whenever a participation may have begun. */
    void ensureScheduled() {
        check.ensureScheduled();
    }

    void sendInquiry(Participation participation) {
        participation.lastActivityMs = environment.getMonotonicMs();
        sender.sendUpstream(participation.local, Signal.Type.INQUIRE);
    }

    private boolean checkParticipations() {
        long nowMs = environment.getMonotonicMs();
        for (Participation participation : participations.listAll()) {
            long idleMs = nowMs - participation.lastActivityMs;
            if (!participation.isHolding()) {
                if (idleMs >= COMMIT_RETENTION_MS) {
                    participations.remove(participation.local);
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
            environment.logEvent(
                    "hold_stalled",
                    local.getReservationId(),
                    "no decision from " + local.getUpstreamDomain() + " for " + ageMs + " ms");
        }
    }

    private static long getInquiryIntervalMs(Participation participation, long nowMs) {
        return Math.clamp((nowMs - participation.startMs) / 2, MIN_INQUIRY_INTERVAL_MS, MAX_INQUIRY_INTERVAL_MS);
    }
}
