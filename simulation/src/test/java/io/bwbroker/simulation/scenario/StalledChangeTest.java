package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.WriteOffScenario.BYPASS_PATH;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.Federation;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What goes on beside a member or a commit that gets no answer. */
class StalledChangeTest {
    @Test
    void rerouteAvoidsTheRouteOfAStalledBackup() {
        WriteOffScenario scenario =
                new WriteOffScenario(WriteOffScenario.createSpec().addLink("direct", "d3", "d0", 10_000));
        ReservationRequest.Builder request = scenario.createRequest(0).clearPath();
        Reservation feed = scenario.reserve("feed", request.clone().setReroutePercent(500));
        scenario.base.dropSignals("d0", "t", Signal.Type.COMMIT);
        scenario.startRequest("backup", request.setDiverseFrom("feed"));

        scenario.declareOutage("d3", "cut", "direct", feed.getStartS(), feed.getEndS());
        scenario.base.runForMs(11_000);

        String rerouteId = scenario.getReservation("feed").getReplacedBy();
        assertThat(rerouteId).isNotEmpty();
        assertThat(scenario.getReservation(rerouteId).getPathList()).containsExactly("l0", "l1", "l2");
    }

    @Test
    void rerouteAvoidsTheRouteOfAnInheritedBackupWithoutAVote() {
        WriteOffScenario scenario =
                new WriteOffScenario(WriteOffScenario.createSpec().addLink("direct", "d3", "d0", 10_000));
        ReservationRequest.Builder request = scenario.createRequest(0).clearPath();
        Reservation feed = scenario.reserve("feed", request.clone().setReroutePercent(500));
        scenario.base.dropSignals("t", "d0", Signal.Type.HELD);
        scenario.startRequest("backup", request.setDiverseFrom("feed").setPath(BYPASS_PATH));
        scenario.base.stop("d0");
        scenario.base.start("d0");
        scenario.base.runForMs(3_000);

        scenario.declareOutage("d3", "cut", "direct", feed.getStartS(), feed.getEndS());
        scenario.base.runForMs(11_000);

        assertThat(scenario.getReservation("backup").getPhase()).isEqualTo(Phase.UNDECIDED);
        String rerouteId = scenario.getReservation("feed").getReplacedBy();
        assertThat(rerouteId).isNotEmpty();
        assertThat(scenario.getReservation(rerouteId).getPathList()).containsExactly("l0", "l1", "l2");
        scenario.base.deliverAllSignals();
        scenario.base.runForMs(5_000);
        assertThat(scenario.getReservation("backup").getPhase()).isEqualTo(Phase.CONFIRMED);
    }

    @Test
    void recoveredBackupBehindADeadCarrierBlocksNoReroute() {
        WriteOffScenario scenario =
                new WriteOffScenario(WriteOffScenario.createSpec().addLink("in2", "t", "d0", 10_000));
        Reservation feed = scenario.reserve("feed", scenario.createRequest(0).setPath(BYPASS_PATH));
        Snapshot snapshot = scenario.base.createSnapshot("d0");
        scenario.reserve("backup", scenario.createRequest(0).setDiverseFrom("feed"));
        scenario.base.stop("d2");
        scenario.base.restore("d0", snapshot);
        scenario.restart("d0");

        scenario.declareOutage("t", "cut", "in", feed.getStartS(), feed.getEndS());
        scenario.base.runForMs(15_000);

        assertThat(scenario.getReservation("backup").getPhase()).isEqualTo(Phase.COMMITTING);
        assertThat(scenario.getReservation("feed").getReplacedBy()).startsWith("reroute-");
    }

    @Test
    void memberThatMakesProgressWithoutAVoteKeepsNoHoldOfASibling() {
        WriteOffScenario scenario = new WriteOffScenario();
        Federation federation = scenario.base.federation;
        federation.getNetwork().setInterceptor(envelope -> {
            if (!envelope.to().equals("d1") || envelope.signal().getAttempt().isEmpty()) {
                return false;
            }
            Signal overloaded = Signal.newBuilder()
                    .setType(Signal.Type.OVERLOADED)
                    .setAttempt(envelope.signal().getAttempt())
                    .setTransient(true)
                    .setMayWait(true)
                    .build();
            federation
                    .getScheduler()
                    .schedule(
                            1_000,
                            () -> federation
                                    .getNetwork()
                                    .deliver(
                                            new Envelope("d1", "d0", overloaded),
                                            federation.getDomain("d0").getLeader()));
            return true;
        });
        Map<String, ReservationRequest> requests = ImmutableMap.of(
                "held",
                scenario.createRequest(600).setPath(BYPASS_PATH).build(),
                "waiting",
                scenario.createRequest(600).build());

        scenario.<GroupStatus>startCall(
                "d0", (broker, callback) -> broker.reserveGroup(CheckedClient.CUSTOMER, "group", requests, callback));
        scenario.base.runForMs(8_500);

        assertThat(federation
                        .getDomain("t")
                        .getLeader()
                        .getBroker()
                        .getLocalView()
                        .listHolds())
                .isEmpty();
        scenario.base.deliverAllSignals();
        scenario.base.runForMs(5_000);
        assertThat(scenario.getReservation("held").getPhase()).isEqualTo(Phase.CONFIRMED);
    }
}
