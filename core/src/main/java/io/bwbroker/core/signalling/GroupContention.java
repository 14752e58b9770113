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
import java.util.stream.Stream;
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

    /** Returns whether the attempt fits once the holds of {@code ending} are gone, apart from its siblings. It need not belong to a group. */
    boolean fitsWithout(Stream<Participation> ending) {
        Predicate<Attempt> isSibling = createSiblingFilter(local);
        List<Allocation> ignored = listOwnCorrections();
        ending.filter(other -> !isSibling.test(other.local.attempt()))
                .forEach(other -> ignored.add(other.hold.toAllocation()));
        return state.getLinks().hasFreeCapacity(verdict.allocation(), ignored);
    }

    /** Returns a filter for the attempts that {@code local} lists as the held members of its group. */
    static Predicate<Attempt> createSiblingFilter(LocalAttempt local) {
        Set<Long> sequences = Set.copyOf(local.context().getSiblings().getSequencesList());
        return other ->
                sequences.contains(other.getSequence()) && other.getDomains(0).equals(local.getOrigin());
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
        Predicate<Attempt> isSibling = createSiblingFilter(local);
        List<Allocation> allocations = listOwnCorrections();
        for (Hold hold : state.getHolds().getHolds()) {
            if (!Collections.disjoint(
                    hold.getAllocation().getLinksList(), verdict.allocation().getLinksList())) {
                Attempt other = LocalAttempt.parseStored(hold.getAttempt(), local.getDomain())
                        .attempt();
                if (!isSibling.test(other) && filter.test(other)) {
                    allocations.add(hold.getAllocation());
                }
            }
        }
        return allocations;
    }
}
