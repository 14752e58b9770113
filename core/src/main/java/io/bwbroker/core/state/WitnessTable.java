package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.ledger.Projections;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Segment;
import io.bwbroker.proto.Witness;
import io.bwbroker.proto.Witness.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The latest segments of each border, which show a neighbour that it was rolled back. A session keeps the order of signals,
 * so a neighbour that knows the last one of each kind knows all. The others cover a signal that was queued or repeated.
 */
public final class WitnessTable {
    private static final int KIND_COUNT = Kind.values().length - 1;
    private static final int RING_SIZE = 4;
    public static final int MAX_SEGMENT_COUNT = KIND_COUNT * RING_SIZE;

    /** {@code witness} has only a segment, or the records of a commit. */
    private record Entry(long holdSeq, Witness witness) {
        static final Entry EMPTY = new Entry(0, Witness.getDefaultInstance());

        Entry(Segment segment) {
            this(
                    segment.getHold().getDecision().getSeq(),
                    Witness.newBuilder().setSegment(segment).build());
        }
    }

    /** The segments of one neighbour and kind, by their serial modulo the size. */
    private static final class Ring {
        final String neighbourId;
        final Kind kind;
        final ByteString[] keys = new ByteString[RING_SIZE];
        final Entry[] entries = new Entry[RING_SIZE];
        long lastSerial;
        long writtenSerial;

        Ring(String neighbourId, int kindNumber) {
            this.neighbourId = neighbourId;
            this.kind = Kind.forNumber(kindNumber);
            Arrays.fill(entries, Entry.EMPTY);
            Arrays.setAll(
                    keys,
                    index -> Table.WITNESS.createKey(ByteString.copyFromUtf8(neighbourId + '\0' + kindNumber + index)));
        }

        void writeRows(Transaction transaction) {
            for (long serial = Math.max(writtenSerial, lastSerial - RING_SIZE) + 1; serial <= lastSerial; serial++) {
                Witness witness = entries[getIndex(serial)].witness.toBuilder()
                        .setNeighbour(neighbourId)
                        .setKind(kind)
                        .setSerial(serial)
                        .build();
                transaction.put(keys[getIndex(serial)], witness);
            }
            writtenSerial = lastSerial;
        }
    }

    /** A rollback reverts every record that is not durable, so it leaves nothing to write. */
    private record Reversal(WitnessTable table, Ring ring, Entry replaced) implements Runnable {
        @Override
        public void run() {
            ring.entries[getIndex(ring.lastSerial--)] = replaced;
            ring.writtenSerial = ring.lastSerial;
            table.changedRings.clear();
        }
    }

    private final List<Ring> changedRings = new ArrayList<>();
    private final Map<String, List<Ring>> ringsByNeighbour = new HashMap<>();

    public List<Segment> listSegments(String neighbourId) {
        return ringsByNeighbour.getOrDefault(neighbourId, List.of()).stream()
                .flatMap(ring -> Arrays.stream(ring.entries))
                .map(entry -> getSegment(entry.witness))
                .filter(Segment::hasHold)
                .toList();
    }

    void load(KeyValueView store) {
        store.scan(Table.WITNESS.getFirstKey(), Table.WITNESS.getEndKey(), Witness.parser(), witness -> {
            Ring ring = getRing(witness.getNeighbour(), witness.getKind());
            ring.entries[getIndex(witness.getSerial())] = new Entry(getSegment(witness));
            ring.lastSerial = Math.max(ring.lastSerial, witness.getSerial());
            ring.writtenSerial = ring.lastSerial;
            return true;
        });
    }

    /** Writes what the records of one entry have left in the rings. */
    void writeRows(Transaction transaction) {
        for (int i = 0; i < changedRings.size(); i++) {
            changedRings.get(i).writeRows(transaction);
        }
        changedRings.clear();
    }

    void addCommit(LoggedHold logged, ByteString commitRecord, Transaction transaction) {

        Entry entry = new Entry(
                logged.getSeq(),
                Witness.newBuilder()
                        .setHoldRecord(logged.getRecord())
                        .setCommitRecord(commitRecord)
                        .build());
        addCommit(logged.getUpstreamDomain(), Kind.INBOUND, entry, transaction);
        addCommit(logged.getDownstreamDomain(), Kind.OUTBOUND, entry, transaction);
    }

    void addRelease(Segment segment, Transaction transaction) {
        put(segment.getHold().getUpstreamDomain(), Kind.RELEASED, new Entry(segment), transaction);
    }

    void addCredit(Segment segment, Transaction transaction) {
        put(segment.getHold().getDownstreamDomain(), Kind.CREDITED, new Entry(segment), transaction);
    }

    private void addCommit(String neighbourId, Kind kind, Entry entry, Transaction transaction) {
        if (!neighbourId.isEmpty()) {
            Ring ring = getRing(neighbourId, kind);
            boolean overtaken = ring.entries[getIndex(ring.lastSerial)].holdSeq > entry.holdSeq;
            put(neighbourId, overtaken ? Kind.OVERTAKEN : kind, entry, transaction);
        }
    }

    private void put(String neighbourId, Kind kind, Entry entry, Transaction transaction) {
        if (neighbourId.isEmpty()) {
            return;
        }
        Ring ring = getRing(neighbourId, kind);
        if (ring.writtenSerial == ring.lastSerial) {
            changedRings.add(ring);
        }
        int index = getIndex(++ring.lastSerial);
        transaction.onRollback(new Reversal(this, ring, ring.entries[index]));
        ring.entries[index] = entry;
    }

    private Ring getRing(String neighbourId, Kind kind) {
        return ringsByNeighbour
                .computeIfAbsent(neighbourId, WitnessTable::createRings)
                .get(kind.getNumber());
    }

    private static List<Ring> createRings(String neighbourId) {
        return IntStream.range(0, KIND_COUNT)
                .mapToObj(kindNumber -> new Ring(neighbourId, kindNumber))
                .toList();
    }

    private static Segment getSegment(Witness witness) {
        return witness.getHoldRecord().isEmpty()
                ? witness.getSegment()
                : Projections.decodeSegment(witness.getHoldRecord(), witness.getCommitRecord());
    }

    private static int getIndex(long serial) {
        return (int) (serial % RING_SIZE);
    }
}
