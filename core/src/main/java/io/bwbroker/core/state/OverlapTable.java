package io.bwbroker.core.state;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Overlap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The load that replacements share with the allocations that they replace. A link counts it once from the replacement's hold until
 * either side is freed, so the old allocation can outlast the commit of the new one.
 */
public final class OverlapTable {
    private final LinkTable links;
    /** By the seq of the allocation, in the order of the holds. */
    private final SetMultimap<Long, Overlap> byAllocation = MultimapBuilder.hashKeys()
            .treeSetValues(Comparator.comparingLong(Overlap::getHoldSeq))
            .build();
    /** The same overlaps by the seq of the hold, in the order of the allocations. */
    private final SetMultimap<Long, Overlap> byHold = MultimapBuilder.hashKeys()
            .treeSetValues(Comparator.comparingLong(Overlap::getAllocationSeq))
            .build();

    OverlapTable(LinkTable links) {
        this.links = links;
    }

    /** Returns the load that holds share with the allocation. */
    public List<Allocation> listSharedLoads(long allocationSeq) {
        List<Allocation> loads = new ArrayList<>();
        listByAllocation(allocationSeq).forEach(overlap -> loads.addAll(overlap.getLoadsList()));
        return loads;
    }

    /** Returns a copy, the oldest hold first. */
    public List<Overlap> listByAllocation(long allocationSeq) {
        return listOverlaps(byAllocation, allocationSeq);
    }

    /** Returns a copy. */
    public List<Overlap> listByHold(long holdSeq) {
        return listOverlaps(byHold, holdSeq);
    }

    private static List<Overlap> listOverlaps(SetMultimap<Long, Overlap> index, long seq) {
        return index.containsKey(seq) ? List.copyOf(index.get(seq)) : List.of();
    }

    /** Call {@link #subtractLoads} afterwards. */
    void load(KeyValueView store) {
        store.scan(Table.OVERLAP.getFirstKey(), Table.OVERLAP.getEndKey(), Overlap.parser(), overlap -> {
            indexOverlap(overlap);
            return true;
        });
    }

    /** Applies every overlap to calendars that have just been loaded. */
    void subtractLoads() {
        byAllocation.values().forEach(overlap -> addLoads(overlap, -1));
    }

    void onHoldPlaced(Hold hold, Transaction transaction) {
        for (int i = 0; i < hold.getOverlapsCount(); i++) {
            insertOverlap(hold.getOverlaps(i), transaction);
        }
    }

    void onHoldResolved(Hold hold, boolean committed, Transaction transaction) {
        if (hold.getOverlapsCount() > 0) {
            for (Overlap overlap : listByHold(hold.getDecision().getSeq())) {
                if (committed) {
                    commitOverlap(overlap, hold.getAttempt(), transaction);
                } else {
                    deleteOverlap(overlap, transaction);
                }
            }
        }
    }

    /** An allocation that is not {@code released} yet keeps its overlaps without their load, since they name its replacement. */
    void onAllocationFreed(long seq, boolean released, Transaction transaction) {
        listByHold(seq).forEach(overlap -> deleteOverlap(overlap, transaction));
        for (Overlap overlap : listByAllocation(seq)) {
            deleteOverlap(overlap, transaction);
            if (!released) {
                insertOverlap(overlap.toBuilder().clearLoads().build(), transaction);
            }
        }
    }

    private void insertOverlap(Overlap overlap, Transaction transaction) {
        addOverlap(overlap);
        transaction.onRollback(() -> removeOverlap(overlap));
        transaction.insert(createKey(overlap), overlap);
    }

    /** The total load stays as it is. */
    private void commitOverlap(Overlap held, ByteString attempt, Transaction transaction) {
        Overlap committed = held.toBuilder().setCommittedAttempt(attempt).build();
        unindexOverlap(held);
        indexOverlap(committed);
        held.getLoadsList().forEach(load -> links.addLoad(load, 0, -1));
        transaction.onRollback(() -> {
            removeOverlap(committed);
            addOverlap(held);
        });
        transaction.put(createKey(committed), committed);
    }

    private void deleteOverlap(Overlap overlap, Transaction transaction) {
        removeOverlap(overlap);
        transaction.onRollback(() -> addOverlap(overlap));
        transaction.delete(createKey(overlap));
    }

    private void addOverlap(Overlap overlap) {
        indexOverlap(overlap);
        addLoads(overlap, -1);
    }

    private void indexOverlap(Overlap overlap) {
        byAllocation.put(overlap.getAllocationSeq(), overlap);
        byHold.put(overlap.getHoldSeq(), overlap);
    }

    private void unindexOverlap(Overlap overlap) {
        byAllocation.remove(overlap.getAllocationSeq(), overlap);
        byHold.remove(overlap.getHoldSeq(), overlap);
    }

    private void removeOverlap(Overlap overlap) {
        unindexOverlap(overlap);
        addLoads(overlap, 1);
    }

    private void addLoads(Overlap overlap, int sign) {
        int committedSign = overlap.getCommittedAttempt().isEmpty() ? 0 : sign;
        overlap.getLoadsList().forEach(load -> links.addLoad(load, sign, committedSign));
    }

    private static ByteString createKey(Overlap overlap) {
        return Table.OVERLAP
                .createKey(overlap.getAllocationSeq())
                .concat(ByteString.copyFrom(Longs.toByteArray(overlap.getHoldSeq())));
    }
}
