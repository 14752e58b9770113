package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.RecoveryReport.NeighbourState;
import io.bwbroker.core.api.RecoveryReport.State;
import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.ScanPage;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.WriteOffResult;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.RaftGroup;
import io.bwbroker.simulation.federation.ReplicationGroup.Disk;
import io.bwbroker.simulation.federation.Scheduler;
import io.bwbroker.simulation.federation.SimulatedDomain;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the middle domain of the chain d0, d1, d2 must not guess or forget after a loss of data. d1 owns l0, and d2 owns l1. */
class DataLossTest {
    private static final long EPOCH_S = Scheduler.EPOCH_MS / 1000;

    private final RollbackScenario scenario = new RollbackScenario(3, 3);

    @Test
    void neighbourWithoutCommitsRevealsRollback() {
        Snapshot snapshot = scenario.createSnapshot("d1");
        Reservation confirmed = reserve("east", "d2", 16_000).getValue();
        scenario.stop("d2");
        rollBack(snapshot);

        assertUnavailable(reserve("east", "d2", 16_000));
        assertUnavailable(reserve("west", "d0", 16_000));

        scenario.start("d2");
        scenario.runForMs(2_000);
        assertThat(reserve("east", "d2", 16_000).getValue()).isEqualTo(confirmed);
        scenario.finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedDomainWaitsForNeighbourOrOperator(boolean resumes) {
        List.of("d0", "d2", "d1").forEach(scenario::stop);
        scenario.start("d1");
        scenario.runForMs(600_000);
        failOver();

        assertUnavailable(reserve("expired", "d1", 1_000));
        if (resumes) {
            scenario.await(scenario.checker.resume("d1", false)).getValue();
        } else {
            scenario.start("d0", "d2");
        }

        assertThat(reserve("local", "d1", 1_000).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
        assertThat(scenario.getCounts("d1").getChargeCount()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedDomainServesAfterSessionsLoseEvidence(boolean rolledBack) {
        Snapshot snapshot = scenario.createSnapshot("d1");
        Reservation confirmed = reserve("east", "d2", 1_000).getValue();
        scenario.runForMs(2_000);
        scenario.federation
                .getNetwork()
                .setBorderInterceptor(envelope -> envelope.parseBorderMessage().hasEvidence());
        if (rolledBack) {
            rollBack(snapshot);
        } else {
            scenario.stop("d1");
            scenario.start("d1");
        }
        assertUnavailable(awaitListing());

        scenario.federation.getNetwork().setBorderInterceptor(_ -> false);
        scenario.runForMs(3_000);

        assertThat(awaitListing().getReply()).isInstanceOf(Reply.Success.class);
        assertThat(reserve("east", "d2", 1_000).getValue()).isEqualTo(confirmed);
        scenario.finish();
    }

    @Test
    void runningNodeWaitsForNeighbourIfTheOtherDisksWereCopied() {
        RollbackScenario pair =
                new RollbackScenario(FederationSpec.createChain(2, 3, RollbackScenario.CAPACITY_MBPS), RaftGroup::new);
        pair.runForMs(2_000);
        pair.stop("d0");
        SimulatedDomain domain = pair.federation.getDomain("d1");
        int runningIndex = domain.getLeader().getIndex();
        List<Integer> copiedIndexes = List.of((runningIndex + 1) % 3, (runningIndex + 2) % 3);
        copiedIndexes.forEach(domain::crash);
        // The read's barrier gives the running node the best log, and it resigns before the others can copy that.
        pair.checker.getRecovery("d1");
        pair.runForMs(2_000);
        copiedIndexes.forEach(((RaftGroup) domain.getGroup())::moveDisk);
        copiedIndexes.forEach(index -> domain.restart(index, Disk.INTACT));
        pair.runForMs(5_000);

        assertThat(domain.getLeader().getIndex()).isEqualTo(runningIndex);
        assertThat(pair.getRecovery("d1").state()).isEqualTo(State.AWAITING_NEIGHBOUR);

        pair.start("d0");
        pair.runForMs(5_000);
        assertThat(pair.getRecovery("d1").state()).isEqualTo(State.SERVING);
    }

    @Test
    void failoverWaitsForNobody() {
        List.of("d0", "d2").forEach(scenario::stop);
        failOver();
        long startMs = scenario.federation.getScheduler().getTimeMs();

        assertThat(reserve("local", "d1", 1_000).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
        assertThat(scenario.federation.getScheduler().getTimeMs() - startMs).isLessThan(50);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostConfigurationWaitsForOperator(boolean restores) {
        reserve("feed", "d2", 1_000);
        Snapshot snapshot = scenario.createSnapshot("d1");
        putOutage("d1", "l0", 0, 7_200);
        scenario.stop("d1");
        if (restores) {
            scenario.getGroup("d1").restore(snapshot, /* awaitsOperator= */ false);
            scenario.start("d1");
        } else {
            rollBack(snapshot);
        }
        scenario.runForMs(600_000);

        assertThat(scenario.getRecovery("d1").state()).isEqualTo(State.AWAITING_RESUME);
        assertUnavailable(scenario.await(scenario.checker.release("d1", "feed")));

        scenario.await(scenario.checker.resume("d1", false)).getValue();
        failOver();
        scenario.finish();
    }

    @Test
    void eventSeqsOfLostRefusalsAreNotReused() {
        Snapshot snapshot = scenario.createSnapshot("d1");
        List.of("r1", "r2", "r3").forEach(requestId -> reserve(requestId, "d2", 30_000));
        long cursor = listEvents(0).getLast().getSeq();
        rollBack(snapshot);

        reserve("later", "d2", 1_000);

        // The deposits return the refusals, whose events are repeated like those of any recovered record.
        assertThat(listEvents(cursor)).extracting(Event::getRequestId).containsExactly("r1", "r2", "r3", "later");
    }

    @Test
    void undecidedRequestOfBackupStaysRefused() {
        scenario.dropSignals("d2", "d1", Signal.Type.HELD);
        ClientCall<Reservation> call = scenario.checker.reserve("d1", "r", Scenario.createRequest("d1", "d2", 1_000));
        Snapshot backup = scenario.createSnapshot("d1");
        assertThat(scenario.await(call).getValue().getPhase()).isEqualTo(Phase.REFUSED);
        scenario.deliverAllSignals();

        scenario.restore("d1", backup);
        scenario.startAndResume("d1");

        assertThat(reserve("r", "d2", 1_000).getValue().getPhase()).isEqualTo(Phase.REFUSED);
        assertThat(scenario.getCounts("d2").getChargeCount()).isZero();
    }

    @Test
    void undecidedRequestOfBackupWaitsForUnheardNeighbourDespiteForce() {
        scenario.dropSignals("d2", "d1", Signal.Type.HELD);
        ClientCall<Reservation> call = scenario.checker.reserve("d1", "r", Scenario.createRequest("d1", "d2", 1_000));
        Snapshot backup = scenario.createSnapshot("d1");
        scenario.deliverAllSignals();
        Reservation confirmed = scenario.await(call).getValue();
        scenario.stop("d2");
        scenario.restore("d1", backup);
        scenario.start("d1");
        scenario.await(scenario.checker.resume("d1", true)).getValue();
        failOver();

        assertUnavailable(reserve("r", "d2", 1_000));

        scenario.start("d2");
        scenario.runForMs(2_000);
        assertThat(reserve("r", "d2", 1_000).getValue()).isEqualTo(confirmed);
    }

    @Test
    void outageSerialIsNotReusedAfterRestore() {
        reserve("feed", "d2", 1_000);
        Snapshot backup = scenario.createSnapshot("d2");
        putOutage("d2", "d2-destination", 0, 60);
        scenario.runForMs(120_000);
        scenario.restore("d2", backup);
        scenario.startAndResume("d2");

        putOutage("d2", "l1", 600, 7_200);
        scenario.runForMs(5_000);

        assertThat(reserve("feed", "d2", 1_000).getValue().getDisruptionsList())
                .extracting(Disruption::getLink)
                .containsExactly("d2-destination", "l1");
    }

    /** The origin d0 is no neighbour of the link's owner. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredOriginRecoversCreditOfPastOutage(boolean withdraws) {
        scenario.reserve("feed", 1_000);
        Snapshot backup = scenario.createSnapshot("d0");
        putOutage("d2", "l1", 0, withdraws ? 3_000 : 1_000);
        scenario.runForMs(1_800_000);
        if (withdraws) {
            scenario.await(scenario.checker.<Boolean>callLeader(
                            "d2", (node, callback) -> node.getBroker().withdrawOutage("operator", "l1", callback)))
                    .getValue();
            scenario.runForMs(120_000);
        }
        List<Disruption> expected = scenario.reserve("feed", 1_000).getValue().getDisruptionsList();

        scenario.restore("d0", backup);
        scenario.startAndResume("d0");

        assertThat(scenario.reserve("feed", 1_000).getValue().getDisruptionsList())
                .hasSize(1)
                .isEqualTo(expected);
        // The verified time of d0 lags by the age of its backup.
        scenario.runForMs(4_000_000);
        assertThat(scenario.reserve("feed", 1_000).getValue().getHopsList()).allMatch(hop -> hop.getCreditMicros() > 0);
    }

    /** The operator has resumed the rolled-back domain, which has then sold its access link again. */
    @Test
    void conflictBlocksOnlyItsLinkAndRequest() {
        scenario.changeConfig(
                "d1",
                ConfigChange.newBuilder()
                        .setSetCapacity(FederationSpec.createCapacity(FederationSpec.getSource("d1"), 20_000)));
        Snapshot snapshot = scenario.createSnapshot("d1");
        Reservation lost = reserve("lost", "d2", 16_000).getValue();
        List.of("d0", "d2").forEach(scenario::stop);
        rollBack(snapshot);
        scenario.await(scenario.checker.resume("d1", false)).getValue();
        reserve("oversold", "d1", 16_000).getValue();
        scenario.start("d0", "d2");
        scenario.runForMs(2_000);
        failOver();

        assertUnavailable(reserve("lost", "d2", 16_000));
        assertThat(scenario.reserve("transit", 1_000).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
        assertThat(reserve("blocked", "d0", 1_000).getValue().getRefusal().getLink())
                .isEqualTo(FederationSpec.getSource("d1"));
        scenario.runForMs(1_000);
        assertThat(scenario.getRecovery("d1").neighbours()).containsEntry("d2", NeighbourState.CONFLICT);

        scenario.await(scenario.checker.release("d1", "oversold")).getValue();
        scenario.runForMs(1_000);
        assertThat(reserve("lost", "d2", 16_000).getValue()).isEqualTo(lost);
        assertThat(reserve("unblocked", "d0", 1_000).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
        scenario.finish();
    }

    /** The release that makes capacity for the record of d2 is with d0. */
    @Test
    void recordThatWaitsForAnotherIsNoConflict() {
        scenario.changeConfig(
                "d1",
                ConfigChange.newBuilder()
                        .setSetCapacity(FederationSpec.createCapacity(FederationSpec.getSource("d1"), 20_000)));
        reserve("west", "d0", 16_000);
        Snapshot backup = scenario.createSnapshot("d1");
        scenario.await(scenario.checker.release("d1", "west")).getValue();
        reserve("east", "d2", 16_000);
        scenario.stop("d0");
        scenario.restore("d1", backup);
        scenario.start("d1");
        scenario.runForMs(5_000);

        assertThat(scenario.getRecovery("d1").neighbours()).doesNotContainValue(NeighbourState.CONFLICT);
        assertThat(scenario.getRecovery("d1").conflicts()).isEmpty();

        scenario.startAndResume("d0", "d1");
        scenario.finish();
    }

    /** Each page loses a record on its way, or has one whose price is not the signed one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedScanDoesNotEnd(boolean omitsRecord) {
        Snapshot backup = scenario.createSnapshot("d1");
        reserve("r", "d2", 1_000);
        rewritePages(page -> {
            if (omitsRecord) {
                page.removeRecords(0);
            } else {
                page.getRecordsBuilder(0).getOffersBuilder(0).setPriceMicros(1);
            }
        });
        scenario.restore("d1", backup);
        scenario.start("d1");
        scenario.runForMs(5_000);

        RecoveryReport report = scenario.getRecovery("d1");
        assertThat(report.state()).isEqualTo(State.RECOVERING);
        assertThat(report.conflicts())
                .extracting(RecoveryReport.Conflict::reservationId)
                .containsExactly(omitsRecord ? "" : "d1/jelvane/r");
        assertUnavailable(reserve("r", "d2", 1_000));

        rewritePages(_ -> {});
        scenario.await(scenario.checker.resume("d1", true)).getValue();
        scenario.runForMs(1_000);
        assertThat(scenario.getCounts("d1").hasRecovery()).isFalse();
        assertThat(scenario.getCounts("d1").getChargeCount()).isEqualTo(omitsRecord ? 1 : 0);
    }

    /** d1 has committed the replacement, and has then written d2 off. */
    @Test
    void abandonedReplacementReleasesNothing() {
        FederationSpec spec = FederationSpec.createChain(3, 3, RollbackScenario.CAPACITY_MBPS)
                .addLink("direct", "d2", "d0", RollbackScenario.CAPACITY_MBPS);
        RollbackScenario triangle = new RollbackScenario(spec);
        ReservationRequest old = triangle.createRequest(1_000).toBuilder()
                .setPath(Path.newBuilder().addLinks("direct"))
                .build();
        ReservationRequest replacement = ReservationRequest.newBuilder()
                .setReplaces("old")
                .setPath(Path.newBuilder().addLinks("l0").addLinks("l1"))
                .build();
        Reservation confirmed =
                triangle.await(triangle.checker.reserve("d0", "old", old)).getValue();
        Snapshot backup = triangle.createSnapshot("d0");
        triangle.dropSignals("d1", "d2", Signal.Type.COMMIT);
        triangle.await(triangle.checker.reserve("d0", "new", replacement));
        triangle.federation.getNetwork().setCut("d1", "d2", true);
        triangle.runForMs(100);
        triangle.await(triangle.checker.<WriteOffResult>callLeader(
                        "d1", (node, callback) -> node.getBroker().writeOff("operator", "d2", "insolvent", callback)))
                .getValue();
        triangle.runForMs(10_000);

        triangle.restore("d0", backup);
        triangle.startAndResume("d0");

        assertThat(triangle.await(triangle.checker.reserve("d0", "old", old)).getValue())
                .isEqualTo(confirmed);
        assertThat(triangle.await(triangle.checker.reserve("d0", "new", replacement))
                        .getValue()
                        .getNeverConfirmed())
                .isTrue();
    }

    /** The replacement waits for the scan of d2 while the origin repeats the release of the old reservation. */
    @Test
    void releaseDoesNotOvertakeRecoveredReplacement() {
        scenario.reserve("old", 1_000);
        Snapshot backup = scenario.createSnapshot("d1");
        scenario.dropSignals("d0", "d1", Signal.Type.RELEASE);
        scenario.await(scenario.checker.reserve(
                        "d0",
                        "new",
                        ReservationRequest.newBuilder()
                                .setReplaces("old")
                                .setMbps(2_000)
                                .build()))
                .getValue();
        scenario.stop("d2");
        scenario.restore("d1", backup);
        scenario.deliverAllSignals();
        scenario.start("d1");
        scenario.runForMs(5_000);

        scenario.startAndResume("d2", "d1");
        scenario.finish();

        assertThat(scenario.reserve("old", 1_000).getValue().getHopsList())
                .allMatch(hop -> hop.getCreditMicros() == hop.getChargeMicros());
    }

    /** Only d1 knew the old reservation. */
    @Test
    void replacementOutlivesRemovedCarrier() {
        RollbackScenario triangle =
                new RollbackScenario(FederationSpec.createChain(3, 3, RollbackScenario.CAPACITY_MBPS)
                        .addLink("direct", "d2", "d0", RollbackScenario.CAPACITY_MBPS));
        Snapshot backup = triangle.createSnapshot("d0");
        triangle.await(triangle.checker.reserve(
                "d0",
                "old",
                triangle.createRequest(1_000).toBuilder()
                        .setPath(Path.newBuilder().addLinks("l0").addLinks("l1"))
                        .build()));
        ReservationRequest replacement = ReservationRequest.newBuilder()
                .setReplaces("old")
                .setPath(Path.newBuilder().addLinks("direct"))
                .build();
        Reservation confirmed = triangle.await(triangle.checker.reserve("d0", "new", replacement))
                .getValue();
        triangle.stop("d1");
        triangle.restore("d0", backup);
        triangle.start("d0");
        triangle.runForMs(1_000);
        triangle.await(triangle.checker.resume("d0", true)).getValue();

        triangle.changeConfig("d0", ConfigChange.newBuilder().setRemoveDescriptor("d1"));
        triangle.runForMs(1_000);

        assertThat(triangle.getCounts("d0").hasRecovery()).isFalse();
        assertThat(triangle.await(triangle.checker.reserve("d0", "new", replacement))
                        .getValue())
                .isEqualTo(confirmed);
        ReservationRequest extension = ReservationRequest.newBuilder()
                .setExtendedRequestId("new")
                .setDurationS(60)
                .build();
        assertThat(triangle.await(triangle.checker.reserve("d0", "extension", extension))
                        .getValue()
                        .getPhase())
                .isEqualTo(Phase.CONFIRMED);
        assertThat(triangle.await(triangle.checker.release("d0", "new"))
                        .getValue()
                        .getPhase())
                .isEqualTo(Phase.RELEASED);
    }

    @Test
    void scanResumesAfterFailover() {
        int feedCount = 2_000;
        Snapshot backup = scenario.createSnapshot("d1");
        IntStream.range(0, feedCount).forEach(index -> reserve("r" + index, "d2", 1));
        List<Integer> pageIndexes = new ArrayList<>();
        rewritePages(page -> pageIndexes.add(page.getPageIndex()));
        scenario.restore("d1", backup);
        scenario.start("d1");
        scenario.federation.getScheduler().runUntil(() -> pageIndexes.contains(5), 5_000);

        failOver();
        scenario.startAndResume("d1");

        assertThat(pageIndexes).containsOnlyOnce(1, 2).contains(8);
        assertThat(scenario.getCounts("d1").getChargeCount()).isEqualTo(feedCount);
        scenario.finish();
    }

    private ClientCall<Reservation> reserve(String requestId, String lastId, long mbps) {
        return scenario.await(scenario.checker.reserve("d1", requestId, Scenario.createRequest("d1", lastId, mbps)));
    }

    private void rollBack(Snapshot snapshot) {
        scenario.rollBack("d1", snapshot);
        scenario.start("d1");
        scenario.runForMs(10_000);
    }

    private void failOver() {
        SimulatedDomain domain = scenario.federation.getDomain("d1");
        domain.crash(domain.getLeader().getIndex());
        scenario.getGroup("d1").electLeader(0);
    }

    private void putOutage(String ownerId, String linkId, long startS, long endS) {
        Outage outage = Outage.newBuilder()
                .setId(linkId)
                .setLink(linkId)
                .setStartS(EPOCH_S + startS)
                .setEndS(EPOCH_S + endS)
                .build();
        scenario.await(scenario.checker.<Outage>callLeader(
                        ownerId, (node, callback) -> node.getBroker().putOutage("operator", outage, callback)))
                .getValue();
    }

    private ClientCall<Long> awaitListing() {
        return scenario.await(scenario.checker.<Long>callLeader(
                "d1", (node, callback) -> node.getBroker().awaitReservationListing(CheckedClient.CUSTOMER, callback)));
    }

    private List<Event> listEvents(long afterSeq) {
        return scenario.await(scenario.checker.<List<Event>>callLeader(
                        "d1",
                        (node, callback) -> node.getBroker().listEvents(CheckedClient.CUSTOMER, afterSeq, 0, callback)))
                .getValue();
    }

    /** {@code editor} receives each page that has records. */
    private void rewritePages(Consumer<ScanPage.Builder> editor) {
        scenario.federation.getNetwork().setBorderRewriter(envelope -> {
            BorderMessage.Builder message = envelope.parseBorderMessage().toBuilder();
            if (message.getScanPage().getRecordsCount() > 0) {
                editor.accept(message.getScanPageBuilder());
            }
            return new Envelope(
                    envelope.from(),
                    envelope.to(),
                    Signal.newBuilder()
                            .setBorderMessage(message.build().toByteString())
                            .build());
        });
    }

    private static void assertUnavailable(ClientCall<?> call) {
        assertThat(call.getReply()).isInstanceOf(Reply.Failure.class);
        assertThat(RestoreTest.getFailureKind(call)).isEqualTo(Reply.Kind.UNAVAILABLE);
    }
}
