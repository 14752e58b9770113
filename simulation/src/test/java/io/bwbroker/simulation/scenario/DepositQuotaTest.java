package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static io.bwbroker.simulation.scenario.DepositScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.proto.Reservation;
import io.bwbroker.simulation.federation.AbstractGroup;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.Properties;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A restore of a domain whose only neighbour is connected, with and without a full quota of deposits. */
class DepositQuotaTest {
    private static final int REQUEST_COUNT = 100;

    @Test
    void restoreKeepsLocalReservationsWithinTheQuota() {
        assertThat(countRestoredReservations(1 << 20)).isEqualTo(REQUEST_COUNT);
    }

    @Test
    void expectedFailureRestoreLosesLocalReservationsBeyondTheQuota() {
        assertThat(countRestoredReservations(4_096)).isStrictlyBetween(0L, (long) REQUEST_COUNT);
    }

    private static long countRestoredReservations(int maxDepositBytes) {
        Properties settings = new Properties();
        settings.setProperty("bwbroker.maxDepositBytes", Integer.toString(maxDepositBytes));
        RollbackScenario scenario = new RollbackScenario(
                FederationSpec.createChain(2, 1, RollbackScenario.CAPACITY_MBPS),
                AbstractGroup::new,
                BrokerOptions.fromProperties(settings, 1L << 30));
        scenario.runForMs(100);
        Snapshot backup = scenario.createSnapshot("d0");
        for (int index = 0; index < REQUEST_COUNT; index++) {
            Reservation reservation = scenario.await(scenario.checker.reserve(
                            "d0", "local" + index, createRequest("d0", 1).build()))
                    .getValue();
            assertThat(reservation.getPhase()).isEqualTo(Reservation.Phase.CONFIRMED);
        }

        scenario.restore("d0", backup);
        scenario.startAndResume("d0");

        var store = scenario.federation.getDomain("d0").getLeader().getDiskStore();
        return IntStream.range(0, REQUEST_COUNT)
                .mapToObj(index -> StoreKeys.createReservationKey(CUSTOMER, "local" + index))
                .filter(key -> store.get(key, Reservation.parser()) != null)
                .count();
    }
}
