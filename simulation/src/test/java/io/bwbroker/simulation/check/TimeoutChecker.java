package io.bwbroker.simulation.check;

import static com.google.common.base.Verify.verify;

import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Reservation;
import io.bwbroker.simulation.federation.Scheduler;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Runs a federation without faults, in which each hold and each undecided request has its own timeout from {@code startMs} on. */
record TimeoutChecker(
        CheckedFederation checked,
        long startMs,
        Predicate<Hold> holdExemption,
        BiPredicate<DomainModel, Reservation> requestExemption) {
    /** The deadline of a request, and its longest extension. */
    private static final long PROGRESS_TIMEOUT_MS = 8_000;

    void runForMs(long durationMs) {
        Scheduler scheduler = checked.federation().getScheduler();
        long endMs = scheduler.getTimeMs() + durationMs;
        for (long nextMs = checkAges(); scheduler.getTimeMs() < endMs; nextMs = checkAges()) {
            scheduler.runForMs(Math.min(nextMs, endMs) - scheduler.getTimeMs());
        }
    }

    /** Returns the time of the next timeout. */
    private long checkAges() {
        FederationModel model = checked.model();
        long nowMs = checked.federation().getScheduler().getTimeMs();
        long nextMs = nowMs + PROGRESS_TIMEOUT_MS;
        for (DomainModel domain : model.getDomains()) {
            if (checked.federation().getDomain(domain.getId()).listNodes().isEmpty()) {
                continue;
            }
            for (Hold hold : domain.listHolds()) {
                if (!holdExemption.test(hold)) {
                    long timeoutMs =
                            Math.max(startMs, domain.getHoldTimeMs(hold)) + CheckedFederation.HOLD_RELEASE_TIMEOUT_MS;
                    verify(nowMs < timeoutMs, "%s has leaked the hold %s", domain.getId(), hold);
                    nextMs = Math.min(nextMs, timeoutMs);
                }
            }
            for (Reservation request : domain.getReservations().values()) {
                if (request.getPhase() == Reservation.Phase.UNDECIDED && !requestExemption.test(domain, request)) {
                    long timeoutMs = Math.max(startMs, domain.getProgressTimeMs(request)) + PROGRESS_TIMEOUT_MS;
                    verify(nowMs < timeoutMs, "%s has not refused, without progress, %s", domain.getId(), request);
                    nextMs = Math.min(nextMs, timeoutMs);
                }
            }
        }
        return nextMs;
    }
}
