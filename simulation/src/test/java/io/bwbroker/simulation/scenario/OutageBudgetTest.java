package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Outages of the reservations that the confirmation of a stalled group will rewrite. */
class OutageBudgetTest {
    private static final int FEED_COUNT = 250;
    private static final int PART_COUNT = 6;
    private static final int OUTAGE_COUNT = 40;
    private static final String CARRIER_ID = "z".repeat(52);

    private final Scenario scenario = new Scenario(
            new FederationSpec()
                    .addDomain("d0", 1)
                    .addDomain(CARRIER_ID, 1)
                    .addDomain("stalled", 1)
                    .addLink("first", "d0", CARRIER_ID, Scenario.CAPACITY_MBPS)
                    .addLink("second", "d0", "stalled", Scenario.CAPACITY_MBPS),
            BrokerOptions.DEFAULT,
            Set.of());

    @Test
    void outagesThatExceedTheConfirmationAreRecordedAfterIt() {
        Map<String, FeedRevision> revisions = new LinkedHashMap<>();
        for (int index = 0; index < FEED_COUNT; index++) {
            bookFeed("feed" + index);
            revisions.put(
                    "feed" + index,
                    FeedRevision.newBuilder().setMaxPriceMicros(1L << 40).build());
        }
        scenario.dropTypes(Signal.Type.COMMIT);
        Map<String, ReservationRequest> requests = Map.of("member", Scenario.createRequest("d0", "stalled", 1));
        scenario.client.<GroupStatus>callBroker(
                scenario.getLeader("d0"),
                "group",
                (broker, callback) -> broker.reserveGroup(CUSTOMER, "group", requests, revisions, callback));
        scenario.runUntilSettled();
        assertThat(scenario.getModel("d0").getReservations().values())
                .filteredOn(row -> row.getPhase() == Reservation.Phase.COMMITTING)
                .hasSize(1);

        for (int index = 0; index < OUTAGE_COUNT; index++) {
            declareOutage(index);
        }
        scenario.runForMs(20_000);
        IntSummaryStatistics countsDuringCommit = summarizeOutageCounts();
        scenario.finishAndExpect("member", Reservation.Phase.CONFIRMED);
        // The sender repeats tens of thousands of deferred notices.
        scenario.runForMs(20_000);

        assertThat(countsDuringCommit.getMin()).isBetween(Disruptions.MAX_COUNT, OUTAGE_COUNT - 1);
        assertThat(countsDuringCommit.getMax()).isGreaterThan(Disruptions.MAX_COUNT);
        assertThat(summarizeOutageCounts().getMin()).isEqualTo(OUTAGE_COUNT);
    }

    private void bookFeed(String feedId) {
        scenario.reserve(
                feedId, Scenario.createRequest("d0", CARRIER_ID, 1).toBuilder().setStartS(START_S));
        for (int index = 1; index < PART_COUNT; index++) {
            scenario.reserve(
                    feedId + "-" + index,
                    ReservationRequest.newBuilder().setExtendedRequestId(feedId).setDurationS(60));
        }
    }

    private void declareOutage(int index) {
        Outage outage = Outage.newBuilder()
                .setId("outage" + index)
                .setLink(FederationSpec.getDestination(CARRIER_ID))
                .setStartS(START_S + index)
                .setEndS(START_S + 86_400 + index)
                .build();
        scenario.client.<Outage>callBroker(
                scenario.getLeader(CARRIER_ID),
                "outage",
                (broker, callback) -> broker.putOutage("operator", outage, callback));
    }

    private IntSummaryStatistics summarizeOutageCounts() {
        return scenario.getModel("d0").getReservations().values().stream()
                .filter(row -> row.getRequestId().startsWith("feed"))
                .mapToInt(Reservation::getDisruptionsCount)
                .summaryStatistics();
    }
}
