package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An hour of 1 Gbps costs 4 * 10^17 micros, so 23 of them fit 64 bits. */
class AmountRangeTest {
    private final WriteOffScenario scenario = new WriteOffScenario(createSpec());

    @Test
    void groupWhoseCostOverflowsIsRefused() {
        Map<String, ReservationRequest> requests = new LinkedHashMap<>();
        for (int index = 0; index < 24; index++) {
            requests.put(
                    "r" + index,
                    scenario.createRequest(3_600L * index).setMbps(1_000).build());
        }

        scenario.<GroupStatus>startCall(
                "d0", (broker, callback) -> broker.reserveGroup(CUSTOMER, "group", requests, callback));

        assertThat(scenario.getReservation("r0").getRefusal().getReason()).isEqualTo(Refusal.Reason.PRICE);
    }

    @Test
    void extensionThatOverflowsItsFeedIsRefused() {
        reserveHours(23, 1_000);

        assertThat(extendFeed("last").getRefusal().getReason()).isEqualTo(Refusal.Reason.PRICE);
    }

    @Test
    void quoteWhoseTotalOverflowsIsUnavailable() {
        reserveHours(24, 500);
        FeedRevision revision = FeedRevision.newBuilder().setMbps(1_000).build();

        FeedStatus quote = scenario.base
                .await(scenario.<FeedStatus>startCall(
                        "d0", (broker, callback) -> broker.quoteRevision(CUSTOMER, "feed", revision, callback)))
                .getValue();

        assertThat(quote.getReservationsList().getLast().getRefusal().getReason())
                .isEqualTo(Refusal.Reason.PRICE);
    }

    @Test
    void percentageOfALargeTotalIsExact() {
        Reservation feed = scenario.reserve(
                "feed", scenario.createRequest(600).setMbps(1_000).setReroutePercent(50));

        scenario.declareOutage("d2", "cut", "l1", feed.getStartS(), feed.getEndS());

        Reservation reroute =
                scenario.getReservation(scenario.getReservation("feed").getReplacedBy());
        assertThat(reroute.getRequest().getMaxPriceMicros()).isEqualTo(600_000_000_000_000_000L);
    }

    private void reserveHours(int hourCount, long mbps) {
        scenario.reserve("feed", scenario.createRequest(600).setMbps(mbps));
        for (int index = 1; index < hourCount; index++) {
            assertThat(extendFeed("r" + index).getPhase()).isEqualTo(Reservation.Phase.CONFIRMED);
        }
    }

    private Reservation extendFeed(String requestId) {
        return scenario.reserve(
                requestId,
                ReservationRequest.newBuilder().setExtendedRequestId("feed").setDurationS(3_600));
    }

    private static FederationSpec createSpec() {
        FederationSpec spec = WriteOffScenario.createSpec();
        spec.listDomainIds()
                .forEach(id -> spec.editTerms(id)
                        .getPricingBuilder()
                        .setSetupFeeMicros(0)
                        .setMicrosPerGbpsHour(100_000_000_000_000_000L));
        return spec;
    }
}
