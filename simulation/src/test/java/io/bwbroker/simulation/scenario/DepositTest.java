package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static io.bwbroker.simulation.scenario.DepositScenario.LOCAL_SITE;
import static io.bwbroker.simulation.scenario.DepositScenario.createLabelRevision;
import static io.bwbroker.simulation.scenario.DepositScenario.createPath;
import static io.bwbroker.simulation.scenario.DepositScenario.createRequest;
import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.config.DescriptorSerials;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.WriteOffResult;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.ReplicationGroup.Disk;
import io.bwbroker.simulation.federation.SimulatedDomain;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What only one domain knows survives the loss of its disks. */
class DepositTest {
    private static final Outage OUTAGE = Outage.newBuilder()
            .setId("cut")
            .setLink("a")
            .setStartS(START_S)
            .setEndS(START_S + 1_800)
            .build();
    private static final FeedRevision RELEASE =
            FeedRevision.newBuilder().setRelease(true).build();

    private final DepositScenario deposits = new DepositScenario();
    private final RollbackScenario scenario = deposits.scenario;

    @Test
    void revisionsThatBoughtNothingKeepTheirOutcomes() {
        deposits.reserve("feed", createRequest("z", 10_000).setPath(createPath("a")));
        deposits.reserve("other", createRequest("z", 10_000).setPath(createPath("a")));
        Snapshot backup = scenario.createSnapshot("d0");
        FeedRevision.Builder refused = FeedRevision.newBuilder().setMbps(20_000);
        deposits.reviseFeed("feed", "uhd", refused);
        deposits.reviseFeed("feed", "first", createLabelRevision("1"));
        deposits.reviseFeed("feed", "second", createLabelRevision("2"));
        deposits.releaseFeed("other");

        deposits.restoreDomain("d0", backup);

        assertThat(deposits.reviseFeed("feed", "uhd", refused)
                        .getValue()
                        .getReservations(0)
                        .getPhase())
                .isEqualTo(Phase.REFUSED);
        deposits.reviseFeed("feed", "first", createLabelRevision("1")).getValue();
        assertThat(deposits.getFeed("feed").feed().getLabelsMap()).isEqualTo(Map.of("camera", "2"));
    }

