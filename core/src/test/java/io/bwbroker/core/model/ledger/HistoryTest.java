package io.bwbroker.core.model.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.bwbroker.core.model.store.MemoryStore;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Segment;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest {
    private final MemoryStore store = new MemoryStore();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void listsTheAttemptsOfAllocationsInTheirOrder(boolean hasFormatVersion1) {
        List<Hold> holds = List.of(
                putSegment("b", 1, 7),
                putSegment("a", 2, 1),
                putSegment("a", 1, 300),
                putSegment("a", 1, 5),
                putSegment("a", 1, 7));
        putSegment("a", 1, 6);
        List<Allocation> allocations = Lists.transform(holds, Hold::getAllocation);
        assertThat(SegmentRange.listRanges(allocations)).hasSize(4);

        assertThat(new History(store)
                        .listAttempts(
                                hasFormatVersion1
                                        ? Lists.transform(allocations, HistoryTest::toFormatVersion1)
                                        : allocations,
                                _ -> true))
                .isEqualTo(Lists.transform(holds, Hold::getAttempt));
    }

    @Test
    void listsNoAttemptThatIsReleasedOrFiltered() {
        List<Hold> holds = List.of(putSegment("a", 1, 1), putSegment("a", 1, 2), putSegment("a", 1, 3));
        store.put(
                Table.SEGMENT.createKey(holds.get(0).getAttempt()),
                Segment.newBuilder().setHold(holds.get(0)).setReleasedAtS(1).build());

        assertThat(new History(store)
                        .listAttempts(Lists.transform(holds, Hold::getAllocation), hold -> !hold.equals(holds.get(1))))
                .containsExactly(holds.get(2).getAttempt());
    }

    private static Allocation toFormatVersion1(Allocation allocation) {
        return Allocation.newBuilder()
                .setReservationId(allocation.getReservationId())
                .build();
    }

    private Hold putSegment(String origin, int term, long sequence) {
        Hold hold = Hold.newBuilder()
                .setAttempt(Attempt.newBuilder()
                        .setTerm(term)
                        .setSequence(sequence)
                        .addDomains(origin)
                        .addDomains("z")
                        .build()
                        .toByteString())
                .setAllocation(Allocation.newBuilder()
                        .setReservationId(origin + "/customer/" + term + "-" + sequence)
                        .setIngress("link")
                        .setAttemptTerm(term)
                        .setAttemptSequence(sequence))
                .build();
        store.put(
                Table.SEGMENT.createKey(hold.getAttempt()),
                Segment.newBuilder().setHold(hold).build());
        return hold;
    }
}
