package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The segments with a key in {@code [fromKey, toKey)}. */
record SegmentRange(ByteString fromKey, ByteString toKey) {
    /** Starting a scan costs about as much as reading this many segments. */
    private static final int MAX_SEQUENCE_GAP = 32;

    private static final ByteString PREFIX_END = ByteString.fromHex("ff");

    /** The fields of an attempt that order its segment. */
    private record AttemptId(String origin, int term, long sequence) {
        static final Comparator<AttemptId> ORDER = Comparator.comparing(AttemptId::origin)
                .thenComparingInt(AttemptId::term)
                .thenComparing(AttemptId::sequence, Long::compareUnsigned);

        static AttemptId of(Allocation allocation) {
            String reservationId = allocation.getReservationId();
            return new AttemptId(
                    reservationId.substring(0, reservationId.indexOf('/')),
                    allocation.getAttemptTerm(),
                    allocation.getAttemptSequence());
        }

        boolean isCloseTo(AttemptId next) {
            return origin.equals(next.origin)
                    && term == next.term
                    && Long.compareUnsigned(next.sequence - sequence, MAX_SEQUENCE_GAP) <= 0;
        }

        ByteString createKeyPrefix() {
            return Table.SEGMENT.createKey(Attempt.newBuilder()
                    .setTerm(term)
                    .setSequence(sequence)
                    .addDomains(origin)
                    .build()
                    .toByteString());
        }
    }

    /** Returns disjoint ranges with the segments of {@code allocations}. One of format version 1 names no attempt, so it needs the whole table. */
    static List<SegmentRange> listRanges(List<Allocation> allocations) {
        if (allocations.stream().anyMatch(allocation -> allocation.getIngress().isEmpty())) {
            return List.of(new SegmentRange(Table.SEGMENT.getFirstKey(), Table.SEGMENT.getEndKey()));
        }
        List<AttemptId> ids =
                allocations.stream().map(AttemptId::of).sorted(AttemptId.ORDER).toList();
        List<SegmentRange> ranges = new ArrayList<>();
        int firstIndex = 0;
        for (int index = 0; index < ids.size(); index++) {
            if (index == ids.size() - 1 || !ids.get(index).isCloseTo(ids.get(index + 1))) {
                ranges.add(new SegmentRange(
                        ids.get(firstIndex).createKeyPrefix(),
                        ids.get(index).createKeyPrefix().concat(PREFIX_END)));
                firstIndex = index + 1;
            }
        }
        return ranges;
    }
}