    @Test
    void groupKeepsItsMemberWithinTheOrigin() {
        Snapshot backup = scenario.createSnapshot("d0");
        GroupStatus expected = deposits.reserveGroup(
                        "match",
                        Map.of(
                                "remote",
                                createRequest("z", 1_000).build(),
                                "local",
                                createRequest("d0", 1_000).build()),
                        Map.of())
                .getValue();

        deposits.restoreDomain("d0", backup);

        assertThat(deposits.<GroupStatus>callBroker(
                                "d0", (broker, callback) -> broker.getGroup(CUSTOMER, "match", callback))
                        .getValue())
                .isEqualTo(expected);
        scenario.finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unansweredGroupIsWholeOrAbsent(boolean commitArrives) {
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.dropSignals(
                commitArrives ? "a" : "d0",
                commitArrives ? "d0" : "a",
                commitArrives ? Signal.Type.COMMITTED : Signal.Type.COMMIT);
        deposits.reserveGroup(
                "match",
                Map.of(
                        "remote",
                        createRequest("a", 1_000).build(),
                        "local",
                        createRequest("d0", 1_000).build()),
                Map.of());
        scenario.stop("d0");
        scenario.deliverAllSignals();

        deposits.restoreDomain("d0", backup);

        assertThat(scenario.getCounts("d0").getChargeCount()).isEqualTo(commitArrives ? 2 : 0);
        scenario.finish();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void retryOfAPartlyCommittedRevisionKeepsItsSplitBackup(String uncommittedId) {
        deposits.reserve("feed", createRequest("z", 1_000).setPath(createPath("a")));
        deposits.reserve(
                "extra",
                ReservationRequest.newBuilder().setExtendedRequestId("feed").setDurationS(1_800));
        deposits.reserve(
                "moved", ReservationRequest.newBuilder().setReplaces("extra").setPath(createPath("b")));
        scenario.runForMs(1_000);
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.dropSignals("d0", uncommittedId, Signal.Type.COMMIT);
        FeedRevision.Builder revision = FeedRevision.newBuilder().setBackup(true);
        deposits.reviseFeed("feed", "protect", revision);
        scenario.stop("d0");
        scenario.deliverAllSignals();

        deposits.restoreDomain("d0", backup);

        assertThat(deposits.reviseFeed("feed", "protect", revision).getValue().getReservationsList())
                .extracting(Reservation::getPhase)
                .containsExactly(Reservation.Phase.CONFIRMED, Reservation.Phase.CONFIRMED);
        assertThat(scenario.getCounts("z").getChargeCount()).isEqualTo(5);
        scenario.finish();
    }

    @Test
    void retryOfARevisionWaitsForTheNeighbourThatHasItsMember() {
        deposits.reserve("feed", createRequest("z", 1_000).setPath(createPath("a")));
        Snapshot backup = scenario.createSnapshot("d0");
        FeedRevision.Builder revision = FeedRevision.newBuilder().setBackup(true);
        long expectedMicros =
                deposits.reviseFeed("feed", "protect", revision).getValue().getCostMicros();
        scenario.stop("b");
        restoreOriginWithForce(backup);

        assertThat(RestoreTest.getFailureKind(deposits.reviseFeed("feed", "protect", revision)))
                .isEqualTo(Reply.Kind.UNAVAILABLE);

        scenario.start("b");
        scenario.runForMs(10_000);
        assertThat(deposits.reviseFeed("feed", "protect", revision).getValue().getCostMicros())
                .isEqualTo(expectedMicros);
    }

    /** The answer has the whole feed, whose primary would read as pending until a has acknowledged its repeated commit. */
    @Test
    void retryOfAGroupWaitsForTheOtherReservationsOfItsFeeds() {
        Snapshot backup = scenario.createSnapshot("d0");
        deposits.reserve("feed", createRequest("z", 1_000).setPath(createPath("a")));
        Map<String, FeedRevision> revisions =
                Map.of("feed", FeedRevision.newBuilder().setBackup(true).build());
        GroupStatus expected =
                deposits.reserveGroup("match", Map.of(), revisions).getValue();
        scenario.dropSignals("a", "d0", Signal.Type.COMMITTED);
        deposits.restoreDomain("d0", backup);

        assertUnavailable(deposits.reserveGroup("match", Map.of(), revisions));
        assertUnavailable(deposits.<GroupStatus>callBroker(
                "d0", (broker, callback) -> broker.getGroup(CUSTOMER, "match", callback)));

        scenario.deliverAllSignals();
        assertThat(deposits.reserveGroup("match", Map.of(), revisions)
                        .getValue()
                        .getFeeds(0)
                        .getReservationsList())
                .isEqualTo(expected.getFeeds(0).getReservationsList());
    }

    /** Only a deposit, or only the receipt of the member through a, tells the restored origin of the group. */
    @ParameterizedTest
    @ValueSource(strings = {"deposit", "receipt"})
    void retryOfAGroupWaitsForTheNeighbourThatHasItsMember(String evidence) {
        Map<String, ReservationRequest> requests = new TreeMap<>();
        requests.put(
                "late",
                createRequest("b", 1_000)
                        .setPath(Path.newBuilder().addLinks("b"))
                        .build());
        if (evidence.equals("receipt")) {
            scenario.disableDeposits("d0");
            requests.put("early", createRequest("a", 1_000).build());
        }
        Snapshot backup = scenario.createSnapshot("d0");
        GroupStatus expected =
                deposits.reserveGroup("match", requests, Map.of()).getValue();
        scenario.stop("b");
        restoreOriginWithForce(backup);

        assertUnavailable(deposits.reserveGroup("match", requests, Map.of()));
        assertUnavailable(deposits.<GroupStatus>callBroker(
                "d0", (broker, callback) -> broker.getGroup(CUSTOMER, "match", callback)));

        scenario.start("b");
        scenario.runForMs(10_000);
        assertThat(deposits.reserveGroup("match", requests, Map.of()).getValue())
                .isEqualTo(expected);
        scenario.finish();
    }

    @Test
    void depositedRequestIsUnavailableUntilItsNeighbourReturns() {
        Snapshot backup = scenario.createSnapshot("d0");
        ReservationRequest.Builder request = createRequest("b", 1_000);
        deposits.reserveGroup("match", Map.of("member", request.build()), Map.of());
        deposits.reserve("labelled", request);
        deposits.reviseFeed("labelled", "label", createLabelRevision("1"));
        scenario.stop("b");
        restoreOriginWithForce(backup);

        assertUnavailable(scenario.await(scenario.checker.release("d0", "member")));
        assertUnavailable(deposits.releaseFeed("member"));
        assertUnavailable(deposits.reserve("labelled", request));
        assertUnavailable(deposits.releaseFeed("labelled"));

        scenario.start("b");
        scenario.finish();
        assertThat(deposits.getFeed("labelled").listBooked()).hasSize(1);
    }

    /** The neighbour that is down has the only trace of the request, and the origin cannot reach the last domain. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryIsNotRefusedWhileItsCommitMayReturn(boolean isGroup) {
        Snapshot backup = scenario.createSnapshot("d0");
        deposits.dropDepositsTo("a");
        ReservationRequest.Builder request =
                createRequest("b", 1_000).setPath(Path.newBuilder().addLinks("b"));
        Map<String, ReservationRequest> requests = new TreeMap<>(Map.of("m1", request.build(), "m2", request.build()));
        Supplier<List<Reservation>> sendRequest = () -> isGroup
                ? deposits.reserveGroup("match", requests, Map.of()).getValue().getReservationsList()
                : List.of(deposits.<Reservation>callBroker(
                                "d0", (broker, callback) -> broker.reserve(CUSTOMER, "m1", request.build(), callback))
                        .getValue());
        List<Reservation> expected = sendRequest.get();
        scenario.stop("b");
        scenario.stop("d0");
        deposits.dropDepositsTo();
        restoreOriginWithForce(backup);
        assertUnavailable(
                isGroup ? deposits.reserveGroup("match", requests, Map.of()) : deposits.reserve("m1", request));
        assertUnavailable(scenario.await(scenario.checker.release("d0", "unknown")));
        assertUnavailable(deposits.readFeed("unknown"));

        scenario.start("b");
        scenario.finish();

        assertThat(sendRequest.get()).isEqualTo(expected);
        deposits.restoreDomain("d0", backup);
        assertThat(sendRequest.get()).isEqualTo(expected);
        deposits.releaseFeed("m1").getValue();
        assertThat(scenario.getCounts("b").getCreditCount()).isOne();
        scenario.finish();
    }

    /** The retry could take the other path, but z has the first attempt. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void retryOfALostRequestWaitsForItsFirstAttempt(boolean isGroup, boolean failsOver) {
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.federation.getNetwork().setCut("d0", "a", true);
        ReservationRequest request = createRequest("z", 1_000).build();
        Map<String, ReservationRequest> requests = new TreeMap<>(Map.of("m1", request, "m2", request));
        Supplier<List<Reservation>> sendRequest = () -> isGroup
                ? deposits.reserveGroup("match", requests, Map.of()).getValue().getReservationsList()
                : List.of(deposits.reserve("m1", request.toBuilder()).getValue());

        List<ByteString> expectedAttempts =
                sendRequest.get().stream().map(Reservation::getAttempt).toList();
        scenario.stop("b");
        scenario.stop("d0");
        scenario.federation.getNetwork().setCut("d0", "a", false);
        restoreOriginWithForce(backup);

        assertUnavailable(
                isGroup
                        ? deposits.reserveGroup("match", requests, Map.of())
                        : deposits.reserve("m1", request.toBuilder()));
        assertThat(deposits.reserve("new", request.toBuilder()).getValue().getPhase())
                .isEqualTo(Phase.CONFIRMED);
        if (failsOver) {
            SimulatedDomain origin = scenario.federation.getDomain("d0");
            int index = origin.getLeader().getIndex();
            origin.crash(index);
            origin.restart(index, Disk.INTACT);
        }
        scenario.runForMs(10_000);
        scenario.start("b");
        scenario.finish();

        assertThat(sendRequest.get()).extracting(Reservation::getAttempt).isEqualTo(expectedAttempts);
        assertThat(scenario.getCounts("z").getChargeCount()).isEqualTo(expectedAttempts.size() + 1);
    }

    /** z holds the first attempt, which commits only if b has received the decision. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryOfALostRequestWaitsForItsHold(boolean isDecided) {
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.federation.getNetwork().setCut("d0", "a", true);
        scenario.dropSignals("b", isDecided ? "z" : "d0", isDecided ? Signal.Type.COMMIT : Signal.Type.HELD);
        ReservationRequest.Builder request = createRequest("z", 1_000);
        scenario.checker.reserve("d0", "match", request.build());
        scenario.federation
                .getScheduler()
                .runUntil(() -> scenario.getCounts("z").getDecisionCount() > 0, 4_000);
        scenario.runForMs(100);
        List.of("b", "d0").forEach(scenario::stop);
        scenario.deliverAllSignals();
        scenario.federation.getNetwork().setCut("d0", "a", false);
        restoreOriginWithForce(backup);

        assertUnavailable(deposits.reserve("match", request));
        scenario.start("b");
        scenario.finish();

        assertThat(deposits.reserve("match", request).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
        assertThat(scenario.getCounts("z").getChargeCount()).isOne();
    }

    /** The neighbour x is down, so the scans do not end. No neighbour has the deposit of the group. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryIsConfirmedOnceItsLostHoldIsAborted(boolean isGroup) {
        WriteOffScenario chain = new WriteOffScenario(
                WriteOffScenario.createSpec().addDomain("x", 1).addLink("x", "x", "d0", 1_000));
        ReservationRequest request = chain.createRequest(600).clearPath().build();
        Map<String, ReservationRequest> requests = new TreeMap<>(Map.of("m1", request, "m2", request));
        Supplier<ClientCall<?>> sendRequest = () -> isGroup
                ? chain.base.checker.reserveGroup("d0", "match", requests)
                : chain.base.checker.reserve("d0", "m1", request);
        Snapshot backup = chain.base.createSnapshot("d0");
        chain.base.dropSignals("t", "d0", Signal.Type.HELD);
        chain.base
                .federation
                .getNetwork()
                .setBorderInterceptor(envelope -> envelope.parseBorderMessage().hasDepositBatch());
        ClientCall<?> lostCall = sendRequest.get();
        chain.base.runForMs(200);
        assertThat(lostCall.isAnswered()).isFalse();
        List.of("t", "x").forEach(chain.base::stop);
        chain.base.restore("d0", backup);
        chain.base.deliverAllSignals();
        chain.base.federation.getNetwork().setBorderInterceptor(_ -> false);
        chain.restart("d0");
        assertUnavailable(chain.base.await(sendRequest.get()));
        assertUnavailable(chain.base.await(sendRequest.get()));

        chain.base.start("t");
        chain.base.runForMs(10_000);
        chain.base.await(sendRequest.get()).getValue();

        assertThat(chain.getReservation("m1").getPhase()).isEqualTo(Phase.CONFIRMED);
        chain.base.start("x");
        chain.base.finish();
        assertThat(chain.base.getCounts("d3").getChargeCount()).isEqualTo(isGroup ? 2 : 1);
    }

    /** x is on no route, and down. The group's deposit has returned, and the plain request no longer fits. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryOfAnAbortedHoldWaitsForNoUnrelatedNeighbour(boolean isGroup) {
        WriteOffScenario chain = new WriteOffScenario(
                WriteOffScenario.createSpec().addDomain("x", 1).addLink("x", "x", "d0", 1_000));
        chain.base.changeConfig(
                "d0", ConfigChange.newBuilder().setAddSite(FederationSpec.createCapacity("stadium", 8_000)));
        ReservationRequest request =
                chain.createRequest(600).setSource("stadium").clearPath().build();
        Map<String, ReservationRequest> requests = new TreeMap<>(Map.of("m1", request, "m2", request));
        Supplier<ClientCall<?>> sendRequest = () -> isGroup
                ? chain.base.checker.reserveGroup("d0", "match", requests)
                : chain.base.checker.reserve("d0", "m1", request);
        Snapshot backup = chain.base.createSnapshot("d0");
        chain.base.dropSignals("t", "d0", Signal.Type.HELD);
        ClientCall<?> lostCall = sendRequest.get();
        chain.base.runForMs(200);
        assertThat(lostCall.isAnswered()).isFalse();
        List.of("t", "x").forEach(chain.base::stop);
        chain.base.restore("d0", backup);
        chain.base.deliverAllSignals();
        chain.restart("d0");
        assertUnavailable(chain.base.await(sendRequest.get()));
        if (!isGroup) {
            ReservationRequest.Builder blocker =
                    request.toBuilder().setDestination(LOCAL_SITE).setMbps(8_000);
            assertThat(chain.reserve("blocker", blocker).getPhase()).isEqualTo(Phase.CONFIRMED);
        }
        chain.base.start("t");
        chain.base.runForMs(10_000);

        chain.base.await(sendRequest.get()).getValue();

        assertThat(chain.getReservation("m1").getPhase()).isEqualTo(isGroup ? Phase.CONFIRMED : Phase.REFUSED);
        chain.base.start("x");
        chain.base.finish();
    }

    /** b has committed the first attempt, and the only other route is full when the retry is repeated. */
    @Test
    void retryThatHasMetItsLostHoldIsNotRefused() {
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.federation.getNetwork().setCut("d0", "a", true);
        scenario.dropSignals("b", "z", Signal.Type.COMMIT);
        ReservationRequest.Builder request = createRequest("z", 1_000);
        scenario.checker.reserve("d0", "match", request.build());
        scenario.federation
                .getScheduler()
                .runUntil(() -> scenario.getCounts("b").getChargeCount() > 0, 4_000);
        scenario.runForMs(100);
        List.of("b", "d0").forEach(scenario::stop);
        scenario.deliverAllSignals();
        scenario.federation.getNetwork().setCut("d0", "a", false);
        restoreOriginWithForce(backup);
        assertUnavailable(deposits.reserve("match", request));
        scenario.runForMs(1_000);
        ReservationRequest.Builder blocker = createRequest("a", RollbackScenario.CAPACITY_MBPS);
        assertThat(deposits.reserve("blocker", blocker).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);

        assertUnavailable(deposits.reserve("match", request));
        assertUnavailable(deposits.reserve("match", request));

        scenario.start("b");
        scenario.finish();
        assertThat(deposits.reserve("match", request).getValue().getPathList()).containsExactly("b", "bz");
        assertThat(scenario.getCounts("z").getChargeCount()).isOne();
    }

    @Test
    void retryWithinTheOriginIsChargedOnce() {
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.stop("a");
        ReservationRequest request = createRequest("d0", 1_000).build();
        Runnable sendRequest = () -> deposits.<Reservation>callBroker(
                        "d0", (broker, callback) -> broker.reserve(CUSTOMER, "local", request, callback))
                .getValue();
        sendRequest.run();
        scenario.stop("b");
        restoreOriginWithForce(backup);
        sendRequest.run();

        scenario.start("a", "b");
        scenario.finish();

        assertThat(scenario.getCounts("d0").getChargeCount()).isOne();
    }

    @Test
    void replacementWithinTheOriginKeepsItsOutcome() {
        deposits.reserve("feed", createRequest("z", 1_000));
        Snapshot backup = scenario.createSnapshot("d0");
        ReservationRequest.Builder replacement =
                ReservationRequest.newBuilder().setReplaces("feed").setDestination(LOCAL_SITE);
        Reservation expected = deposits.reserve("moved", replacement).getValue();

        deposits.restoreDomain("d0", backup);

        assertThat(deposits.reserve("moved", replacement).getValue()).isEqualTo(expected);
        scenario.finish();
    }

    @Test
    void groupKeepsAReleaseThatReachedNoCarrier() {
        deposits.reserve("old", createRequest("a", 1_000));
        deposits.reserve("late", createRequest("b", 1_000).clearStartS());
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.stop("b");
        Map<String, FeedRevision> revisions = Map.of("old", RELEASE, "late", RELEASE);
        long expectedMicros =
                deposits.reserveGroup("cancel", Map.of(), revisions).getValue().getCostMicros();

        scenario.restore("d0", backup);
        scenario.runForMs(5_000);
        scenario.start("b");
        scenario.startAndResume("d0");

        assertThat(deposits.getFeed("late").listBooked()).isEmpty();
        assertThat(deposits.reserveGroup("cancel", Map.of(), revisions)
                        .getValue()
                        .getCostMicros())
                .isEqualTo(expectedMicros);
        scenario.finish();
    }

    @Test
    void feedKeepsItsStartAlthoughItsRerouteReturnsLast() {
        Snapshot backup = scenario.createSnapshot("d0");
        deposits.reserve(
                "feed", createRequest("z", 1_000).setPath(createPath("a")).setReroutePercent(100));
        deposits.reserve(
                "extra",
                ReservationRequest.newBuilder().setExtendedRequestId("feed").setDurationS(1_800));
        declareOutage();
        scenario.runForMs(3_000);
        deposits.reserve(
                "longer", ReservationRequest.newBuilder().setReplaces("extra").setDurationS(2_700));
        FeedIntent expected = deposits.getFeed("feed").getIntent();

        restoreOriginAndScanLast("b", backup);

        assertThat(deposits.getFeed("feed").getIntent()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void feedKeepsItsValuesAlthoughItsBackupReturnsFirst(boolean hasOldNeighbours) {
        if (hasOldNeighbours) {
            scenario.disableDeposits("d0");
        }
        Snapshot backup = scenario.createSnapshot("d0");
        deposits.reserve(
                "feed",
                createRequest("z", 8_000)
                        .setPath(createPath("a"))
                        .putLabels("match", "final")
                        .setMaxPriceMicros(1_000_000_000));
        deposits.reserve("spare", createRequest("z", 2_000).setDiverseFrom("feed"));
        Feed expected = DepositScenario.describeRow(deposits.getFeed("feed"));

        scenario.stop("a");
        restoreOriginWithForce(backup);
        scenario.start("a");
        scenario.runForMs(10_000);

        assertThat(DepositScenario.describeRow(deposits.getFeed("feed"))).isEqualTo(expected);
    }

    @Test
    void repeatedFirstRequestJoinsItsRecoveredFeed() {
        scenario.disableDeposits("d0");
        Snapshot backup = scenario.createSnapshot("d0");
        deposits.reserve("feed", createRequest("d0", 1_000));
        deposits.reviseFeed(
                "feed", "move", FeedRevision.newBuilder().setDestination(FederationSpec.getDestination("z")));
        deposits.restoreDomain("d0", backup);
        // The checker would reject the second outcome.
        deposits.<Reservation>callBroker(
                "d0",
                (broker, callback) -> broker.reserve(
                        CUSTOMER, "feed", createRequest("d0", 1_000).build(), callback));

        deposits.releaseFeed("feed").getValue();

        List<Allocation> allocations = new ArrayList<>();
        deposits.getHistory("d0").scanAllocations(0, allocations::add);
        assertThat(allocations).isEmpty();
    }

    @Test
    void feedKeepsItsIdWithoutItsFirstReservation() {
        Snapshot backup = scenario.createSnapshot("d0");
        deposits.reserve("feed", createRequest("a", 1_000));
        deposits.reviseFeed(
                "feed", "move", FeedRevision.newBuilder().setDestination(FederationSpec.getDestination("b")));
        scenario.stop("a");
        restoreOriginWithForce(backup);
        deposits.<WriteOffResult>callBroker(
                "d0", (broker, callback) -> broker.writeOff("operator", "a", "insolvent", callback));
        scenario.changeConfig("d0", ConfigChange.newBuilder().setRemoveDescriptor("a"));
        scenario.runForMs(3_000);

        assertThat(deposits.reviseFeed("feed", "label", createLabelRevision("1"))
                        .getValue()
                        .getFeedsCount())
                .isOne();
        assertThat(deposits.releaseFeed("feed").getValue().getFeed().getReleased())
                .isTrue();
        assertThat(scenario.getCounts("b").getCreditCount()).isOne();
    }

    /** The backup lacks the border with a, and the operator imports it only after a forced resume. */
    @Test
    void feedStaysReleasedAlthoughItsReplacedReservationReturnsLast() {
        DomainConfig config = scenario.federation
                .getDomain("a")
                .getLeader()
                .getBroker()
                .getLocalView()
                .getConfig();
        ConfigChange.Builder descriptorImport = ConfigChange.newBuilder()
                .setPutDescriptor(DescriptorSerials.exportDescriptor("a", config.getDirectory()));
        scenario.changeConfig("d0", ConfigChange.newBuilder().setRemoveDescriptor("a"));
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.changeConfig("d0", descriptorImport);
        deposits.reserve("feed", createRequest("a", 1_000));
        deposits.reserve(
                "moved",
                ReservationRequest.newBuilder().setReplaces("feed").setDestination(FederationSpec.getDestination("b")));
        scenario.await(scenario.checker.release("d0", "moved")).getValue();
        scenario.stop("a");
        restoreOriginWithForce(backup);

        scenario.changeConfig("d0", descriptorImport);
        scenario.start("a");
        scenario.finish();

        assertThat(deposits.getFeed("feed").feed().getReleased()).isTrue();
    }

    @Test
    void feedWithAConflictIsUnavailable() {
        deposits.reserve("feed", createRequest("z", 1_000));
        scenario.changeConfig("d0", createSourceCapacity(1_000));
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.changeConfig("d0", createSourceCapacity(2_000));
        deposits.reviseFeed("feed", "protect", FeedRevision.newBuilder().setBackup(true));
        restoreOriginWithForce(backup);

        assertThat(deposits.releaseFeed("feed").getReply())
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.kind()).isEqualTo(Reply.Kind.UNAVAILABLE));

        scenario.changeConfig("d0", createSourceCapacity(2_000));
        scenario.runForMs(3_000);
        assertThat(deposits.getFeed("feed").listBooked()).hasSize(2);
    }

    @Test
    void backupThatReturnsAfterTheReleaseOfItsFeedIsReleased() {
        deposits.reserve("feed", createRequest("z", 1_000).setPath(createPath("a")));
        Snapshot backup = scenario.createSnapshot("d0");
        deposits.reviseFeed("feed", "protect", FeedRevision.newBuilder().setBackup(true));
        scenario.stop("b");
        restoreOriginWithForce(backup);
        deposits.releaseFeed("feed").getValue();

        scenario.start("b");
        scenario.finish();

        assertThat(deposits.getFeed("feed").listBooked()).isEmpty();
    }

    /** d0 and b both lose the replacement, so only a returns a record of the feed. */
    @Test
    void releasedFeedStaysReleasedWithoutItsLastReservation() {
        deposits.reserve("feed", createRequest("z", 1_000).setPath(createPath("a")));
        Snapshot backup = scenario.createSnapshot("d0");
        Snapshot neighbourBackup = scenario.createSnapshot("b");
        deposits.reserve(
                        "moved",
                        ReservationRequest.newBuilder()
                                .setReplaces("feed")
                                .setDestination(FederationSpec.getDestination("b")))
                .getValue();
        deposits.releaseFeed("feed").getValue();
        scenario.runForMs(2_000);

        scenario.restore("d0", backup);
        scenario.restore("b", neighbourBackup);
        scenario.startAndResume("d0", "b");

        assertThat(deposits.getFeed("feed").listBooked()).isEmpty();
        assertThat(deposits.getFeed("feed").feed().getReleased()).isTrue();
    }

    @Test
    void writtenOffRevisionReplacesNothingAfterARestore() {
        restoreOriginWithForce(writeOffRevision(deposits));

        assertThat(deposits.getFeed("feed").listBooked(""))
                .extracting(Reservation::getRequestId)
                .containsExactly("feed");
    }

    /** a returns the commit of the primary's replacement before the only witness returns the write-off. */
    @Test
    void writtenOffRevisionReplacesNothingBesideALateWitness() {
        DepositScenario late = new DepositScenario("witness");
        late.scenario.pinWitnesses("d0", "witness").getValue();
        late.scenario.runForMs(1_000);
        Snapshot backup = writeOffRevision(late);
        late.scenario.stop("witness");
        late.scenario.restore("d0", backup);
        late.scenario.start("d0");
        late.scenario.runForMs(5_000);
        late.scenario.start("witness");
        late.scenario.runForMs(5_000);
        late.scenario
                .await(late.scenario.checker.resume("d0", RollbackScenario.FORCE))
                .getValue();

        assertThat(late.getFeed("feed").listBooked(""))
                .extracting(Reservation::getRequestId)
                .containsExactly("feed");
    }

    /** Writes b off during a revision that a has committed, and stops d0. Returns a backup from before the revision. */
    private static Snapshot writeOffRevision(DepositScenario deposits) {
        RollbackScenario scenario = deposits.scenario;
        deposits.reserve("feed", createRequest("z", 1_000).setPath(createPath("a")));
        deposits.reviseFeed("feed", "protect", FeedRevision.newBuilder().setBackup(true));
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.matches("b", "d0", Signal.Type.COMMITTED)
                        || envelope.matches("d0", "a", Signal.Type.RELEASE));
        deposits.reviseFeed("feed", "uhd", FeedRevision.newBuilder().setMbps(2_000));
        scenario.stop("b");
        deposits.<WriteOffResult>callBroker(
                "d0", (broker, callback) -> broker.writeOff("operator", "b", "insolvent", callback));
        scenario.stop("d0");
        scenario.deliverAllSignals();
        return backup;
    }

    @Test
    void writtenOffRequestKeepsItsOutcomeWithoutAnyCommit() {
        Snapshot backup = scenario.createSnapshot("d0");
        ReservationRequest.Builder request = createRequest("a", 1_000);
        scenario.dropSignals("d0", "a", Signal.Type.COMMIT);
        deposits.reserve("feed", request);
        scenario.stop("a");
        deposits.<WriteOffResult>callBroker(
                "d0", (broker, callback) -> broker.writeOff("operator", "a", "insolvent", callback));
        deposits.reserve("feed", request);
        scenario.stop("d0");
        scenario.deliverAllSignals();
        scenario.start("a");

        deposits.restoreDomain("d0", backup);

        assertThat(deposits.<Reservation>callBroker(
                                "d0", (broker, callback) -> broker.reserve(CUSTOMER, "feed", request.build(), callback))
                        .getValue()
                        .getNeverConfirmed())
                .isTrue();
        assertThat(scenario.getCounts("a").getChargeCount()).isZero();
    }

    /** The release reaches no other domain, so it leaves no receipt. */
    @Test
    void releaseByAWriteOffSurvivesARestore() {
        deposits.reserve(
                "feed", createRequest("a", 1_000).setPath(Path.newBuilder().addLinks("a")));
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.stop("a");
        deposits.<WriteOffResult>callBroker(
                        "d0", (broker, callback) -> broker.writeOff("operator", "a", "insolvent", callback))
                .getValue();
        Reservation expected =
                scenario.await(scenario.checker.release("d0", "feed")).getValue();
        scenario.stop("d0");
        scenario.start("a");

        deposits.restoreDomain("d0", backup);

        assertThat(expected.getPhase()).isEqualTo(Phase.RELEASED);
        assertThat(deposits.readFeed("feed").getValue().getReservationsList()).containsExactly(expected);
        assertThat(scenario.getCounts("a").getCreditCount()).isOne();
    }

    /** d3 is the last domain, and its write-off of d2 reaches no other domain of the path. */
    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "true, 600"})
    void writeOffInTheLastDomainSurvivesARestore(boolean isInBackup, int reservationCount) {
        WriteOffScenario chain = new WriteOffScenario();
        Snapshot emptyBackup = chain.base.createSnapshot("d3");
        List<String> requestIds =
                IntStream.range(0, reservationCount).mapToObj(i -> "feed" + i).toList();
        requestIds.forEach(id -> chain.reserve(id, chain.createRequest(0).setMbps(10)));
        Snapshot backup = isInBackup ? chain.base.createSnapshot("d3") : emptyBackup;
        chain.base.stop("d2");
        chain.base.runForMs(5_000);
        chain.base.await(chain.startWriteOff("d3", "d2")).getValue();
        long expectedMicros = chain.getNetMicros("d3", requestIds.toArray(String[]::new));

        chain.base.restore("d3", backup);
        chain.restart("d3");

        assertThat(chain.base.getCounts("d3").getCreditCount()).isEqualTo(reservationCount);
        chain.base.start("d2");
        chain.base.finish();
        assertThat(chain.getNetMicros("d3", requestIds.toArray(String[]::new))).isEqualTo(expectedMicros);
        assertThat(requestIds).allMatch(id -> chain.getReservation(id).getPhase() == Phase.RELEASED);
    }

    /** d2 writes d1 off while d3 is down too, so only x has a record of that. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeOffBetweenTwoDeadCarriersSurvivesARestore(boolean writesOffDownstream) {
        WriteOffScenario chain = new WriteOffScenario(
                WriteOffScenario.createSpec().addDomain("x", 1).addLink("x", "x", "d2", 1_000));
        chain.reserve("feed", chain.createRequest(0));
        Snapshot backup = chain.base.createSnapshot("d2");
        List.of("d1", "d3").forEach(chain.base::stop);
        chain.writeOff("d2", "d1");
        long expectedS = chain.getNowS();
        if (writesOffDownstream) {
            chain.base.runForMs(5_000);
            chain.writeOff("d2", "d3");
        }

        chain.base.restore("d2", backup);
        chain.restart("d2");
        chain.base.start("d1", "d3");
        chain.base.runForMs(30_000);

        assertThat(chain.getReservation("feed").getPhase()).isEqualTo(Phase.RELEASED);
        for (String domainId : List.of("d2", "d3")) {
            assertThat(chain.listCredits(domainId, "feed"))
                    .singleElement()
                    .satisfies(credit -> assertThat(credit.getBillingTimeS()).isBetween(expectedS - 1, expectedS));
        }
        chain.base.finish();
    }

    /** The feed is running, so a second write-off would credit less. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releaseThatHasCrossedAWrittenOffCarrierKeepsItsCreditAfterARestore(boolean isBackupDuringRelease) {
        WriteOffScenario chain = new WriteOffScenario();
        chain.reserve("feed", chain.createRequest(0));
        if (isBackupDuringRelease) {
            chain.base.dropSignals("d0", "d1", Signal.Type.RELEASE);
            chain.startRelease("feed");
        }
        Snapshot backup = chain.base.createSnapshot("d0");
        writeOffDuringRelease(chain, "d0", "d1");
        Reservation expected = chain.getReservation("feed");

        chain.base.restore("d0", backup);
        chain.restart("d0");
        chain.writeOff("d0", "d1");

        assertThat(expected.getHopsList()).extracting(Hop::getCreditPresumed).containsExactly(false, true, true, true);
        assertThat(chain.getReservation("feed")).isEqualTo(expected);
        assertThat(Deposits.isDeposited(expected)).isTrue();
    }

    /** Only the witness t has the deposit, so the write-off cannot be repeated before t is back. */
    @Test
    void repeatedWriteOffKeepsTheCreditOfItsDeposit() {
        WriteOffScenario chain = new WriteOffScenario();
        chain.reserve("feed", chain.createRequest(0));
        Snapshot backup = chain.base.createSnapshot("d0");
        writeOffDuringRelease(chain, "d0", "d1");
        List<Hop> expectedHops = chain.getReservation("feed").getHopsList();
        chain.base.runForMs(4_000);

        chain.base.stop("t");
        chain.base.restore("d0", backup);
        assertForcedResumeFails(chain.base, "d0");
        assertUnavailable(chain.base.await(chain.startWriteOff("d0", "d1")));
        chain.base.start("t");
        chain.base.runForMs(3_000);
        chain.base
                .await(chain.base.checker.resume("d0", RollbackScenario.FORCE))
                .getValue();
        chain.writeOff("d0", "d1");

        assertThat(chain.getReservation("feed").getHopsList()).isEqualTo(expectedHops);
    }

    @Test
    void restoredTransitDomainRepeatsACrossedRelease() {
        WriteOffScenario chain = new WriteOffScenario(FederationSpec.createChain(5, 3, RollbackScenario.CAPACITY_MBPS));
        chain.reserve(
                "feed", Scenario.createRequest("d0", "d4", 1_000).toBuilder().setStartS(START_S));
        Snapshot backup = chain.base.createSnapshot("d1");
        writeOffDuringRelease(chain, "d1", "d2");
        assertThat(chain.getReservation("feed").getPhase()).isEqualTo(Phase.RELEASED);

        chain.base.restore("d1", backup);
        chain.restart("d1");
        chain.base.deliverAllSignals();
        chain.base.start("d2");
        chain.base.finish();

        assertThat(chain.listCredits("d2", "feed")).hasSize(1);
        assertThat(chain.getReservation("feed").getHopsList())
                .allSatisfy(hop -> assertThat(chain.getNetMicros(hop.getDomain(), "feed"))
                        .isEqualTo(hop.getChargeMicros() - hop.getCreditMicros()));
    }

    /** d2 credits from a later time, and d1 reports that when it returns. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releaseByAWriteOffKeepsItsPresumedCredits(boolean isInBackup) {
        WriteOffScenario chain = new WriteOffScenario();
        Snapshot emptyBackup = chain.base.createSnapshot("d0");
        chain.reserve("feed", chain.createRequest(0));
        Snapshot backup = isInBackup ? chain.base.createSnapshot("d0") : emptyBackup;
        chain.base.stop("d1");
        chain.writeOff("d0", "d1");
        Reservation expected = chain.getReservation("feed");
        chain.base.runForMs(10_000);
        chain.writeOff("d2", "d1");

        chain.base.restore("d0", backup);
        chain.restart("d0");
        chain.base.start("d1");
        chain.base.runForMs(20_000);

        assertThat(chain.getReservation("feed")).isEqualTo(expected);
        assertThat(chain.listCredits("d1", "feed")).hasSize(1);
    }

    /** Only the witness t has the deposit, and the record of d1 arrives first. */
    @Test
    void recordOfAReturnedCarrierKeepsThePresumedCredits() {
        WriteOffScenario chain = new WriteOffScenario();
        chain.reserve("feed", chain.createRequest(0));
        Snapshot backup = chain.base.createSnapshot("d0");
        chain.base.stop("d1");
        chain.writeOff("d0", "d1");
        long presumedCreditMicros = chain.getReservation("feed").getHops(0).getCreditMicros();
        chain.base.runForMs(10_000);
        chain.writeOff("d2", "d1");
        chain.base.stop("d0");
        chain.restart("d1");

        chain.base.restore("d0", backup);
        chain.base.stop("t");
        assertForcedResumeFails(chain.base, "d0");
        chain.base.start("t");
        chain.base.startAndResume("d0");
        chain.base.runForMs(10_000);

        assertThat(chain.getReservation("feed").getPhase()).isEqualTo(Phase.RELEASED);
        assertThat(chain.getReservation("feed").getHops(0).getCreditMicros()).isEqualTo(presumedCreditMicros);
    }

    /** The site has capacity for only one of the two reservations. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releaseByAWriteOffDoesNotConflictWithItsRebooking(boolean returnsFirst) {
        WriteOffScenario chain = new WriteOffScenario();
        chain.base.changeConfig(
                "d0", ConfigChange.newBuilder().setAddSite(FederationSpec.createCapacity("stadium", 4_000)));
        Snapshot backup = chain.base.createSnapshot("d0");
        ReservationRequest.Builder request = chain.createRequest(600).setSource("stadium");
        chain.reserve("feed", request);
        chain.base.stop("d1");
        chain.writeOff("d0", "d1");
        Reservation expected = chain.getReservation("feed");
        assertThat(chain.reserve("again", request.setPath(WriteOffScenario.BYPASS_PATH))
                        .getPhase())
                .isEqualTo(Phase.CONFIRMED);

        chain.base.restore("d0", backup);
        chain.base.stop(returnsFirst ? "t" : "d1");
        chain.base.start(returnsFirst ? "d1" : "t", "d0");
        chain.base.runForMs(3_000);
        chain.base.startAndResume(returnsFirst ? "t" : "d1");
        chain.base.await(chain.base.checker.resume("d0", /* force= */ false)).getValue();
        chain.base.finish();

        assertThat(chain.getReservation("feed")).isEqualTo(expected);
        assertThat(chain.getReservation("again").getPhase()).isEqualTo(Phase.CONFIRMED);
    }

    /** The release of "feed" has reached no domain after d1, whose link "in" has capacity for only one of the two reservations. */
    @Test
    void repeatedReleaseEndsTheConflictOfARestoredTransitDomain() {
        WriteOffScenario chain = new WriteOffScenario(FederationSpec.createChain(4, 3, RollbackScenario.CAPACITY_MBPS)
                .addDomain("t", 1)
                .addLink("in", "d1", "d0", 4_000)
                .addLink("d1-t", "t", "d1", 4_000)
                .addLink("out", "t", "d3", 4_000));
        Snapshot backup = chain.base.createSnapshot("d1");
        chain.reserve(
                "feed", chain.createRequest(600).setPath(Path.newBuilder().addAllLinks(List.of("in", "l1", "l2"))));
        chain.base.stop("d2");
        chain.startRelease("feed");
        chain.reserve(
                "again", chain.createRequest(600).setPath(Path.newBuilder().addAllLinks(List.of("in", "d1-t", "out"))));

        chain.base.restore("d1", backup);
        chain.base.federation.getNetwork().setCut("d0", "d1", true);
        chain.base.start("d1");
        chain.base.runForMs(3_000);
        assertThat(chain.base.getCounts("d1").getChargeCount()).isOne();
        chain.base.federation.getNetwork().setCut("d0", "d1", false);
        chain.base.start("d2");
        chain.base.runForMs(20_000);
        chain.base.await(chain.base.checker.resume("d1", /* force= */ false)).getValue();
        chain.base.finish();

        assertThat(chain.getReservation("feed").getPhase()).isEqualTo(Phase.RELEASED);
        assertThat(chain.getReservation("again").getPhase()).isEqualTo(Phase.CONFIRMED);
    }

    /** The site has capacity for only one of the two reservations. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void originKeepsItsPendingReleaseAndTheReservationThatHasTakenItsCapacity(boolean backupHasFeed) {
        WriteOffScenario chain = new WriteOffScenario();
        chain.base.changeConfig(
                "d0", ConfigChange.newBuilder().setAddSite(FederationSpec.createCapacity("stadium", 5_000)));
        Snapshot backup = chain.base.createSnapshot("d0");
        ReservationRequest.Builder request = chain.createRequest(600).setSource("stadium");
        chain.reserve("feed", request);
        if (backupHasFeed) {
            backup = chain.base.createSnapshot("d0");
        }
        chain.base.stop("d1");
        chain.startRelease("feed");
        assertThat(chain.reserve("again", request.setPath(WriteOffScenario.BYPASS_PATH))
                        .getPhase())
                .isEqualTo(Phase.CONFIRMED);

        chain.base.restore("d0", backup);
        chain.restart("d0");
        chain.base.start("d1");
        chain.base.runForMs(20_000);

        RecoveryReport report = chain.base.getRecovery("d0");
        assertThat(report.state()).isEqualTo(RecoveryReport.State.SERVING);
        assertThat(report.conflicts()).isEmpty();
        assertThat(report.blockedLinks()).isEmpty();
        assertThat(new History(chain.base.federation.getDomain("d0").getLeader().getDiskStore())
                        .listRows(StoreKeys.Table.RESERVATION, Reservation.parser()))
                .extracting(row -> row.getRequestId() + " " + row.getPhase())
                .containsExactly("again CONFIRMED", "feed RELEASED");
    }

    @Test
    void refusalIsReportedAgain() {
        Snapshot backup = scenario.createSnapshot("d0");
        deposits.reserve("large", createRequest("z", 30_000));

        deposits.restoreDomain("d0", backup);

        assertThat(deposits.getHistory("d0").listEvents(CUSTOMER, 0, 10))
                .extracting(Event::getType)
                .containsExactly(Event.Type.REFUSED);
    }

    @Test
    void outageOfASiteThatTheBackupLacksReturns() {
        Snapshot backup = scenario.createSnapshot("a");
        scenario.changeConfig("a", ConfigChange.newBuilder().setAddSite(FederationSpec.createCapacity("new", 1_000)));
        Outage expected = deposits.<Outage>callBroker(
                        "a",
                        (broker, callback) -> broker.putOutage(
                                "operator", OUTAGE.toBuilder().setLink("new").build(), callback))
                .getValue();

        deposits.restoreDomain("a", backup);

        assertThat(deposits.<Outage>callBroker("a", (broker, callback) -> broker.getOutage("cut", callback))
                        .getValue())
                .isEqualTo(expected);
    }

    @Test
    void outageThatWasRepeatedDuringARecoveryStaysWithdrawn() {
        Snapshot backup = scenario.createSnapshot("a");
        declareOutage();
        scenario.stop("d0");
        scenario.stop("z");
        scenario.restore("a", backup);
        scenario.start("a");
        scenario.runForMs(1_000);
        declareOutage();
        scenario.startAndResume("d0", "z");
        deposits.<Boolean>callBroker("a", (broker, callback) -> broker.withdrawOutage("operator", "cut", callback));

        deposits.restoreDomain("a", backup);

        assertThat(RestoreTest.getFailureKind(
                        deposits.<Outage>callBroker("a", (broker, callback) -> broker.getOutage("cut", callback))))
                .isEqualTo(Reply.Kind.NOT_FOUND);
    }

    /** With {@code isRepeated}, the withdrawal would end only the second declaration, and the deposit would return the first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withdrawalWaitsForTheDepositOfItsOutage(boolean isRepeated) {
        Snapshot backup = scenario.createSnapshot("a");
        declareOutage();
        scenario.stop("d0");
        scenario.stop("z");
        scenario.restore("a", backup);
        scenario.start("a");
        scenario.runForMs(1_000);
        if (isRepeated) {
            declareOutage();
        }
        Supplier<ClientCall<Outage>> read =
                () -> deposits.callBroker("a", (broker, callback) -> broker.getOutage("cut", callback));
        Supplier<ClientCall<Boolean>> withdrawal = () ->
                deposits.callBroker("a", (broker, callback) -> broker.withdrawOutage("operator", "cut", callback));

        assertThat(RestoreTest.getFailureKind(withdrawal.get())).isEqualTo(Reply.Kind.UNAVAILABLE);
        assertThat(RestoreTest.getFailureKind(read.get())).isEqualTo(Reply.Kind.UNAVAILABLE);

        scenario.startAndResume("d0", "z");
        scenario.runForMs(3_000);
        assertThat(withdrawal.get().getValue()).isTrue();
        assertThat(RestoreTest.getFailureKind(read.get())).isEqualTo(Reply.Kind.NOT_FOUND);
    }

    @Test
    void abandonedOutageStaysWithdrawn() {
        Snapshot backup = scenario.createSnapshot("a");
        declareOutage();
        scenario.stop("d0");
        scenario.stop("z");
        scenario.restore("a", backup);
        assertForcedResumeFails(scenario, "a");
        Supplier<ClientCall<Boolean>> withdrawal = () ->
                deposits.callBroker("a", (broker, callback) -> broker.withdrawOutage("operator", "cut", callback));
        assertUnavailable(withdrawal.get());
        scenario.await(scenario.checker.resume("a", RollbackScenario.ABANDON)).getValue();
        assertThat(RestoreTest.getFailureKind(withdrawal.get())).isEqualTo(Reply.Kind.NOT_FOUND);

        scenario.startAndResume("d0", "z", "a");
        scenario.finish();

        assertThat(RestoreTest.getFailureKind(withdrawal.get())).isEqualTo(Reply.Kind.NOT_FOUND);
    }

    @Test
    void outageSurvivesTheRestoreOfItsOwner() {
        Snapshot backup = scenario.createSnapshot("a");
        Outage expected = declareOutage();

        deposits.restoreDomain("a", backup);

        assertThat(deposits.<Outage>callBroker("a", (broker, callback) -> broker.getOutage("cut", callback))
                        .getValue())
                .isEqualTo(expected);
    }

    @Test
    void withdrawnOutageImpairsNothingAfterARestore() {
        declareOutage();
        Snapshot backup = scenario.createSnapshot("a");
        deposits.<Boolean>callBroker("a", (broker, callback) -> broker.withdrawOutage("operator", "cut", callback));
        deposits.reserve("feed", createRequest("z", 1_000).setPath(createPath("a")));

        deposits.restoreDomain("a", backup);
        scenario.runForMs(3_000);

        assertThat(deposits.getHistory("d0").listEvents(CUSTOMER, 0, 10))
                .extracting(Event::getType)
                .containsExactly(Event.Type.CONFIRMED);
    }

    @Test
    void isolatedDomainAnswersAndDepositsLater() {
        Snapshot backup = scenario.createSnapshot("d0");
        scenario.stop("a");
        scenario.stop("b");
        Reservation expected =
                deposits.reserve("local", createRequest("d0", 1_000)).getValue();
        scenario.start("a", "b");
        scenario.runForMs(1_000);

        deposits.restoreDomain("d0", backup);

        assertThat(deposits.getFeed("local").listBooked()).containsExactly(expected);
    }

    @Test
    void restoredNeighboursGetTheDepositsAgain() {
        Map<String, Snapshot> backups = new LinkedHashMap<>();
        List.of("a", "b", "d0").forEach(id -> backups.put(id, scenario.createSnapshot(id)));
        Reservation expected =
                deposits.reserve("local", createRequest("d0", 1_000)).getValue();

        backups.forEach(deposits::restoreDomain);

        assertThat(deposits.getFeed("local").listBooked()).containsExactly(expected);
    }

    /** The log position that follows the first request is the last one that the neighbours get. */
    @Test
    void lastDepositRevealsARollback() {
        scenario.runForMs(3_000);
        deposits.reserve("first", createRequest("d0", 1_000));
        Snapshot snapshot = scenario.createSnapshot("d0");
        Reservation expected =
                deposits.reserve("second", createRequest("d0", 1_000)).getValue();

        scenario.rollBack("d0", snapshot);
        scenario.start("d0");
        scenario.runForMs(10_000);

        assertThat(deposits.getFeed("second").listBooked()).containsExactly(expected);
    }

    @Test
    void depositOfManyChunksReturnsWhole() {
        Snapshot backup = scenario.createSnapshot("d0");
        Map<String, ReservationRequest> requests = new TreeMap<>();
        ReservationRequest.Builder request = createRequest("d0", 10);
        IntStream.range(0, 16).forEach(index -> request.putLabels("label" + index, "v".repeat(200)));
        IntStream.range(0, 200).forEach(index -> requests.put("member" + index, request.build()));
        GroupStatus expected =
                deposits.reserveGroup("large", requests, Map.of()).getValue();

        deposits.restoreDomain("d0", backup);

        assertThat(deposits.reserveGroup("large", requests, Map.of()).getValue())
                .isEqualTo(expected);
    }

    @Test
    void alteredDepositIsUnverified() {
        Snapshot backup = scenario.createSnapshot("d0");
        deposits.reserve("local", createRequest("d0", 1_000));
        scenario.rewriteBorderMessages(message -> {
            if (message.getScanPage().getRecordsCount() > 0) {
                DepositChunk.Builder chunk =
                        message.getScanPageBuilder().getRecordsBuilder(0).getDepositChunkBuilder();
                chunk.setId(chunk.getId() + 1);
            }
        });

        scenario.restore("d0", backup);
        scenario.start("d0");
        scenario.runForMs(10_000);

        assertThat(scenario.getRecovery("d0").neighbours().values())
                .containsOnly(RecoveryReport.NeighbourState.UNVERIFIED);
    }

    /** Starts the restored domain, whose witnesses have no quorum. */
    private static void assertForcedResumeFails(RollbackScenario scenario, String domainId) {
        scenario.start(domainId);
        scenario.runForMs(3_000);
        assertThat(RestoreTest.getFailureKind(
                        scenario.await(scenario.checker.resume(domainId, RollbackScenario.FORCE))))
                .isEqualTo(Reply.Kind.CONFLICT);
    }

    private static void assertUnavailable(ClientCall<?> call) {
        assertThat(RestoreTest.getFailureKind(call)).isEqualTo(Reply.Kind.UNAVAILABLE);
    }

    private static ConfigChange.Builder createSourceCapacity(long capacityMbps) {
        return ConfigChange.newBuilder()
                .setSetCapacity(FederationSpec.createCapacity(FederationSpec.getSource("d0"), capacityMbps));
    }

    /** The release of "feed" crosses {@code neighbourId}, which dies before it has an answer. */
    private static void writeOffDuringRelease(WriteOffScenario chain, String domainId, String neighbourId) {
        chain.base
                .federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.signal().getType() == Signal.Type.RELEASED
                        && !envelope.from().equals(domainId));
        chain.startRelease("feed");
        chain.base.runForMs(10_000);
        chain.base.stop(neighbourId);
        chain.writeOff(domainId, neighbourId);
    }

    private void restoreOriginWithForce(Snapshot backup) {
        scenario.restore("d0", backup);
        scenario.start("d0");
        scenario.runForMs(3_000);
        scenario.checker.resume("d0", /* force= */ true);
        scenario.runForMs(3_000);
    }

    private Outage declareOutage() {
        return deposits.<Outage>callBroker("a", (broker, callback) -> broker.putOutage("operator", OUTAGE, callback))
                .getValue();
    }

    private void restoreOriginAndScanLast(String neighbourId, Snapshot backup) {
        scenario.stop(neighbourId);
        scenario.restore("d0", backup);
        scenario.start("d0");
        scenario.runForMs(3_000);
        scenario.start(neighbourId);
        scenario.runForMs(10_000);
        scenario.await(scenario.checker.resume("d0", /* force= */ false)).getValue();
    }
}
