package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.RecoveryReport.NeighbourState;
import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.Terms;
import io.bwbroker.proto.WriteOffResult;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored domain of the chain d0 to d3 recovers from its neighbours before it admits anything. */
class RestoreTest {
    private final RollbackScenario scenario = new RollbackScenario(4, 3);

    static Reply.Kind getFailureKind(ClientCall<?> call) {
        return ((Reply.Failure<?>) call.getReply()).kind();
    }

    /** The lost period has new terms, a release of an old and of a new reservation, and capacity that was sold again. */
    @ParameterizedTest
    @ValueSource(strings = {"d0", "d1", "d3", "d0 d1", "d1 d2", "d2 d3", "d0 d1 d2", "d1 d2 d3", "d0 d3"})
    void recoversChargesReleasesAndRequestIds(String restoredIds) {
        String[] domainIds = restoredIds.split(" ");
        scenario.reserve("old", 16_000);
        Map<String, Snapshot> backups = new HashMap<>();
        for (String id : domainIds) {
            backups.put(id, scenario.createSnapshot(id));
            scenario.changeConfig(
                    id,
                    ConfigChange.newBuilder()
                            .setSetTerms(Terms.newBuilder()
                                    .setPricing(Pricing.newBuilder().setMicrosPerGbpsHour(777_777))
                                    .addRefundTiers(RefundTier.newBuilder().setRefundPercent(40))));
        }
        Reservation oldReleased =
                scenario.await(scenario.checker.release("d0", "old")).getValue();
        scenario.reserve("brief", 20_000);
        Reservation briefReleased =
                scenario.await(scenario.checker.release("d0", "brief")).getValue();
        Reservation first = scenario.reserve("first", 8_000).getValue();
        Reservation second = scenario.reserve("second", 8_000).getValue();
        // Longer than a domain accepts a neighbour's release time for.
        scenario.runForMs(600_000);

        backups.forEach(scenario::restore);
        scenario.startAndResume(domainIds);

        assertThat(scenario.reserve("third", 8_000).getValue().getRefusal().getReason())
                .isEqualTo(Refusal.Reason.CAPACITY);
        assertThat(scenario.reserve("first", 8_000).getValue()).isEqualTo(first);
        assertThat(scenario.reserve("second", 8_000).getValue()).isEqualTo(second);
        assertThat(scenario.reserve("old", 16_000).getValue()).isEqualTo(oldReleased);
        assertThat(scenario.reserve("brief", 20_000).getValue()).isEqualTo(briefReleased);
        assertThat(getFailureKind(scenario.reserve("first", 1))).isEqualTo(Reply.Kind.PARAMETER_MISMATCH);
        assertThat(scenario.await(scenario.checker.release("d0", "first"))
                        .getValue()
                        .getPhase())
                .isEqualTo(Phase.RELEASED);
        assertThat(scenario.reserve("fourth", 12_000).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
        scenario.finish();
    }

    @Test
    void originRecoversEveryFormOfRequest() {
        Snapshot backup = scenario.createSnapshot("d0");
        Map<String, ReservationRequest> requests = new LinkedHashMap<>();
        requests.put(
                "e0",
                scenario.createRequest(1_000).toBuilder()
                        .setPath(Path.newBuilder().addAllLinks(List.of("l0", "l1", "l2")))
                        .setMaxPriceMicros(1_000_000_000)
                        .build());
        for (int i = 1; i < 150; i++) {
            requests.put(
                    "e" + i,
                    ReservationRequest.newBuilder()
                            .setExtendedRequestId("e" + (i - 1))
                            .setDurationS(60)
                            .build());
        }
        for (int i = 0; i < 600; i++) {
            requests.put("r" + i, scenario.createRequest(1 + i % 7));
        }
        requests.forEach((id, request) -> scenario.await(scenario.checker.reserve("d0", id, request)));
        Map<String, Reservation> expected = new HashMap<>();
        requests.forEach((id, request) -> expected.put(
                id, scenario.await(scenario.checker.reserve("d0", id, request)).getValue()));

        scenario.restore("d0", backup);
        scenario.startAndResume("d0");

        requests.forEach((id, request) -> assertThat(scenario.await(scenario.checker.reserve("d0", id, request))
                        .getValue())
                .isEqualTo(expected.get(id)));
        assertThat(scenario.getCounts("d0").getChargeCount()).isEqualTo(requests.size());
    }

    @Test
    void refusesToResumeWhileNeighbourIsUnheard() {
        Snapshot backup = scenario.createSnapshot("d1");
        scenario.await(scenario.checker.reserve("d1", "lost", Scenario.createRequest("d1", "d2", 8_000)));
        scenario.stop("d2");
        scenario.restore("d1", backup);
        scenario.start("d1");
        scenario.runForMs(30_000);

        assertThat(scenario.getRecovery("d1").neighbours())
                .isEqualTo(Map.of("d0", NeighbourState.RECOVERED, "d2", NeighbourState.UNHEARD));
        assertThat(getFailureKind(scenario.await(scenario.checker.resume("d1", false))))
                .isEqualTo(Reply.Kind.CONFLICT);
        assertThat(getFailureKind(scenario.await(scenario.checker.release("d1", "lost"))))
                .isEqualTo(Reply.Kind.UNAVAILABLE);
        ReservationRequest inbound = Scenario.createRequest("d0", "d1", 1_000);
        assertThat(scenario.await(scenario.checker.reserve("d0", "early", inbound))
                        .getValue()
                        .getRefusal()
                        .getReason())
                .isEqualTo(Refusal.Reason.UNREACHABLE);

        assertThat(scenario.await(scenario.checker.resume("d1", true))
                        .getValue()
                        .state())
                .isEqualTo(RecoveryReport.State.SERVING);
        assertThat(scenario.await(scenario.checker.reserve("d0", "late", inbound))
                        .getValue()
                        .getPhase())
                .isEqualTo(Phase.CONFIRMED);
        scenario.start("d2");
        scenario.finish();
    }

    @Test
    void waitsForCapacityThatWasRaisedAfterBackup() {
        Snapshot backup = scenario.createSnapshot("d3");
        ConfigChange.Builder raise =
                ConfigChange.newBuilder().setSetCapacity(FederationSpec.createCapacity("l2", 50_000));
        scenario.changeConfig("d3", raise);
        scenario.await(scenario.checker.reserve("d2", "large", Scenario.createRequest("d2", "d3", 40_000)));
        scenario.restore("d3", backup);
        scenario.start("d3");
        scenario.runForMs(5_000);

        assertThat(scenario.getRecovery("d3").conflicts())
                .containsExactly(
                        new RecoveryReport.Conflict("d2/jelvane/large", "d2", "mbps=40000 does not fit on l2"));
        assertThat(getFailureKind(scenario.await(scenario.checker.resume("d3", false))))
                .isEqualTo(Reply.Kind.CONFLICT);
        scenario.changeConfig("d3", raise);
        scenario.startAndResume("d3");
        scenario.finish();
    }

    /** The outage was withdrawn, and the link sold again, after the backup. */
    @Test
    void outageOfBackupDoesNotBlockRecovery() {
        Outage outage = Outage.newBuilder()
                .setId("cut")
                .setLink("l2")
                .setStartS(Scheduler.EPOCH_MS / 1000 + 600)
                .setEndS(Scheduler.EPOCH_MS / 1000 + 1_200)
                .build();
        scenario.await(scenario.checker.<Outage>callLeader(
                        "d3", (node, callback) -> node.getBroker().putOutage("operator", outage, callback)))
                .getValue();
        Snapshot backup = scenario.createSnapshot("d3");
        scenario.await(scenario.checker.<Boolean>callLeader(
                "d3", (node, callback) -> node.getBroker().withdrawOutage("operator", "cut", callback)));
        assertThat(scenario.reserve("feed", 8_000).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);

        scenario.restore("d3", backup);
        scenario.startAndResume("d3");

        scenario.finish();
    }

    @Test
    void writeOffTerminatesRecoveredReservationThatAwaitsItsAcknowledgement() {
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.reserve("feed", 8_000);
        scenario.dropSignals("d1", "d0", Signal.Type.COMMITTED);
        scenario.restore("d0", backup);
        scenario.startAndResume("d0");
        scenario.stop("d1");
        scenario.runForMs(1_000);

        scenario.await(scenario.checker.<WriteOffResult>callLeader(
                "d0", (node, callback) -> node.getBroker().writeOff("operator", "d1", "insolvent", callback)));
        scenario.runForMs(3_000);

        assertThat(scenario.reserve("feed", 8_000).getValue())
                .returns(Phase.RELEASED, Reservation::getPhase)
                .returns(false, Reservation::getNeverConfirmed);
    }

    /** The backup has the hold of a replacement, whose commit would credit the old reservation less than its termination did. */
    @Test
    void recoversTerminationThatPrecededReplacement() {
        scenario.reserve("old", 8_000);
        scenario.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.matches("d1", "d0", Signal.Type.HELD)
                        || envelope.matches("d1", "d0", Signal.Type.DISRUPTED));
        ClientCall<Reservation> replacement = scenario.checker.reserve(
                "d0",
                "new",
                ReservationRequest.newBuilder()
                        .setReplaces("old")
                        .setMbps(1_000)
                        .build());
        Snapshot backup = scenario.createSnapshot("d3");
        scenario.runForMs(1_500);
        scenario.checker.<Termination>callLeader(
                "d3", (node, callback) -> node.getBroker().terminate("operator", "d0/jelvane/old", "unpaid", callback));
        scenario.runForMs(1_700);
        scenario.deliverAllSignals();
        assertThat(scenario.await(replacement).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);

        scenario.restore("d3", backup);
        scenario.startAndResume("d3");

        scenario.finish();
    }

