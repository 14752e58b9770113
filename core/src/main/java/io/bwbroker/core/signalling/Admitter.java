package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.AdmissionControl;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.admission.Verdict;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.LeaderContext;
import io.bwbroker.core.state.LiveCounts;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Refusal;
import org.jspecify.annotations.Nullable;

/** Evaluates an attempt by the domain's terms, and by the built-in rules that protect its time and its memory. */
record Admitter(LeaderContext context) {
    /** One customer cannot use up its origin's share in a neighbour, and one neighbour cannot use up the domain. */
    private static final int CUSTOMER_SHARE_DIVISOR = 4;

    private static final int NEIGHBOUR_SHARE_DIVISOR = 2;

    Verdict evaluate(LocalAttempt local) {
        Refusal refusal = checkTimes(local);
        if (refusal != null) {
            return new Verdict.Refused(refusal);
        }
        Verdict verdict = context.getConfig()
                .getAdmission()
                .evaluate(local, context.state().getHorizonS());
        refusal = verdict instanceof Verdict.Admissible admissible
                ? checkLiveCounts(local, admissible.allocation())
                : null;
        return refusal == null ? verdict : new Verdict.Refused(refusal);
    }

    /** The arrival time is also the billing time, so this keeps a neighbour from moving a charge to another period. */
    private @Nullable Refusal checkTimes(LocalAttempt local) {

        Attempt attempt = local.attempt();
        long timeS = context.getTimeMs() / 1000;
        long skewS = attempt.getArrivalMs() / 1000 - timeS;
        if (!local.isOrigin() && Math.abs(skewS) > ClockGuard.MAX_SKEW_S) {
            return createRefusal(
                    local,
                    "clock_skew",
                    "does not admit a clock skew above " + ClockGuard.MAX_SKEW_S + " s: the time of the origin "
                            + attempt.getDomains(0) + " is " + Math.abs(skewS) + " s "
                            + (skewS < 0 ? "behind" : "ahead of") + " that of " + local.getDomain());
        }
        long endedS = timeS - attempt.getEndS();
        return endedS > ClockGuard.MAX_SIGNAL_DELAY_S
                ? createRefusal(local, "interval_ended", "does not admit an interval that ended " + endedS + " s ago")
                : null;
    }

    private @Nullable Refusal checkLiveCounts(LocalAttempt local, Allocation allocation) {
        LiveCounts counts = context.state().getLiveCounts();
        int domainLimit = context.options().maxLiveReservations();
        int payerLimit = domainLimit / (local.isOrigin() ? CUSTOMER_SHARE_DIVISOR : NEIGHBOUR_SHARE_DIVISOR);
        if (counts.getPayerCount(allocation) >= payerLimit) {
            return createRefusal(
                            local,
                            local.isOrigin()
                                    ? "max_live_reservations_per_customer"
                                    : "max_live_reservations_per_neighbour",
                            "does not admit more than " + payerLimit + " live reservations of " + local.getPayer())
                    .toBuilder()
                    .setScope(local.isOrigin() ? Refusal.Scope.DOMAIN : Refusal.Scope.UPSTREAM)
                    .build();
        }
        return counts.getTotalCount() >= domainLimit
                ? createRefusal(local, "max_live_reservations", "does not admit more live reservations")
                : null;
    }

    private static Refusal createRefusal(LocalAttempt local, String rule, String violation) {
        return AdmissionControl.refuseByRule(local, rule, violation)
                .setScope(Refusal.Scope.DOMAIN)
                .build();
    }
}
