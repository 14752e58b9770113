package io.bwbroker.core.state;

import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Replacement;
import java.util.HashMap;
import java.util.Map;

/**
 * The holds that share load with the allocation that they replace. The shared load is subtracted from the total load for as
 * long as both exist, so a link counts the larger of the two. An allocation shares its load with one hold at a time.
 */
public final class OverlapTable {
    private final LinkTable links;
    private final Map<Long, Hold> holdsByReplacedSeq = new HashMap<>();

    OverlapTable(LinkTable links) {
        this.links = links;
    }

    public boolean isShared(long allocationSeq) {
        return holdsByReplacedSeq.containsKey(allocationSeq);
    }

    /** Returns whether the overlap of {@code hold} is subtracted at present. */
    public boolean isSharing(Hold hold) {
        Hold sharing = hold.hasReplacement()
                ? holdsByReplacedSeq.get(hold.getReplacement().getReplacedSeq())
                : null;
        return sharing != null
                && sharing.getDecision().getSeq() == hold.getDecision().getSeq();
    }

    /** Call {@link #subtractLoads} afterwards. */
    void load(KeyValueView store) {
        store.scan(Table.OVERLAP.getFirstKey(), Table.OVERLAP.getEndKey(), Hold.parser(), hold -> {
            holdsByReplacedSeq.put(hold.getReplacement().getReplacedSeq(), hold);
            return true;
        });
    }

    /** Applies every overlap to calendars that have just been loaded. */
    void subtractLoads() {
        holdsByReplacedSeq
                .values()
                .forEach(hold -> links.addLoad(hold.getReplacement().getOverlap(), -1, 0));
    }

    void onHoldPlaced(Hold hold, Transaction transaction) {
        if (hold.getReplacement().hasOverlap()) {
            setSharing(hold, true);
            transaction.onRollback(() -> setSharing(hold, false));
            transaction.insert(Table.OVERLAP.createKey(hold.getReplacement().getReplacedSeq()), hold);
        }
    }

    void onHoldResolved(Hold hold, Transaction transaction) {
        if (isSharing(hold)) {
            onAllocationReleased(hold.getReplacement().getReplacedSeq(), transaction);
        }
    }

    void onAllocationReleased(long allocationSeq, Transaction transaction) {
        Hold hold = holdsByReplacedSeq.get(allocationSeq);
        if (hold != null) {
            setSharing(hold, false);
            transaction.onRollback(() -> setSharing(hold, true));
            transaction.delete(Table.OVERLAP.createKey(allocationSeq));
        }
    }

    private void setSharing(Hold hold, boolean sharing) {
        Replacement replacement = hold.getReplacement();
        holdsByReplacedSeq.compute(replacement.getReplacedSeq(), (_, _) -> sharing ? hold : null);
        links.addLoad(replacement.getOverlap(), sharing ? -1 : 1, 0);
    }
}
