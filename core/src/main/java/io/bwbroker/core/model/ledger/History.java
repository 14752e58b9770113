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
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Segment;
import io.bwbroker.proto.Termination;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Lists a domain's records from a view of its store, on any thread. A visitor returns false to stop. */
public record History(KeyValueView view) {
    /** Bounds the work for one page. */
    private static final int MAX_SCANNED_ROW_COUNT = 20_000;

    private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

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

    /** Returns the serialized attempts of those of {@code allocations} that are unreleased and whose hold passes {@code filter}, in order. */
    public List<ByteString> listAttempts(List<Allocation> allocations, Predicate<Hold> filter) {
        Map<String, List<ByteString>> attemptsByReservationId = new LinkedHashMap<>();
        allocations.forEach(
                allocation -> attemptsByReservationId.put(allocation.getReservationId(), new ArrayList<>(1)));
        for (SegmentRange range : SegmentRange.listRanges(allocations)) {
            view.scan(range.fromKey(), range.toKey(), Segment.parser(), segment -> {
                Hold hold = segment.getHold();
                List<ByteString> attempts =
                        attemptsByReservationId.get(hold.getAllocation().getReservationId());
                if (attempts != null && !segment.hasReleasedAtS() && filter.test(hold)) {
                    attempts.add(hold.getAttempt());
                }
                return true;
            });
        }
        return attemptsByReservationId.values().stream().flatMap(List::stream).toList();
    }

    /** Returns the next holds of committed, unreleased allocations that end after {@code endsAfterS} and pass {@code filter}. */
    public Page<Hold> listLiveHolds(ByteString cursor, long endsAfterS, Predicate<Hold> filter, int maxCount) {
        Page<Segment> page = listSegments(
                cursor, hold -> hold.getAllocation().getEndS() > endsAfterS && filter.test(hold), maxCount);
        return new Page<>(
                page.rows().stream()
                        .filter(segment -> !segment.hasReleasedAtS() && !segment.getAllocationFreed())
                        .map(Segment::getHold)
                        .toList(),
                page.nextCursor());
    }

    /** Returns the holds of the committed, unreleased allocations of {@code reservationId} that end after {@code endsAfterS}. */
    public List<Hold> findLiveHolds(String reservationId, long endsAfterS) {
        List<Hold> holds = new ArrayList<>();
        listAttempts(
                listAllocations(
                        endsAfterS, allocation -> allocation.getReservationId().equals(reservationId)),
                holds::add);
        return holds;
    }

    /** Returns the next segments of committed attempts, released or not, whose hold passes {@code filter}. */
    public Page<Segment> listSegments(ByteString cursor, Predicate<Hold> filter, int maxCount) {
        List<Segment> segments = new ArrayList<>();
        return new Page<>(
                segments, scanSegments(cursor, filter, segment -> segments.add(segment) && segments.size() < maxCount));
    }

    /** As {@link #listSegments}, for a page that ends with the segment for which {@code visitor} returns false. Returns the next cursor. */
    public @Nullable ByteString scanSegments(ByteString cursor, Predicate<Hold> filter, Predicate<Segment> visitor) {
        @Nullable ByteString[] nextCursor = {null};
        int[] rowCount = {0};
        view.scan(
                cursor.isEmpty() ? Table.SEGMENT.getFirstKey() : cursor,
                Table.SEGMENT.getEndKey(),
                Segment.parser(),
                segment -> {
                    // A tombstone does not contain its key, so no page ends at one.
                    if (segment.hasHold()
                            && ((filter.test(segment.getHold()) && !visitor.test(segment))
                                    || ++rowCount[0] >= MAX_SCANNED_ROW_COUNT)) {
                        nextCursor[0] = Table.SEGMENT
                                .createKey(segment.getHold().getAttempt())
                                .concat(ZERO_BYTE);
                    }
                    return nextCursor[0] == null;
                });
        return nextCursor[0];
    }

    public @Nullable Segment findSegment(ByteString attempt) {
        return view.get(Table.SEGMENT.createKey(attempt), Segment.parser());
    }

    /** Returns the unresolved holds. */
    public List<Hold> listHolds() {
        return listRows(Table.HOLD, Hold.parser());
    }

    /** Returns the next rows of {@code table}. {@code getKey} returns the whole store key of a row. */
    public <T extends MessageLite> Page<T> listPage(
            Table table, Parser<T> parser, Function<T, ByteString> getKey, ByteString cursor, int maxCount) {
        List<T> rows = new ArrayList<>();
        view.scan(
                cursor.isEmpty() ? table.getFirstKey() : cursor,
                table.getEndKey(),
                parser,
                row -> rows.add(row) && rows.size() < maxCount);
        return new Page<>(
                rows,
                rows.size() < maxCount ? null : getKey.apply(rows.getLast()).concat(ZERO_BYTE));
    }

    public @Nullable Termination findTermination(String reservationId) {
        return view.get(Table.TERMINATION.createKey(ByteString.copyFromUtf8(reservationId)), Termination.parser());
    }

    /** Returns the rows of a table that has few. */
    public <T extends MessageLite> List<T> listRows(Table table, Parser<T> parser) {
        return listRows(table, parser, _ -> true);
    }

    public <T extends MessageLite> List<T> listRows(Table table, Parser<T> parser, Predicate<T> filter) {
        List<T> rows = new ArrayList<>();
        view.scan(table.getFirstKey(), table.getEndKey(), parser, row -> !filter.test(row) || rows.add(row));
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

    private <T extends MessageLite> void scanAfter(Table table, long afterSeq, Parser<T> parser, Predicate<T> visitor) {
        if (afterSeq < Long.MAX_VALUE) {
            view.scan(table.createKey(Math.max(afterSeq, 0) + 1), table.getEndKey(), parser, visitor);
        }
    }
}
