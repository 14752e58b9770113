package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import io.bwbroker.core.store.KeyValueView;
import io.bwbroker.core.store.StoreKeys.Table;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Segment;
import io.bwbroker.proto.Witness;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest segments of each border, which show a neighbour that it was rolled back. Two neighbours place their holds
 * in the same order unless one was queued or repeated, so a neighbour that knows these knows all earlier ones.
 */
public final class WitnessTable {
    private static final class Row {
        final ByteString key;

        @Nullable
        Segment segment;

        Row(String neighbourId, Witness.Slot slot) {
            key = Table.WITNESS.createKey(ByteString.copyFromUtf8(neighbourId + '\0' + slot.getNumber()));
        }
    }

    public static final int SLOT_COUNT = Witness.Slot.values().length - 1;

    private final Map<String, Row[]> rowsByNeighbour = new HashMap<>();

    public List<Segment> listSegments(String neighbourId) {
        List<Segment> segments = new ArrayList<>();
        for (Row row : rowsByNeighbour.getOrDefault(neighbourId, new Row[0])) {
            if (row.segment != null) {
                segments.add(row.segment);
            }
        }
        return segments;
    }

    void load(KeyValueView store) {
        store.scan(Table.WITNESS.getFirstKey(), Table.WITNESS.getEndKey(), Witness.parser(), witness -> {
            getRow(witness.getNeighbour(), witness.getSlot()).segment = witness.getSegment();
            return true;
        });
    }

    void addCommit(Segment segment, Transaction transaction) {
        Hold hold = segment.getHold();
        addCommit(hold.getUpstreamDomain(), Witness.Slot.NEWEST_INBOUND, segment, transaction);
        addCommit(hold.getDownstreamDomain(), Witness.Slot.NEWEST_OUTBOUND, segment, transaction);
    }

    void addRelease(Segment segment, Transaction transaction) {
        put(segment.getHold().getUpstreamDomain(), Witness.Slot.LAST_RELEASED, segment, transaction);
    }

    void addCredit(Segment segment, Transaction transaction) {
        put(segment.getHold().getDownstreamDomain(), Witness.Slot.LAST_CREDITED, segment, transaction);
    }

    private void addCommit(String neighbourId, Witness.Slot slot, Segment segment, Transaction transaction) {
        if (!neighbourId.isEmpty()) {
            Segment newest = getRow(neighbourId, slot).segment;
            boolean overtaken = newest != null && getHoldSeq(newest) > getHoldSeq(segment);
            put(neighbourId, overtaken ? Witness.Slot.LAST_OVERTAKEN : slot, segment, transaction);
        }
    }

    private void put(String neighbourId, Witness.Slot slot, Segment segment, Transaction transaction) {
        if (!neighbourId.isEmpty()) {
            Row row = getRow(neighbourId, slot);
            Segment previous = row.segment;
            row.segment = segment;
            transaction.onRollback(() -> row.segment = previous);
            transaction.put(
                    row.key,
                    Witness.newBuilder()
                            .setNeighbour(neighbourId)
                            .setSlot(slot)
                            .setSegment(segment)
                            .build());
        }
    }

    private Row getRow(String neighbourId, Witness.Slot slot) {
        return rowsByNeighbour.computeIfAbsent(neighbourId, WitnessTable::createRows)[slot.getNumber()];
    }

    private static Row[] createRows(String neighbourId) {
        Row[] rows = new Row[SLOT_COUNT];
        for (int i = 0; i < rows.length; i++) {
            rows[i] = new Row(neighbourId, Witness.Slot.forNumber(i));
        }
        return rows;
    }

    private static long getHoldSeq(Segment segment) {
        return segment.getHold().getDecision().getSeq();
    }
}