    /** The origin has sold its access link again, although the release that freed it never reached a neighbour. */
    @Test
    void repeatedReleaseResolvesConflict() {
        limitAccessLink(8_000);
        scenario.reserve("old", 8_000);
        Snapshot backup = scenario.createSnapshot("d0");
        dropReleasesAndDeposits();
        scenario.await(scenario.checker.release("d0", "old"));
        scenario.reserve("new", 8_000);
        startWithConflict(backup);
        assertThat(getFailureKind(scenario.reserve("new", 8_000))).isEqualTo(Reply.Kind.UNAVAILABLE);

        assertThat(scenario.await(scenario.checker.release("d0", "old"))
                        .getValue()
                        .getPhase())
                .isEqualTo(Phase.RELEASED);

        scenario.startAndResume("d0");
        scenario.finish();
    }

    /** The replacement has taken the capacity of a release that never reached a neighbour. */
    @Test
    void showsReservationAsReplacedWhileItsReplacementConflicts() {
        limitAccessLink(8_000);
        scenario.reserve("old", 4_000);
        scenario.reserve("other", 4_000);
        Snapshot backup = scenario.createSnapshot("d0");
        dropReleasesAndDeposits();
        scenario.await(scenario.checker.release("d0", "other"));
        scenario.await(scenario.checker.reserve(
                "d0",
                "new",
                ReservationRequest.newBuilder()
                        .setReplaces("old")
                        .setMbps(8_000)
                        .build()));
        startWithConflict(backup);

        assertThat(scenario.await(scenario.checker.release("d0", "old"))
                        .getValue()
                        .getReplacedBy())
                .isEqualTo("new");

        scenario.await(scenario.checker.release("d0", "other"));
        scenario.startAndResume("d0");
        scenario.finish();
    }

