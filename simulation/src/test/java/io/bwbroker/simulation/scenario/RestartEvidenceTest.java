package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.RecoveryReport.NeighbourState;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.config.DescriptorSerials;
import io.bwbroker.core.model.names.Tokens;
import io.bwbroker.proto.AddLink;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.WriteOffResult;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.ReplicationGroup.Disk;
import io.bwbroker.simulation.federation.SimulatedDomain;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a domain of the chain d0, d1, d2 may trust its state after a restart or a restore. d1 owns l0, and d2 owns l1. */
class RestartEvidenceTest {
    private final RollbackScenario scenario = new RollbackScenario(3, 3);

    @ParameterizedTest
    @ValueSource(strings = {"return", "write-off", "resume"})
    void restartedDomainWaitsForEveryNeighbour(String ending) {
        List.of("d2", "d1").forEach(scenario::stop);
        scenario.start("d1");
        assertUnavailable(reserve("d1", "west", "d0", 1_000));
        assertThat(scenario.getRecovery("d1").neighbours())
                .isEqualTo(Map.of("d0", NeighbourState.RECOVERED, "d2", NeighbourState.UNHEARD));

        switch (ending) {
            case "return" -> scenario.start("d2");
            case "resume" ->
                scenario.await(scenario.checker.resume("d1", false)).getValue();
            default ->
                scenario.await(scenario.checker.<WriteOffResult>callLeader(
                                "d1",
                                (node, callback) -> node.getBroker().writeOff("operator", "d2", "insolvent", callback)))
                        .getValue();
        }

        assertThat(reserve("d1", "west", "d0", 1_000).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
        assertThat(scenario.getCounts("d1").getIncarnation()).isZero();
    }

    @Test
    void failoversBesideDeadNeighbourWaitForNobody() {
        scenario.stop("d2");
        SimulatedDomain domain = scenario.federation.getDomain("d1");
        for (int count = 0; count < 6; count++) {
            int leaderIndex = domain.getLeader().getIndex();
            domain.crash(leaderIndex);
            scenario.runForMs(2_000);
            domain.restart(leaderIndex, Disk.INTACT);
            scenario.runForMs(2_000);

            assertThat(reserve("d1", "west-" + count, "d0", 1_000).getValue().getPhase())
                    .isEqualTo(Phase.CONFIRMED);
        }
    }

    @Test
    void neighbourThatMissedLostWritesDoesNotAttestOtherBorder() {
        Snapshot snapshot = scenario.createSnapshot("d1");
        scenario.stop("d0");
        Reservation confirmed = reserve("d1", "east", "d2", 16_000).getValue();
        scenario.stop("d2");
        scenario.rollBack("d1", snapshot);
        scenario.start("d0", "d1");

        assertUnavailable(reserve("d1", "east", "d2", 16_000));
        scenario.start("d2");
        scenario.runForMs(5_000);
        assertThat(reserve("d1", "east", "d2", 16_000).getValue()).isEqualTo(confirmed);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitingDomainResolvesHoldsAndStartsNoAttempt(boolean isGroup) {
        pinWitness("d0");
        scenario.stop("d2");
        scenario.dropSignals("d0", "d1", Signal.Type.HELD);
        ReservationRequest request = Scenario.createRequest("d1", "d0", 1_000);
        if (isGroup) {
            scenario.checker.reserveGroup("d1", "group", Map.of("west", request));
        } else {
            scenario.checker.reserve("d1", "west", request);
        }
        scenario.runForMs(200);
        assertThat(getHoldCount("d0")).isOne();
        scenario.stop("d1");
        scenario.deliverAllSignals();
        scenario.start("d1");
        scenario.runForMs(10_000);

        assertThat(getHoldCount("d0")).isZero();
        assertThat(scenario.getCounts("d0").getDecisionCount()).isOne();
        scenario.start("d2");
        scenario.runForMs(2_000);
        assertThat(scenario.getCounts("d0").getChargeCount()).isOne();
    }

    /** d0 is down while the lost state refuses the request, so it keeps its hold and attests. Only the witness d2 has the refusal. */
    @Test
    void waitingDomainCommitsNoAttemptThatItsLostStateHasAborted() {
        scenario.dropSignals("d0", "d1", Signal.Type.HELD);
        scenario.checker.reserve("d1", "west", Scenario.createRequest("d1", "d0", 1_000));
        Snapshot snapshot = scenario.createSnapshot("d1");
        scenario.stop("d0");
        scenario.runForMs(15_000);
        Reservation refused = reserve("d1", "west", "d0", 1_000).getValue();
        assertThat(refused.getPhase()).isEqualTo(Phase.REFUSED);
        scenario.stop("d2");
        scenario.rollBack("d1", snapshot);
        scenario.deliverAllSignals();

        scenario.start("d0", "d1");
        scenario.runForMs(6_000);
        assertThat(scenario.getRecovery("d1").awaitedWitnesses()).containsExactly("d2");
        scenario.start("d2");
        scenario.finish();

        assertThat(scenario.getCounts("d0").getChargeCount()).isZero();
        assertThat(reserve("d1", "west", "d0", 1_000).getValue()).isEqualTo(refused);
    }

    /** d1 sends {@code COMMIT} before its decision is durable. */
    @Test
    void waitingDomainCommitsAttemptThatItsPathHasCommitted() {
        pinWitness("d0");
        scenario.stop("d2");
        scenario.dropSignals("d0", "d1", Signal.Type.HELD);
        scenario.checker.reserve("d1", "west", Scenario.createRequest("d1", "d0", 1_000));
        Snapshot undecided = scenario.createSnapshot("d1");
        scenario.getGroup("d1").setCommitsBlocked(true);
        scenario.deliverAllSignals();
        scenario.runForMs(1_000);
        assertThat(scenario.getCounts("d0").getChargeCount()).isOne();
        scenario.rollBack("d1", undecided);
        scenario.getGroup("d1").setCommitsBlocked(false);

        scenario.start("d1");
        scenario.runForMs(1_000);

        assertThat(scenario.getRecovery("d1").state()).isEqualTo(RecoveryReport.State.AWAITING_NEIGHBOUR);
        assertThat(scenario.getCounts("d1").getChargeCount()).isOne();
        scenario.start("d2");
        scenario.finish();
        assertThat(scenario.getCounts("d0").getChargeCount()).isOne();
    }

    @Test
    void recoveringNeighbourDoesNotAttest() {
        Snapshot snapshot = scenario.createSnapshot("d0");
        Snapshot backup = scenario.createSnapshot("d1");
        Reservation confirmed = scenario.reserve("final", 8_000).getValue();
        scenario.stop("d2");
        scenario.rollBack("d0", snapshot);
        scenario.restore("d1", backup);
        scenario.start("d0", "d1");
        scenario.runForMs(10_000);

        assertThat(scenario.getRecovery("d0").state()).isEqualTo(RecoveryReport.State.AWAITING_NEIGHBOUR);
        scenario.startAndResume("d2", "d1");
        assertThat(scenario.reserve("final", 8_000).getValue()).isEqualTo(confirmed);
        scenario.finish();
    }

    @Test
    void restartedDomainBetweenRestoredNeighboursEndsItsWait() {
        List.of("d0", "d2").forEach(id -> scenario.restore(id, scenario.createSnapshot(id)));
        scenario.stop("d1");
        scenario.start("d1");
        scenario.startAndResume("d0", "d2");

        assertThat(scenario.getRecovery("d1").state()).isEqualTo(RecoveryReport.State.SERVING);
    }

    @Test
    void neighbourReturnsRecordThatConflictsThere() {
        Snapshot originBackup = scenario.createSnapshot("d0");
        Snapshot transitBackup = scenario.createSnapshot("d1");
        setCapacity("d1", "l0", 40_000);
        setCapacity("d2", "l1", 40_000);
        Reservation confirmed = scenario.reserve("final", 30_000).getValue();
        scenario.restore("d0", originBackup);
        scenario.restore("d1", transitBackup);
        scenario.start("d1");
        scenario.startAndResume("d0");

        assertUnavailable(scenario.reserve("final", 30_000));
        setCapacity("d1", "l0", 40_000);
        scenario.startAndResume("d1");
        assertThat(scenario.reserve("final", 30_000).getValue()).isEqualTo(confirmed);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neighbourWithConflictAttestsOnlyCurrentState(boolean rollsBack) {
        Snapshot snapshot = scenario.createSnapshot("d0");
        Snapshot transitBackup = scenario.createSnapshot("d1");
        setCapacity("d1", "l0", 40_000);
        setCapacity("d2", "l1", 40_000);
        Reservation confirmed = scenario.reserve("final", 30_000).getValue();
        scenario.rollBack("d0", rollsBack ? snapshot : scenario.createSnapshot("d0"));
        scenario.restore("d1", transitBackup);
        scenario.start("d1", "d0");
        scenario.runForMs(10_000);

        assertThat(scenario.getRecovery("d0").state()).isEqualTo(RecoveryReport.State.SERVING);
        assertThat(scenario.getRecovery("d0").recoveredCount()).isEqualTo(rollsBack ? 1 : 0);
        setCapacity("d1", "l0", 40_000);
        scenario.startAndResume("d1");
        assertThat(scenario.reserve("final", 30_000).getValue()).isEqualTo(confirmed);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondRestoreKeepsLostConfiguration(boolean takesNewBackup) {
        Snapshot backup = scenario.createSnapshot("d1");
        setCapacity("d1", "l0", 40_000);
        restoreAdmitting(backup);
        assertThat(scenario.getRecovery("d1").configLost()).isTrue();

        restoreAdmitting(takesNewBackup ? scenario.createSnapshot("d1") : backup);

        assertThat(scenario.getRecovery("d1").configLost()).isTrue();
        scenario.await(scenario.checker.resume("d1", false)).getValue();
        restoreAdmitting(scenario.createSnapshot("d1"));
        assertThat(scenario.getRecovery("d1").state()).isEqualTo(RecoveryReport.State.SERVING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void detectsRollbackToBusierHistory(boolean changesConfig) {
        Snapshot backup = scenario.createSnapshot("d1");
        IntStream.range(0, 10).forEach(index -> setCapacity("d1", "l0", 30_000 + index));
        List<byte[]> busierEntries = scenario.getGroup("d1").listEntriesAfter(backup);
        scenario.restore("d1", backup);
        scenario.startAndResume("d1");
        if (changesConfig) {
            setCapacity("d1", "l0", 10_000);
        } else {
            reserve("d1", "local", "d1", 1_000).getValue();
        }
        scenario.runForMs(2_000);

        scenario.rollBack("d1", backup);
        scenario.getGroup("d1").appendEntries(busierEntries);
        scenario.start("d1");
        scenario.runForMs(5_000);

        assertThat(scenario.getRecovery("d1").incarnation()).isPositive();
        assertThat(scenario.getRecovery("d1").configLost()).isEqualTo(changesConfig);
    }

    @Test
    void backupWithoutNeighboursWaitsForOperator() {
        DomainDescriptor descriptor = scenario.federation
                .getDomain("d0")
                .getLeader()
                .getBroker()
                .getLocalView()
                .getConfig()
                .getDirectory()
                .getDomains(1);
        scenario.changeConfig("d0", ConfigChange.newBuilder().setRemoveDescriptor("d1"));
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.changeConfig("d0", ConfigChange.newBuilder().setPutDescriptor(descriptor));
        Reservation confirmed = scenario.reserve("final", 8_000).getValue();
        List.of("d1", "d0").forEach(scenario::stop);
        scenario.getGroup("d0").restore(backup, /* awaitsOperator= */ false);
        scenario.start("d0");
        scenario.runForMs(10_000);

        assertThat(scenario.getRecovery("d0").configLost()).isTrue();
        assertUnavailable(reserve("d0", "local", "d0", 1_000));
        scenario.changeConfig("d0", ConfigChange.newBuilder().setPutDescriptor(descriptor));
        scenario.startAndResume("d1", "d0");
        assertThat(scenario.reserve("final", 8_000).getValue()).isEqualTo(confirmed);
    }

    @Test
    void deadNeighbourPreventsNoCutOfOtherLinks() {
        scenario.stop("d2");
        scenario.restore("d1", scenario.createSnapshot("d1"));
        scenario.start("d1");
        scenario.runForMs(5_000);

        setCapacity("d1", "l0", 2_000);
        setCapacity("d1", FederationSpec.getSource("d1"), 10_000);
        scenario.await(scenario.checker.resume("d1", /* force= */ true)).getValue();

        assertThat(reserve("d1", "west", "d0", 8_000).getValue().getRefusal().getLink())
                .isEqualTo("l0");
    }

    @Test
    void recoveringDomainRejectsRemovalOfCapacity() {
        Snapshot backup = scenario.createSnapshot("d2");
        scenario.reserve("final", 8_000);
        scenario.stop("d1");
        scenario.restore("d2", backup);
        scenario.start("d2");

        for (ConfigChange.Builder change : List.of(
                ConfigChange.newBuilder().setRemoveLink("l1"),
                ConfigChange.newBuilder().setRemoveSite(FederationSpec.getDestination("d2")),
                ConfigChange.newBuilder().setRemoveDescriptor("d1"),
                ConfigChange.newBuilder().setSetCapacity(FederationSpec.createCapacity("l1", 1_000)))) {
            assertUnavailable(scenario.await(scenario.checker.<DomainConfig>callLeader(
                    "d2", (node, callback) -> node.getBroker().changeConfig("operator", change.build(), callback))));
        }
        scenario.startAndResume("d1", "d2");
        scenario.finish();
    }

    /** d2 owns the only link of its border with d1. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void importClosesNoBorderWithAwaitedNeighbour(boolean isRestored) {
        DomainDescriptor descriptor = scenario.federation
                .getDomain("d1")
                .getLeader()
                .getBroker()
                .getLocalView()
                .getConfig()
                .getDirectory()
                .getDomains(2);
        ConfigChange.Builder closingImport = ConfigChange.newBuilder()
                .setPutDescriptor(descriptor.toBuilder().clearLinks().setSerial(2));
        Snapshot snapshot = scenario.createSnapshot("d1");
        scenario.stop("d2");
        if (isRestored) {
            scenario.restore("d1", snapshot);
        } else {
            scenario.rollBack("d1", snapshot);
        }
        scenario.start("d1");
        scenario.runForMs(3_000);

        assertUnavailable(scenario.await(scenario.checker.<DomainConfig>callLeader(
                "d1", (node, callback) -> node.getBroker().changeConfig("operator", closingImport.build(), callback))));

        scenario.changeConfig("d1", ConfigChange.newBuilder().setPutDescriptor(descriptor));
        scenario.start("d2");
        scenario.runForMs(3_000);
        scenario.changeConfig("d1", closingImport);
    }

    /** Only d0 keeps the record, and the backup of d1 lacks their border. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void domainThatLacksLostBorderDoesNotAttest(boolean forcesResume) {
        ConfigChange.Builder descriptorImport = createImport("d0");
        scenario.changeConfig("d1", ConfigChange.newBuilder().setRemoveDescriptor("d0"));
        Snapshot transitBackup = scenario.createSnapshot("d1");
        scenario.changeConfig("d1", descriptorImport);
        Snapshot lastBackup = scenario.createSnapshot("d2");
        Reservation confirmed = scenario.reserve("final", 8_000).getValue();
        scenario.stop("d0");
        scenario.restore("d1", transitBackup);
        scenario.restore("d2", lastBackup);
        scenario.start("d1", "d2");
        scenario.runForMs(10_000);

        assertThat(scenario.getRecovery("d1").neighbours()).containsEntry("d0", NeighbourState.UNHEARD);
        assertThat(scenario.getRecovery("d2").neighbours()).containsEntry("d1", NeighbourState.AWAITING_NEIGHBOUR);
        if (forcesResume) {
            scenario.await(scenario.checker.resume("d1", /* force= */ true)).getValue();
            scenario.startAndResume("d2");
            assertThat(scenario.getCounts("d1").hasRecovery()).isFalse();
        } else {
            scenario.changeConfig("d1", descriptorImport);
            scenario.startAndResume("d0", "d1", "d2");
            assertThat(scenario.reserve("final", 8_000).getValue()).isEqualTo(confirmed);
            scenario.finish();
        }
    }

    /** d1 takes l1 over from d2 after its backup. If {@code isOwnerLate}, the record of d0 precedes the evidence of d2. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveredReservationOccupiesLinkThatWasTakenOver(boolean isOwnerLate) {
        Snapshot backup = scenario.createSnapshot("d1");
        scenario.changeConfig("d2", ConfigChange.newBuilder().setRemoveLink("l1"));
        takeOverLink();
        scenario.changeConfig("d0", createImport("d2"));
        List.of("d0", "d2").forEach(id -> scenario.changeConfig(id, createImport("d1")));
        Reservation confirmed = scenario.reserve("first", 8_000).getValue();
        scenario.restore("d1", backup);
        if (isOwnerLate) {
            scenario.stop("d2");
        }
        scenario.start("d1");
        scenario.runForMs(3_000);
        scenario.start("d2");
        scenario.runForMs(3_000);

        assertThat(scenario.getRecovery("d1").conflicts()).isNotEmpty();
        takeOverLink();
        scenario.startAndResume("d1");
        assertThat(scenario.reserve("first", 8_000).getValue()).isEqualTo(confirmed);
        assertThat(scenario.reserve("second", 8_000).getValue().getRefusal().getLink())
                .isEqualTo("l1");
    }

    /** d1 would otherwise take the border with d2 for closed, and answer the release in its place. */
    @Test
    void releaseWaitsForBorderThatTheBackupLacks() {
        ConfigChange.Builder descriptorImport = createImport("d2");
        scenario.changeConfig("d1", ConfigChange.newBuilder().setRemoveDescriptor("d2"));
        Snapshot backup = scenario.createSnapshot("d1");
        scenario.changeConfig("d1", descriptorImport);
        scenario.runForMs(2_000);
        assertThat(scenario.reserve("first", 8_000).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
        scenario.restore("d1", backup);
        scenario.start("d1");
        scenario.runForMs(5_000);
        scenario.await(scenario.checker.resume("d1", /* force= */ true)).getValue();

        Reservation releasing =
                scenario.await(scenario.checker.release("d0", "first")).getValue();

        assertThat(releasing.getPhase()).isEqualTo(Phase.RELEASING);
        scenario.changeConfig("d1", descriptorImport);
        scenario.finish();
        assertThat(scenario.getCounts("d2").getCreditCount()).isOne();
    }

    /** d0 takes l0 over from d1 after the backup of d1. */
    @Test
    void recoveredReservationOmitsLinkThatWasGivenAway() {
        Link link = scenario.federation.getSpec().listLinks().getFirst();
        scenario.changeConfig(
                "d1",
                ConfigChange.newBuilder()
                        .setAddLink(AddLink.newBuilder()
                                .setLink(link.toBuilder().setId("spare"))
                                .setCapacityMbps(1)));
        Snapshot backup = scenario.createSnapshot("d1");
        ConfigChange.Builder removal = ConfigChange.newBuilder().setRemoveLink("l0");
        scenario.changeConfig("d1", removal);
        scenario.changeConfig("d0", createImport("d1"));
        scenario.changeConfig(
                "d0",
                ConfigChange.newBuilder()
                        .setAddLink(AddLink.newBuilder().setLink(link).setCapacityMbps(10_000)));
        scenario.changeConfig("d1", createImport("d0"));
        Reservation confirmed = reserve("d0", "first", "d1", 8_000).getValue();
        scenario.restore("d1", backup);
        scenario.start("d1");
        scenario.runForMs(5_000);

        scenario.changeConfig("d1", removal);
        scenario.changeConfig("d1", createImport("d0"));
        scenario.startAndResume("d1");

        assertThat(reserve("d0", "first", "d1", 8_000).getValue()).isEqualTo(confirmed);
    }

    /** The link x of d1 leads to d0 in the backup, and to d2 afterwards. */
    @Test
    void recoveredReservationWaitsForTheLinkThatHasTakenTheIdOfAnother() {
        Link.Builder link = Link.newBuilder().setId("x").setA("d1").setB("d0");
        AddLink.Builder addition = AddLink.newBuilder().setLink(link).setCapacityMbps(10_000);
        scenario.changeConfig("d1", ConfigChange.newBuilder().setAddLink(addition));
        Snapshot backup = scenario.createSnapshot("d1");
        Runnable replaceLink = () -> {
            scenario.changeConfig("d1", ConfigChange.newBuilder().setRemoveLink("x"));
            scenario.changeConfig("d1", ConfigChange.newBuilder().setAddLink(addition.setLink(link.setB("d2"))));
        };
        replaceLink.run();
        scenario.changeConfig("d2", createImport("d1"));
        ReservationRequest request = Scenario.createRequest("d1", "d2", 6_000).toBuilder()
                .setPath(Path.newBuilder().addLinks("x"))
                .build();
        Reservation confirmed =
                scenario.await(scenario.checker.reserve("d1", "first", request)).getValue();
        scenario.runForMs(1_500);
        scenario.restore("d1", backup);
        scenario.start("d1");
        scenario.runForMs(5_000);
        assertThat(scenario.getRecovery("d1").conflicts())
                .singleElement()
                .matches(conflict -> conflict.detail().contains("the ID x"));

        replaceLink.run();
        scenario.startAndResume("d1");

        assertThat(scenario.await(scenario.checker.reserve("d1", "first", request))
                        .getValue())
                .isEqualTo(confirmed);
        assertThat(scenario.await(scenario.checker.reserve("d1", "second", request))
                        .getValue()
                        .getRefusal()
                        .getLink())
                .isEqualTo("x");
    }

    /** Only the outdated position of d2 shows the border, and only d0 has its charge. */
    @Test
    void recoveryWaitsForBorderThatWasOpenedAndClosed() {
        ConfigChange.Builder descriptorImport = createImport("d0");
        ConfigChange.Builder removal = ConfigChange.newBuilder().setRemoveDescriptor("d0");
        scenario.changeConfig("d1", removal);
        Snapshot backup = scenario.createSnapshot("d1");
        scenario.changeConfig("d1", descriptorImport);
        reserve("d0", "first", "d1", 8_000).getValue();
        scenario.await(scenario.checker.release("d0", "first")).getValue();
        scenario.stop("d2");
        scenario.changeConfig("d1", removal);
        scenario.stop("d0");
        scenario.restore("d1", backup);
        scenario.start("d1", "d2");
        scenario.runForMs(5_000);
        assertThat(scenario.getRecovery("d1").neighbours()).containsEntry("d0", NeighbourState.UNHEARD);

        scenario.changeConfig("d1", descriptorImport);
        scenario.startAndResume("d0", "d1");

        assertThat(scenario.getCounts("d1").getCreditCount()).isOne();
    }

    /** The domain cannot know yet whether the lost state has revoked the token. */
    @Test
    void restoredDomainGivesNoCustomerEventsBeforeItsScans() {
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.stop("d1");
        scenario.restore("d0", backup);
        scenario.start("d0");

        assertUnavailable(scenario.await(scenario.checker.<List<Event>>callLeader(
                "d0", (node, callback) -> node.getBroker().listEvents(CheckedClient.CUSTOMER, 0, 0, callback))));
    }

    @Test
    void restoredTransitDomainSendsTheReleaseThatItHadPresumed() {
        scenario.reserve("first", 8_000).getValue();
        Snapshot backup = scenario.createSnapshot("d1");
        scenario.stop("d2");
        scenario.await(scenario.checker.<WriteOffResult>callLeader(
                        "d1", (node, callback) -> node.getBroker().writeOff("operator", "d2", "insolvent", callback)))
                .getValue();
        scenario.runForMs(3_000);
        scenario.restore("d1", backup);

        scenario.start("d2");
        scenario.startAndResume("d1");
        scenario.runForMs(3_000);

        assertThat(scenario.getCounts("d2").getCreditCount()).isOne();
    }

    /** The record waits for d2, which owns l1, so its load is in no calendar. */
    @Test
    void linkOfADeferredRecordCannotBeCut() {
        Snapshot backup = scenario.createSnapshot("d1");
        scenario.reserve("first", 8_000).getValue();
        scenario.changeConfig(
                "d1", ConfigChange.newBuilder().setAddSite(FederationSpec.createCapacity("studio", 1_000)));
        scenario.runForMs(2_000);
        scenario.stop("d2");
        scenario.restore("d1", backup);
        scenario.start("d1");
        scenario.runForMs(3_000);
        ConfigChange cut = ConfigChange.newBuilder()
                .setSetCapacity(FederationSpec.createCapacity("l0", 1_000))
                .build();

        assertUnavailable(scenario.await(scenario.checker.<DomainConfig>callLeader(
                "d1", (node, callback) -> node.getBroker().changeConfig("operator", cut, callback))));
    }

    /** The records across l1 are deferred while its owner is unheard, and block l0 until they are applied. */
    @Test
    void forcedResumeAppliesTheDeferredRecordsBeforeItAdmits() {
        Snapshot backup = scenario.createSnapshot("d1");
        IntStream.range(0, 300).forEach(index -> scenario.reserve("transit" + index, 1));
        scenario.changeConfig(
                "d1", ConfigChange.newBuilder().setAddSite(FederationSpec.createCapacity("studio", 1_000)));
        scenario.runForMs(2_000);
        scenario.stop("d2");
        scenario.restore("d1", backup);
        scenario.start("d1");
        scenario.runForMs(3_000);

        ClientCall<RecoveryReport> resume = scenario.checker.resume("d1", /* force= */ true);
        ClientCall<Reservation> inbound =
                scenario.checker.reserve("d0", "east", Scenario.createRequest("d0", "d1", 1_000));

        assertThat(scenario.await(resume).getValue().blockedLinks()).isEmpty();
        assertThat(reserve("d1", "west", "d0", 1_000).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
        assertThat(scenario.await(inbound).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
    }

    /** d0 has an outdated position, and d2 the latest. Only a restore takes the tokens from the carrier's directory. */
    @ParameterizedTest
    @CsvSource({"d0, d2, false", "d2, d0, false", "d0, d2, true"})
    void rollbackKeepsTheLatestOperatorTokens(String firstId, String secondId, boolean isRotatedAgain) {
        Snapshot snapshot = scenario.createSnapshot("d1");
        rotateOperatorToken("operator", "second");
        scenario.stop("d0");
        rotateOperatorToken("second", "third");
        scenario.stop("d2");
        scenario.rollBack("d1", snapshot);

        scenario.start("d1", firstId);
        scenario.runForMs(3_000);
        if (isRotatedAgain) {
            rotateOperatorToken("second", "fourth");
        }
        scenario.start(secondId);
        scenario.runForMs(10_000);

        assertThat(scenario.getRecovery("d1").configLost()).isTrue();
        assertThat(listOperatorTokens()).containsExactly(createOperatorToken(isRotatedAgain ? "fourth" : "third"));
    }

    @Test
    void restoreKeepsItsOwnOperatorTokens() {
        Snapshot backup = scenario.createSnapshot("d1");
        List<Credential> expected = listOperatorTokens();
        rotateOperatorToken("operator", "second");

        scenario.restore("d1", backup);
        scenario.startAndResume("d1");

        assertThat(listOperatorTokens()).isEqualTo(expected);
    }

    /** d0 has missed the revocation of {@code second}, and the restore. */
    @Test
    void rollbackImportsNoOperatorTokenFromBeforeARestore() {
        Snapshot backup = scenario.createSnapshot("d1");
        scenario.changeConfig("d1", ConfigChange.newBuilder().setAddCredential(createOperatorToken("second")));
        scenario.runForMs(100);
        scenario.stop("d0");
        scenario.changeConfig("d1", ConfigChange.newBuilder().setRevokeCredential("second"));
        scenario.restore("d1", backup);
        scenario.start("d1");
        scenario.runForMs(3_000);
        scenario.await(scenario.checker.resume("d1", /* force= */ true)).getValue();
        Snapshot snapshot = scenario.createSnapshot("d1");
        reserve("d1", "lost", "d2", 1_000).getValue();
        scenario.runForMs(3_000);

        scenario.rollBack("d1", snapshot);
        scenario.start("d1");
        scenario.runForMs(3_000);
        scenario.start("d0");
        scenario.runForMs(10_000);

        assertThat(listOperatorTokens()).isNotEmpty().doesNotContain(createOperatorToken("second"));
    }

    @Test
    void siteOfConflictIsBlockedFromItsAddition() {
        Snapshot backup = scenario.createSnapshot("d1");
        ConfigChange.Builder addition =
                ConfigChange.newBuilder().setAddSite(FederationSpec.createCapacity("studio", 1_000));
        scenario.changeConfig("d1", addition);
        scenario.changeConfig("d2", createImport("d1"));
        ReservationRequest request = Scenario.createRequest("d2", "d1", 1_000).toBuilder()
                .setDestination("studio")
                .build();
        scenario.await(scenario.checker.reserve("d2", "first", request)).getValue();
        scenario.restore("d1", backup);
        scenario.start("d1");
        scenario.runForMs(3_000);
        scenario.await(scenario.checker.resume("d1", /* force= */ true)).getValue();
        assertThat(scenario.getRecovery("d1").blockedLinks()).doesNotContain("studio");

        scenario.checker.<DomainConfig>callLeader(
                "d1", (node, callback) -> node.getBroker().changeConfig("operator", addition.build(), callback));

        assertThat(scenario.await(scenario.checker.reserve("d2", "second", request))
                        .getValue()
                        .getRefusal()
                        .getReason())
                .isEqualTo(Refusal.Reason.CAPACITY);
        scenario.finish();
    }

    private void pinWitness(String witnessId) {
        scenario.pinWitnesses("d1", witnessId).getValue();
        scenario.runForMs(500);
    }

    private void takeOverLink() {
        scenario.changeConfig("d1", createImport("d2"));
        scenario.changeConfig(
                "d1",
                ConfigChange.newBuilder()
                        .setAddLink(AddLink.newBuilder()
                                .setLink(
                                        Link.newBuilder().setId("l1").setA("d1").setB("d2"))
                                .setCapacityMbps(10_000)));
    }

    private ConfigChange.Builder createImport(String domainId) {
        DomainConfig config = scenario.federation
                .getDomain(domainId)
                .getLeader()
                .getBroker()
                .getLocalView()
                .getConfig();
        return ConfigChange.newBuilder()
                .setPutDescriptor(DescriptorSerials.exportDescriptor(domainId, config.getDirectory()));
    }

    private ClientCall<Reservation> reserve(String originId, String requestId, String lastId, long mbps) {
        return scenario.await(
                scenario.checker.reserve(originId, requestId, Scenario.createRequest(originId, lastId, mbps)));
    }

    private int getHoldCount(String domainId) {
        return scenario.federation
                .getDomain(domainId)
                .getLeader()
                .getBroker()
                .getLocalView()
                .listHolds()
                .size();
    }

    private void setCapacity(String domainId, String linkId, long mbps) {
        scenario.changeConfig(
                domainId, ConfigChange.newBuilder().setSetCapacity(FederationSpec.createCapacity(linkId, mbps)));
        scenario.runForMs(100);
    }

    private void restoreAdmitting(Snapshot backup) {
        scenario.stop("d1");
        scenario.getGroup("d1").restore(backup, /* awaitsOperator= */ false);
        scenario.start("d1");
        scenario.runForMs(10_000);
    }

    private void rotateOperatorToken(String oldId, String newId) {
        scenario.changeConfig("d1", ConfigChange.newBuilder().setAddCredential(createOperatorToken(newId)));
        scenario.changeConfig("d1", ConfigChange.newBuilder().setRevokeCredential(oldId));
        scenario.runForMs(100);
    }

    private List<Credential> listOperatorTokens() {
        return scenario.federation
                .getDomain("d1")
                .getLeader()
                .getBroker()
                .getLocalView()
                .getConfig()
                .getCredentialsList();
    }

    private static Credential createOperatorToken(String id) {
        return Credential.newBuilder()
                .setId(id)
                .setTokenSha256(Tokens.hashToken(id))
                .build();
    }

    private static void assertUnavailable(ClientCall<?> call) {
        assertThat(RestoreTest.getFailureKind(call)).isEqualTo(Reply.Kind.UNAVAILABLE);
    }
}
