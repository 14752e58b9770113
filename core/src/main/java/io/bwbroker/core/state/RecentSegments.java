package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.ledger.Projections;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.RecentSegment;
import io.bwbroker.proto.RecentSegment.Kind;
import io.bwbroker.proto.RecentSegmentOrBuilder;
import io.bwbroker.proto.Segment;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest segments of each border, which show a neighbour that it was rolled back. A session keeps the order of signals,
 * so a neighbour that knows the last one of each kind knows all. The others cover a signal that was queued or repeated.
 * The rings have only durable segments, and reach the store at its checkpoints.
 */
public final class RecentSegments {
    private static final int KIND_COUNT = Kind.values().length - 1;
    private static final int RING_SIZE = 4;
    public static final int MAX_SEGMENT_COUNT = KIND_COUNT * RING_SIZE;

    /** Has either a segment or the records of a commit. */
    private record Entry(long holdSeq, @Nullable Segment segment, ByteString holdRecord, ByteString commitRecord) {
        static final Entry EMPTY = new Entry(Segment.getDefaultInstance());

        Entry(Segment segment) {
            this(segment.getHold().getDecision().getSeq(), segment, ByteString.EMPTY, ByteString.EMPTY);
        }

        RecentSegment.Builder toRecentSegment() {
            return segment != null
                    ? RecentSegment.newBuilder().setSegment(segment)
                    : RecentSegment.newBuilder().setHoldRecord(holdRecord).setCommitRecord(commitRecord);
        }
    }

    /** The rings of one neighbour: for each kind, the entries by their serial modulo the size. */
    private static final class Border {
        final Entry[] entries = new Entry[MAX_SEGMENT_COUNT];
        final long[] lastSerials = new long[KIND_COUNT];
        final long[] writtenSerials = new long[KIND_COUNT];

        Border() {
            Arrays.fill(entries, Entry.EMPTY);
        }

        Border(Border other) {
            System.arraycopy(other.entries, 0, entries, 0, MAX_SEGMENT_COUNT);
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
    private record Addition(RecentSegments table, Border border, int kind, Entry entry) implements Runnable {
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

    RecentSegments(KeyValueStore store) {
        this.store = store;
    }

    /** Includes the segments of records that are not durable yet. */
    public List<Segment> listSegments(String neighbourId) {
        Border durable = getBorder(neighbourId);
        Border border = new Border(durable);
        for (Addition addition : pendingAdditions) {
            if (addition.border == durable) {
                border.addEntry(addition.kind, addition.entry);
            }
        }
        return Arrays.stream(border.entries)
                .map(entry -> getSegment(entry.toRecentSegment()))
                .filter(Segment::hasHold)
                .toList();
    }

    void load() {
        store.scan(
                Table.RECENT_SEGMENT.getFirstKey(), Table.RECENT_SEGMENT.getEndKey(), RecentSegment.parser(), row -> {
                    Border border = getBorder(row.getNeighbour());
                    int kind = row.getKindValue();
                    border.entries[getIndex(kind, row.getSerial())] = new Entry(getSegment(row));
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

    void addRelease(Segment segment, Transaction transaction) {
        addEntry(segment.getHold().getUpstreamDomain(), Kind.RELEASED_VALUE, new Entry(segment), transaction);
    }

    void addCredit(Segment segment, Transaction transaction) {
        addEntry(segment.getHold().getDownstreamDomain(), Kind.CREDITED_VALUE, new Entry(segment), transaction);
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
                            Table.RECENT_SEGMENT.createKey(
                                    ByteString.copyFromUtf8(neighbourId + '\0' + kind + serial % RING_SIZE)),
                            border.entries[getIndex(kind, serial)]
                                    .toRecentSegment()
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

    private static Segment getSegment(RecentSegmentOrBuilder row) {
        return row.getHoldRecord().isEmpty()
                ? row.getSegment()
                : Projections.decodeSegment(row.getHoldRecord(), row.getCommitRecord());
    }

    private static int getIndex(int kind, long serial) {
        return kind * RING_SIZE + (int) (serial % RING_SIZE);
    }
}
