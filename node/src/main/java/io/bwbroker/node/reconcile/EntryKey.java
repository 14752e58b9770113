package io.bwbroker.node.reconcile;

import io.bwbroker.proto.reconcile.Account;
import io.bwbroker.proto.reconcile.BorderEntry;
import java.util.Comparator;

/** Identifies an entry on a border. Each party has exactly one entry per key, or neither has any. */
record EntryKey(String reservationId, Account account) {
    static final Comparator<EntryKey> ORDER =
            Comparator.comparing(EntryKey::reservationId).thenComparing(EntryKey::account);

    static EntryKey of(BorderEntry entry) {
        return new EntryKey(entry.getReservationId(), entry.getAccount());
    }
}
