package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.DomainView;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.CheckedFederation;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recovery must not wait for, and what an event's reader must. */
class RecoveryProgressTest {
    private RollbackScenario scenario = new RollbackScenario(4, 3);

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false", "2, true"})
    void holdBeyondRestoredTransitDomainsWaitsForNoScan(int restoredCount, boolean replaces) {
        List<String> restoredIds = List.of("d1", "d2").subList(0, restoredCount);
        scenario.reserve("old", 1_000);
        List<Snapshot> backups =
                restoredIds.stream().map(scenario::createSnapshot).toList();
        ReservationRequest request = replaces
                ? ReservationRequest.newBuilder()
                        .setReplaces("old")
                        .setMbps(RollbackScenario.CAPACITY_MBPS)
                        .build()
                : scenario.createRequest(2_000);
        scenario.dropSignals("d0", "d1", Signal.Type.COMMIT);
        scenario.checker.reserve("d0", "new", request);
        scenario.runForMs(200);
        for (int i = 0; i < restoredCount; i++) {
            scenario.restore(restoredIds.get(i), backups.get(i));
        }
        assertThat(getView("d3").listHolds()).hasSize(1);
        scenario.deliverAllSignals();
        scenario.federation
                .getNetwork()
                .setBorderInterceptor(envelope -> envelope.parseBorderMessage().hasScanPage());
        restoredIds.forEach(scenario::start);
        scenario.runForMs(CheckedFederation.HOLD_RELEASE_TIMEOUT_MS);

        assertThat(getView("d3").listHolds()).isEmpty();
        // The downstream records return first, and have only the relay's receipt.
        scenario.federation
                .getNetwork()
                .setBorderInterceptor(envelope -> envelope.from().equals("d0")
                        && envelope.parseBorderMessage().hasScanPage());
        scenario.runForMs(5_000);
        scenario.federation.getNetwork().setBorderInterceptor(_ -> false);
        scenario.startAndResume(restoredIds.toArray(String[]::new));
        assertThat(scenario.await(scenario.checker.reserve("d0", "new", request))
                        .getValue()
                        .getPhase())
                .isEqualTo(Reservation.Phase.CONFIRMED);
        scenario.finish();
    }

    /** If {@code isTerminated}, the lost state has released the old reservation with another credit than the replacement's. */
    @ParameterizedTest
    @CsvSource({"d2, false", "d2, true", "d3, false", "d3, true"})
    void holdOfReplacementInBackupWaitsForNoScan(String restoredId, boolean isTerminated) {
        scenario.reserve("old", 8_000);
        scenario.dropSignals("d1", "d0", Signal.Type.HELD);
        ReservationRequest request = ReservationRequest.newBuilder()
                .setReplaces("old")
                .setMbps(1_000)
                .build();
        scenario.checker.reserve("d0", "new", request);
        Snapshot backup = scenario.createSnapshot(restoredId);
        scenario.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.matches("d1", "d0", Signal.Type.HELD)
                        || envelope.matches("d1", "d0", Signal.Type.DISRUPTED));
        if (isTerminated) {
            scenario.runForMs(1_500);
            scenario.checker.<Termination>callLeader(
                    restoredId,
                    (node, callback) -> node.getBroker().terminate("operator", "d0/jelvane/old", "unpaid", callback));
            scenario.runForMs(1_700);
        }
        scenario.deliverAllSignals();
        scenario.runForMs(3_000);
        assertThat(scenario.getCounts(restoredId).getChargeCount()).isEqualTo(2);
        scenario.restore(restoredId, backup);
        scenario.federation
                .getNetwork()
                .setBorderInterceptor(envelope -> envelope.parseBorderMessage().hasScanPage());

        scenario.start(restoredId);
        assertThat(getView(restoredId).listHolds()).hasSize(1);
        scenario.runForMs(CheckedFederation.HOLD_RELEASE_TIMEOUT_MS);

