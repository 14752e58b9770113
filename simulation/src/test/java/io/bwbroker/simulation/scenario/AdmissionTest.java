package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.SignalNetwork;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Releases, groups and reroutes wait for the same window as setups. */
class AdmissionTest {
    private static final int WINDOW_SIZE = 8;

    private final Scenario scenario = new Scenario(
            Scenario.createChain().addLink("spare", "d1", "d0", Scenario.CAPACITY_MBPS),
            new BrokerOptions(WINDOW_SIZE, 50, 1_000_000, 60_000),
            Set.of());
    private final SignalNetwork network = scenario.federation.getNetwork();

    /** The releases are 90 s of work for d1, and the leader of {@code failingDomainId} crashes after 80 s. */
    @ParameterizedTest
    @ValueSource(strings = {"", "d0", "d1", "d2"})
    void waitingReleaseKeepsTheTimeOfItsCallInEveryDomain(String failingDomainId) {
        List<String> requestIds = reserveAll(150);
        network.setProcessingTimeUs("d1", 300_000);
        requestIds.forEach(id -> scenario.client.release(scenario.getLeader("d0"), id));
        scenario.runUntilSettled();
        long releasedAtS = findReservation("r0").getReleasedAtS();
        assertThat(scenario.listSent("d0", "d1", Signal.Type.RELEASE)).hasSize(WINDOW_SIZE);

        scenario.runForMs(80_000);
        assertThat(findReservation("r149").getPhase()).isEqualTo(Reservation.Phase.RELEASING);
        if (!failingDomainId.isEmpty()) {
            scenario.crashLeader(failingDomainId);
        }
        scenario.runForMs(80_000);

        if (failingDomainId.isEmpty()) {
            assertThat(scenario.listSent("d0", "d1", Signal.Type.RELEASE)).hasSizeLessThan(150 + WINDOW_SIZE);
        }
        assertThat(requestIds).map(this::findReservation).allSatisfy(released -> {
            assertThat(released.getPhase()).isEqualTo(Reservation.Phase.RELEASED);
            assertThat(List.of("d0", "d1", "d2"))
                    .map(domainId -> getReleasedAtS(domainId, released))
                    .containsOnly(releasedAtS);
        });
    }

    /** The client repeats its call every 7 s, or after a pause of 49 s, which ends the claim to the first call's time. */
    @ParameterizedTest
    @CsvSource({
        "false, 1, 3, 0",
        "true, 1, 3, 0",
        "false, 15, 7, 0",
        "true, 15, 7, 0",
        "false, 2, 49, 98",
        "true, 2, 49, 98"
    })
    void releaseBehindAnotherChangeKeepsTheTimeOfItsCall(
            boolean releasesFeed, int callCount, int intervalS, int expectedDelayS) {
        reserveAll(1);
        scenario.blockCommits("d2");
        scenario.client.reviseFeed(
                scenario.getLeader("d0"),
                "r0",
                "wider",
                FeedRevision.newBuilder().setMbps(2).build());
        scenario.runForMs(2_000);
        long calledAtS = getNowS();
        Runnable release = releasesFeed
                ? () -> scenario.client.releaseFeed(scenario.getLeader("d0"), "r0")
                : () -> scenario.client.release(scenario.getLeader("d0"), "r0");
        for (int callIndex = 0; callIndex < callCount; callIndex++) {
            release.run();
            scenario.runForMs(intervalS * 1_000L);
        }
        assertThat(findReservation("r0").getPhase()).isEqualTo(Reservation.Phase.CONFIRMED);
        scenario.getGroup("d2").setCommitsBlocked(false);
        release.run();
        scenario.finishAndExpect("r0", Reservation.Phase.RELEASED);

        Reservation replacement = findReservation(findReservation("r0").getReplacedBy());
        assertThat(replacement.getPhase()).isEqualTo(Reservation.Phase.RELEASED);
        assertThat(List.of("d0", "d1", "d2"))
                .map(domainId -> getReleasedAtS(domainId, replacement))
                .containsOnly(calledAtS + expectedDelayS);
    }

