package io.bwbroker.simulation.scenario;

import static io.bwbroker.proto.Signal.Type.COMMITTED;
import static io.bwbroker.proto.Signal.Type.DISRUPTED;
import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.federation.Envelope;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An outage starts the reroute of the replacement "new" while its confirmation is appended at the origin, but not durable. */
class PendingConfirmationTest {
    private final FeedScenario feed = new FeedScenario(2, /* refunds= */ true);
    private final Scenario scenario = feed.scenario;
    private String carrierId = "";

    @BeforeEach
    void startRerouteBeforeConfirmationIsDurable() {
        carrierId = feed.reserve("feed", FeedScenario.createRequest()).getPath(0);
        scenario.dropSignals(envelope -> envelope.matches(carrierId, "d0", COMMITTED));
        ReservationRequest replacement = ReservationRequest.newBuilder()
                .setReplaces("feed")
                .setMbps(2_000)
                .build();
        scenario.client.<Reservation>callBroker(
                scenario.getLeader("d0"),
                "replace",
                (broker, callback) -> broker.reserve(CUSTOMER, "new", replacement, callback));
        scenario.runUntilSettled();
        scenario.blockCommits("d0");
        scenario.deliver(
                carrierId, "d0", scenario.listSent(carrierId, "d0", COMMITTED).getLast());
        feed.startOutage(carrierId, FeedScenario.START_S, FeedScenario.START_S + 3_600);
        scenario.runUntilSettled();
        assertThat(scenario.listSent(carrierId, "d0", DISRUPTED))
                .anyMatch(notice -> Envelope.parseAttempt(notice.getAttempt())
                        .getRequestId()
                        .equals("new"));
    }

    @Test
    void oldReservationKeepsItsAllocationIfTheConfirmationIsLost() {
        scenario.crashLeader("d0");

        String oldId = CheckedClient.getReservationId("d0", "feed");
        assertThat(scenario.getModel("d0").findReservation(oldId).getPhase()).isEqualTo(Reservation.Phase.CONFIRMED);
        assertThat(scenario.getModel("z").listAllocations(oldId)).hasSize(1);
    }

    @Test
    void rerouteContinuesOnceTheConfirmationIsDurable() {
        scenario.getGroup("d0").setCommitsBlocked(false);
        scenario.runUntilSettled();

        assertThat(feed.listLive(/* backup= */ false)).singleElement().satisfies(rerouted -> {
            assertThat(rerouted.getRequest().getReplaces()).isEqualTo("new");
            assertThat(rerouted.getPathList()).doesNotContain(carrierId);
        });
    }
}