        assertThat(getView(restoredId).listHolds()).isEmpty();
        scenario.federation.getNetwork().setBorderInterceptor(_ -> false);
        scenario.startAndResume(restoredId);
        scenario.finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void finishedReservationReturnsAfterItsLastCarrierHasLeft(boolean isReleased) {
        scenario = new RollbackScenario(3, 3);
        Snapshot backup = scenario.createSnapshot("d0");
        Reservation expected = finishReservation(isReleased);
        scenario.changeConfig("d1", ConfigChange.newBuilder().setRemoveDescriptor("d2"));
        scenario.stop("d2");
        scenario.restore("d0", backup);
        scenario.startAndResume("d0");

        assertThat(reserveBriefly()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void finishedReservationReturnsWithoutItsLink(boolean isReleased) {
        FederationSpec spec = FederationSpec.createChain(3, 3, RollbackScenario.CAPACITY_MBPS);
        spec.addLink("small", "d1", "d0", 1);
        scenario = new RollbackScenario(spec);
        Snapshot backup = scenario.createSnapshot("d0");
        Reservation expected = finishReservation(isReleased);
        scenario.changeConfig("d1", ConfigChange.newBuilder().setRemoveLink("l0"));
        ConfigChange.Builder descriptorImport = ConfigChange.newBuilder()
                .setPutDescriptor(getView("d1").getConfig().getDirectory().getDomains(1));
        scenario.stop("d1");
        scenario.restore("d0", backup);
        scenario.start("d0");
        scenario.changeConfig("d0", descriptorImport);
        scenario.startAndResume("d1", "d0");

        assertThat(reserveBriefly()).isEqualTo(expected);
        assertThat(scenario.getCounts("d0").getCreditCount()).isEqualTo(isReleased ? 1 : 0);
    }

    @Test
    void readerMissesNoEventAfterRollbackOfLastSecond() {
        Reservation feed = scenario.reserve("feed", 1_000).getValue();
        scenario.runForMs(3_000);
        scenario.await(scenario.checker.reserve("d0", "short", Scenario.createRequest("d0", "d1", 1_000)));
        Snapshot snapshot = scenario.createSnapshot("d0");
        Outage outage = Outage.newBuilder()
                .setId("cut")
                .setLink("l2")
                .setStartS(feed.getStartS() + 60)
                .setEndS(feed.getStartS() + 120)
                .build();
        scenario.checker.<Outage>callLeader(
                "d3", (node, callback) -> node.getBroker().putOutage("operator", outage, callback));
        scenario.runForMs(200);
        List<Event> events = scenario.await(listEvents(0)).getValue();
        assertThat(events).extracting(Event::getType).contains(Event.Type.IMPAIRED);
        scenario.rollBack("d0", snapshot);
        scenario.start("d0");
        scenario.runForMs(10_000);
        scenario.await(scenario.checker.release("d0", "short"));

        assertThat(scenario.await(listEvents(events.getLast().getSeq())).getValue())
                .extracting(Event::getType)
                .contains(Event.Type.IMPAIRED, Event.Type.RELEASED);
    }

    @Test
    void newEventsWaitOnlyForConnectedNeighbour() {
        scenario.reserve("feed", 1_000);
        scenario.federation
                .getNetwork()
                .setBorderInterceptor(envelope -> envelope.from().equals("d1"));
        ClientCall<List<Event>> call = listEvents(0);
        scenario.runForMs(1_000);
        assertThat(call.isAnswered()).isFalse();

        scenario.stop("d1");
        assertThat(call.getValue()).extracting(Event::getType).contains(Event.Type.CONFIRMED);
    }

    private Reservation finishReservation(boolean releases) {
        reserveBriefly();
        if (releases) {
            scenario.await(scenario.checker.release("d0", "brief")).getValue();
        } else {
            scenario.runForMs(61_000);
        }
        return reserveBriefly();
    }

    private Reservation reserveBriefly() {
        ReservationRequest request =
                scenario.createRequest(1_000).toBuilder().setDurationS(60).build();
        return scenario.await(scenario.checker.reserve("d0", "brief", request)).getValue();
    }

    private ClientCall<List<Event>> listEvents(long afterSeq) {
        return scenario.checker.callLeader(
                "d0", (node, callback) -> node.getBroker().listEvents(CheckedClient.CUSTOMER, afterSeq, 0, callback));
    }

    private DomainView getView(String domainId) {
        return scenario.federation.getDomain(domainId).getLeader().getBroker().getLocalView();
    }
}
