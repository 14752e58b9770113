package io.bwbroker.raft.storage;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.StoreKeys.Table;
import java.util.List;
import org.rocksdb.Snapshot;

/**
 * Moves the segments of format version 1 to their present keys. The old rows are deleted last and at once, before any
 * other write, so a migration that a crash interrupts starts again and gives the same result.
 */
final class SegmentMigration {
    private static final int PAGE_ROW_COUNT = 4096;

    private SegmentMigration() {}

    /** {@code position} is that of {@code database}. */
    static void moveSegments(Database database, LogPosition position) {
        byte[] firstKey = Table.LEGACY_SEGMENT.getFirstKey().toByteArray();
        byte[] endKey = Table.LEGACY_SEGMENT.getEndKey().toByteArray();
        Snapshot snapshot = database.createSnapshot();
        List<Row> page = database.readPage(snapshot, firstKey, endKey, PAGE_ROW_COUNT);
        boolean found = !page.isEmpty();
        while (!page.isEmpty()) {
            copyRows(database, page, position);
            page = database.readPage(snapshot, page.getLast().createSuccessorKey(), endKey, PAGE_ROW_COUNT);
        }
        database.releaseSnapshot(snapshot);
        if (found) {
            database.write((batch, _) -> batch.deleteRange(firstKey, endKey), position);
            database.flush();
        }
    }

    private static void copyRows(Database database, List<Row> rows, LogPosition position) {
        database.write(
                (batch, _) -> {
                    for (Row row : rows) {
                        ByteString attempt = ByteString.copyFrom(row.key(), 1, row.key().length - 1);
                        batch.put(Table.SEGMENT.createKey(attempt).toByteArray(), row.value());
                    }
                },
                position);
    }
}
