package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A domain takes 8 live reservations: 4 of one neighbour, and 2 of one customer. */
class LiveLimitTest {
    private final Scenario scenario = new Scenario(
            FederationSpec.createChain(6, 3, Scenario.CAPACITY_MBPS),
            BrokerOptions.DEFAULT.withMaxLiveReservations(8),
            Set.of());
    private int requestCount;

    @Test
    void customerLimitSurvivesRestartAndEndsWithReleaseOrTime() {
        assertThat(List.of(findRefusingRule("d0", "d1"), findRefusingRule("d0", "d1")))
                .containsOnly("");
        scenario.crashLeader("d0");
        assertThat(findRefusingRule("d0", "d1")).isEqualTo("max_live_reservations_per_customer");

        scenario.release("r0");
        assertThat(List.of(findRefusingRule("d0", "d1"), findRefusingRule("d0", "d1")))
                .containsExactly("", "max_live_reservations_per_customer");

        scenario.runForMs(2 * 86_400_000);
        scenario.release("r1");
        assertThat(List.of(findRefusingRule("d0", "d1"), findRefusingRule("d0", "d1"), findRefusingRule("d0", "d1")))
                .containsExactly("", "", "max_live_reservations_per_customer");
    }

    @Test
    void neighboursShareTheDomain() {
        for (String originId : List.of("d0", "d0", "d1", "d1")) {
            assertThat(findRefusingRule(originId, "d3")).isEmpty();
        }
        assertThat(findRefusingRule("d2", "d3")).isEqualTo("max_live_reservations_per_neighbour");

        for (String originId : List.of("d4", "d4", "d5", "d5")) {
            assertThat(findRefusingRule(originId, "d3")).isEmpty();
        }
        assertThat(findRefusingRule("d3", "d3")).isEqualTo("max_live_reservations");
    }

    @Test
    void replacementsSucceedAtEveryLimit() {
        for (String originId : List.of("d0", "d0", "d1", "d1", "d4", "d4", "d5", "d5")) {
            assertThat(findRefusingRule(originId, "d3")).isEmpty();
        }

        String replacedId = "r0";
        for (int mbps = 2; mbps <= 5; mbps++) {
            ClientCall<Reservation> call = scenario.reserve(
                    "mbps" + mbps,
                    ReservationRequest.newBuilder().setReplaces(replacedId).setMbps(mbps));
            assertThat(call.getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
            replacedId = "mbps" + mbps;
        }

        assertThat(findRefusingRule("d0", "d1")).isEqualTo("max_live_reservations_per_customer");
        assertThat(findRefusingRule("d3", "d3")).isEqualTo("max_live_reservations");
    }

    @Test
    void extensionsSucceedAtEveryLimit() {
        for (String originId : List.of("d0", "d0", "d1", "d1", "d4", "d4", "d5", "d5")) {
            assertThat(findRefusingRule(originId, "d3")).isEmpty();
        }
        ReservationRequest.Builder extension = createExtension("r0");
        ClientCall<Reservation> quote = scenario.client.quote(scenario.getLeader("d0"), extension.build());
        scenario.runUntilSettled();
        ClientCall<Reservation> call = scenario.reserve("extra", extension);
        ClientCall<GroupStatus> revision = scenario.client.reviseFeed(
                scenario.getLeader("d0"),
                "r1",
                "extra",
                FeedRevision.newBuilder().setExtendS(600).build());
        scenario.runUntilSettled();

        assertThat(List.of(
                        quote.getValue(), call.getValue(), revision.getValue().getReservations(0)))
                .map(Reservation::getPhase)
                .containsOnly(Phase.CONFIRMED);
        assertThat(findRefusingRule("d0", "d1")).isEqualTo("max_live_reservations_per_customer");
        assertThat(findRefusingRule("d3", "d3")).isEqualTo("max_live_reservations");
    }

    /** A customer's share of the reserve for extensions is 256. */
    @Test
    void extensionsLeaveReserveForReplacements() {
        assertThat(List.of(findRefusingRule("d0", "d1"), findRefusingRule("d0", "d1")))
                .containsOnly("");
        List<String> lastIds = new ArrayList<>(List.of("r0", "r1"));
        for (int index = 0; index < 256; index++) {
            assertThat(scenario.reserve("extra" + index, createExtension(lastIds.get(index)))
                            .getValue()
                            .getPhase())
                    .isEqualTo(Phase.CONFIRMED);
            lastIds.add("extra" + index);
        }

        assertThat(scenario.reserve("excess", createExtension(lastIds.getLast()))
                        .getValue()
                        .getRefusal()
                        .getRule())
                .isEqualTo("max_live_reservations_per_customer");
        assertThat(scenario.reserve(
                                "wider",
                                ReservationRequest.newBuilder()
                                        .setReplaces("r0")
                                        .setMbps(2))
                        .getValue()
                        .getPhase())
                .isEqualTo(Phase.CONFIRMED);
    }

    private static ReservationRequest.Builder createExtension(String baseId) {
        return ReservationRequest.newBuilder().setExtendedRequestId(baseId).setDurationS(600);
    }

    /** Returns the empty string for a confirmed request. */
    private String findRefusingRule(String originId, String lastId) {
        ClientCall<Reservation> call = scenario.client.reserve(
                scenario.getLeader(originId), "r" + requestCount++, Scenario.createRequest(originId, lastId, 1));
        scenario.runUntilSettled();
        String rule = call.getValue().getRefusal().getRule();
        assertThat(call.getValue().getPhase()).isEqualTo(rule.isEmpty() ? Phase.CONFIRMED : Phase.REFUSED);
        return rule;
    }
}
