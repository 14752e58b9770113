package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.ReplacedAllocation;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Siblings;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups whose members need the capacity of reservations that their siblings replace. */
class GroupChangeTest {
    private static final long START_S = Scheduler.EPOCH_MS / 1000 + 36_000;

    private Scenario scenario = Scenario.startChain();

    @ParameterizedTest
    @ValueSource(longs = {-1_800, 1_800})
    void consecutiveMembersMove(long shiftS) {
        expectConfirmed(reserve("old", createRequest(8_000, 0), createRequest(8_000, 3_600)));
        expectConfirmed(
                reserve("new", createReplacement(0, 8_000, shiftS), createReplacement(1, 8_000, 3_600 + shiftS)));
    }

    @Test
    void membersExchangeTheirIntervals() {
        expectConfirmed(reserve("old", createRequest(10_000, 0), createRequest(10_000, 3_600)));
        expectConfirmed(reserve("new", createReplacement(0, 10_000, 3_600), createReplacement(1, 10_000, 0)));
    }

    @Test
    void addedMemberTakesTheRoomOfSeveralSiblings() {
        expectConfirmed(reserve("old", createRequest(5_000, 0), createRequest(5_000, 0)));
        expectConfirmed(reserve(
                "new", createRequest(7_000, 0), createReplacement(0, 1_000, 0), createReplacement(1, 2_000, 0)));
    }

    /** One context has no space for all 249 replaced reservations. */
    @Test
    void largestGroupShiftsBandwidth() {
        expectConfirmed(reserve(
                "old",
                IntStream.range(0, 250).mapToObj(_ -> createRequest(40, 0)).toArray(ReservationRequest[]::new)));
        expectConfirmed(reserve(
                "new",
                IntStream.range(0, 250)
                        .mapToObj(index -> createReplacement(index, index < 50 ? 80 : 30, 0))
                        .toArray(ReservationRequest[]::new)));
    }

    @Test
    void groupThatDoesNotFitLeavesTheOldReservationsUntouched() {
        List<Reservation> oldReservations =
                expectConfirmed(reserve("old", createRequest(7_000, 0), createRequest(3_000, 0)));
        ClientCall<GroupStatus> call = reserve("new", createReplacement(0, 3_001, 0), createReplacement(1, 7_000, 0));
        scenario.finishAndExpect("new-0", Phase.REFUSED);

        assertThat(call.getValue().getReservationsList())
                .extracting(member -> member.getRefusal().getReason())
                .containsExactlyInAnyOrder(Refusal.Reason.CAPACITY, Refusal.Reason.POLICY);
        assertThat(List.of(getReservation("old-0"), getReservation("old-1"))).isEqualTo(oldReservations);
        assertThat(scenario.getModel("d2").listAllocations("d0/jelvane/old-0")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"new-0", "new-1"})
    void creditsAreIndependentOfTheOrderOfCommits(String delayedId) {
        FederationSpec spec = Scenario.createChain();
        spec.listDomainIds()
                .forEach(id -> spec.editTerms(id)
                        .addRefundTiers(RefundTier.newBuilder().setRefundPercent(0)));
        // The same changes, made one after the other, give the expected credits.
        scenario = new Scenario(spec, BrokerOptions.DEFAULT, Set.of());
        List<Reservation> singles = expectConfirmed(reserve("old", createRequest(7_000, 0), createRequest(3_000, 0)));
        scenario.reserve("new-0", createReplacement(0, 3_000, 0).toBuilder());
        scenario.reserve("new-1", createReplacement(1, 7_000, 0).toBuilder());
        List<Long> expectedCreditsMicros = listCreditsMicros();
        assertThat(expectedCreditsMicros).hasSize(3 * singles.size()).doesNotContain(0L);

        scenario = new Scenario(spec, BrokerOptions.DEFAULT, Set.of());
        expectConfirmed(reserve("old", createRequest(7_000, 0), createRequest(3_000, 0)));
        scenario.dropSignals(envelope -> envelope.signal().getType() == Signal.Type.COMMIT
                && Envelope.parseAttempt(envelope.signal().getAttempt())
                        .getRequestId()
                        .equals(delayedId));
        reserve("new", createReplacement(0, 3_000, 0), createReplacement(1, 7_000, 0));
        scenario.runForMs(500);
        assertThat(scenario.getModel("d2").getChargeCount()).isEqualTo(3);
        scenario.crashLeader("d1");
        scenario.crashLeader("d2");
        scenario.finishAndExpect(delayedId, Phase.CONFIRMED);

        assertThat(listCreditsMicros()).isEqualTo(expectedCreditsMicros);
    }

    @ParameterizedTest
    @ValueSource(strings = {"d0", "d1", "d2"})
    void sharedLoadSurvivesAFailoverBeforeTheDecision(String domainId) {
        expectConfirmed(reserve("old", createRequest(7_000, 0), createRequest(3_000, 0)));
        scenario.dropSignals(envelope -> envelope.signal().getType() == Signal.Type.HELD
                && Envelope.parseAttempt(envelope.signal().getAttempt()).getMbps() == 7_000);
        reserve("new", createReplacement(0, 3_000, 0), createReplacement(1, 7_000, 0));
        scenario.runForMs(200);
        assertThat(scenario.getModel("d2").listHolds()).hasSize(2);
        scenario.crashLeader(domainId);

        scenario.finishAndExpect("new-1", Phase.CONFIRMED);
    }