    /** The origin does not know the reservation yet, and must not answer the notice as for one that it never had. */
    @Test
    void releasesReservationThatIsTerminatedWhileItConflicts() {
        limitAccessLink(8_000);
        scenario.reserve("old", 8_000);
        Snapshot backup = scenario.createSnapshot("d0");
        dropReleasesAndDeposits();
        scenario.await(scenario.checker.release("d0", "old"));
        scenario.reserve("new", 8_000);
        startWithConflict(backup);

        scenario.await(scenario.checker.<Termination>callLeader(
                "d2",
                (node, callback) -> node.getBroker().terminate("operator", "d0/jelvane/new", "unpaid", callback)));
        scenario.await(scenario.checker.release("d0", "old"));

        scenario.startAndResume("d0");
        scenario.finish();
    }

    private void dropReleasesAndDeposits() {
        scenario.dropSignals("d0", "d1", Signal.Type.RELEASE);
        scenario.federation
                .getNetwork()
                .setBorderInterceptor(envelope -> envelope.parseBorderMessage().hasDepositBatch());
    }

    private void limitAccessLink(long capacityMbps) {
        scenario.changeConfig(
                "d0",
                ConfigChange.newBuilder()
                        .setSetCapacity(FederationSpec.createCapacity(FederationSpec.getSource("d0"), capacityMbps)));
    }

