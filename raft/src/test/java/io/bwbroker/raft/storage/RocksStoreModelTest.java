package io.bwbroker.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Attempt;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Compares the store with a sorted map under random writes, flushes, snapshots, imports and restarts. */
class RocksStoreModelTest {
    private static final int KEY_COUNT = 1600;

    private final TestStateThread stateThread = new TestStateThread();

    @Property(tries = 8, shrinking = ShrinkingMode.OFF)
    void matchesASortedMap(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        NavigableMap<Integer, StringValue> model = new TreeMap<>();
        Map<Long, NavigableMap<Integer, StringValue>> modelByOffset = new HashMap<>(Map.of(0L, new TreeMap<>()));
        Map<StoreSnapshot, NavigableMap<Integer, StringValue>> snapshots = new HashMap<>();
        Set<Integer> writtenIndexes = new HashSet<>();
        long flushedOffset = 0;
        try (TestDirectory directory = TestDirectory.create()) {
            RocksStore store = RocksStore.open(directory.path(), stateThread);
            for (long offset = 1; offset <= 150; offset++) {
                writeRandomly(store, model, writtenIndexes, (int) offset, random);
                checkView(store, model, random);
                if (random.nextInt(10) == 0) {
                    snapshots.put(store.openSnapshot(), new TreeMap<>(model));
                }
                snapshots.forEach((snapshot, expected) -> checkView(snapshot, expected, random));
                int action = random.nextInt(40);
                // Action 0 closes the store in the middle of an entry.
                if (action != 0) {
                    store.markApplied(new LogPosition(offset, 1));
                    modelByOffset.put(offset, new TreeMap<>(model));
                }
                if (action <= 1) {
                    store.close();
                    store = RocksStore.open(directory.path(), stateThread);
                    assertThat(store.getAppliedPosition().offset()).isGreaterThanOrEqualTo(flushedOffset);
                    model = new TreeMap<>(
                            modelByOffset.get(store.getAppliedPosition().offset()));
                    snapshots.clear();
                } else if (action == 2) {
                    importOwnSnapshot(store, random);
                    flushedOffset = offset;
                    snapshots.clear();
                } else if (action <= 4) {
                    flushedOffset = stateThread.awaitResult(store.flush()).offset();
                    assertThat(flushedOffset).isEqualTo(offset);
                }
            }
            store.close();
        }
    }

    /** The keys ascend with {@code index}, through the blocks, a plain table and the attempt records of three origins. */
    private static ByteString createKey(int index) {
        if (index < 2 * KEY_COUNT / 5) {
            return (index < KEY_COUNT / 5 ? Table.BLOCK : Table.HOLD).createKey(index);
        }
        return Table.ATTEMPT_RECORD.createKey(Attempt.newBuilder()
                .setSequence(index)
                .addDomains("d" + Math.min(index / (KEY_COUNT / 5), 4))
                .build()
                .toByteString());
    }

    private static void writeRandomly(
            RocksStore store, Map<Integer, StringValue> model, Set<Integer> writtenIndexes, int offset, Random random) {
        for (int remaining = random.nextInt(100); remaining > 0; remaining--) {
            // Each sequence grows with the offset, nearly in order.
            int index = random.nextInt(5) * (KEY_COUNT / 5) + random.nextInt(random.nextBoolean() ? 2 : 4 + 2 * offset);
            ByteString key = createKey(index);
            StringValue value = StringValue.of(String.valueOf(random.nextInt()).repeat(random.nextInt(4) * 200));
            store.isResident(key);
            if (writtenIndexes.add(index) && random.nextInt(4) != 0) {
                model.put(index, value);
                store.insert(key, value);
            } else if (random.nextInt(3) == 0) {
                model.remove(index);
                store.delete(key);
            } else if (model.put(index, value) == null && random.nextBoolean()) {
                store.insert(key, value);
            } else if (random.nextBoolean()) {
                store.putFinal(key, value);
            } else {
                store.put(key, value);
            }
        }
    }

    private static void checkView(KeyValueView view, NavigableMap<Integer, StringValue> model, Random random) {
        for (int i = 0; i < 20; i++) {
            int index = random.nextInt(KEY_COUNT);
            assertThat(view.get(createKey(index), StringValue.parser())).isEqualTo(model.get(index));
        }
        int fromIndex = random.nextInt(KEY_COUNT / 2);
        int toIndex = fromIndex + random.nextInt(KEY_COUNT);
        int limit = 1 + random.nextInt(KEY_COUNT);
        List<StringValue> values = new ArrayList<>();
        view.scan(
                createKey(fromIndex),
                createKey(toIndex),
                StringValue.parser(),
                value -> values.add(value) && values.size() < limit);
        assertThat(values)
                .isEqualTo(model.subMap(fromIndex, toIndex).values().stream()
                        .limit(limit)
                        .toList());
    }

    private void importOwnSnapshot(RocksStore store, Random random) {
        ReplicaStore.Import replacement = store.beginImport();
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            for (ByteString key = ByteString.EMPTY; key != null; ) {
                StoreSnapshot.Chunk chunk = snapshot.readChunk(key, random.nextInt(100_000));
                stateThread.awaitResult(replacement.addChunk(chunk.data()));
                key = chunk.nextKey();
            }
            // The installation must discard this row.
            store.put(createKey(KEY_COUNT / 2), StringValue.of("replaced"));
            stateThread.awaitResult(replacement.install(snapshot.getPosition()));
        }
    }
}
