package io.bwbroker.core.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedSegment;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A match from 10,000 s to 12,000 s has extra time until 13,000 s. */
class LegacyMoveTest {
    private static final Reservation MATCH =
            createReservation("match", 10_000, 12_000).setReplacedBy("moved").build();
    private static final Reservation EXTRA = createReservation("extra", 12_000, 13_000)
            .setPhase(Reservation.Phase.RELEASED)
            .setRequest(ReservationRequest.newBuilder().setExtendedRequestId("match"))
            .build();

    @ParameterizedTest
    @ValueSource(longs = {1_000, 50_000})
    void extraTimeFollowsTheMove(long startS) {
        LegacyMove move = createMove(startS, startS + 3_000, MATCH);

        assertThat(move.hasMoved(EXTRA)).isTrue();
        assertThat(move.listExtraTime(move.members(), Map.of("extra", EXTRA)))
                .containsExactly(FeedSegment.newBuilder()
                        .setRequestId("extra")
                        .setStartS(startS + 2_000)
                        .setEndS(startS + 3_000)
                        .build());
    }

    @Test
    void shorteningIsNoMove() {
        assertThat(createMove(10_000, 11_000, MATCH).hasMoved(EXTRA)).isFalse();
    }

    @Test
    void legThatLacksItsFirstPartHasNoKnownInterval() {
        LegacyMove move =
                createMove(50_000, 53_000, MATCH.toBuilder().setStartS(11_000).build());

        assertThat(move.listExtraTime(move.members(), Map.of("extra", EXTRA))).isNull();
    }

    @Test
    void legWithAGapHasNoKnownInterval() {
        LegacyMove move =
                createMove(50_000, 53_000, MATCH.toBuilder().setEndS(11_000).build());

        assertThat(move.listExtraTime(move.members(), Map.of("extra", EXTRA))).isNull();
    }

    private static LegacyMove createMove(long startS, long endS, Reservation match) {
        return new LegacyMove(
                FeedIntent.newBuilder().setStartS(startS).setEndS(endS).build(),
                List.of(createReservation("moved", startS, endS)
                        .setOriginalRequestId("match")
                        .build()),
                List.of(match, EXTRA));
    }

    private static Reservation.Builder createReservation(String requestId, long startS, long endS) {
        return Reservation.newBuilder()
                .setRequestId(requestId)
                .setPhase(Reservation.Phase.CONFIRMED)
                .setStartS(startS)
                .setEndS(endS);
    }
}
