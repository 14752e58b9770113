package io.bwbroker.core.signalling;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.state.LinkTable;
import io.bwbroker.core.state.NeighbourBudget;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The HOLDs that wait for other holds. Every domain orders requests alike, and a request
 * waits only for older ones and for holds that need nothing further downstream, so there is no cycle of waiting.
 */
final class ContentionQueue {
    /** Bounds the wait behind holds that were inherited or have stalled. */
    static final long MAX_WAIT_MS = 500;

    private static final int MAX_SIZE = 2048;
    static final Comparator<Attempt> ARRIVAL_ORDER =
            Comparator.comparingLong(Attempt::getArrivalMs).thenComparing(attempt -> attempt.getDomains(0));
    private static final Comparator<Attempt> OLDEST_FIRST =
            ARRIVAL_ORDER.thenComparing(Attempt::getCustomer).thenComparing(Attempt::getRequestId);

    record Waiter(LocalAttempt local, long enqueuedMs) {}

    private final Map<ByteString, Waiter> waiters = new LinkedHashMap<>();
    private final NeighbourBudget budget = new NeighbourBudget(NeighbourBudget.MAX_SIGNAL_BYTES);

    boolean isEmpty() {
        return waiters.isEmpty();
    }

    boolean contains(LocalAttempt local) {
        return waiters.containsKey(local.key());
    }

    /** Returns false if the queue is full. It must not contain {@code local}. */
    boolean add(LocalAttempt local, long nowMs) {
        long byteCount = NeighbourBudget.estimateBytes(local.context());
        if (waiters.size() >= MAX_SIZE || !budget.hasCapacity(local.getUpstreamDomain(), byteCount)) {
            return false;
        }
        budget.addBytes(local.getUpstreamDomain(), byteCount);
        waiters.put(local.key(), new Waiter(local, nowMs));
        return true;
    }

    void remove(LocalAttempt local) {
        Waiter waiter = waiters.remove(local.key());
        if (waiter != null) {
            budget.addBytes(local.getUpstreamDomain(), -NeighbourBudget.estimateBytes(waiter.local.context()));
        }
    }

    List<Waiter> listOldestFirst() {
        return waiters.values().stream()
                .sorted(Comparator.comparing(waiter -> waiter.local.attempt(), OLDEST_FIRST))
                .toList();
    }

    /** Returns the youngest revocable holds whose removal frees enough capacity for {@code allocation}, or none if too few do. */
    static List<Participation> selectVictims(
            LocalAttempt local, Allocation allocation, Collection<Participation> participations, LinkTable links) {
        List<Participation> candidates = participations.stream()
                .filter(other -> other.revocable
                        && overlaps(allocation, other.hold.toAllocation())
                        && OLDEST_FIRST.compare(local.attempt(), other.local.attempt()) < 0)
                .sorted(Comparator.comparing(other -> other.local.attempt(), OLDEST_FIRST.reversed()))
                .toList();
        List<Allocation> allocations =
                candidates.stream().map(other -> other.hold.toAllocation()).toList();
        if (candidates.isEmpty() || !links.hasFreeCapacity(allocation, allocations)) {
            return List.of();
        }
        int insufficientCount = 0;
        int victimCount = candidates.size();
        while (victimCount - insufficientCount > 1) {
            int count = (insufficientCount + victimCount) / 2;
            if (links.hasFreeCapacity(allocation, allocations.subList(0, count))) {
                victimCount = count;
            } else {
                insufficientCount = count;
            }
        }
        return candidates.subList(0, victimCount);
    }

    static boolean overlaps(Allocation left, Allocation right) {
        return left.getStartS() < right.getEndS()
                && right.getStartS() < left.getEndS()
                && !Collections.disjoint(left.getLinksList(), right.getLinksList());
    }
}
