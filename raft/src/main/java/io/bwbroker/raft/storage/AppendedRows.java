package io.bwbroker.raft.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** The rows that one batch appends to one sequence, or to a table without sequences. Later rows replace earlier ones. */
final class AppendedRows {
    private final RowArena arena;
    private final byte @Nullable [] floorKey;
    private final Map<ByteString, Integer> offsetsByKey = new HashMap<>();
    private int[] offsets = new int[16];
    private int rowCount;
    private int indexedCount;

    /** {@code floorKey} is as in {@link BlockTable#putRows}. */
    AppendedRows(RowArena arena, byte @Nullable [] floorKey) {
        this.arena = arena;
        this.floorKey = floorKey;
    }

    AppendedRows createView(RowArena arenaView) {
        AppendedRows view = new AppendedRows(arenaView, floorKey);
        view.offsets = offsets;
        view.rowCount = rowCount;
        return view;
    }

    boolean isAboveFloor(byte[] key) {
        return floorKey != null && Arrays.compareUnsigned(key, floorKey) > 0;
    }

    void addRow(int arenaOffset) {
        if (rowCount == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * rowCount);
        }
        offsets[rowCount++] = arenaOffset;
    }

    List<Row> readRows(Predicate<byte[]> keyFilter) {
        List<Row> rows = new ArrayList<>();
        for (int index = 0; index < rowCount; index++) {
            byte[] key = arena.readKey(offsets[index]);
            if (keyFilter.test(key)) {
                rows.add(new Row(key, arena.readValue(offsets[index])));
            }
        }
        return rows;
    }

    /** Builds its index on demand, because a follower looks nothing up, and a leader rarely a recent row of a sequence. */
    byte @Nullable [] findValue(ByteString key) {
        for (; indexedCount < rowCount; indexedCount++) {
            int offset = offsets[indexedCount];
            offsetsByKey.put(UnsafeByteOperations.unsafeWrap(arena.readKey(offset)), offset);
        }
        Integer offset = offsetsByKey.get(key);
        return offset == null ? null : arena.readValue(offset);
    }

    void addTo(WriteBatch batch, BlockTable blocks) throws RocksDBException {
        blocks.putRows(batch, readRows(_ -> true), floorKey);
    }
}
