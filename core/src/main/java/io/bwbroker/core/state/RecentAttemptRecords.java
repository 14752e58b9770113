package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.bwbroker.core.model.codec.EncodedAttemptRecord;
import io.bwbroker.core.model.codec.EncodedMessage;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.ledger.Projections;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.RecentAttemptRecord;
import io.bwbroker.proto.RecentAttemptRecord.Kind;
import io.bwbroker.proto.RecentAttemptRecordOrBuilder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The latest attempt records of each border, which show a neighbour that it was rolled back. A session keeps the order of signals,
 * so a neighbour that knows the last one of each kind knows all. The others cover a signal that was queued or repeated.
 * The rings have only durable attempt records, and reach the store at its checkpoints.
 */
public final class RecentAttemptRecords {
    private static final int KIND_COUNT = Kind.values().length - 1;
    private static final int RING_SIZE = 4;
    public static final int MAX_ATTEMPT_RECORD_COUNT = KIND_COUNT * RING_SIZE;

    /** Has either an attempt record or the records of a commit. */
    private record Entry(
            long holdSeq, @Nullable MessageLite attemptRecord, ByteString holdRecord, ByteString commitRecord) {
        static final Entry EMPTY = new Entry(AttemptRecord.getDefaultInstance());

        Entry(AttemptRecord attemptRecord) {
            this(attemptRecord.getHold().getDecision().getSeq(), attemptRecord, ByteString.EMPTY, ByteString.EMPTY);
        }

        Entry(EncodedAttemptRecord attemptRecord) {
            this(attemptRecord.getHoldSeq(), attemptRecord.getRow(), ByteString.EMPTY, ByteString.EMPTY);
        }

        RecentAttemptRecord.Builder toRecentAttemptRecord() {
            return attemptRecord != null
                    ? RecentAttemptRecord.newBuilder()
                            .setAttemptRecord((AttemptRecord) EncodedMessage.decode(attemptRecord))
                    : RecentAttemptRecord.newBuilder().setHoldRecord(holdRecord).setCommitRecord(commitRecord);
        }
    }

    /** The rings of one neighbour: for each kind, the entries by their serial modulo the size. */
    private static final class Border {
        final Entry[] entries = new Entry[MAX_ATTEMPT_RECORD_COUNT];
        final long[] lastSerials = new long[KIND_COUNT];
        final long[] writtenSerials = new long[KIND_COUNT];

        Border() {
            Arrays.fill(entries, Entry.EMPTY);
        }

        Border(Border other) {
            System.arraycopy(other.entries, 0, entries, 0, MAX_ATTEMPT_RECORD_COUNT);
            System.arraycopy(other.lastSerials, 0, lastSerials, 0, KIND_COUNT);
        }

        void addEntry(int kind, Entry entry) {
            boolean overtaken = (kind == Kind.INBOUND_VALUE || kind == Kind.OUTBOUND_VALUE)
                    && entries[getIndex(kind, lastSerials[kind])].holdSeq > entry.holdSeq;
            int ring = overtaken ? Kind.OVERTAKEN_VALUE : kind;
            entries[getIndex(ring, ++lastSerials[ring])] = entry;
        }
    }

    /** Runs when its record is durable. */
    private record Addition(RecentAttemptRecords table, Border border, int kind, Entry entry) implements Runnable {
        @Override
        public void run() {
            table.pendingAdditions.removeFirst();
            border.addEntry(kind, entry);
            table.store.deferWrites(table.checkpointWriter);
        }
    }

    private final KeyValueStore store;
    private final Map<String, Border> bordersByNeighbour = new HashMap<>();
    private final Deque<Addition> pendingAdditions = new ArrayDeque<>();
    /** A rollback reverts every record that is not durable. */
    private final Runnable rollbackAction = pendingAdditions::clear;

    private final Runnable checkpointWriter = this::writeRows;

    RecentAttemptRecords(KeyValueStore store) {
        this.store = store;
    }

