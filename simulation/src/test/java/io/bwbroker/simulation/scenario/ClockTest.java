package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.DomainView;
import io.bwbroker.core.api.DomainView.LinkLoad;
import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.ReplicationGroup;
import io.bwbroker.simulation.federation.Scheduler;
import io.bwbroker.simulation.federation.SimulatedDomain;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockTest {
    private static final long HOUR_MS = 3_600_000;
    private static final long SIX_DAYS_MS = 144 * HOUR_MS;
    private static final long PRUNING_MS = 11 * 60_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clocksThatAreAheadAcrossPruningLeaveNoDamage(boolean failOver) {
        Scenario scenario = Scenario.startChain();
        scenario.reserve("first", 6_000);
        scenario.setClockOffsetMs("d1", SIX_DAYS_MS);
        if (failOver) {
            scenario.crashLeader("d1");
        }
        scenario.runForMs(PRUNING_MS);

        assertThat(lowerCapacity(scenario)).asString().contains("CONFLICT");

        scenario.setClockOffsetMs("d1", 0);

        assertThat(scenario.getLeader("d1").getBroker().getLocalView().listLinks())
                .contains(new LinkLoad("l0", 10_000, 6_000, 6_000));
        assertThat(scenario.reserve("fits", 4_000).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
        assertThat(scenario.reserve("excess", 1).getValue().getRefusal().getReason())
                .isEqualTo(Refusal.Reason.CAPACITY);
    }

    @Test
    void horizonReturnsWhenAllDomainsWereAheadForDays() {
        BrokerOptions defaults = BrokerOptions.DEFAULT;
        Scenario scenario = new Scenario(
                Scenario.createChain(),
                new BrokerOptions(
                        defaults.shedThreshold(), defaults.targetDelayMs(), defaults.maxLiveReservations(), HOUR_MS),
                Set.of());
        long startS = Scheduler.EPOCH_MS / 1000 + 100 * 3_600;
        ReservationRequest.Builder request =
                Scenario.createRequest("d0", "d2", 6_000).toBuilder().setStartS(startS);
        scenario.reserve("first", request);
        scenario.federation.listDomains().forEach(domain -> scenario.setClockOffsetMs(domain.getId(), SIX_DAYS_MS));
        // Each commit lets the verified time gain one interval.
        for (int hour = 0; hour < 66; hour++) {
            scenario.client.reserve(
                    scenario.getLeader("d1"),
                    "r" + hour,
                    Scenario.createRequest("d1", "d2", 1).toBuilder()
                            .setDurationS(10)
                            .build());
            scenario.runForMs(HOUR_MS);
        }
        assertThat(getHorizonS(scenario)).isGreaterThan(startS + 3_600);

        scenario.federation.listDomains().forEach(domain -> scenario.setClockOffsetMs(domain.getId(), 0));
        scenario.runForMs(HOUR_MS);

        assertThat(scenario.reserve("excess", request).getValue().getRefusal().getReason())
                .isEqualTo(Refusal.Reason.CAPACITY);
        assertThat(scenario.reserve("fits", request.setMbps(4_000)).getValue().getPhase())
                .isEqualTo(Phase.CONFIRMED);
        scenario.finishAndExpect("fits", Phase.CONFIRMED);
    }

    @Test
    void correctClocksEndLoadAndAdvanceTheHorizon() {
        Scenario scenario = Scenario.startChain();
        scenario.reserve("r", 6_000);
        for (int hour = 0; hour < 30; hour++) {
            scenario.runForMs(HOUR_MS - 1_000);
            scenario.failOver("d1");
        }

        assertThat(lowerCapacity(scenario)).isInstanceOf(Reply.Success.class);
        assertThat(getHorizonS(scenario)).isGreaterThan(Scheduler.EPOCH_MS / 1000 + 5 * 3_600);
    }

    @Test
    void originThatIsBehindIsRefusedWithItsSkew() {
        Scenario scenario = Scenario.startChain();
        scenario.setClockOffsetMs("d0", -6 * HOUR_MS);

        Refusal refusal = scenario.reserve("r", 1_000).getValue().getRefusal();

        assertThat(refusal.getRule()).isEqualTo("clock_skew");
        assertThat(refusal.getDetail()).contains("the time of the origin d0 is 21600 s behind that of d1");
        scenario.finishAndExpect("r", Phase.REFUSED);
    }

    @Test
    void intervalThatEndedWithinTheSkewIsRefused() {
        Scenario scenario = Scenario.startChain();
        scenario.setClockOffsetMs("d0", -240_000);

        assertThat(scenario.reserve(
                                "ended",
                                Scenario.createRequest("d0", "d2", 1).toBuilder()
                                        .setDurationS(100))
                        .getValue()
                        .getRefusal()
                        .getRule())
                .isEqualTo("interval_ended");
        assertThat(scenario.reserve("running", 1).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
    }

    @Test
    void requestThatOutlastsTheSkewInRecoveryIsConfirmed() {
        Scenario scenario = Scenario.startChain();
        scenario.dropTypes(Signal.Type.HOLD, Signal.Type.RECOVER);
        scenario.reserve("r", 1_000);
        scenario.crashLeader("d0");
        scenario.runForMs(PRUNING_MS);

        scenario.finishAndExpect("r", Phase.CONFIRMED);
    }

    @Test
    void transitThatIsAheadRefundsByTheTimeOfTheOrigin() {
        Scenario scenario = Scenario.startChain();
        scenario.reserve("r", 6_000);
        scenario.setClockOffsetMs("d1", SIX_DAYS_MS);

        Reservation released = scenario.release("r").getValue();

        assertThat(scenario.getModel("d1").listCredits("d0/jelvane/r"))
                .singleElement()
                .returns(released.getReleasedAtS(), LedgerEntry::getBillingTimeS);
    }

    /** The checks of every scenario require that both sides of each border agree. */
    @Test
    void originThatIsBehindIsRefundedByEachCarriersOwnClock() {
        Scenario scenario = Scenario.startChain();
        scenario.reserve("r", 6_000);
        scenario.runForMs(2 * HOUR_MS);
        scenario.setClockOffsetMs("d0", -6 * HOUR_MS);

        assertThat(scenario.release("r").getValue().getHopsList())
                .extracting(Hop::getCreditMicros)
                .containsExactly(6_000_018L, 0L, 0L);
        scenario.finishAndExpect("r", Phase.RELEASED);
    }

    @Test
    void lateReleaseFreesUpstreamAtOnceAndRefundsWhatEachDomainFreed() {
        Scenario scenario = Scenario.startChain();
        scenario.reserve("r", 6_000);
        scenario.dropSignals(envelope -> envelope.to().equals("d2"));
        scenario.release("r");
        assertThat(scenario.getModel("d1").listAllocations("d0/jelvane/r")).isEmpty();
        scenario.crashLeader("d1");
        scenario.runForMs(2 * HOUR_MS);

        scenario.finishAndExpect("r", Phase.RELEASED);

        assertThat(scenario.getModel("d1").listCredits("d0/jelvane/r"))
                .singleElement()
                .satisfies(credit -> {
                    assertThat(credit.getAmountMicros()).isGreaterThan(6_000_000);
                    assertThat(credit.getDownstreamMicros()).isZero();
                });
    }

    @Test
    void neighboursVerifiedTimeMakesUpForDowntime() {
        Scenario scenario = Scenario.startChain();
        scenario.reserve("r", 6_000);
        SimulatedDomain domain = scenario.federation.getDomain("d1");
        IntStream.range(0, domain.getNodeCount()).forEach(domain::crash);
        scenario.runForMs(2 * HOUR_MS);

        scenario.finishAndExpect("r", Phase.CONFIRMED);

        assertThat(lowerCapacity(scenario)).isInstanceOf(Reply.Success.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bootClockTellsDowntimeOfAllDomainsFromAStepOfTheirClocks(boolean clocksStep) {
        assertThat(lowerCapacityAfterRestart(clocksStep, /* machinesBoot= */ false))
                .asString()
                .contains(clocksStep ? "CONFLICT" : "Success");
    }

    /** A limit of the guarantees: the reservation has ended, but the same inputs follow from a step, after which it must be kept. */
    @Test
    void downtimeWithRebootIsTreatedLikeAStepOfTheClocks() {
        assertThat(lowerCapacityAfterRestart(/* clocksStep= */ false, /* machinesBoot= */ true))
                .asString()
                .contains("CONFLICT");
    }

    private static Reply<DomainConfig> lowerCapacityAfterRestart(boolean clocksStep, boolean machinesBoot) {
        Scenario scenario =
                new Scenario(FederationSpec.createChain(3, 1, Scenario.CAPACITY_MBPS), BrokerOptions.DEFAULT, Set.of());
        scenario.reserve("r", 6_000);
        for (SimulatedDomain domain : scenario.federation.listDomains()) {
            domain.crash(0);
            scenario.setClockOffsetMs(domain.getId(), clocksStep ? 2 * HOUR_MS : 0);
        }
        scenario.runForMs(clocksStep ? 1_000 : 2 * HOUR_MS);
        if (machinesBoot) {
            scenario.federation.rebootMachines();
        }

        scenario.federation.listDomains().forEach(domain -> domain.restart(0, ReplicationGroup.Disk.INTACT));
        scenario.runForMs(10_000);

        return lowerCapacity(scenario);
    }

    @Test
    void clocksThatHaveSteppedAheadHideNoLiveLoad() {
        Scenario scenario = Scenario.startChain();
        long endS = scenario.reserve("r", 6_000).getValue().getEndS();
        scenario.setClockOffsetMs("d1", SIX_DAYS_MS);

        for (int count = 0; count < 2; count++) {
            scenario.runForMs(PRUNING_MS);
            DomainView view = scenario.getLeader("d1").getBroker().getLocalView();
            assertThat(view.listLinks()).contains(new LinkLoad("l0", 10_000, 6_000, 6_000));
            assertThat(view.getListingTimeS()).isLessThan(endS);
            scenario.failOver("d1");
        }
    }

    private static Reply<DomainConfig> lowerCapacity(Scenario scenario) {
        ClientCall<DomainConfig> call = scenario.client.changeConfig(
                scenario.getLeader("d1"),
                ConfigChange.newBuilder()
                        .setSetCapacity(FederationSpec.createCapacity("l0", 1_000))
                        .build());
        scenario.runUntilSettled();
        return call.getReply();
    }

    private static long getHorizonS(Scenario scenario) {
        return scenario.getLeader("d1").getBroker().getLocalView().getCounts().getHorizonS();
    }

    @Test
    void oneFastClockCannotLowerCapacityBelowLiveLoad() {
        Scenario scenario = Scenario.startChain();
        scenario.reserve("r", 6_000);
        SimulatedDomain owner = scenario.federation.getDomain("d1");
        SimulatedNode leader = owner.getLeader();
        owner.setClockOffsetMs(leader.getIndex(), 10 * 3_600_000);

        // While it is isolated, the leader knows no majority time.
        owner.setIsolated(leader.getIndex(), true);
        ClientCall<DomainConfig> call = scenario.client.changeConfig(
                leader,
                ConfigChange.newBuilder()
                        .setSetCapacity(FederationSpec.createCapacity("l0", 1_000))
                        .build());
        owner.setIsolated(leader.getIndex(), false);
        scenario.runUntilSettled();

        assertThat(call.getReply())
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.kind()).isEqualTo(Reply.Kind.CONFLICT));
    }
}
