package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.DepositScenario.createPath;
import static io.bwbroker.simulation.scenario.DepositScenario.createRequest;
import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the deposits of an origin contain, and their size. */
class DepositContentTest {
    private final DepositScenario deposits = new DepositScenario();
    private final RollbackScenario scenario = deposits.scenario;

    @Test
    void protectedFeedThatIsExtendedAndReleasedDepositsAtMostTwoKilobytes() {
        Map<Long, DepositChunk> chunksById = new HashMap<>();
        scenario.rewriteBorderMessages(
                "d0",
                message -> message.getDepositBatch()
                        .getChunksList()
                        .forEach(chunk -> chunksById.put(chunk.getId(), chunk)));
        String feedId = "round-12-camera-104";

        deposits.reserve(feedId, createRequest("z", 5_000).setProtectable(true).putLabels("match", "match-12-13"))
                .getValue();
        deposits.reviseFeed(feedId, "protect", FeedRevision.newBuilder().setBackup(true))
                .getValue();
        deposits.reviseFeed(feedId, "extra-time", FeedRevision.newBuilder().setExtendS(1_800))
                .getValue();
        deposits.releaseFeed(feedId).getValue();
        scenario.finish();

        assertThat(chunksById.values().stream()
                        .mapToInt(DepositChunk::getSerializedSize)
                        .sum())
                .isBetween(1, 2_048);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void feedKeepsTheFixedPathOfItsTerminatedPrimary(String lateNeighbourId) {
        Snapshot backup = scenario.createSnapshot("d0");
        Path fixedPath = createPath("b");
        deposits.reserve("feed", createRequest("z", 1_000).setPath(fixedPath));
        deposits.reserve("spare", createRequest("z", 1_000).setDiverseFrom("feed"));
        String reservationId = CheckedClient.getReservationId("d0", "feed");
        deposits.<Termination>callBroker(
                "b", (broker, callback) -> broker.terminate("operator", reservationId, "unpaid", callback));

        restoreOrigin(backup, lateNeighbourId);

        assertThat(deposits.getFeed("feed").feed().getPrimaryConstraints().getPath())
                .isEqualTo(fixedPath);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void feedListsTheReleasedReservationThatHasCarriedItsExtraTime(String lateNeighbourId) {
        Snapshot backup = scenario.createSnapshot("d0");
        deposits.reserve("feed", createRequest("z", 1_000));
        deposits.reserve(
                "extra",
                ReservationRequest.newBuilder().setExtendedRequestId("feed").setDurationS(900));
        deposits.reviseFeed("feed", "move", FeedRevision.newBuilder().setStartS(START_S + 4_650));
        scenario.runForMs(1_000);
        scenario.await(scenario.checker.release("d0", "feed:move")).getValue();
        FeedState expected = deposits.getFeed("feed");

        restoreOrigin(backup, lateNeighbourId);

        FeedState actual = deposits.getFeed("feed");
        assertThat(actual.feed().getRequestIdsList())
                .containsExactlyInAnyOrderElementsOf(expected.feed().getRequestIdsList())
                .contains("feed:move");
        assertThat(actual.getNetMicros()).isEqualTo(expected.getNetMicros());
    }

    @ParameterizedTest
    @ValueSource(strings = {"d0", "a", "z"})
    void decisionsWithoutAChargeReturnOnce(String domainId) {
        scenario.changeConfig(
                "z",
                ConfigChange.newBuilder()
                        .setSetCapacity(FederationSpec.createCapacity(FederationSpec.getDestination("z"), 15_000)));
        Snapshot emptyBackup = scenario.createSnapshot(domainId);
        scenario.dropSignals("a", "z", Signal.Type.HOLD);
        scenario.checker.reserve(
                "d0", "held", createRequest("z", 1_000).setPath(createPath("a")).build());
        Snapshot backupWithHold = scenario.createSnapshot(domainId);
        scenario.runForMs(20_000);
        scenario.deliverAllSignals();
        deposits.reserve("large", createRequest("z", 30_000));
        deposits.reserve("fills", createRequest("z", 15_000).setPath(createPath("a")));
        deposits.reserve("refused", createRequest("z", 15_000).setPath(createPath("a")));
        deposits.reserve("last", createRequest("z", 1_000).setPath(createPath("a")));
        scenario.runForMs(2_000);
        List<Decision> expected = listUnchargedDecisions(domainId);
        assertThat(expected).isNotEmpty();

        for (Snapshot backup : List.of(backupWithHold, emptyBackup, backupWithHold)) {
            deposits.restoreDomain(domainId, backup);
            scenario.runForMs(15_000);

            assertThat(listUnchargedDecisions(domainId)).containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void eventsOfAnOutageReturnInTheirOrder(boolean backupHasFeed, boolean releasesFeed) {
        Snapshot backup = scenario.createSnapshot("d0");
        String linkId = deposits.reserve("feed", createRequest("z", 1_000).setReroutePercent(1_000))
                .getValue()
                .getPath(0);
        if (backupHasFeed) {
            backup = scenario.createSnapshot("d0");
        }
        declareOutage(linkId);
        if (releasesFeed) {
            deposits.releaseFeed("feed").getValue();
        }
        List<String> expected = listEvents();
        assertThat(expected)
                .anyMatch(event -> event.startsWith("IMPAIRED"))
                .anyMatch(event -> event.startsWith("RESTORED"));

        deposits.restoreDomain("d0", backup);
        scenario.runForMs(10_000);

        assertThat(listEvents()).containsExactlyElementsOf(expected);
    }

    /** With {@code hasLateWitness}, a returns the feed's record before b returns the deposits. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void eventsOfAWithdrawnOutageReturnOnce(boolean releasesFeed, boolean hasLateWitness) {
        if (hasLateWitness) {
            scenario.pinWitnesses("d0", "b").getValue();
            scenario.runForMs(1_000);
        }
        Snapshot backup = scenario.createSnapshot("d0");
        deposits.reserve("feed", createRequest("z", 1_000).setPath(createPath("a")));
        declareOutage("a");
        deposits.<Boolean>callBroker("a", (broker, callback) -> broker.withdrawOutage("operator", "cut", callback));
        scenario.runForMs(3_000);
        if (releasesFeed) {
            deposits.releaseFeed("feed").getValue();
        }
        List<String> expected = listEvents();

        if (hasLateWitness) {
            restoreOrigin(backup, "b");
        } else {
            deposits.restoreDomain("d0", backup);
        }
        scenario.runForMs(10_000);

        assertThat(listEvents()).containsExactlyElementsOf(expected).anyMatch(event -> event.startsWith("RESTORED"));
    }

    @Test
    void groupCommitsNoMemberBeforeItsLocalMemberIsDeposited() {
        Snapshot backup = scenario.createSnapshot("d0");
        deposits.dropDepositsTo("a", "b");
        Map<String, ReservationRequest> members = Map.of(
                "local",
                createRequest("d0", 1_000).build(),
                "remote",
                createRequest("z", 1_000).build());
        scenario.checker.<GroupStatus>callLeader(
                "d0",
                (node, callback) ->
                        node.getBroker().reserveGroup(CheckedClient.CUSTOMER, "group", members, Map.of(), callback));
        scenario.runForMs(200);
        scenario.restore("d0", backup);
        deposits.dropDepositsTo();

        scenario.startAndResume("d0");

        assertThat(scenario.getCounts("d0").getChargeCount()).isZero();
        scenario.finish();
    }

    /** The origin loses its data after the reroute's commit, and before its event {@code RESTORED}. */
    @Test
    void rerouteThatARecoveryConfirmsRestoresItsFeed() {
        Snapshot backup = scenario.createSnapshot("d0");
        String linkId = deposits.reserve("feed", createRequest("z", 1_000).setReroutePercent(1_000))
                .getValue()
                .getPath(0);
        scenario.dropSignals(linkId.equals("a") ? "b" : "a", "d0", Signal.Type.COMMITTED);
        declareOutage(linkId);
        scenario.stop("d0");
        scenario.deliverAllSignals();

        deposits.restoreDomain("d0", backup);
        scenario.runForMs(10_000);

        assertThat(listEvents())
                .filteredOn(event -> event.startsWith("IMPAIRED") || event.startsWith("RESTORED"))
                .containsExactly("IMPAIRED feed outage " + linkId, "RESTORED feed reroute " + linkId);
    }

    /** The first recovery leaves the event of the lasting outage to the link's owner. */
    @Test
    void laterRecoveryDoesNotRepeatTheEventOfAnEndedOutage() {
        deposits.reserve("feed", createRequest("z", 1_000).setPath(createPath("a")));
        Snapshot backup = scenario.createSnapshot("d0");
        declareOutage("a");
        deposits.restoreDomain("d0", backup);
        scenario.runForMs(5_000);
        deposits.<Boolean>callBroker("a", (broker, callback) -> broker.withdrawOutage("operator", "cut", callback));
        scenario.runForMs(3_000);
        backup = scenario.createSnapshot("d0");
        deposits.reserve(
                        "larger",
                        ReservationRequest.newBuilder().setReplaces("feed").setMbps(2_000))
                .getValue();
        List<String> expected = listEvents();

        deposits.restoreDomain("d0", backup);
        scenario.runForMs(5_000);

        assertThat(listEvents()).containsExactlyElementsOf(expected);
    }

    /** The feed's only reservation is released at its end, so the link's owner has no notice to repeat. */
    @ParameterizedTest
    @CsvSource({"false, a", "false, b", "true, a", "true, b"})
    void extensionRestoresAFeedThatHadEndedImpaired(boolean backupHasFeed, String lateNeighbourId) {
        Snapshot backup = scenario.createSnapshot("d0");
        long startS = Scheduler.EPOCH_MS / 1000;
        deposits.reserve(
                        "feed",
                        createRequest("z", 1_000)
                                .setStartS(startS)
                                .setDurationS(30)
                                .setPath(createPath("a")))
                .getValue();
        if (backupHasFeed) {
            backup = scenario.createSnapshot("d0");
        }
        declareOutage("z", FederationSpec.getDestination("z"), startS, startS + 30);
        scenario.runForMs(40_000);

        restoreOrigin(backup, lateNeighbourId);
        deposits.reviseFeed("feed", "extra", FeedRevision.newBuilder().setExtendS(600))
                .getValue();

        assertThat(listOutageEventTypes()).containsExactly("IMPAIRED", "RESTORED");
    }

    /** The repair crosses b, so its {@code RESTORED} can return before the {@code IMPAIRED} of the terminated reservation. */
    @ParameterizedTest
    @CsvSource({"false, a", "false, b", "true, a", "true, b"})
    void repairRestoresAFeedThatWasTerminatedWhileImpaired(boolean repairsBeforeLoss, String lateNeighbourId) {
        Snapshot backup = scenario.createSnapshot("d0");
        deposits.reserve("feed", createRequest("z", 1_000).setPath(createPath("a")));
        deposits.reviseFeed("feed", "extra", FeedRevision.newBuilder().setExtendS(600))
                .getValue();
        declareOutage("z", FederationSpec.getDestination("z"), START_S, START_S + 60);
        String reservationId = CheckedClient.getReservationId("d0", "feed");
        deposits.<Termination>callBroker(
                "a", (broker, callback) -> broker.terminate("operator", reservationId, "unpaid", callback));
        deposits.<Boolean>callBroker("z", (broker, callback) -> broker.withdrawOutage("operator", "cut", callback));
        FeedRevision.Builder repair = FeedRevision.newBuilder().setPath(createPath("b"));
        if (repairsBeforeLoss) {
            deposits.reviseFeed("feed", "repair", repair).getValue();
        }

        restoreOrigin(backup, lateNeighbourId);
        deposits.reviseFeed("feed", "repair", repair).getValue();
        scenario.runForMs(5_000);

        assertThat(listOutageEventTypes()).containsOnlyOnce("IMPAIRED").endsWith("RESTORED");
    }

    private List<String> listOutageEventTypes() {
        return listEvents().stream()
                .map(event -> event.substring(0, event.indexOf(' ')))
                .filter(type -> type.equals("IMPAIRED") || type.equals("RESTORED"))
                .toList();
    }

    private void declareOutage(String linkId) {
        declareOutage(linkId, linkId, START_S, START_S + 3_600);
    }

    private void declareOutage(String ownerId, String linkId, long startS, long endS) {
        Outage outage = Outage.newBuilder()
                .setId("cut")
                .setLink(linkId)
                .setStartS(startS)
                .setEndS(endS)
                .build();
        deposits.<Outage>callBroker(ownerId, (broker, callback) -> broker.putOutage("operator", outage, callback));
        scenario.runForMs(3_000);
    }

    private List<String> listEvents() {
        return deposits.getHistory("d0").listEvents(CheckedClient.CUSTOMER, 0, 100).stream()
                .filter(event -> event.getType() != Event.Type.REFUSED)
                .map(event -> String.join(
                        " ", event.getType().name(), event.getRequestId(), event.getCause(), event.getLink()))
                .toList();
    }

    private List<Decision> listUnchargedDecisions(String domainId) {
        List<Decision> decisions = new ArrayList<>();
        deposits.getHistory(domainId)
                .scanDecisions(
                        0,
                        decision -> decision.getReservationId().endsWith("/fills")
                                || decisions.add(decision.toBuilder().clearSeq().build()));
        return decisions;
    }

    private void restoreOrigin(Snapshot backup, String lateNeighbourId) {
        scenario.runForMs(2_000);
        scenario.restore("d0", backup);
        scenario.stop(lateNeighbourId);
        scenario.start("d0");
        scenario.runForMs(2_000);
        scenario.start(lateNeighbourId);
        scenario.runForMs(10_000);
        scenario.await(scenario.checker.resume("d0", false)).getValue();
    }
}