    private void startWithConflict(Snapshot backup) {
        scenario.restore("d0", backup);
        scenario.deliverAllSignals();
        scenario.federation.getNetwork().setBorderInterceptor(_ -> false);
        scenario.start("d0");
        scenario.runForMs(1_000);
        assertThat(scenario.getRecovery("d0").neighbours()).containsEntry("d1", NeighbourState.CONFLICT);
    }

    /** The backup has a hold that was committed, and lacks the reservation that came next. */
    @ParameterizedTest
    @ValueSource(strings = {"d0", "d1", "d3"})
    void commitsHoldOfBackup(String domainId) {
        scenario.dropSignals("d1", "d0", Signal.Type.HELD);
        ClientCall<Reservation> call = scenario.checker.reserve("d0", "held", scenario.createRequest(8_000));
        Snapshot backup = scenario.createSnapshot(domainId);
        scenario.deliverAllSignals();
        Reservation confirmed = scenario.await(call).getValue();
        scenario.reserve("next", 12_000);

        scenario.restore(domainId, backup);
        scenario.startAndResume(domainId);

        assertThat(scenario.reserve("held", 8_000).getValue()).isEqualTo(confirmed);
        scenario.finish();
    }

    /** The backup has a hold that was aborted, and whose capacity was sold again. */
    @ParameterizedTest
    @ValueSource(strings = {"d0", "d1", "d3"})
    void dropsAbortedHoldOfBackup(String domainId) {
        scenario.dropSignals("d1", "d0", Signal.Type.HELD);
        ClientCall<Reservation> call = scenario.checker.reserve("d0", "held", scenario.createRequest(20_000));
        Snapshot backup = scenario.createSnapshot(domainId);
        assertThat(scenario.await(call).getValue().getPhase()).isEqualTo(Phase.REFUSED);
        scenario.deliverAllSignals();
        assertThat(scenario.reserve("next", 20_000).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);

        scenario.restore(domainId, backup);
        scenario.startAndResume(domainId);
        scenario.finish();
    }

    /** d2 has voted, and learns of the commit only after it has scanned d1. */
    @Test
    void waitsForHoldThatWasInFlightAtLoss() {
        Snapshot backup = scenario.createSnapshot("d2");
        scenario.dropSignals("d0", "d1", Signal.Type.COMMIT);
        scenario.reserve("voted", 16_000);
        scenario.restore("d2", backup);
        scenario.start("d2");
        scenario.runForMs(5_000);
        assertThat(scenario.getRecovery("d2").neighbours()).containsEntry("d1", NeighbourState.AWAITING_HOLDS);

        scenario.deliverAllSignals();
        scenario.startAndResume("d2");

        assertThat(scenario.reserve("voted", 16_000).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
        scenario.finish();
    }

    /** d1 has forwarded COMMIT and lost its own record, so the origin's only neighbour shows a hold. */
    @Test
    void originDoesNotAbortWhatDistantDomainHasCommitted() {
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.federation.getNetwork().setInterceptor(envelope -> {
            if (envelope.matches("d0", "d1", Signal.Type.COMMIT)) {
                scenario.getGroup("d1").setCommitsBlocked(true);
            }
            return false;
        });
        scenario.checker.reserve("d0", "r", scenario.createRequest(8_000));
        scenario.runForMs(100);
        scenario.deliverAllSignals();
        scenario.restore("d0", backup);
        scenario.stop("d1");
        scenario.getGroup("d1").rollBack(scenario.getGroup("d1").createSnapshot());
        scenario.start("d1");
        assertThat(scenario.getCounts("d1").getChargeCount()).isZero();
        assertThat(scenario.getCounts("d2").getChargeCount()).isOne();

        scenario.startAndResume("d0");

        assertThat(scenario.getCounts("d0").getChargeCount()).isOne();
        scenario.finish();
    }
}
