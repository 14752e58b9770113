package io.bwbroker.core.signalling;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.bwbroker.core.admission.AdmissionControl;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.admission.Verdict;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.DiskSpace;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.calendar.SharedLoads;
import io.bwbroker.core.model.codec.Load;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.tariff.Purchase;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.LiveCounts;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Overlap;
import io.bwbroker.proto.PriceScope;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.ReplacedAllocation;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates an attempt by the domain's terms, and by the built-in rules that protect its time and its memory. */
record Admitter(
        DomainState state,
        LeaderLog log,
        ClockGuard clockGuard,
        BrokerEnvironment environment,
        BrokerOptions options,
        Keyring keyring,
        ParticipationTable participations) {
    /** One customer cannot use up its origin's share in a neighbour, and one neighbour cannot use up the domain. */
    private static final int CUSTOMER_SHARE_DIVISOR = 4;

    private static final int NEIGHBOUR_SHARE_DIVISOR = 2;

    private static final int RESERVE_DIVISOR = 8;

    /** A customer's share of it holds several of the largest groups. */
    private static final int MIN_RESERVE = 4 * CUSTOMER_SHARE_DIVISOR * Limits.MAX_GROUP_SIZE;

    /** Returns false while the admission rules are being compiled. No attempt may be evaluated until then. */
    boolean areRulesReady() {
        return environment.prepareRules(
                state.getConfig().getMessage().getTerms().getAdmission());
    }

    /** Returns whether the log's backlog is too large for a hold of {@code local}. The heaviest senders are shed first. */
    boolean isOverloaded(LocalAttempt local) {
        return log.isBacklogHalfFull()
                && (log.isBacklogFull() || state.getHolds().exceedsEqualShare(local.getUpstreamDomain()));
    }

    /** Returns whether the disks have no space for {@code local}. The origin has shed its own calls before it recorded them. */
    boolean lacksDiskSpace(LocalAttempt local) {
        DiskSpace space = environment.getDiskSpace();
        return space != DiskSpace.SUFFICIENT
                && !local.isOrigin()
                && (space == DiskSpace.CRITICAL
                        || local.context().getReplacedAttempt().isEmpty());
    }

    HoldQuota getQuota(LocalAttempt local) {
        return new HoldQuota(state, participations, local);
    }

    PriceScope getPriceScope(LocalAttempt local) {
        return state.getConfig().getAdmission().getPriceScope(local);
    }

    Verdict evaluateAttempt(LocalAttempt local) {
        AttemptRecord replaced = local.hasContext()
                ? ReplacementProofs.findReplacedAttemptRecord(local, log::findAttemptRecord, keyring)
                : null;
        Refusal refusal = checkTimes(local, replaced);
        if (refusal != null) {
            return new Verdict.Refused(refusal);
        }
        List<Hold> replacedHolds = local.hasContext() ? listReplacedHolds(local, replaced) : List.of();
        Verdict verdict = state.getConfig()
                .getAdmission()
                .evaluateAttempt(
                        local,
                        state.getHorizonS(),
                        replacedHolds.isEmpty() ? List.of() : Lists.transform(replacedHolds, Hold::getAllocation));
        if (!(verdict instanceof Verdict.Admissible admissible)) {
            return verdict;
        }
        if (replaced != null) {
            admissible = addReplacement(local, admissible, replaced.getHold());
        }
        if (!replacedHolds.isEmpty()) {
            admissible = addOverlaps(admissible, replacedHolds);
        }
        refusal = checkLiveCounts(local, admissible.load(), replaced != null);
        if (refusal == null && local.context().hasSiblings()) {
            refusal = getQuota(local).findGroupRefusal();
        }
        if (refusal == null && local.context().hasSiblings() && isContended(local, admissible)) {
            refusal = new GroupContention(state, local, admissible).findRefusal();
        }
        return refusal == null ? admissible : new Verdict.Refused(refusal);
    }

    /** As {@link Verdict.Admissible#contended}, beside the planned loads of a group's probe. */
    boolean isContended(LocalAttempt local, Verdict.Admissible verdict) {
        return verdict.contended()
                || (local.context().getSiblings().getPlannedLoadsCount() > 0
                        && !new GroupContention(state, local, verdict).fitsBesideAllHolds());
    }

    /** Returns {@code QUEUED} or {@code BUSY} for an attempt that only holds are in the way of. */
    Signal createContentionSignal(Signal.Type type, LocalAttempt local) {
        Allocation allocation = createOwnAllocation(local);
        Signal.Builder signal = SignalSender.createSignal(type, local);
        allocation.getLinksList().stream()
                .filter(linkId -> !state.getLinks().hasFreeCapacityOnLink(linkId, allocation, List.of()))
                .findFirst()
                .ifPresent(linkId -> signal.setRefusal(
                        local.createRefusal(Refusal.Reason.TIMEOUT, "").setLink(linkId)));
        return signal.setTransient(!isBlockedByStalledHolds(local, allocation))
                .setMayWait(local.context().hasSiblings()
                        && (!(evaluateAttempt(local) instanceof Verdict.Admissible admissible)
                                || new GroupContention(state, local, admissible).mayWait()))
                .build();
    }

    private Allocation createOwnAllocation(LocalAttempt local) {
        return local.createAllocation()
                .addAllLinks(Stream.of(local.getIngress(), local.getEgress())
                        .filter(state.getLinks().getCalendars()::containsKey)
                        .toList())
                .build();
    }

    private boolean isBlockedByStalledHolds(LocalAttempt local, Allocation allocation) {
        return participations
                        .streamStalled()
                        .anyMatch(other -> ContentionQueue.overlaps(allocation, other.hold.toAllocation()))
                && areRulesReady()
                && evaluateAttempt(local) instanceof Verdict.Admissible admissible
                && !new GroupContention(state, local, admissible).fitsWithout(participations.streamRecent());
    }

    private Verdict.Admissible addReplacement(LocalAttempt local, Verdict.Admissible verdict, Hold old) {
        // The replacement is charged from its arrival, which checkTimes has bounded.
        long arrivalS = local.getArrivalMs() / 1000;
        long takeoverS = Math.min(arrivalS, clockGuard.boundEventTimeS(arrivalS));
        Allocation sold = old.getAllocation();
        Function<Boolean, Offer> createOffer = disrupted -> new Purchase(old.getOffer(), sold)
                .createReplacementOffer(
                        new Purchase(verdict.offer(), verdict.allocation()),
                        block -> state.getConfig().getAdmission().listParts(local, block),
                        takeoverS,
                        disrupted,
                        local.getDomainCount());
        // The credit applies only if no disruption remains at the release, so it follows from the offer without one.
        Offer offer = createOffer.apply(false);
        boolean disrupted =
                Disruptions.affectInterval(local.context().getDisruptionsList(), sold.getStartS(), sold.getEndS());
        return new Verdict.Admissible(
                verdict.load(),
                OfferList.copyOf(List.of(disrupted ? createOffer.apply(true) : offer)),
                verdict.contended(),
                Billing.computeReplacement(old, offer, local.getEndS(), takeoverS)
                        .build(),
                verdict.overlaps());
    }

    /**
     * Returns the allocations whose load counts as free for {@code local}, each once, and {@code replaced} first. During an outage a
     * replacement or the later part of a split may keep its own load, but what a sibling frees is not sold again.
     */
    private List<Hold> listReplacedHolds(LocalAttempt local, @Nullable AttemptRecord replaced) {
        Allocation allocation = createOwnAllocation(local);
        List<Outage> outages = state.getConfig().getMessage().getOutagesList().stream()
                .filter(outage -> !outage.hasWithdrawnAtS() && Disruptions.isAffected(allocation, outage))
                .toList();
        List<Hold> ownHolds = new ArrayList<>();
        List<Hold> siblingHolds = new ArrayList<>();
        if (replaced != null && !replaced.getAllocationFreed()) {
            ownHolds.add(replaced.getHold());
        }
        for (ReplacedAllocation named : local.context().getSiblings().getReplacedAllocationsList()) {
            AttemptRecord attemptRecord =
                    ReplacementProofs.findAttemptRecordReplacedBySibling(local, named, log::findAttemptRecord, keyring);
            if (attemptRecord != null && !attemptRecord.getAllocationFreed()) {
                Hold hold = attemptRecord.getHold();
                (named.getSplit() && isLaterPart(allocation, hold.getAllocation()) ? ownHolds : siblingHolds).add(hold);
            }
        }
        for (Outage outage : outages) {
            if (ownHolds.stream().noneMatch(own -> coversOutage(own.getAllocation(), allocation, outage))) {
                siblingHolds.removeIf(sibling -> Disruptions.isAffected(sibling.getAllocation(), outage));
            }
        }
        return Stream.concat(ownHolds.stream(), siblingHolds.stream())
                .distinct()
                .toList();
    }

    private static boolean isLaterPart(Allocation allocation, Allocation replaced) {
        return replaced.getStartS() <= allocation.getStartS()
                && replaced.getEndS() == allocation.getEndS()
                && replaced.getMbps() == allocation.getMbps();
    }

    /** Returns whether {@code replaced} has all the load that {@code allocation} has on the link and during the time of {@code outage}. */
    private static boolean coversOutage(Allocation replaced, Allocation allocation, Outage outage) {
        return Disruptions.isAffected(replaced, outage)
                && replaced.getMbps() >= allocation.getMbps()
                && replaced.getStartS() <= Math.max(allocation.getStartS(), outage.getStartS())
                && replaced.getEndS() >= Math.min(allocation.getEndS(), outage.getEndS());
    }

    private Verdict.Admissible addOverlaps(Verdict.Admissible verdict, List<Hold> replacedHolds) {
        SharedLoads sharedLoads = new SharedLoads(verdict.allocation());
        List<Overlap> overlaps = new ArrayList<>();
        for (Hold replacedAllocation : replacedHolds) {
            long seq = replacedAllocation.getDecision().getSeq();
            // A sibling may share some of it, or an earlier attempt whose ABORT has not arrived.
            List<Allocation> loads = sharedLoads.shareLoads(
                    replacedAllocation.getAllocation(), state.getOverlaps().listSharedLoads(seq));
            // The overlap with the replaced allocation also tells its RELEASE which credit is due.
            if (!loads.isEmpty()
                    || (verdict.replacement() != null && verdict.replacement().getReplacedSeq() == seq)) {
                overlaps.add(Overlap.newBuilder()
                        .setAllocationSeq(seq)
                        .setAttempt(replacedAllocation.getAttempt())
                        .addAllLoads(loads)
                        .build());
            }
        }
        return new Verdict.Admissible(
                verdict.load(),
                verdict.ownOffer(),
                !state.getLinks().hasFreeCapacity(verdict.allocation(), sharedLoads.getLoads()),
                verdict.replacement(),
                overlaps);
    }

    /** The arrival time is also the billing time, so this keeps a neighbour from moving a charge to another period. */
    private @Nullable Refusal checkTimes(LocalAttempt local, @Nullable AttemptRecord replaced) {
        long timeS = environment.getDomainTimeMs() / 1000;
        long skewS = local.getArrivalMs() / 1000 - timeS;
        if (!local.isOrigin() && Math.abs(skewS) > ClockGuard.MAX_SKEW_S) {
            return createRefusal(
                    local,
                    "clock_skew",
                    "does not admit a clock skew above " + ClockGuard.MAX_SKEW_S + " s: the time of the origin "
                            + local.getOrigin() + " is " + Math.abs(skewS) + " s "
                            + (skewS < 0 ? "behind" : "ahead of") + " that of " + local.getDomain());
        }
        long endedS = timeS - local.getEndS();
        // A revision that a new leader continues keeps its member for a part that has ended since, which is credited in
        // full.
        boolean endsWithReplaced = replaced != null
                && local.getEndS() <= replaced.getHold().getAllocation().getEndS();
        return endedS > ClockGuard.MAX_SIGNAL_DELAY_S && !endsWithReplaced
                ? createRefusal(local, "interval_ended", "does not admit an interval that ended " + endedS + " s ago")
                : null;
    }

    /**
     * A booked feed can still be changed at the limits, but not without bound: a neighbour might never release what it has replaced. A claim
     * that this domain cannot verify gets only part of the reserve, and one that raises the count for good leaves room for reroutes.
     */
    private int computeLiveLimit(LocalAttempt local, boolean replacesOwnAllocation) {
        long limit = options.maxLiveReservations();
        long reserve = Math.max(limit / RESERVE_DIVISOR, MIN_RESERVE);
        if (replacesOwnAllocation) {
            limit += reserve;
        } else if (!local.context().getReplacedAttempt().isEmpty()) {
            limit += reserve / 2;
        } else if (local.context().getChangesFeed()) {
            limit += reserve / 4;
        }
        return Ints.saturatedCast(limit);
    }

    private @Nullable Refusal checkLiveCounts(LocalAttempt local, Load load, boolean replacesOwnAllocation) {
        LiveCounts counts = state.getLiveCounts();
        int domainLimit = computeLiveLimit(local, replacesOwnAllocation);
        int payerLimit = domainLimit / (local.isOrigin() ? CUSTOMER_SHARE_DIVISOR : NEIGHBOUR_SHARE_DIVISOR);
        if (counts.getPayerCount(load) >= payerLimit) {
            return createRefusal(
                            local,
                            Limits.LIVE_LIMIT_RULE + (local.isOrigin() ? "_per_customer" : "_per_neighbour"),
                            "does not admit more than " + payerLimit + " live reservations of " + local.getPayer())
                    .toBuilder()
                    .setScope(local.isOrigin() ? Refusal.Scope.DOMAIN : Refusal.Scope.UPSTREAM)
                    .build();
        }
        return counts.getTotalCount() >= domainLimit
                ? createRefusal(local, Limits.LIVE_LIMIT_RULE, "does not admit more live reservations")
                : null;
    }

    private static Refusal createRefusal(LocalAttempt local, String rule, String violation) {
        return AdmissionControl.refuseByRule(local, rule, violation)
                .setScope(Refusal.Scope.DOMAIN)
                .build();
    }
}
