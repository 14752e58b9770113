package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.DepositScenario.createPath;
import static io.bwbroker.simulation.scenario.DepositScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The origin returns to a state with the holds of an undecided group, and first hears from a neighbour that shows no loss. */
class UndecidedGroupRollbackTest {
    private final DepositScenario deposits = new DepositScenario("leaf");
    private final RollbackScenario scenario = deposits.scenario;
    private final Map<String, ReservationRequest> members = Map.of(
            "first", createRequest("z", 1_000).setPath(createPath("a")).build(),
            "second", createRequest("z", 1_000).setPath(createPath("b")).build());

    /** With {@code isPartlyCommitted}, b has only the hold of its member, and returns before a. The witness leaf learns nothing of the group. */
    @ParameterizedTest
    @CsvSource({"false, a", "true, a", "false, leaf", "true, leaf"})
    void groupThatTheLostStateHasDecidedIsConfirmedOnce(boolean isPartlyCommitted, String witnessId) {
        scenario.pinWitnesses("d0", witnessId).getValue();
        scenario.runForMs(1_000);
        scenario.dropSignals("a", "d0", Signal.Type.HELD);
        scenario.checker.<GroupStatus>callLeader(
                "d0",
                (node, callback) ->
                        node.getBroker().reserveGroup(CheckedClient.CUSTOMER, "group", members, Map.of(), callback));
        Snapshot snapshot = scenario.createSnapshot("d0");
        scenario.federation
                .getNetwork()
                .setBorderInterceptor(envelope -> envelope.to().equals("leaf"));
        if (isPartlyCommitted) {
            scenario.dropSignals("d0", "b", Signal.Type.COMMIT);
        } else {
            scenario.deliverAllSignals();
        }
        scenario.runForMs(1_500);
        assertThat(scenario.getCounts("a").getChargeCount()).isOne();

        scenario.rollBack("d0", snapshot);
        scenario.deliverAllSignals();
        deposits.dropDepositsTo();
        List<String> lateIds = isPartlyCommitted ? List.of("a") : List.of("a", "b");
        lateIds.forEach(scenario::stop);
        scenario.start("d0");
        scenario.runForMs(5_000);
        lateIds.forEach(scenario::start);
        scenario.runForMs(15_000);

        assertThat(deposits.reserveGroup("group", members, Map.of()).getValue().getReservationsList())
                .extracting(Reservation::getPhase)
                .containsExactly(Reservation.Phase.CONFIRMED, Reservation.Phase.CONFIRMED);
        assertThat(List.of("d0", "a", "b", "z"))
                .extracting(id -> scenario.getCounts(id).getChargeCount())
                .containsExactly(2L, 1L, 1L, 2L);
        scenario.finish();
    }
}
