package io.bwbroker.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.bwbroker.core.model.codec.AttemptKey;
import io.bwbroker.core.model.codec.DecodedAttempt;
import io.bwbroker.core.model.codec.Load;
import io.bwbroker.core.model.codec.LoggedCommit;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.Ledger;
import io.bwbroker.core.model.ledger.LedgerChange;
import io.bwbroker.core.model.ledger.LinkQuery;
import io.bwbroker.core.model.ledger.Page;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.CommitRecord;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerCheckpoint;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.LinkBucket;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.StateHeader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares what is derived from the ledger with plain lists, on a store that format version 2 has begun and that restarts. */
class LedgerModelTest {
    private static final int LEGACY_HOLD_COUNT = 200;
    private static final int HOLD_COUNT = 4000;

    private final TestStateThread stateThread = new TestStateThread();
    private final Random random = new Random(1);
    private final List<Hold> holds = new ArrayList<>();
    private final List<Hold> liveHolds = new ArrayList<>();
    private final List<Decision> decisions = new ArrayList<>();
    private final List<LedgerEntry> charges = new ArrayList<>();
    private final List<Event> events = new ArrayList<>();
    private final Map<ByteString, AttemptRecord> attemptRecords = new LinkedHashMap<>();
    private long eventSeq;

    @TempDir
    Path directory;

    @Test
    void derivedRecordsMatchTheModel() {
        RocksStore store = RocksStore.open(directory, stateThread);
        writeLegacyRows(store);
        checkHistory(store);
        Ledger ledger = openLedger(store);
        checkLinkIndex(store);
        for (int offset = 1; decisions.size() < HOLD_COUNT; offset++) {
            for (int count = random.nextInt(40); count > 0; count--) {
                applyRandomChange(ledger, store);
            }
            ledger.finishEntry();
            store.markApplied(new LogPosition(offset, 1));
            if (offset == 141) {
                removeLinkIndex(store);
                store.markApplied(new LogPosition(offset, 1));
            }
            if (offset % 70 == 1) {
                store.close();
                store = RocksStore.open(directory, stateThread);
                ledger = openLedger(store);
            }
            if (offset % 100 == 1) {
                checkHistory(store);
                checkLookups(ledger, store);
                checkLinkIndex(store);
            }
        }
        store.close();
    }

    /** One scan of the index selects 8,192 allocations. */
    @ParameterizedTest
    @ValueSource(ints = {8192, 20_000})
    void linkIndexListsSeveralBatchesByStart(int allocationCount) {
        try (RocksStore store = RocksStore.open(directory, stateThread)) {
            Ledger ledger = openLedger(store);
            while (liveHolds.size() < allocationCount) {
                Hold hold = createHold();
                ledger.applyChange(new LedgerChange.Held(LoggedHold.fromMessage(hold)));
                commitHold(ledger, hold);
            }
            ledger.finishEntry();
            checkLinkIndex(store);
        }
    }

    /** Leaves the store as format versions 3 and 4 have it. */
    private static void removeLinkIndex(RocksStore store) {
        for (String linkId : List.of("a", "aa", "b")) {
            List<ByteString> keys = new ArrayList<>(List.of(StoreKeys.createLinkBucketKey(linkId, Long.MAX_VALUE, 0)));
            store.scan(
                    StoreKeys.createLinkBucketKey(linkId, 0, 0),
                    keys.getFirst(),
                    LinkBucket.parser(),
                    bucket -> keys.add(createKey(linkId, bucket)));
            keys.forEach(store::delete);
        }
        ByteString key = Table.LEDGER_CHECKPOINT.getFirstKey();
        LedgerCheckpoint checkpoint = Objects.requireNonNull(store.get(key, LedgerCheckpoint.parser()));
        store.put(key, checkpoint.toBuilder().clearLinksIndexed().build());
    }

