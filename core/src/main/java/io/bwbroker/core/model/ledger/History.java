package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bwbroker.core.model.codec.Load;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Document;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.IndexBucket;
import io.bwbroker.proto.LedgerCheckpoint;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Termination;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists a domain's records from a view of its store, on any thread. A visitor returns false to stop. Most records are
 * derived from the {@link Ledger}, and follow the rows that format versions 1 and 2 stored.
 */
public record History(KeyValueView view) {
    private static final int MAX_SEARCHED_ATTEMPT_COUNT = 20_000;

    public void scanDecisions(long afterSeq, Predicate<Decision> visitor) {
        if (scanAfter(Table.DECISION, afterSeq, Decision.parser(), visitor)) {
            BlockReader blocks = new BlockReader(view);
            Index.DECISIONS.scanRows(
                    view,
                    "",
                    Math.max(afterSeq, 0) + 1,
                    row -> visitor.test(Projections.decodeDecision(blocks.readFrame(row[Index.POSITION]))));
        }
    }

    public void scanCharges(long afterSeq, Predicate<LedgerEntry> visitor) {
        if (scanAfter(Table.CHARGE, afterSeq, LedgerEntry.parser(), visitor)) {
            BlockReader blocks = new BlockReader(view);
            Index.CHARGES.scanRows(
                    view,
                    "",
                    Math.max(afterSeq, 0) + 1,
                    row -> visitor.test(Projections.decodeCharge(
                            row[Index.SEQ],
                            blocks.readFrame(row[Index.POSITION]),
                            blocks.readFrame(row[Index.COMMIT_POSITION]))));
        }
    }

    public void scanCredits(long afterSeq, Predicate<LedgerEntry> visitor) {
        scanAfter(Table.CREDIT, afterSeq, LedgerEntry.parser(), visitor);
    }

    public void scanAdjustments(long afterSeq, Predicate<LedgerEntry> visitor) {
        scanAfter(Table.ADJUSTMENT, afterSeq, LedgerEntry.parser(), visitor);
    }

    public boolean hasAdjustments() {
        return view.get(Table.ADJUSTMENT.createKey(1), LedgerEntry.parser()) != null;
    }

    /** Returns {@code credit} with the sum of its adjustments, and with the billing times of the last one. */
    public LedgerEntry applyAdjustments(LedgerEntry credit) {
        LedgerEntry adjusted =
                view.get(Table.ADJUSTED_CREDIT.createKey(credit.getReservationIdBytes()), LedgerEntry.parser());
        // After a loss of data, one reservation ID can have the credits of two paths.
        return adjusted != null
                        && adjusted.getPayer().equals(credit.getPayer())
                        && adjusted.getDownstreamDomain().equals(credit.getDownstreamDomain())
                ? adjusted.toBuilder().setSeq(credit.getSeq()).build()
                : credit;
    }

    public void scanConfigChanges(long afterSeq, Predicate<ConfigChangeEntry> visitor) {
        scanAfter(Table.CONFIG_CHANGE, afterSeq, ConfigChangeEntry.parser(), visitor);
    }

    /** Visits the allocations that are not released and end after {@code timeS}. */
    public void scanAllocations(long timeS, Predicate<Allocation> visitor) {
        scanAllocations(timeS, visitor, hold -> visitor.test(hold.toAllocation()));
    }

    /** As {@link #scanAllocations(long, Predicate)}, for only what each occupies. */
    public void scanLoads(long timeS, Predicate<Load> visitor) {
        scanAllocations(
                timeS,
                allocation -> visitor.test(Load.fromAllocation(allocation)),
                hold -> visitor.test(hold.getLoad()));
    }

    private void scanAllocations(long timeS, Predicate<Allocation> legacyVisitor, Predicate<LoggedHold> visitor) {
        boolean[] resumed = {new CommitReader(view).scanLegacyAllocations(timeS, legacyVisitor)};
        for (ByteString cursor = ByteString.EMPTY; cursor != null && resumed[0]; ) {
            cursor = new CommitReader(view).scanLedgerHolds(cursor, timeS, hold -> {
                resumed[0] = visitor.test(hold);
                return resumed[0];
            });
        }
    }

    /** As {@link #scanAllocations(long, Predicate)}, for one {@link Page}. Returns the next cursor. */
    public @Nullable ByteString scanAllocations(ByteString cursor, long timeS, Predicate<Allocation> visitor) {
        return new CommitReader(view).scanLiveHolds(cursor, timeS, hold -> visitor.test(hold.toAllocation()));
    }

    /** Returns the next holds of committed, unreleased allocations that end after {@code endsAfterS} and pass {@code filter}. */
    public Page<Hold> listLiveHolds(ByteString cursor, long endsAfterS, Predicate<Hold> filter, int maxCount) {
        List<Hold> holds = new ArrayList<>();
        Predicate<Hold> visitor = hold -> !filter.test(hold) || (holds.add(hold) && holds.size() < maxCount);
        return new Page<>(
                holds, new CommitReader(view).scanLiveHolds(cursor, endsAfterS, hold -> visitor.test(hold.toHold())));
    }

    /** Returns the next holds of committed, unreleased allocations that match {@code query}, in the order of their start. */
    public Page<Hold> listLinkHolds(ByteString cursor, LinkQuery query, int maxCount) {
        return new LinkIndexReader(view, query).readPage(cursor, maxCount);
    }

    /** Counts the holds of {@link #listLinkHolds}, once for each of their links in {@code query}. It reads none of them. */
    public long countLinkHolds(LinkQuery query) {
        return new LinkIndexReader(view, query).countHolds();
    }

    /** Returns the holds of the committed, unreleased allocations of {@code reservationId} that end after {@code endsAfterS}. */
    public List<Hold> findLiveHolds(String reservationId, long endsAfterS) {
        return new CommitReader(view).findLiveHolds(reservationId, endsAfterS);
    }

