package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.ScanPage;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The origin d1 of the chain d0 to d3 loses its state while it commits a group. */
class GroupRestoreTest {
    private final RollbackScenario scenario = new RollbackScenario(4, 3);
    private final Map<String, ReservationRequest> requests = new LinkedHashMap<>();

    /** The snapshot precedes the group, or has its holds. */
    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void completesGroupWithoutClient(boolean restored, boolean snapshotHasHolds) {
        requests.put("west", createRequest("d0", 8_000));
        requests.put(
                "east",
                createRequest("d3", 8_000).toBuilder().putLabels("game", "7").build());
        Snapshot snapshot = scenario.createSnapshot("d1");
        scenario.dropSignals("d2", "d1", Signal.Type.HELD);
        scenario.checker.reserveGroup("d1", "group", requests);
        if (snapshotHasHolds) {
            snapshot = scenario.createSnapshot("d1");
        }
        dropCommit("east");
        scenario.runForMs(2_000);
        assertThat(scenario.getCounts("d0").getChargeCount()).isOne();
        assertThat(scenario.getCounts("d3").getChargeCount()).isZero();

        loseState(snapshot, restored);

        scenario.finish();
        GroupStatus group = getGroup().getValue();
        assertThat(group.getReservationsList())
                .extracting(Reservation::getRequestId)
                .containsExactly("west", "east");
        assertThat(group.getReservations(1).getRequest()).isEqualTo(requests.get("east"));
        assertThat(reserveGroup().getValue()).isEqualTo(group);
    }

    /** Most of the shortest routes to d3 cross d2, whose links are too small. So "far" takes the one through t after "near" has been held. */
    @Test
    void keepsHoldWhileTheFirstHopOfAnyShortestRouteIsDown() {
        FederationSpec spec = FederationSpec.createChain(3, 3, RollbackScenario.CAPACITY_MBPS)
                .addDomain("d3", 3)
                .addDomain("t", 3)
                .addLink("in", "t", "d1", RollbackScenario.CAPACITY_MBPS)
                .addLink("out", "d3", "t", RollbackScenario.CAPACITY_MBPS);
        IntStream.range(0, 32).forEach(index -> spec.addLink("small" + index, "d2", "d3", 1));
        RollbackScenario diamond = new RollbackScenario(spec);
        requests.put("near", createRequest("d0", 8_000));
        requests.put("far", createRequest("d3", 8_000));
        Snapshot snapshot = diamond.createSnapshot("d1");
        diamond.dropSignals("d1", "d0", Signal.Type.COMMIT);
        diamond.federation
                .getNetwork()
                .setBorderInterceptor(envelope -> envelope.parseBorderMessage().hasDepositBatch());
        diamond.checker.reserveGroup("d1", "group", requests);
        diamond.runForMs(200);
        assertThat(diamond.getCounts("t").getChargeCount()).isOne();
        diamond.restore("d1", snapshot);
        diamond.stop("t");
        diamond.deliverAllSignals();
        diamond.federation.getNetwork().setBorderInterceptor(_ -> false);
        diamond.start("d1");
        diamond.runForMs(8_000);

        diamond.start("t");
        diamond.startAndResume("d1");

        assertThat(diamond.getCounts("d0").getChargeCount()).isOne();
        diamond.finish();
    }

