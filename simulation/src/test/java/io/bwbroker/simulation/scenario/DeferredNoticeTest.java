package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.WriteOffScenario.createReplacement;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.Path;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Notices that wait at the origin for stalled commits delay no other notice of their path. */
class DeferredNoticeTest {
    private static final int STALLED_COUNT = 10;

    private final WriteOffScenario scenario =
            new WriteOffScenario(WriteOffScenario.createSpec().addLink("parallel", "d1", "d0", 10_000));
    private final RollbackScenario base = scenario.base;

    @ParameterizedTest
    @ValueSource(longs = {0, 5_000})
    void outageArrivesBesideOutagesOfStalledCommits(long lossDurationMs) {
        Reservation feed = scenario.reserve("feed", createShortRequest());
        base.dropSignals("d1", "d2", Signal.Type.COMMIT);
        for (int index = 0; index < STALLED_COUNT; index++) {
            scenario.startRequest("stalled" + index, scenario.createRequest(0).setMbps(1));
        }
        scenario.declareOutage("d1", "far", "l0", scenario.getNowS(), scenario.getNowS() + 3_600);
        base.runForMs(5_000);
        assertThat(scenario.getReservation("stalled0").getPhase()).isEqualTo(Phase.COMMITTING);

        loseNotices(
                lossDurationMs,
                () -> scenario.declareOutage("d1", "near", "d1-destination", feed.getStartS(), feed.getEndS()));

        assertThat(scenario.getReservation("feed").getDisruptionsList()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5_000})
    void terminationArrivesBesideTerminationsOfReplacedReservations(long lossDurationMs) {
        scenario.reserve("feed", createShortRequest());
        base.dropSignals("d1", "d2", Signal.Type.COMMIT);
        for (int index = 0; index < STALLED_COUNT; index++) {
            scenario.reserve("old" + index, createShortRequest());
            scenario.startRequest(
                    "new" + index,
                    createReplacement("old" + index)
                            .setDestination("d3-destination")
                            .setPath(WriteOffScenario.CHAIN_PATH));
            scenario.startTermination("d1", "old" + index);
        }
        base.runForMs(5_000);
        assertThat(scenario.getReservation("new0").getPhase()).isEqualTo(Phase.COMMITTING);

        loseNotices(lossDurationMs, () -> scenario.startTermination("d1", "feed"));

        assertThat(scenario.getReservation("feed").getPhase()).isEqualTo(Phase.RELEASED);
    }

    private static ReservationRequest.Builder createShortRequest() {
        return Scenario.createRequest("d0", "d1", 1).toBuilder()
                .setPath(Path.newBuilder().addLinks("parallel"));
    }

    /** The commits stay stalled. */
    private void loseNotices(long durationMs, Runnable action) {
        base.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.signal().getType() == Signal.Type.COMMIT
                        || envelope.signal().getType() == Signal.Type.DISRUPTED);
        action.run();
        base.runForMs(durationMs);
        base.dropSignals("d1", "d2", Signal.Type.COMMIT);
        base.runForMs(3_000);
    }
}
