package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Segment;
import io.bwbroker.proto.Witness;
import io.bwbroker.proto.Witness.Kind;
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

    /** The rows of one neighbour and kind. An unused row has the serial 0. */
    private static final class Ring {
        final ByteString[] keys = new ByteString[RING_SIZE];
        final Witness[] rows = new Witness[RING_SIZE];
        Witness last = Witness.getDefaultInstance();

        Ring(String neighbourId, int kindNumber) {
            Arrays.fill(rows, last);
            Arrays.setAll(
                    keys,
                    index -> Table.WITNESS.createKey(ByteString.copyFromUtf8(neighbourId + '\0' + kindNumber + index)));
        }

        void add(Witness witness) {
            rows[getIndex(witness)] = witness;
            if (witness.getSerial() > last.getSerial()) {
                last = witness;
            }
        }
    }

    private final Map<String, List<Ring>> ringsByNeighbour = new HashMap<>();

    public List<Segment> listSegments(String neighbourId) {
        return ringsByNeighbour.getOrDefault(neighbourId, List.of()).stream()
                .flatMap(ring -> Arrays.stream(ring.rows))
                .filter(Witness::hasSegment)
                .map(Witness::getSegment)
                .toList();
    }

    void load(KeyValueView store) {
        store.scan(Table.WITNESS.getFirstKey(), Table.WITNESS.getEndKey(), Witness.parser(), witness -> {
            getRing(witness.getNeighbour(), witness.getKind()).add(witness);
            return true;
        });
    }

    void addCommit(Segment segment, Transaction transaction) {
        Hold hold = segment.getHold();
        addCommit(hold.getUpstreamDomain(), Kind.INBOUND, segment, transaction);
        addCommit(hold.getDownstreamDomain(), Kind.OUTBOUND, segment, transaction);
    }

    void addRelease(Segment segment, Transaction transaction) {
        put(segment.getHold().getUpstreamDomain(), Kind.RELEASED, segment, transaction);
    }

    void addCredit(Segment segment, Transaction transaction) {
        put(segment.getHold().getDownstreamDomain(), Kind.CREDITED, segment, transaction);
    }

    private void addCommit(String neighbourId, Kind kind, Segment segment, Transaction transaction) {
        if (!neighbourId.isEmpty()) {
            boolean overtaken = getHoldSeq(getRing(neighbourId, kind).last.getSegment()) > getHoldSeq(segment);
            put(neighbourId, overtaken ? Kind.OVERTAKEN : kind, segment, transaction);
        }
    }

    private void put(String neighbourId, Kind kind, Segment segment, Transaction transaction) {
        if (neighbourId.isEmpty()) {
            return;
        }
        Ring ring = getRing(neighbourId, kind);
        Witness previousLast = ring.last;
        Witness witness = Witness.newBuilder()
                .setNeighbour(neighbourId)
                .setKind(kind)
                .setSerial(previousLast.getSerial() + 1)
                .setSegment(segment)
                .build();
        int index = getIndex(witness);
        Witness replaced = ring.rows[index];
        ring.add(witness);
        transaction.put(ring.keys[index], witness);
        transaction.onRollback(() -> {
            ring.rows[index] = replaced;
            ring.last = previousLast;
        });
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

    private static int getIndex(Witness witness) {
        return (int) (witness.getSerial() % RING_SIZE);
    }

    private static long getHoldSeq(Segment segment) {
        return segment.getHold().getDecision().getSeq();
    }
}
