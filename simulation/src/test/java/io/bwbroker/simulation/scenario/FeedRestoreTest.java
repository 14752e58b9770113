package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.WriteOffResult;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedRestoreTest {
    private final RollbackScenario scenario =
            new RollbackScenario(FederationSpec.createChain(3, 1, 20_000).addLink("direct", "d0", "d2", 20_000));

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void recoveryRebuildsTheFeedAndRetriesBuyNothing(int savedStepCount) {
        List<FeedRevision> revisions = List.of(
                FeedRevision.newBuilder().setBackup(true).setBackupMbps(500).build(),
                FeedRevision.newBuilder().setExtendS(1_800).build(),
                FeedRevision.newBuilder().setMbps(2_000).build(),
                FeedRevision.newBuilder().setExtendS(600).build());
        List<Snapshot> backups = new ArrayList<>(List.of(scenario.createSnapshot("d0")));
        scenario.reserve("feed", 1_000);
        for (int index = 0; index < revisions.size(); index++) {
            backups.add(scenario.createSnapshot("d0"));
            reviseFeed(index, revisions.get(index));
        }
        List<Object> expected = describeFeed();

        scenario.restore("d0", backups.get(savedStepCount));
        scenario.startAndResume("d0");
        scenario.runForMs(1_000);

        assertThat(describeFeed()).isEqualTo(expected);
        for (int index = 0; index < revisions.size(); index++) {
            reviseFeed(index, revisions.get(index));
            assertThat(describeFeed()).isEqualTo(expected);
        }
        scenario.finish();
    }

    @Test
    void releaseIncludesRecoveredReplacementThatIsStillCommitting() {
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.reserve("feed", 1_000);
        reserve(
                "replacement",
                ReservationRequest.newBuilder().setReplaces("feed").setMbps(2_000));
        restoreWithoutAcknowledgements(backup);

        ClientCall<FeedStatus> release =
                startCall((broker, callback) -> broker.releaseFeed(CUSTOMER, "feed", callback));
        deliverAcknowledgements();

        assertThat(release.getValue().getFeed().getReleased()).isTrue();
        assertThat(getPhase("replacement")).isEqualTo(Phase.RELEASED);
        assertThat(getFeed().feed().getReleased()).isTrue();
        scenario.finish();
    }

    @Test
    void revisionIncludesRecoveredExtensionThatIsStillCommitting() {
        scenario.reserve("feed", 1_000);
        Snapshot backup = scenario.createSnapshot("d0");
        reserve(
                "extension",
                ReservationRequest.newBuilder().setExtendedRequestId("feed").setDurationS(600));
        restoreWithoutAcknowledgements(backup);

        ClientCall<GroupStatus> group =
                startGroup(Map.of(), FeedRevision.newBuilder().setMbps(2_000));
        deliverAcknowledgements();

        assertThat(group.getValue().getReservationsCount()).isEqualTo(2);
        assertThat(getFeed().listBooked()).extracting(Reservation::getMbps).containsExactly(2_000L, 2_000L);
        scenario.finish();
    }

    @Test
    void releaseOfRevisedReservationWaitsForItsRecoveredReplacement() {
        scenario.reserve("feed", 1_000);
        Snapshot backup = scenario.createSnapshot("d0");
        reviseFeed(0, FeedRevision.newBuilder().setMbps(2_000).build());
        restoreWithoutAcknowledgements(backup);

        ClientCall<Reservation> release = scenario.checker.release("d0", "feed");
        deliverAcknowledgements();

        assertThat(release.getValue().getReleasePending()).isFalse();
        assertThat(getPhase("feed:r0")).isEqualTo(Phase.RELEASED);
        scenario.finish();
    }

    @Test
    void recoveredReleaseOfBackupDoesNotReleaseTheFeed() {
        Snapshot backup = scenario.createSnapshot("d0");
        ReservationRequest request = scenario.createRequest(1_000);
        scenario.await(scenario.checker.reserveGroup(
                "d0",
                "pair",
                Map.of(
                        "feed",
                        request,
                        "backup",
                        request.toBuilder().setDiverseFrom("feed").build())));
        reviseFeed(0, FeedRevision.newBuilder().setBackup(false).build());
        List<Object> expected = describeFeed();

        restoreOrigin(backup);

        assertThat(describeFeed()).isEqualTo(expected);
        scenario.finish();
    }

    @Test
    void feedCanBeReadAndReleasedButNotRevisedWhileAwaitingResume() {
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.reserve("feed", 1_000);
        scenario.restore("d0", backup);
        scenario.start("d0");
        scenario.runForMs(10_000);

        assertThat(getFeed().listBooked()).hasSize(1);
        assertFailure(startRevision(0, FeedRevision.newBuilder().setMbps(2_000).build()), Reply.Kind.UNAVAILABLE);
        this.<FeedStatus>callOrigin((broker, callback) -> broker.releaseFeed(CUSTOMER, "feed", callback));
        assertThat(getPhase("feed")).isEqualTo(Phase.RELEASED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryOfLostRevisionReturnsItsOutcomeAndKeepsLaterChanges(boolean released) {
        scenario.reserve("feed", 1_000);
        Snapshot backup = scenario.createSnapshot("d0");
        List<FeedRevision> revisions = List.of(
                FeedRevision.newBuilder().setBackup(true).build(),
                createLabelRevision("first").setMbps(2_000).setBackup(false).build(),
                FeedRevision.newBuilder().setExtendS(600).build(),
                createLabelRevision("second").setMbps(3_000).build());
        List<Long> expectedCostsMicros = new ArrayList<>();
        for (int index = 0; index < revisions.size(); index++) {
            expectedCostsMicros.add(reviseFeed(index, revisions.get(index)).getCostMicros());
        }
        if (released) {
            this.<FeedStatus>callOrigin((broker, callback) -> broker.releaseFeed(CUSTOMER, "feed", callback));
        }
        List<Object> expected = describeFeed();

        restoreOrigin(backup);

        assertThat(this.<GroupStatus>callOrigin(
                        (broker, callback) -> broker.getRevision(CUSTOMER, "feed", "r1", callback)))
                .returns(1, GroupStatus::getFeedsCount)
                .returns(expectedCostsMicros.get(1), GroupStatus::getCostMicros);
        for (int index = revisions.size() - 1; index >= 0; index--) {
            assertThat(reviseFeed(index, revisions.get(index)).getCostMicros())
                    .isEqualTo(expectedCostsMicros.get(index));
            assertThat(describeFeed()).isEqualTo(expected);
        }
        assertThat(getFeed().feed().getLabelsMap()).isEqualTo(Map.of("name", "second"));
        scenario.finish();
    }

    @Test
    void retryOfLostRevisionThatOnlyReleasedKeepsItsCostAndTheLaterBackup() {
        scenario.reserve("feed", 1_000);
        Snapshot backup = scenario.createSnapshot("d0");
        FeedRevision removal = FeedRevision.newBuilder().setBackup(false).build();
        reviseFeed(0, FeedRevision.newBuilder().setBackup(true).build());
        long expectedMicros = reviseFeed(1, removal).getCostMicros();
        reviseFeed(
                2, FeedRevision.newBuilder().setBackup(true).setBackupMbps(500).build());
        List<Object> expected = describeFeed();

        restoreOrigin(backup);

        assertThat(reviseFeed(1, removal).getCostMicros()).isEqualTo(expectedMicros);
        assertThat(describeFeed()).isEqualTo(expected);
        scenario.finish();
    }

    @Test
    void releaseWaitsForABackupThatAnUnreachableNeighbourMayReturn() {
        scenario.reserve("feed", 1_000);
        scenario.dropSignals("d1", "d0", Signal.Type.HELD);
        ClientCall<Reservation> request = scenario.checker.reserve(
                "d0",
                "backup",
                scenario.createRequest(1_000).toBuilder().setDiverseFrom("feed").build());
        scenario.runForMs(100);
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.deliverAllSignals();
        assertThat(scenario.await(request).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
        scenario.stop("d1");
        scenario.restore("d0", backup);
        scenario.start("d0");
        scenario.runForMs(10_000);
        scenario.checker.resume("d0", /* force= */ true);
        scenario.runForMs(1_000);

        assertFailure(
                this.<FeedStatus>startCall((broker, callback) -> broker.releaseFeed(CUSTOMER, "feed", callback)),
                Reply.Kind.UNAVAILABLE);

        scenario.start("d1");
        scenario.runForMs(20_000);
        this.<FeedStatus>callOrigin((broker, callback) -> broker.releaseFeed(CUSTOMER, "feed", callback));
        assertThat(getPhase("backup")).isEqualTo(Phase.RELEASED);
        scenario.finish();
    }

    @Test
    void lostRevisionIdWithOtherParametersIsRejected() {
        scenario.reserve("feed", 1_000);
        Snapshot backup = scenario.createSnapshot("d0");
        reviseFeed(0, FeedRevision.newBuilder().setMbps(2_000).build());
        restoreOrigin(backup);

        assertFailure(
                startRevision(0, FeedRevision.newBuilder().setMbps(3_000).build()), Reply.Kind.PARAMETER_MISMATCH);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryOfLostGroupSkipsRevisionThatBoughtNothingAndWasSuperseded(boolean supersededAfterRestore) {
        scenario.reserve("feed", 1_000);
        Snapshot backup = scenario.createSnapshot("d0");
        Map<String, ReservationRequest> requests = Map.of("other", scenario.createRequest(1_000));
        FeedRevision.Builder revision = FeedRevision.newBuilder().setMbps(1_000);
        long expectedCostMicros =
                scenario.await(startGroup(requests, revision)).getValue().getCostMicros();
        if (supersededAfterRestore) {
            restoreOrigin(backup);
        }
        reviseFeed(0, FeedRevision.newBuilder().setMbps(2_000).build());
        List<Object> expected = describeFeed();
        if (!supersededAfterRestore) {
            restoreOrigin(backup);
        }

        assertThat(scenario.await(startGroup(requests, revision)).getValue())
                .returns(1, GroupStatus::getReservationsCount)
                .returns(expectedCostMicros, GroupStatus::getCostMicros);
        assertThat(describeFeed()).isEqualTo(expected);
        scenario.finish();
    }

    @Test
    void revisionThatWasUndecidedInTheBackupKeepsLaterChanges() {
        scenario.reserve("feed", 1_000);
        scenario.dropSignals("d2", "d0", Signal.Type.HELD);
        ClientCall<GroupStatus> revision =
                startRevision(1, FeedRevision.newBuilder().setExtendS(600).build());
        Snapshot backup = scenario.createSnapshot("d0");
        assertThat(revision.isAnswered()).isFalse();
        scenario.deliverAllSignals();
        assertThat(scenario.await(revision).getValue().getFeedsCount()).isOne();
        reviseFeed(0, FeedRevision.newBuilder().setExtendS(900).build());
        List<Object> expected = describeFeed();

        restoreOrigin(backup);

        assertThat(describeFeed()).isEqualTo(expected);
        scenario.finish();
    }

    @Test
    void recoveryCompletesTheReleasesOfCommittedRevision() {
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.reserve("feed", 1_000);
        reviseFeed(0, FeedRevision.newBuilder().setBackup(true).build());
        dropAcknowledgements();
        startRevision(
                1, FeedRevision.newBuilder().setMbps(2_000).setBackup(false).build());
        scenario.runForMs(500);
        restoreOrigin(backup);
        deliverAcknowledgements();

        assertThat(getFeed().listBooked()).extracting(Reservation::getRequestId).containsExactly("feed:r1");
        scenario.finish();
    }

    /** With {@code confirmed}, the write-off follows the restore. Otherwise it ends the revision before the restore. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryOfLostRevisionIsAnsweredAfterWriteOff(boolean confirmed) {
        scenario.reserve("feed", 1_000);
        Snapshot backup = scenario.createSnapshot("d0");
        FeedRevision revision = FeedRevision.newBuilder().setBackup(true).build();
        if (confirmed) {
            reviseFeed(0, revision);
        }
        scenario.dropSignals("d2", "d1", Signal.Type.COMMITTED);
        if (confirmed) {
            restoreWithoutAcknowledgements(backup);
        } else {
            startRevision(0, revision);
            scenario.runForMs(500);
        }
        scenario.stop("d2");
        scenario.runForMs(1_000);
        scenario.await(scenario.checker.<WriteOffResult>callLeader(
                "d1", (node, callback) -> node.getBroker().writeOff("operator", "d2", "insolvent", callback)));
        scenario.deliverAllSignals();
        scenario.runForMs(5_000);
        if (!confirmed) {
            scenario.start("d2");
            restoreOrigin(backup);
        }

        assertThat(scenario.await(startRevision(0, revision)).getValue().getReservationsList())
                .singleElement()
                .returns(Phase.RELEASED, Reservation::getPhase)
                .returns(!confirmed, Reservation::getNeverConfirmed);
    }

    /** The primary and the backup return from different neighbours, and so in any order. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void randomRevisionsKeepTheirOutcomesAcrossRestore(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Snapshot> backups = new ArrayList<>(List.of(scenario.createSnapshot("d0")));
        reserve("feed", scenario.createRequest(1_000).toBuilder().setStartS(FeedScenario.START_S));
        List<FeedRevision> revisions = new ArrayList<>();
        Map<Integer, Long> expectedCostsMicrosByIndex = new LinkedHashMap<>();
        for (int index = 0; index < 6; index++) {
            backups.add(scenario.createSnapshot("d0"));
            revisions.add(createRandomRevision(random));
            GroupStatus result = reviseFeed(index, revisions.getLast());
            if (result.getReservationsCount() > 0 || result.getCostMicros() != 0) {
                expectedCostsMicrosByIndex.put(index, result.getCostMicros());
            }
        }
        if (random.nextInt(4) == 0) {
            this.<FeedStatus>callOrigin((broker, callback) -> broker.releaseFeed(CUSTOMER, "feed", callback));
        }
        List<Object> expected = describeFeed();

        restoreOrigin(backups.get(random.nextInt(backups.size())));

        assertThat(describeFeed()).as("revisions=%s", revisions).isEqualTo(expected);
        expectedCostsMicrosByIndex.forEach((index, costMicros) -> assertThat(
                        reviseFeed(index, revisions.get(index)).getCostMicros())
                .isEqualTo(costMicros));
        assertThat(describeFeed()).isEqualTo(expected);
        scenario.finish();
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("simulation.seedCount", 100));
    }

    private static FeedRevision createRandomRevision(SplittableRandom random) {
        FeedRevision.Builder revision = FeedRevision.newBuilder();
        switch (random.nextInt(5)) {
            case 0 -> revision.setExtendS(1_800);
            case 1 -> revision.setStartS(FeedScenario.START_S + 1_800L * random.nextInt(4));
            case 2 -> revision.setDurationS(1_800L * random.nextInt(1, 4));
            case 3 -> revision.setMbps(1_000L * random.nextInt(1, 4));
            default -> {}
        }
        if (random.nextBoolean()) {
            revision.setBackup(random.nextBoolean());
        }
        return revision.build();
    }

    private static FeedRevision.Builder createLabelRevision(String name) {
        return FeedRevision.newBuilder()
                .setLabels(FeedRevision.Labels.newBuilder().putValues("name", name));
    }

    private void restoreOrigin(Snapshot backup) {
        scenario.restore("d0", backup);
        scenario.startAndResume("d0");
    }

    /** Leaves every recovered reservation in the phase {@code COMMITTING}. */
    private void restoreWithoutAcknowledgements(Snapshot backup) {
        dropAcknowledgements();
        restoreOrigin(backup);
    }

    private void dropAcknowledgements() {
        scenario.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.matches("d1", "d0", Signal.Type.COMMITTED)
                        || envelope.matches("d2", "d0", Signal.Type.COMMITTED));
    }

    private void deliverAcknowledgements() {
        scenario.runForMs(100);
        scenario.deliverAllSignals();
        scenario.runForMs(10_000);
    }

    private void reserve(String requestId, ReservationRequest.Builder request) {
        assertThat(scenario.await(scenario.checker.reserve("d0", requestId, request.build()))
                        .getValue()
                        .getPhase())
                .isEqualTo(Phase.CONFIRMED);
    }

    private GroupStatus reviseFeed(int index, FeedRevision revision) {
        GroupStatus result = scenario.await(startRevision(index, revision)).getValue();
        assertThat(result.getFeedsCount()).isOne();
        return result;
    }

    private ClientCall<GroupStatus> startRevision(int index, FeedRevision revision) {
        return startCall((broker, callback) -> broker.reviseFeed(CUSTOMER, "feed", "r" + index, revision, callback));
    }

    private ClientCall<GroupStatus> startGroup(
            Map<String, ReservationRequest> requests, FeedRevision.Builder revision) {
        return startCall((broker, callback) ->
                broker.reserveGroup(CUSTOMER, "group", requests, Map.of("feed", revision.build()), callback));
    }

    private <T> ClientCall<T> startCall(BiConsumer<BrokerService, Consumer<Reply<T>>> invocation) {
        return scenario.checker.callLeader("d0", (node, callback) -> invocation.accept(node.getBroker(), callback));
    }

    private <T> T callOrigin(BiConsumer<BrokerService, Consumer<Reply<T>>> invocation) {
        return scenario.await(startCall(invocation)).getValue();
    }

    private void assertFailure(ClientCall<?> call, Reply.Kind expectedKind) {
        assertThat(scenario.await(call).getReply())
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.kind()).isEqualTo(expectedKind));
    }

    private Phase getPhase(String requestId) {
        return this.<Reservation>callOrigin((broker, callback) -> broker.getReservation(CUSTOMER, requestId, callback))
                .getPhase();
    }

    private FeedState getFeed() {
        return new FeedState(
                this.<FeedStatus>callOrigin((broker, callback) -> broker.getFeed(CUSTOMER, "feed", callback)));
    }

    private List<Object> describeFeed() {
        FeedState feed = getFeed();
        return List.of(
                feed.getIntent(),
                feed.feed().getReleased(),
                feed.getNetMicros(),
                feed.listBooked().stream().map(Reservation::getRequestId).toList());
    }
}
