package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Document;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Reservation;
import java.util.function.Predicate;

/** Lists a domain's records from a view of its store, on any thread. A visitor returns false to stop. */
public record History(KeyValueView view) {
    public void scanDecisions(long afterSeq, Predicate<Decision> visitor) {
        scanAfter(Table.DECISION, afterSeq, Decision.parser(), visitor);
    }

    public void scanCharges(long afterSeq, Predicate<LedgerEntry> visitor) {
        scanAfter(Table.CHARGE, afterSeq, LedgerEntry.parser(), visitor);
    }

    public void scanCredits(long afterSeq, Predicate<LedgerEntry> visitor) {
        scanAfter(Table.CREDIT, afterSeq, LedgerEntry.parser(), visitor);
    }

    public void scanConfigChanges(long afterSeq, Predicate<ConfigChangeEntry> visitor) {
        scanAfter(Table.CONFIG_CHANGE, afterSeq, ConfigChangeEntry.parser(), visitor);
    }

    /** Visits the allocations that are not released and end after {@code timeS}, by end time. */
    public void scanAllocations(long timeS, Predicate<Allocation> visitor) {
        view.scan(
                StoreKeys.createAllocationKey(timeS + 1, 0),
                Table.ALLOCATION.getEndKey(),
                Allocation.parser(),
                visitor);
    }

    /** Visits the reservations of {@code customer} whose request ID sorts after {@code afterRequestId}. */
    public void scanReservations(String customer, String afterRequestId, Predicate<Reservation> visitor) {
        view.scan(
                StoreKeys.createReservationKey(customer, afterRequestId + '\0'),
                StoreKeys.createReservationEndKey(customer),
                Reservation.parser(),
                visitor);
    }

    /** Visits the documents whose name starts with {@code namePrefix} and sorts after {@code afterName}, in order. */
    public void scanDocuments(String namePrefix, String afterName, Predicate<Document> visitor) {
        String firstName = afterName.compareTo(namePrefix) < 0 ? namePrefix : afterName + '\0';
        view.scan(
                Table.DOCUMENT.createKey(ByteString.copyFromUtf8(firstName)),
                Table.DOCUMENT.getEndKey(),
                Document.parser(),
                document -> document.getName().startsWith(namePrefix) && visitor.test(document));
    }

    private <T extends MessageLite> void scanAfter(Table table, long afterSeq, Parser<T> parser, Predicate<T> visitor) {
        if (afterSeq < Long.MAX_VALUE) {
            view.scan(table.createKey(Math.max(afterSeq, 0) + 1), table.getEndKey(), parser, visitor);
        }
    }
}