    /** The replacement of old-1 also changes old-0, which is the root of its chain. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void releaseWaitsForGroupThatReplacesRootAndExtension(boolean rootFirst) {
        expectConfirmed(reserve("old", createRequest(5_000, 0)));
        scenario.reserve("old-1", createExtension("old-0"));
        scenario.dropTypes(Signal.Type.HELD);
        ReservationRequest root = createReplacement(0, 4_000, 1_800);
        ReservationRequest extension = createReplacement(1, 4_000, 3_600);
        ClientCall<GroupStatus> group = rootFirst ? reserve("new", root, extension) : reserve("new", extension, root);
        scenario.runUntilSettled();

        ClientCall<Reservation> release = scenario.release("old-0");
        assertThat(getReservation("old-0").getPhase()).isEqualTo(Phase.CONFIRMED);
        scenario.dropTypes();

        expectConfirmed(group);
        assertThat(release.getValue().getReplacedBy()).isEqualTo(rootFirst ? "new-0" : "new-1");
        scenario.finishAndExpect("old-0", Phase.RELEASED);
    }

    /** Only a backup that is being replaced follows its primary. */
    @Test
    void backupThatIsBeingExtendedIsLeftBehind() {
        scenario = new Scenario(
                FederationSpec.createChain(2, 3, 20_000).addLink("parallel", "d1", "d0", 30_000),
                BrokerOptions.DEFAULT,
                Set.of());
        ReservationRequest request = Scenario.createRequest("d0", "d1", 1_000);
        scenario.reserve(
                "primary", request.toBuilder().setPath(Path.newBuilder().addLinks("l0")));
        scenario.reserve("backup", request.toBuilder().setDiverseFrom("primary"));
        scenario.dropSignals(envelope -> envelope.signal().getType() == Signal.Type.HELD
                && Envelope.parseAttempt(envelope.signal().getAttempt())
                        .getRequestId()
                        .equals("extension"));
        scenario.reserve("extension", createExtension("backup"));

        ClientCall<Reservation> larger = scenario.reserve(
                "larger", ReservationRequest.newBuilder().setReplaces("primary").setMbps(2_000));
        assertThat(larger.isAnswered()).isFalse();
        scenario.dropTypes();
        scenario.runForMs(2_000);

        assertThat(larger.getValue().getLeftBehindList()).containsExactly("backup");
        scenario.finishAndExpect("extension", Phase.CONFIRMED);
    }

    @Test
    void neighbourWithoutProofSharesNoLoad() {
        scenario = DishonestNeighbour.startScenario(BrokerOptions.DEFAULT);
        Reservation old = scenario.reserve("old", 6_000).getValue();
        scenario.deliver(
                DishonestNeighbour.ID,
                "d1",
                DishonestNeighbour.createSignal(Signal.Type.HOLD, DishonestNeighbour.createAttempt(1)).toBuilder()
                        .setContext(AttemptContext.newBuilder()
                                .setSiblings(Siblings.newBuilder()
                                        .addReplacedAllocations(ReplacedAllocation.newBuilder()
                                                .setAttempt(old.getAttempt())
                                                .addAllProofs(List.of(0L, 0L, 0L)))))
                        .build());

        assertThat(scenario.getModel("d2").listHolds())
                .singleElement()
                .satisfies(hold -> assertThat(hold.getOverlapsList()).isEmpty());
    }

    private List<Long> listCreditsMicros() {
        return Stream.of("old-0", "old-1")
                .flatMap(requestId -> getReservation(requestId).getHopsList().stream())
                .map(Hop::getCreditMicros)
                .toList();
    }

    private Reservation getReservation(String requestId) {
        return scenario.getModel("d0").findReservation(CheckedClient.getReservationId("d0", requestId));
    }

    private List<Reservation> expectConfirmed(ClientCall<GroupStatus> call) {
        scenario.federation.getScheduler().runUntil(call::isAnswered, 5_000);
        List<Reservation> members = call.getValue().getReservationsList();
        assertThat(members).extracting(Reservation::getPhase).containsOnly(Phase.CONFIRMED);
        scenario.runUntilSettled();
        return members;
    }

    private ClientCall<GroupStatus> reserve(String groupId, ReservationRequest... members) {
        Map<String, ReservationRequest> requests = new LinkedHashMap<>();
        for (ReservationRequest member : members) {
            requests.put(groupId + "-" + requests.size(), member);
        }
        return scenario.client.reserveGroup(scenario.getLeader("d0"), groupId, requests);
    }

    private static ReservationRequest createRequest(long mbps, long offsetS) {
        return Scenario.createRequest("d0", "d2", mbps).toBuilder()
                .setStartS(START_S + offsetS)
                .build();
    }

    private static ReservationRequest.Builder createExtension(String baseId) {
        return ReservationRequest.newBuilder().setExtendedRequestId(baseId).setDurationS(3_600);
    }

    private static ReservationRequest createReplacement(int oldIndex, long mbps, long offsetS) {
        return ReservationRequest.newBuilder()
                .setReplaces("old-" + oldIndex)
                .setMbps(mbps)
                .setStartS(START_S + offsetS)
                .build();
    }
}
