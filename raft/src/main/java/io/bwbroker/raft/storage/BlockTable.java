package io.bwbroker.raft.storage;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/**
 * Runs of consecutive rows, each stored as one RocksDB value. Blocks are keyed by a rising number in a column family of
 * their own, so its files never overlap and no compaction rewrites them. An index row in the default column family maps a
 * block's last key to its number and first key. The key ranges of blocks are disjoint, and a single row with the same key
 * takes precedence. The caller holds the lock of the {@link Database}.
 */
final class BlockTable {
    static final byte[] INDEX_PREFIX = {(byte) 0xF1};

    private static final int TARGET_BLOCK_BYTES = 16 << 10;
    /** A block costs two RocksDB rows. */
    private static final int MIN_RUN_ROW_COUNT = 2;

    private final RocksDB rocks;
    private final ColumnFamilyHandle family;
    private long lastNumber;

    BlockTable(RocksDB rocks, ColumnFamilyHandle family) throws RocksDBException {
        this.rocks = rocks;
        this.family = family;
        try (ReadOptions options = new ReadOptions().setFillCache(false);
                RocksIterator iterator = rocks.newIterator(family, options)) {
            iterator.seekToLast();
            iterator.status();
            lastNumber = iterator.isValid() ? Longs.fromByteArray(iterator.key()) : 0;
        }
    }

    /**
     * Writes the rows above {@code floorKey} as blocks, and the others singly. {@code rows} are of one sequence, and {@code
     * floorKey} is no less than any of its stored keys, or null to write no block. One thread at a time may call it.
     */
    void putRows(WriteBatch batch, List<Row> rows, byte @Nullable [] floorKey) throws RocksDBException {
        List<Row> run = new ArrayList<>();
        for (Row row : rows) {
            if (floorKey != null && Arrays.compareUnsigned(row.key(), floorKey) > 0) {
                run.add(row);
            } else {
                batch.put(row.key(), row.value());
            }
        }
        run.sort(Row.KEY_ORDER);
        putRun(batch, run);
    }

    private void putRun(WriteBatch batch, List<Row> rows) throws RocksDBException {
        if (rows.size() < MIN_RUN_ROW_COUNT) {
            for (Row row : rows) {
                batch.put(row.key(), row.value());
            }
            return;
        }
        int startIndex = 0;
        int byteCount = 0;
        for (int index = 0; index < rows.size(); index++) {
            byteCount += rows.get(index).getSize();
            if (byteCount >= TARGET_BLOCK_BYTES || index == rows.size() - 1) {
                putBlock(batch, rows.subList(startIndex, index + 1));
                startIndex = index + 1;
                byteCount = 0;
            }
        }
    }

    private void putBlock(WriteBatch batch, List<Row> rows) throws RocksDBException {
        byte[] number = Longs.toByteArray(++lastNumber);
        batch.put(family, number, Row.encodeRows(0, rows));
        batch.put(
                Bytes.concat(INDEX_PREFIX, rows.getLast().key()),
                Bytes.concat(number, rows.getFirst().key()));
    }

    byte @Nullable [] findValue(ReadOptions options, byte[] key) throws RocksDBException {
        List<Row> rows = readPage(options, key, Arrays.copyOf(key, key.length + 1), 1);
        return rows.isEmpty() ? null : rows.getFirst().value();
    }

    /** Returns the first rows of {@code [fromKey, toKey)}: those of whole blocks, until they have {@code minBytes}. */
    List<Row> readPage(ReadOptions options, byte[] fromKey, byte[] toKey, int minBytes) throws RocksDBException {
        List<Row> page = new ArrayList<>();
        int byteCount = 0;
        try (RocksIterator index = rocks.newIterator(options)) {
            for (index.seek(Bytes.concat(INDEX_PREFIX, fromKey)); index.isValid(); index.next()) {
                byte[] entry = index.value();
                if (Arrays.compareUnsigned(entry, Long.BYTES, entry.length, toKey, 0, toKey.length) >= 0) {
                    break;
                }
                for (Row row : Row.decodeRange(readBlock(options, Arrays.copyOf(entry, Long.BYTES)), fromKey, toKey)) {
                    page.add(row);
                    byteCount += row.getSize();
                }
                if (byteCount >= minBytes) {
                    break;
                }
            }
            index.status();
        }
        return page;
    }

    private ByteBuffer readBlock(ReadOptions options, byte[] number) throws RocksDBException {
        byte[] block = rocks.get(family, options, number);
        if (block == null) {
            throw new RocksDBException(
                    "no block has number=" + Longs.fromByteArray(number),
                    new Status(Status.Code.Corruption, Status.SubCode.None, ""));
        }
        return ByteBuffer.wrap(block);
    }
}
