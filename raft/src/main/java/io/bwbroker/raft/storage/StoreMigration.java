package io.bwbroker.raft.storage;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.StoreKeys.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.rocksdb.Snapshot;

/**
 * Converts the layouts of format versions 1 and 2 to plain rows. The old keys are deleted last and at once, before any
 * other write, so a migration that a crash interrupts starts again and gives the same result.
 */
final class StoreMigration {
    /** Version 2 packed runs of rows into blocks. The value of each key with this prefix starts with the key of one. */
    static final byte RUN_INDEX_PREFIX = (byte) 0xF1;

    private static final int PAGE_ROW_COUNT = 64;

    private StoreMigration() {}

    /** {@code position} is that of {@code database}. */
    static void migrateRows(Database database, LogPosition position) {
        convertTable(
                database,
                position,
                Table.LEGACY_ATTEMPT_RECORD.getFirstKey().byteAt(0),
                StoreMigration::convertAttemptRecord);
        if (convertTable(database, position, RUN_INDEX_PREFIX, row -> unpackRun(database, row))) {
            database.reclaimDeletedBlocks();
        }
    }

    private static List<Row> convertAttemptRecord(Row row) {
        ByteString attempt = ByteString.copyFrom(row.key(), 1, row.key().length - 1);
        return List.of(new Row(Table.ATTEMPT_RECORD.createKey(attempt).toByteArray(), row.value()));
    }

    /** An attempt record that changed after its run was written has a plain row already, which takes precedence. */
    private static List<Row> unpackRun(Database database, Row indexRow) {
        byte[] run = database.lookUp(Arrays.copyOf(indexRow.value(), Long.BYTES), null)
                .value();
        if (run == null) {
            throw new CorruptDataException("store has lost a run of rows: directory=" + database.getDirectory());
        }
        byte attemptRecordPrefix = Table.ATTEMPT_RECORD.getFirstKey().byteAt(0);
        return Row.decodeRows(ByteBuffer.wrap(run)).stream()
                .filter(row -> row.key()[0] != attemptRecordPrefix
                        || database.lookUp(row.key(), null).value() == null)
                .toList();
    }

    /** Returns whether the table had rows. */
    private static boolean convertTable(
            Database database, LogPosition position, byte prefix, Function<Row, List<Row>> converter) {
        byte[] firstKey = {prefix};
        byte[] endKey = {(byte) (prefix + 1)};
        Snapshot snapshot = database.createSnapshot();
        List<Row> page = database.readPage(snapshot, firstKey, endKey, PAGE_ROW_COUNT);
        boolean found = !page.isEmpty();
        while (!page.isEmpty()) {
            List<Row> rows = page.stream().map(converter).flatMap(List::stream).toList();
            database.writeRows(rows, position);
            page = database.readPage(snapshot, page.getLast().createSuccessorKey(), endKey, PAGE_ROW_COUNT);
        }
        database.releaseSnapshot(snapshot);
        if (found) {
            database.write(
                    batch -> {
                        batch.deleteRange(firstKey, endKey);
                        if (prefix == RUN_INDEX_PREFIX) {
                            batch.deleteRange(
                                    new byte[1], Table.BLOCK.getFirstKey().toByteArray());
                        }
                    },
                    position);
            database.flush();
        }
        return found;
    }
}