    private static ByteString createKey(String linkId, LinkBucket bucket) {
        CodedInputStream input = bucket.getRows().newCodedInput();
        long[] row = new long[4];
        long maxEndS = 0;
        try {
            for (int index = 0; !input.isAtEnd(); index++) {
                row[index % row.length] += input.readSInt64();
                maxEndS = Math.max(maxEndS, row[3]);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return StoreKeys.createLinkBucketKey(linkId, maxEndS, row[1]);
    }

    private void checkLinkIndex(RocksStore store) {
        long middleS = decisions.size() / 2;
        for (LinkQuery query : List.of(
                new LinkQuery(ImmutableSet.of("a", "aa", "b"), Long.MIN_VALUE, Long.MAX_VALUE, -1),
                new LinkQuery(ImmutableSet.of("a"), Long.MIN_VALUE, middleS + 20, middleS),
                new LinkQuery(ImmutableSet.of("b"), middleS / 2, middleS, middleS / 4),
                new LinkQuery(ImmutableSet.of("unused"), Long.MIN_VALUE, Long.MAX_VALUE, 0))) {
            List<Hold> expected = liveHolds.stream()
                    .filter(hold -> query.matchesLoad(Load.fromAllocation(hold.getAllocation())))
                    .sorted(Comparator.<Hold>comparingLong(
                                    hold -> hold.getAllocation().getStartS())
                            .thenComparingLong(hold -> hold.getDecision().getSeq()))
                    .toList();
            try (StoreSnapshot snapshot = store.openSnapshot()) {
                assertThat(listPages(cursor -> new History(snapshot).listLinkHolds(cursor, query, 77)))
                        .isEqualTo(expected);
            }
        }
    }

    private void commitHold(Ledger ledger, Hold hold) {
        recordCommit(hold);
        ByteString commitRecord = LoggedCommit.fromMessage(CommitRecord.newBuilder()
                        .setHoldSeq(hold.getDecision().getSeq())
                        .setTimeMs(9)
                        .build())
                .getRecord();
        ledger.applyChange(
                new LedgerChange.Committed(LoggedHold.fromMessage(hold), commitRecord, charges.size(), eventSeq, 5));
    }

    private Ledger openLedger(RocksStore store) {
        return new Ledger(
                store,
                StateHeader.newBuilder()
                        .setDecisionCount(decisions.size())
                        .setChargeCount(charges.size())
                        .build());
    }

    /** Some attempts share their sequence number or their reservation, and they fill more buckets than are cached. */
    private Hold createHold() {
        long seq = decisions.size() + 1L;
        String origin = "d" + random.nextInt(3);
        Attempt attempt = Attempt.newBuilder()
                .setTerm(1)
                .setSequence(random.nextBoolean() ? seq / 8 : random.nextInt(100_000))
                .addDomains(origin)
                .setCustomer("jelvane")
                .setRequestId("r" + random.nextInt(HOLD_COUNT))
                .setSource("stadium")
                .setDestination("studio")
                .setMbps(1)
                .setStartS(1)
                .setEndS(seq + 1 + random.nextInt(100))
                .setArrivalMs(seq)
                .build();
        Hold hold = Hold.newBuilder()
                .setAttempt(attempt.toByteString())
                .setDecision(Decision.newBuilder().setSeq(seq).setAdmitted(true))
                .setOffer(Offer.newBuilder().setPriceMicros(seq))
                .setAllocation(Allocation.newBuilder()
                        .setReservationId(origin + "/jelvane/" + attempt.getRequestId())
                        .setStartS(attempt.getEndS() * (seq % 7) / 7)
                        .setEndS(attempt.getEndS())
                        .addAllLinks(seq % 3 == 0 ? List.of("aa") : seq % 3 == 1 ? List.of("a", "b") : List.of("b"))
                        .setIngress(seq % 2 == 0 ? "" : "link")
                        .setAttemptTerm(1)
                        .setAttemptSequence(attempt.getSequence()))
                .build();
        decisions.add(hold.getDecision());
        return hold;
    }

    private void recordCommit(Hold hold) {
        liveHolds.add(hold);
        charges.add(LedgerEntry.newBuilder()
                .setSeq(charges.size() + 1L)
                .setReservationId(hold.getAllocation().getReservationId())
                .setAmountMicros(hold.getDecision().getSeq())
                .setPayer("jelvane")
                .setTimeMs(9)
                .setBillingTimeS(hold.getDecision().getSeq() / 1000)
                .build());
        attemptRecords.put(
                hold.getAttempt(), AttemptRecord.newBuilder().setHold(hold).build());
        recordEvent(Event.Type.ALLOCATED, hold);
    }

    private void recordEvent(Event.Type type, Hold hold) {
        eventSeq += random.nextInt(500) == 0 ? 1_000_000 : 1;
        events.add(Event.newBuilder()
                .setSeq(eventSeq)
                .setType(type)
                .setTimeMs(5)
                .setAllocation(hold.getAllocation())
                .build());
    }

    private void writeLegacyRows(RocksStore store) {
        for (long seq = 1; seq <= LEGACY_HOLD_COUNT; seq++) {
            Hold hold = createHold();
            store.put(Table.DECISION.createKey(seq), hold.getDecision());
            if (seq % 10 == 0) {
                holds.add(hold);
                store.put(Table.HOLD.createKey(seq), hold);
                continue;
            }
            recordCommit(hold);
            store.put(Table.CHARGE.createKey(charges.size()), charges.getLast());
            store.put(StoreKeys.createEventKey("", eventSeq), events.getLast());
            store.put(StoreKeys.createAllocationKey(hold.getAllocation().getEndS(), seq), hold.getAllocation());
            store.put(Table.ATTEMPT_RECORD.createKey(hold.getAttempt()), attemptRecords.get(hold.getAttempt()));
        }
    }

    private void applyRandomChange(Ledger ledger, RocksStore store) {
        int action = random.nextInt(20);
        if (action < 9 || holds.isEmpty()) {
            holds.add(createHold());
            ledger.applyChange(new LedgerChange.Held(LoggedHold.fromMessage(holds.getLast())));
            return;
        }
        List<Hold> source = action < 17 ? holds : liveHolds;
        Hold hold = source.remove(random.nextInt(source.size()));
        long seq = hold.getDecision().getSeq();
        if (action < 16) {
            commitHold(ledger, hold);
        } else if (action == 16) {
            ledger.applyChange(new LedgerChange.Aborted(seq));
        } else {
            recordEvent(Event.Type.FREED, hold);
            ledger.applyChange(new LedgerChange.Freed(seq, Load.fromAllocation(hold.getAllocation())));
            ledger.applyChange(new LedgerChange.Published(
                    "",
                    eventSeq,
                    Event.Type.FREED,
                    5,
                    Event.newBuilder().setAllocation(hold.getAllocation()).build()));
            attemptRecords.put(
                    hold.getAttempt(),
                    AttemptRecord.newBuilder().setHold(hold).setReleasedAtS(1).build());
            store.put(Table.ATTEMPT_RECORD.createKey(hold.getAttempt()), attemptRecords.get(hold.getAttempt()));
        }
    }

    private void checkHistory(RocksStore store) {
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            History history = new History(snapshot);
            assertThat(history.listHolds()).isEqualTo(holds);
            assertThat(history.findAttemptRecord(ByteString.copyFromUtf8("malformed")))
                    .isNull();
            checkSequences(history, 0);
            checkSequences(history, random.nextInt(charges.size()));
            checkLiveHolds(history, 0);
            checkLiveHolds(history, decisions.size() / 2);
            assertSameElements(
                    listPages(cursor -> history.listAttemptRecords(cursor, _ -> true, 77)), attemptRecords.values());
            attemptRecords.forEach((attempt, expected) ->
                    assertThat(history.findAttemptRecord(attempt)).isEqualTo(expected));
            holds.forEach(hold ->
                    assertThat(history.findAttemptRecord(hold.getAttempt())).isNull());
        }
    }

    private void checkSequences(History history, int skippedCount) {
        List<Decision> actualDecisions = new ArrayList<>();
        history.scanDecisions(skippedCount, actualDecisions::add);
        assertThat(actualDecisions).isEqualTo(decisions.subList(skippedCount, decisions.size()));
        List<LedgerEntry> actualCharges = new ArrayList<>();
        history.scanCharges(skippedCount, actualCharges::add);
        assertThat(actualCharges).isEqualTo(charges.subList(skippedCount, charges.size()));
        assertThat(history.listEvents(
                        "", skippedCount == 0 ? 0 : events.get(skippedCount - 1).getSeq(), 1000))
                .isEqualTo(events.stream().skip(skippedCount).limit(1000).toList());
        assertThat(history.listEvents("jelvane", 0, 1)).isEmpty();
    }

    private void checkLiveHolds(History history, long endsAfterS) {
        List<Hold> expected = liveHolds.stream()
                .filter(hold -> hold.getAllocation().getEndS() > endsAfterS)
                .toList();
        assertSameElements(listPages(cursor -> history.listLiveHolds(cursor, endsAfterS, _ -> true, 77)), expected);
        List<Allocation> allocations = new ArrayList<>();
        history.scanAllocations(endsAfterS, allocations::add);
        assertSameElements(allocations, Lists.transform(expected, Hold::getAllocation));
        for (int index = 0; index < charges.size(); index += 17) {
            String id = charges.get(index).getReservationId();
            assertSameElements(
                    history.findLiveHolds(id, endsAfterS),
                    expected.stream()
                            .filter(hold ->
                                    hold.getAllocation().getReservationId().equals(id))
                            .toList());
        }
    }

    private void checkLookups(Ledger ledger, RocksStore store) {
        List<ByteString> attempts = new ArrayList<>(attemptRecords.keySet());
        attempts.removeIf(
                attempt -> store.get(Table.ATTEMPT_RECORD.createKey(attempt), AttemptRecord.parser()) != null);
        attempts.addAll(Lists.transform(holds, Hold::getAttempt));

        List<AttemptRecord> actual = new ArrayList<>();
        attempts.forEach(attempt -> ledger.findAttemptRecord(
                DecodedAttempt.decodeTrusted(new AttemptKey(attempt), 0), (_, read) -> read.run(), actual::add));
        assertThat(actual).isEqualTo(Lists.transform(attempts, attemptRecords::get));
    }

    private static <T> void assertSameElements(Collection<T> actual, Collection<T> expected) {
        assertThat(actual).hasSameSizeAs(expected);
        assertThat(new HashSet<>(actual)).isEqualTo(new HashSet<>(expected));
    }

    private static <T> List<T> listPages(Function<ByteString, Page<T>> reader) {
        List<T> rows = new ArrayList<>();
        for (ByteString cursor = ByteString.EMPTY; cursor != null; ) {
            Page<T> page = reader.apply(cursor);
            rows.addAll(page.rows());
            cursor = page.nextCursor();
        }
        return rows;
    }
}
