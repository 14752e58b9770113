package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GroupTest {
    private Scenario scenario = Scenario.startChain();

    @Test
    void groupThatExceedsALinkIsRefusedWithoutCharges() {
        ClientCall<GroupStatus> call = reserve("d0", "g", createRequests("g", "d0", "d2", 4, 3_000));
        scenario.runForMs(2_000);

        assertThat(call.getValue().getReservationsList())
                .extracting(member -> member.getRefusal().getReason())
                .containsExactlyInAnyOrder(
                        Refusal.Reason.CAPACITY, Refusal.Reason.POLICY, Refusal.Reason.POLICY, Refusal.Reason.POLICY);
        scenario.finishAndExpect("g-0", Phase.REFUSED);
    }

    @Test
    void groupsShareHoldQuotaAndOneThatExceedsItIsRefusedAtOnce() {
        FederationSpec spec = Scenario.createChain();
        spec.editTerms("d1").getAdmissionBuilder().setMaxHoldsPerNeighbour(3);
        scenario = new Scenario(spec, BrokerOptions.DEFAULT, Set.of());
        ClientCall<GroupStatus> first = reserve("d0", "a", createRequests("a", "d0", "d2", 2, 100));
        ClientCall<GroupStatus> second = reserve("d0", "b", createRequests("b", "d0", "d2", 3, 100));
        ClientCall<GroupStatus> tooLarge = reserve("d0", "c", createRequests("c", "d0", "d2", 4, 100));
        scenario.runForMs(2_000);

        assertThat(List.of(first, second))
                .flatExtracting(call -> call.getValue().getReservationsList())
                .extracting(Reservation::getPhase)
                .containsOnly(Phase.CONFIRMED);
        assertThat(tooLarge.getValue().getReservationsList())
                .extracting(member -> member.getRefusal().getRule())
                .containsExactlyInAnyOrder("hold_quota", "group", "group", "group");
    }

    @Test
    void membersSpreadOverRoutesAndBackupsAreDiverse() {
        scenario = new Scenario(
                Scenario.createChain().addLink("direct", "d0", "d2", Scenario.CAPACITY_MBPS),
                BrokerOptions.DEFAULT,
                Set.of());
        Map<String, ReservationRequest> requests = createRequests("g", "d0", "d2", 4, 4_000);
        requests.put("feed", Scenario.createRequest("d0", "d2", 2_000));
        requests.put(
                "backup",
                Scenario.createRequest("d0", "d2", 2_000).toBuilder()
                        .setDiverseFrom("feed")
                        .build());
        ClientCall<GroupStatus> call = reserve("d0", "g", requests);
        scenario.runForMs(2_000);

        assertThat(call.getValue().getReservationsList())
                .extracting(Reservation::getPhase)
                .hasSize(6)
                .containsOnly(Phase.CONFIRMED);
    }

    @Test
    void racingGroupsFromBothEndsFillTheLinks() {
        scenario = new Scenario(Scenario.createChain(), BrokerOptions.DEFAULT, Set.of());
        List<ClientCall<GroupStatus>> calls = new ArrayList<>();
        for (int index = 0; index < 40; index++) {
            String originId = index % 2 == 0 ? "d0" : "d2";
            calls.add(reserve(
                    originId,
                    "g" + index,
                    createRequests("g" + index, originId, index % 2 == 0 ? "d2" : "d0", 6, 500)));
        }
        scenario.runForMs(4_900);

        List<Reservation> members = calls.stream()
                .flatMap(call -> call.getValue().getReservationsList().stream())
                .toList();
        assertThat(members)
                .filteredOn(member -> member.getPhase() == Phase.CONFIRMED)
                .hasSize(18);
        assertThat(members)
                .filteredOn(member -> member.getRefusal().getReason() == Refusal.Reason.CAPACITY)
                .hasSize(37);
        scenario.checked.healAndCheckProgress();
    }

    @Test
    void commitWaitsForTheDecisionAndANewLeaderStartsAgain() {
        scenario.dropTypes(Signal.Type.HELD);
        reserve("d0", "g", createRequests("g", "d0", "d2", 3, 3_000));
        scenario.runUntilSettled();
        scenario.blockCommits("d0");
        scenario.dropTypes();
        scenario.runForMs(1_000);
        assertThat(scenario.listSent("d1", "d0", Signal.Type.HELD)).hasSizeGreaterThanOrEqualTo(3);
        assertThat(scenario.listSent("d0", "d1", Signal.Type.COMMIT)).isEmpty();

        scenario.crashLeader("d0");
        scenario.finishAndExpect("g-2", Phase.CONFIRMED);
    }

    @Test
    void wholeMatchMovesOnFullLinks() {
        reserve("d0", "g", createRequests("g", "d0", "d2", 5, 2_000));
        scenario.runUntilSettled();
        Map<String, ReservationRequest> moves = new LinkedHashMap<>();
        for (int index = 0; index < 5; index++) {
            moves.put(
                    "moved-" + index,
                    ReservationRequest.newBuilder()
                            .setReplaces("g-" + index)
                            .setDurationS(7_200)
                            .build());
        }
        ClientCall<GroupStatus> call = reserve("d0", "moved", moves);
        scenario.runForMs(300);

        assertThat(call.getValue().getReservationsList())
                .extracting(Reservation::getPhase)
                .containsOnly(Phase.CONFIRMED);
        scenario.finishAndExpect("g-4", Phase.RELEASED);
    }

    @Test
    void retryWithOtherMembersIsAMismatch() {
        reserve("d0", "g", createRequests("g", "d0", "d2", 2, 1_000));
        List<ClientCall<GroupStatus>> calls = List.of(
                reserve("d0", "g", createRequests("g", "d0", "d2", 1, 1_000)),
                reserve("d0", "g", createRequests("g", "d0", "d2", 2, 2_000)),
                reserve("d0", "g", createRequests("h", "d0", "d2", 2, 1_000)),
                reserve("d0", "h", createRequests("g", "d0", "d2", 2, 1_000)));
        scenario.runUntilSettled();

        assertThat(calls)
                .allSatisfy(call -> assertThat(call.getReply()).asString().contains("PARAMETER_MISMATCH"));
    }

    private ClientCall<GroupStatus> reserve(String originId, String groupId, Map<String, ReservationRequest> requests) {
        return scenario.client.reserveGroup(scenario.getLeader(originId), groupId, requests);
    }

    private static Map<String, ReservationRequest> createRequests(
            String prefix, String originId, String lastId, int count, long mbps) {
        Map<String, ReservationRequest> requests = new LinkedHashMap<>();
        for (int index = 0; index < count; index++) {
            requests.put(prefix + "-" + index, Scenario.createRequest(originId, lastId, mbps));
        }
        return requests;
    }
}