    /** If {@code commitsWest}, d0 has committed its member. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void resolvesHoldsBeforeScansEnd(boolean commitsWest) {
        requests.put("west", createRequest("d0", 8_000));
        requests.put("east", createRequest("d3", 8_000));
        Snapshot snapshot = scenario.createSnapshot("d1");
        scenario.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.matches("d1", "d2", Signal.Type.COMMIT)
                        || (!commitsWest && envelope.matches("d1", "d0", Signal.Type.COMMIT)));
        reserveGroup();
        assertHoldsEndWithoutScans(snapshot, commitsWest ? 1 : 0);
        scenario.startAndResume("d1");
        scenario.finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void resolvesHoldsBesideRequestsWithTheSameArrivalTime(boolean commitsWest) {
        requests.put("west", createRequest("d0", 8_000));
        requests.put("east", createRequest("d3", 8_000));
        Snapshot snapshot = scenario.createSnapshot("d1");
        dropCommit(commitsWest ? new String[] {"east"} : new String[] {"east", "west"});
        ClientCall<GroupStatus> group = scenario.checker.reserveGroup("d1", "group", requests);
        scenario.checker.reserve("d1", "plain-west", createRequest("d0", 1_000));
        scenario.checker.reserve("d1", "plain-east", createRequest("d2", 1_000));
        scenario.await(group);
        assertHoldsEndWithoutScans(snapshot, commitsWest ? 1 : 0);
        scenario.startAndResume("d1");
        scenario.finish();
    }

    /** The group gives way to an older hold, and the {@code ABORT} of its first attempt to d0 is lost. */
    @Test
    void abortsEarlierAttemptOfCommittedGroup() {
        requests.put("west", createRequest("d0", 8_000));
        requests.put("east", createRequest("d3", 8_000));
        Snapshot snapshot = scenario.createSnapshot("d1");
        scenario.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.matches("d1", "d0", Signal.Type.ABORT)
                        || (envelope.signal().getType() == Signal.Type.HELD
                                && Envelope.parseAttempt(envelope.signal().getAttempt())
                                        .getRequestId()
                                        .equals("older")));
        scenario.checker.reserve("d2", "older", Scenario.createRequest("d2", "d3", 20_000));
        scenario.runForMs(3_000);
        assertThat(reserveGroup().getValue().getReservations(0).getPhase()).isEqualTo(Phase.CONFIRMED);
        assertThat(scenario.federation
                        .getDomain("d0")
                        .getLeader()
                        .getBroker()
                        .getLocalView()
                        .listHolds())
                .isNotEmpty();
        assertHoldsEndWithoutScans(snapshot, 1);
        scenario.startAndResume("d1");
        scenario.finish();
    }

    @Test
    void resolvesHoldsBeforeManyLaterCommits() {
        requests.put("west", createRequest("d0", 8_000));
        requests.put("east", createRequest("d3", 8_000));
        Snapshot snapshot = scenario.createSnapshot("d1");
        dropCommit("east", "west");
        reserveGroup();
        for (int index = 0; index < 21_000; index++) {
            ClientCall<Reservation> call = scenario.checker.reserve(
                    "d1",
                    "r" + index,
                    createRequest("d0", 1).toBuilder()
                            .setStartS(FeedScenario.START_S + index % 2 * 3_600L)
                            .build());
            if (index % 100 == 99) {
                scenario.await(call);
            }
        }
        assertThat(scenario.getCounts("d0").getChargeCount()).isGreaterThan(20_000);
        assertHoldsEndWithoutScans(snapshot, 0);
    }

    /** Only d0 has a record of the decision. */
    @Test
    void keepsHoldsUntilEveryNeighbourIsHeard() {
        requests.put("west", createRequest("d0", 8_000));
        requests.put("east", createRequest("d3", 8_000));
        Snapshot snapshot = scenario.createSnapshot("d1");
        dropCommit("east");
        reserveGroup();
        scenario.stop("d0");
        scenario.restore("d1", snapshot);
        scenario.deliverAllSignals();
        scenario.start("d1");
        scenario.runForMs(30_000);

        scenario.start("d0");
        scenario.startAndResume("d1");

        assertThat(scenario.getCounts("d3").getChargeCount()).isOne();
        scenario.finish();
    }

    /** The committed member has taken the capacity of the reservation that the other one replaces. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replacesReservationThatSharesItsLoad(boolean restored) {
        scenario.await(scenario.checker.reserve("d1", "old", createRequest("d3", 20_000)));
        requests.put(
                "smaller",
                ReservationRequest.newBuilder()
                        .setReplaces("old")
                        .setMbps(5_000)
                        .build());
        requests.put("added", createRequest("d3", 15_000));
        Snapshot snapshot = scenario.createSnapshot("d1");
        dropCommit("smaller");
        reserveGroup();

        loseState(snapshot, restored);

        scenario.finish();
        assertThat(scenario.await(scenario.checker.reserve("d1", "old", createRequest("d3", 20_000)))
                        .getValue()
                        .getReplacedBy())
                .isEqualTo("smaller");
    }

    /** The committed member is a replacement, whose import waits for the witness d0. */
    @Test
    void completesGroupBeforeTheDepositsReturn() {
        scenario.await(scenario.checker.reserve("d1", "old", createRequest("d3", 8_000)));
        requests.put(
                "smaller",
                ReservationRequest.newBuilder()
                        .setReplaces("old")
                        .setMbps(5_000)
                        .build());
        requests.put("added", createRequest("d3", 5_000));
        Snapshot snapshot = scenario.createSnapshot("d1");
        dropCommit("added");
        reserveGroup();
        scenario.stop("d0");
        scenario.restore("d1", snapshot);
        scenario.deliverAllSignals();
        scenario.start("d1");
        scenario.runForMs(10_000);

        assertThat(scenario.getCounts("d3").getChargeCount()).isEqualTo(3);
        scenario.start("d0");
        scenario.startAndResume("d1");
        scenario.finish();
    }

    @Test
    void abortsGroupThatNoDomainHasCommitted() {
        requests.put("west", createRequest("d0", 20_000));
        requests.put("east", createRequest("d3", 20_000));
        Snapshot snapshot = scenario.createSnapshot("d1");
        scenario.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.signal().getType() == Signal.Type.COMMIT);
        reserveGroup();

        loseState(snapshot, true);

        scenario.finish();
        assertThat(scenario.getCounts("d1").getChargeCount()).isZero();
        assertThat(reserveGroup().getValue().getReservationsList())
                .extracting(Reservation::getPhase)
                .containsOnly(Phase.CONFIRMED);
    }

    /** Without deposits, no neighbour knows a member between two sites of the origin. */
    @Test
    void retryBooksMemberWithinOrigin() {
        scenario.disableDeposits("d1");
        requests.put("local", createRequest("d1", 8_000));
        requests.put("east", createRequest("d3", 8_000));
        Snapshot snapshot = scenario.createSnapshot("d1");
        Reservation east = reserveGroup().getValue().getReservations(1);

        loseState(snapshot, true);

        assertThat(RestoreTest.getFailureKind(getGroup())).isEqualTo(Reply.Kind.NOT_FOUND);
        assertThat(RestoreTest.getFailureKind(callWithoutChecks(Map.of("east", requests.get("east")))))
                .isEqualTo(Reply.Kind.PARAMETER_MISMATCH);
        GroupStatus group = callWithoutChecks(requests).getValue();
        assertThat(group.getReservations(0).getPhase()).isEqualTo(Phase.CONFIRMED);
        assertThat(group.getReservations(1)).isEqualTo(east);
        assertThat(getGroup().getValue()).isEqualTo(group);
        assertThat(scenario.getCounts("d1").getChargeCount()).isEqualTo(2);
        assertThat(scenario.getCounts("d3").getChargeCount()).isOne();
    }

    /** Restores d1, and lets no scan end for 10 s. {@code expectedEastCount} is the number of charges in d3. */
    private void assertHoldsEndWithoutScans(Snapshot snapshot, int expectedEastCount) {
        scenario.restore("d1", snapshot);
        scenario.deliverAllSignals();
        Signal strayPage = Signal.newBuilder()
                .setBorderMessage(BorderMessage.newBuilder()
                        .setScanPage(ScanPage.getDefaultInstance())
                        .build()
                        .toByteString())
                .build();
        scenario.federation
                .getNetwork()
                .setBorderRewriter(
                        envelope -> envelope.parseBorderMessage().getScanPage().getPageIndex() > 0
                                ? new Envelope(envelope.from(), envelope.to(), strayPage)
                                : envelope);

        scenario.start("d1");
        scenario.runForMs(10_000);

        assertThat(scenario.getCounts("d1").getChargeCount()).isZero();
        assertThat(scenario.federation.listDomains())
                .allMatch(domain -> domain.getLeader()
                        .getBroker()
                        .getLocalView()
                        .listHolds()
                        .isEmpty());
        assertThat(scenario.getCounts("d3").getChargeCount()).isEqualTo(expectedEastCount);
        scenario.federation.getNetwork().setBorderRewriter(envelope -> envelope);
    }

    private void loseState(Snapshot snapshot, boolean restored) {
        if (restored) {
            scenario.restore("d1", snapshot);
        } else {
            scenario.rollBack("d1", snapshot);
        }
        scenario.deliverAllSignals();
        scenario.startAndResume("d1");
    }

    private void dropCommit(String... requestIds) {
        scenario.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.signal().getType() == Signal.Type.COMMIT
                        && List.of(requestIds)
                                .contains(
                                        Envelope.parseAttempt(envelope.signal().getAttempt())
                                                .getRequestId()));
    }

    private ClientCall<GroupStatus> reserveGroup() {
        return scenario.await(scenario.checker.reserveGroup("d1", "group", requests));
    }

    /** The checker would reject a member that is booked again, and a mismatch. */
    private ClientCall<GroupStatus> callWithoutChecks(Map<String, ReservationRequest> members) {
        return scenario.await(scenario.checker.callLeader(
                "d1",
                (node, callback) -> node.getBroker().reserveGroup(CheckedClient.CUSTOMER, "group", members, callback)));
    }

    private ClientCall<GroupStatus> getGroup() {
        return scenario.await(scenario.checker.callLeader(
                "d1", (node, callback) -> node.getBroker().getGroup(CheckedClient.CUSTOMER, "group", callback)));
    }

    private static ReservationRequest createRequest(String lastId, long mbps) {
        return Scenario.createRequest("d1", lastId, mbps);
    }
}
