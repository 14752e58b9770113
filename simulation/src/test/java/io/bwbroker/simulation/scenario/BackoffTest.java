package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.federation.Conditions;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that get {@code OVERLOADED} must not retry in phase with each other. */
class BackoffTest {
    /**
     * The older request revokes the younger one's hold in d1, and then finds that the same attempt still fills the quota of d2. Both back off, the younger
     * one by a little less. The hold of "blocker" keeps the quota full until their backoffs exceed a replication round. Without jitter, these
     * values of {@code ageDifferenceMs} cause a livelock.
     */
    @ParameterizedTest
    @ValueSource(longs = {590, 750, 910, 1_090})
    void requestsThatRevokeAndOverloadEachOtherAreDecided(long ageDifferenceMs) {
        FederationSpec spec = new FederationSpec()
                .addDomain("d0", 3)
                .addDomain("d1", 3)
                .addDomain("d2", 3)
                .addLink("l0", "d1", "d0", Scenario.CAPACITY_MBPS)
                .addLink("l1", "d1", "d2", Scenario.CAPACITY_MBPS);
        spec.editTerms("d2").getAdmissionBuilder().setMaxHoldsPerNeighbour(1);
        Scenario scenario =
                new Scenario(0, spec, BrokerOptions.DEFAULT, Conditions.createFaultless(1_000, 80_000), Set.of());
        scenario.dropTypes(Signal.Type.COMMIT);
        scenario.reserve("blocker", 1);
        scenario.client.reserve(scenario.getLeader("d1"), "older", Scenario.createRequest("d1", "d2", 6_000));
        scenario.runForMs(ageDifferenceMs);
        scenario.reserve("younger", 6_000);
        scenario.runForMs(8_000);

        scenario.dropTypes();
        scenario.runForMs(5_000);

        assertThat(List.of(
                        scenario.getModel("d1")
                                .findReservation(CheckedClient.getReservationId("d1", "older"))
                                .getPhase(),
                        scenario.getModel("d0")
                                .findReservation(CheckedClient.getReservationId("d0", "younger"))
                                .getPhase()))
                .containsExactlyInAnyOrder(Phase.CONFIRMED, Phase.REFUSED);
    }
}
