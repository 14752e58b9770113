package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.DeadCarrierChecker;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.Scheduler;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each exemption of a checker has a history that it must accept, and a similar one that it must reject. */
class CheckerExemptionTest {
    /** From its start, when {@link DeadCarrierChecker} requires that every reservation has finished. */
    private static final long PROGRESS_CHECK_MS = 160_000;

    @Test
    void acceptsTheReleaseOfARerouteThatPrecedesTheCheck() {
        FeedScenario feeds = new FeedScenario(3, true);

        scheduleLateReroute(feeds, 1).checkProgressAndWriteOff();

        assertThat(feeds.scenario
                        .getModel("d0")
                        .findReservation("d0/jelvane/feed")
                        .getPhase())
                .isEqualTo(Phase.RELEASED);
    }

    @Test
    void rejectsSuchAReleaseIfItOutlastsItsOwnTimeout() {
        DeadCarrierChecker checker = scheduleLateReroute(new FeedScenario(3, true), 3_000);

        assertThatThrownBy(checker::checkProgressAndWriteOff).hasMessageStartingWith("a reroute or its release");
    }

    @Test
    void acceptsALocalMemberThatIsLostBeforeTheWitnessHasCaughtUp() {
        RollbackScenario scenario = new RollbackScenario(2, 3);
        Snapshot backup = commitOnlyTheRemoteMember(scenario);

        scenario.restore("d0", backup);
        scenario.startAndResume("d0");

        scenario.finish();
        assertThat(scenario.getCounts("d0").getChargeCount()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsALocalMemberThatIsMissingAfterTheWitnessHasCaughtUp(boolean restores) {
        RollbackScenario scenario = new RollbackScenario(2, 3);
        Snapshot backup = commitOnlyTheRemoteMember(scenario);

        scenario.runForMs(10_000);
        assertThat(scenario.getWitnesses("d0").hasQuorum()).isTrue();
        if (restores) {
            scenario.restore("d0", backup);
            scenario.startAndResume("d0");
        }

        assertThatThrownBy(scenario::finish).hasMessageStartingWith("only a part of the group");
    }

    /** c stays down. The feed leaves a just before the check, and its release has no answer until {@code silenceMs} after the check. */
    private static DeadCarrierChecker scheduleLateReroute(FeedScenario feeds, long silenceMs) {
        Scenario scenario = feeds.scenario;
        feeds.reserve(
                "feed",
                FeedScenario.createRequest()
                        .setPath(DepositScenario.createPath("a"))
                        .setReroutePercent(1_000));
        IntStream.range(0, 3).forEach(scenario.federation.getDomain("c")::crash);
        scenario.runForMs(2_000);
        scenario.dropTypes(Signal.Type.RELEASED);
        Scheduler scheduler = scenario.federation.getScheduler();
        scheduler.schedule(
                (PROGRESS_CHECK_MS - 200) * 1000,
                () -> feeds.startOutage("a", FeedScenario.START_S, FeedScenario.START_S + 3_600));
        scheduler.schedule((PROGRESS_CHECK_MS + silenceMs) * 1000, scenario::dropTypes);
        return new DeadCarrierChecker(scenario.checked, "c");
    }

    /**
     * Imitates an origin that has dropped the local member of a group: the group reaches no leader, and the other member is booked by itself
     * as soon as the origin has a session again. Returns a backup from before that.
     */
    private static Snapshot commitOnlyTheRemoteMember(RollbackScenario scenario) {
        Snapshot backup = scenario.createSnapshot("d0");
        ReservationRequest remote = scenario.createRequest(1);
        scenario.stop("d0");
        scenario.checker.reserveGroup(
                "d0", "group", Map.of("remote", remote, "local", Scenario.createRequest("d0", "d0", 1)));
        scenario.start("d0");
        assertThat(scenario.reserve("remote", 1).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
        return backup;
    }
}
