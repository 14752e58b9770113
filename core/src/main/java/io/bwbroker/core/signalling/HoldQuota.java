package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.AdmissionControl;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.HoldTable;
import io.bwbroker.core.state.NeighbourBudget;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.PlannedHolds;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Signal;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The quota of the neighbour that has sent {@code local}. Groups compete for it by the rules of {@link GroupContention}. */
record HoldQuota(DomainState state, ParticipationTable participations, LocalAttempt local) {
    boolean isWithinQuota() {
        HoldTable.Usage usage = state.getHolds().getUsage(local.getUpstreamDomain());
        return local.isOrigin()
                || (fitsBeside(usage.getHoldCount(), usage.getHeldMbps())
                        && state.getHolds()
                                .getBudget()
                                .hasCapacity(
                                        local.getUpstreamDomain(), NeighbourBudget.estimateBytes(local.context())));
    }

    /** Returns the refusal if the siblings of a group's member alone exhaust the quota, or null. */
    @Nullable
    Refusal findGroupRefusal() {
        return fitsBesidePlannedHolds() && (isWithinQuota() || fitsBeside(listSiblingsAnd(_ -> false)))
                ? null
                : AdmissionControl.refuseByRule(
                                local, "hold_quota", "of " + local.getUpstreamDomain() + " is smaller than this group")
                        .setScope(Refusal.Scope.UPSTREAM)
                        .build();
    }

    Signal createOverloadedSignal() {
        return SignalSender.createSignal(Signal.Type.OVERLOADED, local)
                .setTransient(participations.streamStalled().noneMatch(this::usesQuota))
                .setMayWait(local.context().hasSiblings() && fitsBesideOlderHolds())
                .build();
    }

    private boolean fitsBesidePlannedHolds() {
        List<PlannedHolds> planned = local.context().getSiblings().getPlannedHoldsList();
        return local.isOrigin()
                || local.index() >= planned.size()
                || fitsBeside(
                        planned.get(local.index()).getHoldCount(),
                        planned.get(local.index()).getMbps());
    }

    private boolean fitsBesideOlderHolds() {
        List<LoggedHold> holds =
                listSiblingsAnd(other -> ContentionQueue.ARRIVAL_ORDER.compare(other, local.attempt()) < 0);
        return fitsBeside(holds)
                && holds.stream().mapToLong(NeighbourBudget::estimateBytes).sum()
                                + NeighbourBudget.estimateBytes(local.context())
                        <= state.getHolds().getBudget().getLimitBytes(local.getUpstreamDomain());
    }

    private List<LoggedHold> listSiblingsAnd(Predicate<Attempt> filter) {
        Predicate<Attempt> selected = filter.or(GroupContention.createSiblingFilter(local));
        return participations.listAll().stream()
                .filter(participation -> usesQuota(participation) && selected.test(participation.local.attempt()))
                .map(participation -> participation.hold)
                .toList();
    }

    private boolean fitsBeside(List<LoggedHold> holds) {
        return fitsBeside(
                holds.size(),
                holds.stream().mapToLong(hold -> hold.getLoad().mbps()).sum());
    }

    private boolean usesQuota(Participation participation) {
        return participation.isHolding()
                && participation.local.getUpstreamDomain().equals(local.getUpstreamDomain());
    }

    private boolean fitsBeside(int holdCount, long heldMbps) {
        return state.getConfig().getAdmission().isWithinQuota(holdCount + 1, heldMbps + local.getMbps());
    }
}
