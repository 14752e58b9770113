package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.model.ledger.History;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The events, credits and refusals of a restored domain on the chain d0, d1, d2. */
class RecoveredHistoryTest {
    private final RollbackScenario scenario = new RollbackScenario(3, 1);

    @ParameterizedTest
    @CsvSource({"d0, false", "d0, true", "d1, false", "d1, true", "d2, false", "d2, true"})
    void eventsReturnInTheirOrder(String domainId, boolean backupHasOld) {
        Snapshot backup = scenario.createSnapshot(domainId);
        scenario.reserve("old", 15_000);
        if (backupHasOld) {
            backup = scenario.createSnapshot(domainId);
        }
        scenario.await(scenario.checker.reserve(
                "d0",
                "new",
                ReservationRequest.newBuilder()
                        .setReplaces("old")
                        .setMbps(16_000)
                        .build()));
        scenario.await(scenario.checker.release("d0", "new"));
        List<Object> expected = describeEvents(domainId);

        scenario.restore(domainId, backup);
        scenario.startAndResume(domainId);

        assertThat(describeEvents(domainId)).isEqualTo(expected);
    }

    /** The release of the replacement frees the old allocation before its own {@code RELEASE}, so its receipt is sealed only with the credit. */
    @Test
    void replacementIsAllocatedFirstAfterALateRelease() {
        DepositScenario diamond = new DepositScenario();
        diamond.reserve("old", DepositScenario.createRequest("z", 1_000).setPath(DepositScenario.createPath("a")))
                .getValue();
        Snapshot backup = diamond.scenario.createSnapshot("z");
        diamond.scenario.dropSignals("a", "z", Signal.Type.RELEASE);
        diamond.reserve(
                        "new",
                        ReservationRequest.newBuilder().setReplaces("old").setPath(DepositScenario.createPath("b")))
                .getValue();
        diamond.scenario.await(diamond.scenario.checker.release("d0", "new"));
        diamond.scenario.deliverAllSignals();
        diamond.scenario.runForMs(5_000);

        diamond.restoreDomain("z", backup);

        assertThat(diamond.getHistory("z").listEvents("", 0, 100))
                .extracting(
                        event -> event.getType() + " " + event.getAllocation().getReservationId())
                .containsExactly(
                        "ALLOCATED d0/jelvane/old",
                        "ALLOCATED d0/jelvane/new",
                        "FREED d0/jelvane/old",
                        "FREED d0/jelvane/new");
    }

    @ParameterizedTest
    @CsvSource({"d1, d2, l1", "d1, d0, d0-source", "d2, d1, l0"})
    void creditKeepsItsClaimedDisruption(String domainId, String ownerId, String linkId) {
        scenario.await(scenario.checker.reserve(
                "d0",
                "feed",
                scenario.createRequest(1_000).toBuilder().setStartS(START_S).build()));
        Snapshot backup = scenario.createSnapshot(domainId);
        Outage outage = Outage.newBuilder()
                .setId("cut")
                .setLink(linkId)
                .setStartS(START_S)
                .setEndS(START_S + 600)
                .build();
        scenario.checker.<Outage>callLeader(
                ownerId, (node, callback) -> node.getBroker().putOutage("operator", outage, callback));
        scenario.runForMs(1_000);
        Reservation released =
                scenario.await(scenario.checker.release("d0", "feed")).getValue();

        scenario.restore(domainId, backup);
        scenario.startAndResume(domainId);

        List<LedgerEntry> credits = new ArrayList<>();
        getHistory(domainId).scanCredits(0, credits::add);
        assertThat(credits).extracting(LedgerEntry::getDisruptedAttempt).containsExactly(released.getAttempt());
        assertThat(getHistory(domainId).findAttemptRecord(released.getAttempt()).getDisruptionsList())
                .isEqualTo(released.getDisruptionsList());
    }

    @Test
    void replacementIsAllocatedFirstAfterAConflict() {
        scenario.changeConfig(
                "d1", ConfigChange.newBuilder().setSetCapacity(FederationSpec.createCapacity("l0", 2_000)));
        ConfigChange.Builder increase =
                ConfigChange.newBuilder().setSetCapacity(FederationSpec.createCapacity("l0", 10_000));
        scenario.reserve("old", 1_000);
        Snapshot backup = scenario.createSnapshot("d1");
        scenario.changeConfig("d1", increase);
        scenario.await(scenario.checker.reserve(
                        "d0",
                        "new",
                        ReservationRequest.newBuilder()
                                .setReplaces("old")
                                .setMbps(8_000)
                                .build()))
                .getValue();
        scenario.runForMs(1_000);
        List<Object> expected = describeEvents("d1");
        scenario.restore("d1", backup);
        scenario.start("d1");
        scenario.runForMs(5_000);
        assertThat(scenario.getRecovery("d1").conflicts()).isNotEmpty();

        scenario.changeConfig("d1", increase);
        scenario.startAndResume("d1");

        assertThat(describeEvents("d1")).isEqualTo(expected);
    }

    @Test
    void refusalNamesTheConflictThatBlocksALink() {
        scenario.changeConfig(
                "d1", ConfigChange.newBuilder().setSetCapacity(FederationSpec.createCapacity("l0", 2_000)));
        Snapshot backup = scenario.createSnapshot("d1");
        scenario.changeConfig(
                "d1", ConfigChange.newBuilder().setSetCapacity(FederationSpec.createCapacity("l0", 10_000)));
        scenario.reserve("large", 8_000);
        scenario.restore("d1", backup);
        scenario.start("d1");
        scenario.runForMs(5_000);
        scenario.await(scenario.checker.resume("d1", /* force= */ true));

        assertThat(scenario.reserve("small", 1_000).getValue().getRefusal().getDetail())
                .isEqualTo("a conflict of a recovery leaves less than 1000 Mbps on l0");
    }

    /** Returns the operators' events in order, and the customer's in order for each reservation. */
    private List<Object> describeEvents(String domainId) {
        History history = getHistory(domainId);
        return List.of(
                history.listEvents("", 0, 100).stream()
                        .map(event ->
                                event.getType() + " " + event.getAllocation().getReservationId())
                        .toList(),
                history.listEvents(CUSTOMER, 0, 100).stream()
                        .sorted(Comparator.comparing(Event::getRequestId))
                        .map(event -> event.getType() + " " + event.getRequestId() + " " + event.getFeedId())
                        .toList());
    }

    private History getHistory(String domainId) {
        return new History(scenario.federation.getDomain(domainId).getLeader().getDiskStore());
    }
}
