package io.bwbroker.core.state;

import com.google.common.collect.TreeBasedTable;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Overlap;
import java.util.List;

/**
 * The load that replacements share with the allocations that they replace. A link counts it once from the replacement's hold until
 * either side is freed, so the old allocation can outlast the commit of the new one.
 */
public final class OverlapTable {
    private final LinkTable links;
    /** By the seq of the allocation, and then by that of the hold. */
    private final TreeBasedTable<Long, Long, Overlap> byAllocation = TreeBasedTable.create();
    /** The same overlaps, by the seq of the hold first. */
    private final TreeBasedTable<Long, Long, Overlap> byHold = TreeBasedTable.create();

    OverlapTable(LinkTable links) {
        this.links = links;
    }

    /** Returns the load that holds share with the allocation. */
    public List<Allocation> listSharedLoads(long allocationSeq) {
        return listByAllocation(allocationSeq).stream()
                .flatMap(overlap -> overlap.getLoadsList().stream())
                .toList();
    }

    /** Returns a copy, the oldest hold first. */
    public List<Overlap> listByAllocation(long allocationSeq) {
        return List.copyOf(byAllocation.row(allocationSeq).values());
    }

    /** Returns a copy. */
    public List<Overlap> listByHold(long holdSeq) {
        return byHold.isEmpty() ? List.of() : List.copyOf(byHold.row(holdSeq).values());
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
                deleteOverlap(overlap, transaction);
                if (committed) {
                    insertOverlap(
                            overlap.toBuilder()
                                    .setCommittedAttempt(hold.getAttempt())
                                    .build(),
                            transaction);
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
        byAllocation.put(overlap.getAllocationSeq(), overlap.getHoldSeq(), overlap);
        byHold.put(overlap.getHoldSeq(), overlap.getAllocationSeq(), overlap);
    }

    private void removeOverlap(Overlap overlap) {
        byAllocation.remove(overlap.getAllocationSeq(), overlap.getHoldSeq());
        byHold.remove(overlap.getHoldSeq(), overlap.getAllocationSeq());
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
