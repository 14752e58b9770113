package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Scheduler;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** In a healed federation, the checker accepts a reroute only if time has brought its price within the limit. */
class LateRerouteTest {
    /** {@code checkDisruptions} observes the origins from about 15 to 19 s after the start of the outage. */
    private static final long REROUTE_TIME_S = 16;

    /** The path through d1 has three domains instead of two, so it is affordable after a third of the feed. */
    @Test
    void checkerAcceptsARerouteThatHasBecomeAffordable() {
        Scenario scenario = startImpairedFeed(Scenario.createChain(), 3 * REROUTE_TIME_S);

        scenario.checked.checkDisruptions();

        assertThat(getPhase(scenario)).isEqualTo(Phase.RELEASED);
    }

    /** The prices are setup fees alone, so the reroute costs exactly its limit at any time. */
    @Test
    void checkerRejectsARerouteThatWasAffordableBefore() {
        FederationSpec spec = Scenario.createChain().addLink("parallel", "d2", "d0", 1);
        spec.listDomainIds()
                .forEach(id -> spec.editTerms(id).getPricingBuilder().setMicrosPerGbpsHour(0));
        Scenario scenario = startImpairedFeed(spec, 3_600);
        ConfigChange change = ConfigChange.newBuilder()
                .setSetCapacity(FederationSpec.createCapacity("parallel", Scenario.CAPACITY_MBPS))
                .build();
        scenario.federation
                .getScheduler()
                .schedule(
                        5_000_000,
                        () -> scenario.client.<DomainConfig>callBroker(
                                scenario.getLeader("d2"),
                                "changeConfig",
                                (broker, callback) -> broker.changeConfig("operator", change, callback)));

        assertThatThrownBy(scenario.checked::checkDisruptions)
                .hasMessageStartingWith("nothing has changed, but the origins");

        assertThat(getPhase(scenario)).isEqualTo(Phase.RELEASED);
    }

    /** Returns 10 s after the start of an outage of the feed's link. */
    private static Scenario startImpairedFeed(FederationSpec spec, long durationS) {
        Scenario scenario = new Scenario(
                spec.addLink("direct", "d2", "d0", Scenario.CAPACITY_MBPS), BrokerOptions.DEFAULT, Set.of());
        scenario.reserve(
                "feed",
                Scenario.createRequest("d0", "d2", 6_000).toBuilder()
                        .setDurationS(durationS)
                        .setPath(Path.newBuilder().addLinks("direct")));
        Outage outage = Outage.newBuilder()
                .setId("cut")
                .setLink("direct")
                .setStartS(Scheduler.EPOCH_MS / 1000)
                .setEndS(Scheduler.EPOCH_MS / 1000 + 7_200)
                .build();
        scenario.client.<Outage>callBroker(
                scenario.getLeader("d2"),
                "putOutage",
                (broker, callback) -> broker.putOutage("operator", outage, callback));
        scenario.checked.healAndCheckProgress();
        assertThat(getPhase(scenario)).isEqualTo(Phase.CONFIRMED);
        return scenario;
    }

    private static Phase getPhase(Scenario scenario) {
        return scenario.getModel("d0").findReservation("d0/jelvane/feed").getPhase();
    }
}
