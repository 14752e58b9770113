package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.RollbackScenario.ABANDON;
import static io.bwbroker.simulation.scenario.RollbackScenario.FORCE;
import static io.bwbroker.simulation.scenario.RollbackScenario.PLAIN;
import static io.bwbroker.simulation.scenario.WitnessScenario.HUB;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.WitnessReport;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The quorums of the witnesses, and their changes. model/witness.pml has the same rules. */
class WitnessTest {
    @ParameterizedTest
    @CsvSource({"hub, n0", "n0, n1"})
    void refusalAtAHubCostsFewEntries(String originId, String lastId) {
        WitnessScenario hub = new WitnessScenario(167);
        hub.base.runForMs(3_000);
        IntSupplier entryCount = () -> hub.base.federation.listDomains().stream()
                .mapToInt(domain -> domain.getCommittedLog().getSize())
                .sum();
        int initialCount = entryCount.getAsInt();

        ClientCall<Reservation> call =
                hub.base.checker.reserve(originId, "large", Scenario.createRequest(originId, lastId, 30_000));
        hub.base.runForMs(3_000);

        assertThat(call.getValue().getPhase()).isEqualTo(Reservation.Phase.REFUSED);
        assertThat(entryCount.getAsInt() - initialCount).isLessThanOrEqualTo(15);
        assertThat(hub.neighbourIds)
                .filteredOn(id -> !hub.listStoredChunks(id).isEmpty())
                .hasSize(3)
                .containsExactlyInAnyOrderElementsOf(hub.listWitnesses());
    }

    @ParameterizedTest
    @CsvSource({"3, 1, false", "3, 2, true", "2, 1, false", "2, 2, true", "1, 1, true"})
    void answerWaitsForAWriteQuorumUntilItsTimeout(int witnessCount, int silentCount, boolean waits) {
        WitnessScenario hub = new WitnessScenario(witnessCount);
        hub.dropDepositsAndPositionsTo(hub.neighbourIds.subList(0, silentCount));

        assertThat(hub.measureSetupMs("plain", "n0")).isLessThan(50);
        assertThat(hub.measureSetupMs("first", HUB)).isBetween(waits ? 2_000L : 0L, waits ? 2_200L : 50L);
        assertThat(hub.measureSetupMs("second", HUB)).isLessThan(50);
        assertThat(hub.base.getWitnesses(HUB).hasQuorum()).isEqualTo(!waits);

        hub.dropDepositsAndPositionsTo(List.of());
        hub.base.runForMs(6_000);
        assertThat(hub.base.getWitnesses(HUB).witnesses())
                .allMatch(witness -> witness.state() == WitnessReport.State.CURRENT);
    }

    /** Only a deposit could return the member within the hub. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupCommitsOnlyOnceItsLocalMemberIsDeposited(boolean hasLocalMember) {
        WitnessScenario hub = new WitnessScenario(2);
        hub.dropDepositsAndPositionsTo(hub.neighbourIds);
        Map<String, ReservationRequest> members = new TreeMap<>();
        members.put("m0", Scenario.createRequest(HUB, "n0", 1));
        members.put("m1", Scenario.createRequest(HUB, hasLocalMember ? HUB : "n1", 1));

        hub.base.checker.reserveGroup(HUB, "match", members);
        hub.base.runForMs(1_000);

        assertThat(hub.base.getCounts("n0").getChargeCount()).isEqualTo(hasLocalMember ? 0 : 1);
        hub.dropDepositsAndPositionsTo(List.of());
        hub.base.finish();
        assertThat(hub.base.getCounts("n0").getChargeCount()).isOne();
    }

    @Test
    void depositsArePipelined() {
        WitnessScenario hub = new WitnessScenario(1);
        hub.reserveLocally("first");
        hub.base
                .federation
                .getNetwork()
                .setBorderInterceptor(envelope -> envelope.parseBorderMessage().hasDepositAcknowledgement());

        for (int index = 0; index < 5; index++) {
            hub.startRequest("local" + index, HUB);
            int storedCount = hub.listStoredChunks("n0").size();
            hub.base.runForMs(40);
            assertThat(hub.listStoredChunks("n0")).hasSizeGreaterThan(storedCount);
        }
    }

    /** The witness rejects every batch that follows the lost one, and new ones keep coming. */
    @Test
    void lostBatchDoesNotDelayTheLaterOnes() {
        WitnessScenario hub = new WitnessScenario(1);
        hub.reserveLocally("first");
        hub.dropDepositsAndPositionsTo(List.of("n0"));
        hub.startRequest("lost", HUB);
        hub.base.runForMs(50);
        hub.dropDepositsAndPositionsTo(List.of());

        for (int index = 0; index < 100; index++) {
            ClientCall<Reservation> call = hub.startRequest("local" + index, HUB);
            hub.base.runForMs(50);
            assertThat(call.isAnswered()).as("index=%d", index).isTrue();
        }
        assertThat(hub.base.getWitnesses(HUB).hasQuorum()).isTrue();
    }

