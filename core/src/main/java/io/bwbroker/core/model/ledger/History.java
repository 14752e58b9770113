package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Document;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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

    /** Returns the unreleased allocations that end after {@code timeS} and pass {@code filter}, by start time. */
    public List<Allocation> listAllocations(long timeS, Predicate<Allocation> filter) {
        List<Allocation> allocations = new ArrayList<>();
        scanAllocations(timeS, allocation -> !filter.test(allocation) || allocations.add(allocation));
        allocations.sort(Comparator.comparingLong(Allocation::getStartS));
        return allocations;
    }

    /** Returns the segments of {@link #listAllocations}. */
    public List<Segment> listSegments(long timeS, Predicate<Allocation> filter) {
        return listSegments(listAllocations(timeS, filter), timeS, filter);
    }

    /** Reads only the segments of {@code allocations}, unless one of them has format version 1. */
    public List<Segment> listSegments(List<Allocation> allocations, long timeS, Predicate<Allocation> filter) {
        Set<ByteString> keyPrefixes = new LinkedHashSet<>();
        allocations.forEach(allocation -> keyPrefixes.add(createSegmentKeyPrefix(allocation)));
        List<Segment> segments = new ArrayList<>();
        ByteString tablePrefix = Table.SEGMENT.getFirstKey();
        for (ByteString prefix : keyPrefixes.contains(tablePrefix) ? Set.of(tablePrefix) : keyPrefixes) {
            view.scan(prefix, prefix.concat(ByteString.fromHex("ff")), Segment.parser(), segment -> {
                Allocation allocation = segment.getHold().getAllocation();
                if (segment.hasHold()
                        && !segment.hasReleasedAtS()
                        && allocation.getEndS() > timeS
                        && filter.test(allocation)) {
                    segments.add(segment);
                }
                return true;
            });
        }
        segments.sort(Comparator.comparingLong(
                segment -> segment.getHold().getAllocation().getStartS()));
        return segments;
    }

    /** Returns the rows of a table that has few. */
    public <T extends MessageLite> List<T> listRows(Table table, Parser<T> parser) {
        List<T> rows = new ArrayList<>();
        view.scan(table.getFirstKey(), table.getEndKey(), parser, rows::add);
        return rows;
    }

    /** {@code feed} is a customer, or empty for the operators. */
    public List<Event> listEvents(String feed, long afterSeq, int maxCount) {
        List<Event> events = new ArrayList<>();
        view.scan(
                StoreKeys.createEventKey(feed, afterSeq + 1),
                StoreKeys.createEventKey(feed, Long.MAX_VALUE),
                Event.parser(),
                event -> events.add(event) && events.size() < maxCount);
        return events;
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

    /** An allocation of format version 1 does not name its attempt, so its prefix is that of the whole table. */
    private static ByteString createSegmentKeyPrefix(Allocation allocation) {
        String reservationId = allocation.getReservationId();
        return allocation.getIngress().isEmpty()
                ? Table.SEGMENT.getFirstKey()
                : Table.SEGMENT.createKey(Attempt.newBuilder()
                        .setTerm(allocation.getAttemptTerm())
                        .setSequence(allocation.getAttemptSequence())
                        .addDomains(reservationId.substring(0, reservationId.indexOf('/')))
                        .build()
                        .toByteString());
    }

    private <T extends MessageLite> void scanAfter(Table table, long afterSeq, Parser<T> parser, Predicate<T> visitor) {
        if (afterSeq < Long.MAX_VALUE) {
            view.scan(table.createKey(Math.max(afterSeq, 0) + 1), table.getEndKey(), parser, visitor);
        }
    }
}