    /** The leader crashes during the first call, or after its timeout. */
    @ParameterizedTest
    @CsvSource({"false, 2", "true, 2", "false, 8", "true, 8"})
    void releaseBehindAnotherChangeKeepsItsTimeAcrossAFailover(boolean releasesFeed, int crashDelayS) {
        reserveAll(1);
        startBlockedRevision(FeedRevision.newBuilder().setMbps(2));
        long calledAtS = getNowS();
        release("r0", releasesFeed);
        scenario.runForMs(crashDelayS * 1_000L);
        scenario.crashLeader("d0");
        scenario.runForMs(5_000);
        scenario.getGroup("d2").setCommitsBlocked(false);
        release("r0", releasesFeed);
        scenario.finishAndExpect("r0", Reservation.Phase.RELEASED);

        assertReleasedAt(findReservation("r0").getReplacedBy(), calledAtS);
    }

    /** The node sheds the call three times, 20 s apart. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void shedReleaseKeepsItsTime(boolean releasesFeed, boolean failsOver) {
        reserveAll(1);
        long calledAtS = getNowS();
        for (int callIndex = 0; callIndex < 3; callIndex++) {
            SimulatedNode leader = scenario.getLeader("d0");
            leader.execute(() -> leader.getBroker().recordShedRelease(CheckedClient.CUSTOMER, "r0", releasesFeed));
            scenario.runForMs(20_000);
        }
        assertThat(findReservation("r0").getPhase()).isEqualTo(Reservation.Phase.CONFIRMED);
        if (failsOver) {
            scenario.crashLeader("d0");
        }
        release("r0", releasesFeed);
        scenario.finishAndExpect("r0", Reservation.Phase.RELEASED);

        assertReleasedAt("r0", calledAtS);
    }

    /** A revision has merged the extra time with the match. The failover comes while the remainder is undecided. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void releaseThatBuysARemainderKeepsItsTime(boolean waitsForChange, boolean failsOver) {
        ReservationRequest match = Scenario.createRequest("d0", "d2", 1).toBuilder()
                .setStartS(FeedScenario.START_S)
                .setDurationS(3_600)
                .build();
        scenario.reserve("r0", match.toBuilder());
        scenario.reserve(
                "extra",
                ReservationRequest.newBuilder().setExtendedRequestId("r0").setDurationS(1_800));
        scenario.client.reviseFeed(
                scenario.getLeader("d0"),
                "r0",
                "later",
                FeedRevision.newBuilder()
                        .setStartS(FeedScenario.START_S + 1_800)
                        .build());
        scenario.runForMs(2_000);
        if (waitsForChange) {
            startBlockedRevision(FeedRevision.newBuilder().setMbps(2));
        }
        long calledAtS = getNowS();
        for (int callIndex = 0; waitsForChange && callIndex < 10; callIndex++) {
            release("extra", /* releasesFeed= */ false);
            scenario.runForMs(7_000);
        }
        scenario.getGroup("d2").setCommitsBlocked(false);
        scenario.runForMs(waitsForChange ? 5_000 : 0);
        if (failsOver) {
            scenario.blockCommits("d2");
        }
        release("extra", /* releasesFeed= */ false);
        scenario.runForMs(10_000);
        if (failsOver) {
            scenario.crashLeader("d0");
        }
        scenario.finishAndExpect("extra", Reservation.Phase.RELEASED);

        Map<String, Reservation> reservations = scenario.getModel("d0").getReservations();
        Reservation remainder = reservations.values().stream()
                .filter(reservation -> reservation.getGroupId().contains("/release-"))
                .collect(MoreCollectors.onlyElement());
        assertThat(remainder.getPhase()).isEqualTo(Reservation.Phase.CONFIRMED);
        assertReleasedAt(remainder.getRequest().getReplaces(), calledAtS);
    }

    @Test
    void expiredReleaseHasNoEffectAndDatesNoLaterPurchaseBack() {
        reserveAll(1);
        scenario.blockCommits("d2");
        scenario.client.reviseFeed(
                scenario.getLeader("d0"),
                "r0",
                "wider",
                FeedRevision.newBuilder().setMbps(2).build());
        scenario.runUntilSettled();
        scenario.client.releaseFeed(scenario.getLeader("d0"), "r0");
        scenario.runForMs(7_000);
        scenario.getGroup("d2").setCommitsBlocked(false);
        scenario.runForMs(5_000);
        long revisedAtS = getNowS();
        ClientCall<GroupStatus> revision = scenario.client.reviseFeed(
                scenario.getLeader("d0"),
                "r0",
                "widest",
                FeedRevision.newBuilder().setMbps(3).build());
        scenario.runForMs(5_000);
        scenario.client.releaseFeed(scenario.getLeader("d0"), "r0");
        scenario.runUntilSettled();

        Reservation last =
                findReservation(revision.getValue().getReservations(0).getRequestId());
        assertThat(last.getReleasedAtS()).isEqualTo(revisedAtS);
    }

    @Test
    void newLeaderContinuesWaitingReleases() {
        List<String> requestIds = reserveAll(200);
        network.setProcessingTimeUs("d1", 10_000);
        requestIds.forEach(id -> scenario.client.release(scenario.getLeader("d0"), id));
        scenario.runUntilSettled();
        scenario.crashLeader("d0");

        scenario.finishAndExpect("r199", Reservation.Phase.RELEASED);
        assertThat(scenario.listSent("d0", "d1", Signal.Type.RELEASE)).hasSizeLessThan(200 + 3 * WINDOW_SIZE);
    }

    @Test
    void otherCustomerPassesWaitingReleases() {
        List<String> requestIds = reserveAll(200);
        network.setProcessingTimeUs("d1", 10_000);
        requestIds.forEach(id -> scenario.client.release(scenario.getLeader("d0"), id));
        ClientCall<Reservation> call = scenario.client.callBroker(
                scenario.getLeader("d0"),
                "reserve",
                (broker, callback) -> broker.reserve("second", "r", Scenario.createRequest("d0", "d2", 1), callback));
        scenario.runForMs(500);

        assertThat(call.getValue().getPhase()).isEqualTo(Reservation.Phase.CONFIRMED);
        assertThat(findReservation("r100").getPhase()).isEqualTo(Reservation.Phase.RELEASING);
    }

    @Test
    void groupWaitsForTheWindowOfEveryMember() {
        scenario.blockCommits("d2");
        reserveAll(WINDOW_SIZE);
        Map<String, ReservationRequest> members = new TreeMap<>(
                Map.of("a", Scenario.createRequest("d0", "d1", 1), "b", Scenario.createRequest("d0", "d2", 1)));
        ClientCall<GroupStatus> call = scenario.client.reserveGroup(scenario.getLeader("d0"), "g", members);
        scenario.runForMs(5_200);

        assertThat(call.getReply())
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.kind()).isEqualTo(Reply.Kind.OVERLOADED));
    }

    /** Only a plan would find the failed precondition. A revision that buys nothing never waits. */
    @Test
    void revisionIsShedBeforeItIsPlanned() {
        reserveAll(2);
        scenario.blockCommits("d2");
        IntStream.range(0, WINDOW_SIZE).forEach(index -> scenario.reserve("blocked" + index, 1));
        ClientCall<GroupStatus> extension = scenario.client.reviseFeed(
                scenario.getLeader("d0"),
                "r0",
                "longer",
                FeedRevision.newBuilder().setExtendS(60).setExpectedEndS(1).build());
        scenario.client.reviseFeed(
                scenario.getLeader("d0"),
                "r1",
                "end",
                FeedRevision.newBuilder().setRelease(true).build());
        scenario.runForMs(1_000);
        assertThat(findReservation("r1").getPhase()).isEqualTo(Reservation.Phase.RELEASING);
        scenario.runForMs(4_200);

        assertThat(RestoreTest.getFailureKind(extension)).isEqualTo(Reply.Kind.OVERLOADED);
    }

    @Test
    void reroutesWaitForTheWindow() {
        declareOutage("spare");
        List<String> requestIds = reserveAll(40);
        scenario.client.<Boolean>callBroker(
                scenario.getLeader("d1"),
                "withdrawOutage",
                (broker, callback) -> broker.withdrawOutage("operator", "spare", callback));
        scenario.runForMs(10_000);
        scenario.blockCommits("d2");
        declareOutage(findReservation("r0").getPath(0));
        scenario.runForMs(6_000);
        assertThat(scenario.getModel("d1").listHolds()).hasSize(WINDOW_SIZE);

        scenario.finishAndExpect("r0", Reservation.Phase.RELEASED);
        assertThat(requestIds)
                .map(id -> findReservation(findReservation(id).getReplacedBy()).getPath(0))
                .containsOnly("spare");
    }

    /** The stated wait adds between 0 and 600 s to the 60 s that a signal may take. */
    @ParameterizedTest
    @CsvSource({
        "0, 100, false",
        "100, 150, true",
        "100, 200, false",
        "-100, 50, true",
        "800, 650, true",
        "800, 700, false"
    })
    void acceptsEarlierTimeOnlyWithinTheStatedWait(int waitS, int claimedDelayS, boolean expectedAccepted) {
        reserveAll(1);
        scenario.runForMs(800_000);
        scenario.dropSignals(envelope -> envelope.matches("d1", "d2", Signal.Type.RELEASE)
                || envelope.from().equals("d2"));
        scenario.release("r0");
        Signal release = scenario.listSent("d1", "d2", Signal.Type.RELEASE).getFirst();
        long claimedS = release.getReleasedAtS() - claimedDelayS;
        scenario.deliver(
                "d1",
                "d2",
                release.toBuilder()
                        .setReleasedAtS(claimedS)
                        .setReleaseWaitS(waitS)
                        .build());

        assertThat(getReleasedAtS("d2", findReservation("r0")) == claimedS).isEqualTo(expectedAccepted);
    }

    private void startBlockedRevision(FeedRevision.Builder revision) {
        scenario.blockCommits("d2");
        scenario.client.reviseFeed(scenario.getLeader("d0"), "r0", "blocked", revision.build());
        scenario.runForMs(2_000);
    }

    private void release(String requestId, boolean releasesFeed) {
        if (releasesFeed) {
            scenario.client.releaseFeed(scenario.getLeader("d0"), requestId);
        } else {
            scenario.client.release(scenario.getLeader("d0"), requestId);
        }
    }

    private void assertReleasedAt(String requestId, long expectedS) {
        assertThat(List.of("d0", "d1", "d2"))
                .map(domainId -> getReleasedAtS(domainId, findReservation(requestId)))
                .containsOnly(expectedS);
    }

    private void declareOutage(String linkId) {
        long startS = getNowS();
        Outage outage = Outage.newBuilder()
                .setId(linkId)
                .setLink(linkId)
                .setStartS(startS)
                .setEndS(startS + 7_200)
                .build();
        scenario.client.<Outage>callBroker(
                scenario.getLeader("d1"),
                "putOutage",
                (broker, callback) -> broker.putOutage("operator", outage, callback));
        scenario.runUntilSettled();
    }

    private long getNowS() {
        return scenario.getLeader("d0").getBroker().getLocalView().getTimeMs() / 1000;
    }

    private List<String> reserveAll(int requestCount) {
        List<String> requestIds =
                IntStream.range(0, requestCount).mapToObj(index -> "r" + index).toList();
        ReservationRequest request = Scenario.createRequest("d0", "d2", 1).toBuilder()
                .setReroutePercent(1_000)
                .build();
        requestIds.forEach(id -> scenario.client.reserve(scenario.getLeader("d0"), id, request));
        scenario.runForMs(1_000);
        return requestIds;
    }

    private long getReleasedAtS(String domainId, Reservation reservation) {
        return scenario.getModel(domainId)
                .findAttemptRecord(reservation.getAttempt())
                .getReleasedAtS();
    }

    private Reservation findReservation(String requestId) {
        return scenario.getModel("d0").findReservation(CheckedClient.getReservationId("d0", requestId));
    }
}