    @Test
    void nobodyWaitsForAWitnessThatIsCatchingUp() {
        WitnessScenario hub = new WitnessScenario(1);
        hub.base.stop("n0");
        SplittableRandom random = new SplittableRandom(0);
        for (int index = 0; index < 1_000; index++) {
            ReservationRequest.Builder request = Scenario.createRequest(HUB, HUB, 1).toBuilder();
            for (int labelIndex = 0; labelIndex < 16; labelIndex++) {
                byte[] value = new byte[150];
                random.nextBytes(value);
                request.putLabels("label" + labelIndex, Base64.getEncoder().encodeToString(value));
            }
            hub.base.await(hub.base.checker.reserve(HUB, "backlog" + index, request.build()));
        }
        hub.base
                .federation
                .getNetwork()
                .setBorderInterceptor(envelope ->
                        envelope.parseBorderMessage().getDepositBatch().getChunksCount() > 0);
        hub.base.start("n0");
        hub.base.runForMs(100);

        assertThat(hub.base.getWitnesses(HUB).witnesses().getFirst().state())
                .isEqualTo(WitnessReport.State.CATCHING_UP);
        assertThat(hub.measureSetupMs("local", HUB)).isLessThan(50);

        hub.dropDepositsAndPositionsTo(List.of());
        hub.base.runForMs(3_000);
        assertThat(hub.base.getWitnesses(HUB).hasQuorum()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedWitnessIsReplaced(boolean isConnected) {
        WitnessScenario hub = new WitnessScenario(4);
        String failedId = hub.listWitnesses().getFirst();
        String spareId = hub.listOtherNeighbours().getFirst();
        if (isConnected) {
            hub.dropDepositsAndPositionsTo(List.of(failedId));
        } else {
            hub.base.stop(failedId);
        }
        hub.reserveLocally("local");

        hub.base.runForMs(15_000);

        assertThat(hub.listWitnesses()).hasSize(3).contains(spareId).doesNotContain(failedId);
        assertThat(hub.listStoredChunks(spareId)).isNotEmpty();
    }

    /** Only the first witness and one other have the deposit. */
    @Test
    void forcedResumeNeedsAReadQuorum() {
        WitnessScenario hub = new WitnessScenario(4);
        List<String> witnessIds = hub.listWitnesses();
        String otherId = hub.listOtherNeighbours().getFirst();
        Snapshot backup = hub.base.createSnapshot(HUB);
        hub.dropDepositsAndPositionsTo(witnessIds.subList(2, 3));
        Reservation expected = hub.reserveLocally("local");
        List.of(HUB, otherId, witnessIds.get(0), witnessIds.get(1)).forEach(hub.base::stop);
        hub.dropDepositsAndPositionsTo(List.of());
        hub.restoreHub(backup);

        assertThat(RestoreTest.getFailureKind(hub.resumeHub(FORCE))).isEqualTo(Reply.Kind.CONFLICT);
        assertThat(hub.base.getRecovery(HUB).awaitedWitnesses()).isEqualTo(witnessIds.subList(0, 2));

        hub.base.start(witnessIds.get(1));
        hub.base.runForMs(3_000);
        hub.resumeHub(FORCE).getValue();
        assertThat(hub.reserveLocally("local")).isEqualTo(expected);
    }

    /** n0 has acknowledged the deposit and lost it, and n2 has never received it. */
    @Test
    void restoredWitnessDoesNotCountTowardAQuorum() {
        WitnessScenario hub = new WitnessScenario(3);
        Snapshot witnessBackup = hub.base.createSnapshot("n0");
        Snapshot backup = hub.base.createSnapshot(HUB);
        hub.dropDepositsAndPositionsTo(List.of("n2"));
        hub.reserveLocally("local");
        List.of(HUB, "n1").forEach(hub.base::stop);
        hub.dropDepositsAndPositionsTo(List.of());
        hub.base.restore("n0", witnessBackup);
        hub.base.start("n0");
        hub.restoreHub(backup);

        assertThat(RestoreTest.getFailureKind(hub.resumeHub(FORCE))).isEqualTo(Reply.Kind.CONFLICT);

        hub.base.start("n1");
        hub.base.startAndResume(HUB, "n0");
        hub.base.runForMs(3_000);
        hub.base.stop("n1");
        hub.restoreHub(backup);
        hub.resumeHub(FORCE).getValue();
        assertThat(hub.base.getCounts(HUB).getChargeCount()).isOne();
    }

    @Test
    void restoreFollowsTheChangesOfTheWitnesses() {
        WitnessScenario hub = new WitnessScenario(3);
        pinAndSettle(hub, "n0");
        Snapshot backup = hub.base.createSnapshot(HUB);
        Reservation first = hub.reserveLocally("first");
        pinAndSettle(hub, "n1");
        pinAndSettle(hub, "n2");
        Reservation second = hub.reserveLocally("second");
        List.of(HUB, "n1", "n2").forEach(hub.base::stop);
        hub.restoreHub(backup);

        assertThat(hub.base.getRecovery(HUB).awaitedWitnesses()).containsExactly("n1");
        assertThat(RestoreTest.getFailureKind(hub.resumeHub(FORCE))).isEqualTo(Reply.Kind.CONFLICT);

        hub.base.start("n2");
        hub.base.runForMs(3_000);
        hub.resumeHub(FORCE).getValue();
        assertThat(List.of(hub.reserveLocally("first"), hub.reserveLocally("second")))
                .containsExactly(first, second);
        assertThat(hub.base.getWitnesses(HUB).pinnedIds()).containsExactly("n2");
    }

    @Test
    void changeWaitsUntilTheNextSetHasAllDeposits() {
        WitnessScenario hub = new WitnessScenario(2);
        pinAndSettle(hub, "n0");
        hub.reserveLocally("local");
        hub.base
                .federation
                .getNetwork()
                .setBorderInterceptor(envelope -> envelope.to().equals("n1")
                        && envelope.parseBorderMessage().hasDepositBatch());

        hub.base.pinWitnesses(HUB, "n1");
        hub.base.runForMs(5_000);

        assertThat(hub.base.getWitnesses(HUB).witnesses())
                .extracting(WitnessReport.Witness::role)
                .containsExactly(WitnessReport.Role.LEAVING, WitnessReport.Role.JOINING);
        hub.dropDepositsAndPositionsTo(List.of());
        hub.base.runForMs(6_000);
        assertThat(hub.listWitnesses()).containsExactly("n1");
    }

    /** n0 is down during the change, so only a later session can tell it of the new witness. */
    @Test
    void formerWitnessLearnsOfItsReplacement() {
        WitnessScenario hub = new WitnessScenario(2);
        pinAndSettle(hub, "n0");
        Snapshot backup = hub.base.createSnapshot(HUB);
        hub.base.stop("n0");
        pinAndSettle(hub, "n1");
        hub.base.start("n0");
        hub.base.runForMs(1_000);
        hub.reserveLocally("local");
        List.of(HUB, "n1").forEach(hub.base::stop);
        hub.restoreHub(backup);

        assertThat(hub.base.getRecovery(HUB).awaitedWitnesses()).containsExactly("n1");
    }

    /** The late witness alone has the first deposit, and the others get a later one before it returns. A further restore may come in between. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void witnessesGetTheDepositsThatReturnLate(boolean isRestoredAgain) {
        WitnessScenario hub = new WitnessScenario(3);
        Snapshot backup = hub.base.createSnapshot(HUB);
        hub.dropDepositsAndPositionsTo(List.of("n1", "n2"));
        Reservation expected = hub.reserveLocally("first");
        List.of(HUB, "n0").forEach(hub.base::stop);
        hub.dropDepositsAndPositionsTo(List.of());
        hub.restoreHub(backup);
        hub.resumeHub(FORCE).getValue();
        hub.reserveLocally("second");
        if (isRestoredAgain) {
            List.of(HUB, "n1", "n2").forEach(hub.base::stop);
            hub.base.start("n0");
            hub.restoreHub(backup);
            hub.base.start("n1", "n2");
            hub.base.startAndResume(HUB);
        } else {
            hub.base.start("n0");
        }
        hub.base.runForMs(10_000);

        hub.base.stop("n0");
        hub.restoreHub(backup);
        hub.resumeHub(ABANDON).getValue();

        assertThat(hub.base.getCounts(HUB).getChargeCount()).isEqualTo(2);
        assertThat(hub.reserveLocally("first")).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n0,n1,n2,n3", "n0,n0", "stranger", "hub"})
    void invalidChoiceIsRejected(String ids) {
        WitnessScenario hub = new WitnessScenario(4);

        assertThat(RestoreTest.getFailureKind(hub.base.pinWitnesses(HUB, ids.split(","))))
                .isEqualTo(Reply.Kind.INVALID);
    }

    @ParameterizedTest
    @CsvSource({"n0, false", "n1, false", "n0, true", "n1, true"})
    void abandonedDepositStaysAbandonedAfterAFurtherRestore(String lateId, boolean reusesRequestId) {
        WitnessScenario hub = new WitnessScenario(2);
        Snapshot backup = hub.base.createSnapshot(HUB);
        hub.dropDepositsAndPositionsTo(List.of("n1"));
        hub.base
                .await(hub.base.checker.<Reservation>callLeader(
                        HUB,
                        (node, callback) -> node.getBroker()
                                .reserve("jelvane", "first", Scenario.createRequest(HUB, HUB, 1), callback)))
                .getValue();
        List.of(HUB, "n0").forEach(hub.base::stop);
        hub.dropDepositsAndPositionsTo(List.of());
        hub.restoreHub(backup);
        hub.resumeHub(ABANDON).getValue();
        String requestId = reusesRequestId ? "first" : "second";
        ReservationRequest request = Scenario.createRequest(HUB, HUB, 30_000);
        Reservation expected = hub.base
                .await(hub.base.checker.reserve(HUB, requestId, request))
                .getValue();
        hub.base.start("n0");
        hub.base.runForMs(10_000);
        assertThat(hub.base.getCounts(HUB).getChargeCount()).as("before").isOne();

        List.of(HUB, lateId).forEach(hub.base::stop);
        hub.restoreHub(backup);
        hub.base.start(lateId);
        hub.base.startAndResume(HUB);

        assertThat(hub.base
                        .await(hub.base.checker.reserve(HUB, requestId, request))
                        .getValue())
                .isEqualTo(expected);
        assertThat(hub.base.getCounts(HUB).getChargeCount()).as("after").isOne();
    }

    /** Only the last neighbour knows of the abandoned deposit. The others have had no session since, and answer first. */
    @ParameterizedTest
    @CsvSource({"2, false", "2, true", "3, false"})
    void abandonedDepositDoesNotReturnFromAWitnessThatWasNeverTold(int neighbourCount, boolean failsOver) {
        WitnessScenario hub = new WitnessScenario(neighbourCount);
        String toldId = hub.neighbourIds.getLast();
        List<String> untoldIds = hub.neighbourIds.subList(0, neighbourCount - 1);
        Snapshot backup = hub.base.createSnapshot(HUB);
        Reservation retained = hub.reserveLocally("retained");
        hub.base.runForMs(100);
        hub.dropDepositsAndPositionsTo(List.of(toldId));
        hub.reserveLocally("abandoned");
        hub.base.stop(HUB);
        untoldIds.forEach(hub.base::stop);
        hub.dropDepositsAndPositionsTo(List.of());
        hub.restoreHub(backup);
        hub.resumeHub(ABANDON).getValue();
        hub.base.runForMs(1_000);
        assertThat(hub.base.getCounts(HUB).getChargeCount()).as("before").isOne();

        List.of(HUB, toldId).forEach(hub.base::stop);
        untoldIds.forEach(hub.base::start);
        hub.restoreHub(backup);
        assertThat(RestoreTest.getFailureKind(hub.resumeHub(PLAIN))).isEqualTo(Reply.Kind.CONFLICT);
        if (failsOver) {
            hub.base.stop(HUB);
            hub.base.start(HUB);
            hub.base.runForMs(3_000);
        }
        hub.base.start(toldId);
        hub.base.startAndResume(HUB);

        assertThat(hub.base.getCounts(HUB).getChargeCount()).as("after").isOne();
        assertThat(hub.reserveLocally("retained")).isEqualTo(retained);
    }

    private static void pinAndSettle(WitnessScenario hub, String witnessId) {
        hub.base.pinWitnesses(HUB, witnessId).getValue();
        hub.base.runForMs(1_000);
        assertThat(hub.listWitnesses()).containsExactly(witnessId);
    }
}
