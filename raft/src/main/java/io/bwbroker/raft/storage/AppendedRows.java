package io.bwbroker.raft.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** The rows that one batch appends to one sequence, or to a table without sequences. */
final class AppendedRows {
    private final byte @Nullable [] floorKey;
    private final List<Row> rows = new ArrayList<>();
    private final Map<ByteString, byte[]> valuesByKey = new HashMap<>();

    /** {@code floorKey} is no less than any earlier key of the sequence. If it is null, no row goes into a block. */
    AppendedRows(byte @Nullable [] floorKey) {
        this.floorKey = floorKey;
    }

    AppendedRows createCopy() {
        AppendedRows copy = new AppendedRows(floorKey);
        copy.rows.addAll(rows);
        return copy;
    }

    void addRow(Row row) {
        rows.add(row);
    }

    List<Row> getRows() {
        return rows;
    }

    /** Builds its index on demand, because a follower looks nothing up, and a leader rarely a recent row. */
    byte @Nullable [] findValue(ByteString key) {
        for (Row row : rows.subList(valuesByKey.size(), rows.size())) {
            valuesByKey.put(UnsafeByteOperations.unsafeWrap(row.key()), row.value());
        }
        return valuesByKey.get(key);
    }

    /** Writes the rows that extend the sequence as blocks, and the others singly. */
    void addTo(WriteBatch batch, BlockTable blocks) throws RocksDBException {
        List<Row> run = new ArrayList<>(rows.size());
        for (Row row : rows) {
            if (floorKey != null && Arrays.compareUnsigned(row.key(), floorKey) > 0) {
                run.add(row);
            } else {
                batch.put(row.key(), row.value());
            }
        }
        run.sort(Row.KEY_ORDER);
        blocks.putRows(batch, run);
    }
}