    /** Includes the attempt records of records that are not durable yet. */
    public List<AttemptRecord> listAttemptRecords(String neighbourId) {
        Border durable = getBorder(neighbourId);
        Border border = new Border(durable);
        for (Addition addition : pendingAdditions) {
            if (addition.border == durable) {
                border.addEntry(addition.kind, addition.entry);
            }
        }
        return Arrays.stream(border.entries)
                .map(entry -> getAttemptRecord(entry.toRecentAttemptRecord()))
                .filter(AttemptRecord::hasHold)
                .toList();
    }

    Set<String> listNeighboursBilledSince(long timeS) {
        return bordersByNeighbour.keySet().stream()
                .filter(neighbourId -> listAttemptRecords(neighbourId).stream()
                        .anyMatch(attemptRecord ->
                                Math.max(attemptRecord.getHold().getBillingTimeS(), attemptRecord.getReleasedAtS())
                                        >= timeS))
                .collect(Collectors.toSet());
    }

    void load() {
        store.scan(
                Table.RECENT_ATTEMPT_RECORD.getFirstKey(),
                Table.RECENT_ATTEMPT_RECORD.getEndKey(),
                RecentAttemptRecord.parser(),
                row -> {
                    Border border = getBorder(row.getNeighbour());
                    int kind = row.getKindValue();
                    border.entries[getIndex(kind, row.getSerial())] = new Entry(getAttemptRecord(row));
                    border.lastSerials[kind] = Math.max(border.lastSerials[kind], row.getSerial());
                    border.writtenSerials[kind] = border.lastSerials[kind];
                    return true;
                });
    }

    void addCommit(LoggedHold logged, ByteString commitRecord, Transaction transaction) {
        Entry entry = new Entry(logged.getSeq(), null, logged.getRecord(), commitRecord);
        addEntry(logged.getUpstreamDomain(), Kind.INBOUND_VALUE, entry, transaction);
        addEntry(logged.getDownstreamDomain(), Kind.OUTBOUND_VALUE, entry, transaction);
    }

    void addRelease(EncodedAttemptRecord attemptRecord, Transaction transaction) {
        addEntry(attemptRecord.getUpstreamDomain(), Kind.RELEASED_VALUE, new Entry(attemptRecord), transaction);
    }

    void addCredit(EncodedAttemptRecord attemptRecord, Transaction transaction) {
        addEntry(attemptRecord.getDownstreamDomain(), Kind.CREDITED_VALUE, new Entry(attemptRecord), transaction);
    }

    private void addEntry(String neighbourId, int kind, Entry entry, Transaction transaction) {
        if (!neighbourId.isEmpty()) {
            Addition addition = new Addition(this, getBorder(neighbourId), kind, entry);
            pendingAdditions.add(addition);
            transaction.onRollback(rollbackAction);
            transaction.onDurable(addition);
        }
    }

    private void writeRows() {
        bordersByNeighbour.forEach((neighbourId, border) -> {
            for (int kind = 0; kind < KIND_COUNT; kind++) {
                long lastSerial = border.lastSerials[kind];
                for (long serial = Math.max(border.writtenSerials[kind], lastSerial - RING_SIZE) + 1;
                        serial <= lastSerial;
                        serial++) {
                    store.put(
                            Table.RECENT_ATTEMPT_RECORD.createKey(
                                    ByteString.copyFromUtf8(neighbourId + '\0' + kind + serial % RING_SIZE)),
                            border.entries[getIndex(kind, serial)]
                                    .toRecentAttemptRecord()
                                    .setNeighbour(neighbourId)
                                    .setKindValue(kind)
                                    .setSerial(serial)
                                    .build());
                }
                border.writtenSerials[kind] = lastSerial;
            }
        });
    }

    private Border getBorder(String neighbourId) {
        return bordersByNeighbour.computeIfAbsent(neighbourId, _ -> new Border());
    }

    private static AttemptRecord getAttemptRecord(RecentAttemptRecordOrBuilder row) {
        return row.getHoldRecord().isEmpty()
                ? row.getAttemptRecord()
                : Projections.decodeAttemptRecord(row.getHoldRecord(), row.getCommitRecord());
    }

    private static int getIndex(int kind, long serial) {
        return kind * RING_SIZE + (int) (serial % RING_SIZE);
    }
}
