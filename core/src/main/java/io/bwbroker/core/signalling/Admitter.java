package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.AdmissionControl;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.admission.Verdict;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.HoldTable;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.LiveCounts;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.PriceScope;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Replacement;
import io.bwbroker.proto.Segment;
import io.bwbroker.proto.Signal;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates an attempt by the domain's terms, and by the built-in rules that protect its time and its memory. */
record Admitter(
        DomainState state,
        LeaderLog log,
        ClockGuard clockGuard,
        BrokerEnvironment environment,
        BrokerOptions options,
        OfferSigner signer) {
    /** One customer cannot use up its origin's share in a neighbour, and one neighbour cannot use up the domain. */
    private static final int CUSTOMER_SHARE_DIVISOR = 4;

    private static final int NEIGHBOUR_SHARE_DIVISOR = 2;

    /** Returns false while the admission rules are being compiled. No attempt may be evaluated until then. */
    boolean areRulesReady() {
        return environment.prepareRules(
                state.getConfig().getMessage().getTerms().getAdmission());
    }

    /** Returns whether the log has no room for a hold of {@code local}. The heaviest senders are shed first. */
    boolean isOverloaded(LocalAttempt local) {
        return log.isBacklogHalfFull()
                && (log.isBacklogFull() || state.getHolds().exceedsEqualShare(local.getUpstreamDomain()));
    }

    /** Returns whether the upstream neighbour may have one more hold. */
    boolean isWithinQuota(LocalAttempt local) {
        HoldTable.Usage usage = state.getHolds().getUsage(local.getUpstreamDomain());
        return local.isOrigin()
                || state.getConfig()
                        .getAdmission()
                        .isWithinQuota(
                                usage.getHoldCount() + 1,
                                usage.getHeldMbps() + local.attempt().getMbps());
    }

    /** Racing groups need an order under either policy. */
    boolean usesPriority(LocalAttempt local) {
        return local.context().hasSiblings() || options.contentionPolicy() == BrokerOptions.ContentionPolicy.PRIORITY;
    }

    PriceScope getPriceScope(LocalAttempt local) {
        return state.getConfig().getAdmission().getPriceScope(local);
    }

    Verdict evaluateAttempt(LocalAttempt local) {
        Refusal refusal = checkTimes(local);
        if (refusal != null) {
            return new Verdict.Refused(refusal);
        }
        Segment replaced =
                local.hasContext() ? ReplacementProofs.findReplacedSegment(local, log::findSegment, signer) : null;
        Verdict verdict = state.getConfig()
                .getAdmission()
                .evaluateAttempt(
                        local,
                        state.getHorizonS(),
                        replaced == null ? null : replaced.getHold().getAllocation());
        if (!(verdict instanceof Verdict.Admissible admissible)) {
            return verdict;
        }
        if (replaced != null) {
            admissible = addReplacement(local, admissible, replaced.getHold());
        }
        refusal = checkLiveCounts(local, admissible.allocation());
        if (refusal == null && admissible.contended() && local.context().hasSiblings()) {
            refusal = new GroupContention(state, local, admissible).findRefusal();
        }
        return refusal == null ? admissible : new Verdict.Refused(refusal);
    }

    /** Returns {@code QUEUED} or {@code BUSY} for an attempt that only holds are in the way of. */
    Signal createContentionSignal(Signal.Type type, LocalAttempt local) {
        Allocation allocation = local.createAllocation().build();
        Signal.Builder signal = SignalSender.createSignal(type, local);
        Stream.of(local.getIngress(), local.getEgress())
                .filter(linkId -> state.getLinks().getCalendars().containsKey(linkId)
                        && !state.getLinks().hasRoomOnLink(linkId, allocation, List.of()))
                .findFirst()
                .ifPresent(linkId -> signal.setRefusal(
                        local.createRefusal(Refusal.Reason.TIMEOUT, "").setLink(linkId)));
        return signal.setMayWait(local.context().hasSiblings()
                        && (!(evaluateAttempt(local) instanceof Verdict.Admissible admissible)
                                || new GroupContention(state, local, admissible).mayWait()))
                .build();
    }

    private Verdict.Admissible addReplacement(LocalAttempt local, Verdict.Admissible verdict, Hold old) {
        Allocation allocation = verdict.allocation();
        Replacement.Builder replacement = Billing.computeReplacement(
                old,
                allocation,
                verdict.offer(),
                clockGuard.boundEventTimeS(local.attempt().getArrivalMs() / 1000));
        if (Disruptions.affectInterval(
                local.context().getDisruptionsList(),
                old.getAllocation().getStartS(),
                old.getAllocation().getEndS())) {
            // The tiers keep nothing of a disrupted reservation.
            replacement.clearCarriedMicros();
        }
        Allocation overlap = Allocation.newBuilder()
                .addAllLinks(allocation.getLinksList().stream()
                        .filter(old.getAllocation().getLinksList()::contains)
                        .toList())
                .setMbps(Math.min(allocation.getMbps(), old.getAllocation().getMbps()))
                .setStartS(Math.max(allocation.getStartS(), old.getAllocation().getStartS()))
                .setEndS(Math.min(allocation.getEndS(), old.getAllocation().getEndS()))
                .build();
        // An earlier attempt of the same request may share the load until its ABORT arrives.
        if (overlap.getLinksCount() > 0
                && overlap.getStartS() < overlap.getEndS()
                && !state.getOverlaps().isShared(replacement.getReplacedSeq())) {
            replacement.setOverlap(overlap);
        }
        return new Verdict.Admissible(
                allocation,
                verdict.offer().toBuilder()
                        .setCarriedMicros(replacement.getCarriedMicros())
                        .build(),
                !state.getLinks().hasRoom(allocation, List.of(replacement.getOverlap())),
                replacement.build());
    }

    /** The arrival time is also the billing time, so this keeps a neighbour from moving a charge to another period. */
    private @Nullable Refusal checkTimes(LocalAttempt local) {
        Attempt attempt = local.attempt();
        long timeS = environment.getDomainTimeMs() / 1000;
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
        LiveCounts counts = state.getLiveCounts();
        int domainLimit = options.maxLiveReservations();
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
