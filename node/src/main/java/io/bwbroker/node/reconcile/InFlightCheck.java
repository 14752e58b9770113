package io.bwbroker.node.reconcile;

import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.reconcile.BorderEntry;
import io.bwbroker.proto.reconcile.InFlightClaim;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the entries that only the neighbour has because they were in flight. {@code snapshot} is taken after both
 * parties' first snapshots.
 *
 * <p>No domain writes a charge before all holds on the path are durable, and one record turns a hold into its charge.
 * So for each of the neighbour's charges, a correct domain has the hold or the charge. Likewise, for each of the
 * neighbour's credits it has the allocation, the pending credit or the credit.
 */
record InFlightCheck(Border border, LocalDomain.LedgerSnapshot snapshot, Border.LedgerPosition comparedPosition) {
    InFlightClaim createClaim(List<EntryComparison> mismatches) {
        Map<EntryKey, BorderEntry> missingEntries = new HashMap<>();
        for (EntryComparison mismatch : mismatches) {
            BorderEntry entry = mismatch.findEntryMissingLocally();
            if (entry != null && (!Border.isCredit(entry.getAccount()) || entry.getRecent())) {
                missingEntries.put(mismatch.key(), entry);
            }
        }
        Set<EntryKey> inFlightKeys = new HashSet<>();
        border.scanEntries(snapshot, comparedPosition, lateEntry -> {
            BorderEntry expected = missingEntries.remove(EntryKey.of(lateEntry));
            if (expected != null && EntryComparison.haveEqualValues(List.of(expected), List.of(lateEntry))) {
                inFlightKeys.add(EntryKey.of(lateEntry));
            }
        });
        addHeldCharges(missingEntries.keySet(), inFlightKeys);
        addUnreleasedCredits(missingEntries.keySet(), inFlightKeys);
        InFlightClaim.Builder claim = InFlightClaim.newBuilder();
        for (int index = 0; index < mismatches.size(); index++) {
            if (inFlightKeys.contains(mismatches.get(index).key())) {
                claim.addMismatchIndexes(index);
            }
        }
        return claim.build();
    }

    private void addHeldCharges(Set<EntryKey> missingKeys, Set<EntryKey> inFlightKeys) {
        String neighbourId = border.getNeighbourId();
        for (Hold hold : new History(snapshot.rows()).listHolds()) {
            boolean localIsUpstream = hold.getDownstreamDomain().equals(neighbourId);
            EntryKey key =
                    new EntryKey(hold.getAllocation().getReservationId(), border.getAccount(false, localIsUpstream));
            if ((localIsUpstream || hold.getUpstreamDomain().equals(neighbourId)) && missingKeys.contains(key)) {
                inFlightKeys.add(key);
            }
        }
    }

    /** Requires a shared charge too, so that a neighbour cannot learn of a reservation on another border. */
    private void addUnreleasedCredits(Set<EntryKey> missingKeys, Set<EntryKey> inFlightKeys) {
        Set<String> missingIds = new HashSet<>();
        missingKeys.stream()
                .filter(key -> Border.isCredit(key.account()))
                .forEach(key -> missingIds.add(key.reservationId()));
        if (missingIds.isEmpty()) {
            return;
        }
        Set<String> unreleasedIds = new HashSet<>();
        new History(snapshot.rows()).scanAllocations(0, allocation -> {
            if (missingIds.remove(allocation.getReservationId())) {
                unreleasedIds.add(allocation.getReservationId());
            }
            return !missingIds.isEmpty();
        });
        snapshot.rows()
                .scan(Table.PENDING_CREDIT.getFirstKey(), Table.PENDING_CREDIT.getEndKey(), Hold.parser(), hold -> {
                    if (missingIds.remove(hold.getAllocation().getReservationId())) {
                        unreleasedIds.add(hold.getAllocation().getReservationId());
                    }
                    return !missingIds.isEmpty();
                });
        new History(snapshot.rows()).scanCharges(0, charge -> {
            if (border.isShared(charge) && unreleasedIds.remove(charge.getReservationId())) {
                boolean localIsUpstream = charge.getDownstreamDomain().equals(border.getNeighbourId());
                EntryKey key = new EntryKey(charge.getReservationId(), border.getAccount(true, localIsUpstream));
                if (missingKeys.contains(key)) {
                    inFlightKeys.add(key);
                }
            }
            return !unreleasedIds.isEmpty();
        });
    }
}