    /** Returns the holds of the committed attempts of {@code reservationIds}, released or not. It omits those of format version 3 or earlier. */
    public List<Hold> findCommittedHolds(Set<String> reservationIds) {
        return new CommitReader(view).findCommittedHolds(reservationIds);
    }

    /** Returns those of {@code reservationIds} that have an unresolved hold, or one that {@link #findCommittedHolds} returns. */
    public Set<String> findAdmittedIds(Set<String> reservationIds) {
        return Stream.concat(listHolds().stream(), findCommittedHolds(reservationIds).stream())
                .map(hold -> hold.getAllocation().getReservationId())
                .filter(reservationIds::contains)
                .collect(Collectors.toSet());
    }

    /** Returns the next attempt records of committed attempts, released or not, whose hold passes {@code filter}. */
    public Page<AttemptRecord> listAttemptRecords(ByteString cursor, Predicate<Hold> filter, int maxCount) {
        List<AttemptRecord> attemptRecords = new ArrayList<>();
        return new Page<>(
                attemptRecords,
                scanAttemptRecords(
                        cursor,
                        filter,
                        attemptRecord -> attemptRecords.add(attemptRecord) && attemptRecords.size() < maxCount));
    }

    /** As {@link #listAttemptRecords}, for a page that ends with the attempt record for which {@code visitor} returns false. Returns the next cursor. */
    public @Nullable ByteString scanAttemptRecords(
            ByteString cursor, Predicate<Hold> filter, Predicate<AttemptRecord> visitor) {
        return new CommitReader(view).scanAttemptRecords(cursor, CommitReader::selectAll, filter, visitor);
    }

    public @Nullable AttemptRecord findAttemptRecord(ByteString attempt) {
        return new CommitReader(view).findAttemptRecord(attempt);
    }

    /** One step of a search by sequence. {@code nextSequence} is where it continues, or 0 at its end. */
    public record CommitSearchStep(@Nullable AttemptRecord commit, long nextSequence) {}

    /** Searches for the first commit from {@code minSequence} on that came directly from {@code originId}, in {@code term} and with {@code arrivalMs}. */
    public CommitSearchStep findCommitByArrival(String originId, int term, long minSequence, long arrivalMs) {
        // The rows of a bucket are in the order of their commits.
        List<long[]> rows = new ArrayList<>();
        boolean exhausted = view.scanAll(
                Index.ATTEMPTS.createKey(originId, term, minSequence),
                Index.ATTEMPTS.createKey(originId, term, Long.MAX_VALUE),
                IndexBucket.parser(),
                bucket -> Index.ATTEMPTS.scanBucket(
                                bucket.getRows(), row -> row[Index.SEQ] < minSequence || rows.add(row.clone()))
                        && rows.size() < MAX_SEARCHED_ATTEMPT_COUNT);
        rows.sort(Comparator.comparingLong(row -> row[Index.SEQ]));
        BlockReader blocks = new BlockReader(view);
        for (long[] row : rows) {
            ByteString record = blocks.readFrame(row[Index.POSITION]);
            LoggedHold hold = RecordCodec.decodeHoldRecord(record);
            if (hold.getAttempt().getArrivalMs() == arrivalMs
                    && hold.getUpstreamDomain().equals(originId)) {
                return new CommitSearchStep(
                        Projections.decodeAttemptRecord(record, blocks.readFrame(row[Index.COMMIT_POSITION])),
                        row[Index.SEQ] + 1);
            }
        }
        return new CommitSearchStep(null, exhausted ? 0 : rows.getLast()[Index.SEQ] + 1);
    }

    /** Returns the unresolved holds. */
    public List<Hold> listHolds() {
        return listLoggedHolds().stream().map(LoggedHold::toHold).toList();
    }

    public List<LoggedHold> listLoggedHolds() {
        List<ByteString> records = new ArrayList<>();
        listRows(Table.HOLD, Hold.parser())
                .forEach(hold -> records.add(LoggedHold.fromMessage(hold).getRecord()));
        LedgerCheckpoint checkpoint = view.get(Table.LEDGER_CHECKPOINT.getFirstKey(), LedgerCheckpoint.parser());
        if (checkpoint != null) {
            BlockReader blocks = new BlockReader(view);
            // The copy keeps a hold from retaining a whole block.
            checkpoint
                    .getHoldPositionsList()
                    .forEach(position -> records.add(
                            ByteString.copyFrom(blocks.readFrame(position).asReadOnlyByteBuffer())));
        }
        return records.stream().map(RecordCodec::decodeHoldRecord).toList();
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
                rows, rows.size() < maxCount ? null : StoreKeys.createSuccessorKey(getKey.apply(rows.getLast())));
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
        Predicate<Event> visitor = event -> events.add(event) && events.size() < maxCount;
        if (view.scanAll(
                StoreKeys.createEventKey(feed, afterSeq + 1),
                StoreKeys.createEventKey(feed, Long.MAX_VALUE),
                Event.parser(),
                visitor)) {
            BlockReader blocks = new BlockReader(view);
            Index.EVENTS.scanRows(
                    view,
                    feed,
                    afterSeq + 1,
                    row -> visitor.test(Projections.decodeEvent(row, blocks.readFrame(row[Index.POSITION]))));
        }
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

    /** Returns whether the scan continues after the rows of {@code table}. */
    private <T extends MessageLite> boolean scanAfter(
            Table table, long afterSeq, Parser<T> parser, Predicate<T> visitor) {
        return afterSeq < Long.MAX_VALUE
                && view.scanAll(table.createKey(Math.max(afterSeq, 0) + 1), table.getEndKey(), parser, visitor);
    }
}
