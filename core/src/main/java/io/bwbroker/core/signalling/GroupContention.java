package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.admission.Verdict;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.PlannedLoad;
import io.bwbroker.proto.Refusal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Classifies the holds in the way of a group's member. Its siblings never go away, and an older request must not be waited for. */
record GroupContention(DomainState state, LocalAttempt local, Verdict.Admissible verdict) {
    /** Returns the refusal if committed reservations and the siblings alone leave no capacity, or null. */
    @Nullable
    Refusal findRefusal() {
        List<Allocation> ignored = listForeignHolds(_ -> true);
        return verdict.allocation().getLinksList().stream()
                .filter(linkId -> !state.getLinks().hasFreeCapacityOnLink(linkId, verdict.allocation(), ignored))
                .findFirst()
                .map(linkId -> local.createRefusal(
                                Refusal.Reason.CAPACITY,
                                "the rest of the group leaves less than "
                                        + verdict.allocation().getMbps() + " Mbps on " + linkId)
                        .setLink(linkId)
                        .setRule(Limits.GROUP_RULE)
                        .build())
                .orElse(null);
    }

    /** Returns whether only younger requests and the group's own aborted holds are in the way. A group that waits for no others is in no cycle of waiting. */
    boolean mayWait() {
        return state.getLinks()
                .hasFreeCapacity(
                        verdict.allocation(),
                        listForeignHolds(other -> ContentionQueue.ARRIVAL_ORDER.compare(local.attempt(), other) <= 0));
    }

    boolean fitsBesideAllHolds() {
        return state.getLinks().hasFreeCapacity(verdict.allocation(), listOwnCorrections());
    }

    /** Returns the load that the attempt would share with replaced allocations and, negated, the load that its siblings plan. */
    private List<Allocation> listOwnCorrections() {
        List<Allocation> allocations = new ArrayList<>();
        verdict.overlaps().forEach(overlap -> allocations.addAll(overlap.getLoadsList()));
        for (PlannedLoad load : local.context().getSiblings().getPlannedLoadsList()) {
            allocations.add(Allocation.newBuilder()
                    .addAllLinks(load.getLinksList())
                    .setMbps(-load.getMbps())
                    .setStartS(load.getStartS())
                    .setEndS(load.getEndS())
                    .build());
        }
        return allocations;
    }

    /** Also returns {@link #listOwnCorrections}. */
    private List<Allocation> listForeignHolds(Predicate<Attempt> filter) {
        Set<Long> siblings = Set.copyOf(local.context().getSiblings().getSequencesList());
        List<Allocation> allocations = listOwnCorrections();
        for (Hold hold : state.getHolds().getHolds()) {
            if (!Collections.disjoint(
                    hold.getAllocation().getLinksList(), verdict.allocation().getLinksList())) {
                Attempt other = LocalAttempt.parseStored(hold.getAttempt(), local.getDomain())
                        .attempt();
                boolean sibling = other.getDomains(0).equals(local.attempt().getDomains(0))
                        && siblings.contains(other.getSequence());
                if (!sibling && filter.test(other)) {
                    allocations.add(hold.getAllocation());
                }
            }
        }
        return allocations;
    }
}
