package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.WriteOffScenario.BYPASS_PATH;
import static io.bwbroker.simulation.scenario.WriteOffScenario.CHAIN;
import static io.bwbroker.simulation.scenario.WriteOffScenario.createReplacement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.ImmutableMap;
import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a write-off covers, and what follows when a carrier returns or an origin is restored. */
class WriteOffTest {
    private final WriteOffScenario scenario = new WriteOffScenario();
    private final RollbackScenario base = scenario.base;

    @Test
    void newLeaderRejectsWriteOffOfLiveNeighbour() {
        scenario.reserve("feed", scenario.createRequest(0));
        base.federation
                .getDomain("d0")
                .crash(base.federation.getDomain("d0").getLeader().getIndex());
        base.federation
                .getScheduler()
                .runUntil(() -> !base.federation.getDomain("d0").listLeaders().isEmpty(), 1_000);

        assertThat(base.await(scenario.startWriteOff("d0", "d1")).getReply())
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.kind()).isEqualTo(Reply.Kind.CONFLICT));
        assertThat(scenario.getReservation("feed").getPhase()).isEqualTo(Phase.CONFIRMED);
    }

    @Test
    void resumedWriteOffCoversNoLaterFeedAndNoLaterRelease() {
        scenario.reserve("earlier", scenario.createRequest(600));
        base.stop("d1");
        base.runForMs(3_000);
        scenario.startWriteOff("d0", "d1");
        base.federation.getScheduler().runUntil(() -> scenario.getHistory("d0").findTermination("d1") != null, 1_000);
        Snapshot snapshot = base.getGroup("d0").createSnapshot();
        base.runForMs(1_000);
        scenario.restart("d1");
        scenario.reserve("later", scenario.createRequest(600));

        base.restore("d0", snapshot);
        scenario.restart("d0");

        assertThat(scenario.getReservation("later").getPhase()).isEqualTo(Phase.CONFIRMED);
        base.stop("d1");
        scenario.startRelease("later");
        assertThat(scenario.getReservation("later").getPhase()).isEqualTo(Phase.RELEASING);
        scenario.restart("d1");
        assertThat(scenario.listCredits("d1", "later")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"d0, d1", "d1, d2", "d2, d3"})
    void returningCarrierAbortsItsHold(String writerId, String deadId) {
        stallCommit(writerId, deadId);
        base.stop(deadId);
        scenario.writeOff(writerId, deadId);
        base.deliverAllSignals();

        scenario.restart(deadId);

        assertEndedWithoutCharge("feed");
        for (String domainId : CHAIN.subList(CHAIN.indexOf(deadId), CHAIN.size())) {
            assertThat(scenario.listCharges(domainId, "feed")).isEmpty();
            assertThat(scenario.getHistory(domainId).listHolds()).isEmpty();
        }
    }

    /** {@code writerId} sends {@code COMMIT}, and a failover loses its own commit. */
    @ParameterizedTest
    @CsvSource({"d0, d1, false", "d1, d2, false", "d2, d3, false", "d0, d1, true", "d2, d3, true"})
    void returningCarrierCreditsItsCommitOfAWrittenOffHold(String writerId, String deadId, boolean changesLeader) {
        base.federation.getNetwork().setInterceptor(envelope -> {
            if (envelope.matches(writerId, deadId, Signal.Type.COMMIT)) {
                base.federation.getScheduler().schedule(0, () -> base.stop(writerId));
            }
            return false;
        });
        scenario.startRequest("feed", scenario.createRequest(0));
        base.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.signal().getType() == Signal.Type.COMMIT);
        base.stop(deadId);
        scenario.restart(writerId);
        assertThat(scenario.getHistory(writerId).listHolds()).hasSize(1);
        scenario.writeOff(writerId, deadId);
        base.runForMs(5_000);
        if (changesLeader) {
            base.getGroup(writerId).electLeader(0);
            base.runForMs(5_000);
        }

        scenario.restart(deadId);

        assertThat(scenario.getReservation("feed").getNeverConfirmed()).isTrue();
        assertThat(scenario.listCredits(deadId, "feed")).hasSize(1);
        assertThat(CHAIN)
                .allSatisfy(id -> assertThat(scenario.getNetMicros(id, "feed")).isZero());
        List<Envelope> signals = new ArrayList<>();
        base.federation.getNetwork().setInterceptor(envelope -> !signals.add(envelope));
        base.getGroup(writerId).electLeader(0);
        base.runForMs(5_000);
        assertThat(signals).isEmpty();
    }

    @Test
    void releaseOfADeliveredReservationIsNoTermination() {
        scenario.reserve("feed", scenario.createRequest(0).setDurationS(5));
        base.runForMs(10_000);
        base.stop("d2");
        scenario.writeOff("d1", "d2");

        Reservation released = scenario.startRelease("feed").getValue();

        assertThat(released.getPhase()).isEqualTo(Phase.RELEASED);
        assertThat(released.getDisruptionsList()).isEmpty();
    }

    @Test
    void restartedLastDomainKeepsNoHoldForItsOtherNeighbour() {
        base.dropSignals("d0", "d1", Signal.Type.HOLD);
        scenario.startRequest("feed", Scenario.createRequest("d0", "d1", 1_000).toBuilder());
        List.of("d2", "d1", "d0").forEach(base::stop);
        base.start("d1", "d0");
        base.deliverAllSignals();

        base.runForMs(10_000);

        assertThat(scenario.getHistory("d0").listHolds()).isEmpty();
    }

    @Test
    void returningCarrierWritesThePresumedCredit() {
        scenario.reserve("feed", scenario.createRequest(0));
        base.stop("d2");
        scenario.writeOff("d1", "d2");
        base.runForMs(120_000);
        base.getGroup("d1").electLeader(0);

        scenario.restart("d2");

        LedgerEntry presumed = scenario.listCredits("d1", "feed").getFirst();
        assertThat(scenario.listCredits("d2", "feed"))
                .singleElement()
                .returns(
                        presumed.getDownstreamMicros(),
                        credit -> credit.getAmountMicros() + credit.getDownstreamMicros())
                .returns(presumed.getBillingTimeS(), LedgerEntry::getBillingTimeS);
        assertCreditsEqualLedgers("feed", CHAIN);
    }

    @ParameterizedTest
    @CsvSource({"false, 10000", "true, 10000", "false, 3700000"})
    void requestEndsWithFullCreditIfItsOriginWasDown(boolean terminated, long downtimeMs) {
        stallCommit("d1", "d2");
        base.stop("d0");
        base.runForMs(downtimeMs);
        base.stop("d2");
        if (terminated) {
            base.await(scenario.startTermination("d1", "feed"));
        }
        scenario.writeOff("d1", "d2");
        base.runForMs(3_000);

        scenario.restart("d0");

        assertThat(scenario.getReservation("feed").getNeverConfirmed()).isTrue();
        scenario.restart("d2");
        assertEndedWithoutCharge("feed");
    }

    @Test
    void relayedWriteOffHasTheReasonOfItsOperator() {
        stallCommit("d0", "d1");
        base.stop("d1");
        scenario.writeOff("d2", "d1");
        base.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.matches("d0", "d1", Signal.Type.COMMIT)
                        || envelope.matches("d2", "d1", Signal.Type.DISRUPTED));
        scenario.restart("d1");

        base.dropSignals("d2", "d1", Signal.Type.DISRUPTED);
        base.runForMs(5_000);

        assertThat(scenario.getReservation("feed").getDisruptionsList())
                .singleElement()
                .returns("d2", Disruption::getDomain)
                .returns("insolvent", Disruption::getReason);
    }

    @Test
    void restoredRequestEndsAtAWrittenOffHold() {
        stallCommit("d0", "d1");
        Snapshot snapshot = base.createSnapshot("d0");
        base.stop("d0");
        scenario.writeOff("d1", "d0");
        base.deliverAllSignals();
        scenario.restart("d0");

        base.restore("d0", snapshot);
        scenario.restart("d0");

        assertEndedWithoutCharge("feed");
    }

    @Test
    void restoreBooksNoMemberOfAWrittenOffGroup() {
        scenario.reserve("old", scenario.createRequest(600).setPath(BYPASS_PATH));
        Snapshot snapshot = base.createSnapshot("d0");
        stallGroup(createReplacement("old").setMbps(8_000));
        base.stop("d2");
        base.stop("t");
        scenario.writeOff("d1", "d2");

        base.restore("d0", snapshot);
        scenario.restart("t");
        scenario.restart("d0");

        assertThat(scenario.getReservation("near").getNeverConfirmed()).isTrue();
        assertThat(scenario.getReservation("old").getPhase()).isEqualTo(Phase.CONFIRMED);
        assertThat(scenario.getNetMicros("t", "near")).isZero();
        assertThat(scenario.listCredits("t", "old")).isEmpty();
    }

    @Test
    void restoreConfirmsNoGroupWithAnAbortedHold() {
        Snapshot snapshot = base.createSnapshot("d0");
        stallGroup(scenario.createRequest(0).setPath(BYPASS_PATH));
        base.stop("d1");
        scenario.writeOff("d2", "d1");

        base.restore("d0", snapshot);
        base.deliverAllSignals();
        scenario.restart("d1");
        scenario.restart("d0");

        assertEndedWithoutCharge("far");
        assertEndedWithoutCharge("near");
    }

    @Test
    void terminatedMemberOfAWrittenOffGroupIsCreditedInFull() {
        stallGroup(scenario.createRequest(0).setPath(BYPASS_PATH));
        base.stop("d2");
        base.runForMs(10_000);
        base.await(scenario.startTermination("t", "near"));

        scenario.writeOff("d1", "d2");

        scenario.restart("d2");
        assertEndedWithoutCharge("near");
    }

    @Test
    void customerGetsTheCreditsOfTheCarriersBeyond() {
        scenario.reserve("moved", scenario.createRequest(600));
        scenario.reserve("released", scenario.createRequest(600));
        base.stop("d1");
        scenario.reserve(
                "successor", createReplacement("moved").setPath(BYPASS_PATH).setMbps(1_000));
        scenario.startRelease("released");

        scenario.writeOff("d0", "d1");
        scenario.writeOff("d2", "d1");

        assertCreditsEqualLedgers("moved", List.of("d0", "d2", "d3"));
        assertCreditsEqualLedgers("released", List.of("d0", "d2", "d3"));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void commitThatWasNeverAcknowledgedIsCreditedInFull(boolean lastAnswers, boolean terminated) {
        base.dropSignals("d3", "d2", Signal.Type.COMMITTED);
        scenario.startRequest("feed", scenario.createRequest(-600));
        base.runForMs(20_000);
        base.stop("d1");
        if (lastAnswers) {
            base.deliverAllSignals();
            Signal committed = Signal.newBuilder()
                    .setType(Signal.Type.COMMITTED)
                    .setAttempt(scenario.getReservation("feed").getAttempt())
                    .build();
            base.federation
                    .getNetwork()
                    .deliver(
                            new Envelope("d3", "d2", committed),
                            base.federation.getDomain("d2").getLeader());
        }
        if (terminated) {
            base.await(scenario.startTermination("d2", "feed"));
        }

        scenario.writeOff("d0", "d1");
        scenario.writeOff("d2", "d1");

        assertThat(scenario.getReservation("feed").getNeverConfirmed()).isTrue();
        assertCreditsEqualLedgers("feed", List.of("d0", "d2", "d3"));
        base.deliverAllSignals();
        scenario.restart("d1");
        assertEndedWithoutCharge("feed");
    }

    @Test
    void commitThatWasAcknowledgedInALaterSessionKeepsTheDeliveredTime() {
        base.dropSignals("d3", "d2", Signal.Type.COMMITTED);
        scenario.startRequest("feed", scenario.createRequest(-600));
        base.stop("d1");
        base.deliverAllSignals();
        scenario.restart("d1");
        assertThat(scenario.getReservation("feed").getPhase()).isEqualTo(Phase.CONFIRMED);

        base.stop("d1");
        scenario.writeOff("d2", "d1");

        assertThat(scenario.getNetMicros("d3", "feed")).isGreaterThan(scenario.computeUsageMicros("d3", 600));
    }

    @Test
    void writeOffAfterARestoreKeepsTheDeliveredTime() {
        Snapshot snapshot = base.createSnapshot("d0");
        Reservation feed = scenario.reserve("feed", scenario.createRequest(0));
        base.stop("d2");
        base.restore("d0", snapshot);
        scenario.restart("d0");
        long deliveredS = scenario.getNowS() - feed.getStartS();

        scenario.startWriteOff("d3", "d2");
        scenario.writeOff("d1", "d2");
        base.runForMs(3_000);

        assertThat(scenario.getNetMicros("d1", "feed"))
                .isCloseTo(scenario.computeUsageMicros("d1", deliveredS), within(1L));
        assertCreditsEqualLedgers("feed", List.of("d0", "d1", "d3"));
    }

    @Test
    void writeOffCreditsAReservationThatEndedDuringTheAbsence() {
        scenario.reserve("feed", scenario.createRequest(10).setDurationS(10));
        base.stop("d2");
        scenario.writeOff("d1", "d2");
        base.runForMs(30_000);

        scenario.writeOff("d3", "d2");

        assertCreditsEqualLedgers("feed", List.of("d0", "d1", "d3"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"d2", "d3"})
    void terminationEndsOnceTheDeadCarrierIsWrittenOff(String domainId) {
        scenario.reserve("feed", scenario.createRequest(0));
        base.stop("d1");
        assertThat(base.await(scenario.startTermination(domainId, "feed"))
                        .getValue()
                        .getComplete())
                .isFalse();

        scenario.writeOff("d2", "d1");

        assertThat(base.await(scenario.startTermination(domainId, "feed"))
                        .getValue()
                        .getComplete())
                .isTrue();
    }

    @Test
    void evictedTerminationsReachTheNextCarrier() {
        List<String> reservationIds = new ArrayList<>();
        for (int index = 0; index < 16; index++) {
            String originId = "d" + index % 2;
            ReservationRequest request = Scenario.createRequest(originId, "d3", 1).toBuilder()
                    .setPath(Path.newBuilder()
                            .addAllLinks(List.of("l0", "l1", "l2").subList(index % 2, 3)))
                    .build();
            base.await(base.checker.reserve(originId, "feed" + index, request));
            reservationIds.add(CheckedClient.getReservationId(originId, "feed" + index));
        }
        base.stop("d1");
        base.stop("d3");
        reservationIds.forEach(id -> scenario.<Termination>startCall(
                "d2", (broker, callback) -> broker.terminate("operator", id, "unpaid", callback)));
        base.runForMs(5_000);

        scenario.restart("d3");

        assertThat(base.federation
                        .getDomain("d3")
                        .getLeader()
                        .getBroker()
                        .getLocalView()
                        .listLinks())
                .allMatch(link -> link.peakTotalMbps() == 0);
        scenario.restart("d1");
        assertThat(base.getCounts("d3").getCreditCount()).isEqualTo(16);
    }

    @Test
    void stalledBackupBlocksNoReroute() {
        WriteOffScenario parallel =
                new WriteOffScenario(WriteOffScenario.createSpec().addLink("in2", "t", "d0", 10_000));
        Reservation feed = parallel.reserve("feed", parallel.createRequest(0).setPath(BYPASS_PATH));
        parallel.base.dropSignals("d0", "d1", Signal.Type.COMMIT);
        parallel.startRequest("backup", parallel.createRequest(0).setDiverseFrom("feed"));

        parallel.declareOutage("t", "cut", "in", feed.getStartS(), feed.getEndS());
        parallel.base.runForMs(11_000);

        assertThat(parallel.getReservation("feed").getReplacedBy()).startsWith("reroute-");
        assertThat(parallel.getReservation("backup").getPhase()).isEqualTo(Phase.COMMITTING);
    }

    @Test
    void requestWithSeveralRoutesToADeadCarrierIsRefusedInTime() {
        FederationSpec spec = FederationSpec.createChain(2, 1, 6_000).addDomain("z", 1);
        List.of("p", "q", "r")
                .forEach(id -> spec.addDomain(id, 1)
                        .addLink(id + "-in", id, "d1", 60_000)
                        .addLink(id + "-out", id, "z", 60_000));
        WriteOffScenario fanOut = new WriteOffScenario(spec);
        fanOut.base.stop("z");
        fanOut.base.runForMs(2_000);

        fanOut.startRequest("feed", Scenario.createRequest("d0", "z", 6_000).toBuilder());
        fanOut.base.runForMs(8_000);

        assertThat(fanOut.getReservation("feed").getPhase()).isEqualTo(Phase.REFUSED);
    }

    @Test
    void terminationsTowardADeadCarrierEvictNoOutageNotice() {
        Reservation feed = scenario.reserve("feed", Scenario.createRequest("d0", "d1", 1).toBuilder());
        IntStream.range(0, 8)
                .forEach(index -> scenario.reserve(
                        "far" + index, scenario.createRequest(600).setMbps(1)));
        base.stop("d2");
        IntStream.range(0, 8).forEach(index -> scenario.startTermination("d1", "far" + index));
        base.runForMs(5_000);
        base.dropSignals("d1", "d0", Signal.Type.DISRUPTED);
        scenario.declareOutage("d1", "cut", "d1-destination", feed.getStartS(), feed.getEndS());

        base.deliverAllSignals();
        base.runForMs(3_000);

        assertThat(scenario.getReservation("feed").getDisruptionsCount()).isOne();
    }

    private void stallCommit(String from, String to) {
        base.dropSignals(from, to, Signal.Type.COMMIT);
        scenario.startRequest("feed", scenario.createRequest(0));
    }

    /** Commits {@code near} everywhere, and its sibling on the chain as far as d1. */
    private void stallGroup(ReservationRequest.Builder near) {
        base.dropSignals("d1", "d2", Signal.Type.COMMIT);
        Map<String, ReservationRequest> requests =
                ImmutableMap.of("far", scenario.createRequest(0).build(), "near", near.build());
        scenario.<GroupStatus>startCall(
                "d0",
                (broker, callback) ->
                        broker.reserveGroup(CheckedClient.CUSTOMER, "group", requests, Map.of(), callback));
    }

    private void assertEndedWithoutCharge(String requestId) {
        assertThat(scenario.getReservation(requestId))
                .returns(true, Reservation::getNeverConfirmed)
                .returns(Phase.RELEASED, Reservation::getPhase);
        assertThat(base.federation.getSpec().listDomainIds())
                .allSatisfy(
                        id -> assertThat(scenario.getNetMicros(id, requestId)).isZero());
    }

    private void assertCreditsEqualLedgers(String requestId, List<String> domainIds) {
        for (String domainId : domainIds) {
            assertThat(scenario.listCredits(domainId, requestId))
                    .as(domainId)
                    .extracting(LedgerEntry::getAmountMicros)
                    .containsExactly(scenario.getReservation(requestId)
                            .getHops(CHAIN.indexOf(domainId))
                            .getCreditMicros());
        }
    }
}
