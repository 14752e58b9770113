package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.DomainView.LinkLoad;
import io.bwbroker.proto.Alternatives;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplacementTest {
    private static final long START_S = Scheduler.EPOCH_MS / 1000 + 36_000;

    /** Each of the three domains rounds its price up. */
    private static final long ROUNDING_MICROS = 3;

    private final FederationSpec spec = Scenario.createChain();
    private Scenario scenario;

    @Test
    void moveCompetesNotWithItselfAndCostsNothing() {
        Reservation old = bookOld(8_000);
        Reservation moved =
                scenario.reserve("new", replace().setStartS(START_S + 1_800)).getValue();

        assertThat(List.of(moved.getMbps(), moved.getEndS() - moved.getStartS()))
                .containsExactly(8_000L, 3_600L);
        assertThat(getOld()).returns(Phase.RELEASED, Reservation::getPhase).returns("new", Reservation::getReplacedBy);
        assertThat(sumCredits(getOld())).isEqualTo(old.getTotalMicros()).isEqualTo(moved.getTotalMicros());
        scenario.finishAndExpect("new", Phase.CONFIRMED);
    }

    @Test
    void sharedLinkCountsTheLargerWhileTheReplacementIsHeld() {
        bookOld(6_000);
        scenario.dropTypes(Signal.Type.HELD);
        scenario.reserve("new", replace().setMbps(9_000));
        scenario.crashLeader("d1");
        scenario.federation.heal();
        scenario.runForMs(1_000);

        assertThat(scenario.getLeader("d1").getBroker().getLocalView().listLinks())
                .contains(new LinkLoad("l0", 10_000, 6_000, 9_000));
        scenario.finishAndExpect("new", Phase.CONFIRMED);
    }

    @Test
    void refusalLeavesTheOldOneUntouched() {
        Reservation old = bookOld(6_000);

        assertThat(scenario.reserve("new", replace().setMbps(10_001))
                        .getValue()
                        .getRefusal()
                        .getReason())
                .isEqualTo(Refusal.Reason.CAPACITY);
        assertThat(getOld()).isEqualTo(old);
    }

    @Test
    void oneOfSeveralRacingReplacementsWins() {
        bookOld(6_000);
        List<ClientCall<Reservation>> calls = Stream.of("a", "b", "c")
                .map(id -> scenario.client.reserve(
                        scenario.getLeader("d0"), id, replace().setMbps(7_000).build()))
                .toList();
        scenario.runForMs(300);

        assertThat(calls)
                .extracting(call -> call.getValue().getRefusal().getRule())
                .containsExactly("", "already_replaced", "already_replaced");
    }

    @Test
    void runningReservationIsUpgradedWithoutGapOrDoubleCharge() {
        Reservation old = bookOld(4_000);
        scenario.runForMs((START_S + 1_800) * 1000
                - Scheduler.EPOCH_MS
                - scenario.federation.getScheduler().getTimeMs());

        Reservation upgraded = scenario.reserve("new", replace().setMbps(8_000)).getValue();

        assertThat(List.of(upgraded.getStartS(), upgraded.getEndS()))
                .containsExactly(getOld().getReleasedAtS(), old.getEndS());
        // 4 Gbps more for half an hour, at the rates of the three domains.
        assertThat(upgraded.getTotalMicros() - sumCredits(getOld())).isEqualTo(2 * 3_030_030L);
    }

    @ParameterizedTest
    @CsvSource({"0, 8000, 3600", "864000, 8000, 3600", "0, 1, 3600", "3000, 8000, 864000"})
    void replacementAndReleaseCostAtLeastWhatTheTiersKeep(long delayS, long mbps, long durationS) {
        spec.listDomainIds()
                .forEach(id -> spec.editTerms(id)
                        .addRefundTiers(
                                RefundTier.newBuilder().setMinNoticeS(38_000).setRefundPercent(100)));
        Reservation old = bookOld(8_000);
        Reservation changed = scenario.reserve(
                        "new",
                        replace().setStartS(START_S + delayS).setMbps(mbps).setDurationS(durationS))
                .getValue();
        long differenceMicros = changed.getTotalMicros() - sumCredits(getOld());

        assertThat(differenceMicros - sumCredits(scenario.release("new").getValue()))
                .isBetween(0L, ROUNDING_MICROS);
        assertThat(differenceMicros <= ROUNDING_MICROS).isEqualTo(delayS == 0);
        assertThat(sumCredits(getOld())).isLessThanOrEqualTo(old.getTotalMicros());
    }

    @Test
    void rerouteSharesTheAccessLinksAndNamesWhatDidNotFollow() {
        spec.addLink("direct", "d0", "d2", Scenario.CAPACITY_MBPS);
        bookOld(6_000);
        scenario.reserve(
                "extra",
                ReservationRequest.newBuilder().setExtendedRequestId("old").setDurationS(60));
        scenario.reserve("backup", createRequest(1_000).setDiverseFrom("old"));

        Reservation rerouted = scenario.reserve(
                        "new",
                        replace().setPath(Path.newBuilder().addLinks("l0").addLinks("l1")))
                .getValue();

        assertThat(rerouted.getLeftBehindList()).containsExactlyInAnyOrder("extra", "backup");
        assertThat(getOld().getHopsList())
                .allSatisfy(hop -> assertThat(hop.getCreditMicros()).isEqualTo(hop.getChargeMicros()));
        scenario.finishAndExpect("new", Phase.CONFIRMED);
    }

    @ParameterizedTest
    @CsvSource({"1800", "-1800", "86400"})
    void chainThatAGroupMovesStaysAChain(long delayS) {
        Reservation old = bookOld(1_000);
        scenario.reserve(
                "extra",
                ReservationRequest.newBuilder().setExtendedRequestId("old").setDurationS(600));
        Map<String, ReservationRequest> moves = new LinkedHashMap<>();
        moves.put(
                "new-extra",
                ReservationRequest.newBuilder()
                        .setReplaces("extra")
                        .setStartS(old.getEndS() + delayS)
                        .build());
        moves.put("new", replace().setStartS(START_S + delayS).build());
        scenario.client.reserveGroup(scenario.getLeader("d0"), "move", moves);
        scenario.runForMs(1_000);

        assertThat(scenario.reserve(
                                "more",
                                ReservationRequest.newBuilder()
                                        .setExtendedRequestId("new")
                                        .setDurationS(60))
                        .getValue()
                        .getStartS())
                .isEqualTo(old.getEndS() + delayS + 600);
    }

    @Test
    void repetitionWithOtherValuesNamesThem() {
        bookOld(1_000);
        assertThat(scenario.reserve(
                                "old",
                                createRequest(2_000).setStartS(START_S + 1).putLabels("match", "m03"))
                        .getReply()
                        .toString())
                .contains("parameters: mbps, start, labels]");
    }

    @Test
    void neighbourWithoutProofReplacesNothing() {
        scenario = DishonestNeighbour.startScenario(BrokerOptions.DEFAULT);
        Reservation old = scenario.reserve("old", 6_000).getValue();
        Signal hold = DishonestNeighbour.createSignal(Signal.Type.HOLD, DishonestNeighbour.createAttempt(1)).toBuilder()
                .setContext(AttemptContext.newBuilder()
                        .setReplacedAttempt(old.getAttempt())
                        .addAllReplacementProofs(List.of(0L, 0L, 0L)))
                .build();
        scenario.deliver(DishonestNeighbour.ID, "d1", hold);
        scenario.deliver(
                DishonestNeighbour.ID,
                "d1",
                scenario.listSent("d1", DishonestNeighbour.ID, Signal.Type.HELD).getFirst().toBuilder()
                        .setType(Signal.Type.COMMIT)
                        .build());

        assertThat(scenario.getModel("d2").getChargeCount()).isEqualTo(2);
        assertThat(scenario.getModel("d2").listAllocations("d0/jelvane/old")).hasSize(1);
    }

    @Test
    void quoteNamesTheNearestAlternativesOverAllRoutes() {
        spec.addLink("direct", "d0", "d2", 7_000);
        bookOld(5_000);
        scenario.reserve("long", createRequest(7_000).setStartS(START_S - 7_000).setDurationS(9_000));
        ClientCall<Reservation> quote = scenario.client.quote(
                scenario.getLeader("d0"),
                createRequest(6_000).setDurationS(10).setAlternatives(true).build());
        scenario.runForMs(1_000);

        assertThat(quote.getValue().getAlternatives())
                .isEqualTo(Alternatives.newBuilder()
                        .setMaxMbps(3_000)
                        .setEarlierStartS(START_S - 10)
                        .setLaterStartS(START_S + 2_000)
                        .build());
    }

    private Reservation bookOld(long mbps) {
        scenario = new Scenario(spec, BrokerOptions.DEFAULT, Set.of());
        return scenario.reserve("old", createRequest(mbps)).getValue();
    }

    private static ReservationRequest.Builder createRequest(long mbps) {
        return Scenario.createRequest("d0", "d2", mbps).toBuilder().setStartS(START_S);
    }

    private static ReservationRequest.Builder replace() {
        return ReservationRequest.newBuilder().setReplaces("old");
    }

    private Reservation getOld() {
        return scenario.getModel("d0").findReservation("d0/jelvane/old");
    }

    private static long sumCredits(Reservation reservation) {
        return reservation.getHopsList().stream()
                .mapToLong(Hop::getCreditMicros)
                .sum();
    }
}
