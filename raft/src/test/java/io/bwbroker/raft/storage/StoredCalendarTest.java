package io.bwbroker.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bwbroker.core.model.calendar.LinkCalendar;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.core.model.store.MemoryStore;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The calendars that a start loads from the load index equal a rebuild from the allocations. */
class StoredCalendarTest {
    private static final int DAY_S = 86_400;

    private final TestStateThread stateThread = new TestStateThread();
    private final Random random = new Random(1);

    @TempDir
    Path directory;

    /** Counts the reads of full ledger blocks. */
    private static final class InspectedStore extends MemoryStore {
        int blockReadCount;

        @Override
        public <T extends MessageLite> T get(ByteString key, Parser<T> parser) {
            blockReadCount += Table.BLOCK.containsKey(key) ? 1 : 0;
            return super.get(key, parser);
        }

        Map<ByteString, MessageLite> getIndexRows() {
            return rows.subMap(Table.LOAD_INDEX.getFirstKey(), Table.LOAD_INDEX.getEndKey());
        }
    }

    /** A copy of a snapshot is also what a crash leaves, since every batch is a checkpoint between two entries. */
    @ParameterizedTest
    @ValueSource(ints = {0, 300 * DAY_S})
    void surviveRestartsAndCopies(int spreadS) {
        TransitLog log = new TransitLog(spreadS);
        RocksStore store = RocksStore.open(directory, stateThread);
        DomainState state = bootstrapState(store);
        for (int offset = 1; offset <= 60; offset++) {
            applyRandomEntries(log, state, store, spreadS);
            store.markApplied(new LogPosition(offset, 1));
            if (offset % 10 == 0) {
                checkCalendars(state, store);
                if (offset % 20 == 0) {
                    replaceWithCopy(store);
                } else {
                    store.close();
                    store = RocksStore.open(directory, stateThread);
                }
                state = loadState(store);
                checkCalendars(state, store);
            }
        }
        store.close();
    }

    @Test
    void storeOfAnEarlierFormatIsIndexedOnceAndAgainWhenTheHorizonMovesBack() {
        TransitLog log = new TransitLog(100 * DAY_S);
        InspectedStore store = new InspectedStore();
        DomainState state = bootstrapState(store);
        state.applyDurableEntry(log.createEntry(3000, new ArrayList<>()));
        state.applyDurableEntry(log.createEntry(0, new ArrayList<>()));
        moveHorizon(state, 50 * DAY_S);
        store.getIndexRows().clear();

        freeAllocations(DomainState.loadWithoutCalendars(TransitLog.DOMAIN_ID, store), store, 100);
        assertThat(store.getIndexRows()).isEmpty();
        state = loadState(store);
        checkCalendars(state, store);
        freeAllocations(state, store, 500);

        store.blockReadCount = 0;
        state = loadState(store);
        assertThat(store.blockReadCount).isZero();
        checkCalendars(state, store);

        moveHorizon(state, 20 * DAY_S);
        checkCalendars(state, store);
        freeAllocations(DomainState.loadWithoutCalendars(TransitLog.DOMAIN_ID, store), store, 500);
        checkCalendars(loadState(store), store);
    }

    private void applyRandomEntries(TransitLog log, DomainState state, KeyValueStore store, int spreadS) {
        state.applyDurableEntry(log.createEntry(random.nextInt(400), new ArrayList<>()));
        if (random.nextInt(5) == 0) {
            freeAllocations(state, store, random.nextInt(200));
        }
        if (random.nextInt(5) == 0) {
            moveHorizon(state, random.nextInt(spreadS / 2 + 7200));
        }
    }

    private static DomainState bootstrapState(KeyValueStore store) {
        DomainState state = loadState(store);
        state.applyDurableEntry(TransitLog.createBootstrapEntry());
        return state;
    }

    private static DomainState loadState(KeyValueStore store) {
        return new DomainState(TransitLog.DOMAIN_ID, store, _ -> {});
    }

    private static void moveHorizon(DomainState state, long offsetS) {
        state.applyDurableEntry(
                DomainState.serializeEntry(LogRecord.newBuilder().setHorizonS(TransitLog.START_S + offsetS)));
    }

    /** Also frees allocations that have ended. */
    private void freeAllocations(DomainState state, KeyValueStore store, int maxCount) {
        List<Hold> holds = new ArrayList<>();
        store.readInBulk(view -> holds.addAll(new History(view)
                .listLiveHolds(ByteString.EMPTY, 0, _ -> random.nextInt(4) == 0, maxCount)
                .rows()));
        for (Hold hold : holds) {
            state.applyDurableEntry(DomainState.serializeEntry(LogRecord.newBuilder()
                    .setFreedAttemptRecord(
                            AttemptRecord.newBuilder().setHold(hold).setAllocationFreed(true))));
        }
    }

    private void replaceWithCopy(RocksStore store) {
        ReplicaStore.Import copy = store.beginImport();
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            for (ByteString key = ByteString.EMPTY; key != null; ) {
                StoreSnapshot.Chunk chunk = snapshot.readChunk(key, 512 << 10);
                stateThread.awaitResult(copy.addChunk(chunk.data()));
                key = chunk.nextKey();
            }
            stateThread.awaitResult(copy.install(snapshot.getPosition()));
        }
    }

    private static void checkCalendars(DomainState state, KeyValueStore store) {
        long horizonS = state.getHorizonS();
        List<Allocation> allocations = new ArrayList<>();
        store.readInBulk(view -> new History(view).scanAllocations(horizonS, allocations::add));
        assertThat(allocations).isNotEmpty();
        checkLoads(state, allocations, /* committed= */ true);
        state.getHolds().getHolds().forEach(hold -> allocations.add(hold.getAllocation()));
        checkLoads(state, allocations, /* committed= */ false);
        assertThat((long) state.getLiveCounts().getTotalCount())
                .isEqualTo(allocations.stream()
                        .filter(allocation -> allocation.getEndS() / DAY_S > horizonS / DAY_S)
                        .count());
    }

    private static void checkLoads(DomainState state, List<Allocation> allocations, boolean committed) {
        Map<String, TreeMap<Long, Long>> changesByLink = new HashMap<>();
        for (Allocation allocation : allocations) {
            TreeMap<Long, Long> changes = changesByLink.computeIfAbsent(allocation.getLinks(0), _ -> new TreeMap<>());
            changes.merge(Math.max(state.getHorizonS(), allocation.getStartS()), allocation.getMbps(), Long::sum);
            changes.merge(Math.max(state.getHorizonS(), allocation.getEndS()), -allocation.getMbps(), Long::sum);
        }
        changesByLink.forEach((linkId, changes) -> {
            LinkCalendar link = state.getLinks().getCalendar(linkId);
            var calendar = committed ? link.getCommitted() : link.getTotal();
            long loadMbps = 0;
            long peakMbps = 0;
            for (Map.Entry<Long, Long> change : changes.entrySet()) {
                long timeS = change.getKey();
                assertThat(calendar.getPeak(timeS - 1, timeS))
                        .isEqualTo(timeS == state.getHorizonS() ? change.getValue() : loadMbps);
                loadMbps += change.getValue();
                peakMbps = Math.max(peakMbps, loadMbps);
                assertThat(calendar.getPeak(timeS, timeS + 1)).isEqualTo(loadMbps);
                assertThat(calendar.getPeak(0, timeS + 1)).isEqualTo(peakMbps);
            }
            assertThat(calendar.getPeakBound()).isGreaterThanOrEqualTo(peakMbps);
        });
    }
}
