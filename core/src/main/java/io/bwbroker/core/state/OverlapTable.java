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
 * The load that holds have borrowed from replaced allocations. It is subtracted from the total load for as long as both the hold
 * and the allocation exist, so a link counts it once.
 */
public final class OverlapTable {
    private final LinkTable links;
    /** By the seq of the allocation, and then by that of the hold. */
    private final TreeBasedTable<Long, Long, Overlap> overlaps = TreeBasedTable.create();

    OverlapTable(LinkTable links) {
        this.links = links;
    }

    /** Returns what holds have borrowed from the allocation. */
    public List<Allocation> listLentLoads(long allocationSeq) {
        return overlaps.row(allocationSeq).values().stream()
                .flatMap(overlap -> overlap.getLoadsList().stream())
                .toList();
    }

    /** Call {@link #subtractLoads} afterwards. */
    void load(KeyValueView store) {
        store.scan(Table.OVERLAP.getFirstKey(), Table.OVERLAP.getEndKey(), Overlap.parser(), overlap -> {
            overlaps.put(overlap.getAllocationSeq(), overlap.getHoldSeq(), overlap);
            return true;
        });
    }

    /** Applies every overlap to calendars that have just been loaded. */
    void subtractLoads() {
        overlaps.values().forEach(overlap -> addLoads(overlap, -1));
    }

    void onHoldPlaced(Hold hold, Transaction transaction) {
        for (int i = 0; i < hold.getOverlapsCount(); i++) {
            Overlap overlap = hold.getOverlaps(i);
            addOverlap(overlap);
            transaction.onRollback(() -> removeOverlap(overlap));
            transaction.insert(createKey(overlap), overlap);
        }
    }

    void onHoldResolved(Hold hold, Transaction transaction) {
        for (int i = 0; i < hold.getOverlapsCount(); i++) {
            Overlap overlap = hold.getOverlaps(i);
            if (overlaps.contains(overlap.getAllocationSeq(), overlap.getHoldSeq())) {
                deleteOverlap(overlap, transaction);
            }
        }
    }

    void onAllocationFreed(long allocationSeq, Transaction transaction) {
        if (overlaps.containsRow(allocationSeq)) {
            List.copyOf(overlaps.row(allocationSeq).values()).forEach(overlap -> deleteOverlap(overlap, transaction));
        }
    }

    private void deleteOverlap(Overlap overlap, Transaction transaction) {
        removeOverlap(overlap);
        transaction.onRollback(() -> addOverlap(overlap));
        transaction.delete(createKey(overlap));
    }

    private void addOverlap(Overlap overlap) {
        overlaps.put(overlap.getAllocationSeq(), overlap.getHoldSeq(), overlap);
        addLoads(overlap, -1);
    }

    private void removeOverlap(Overlap overlap) {
        overlaps.remove(overlap.getAllocationSeq(), overlap.getHoldSeq());
        addLoads(overlap, 1);
    }

    private void addLoads(Overlap overlap, int sign) {
        overlap.getLoadsList().forEach(load -> links.addLoad(load, sign, 0));
    }

    private static ByteString createKey(Overlap overlap) {
        return Table.OVERLAP
                .createKey(overlap.getAllocationSeq())
                .concat(ByteString.copyFrom(Longs.toByteArray(overlap.getHoldSeq())));
    }
}
