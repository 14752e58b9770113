package io.bwbroker.simulation.scenario;

import static io.bwbroker.proto.Reservation.Phase.CONFIRMED;
import static io.bwbroker.proto.Signal.Type.ABORT;
import static io.bwbroker.proto.Signal.Type.COMMIT;
import static io.bwbroker.proto.Signal.Type.COMMITTED;
import static io.bwbroker.proto.Signal.Type.HELD;
import static io.bwbroker.proto.Signal.Type.HOLD;
import static io.bwbroker.proto.Signal.Type.INQUIRE;
import static io.bwbroker.proto.Signal.Type.REFUSED;
import static io.bwbroker.proto.Signal.Type.RELEASED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The safety rules 1 to 7 of docs/internals/protocol.md, each on the path d0, d1, d2. scripts/check-mutations names these tests. */
class SafetyRuleTest {
    private Scenario scenario = Scenario.startChain();

    @Test
    void rule1KeepsHoldWhileOriginIsSilent() {
        scenario.dropTypes(COMMIT, INQUIRE);
        scenario.reserve("r", 6_000);
        scenario.runForMs(3_600_000);
        assertThat(scenario.getModel("d1").listHolds()).hasSize(1);
        assertThat(scenario.getModel("d2").listHolds()).hasSize(1);
        scenario.finishAndExpect("r", CONFIRMED);
    }

    @Test
    void rule1KeepsHoldWhenRefusalPasses() {
        startWithRefusingLastDomain();
        scenario.dropTypes(ABORT);
        assertThat(scenario.reserve("r", 6_000).getValue().getPhase()).isEqualTo(Phase.REFUSED);
        assertThat(scenario.getModel("d1").listHolds()).hasSize(1);
        scenario.finishAndExpect("r", Phase.REFUSED);
    }

    @Test
    void rule1NeverRevokesAnsweredHold() {
        scenario = new Scenario(Scenario.createChain(), BrokerOptions.DEFAULT, Set.of());
        scenario.dropTypes(HOLD);
        scenario.client.reserve(scenario.getLeader("d2"), "older", Scenario.createRequest("d2", "d0", 3_000));
        scenario.runUntilSettled();
        scenario.dropSignals(envelope -> envelope.signal().getType() == COMMIT || envelope.matches("d2", "d1", HOLD));
        scenario.client.reserve(scenario.getLeader("d0"), "younger", Scenario.createRequest("d0", "d1", 8_000));
        scenario.runUntilSettled();
        scenario.deliver("d2", "d1", scenario.listSent("d2", "d1", HOLD).getFirst());
        assertThat(scenario.getModel("d1").listHolds())
                .extracting(hold -> hold.getAllocation().getReservationId())
                .containsExactly("d0/jelvane/younger");
        scenario.finishAndExpect("younger", CONFIRMED);
    }

    @Test
    void rule2RecoversLostAbortByInquiry() {
        startWithRefusingLastDomain();
        scenario.dropTypes(ABORT);
        scenario.reserve("r", 6_000);
        scenario.dropTypes();
        scenario.runForMs(1_000);
        assertThat(scenario.getModel("d1").listHolds()).isEmpty();
    }

    @Test
    void rule2AbortsOtherAttemptOfDecidedRequest() {
        leaveHoldsOfEarlierAttempt();
        scenario.dropTypes(INQUIRE, ABORT);
        scenario.runForMs(1_000);
        assertThat(scenario.getModel("d2").getChargeCount()).isEqualTo(1);
        assertThat(scenario.getModel("d2").listHolds()).hasSize(1);
        scenario.finishAndExpect("r", CONFIRMED);
    }

    /** For 3 s after a neighbour's first inquiry, the origin answers through a trace instead. */
    @Test
    void rule2AbortsOtherAttemptAfterTheTracePeriod() {
        leaveHoldsOfEarlierAttempt();
        scenario.dropTypes(ABORT);
        scenario.runForMs(5_000);
        assertThat(scenario.getModel("d2").listHolds()).hasSize(1);
        scenario.finishAndExpect("r", CONFIRMED);
    }

    @Test
    void rule2DoesNotAbortUndecidedAttempt() {
        scenario.dropTypes(HELD);
        scenario.reserve("r", 6_000);
        scenario.runForMs(1_000);
        assertThat(scenario.listSent("d1", "d0", INQUIRE)).isNotEmpty();
        assertThat(scenario.listSent("d0", "d1", ABORT)).isEmpty();
        scenario.finishAndExpect("r", CONFIRMED);
    }

    @Test
    void rule2IgnoresInquiryOfLaterTerm() {
        SimulatedNode deposed = scenario.getLeader("d0");
        dropPositions();
        scenario.failOver("d0");
        scenario.dropTypes(HELD);
        scenario.reserve("r", 6_000);
        scenario.runForMs(1_000);
        Signal inquiry = scenario.listSent("d1", "d0", INQUIRE).getFirst();
        scenario.federation.getNetwork().deliver(new Envelope("d1", "d0", inquiry), deposed);
        assertThat(scenario.listSent("d0", "d1", ABORT)).isEmpty();
        scenario.finishAndExpect("r", CONFIRMED);
    }

    @Test
    void rule3RelaysInquiryAndAbortWithoutOwnHold() {
        scenario.blockCommits("d0");
        scenario.blockCommits("d1");
        scenario.reserve("r", 6_000);
        scenario.dropTypes(HOLD, ABORT, INQUIRE);
        scenario.crashLeader("d0");
        scenario.crashLeader("d1");
        assertThat(scenario.getModel("d1").listHolds()).isEmpty();
        assertThat(scenario.getModel("d2").listHolds()).hasSize(1);
        scenario.dropTypes();
        scenario.runForMs(1_000);
        assertThat(scenario.getModel("d2").listHolds()).isEmpty();
    }

    @Test
    void rule3SendsHeldOnlyWithCommittedHold() {
        scenario.blockCommits("d1");
        scenario.reserve("r", 6_000);
        assertThat(scenario.listSent("d2", "d1", HELD)).isNotEmpty();
        assertThat(scenario.listSent("d1", "d0", HELD)).isEmpty();
        scenario.failOver("d1");
        scenario.finishAndExpect("r", CONFIRMED);
    }

    @Test
    void rule3SendsRefusedOnlyWithCommittedDecision() {
        startWithRefusingLastDomain();
        scenario.blockCommits("d2");
        ClientCall<Reservation> call = scenario.reserve("r", 6_000);
        scenario.deliver("d1", "d2", scenario.listSent("d1", "d2", HOLD).getFirst());
        scenario.runForMs(1_000);
        assertThat(scenario.listSent("d2", "d1", REFUSED)).isEmpty();
        assertThat(call.isAnswered()).isFalse();
        scenario.finishAndExpect("r", Phase.REFUSED);
    }

    @Test
    void rule3SendsCommittedOnlyWithCommittedCharge() {
        scenario.dropTypes(COMMIT);
        ClientCall<Reservation> call = scenario.reserve("r", 6_000);
        scenario.blockCommits("d1");
        scenario.dropTypes();
        scenario.runForMs(1_000);
        assertThat(scenario.listSent("d2", "d1", COMMITTED)).isNotEmpty();
        assertThat(call.isAnswered()).isFalse();
        scenario.failOver("d1");
        scenario.finishAndExpect("r", CONFIRMED);
    }

    @Test
    void rule3SendsReleasedOnlyWithCommittedCredit() {
        scenario.reserve("r", 6_000);
        scenario.blockCommits("d1");
        ClientCall<Reservation> call = scenario.client.release(scenario.getLeader("d0"), "r");
        scenario.runUntilSettled();
        assertThat(scenario.listSent("d2", "d1", RELEASED)).isNotEmpty();
        assertThat(call.isAnswered()).isFalse();
        scenario.failOver("d1");
        scenario.finishAndExpect("r", Phase.RELEASED);
    }

    @Test
    void rule4KeepsHoldsOfTwoAttemptsApart() {
        leaveHoldsOfEarlierAttempt();
        scenario.dropTypes(COMMIT, INQUIRE);
        scenario.runForMs(1_000);
        assertThat(scenario.getModel("d1").listHolds()).hasSize(2);
        Signal laterHold = scenario.listSent("d0", "d1", HOLD).getLast();
        Signal earlierHold = scenario.listSent("d0", "d1", HOLD).getFirst();
        scenario.deliver("d0", "d1", earlierHold);
        scenario.deliver("d0", "d1", earlierHold.toBuilder().setType(ABORT).build());
        assertThat(scenario.getModel("d2").listHolds())
                .extracting(Hold::getAttempt)
                .containsExactly(laterHold.getAttempt());
        scenario.finishAndExpect("r", CONFIRMED);
    }

    @Test
    void rule5IgnoresLateHoldAfterRelease() {
        reserveAndRelease();
        scenario.deliver("d0", "d1", scenario.listSent("d0", "d1", HOLD).getFirst());
        assertThat(scenario.getModel("d1").listHolds()).isEmpty();
    }

    @Test
    void rule5AnswersLateCommitAfterRelease() {
        reserveAndRelease();
        scenario.failOver("d1");
        scenario.deliver("d0", "d1", scenario.listSent("d0", "d1", COMMIT).getFirst());
        assertThat(scenario.listSent("d1", "d0", COMMITTED)).hasSize(2);
        assertThat(scenario.getModel("d1").getChargeCount()).isEqualTo(1);
    }

    @Test
    void rule6ResendsCommitUntilAcknowledged() {
        scenario.dropTypes(COMMITTED);
        scenario.reserve("r", 6_000);
        scenario.finishAndExpect("r", CONFIRMED);
    }

    @Test
    void rule6NeverAnswersPendingAfterConfirmed() {
        scenario.dropSignals(envelope -> envelope.matches("d1", "d0", COMMITTED));
        scenario.reserve("r", 6_000);
        scenario.blockCommits("d0");
        scenario.deliver("d1", "d0", scenario.listSent("d1", "d0", COMMITTED).getFirst());
        scenario.failOver("d0");

        ClientCall<Reservation> retry = scenario.reserve("r", 6_000);
        ClientCall<Reservation> read = scenario.client.getReservation(scenario.getLeader("d0"), "r");
        scenario.runForMs(7_000);
        assertUnavailable(retry);
        assertUnavailable(read);
        scenario.finishAndExpect("r", CONFIRMED);
    }

    @Test
    void rule7CommitsConfirmationBeforeAnswering() {
        scenario.dropSignals(envelope -> envelope.matches("d1", "d0", COMMITTED));
        ClientCall<Reservation> call = scenario.reserve("r", 6_000);
        scenario.blockCommits("d0");
        scenario.deliver("d1", "d0", scenario.listSent("d1", "d0", COMMITTED).getFirst());
        assertThat(call.isAnswered()).isFalse();

        scenario.getGroup("d0").setCommitsBlocked(false);
        scenario.runUntilSettled();

        assertThat(call.getValue().getPhase()).isEqualTo(CONFIRMED);
    }

    @Test
    void rule7CommitsRefusalBeforeAnswering() {
        startWithRefusingLastDomain();
        scenario.blockCommits("d0");
        ClientCall<Reservation> call = scenario.reserve("r", 6_000);
        assertThat(scenario.listSent("d1", "d0", REFUSED)).isNotEmpty();
        assertThat(call.isAnswered()).isFalse();
        scenario.finishAndExpect("r", Phase.REFUSED);
    }

    @Test
    void rule7CommitsRequestBeforeAnsweringPending() {
        scenario.blockCommits("d0");
        ClientCall<Reservation> call = scenario.reserve("r", 6_000);
        scenario.runForMs(7_000);
        assertUnavailable(call);
    }

    @Test
    void rule8LeavesTombstoneForInheritedHoldOfGroup() {
        scenario.dropTypes(HELD);
        scenario.client.reserveGroup(
                scenario.getLeader("d0"), "g", Map.of("r", Scenario.createRequest("d0", "d2", 1_000)));
        scenario.runUntilSettled();
        ByteString attempt = scenario.listSent("d0", "d1", HOLD).getFirst().getAttempt();

        scenario.crashLeader("d0");

        assertThat(scenario.getModel("d0").findHold(attempt)).isNull();
        assertThat(scenario.getModel("d0").findAttemptRecord(attempt)).isNotNull();
        scenario.finishAndExpect("r", CONFIRMED);
    }

    @Test
    void deposedLeaderAnswersNoRead() {
        SimulatedNode deposed = scenario.getLeader("d0");
        dropPositions();
        scenario.failOver("d0");
        scenario.reserve("r", 6_000);
        ClientCall<Reservation> read = scenario.client.getReservation(deposed, "r");
        ClientCall<Long> chargeCount = scenario.client.readChargeCount(deposed);
        scenario.runForMs(7_000);
        assertUnavailable(read);
        assertUnavailable(chargeCount);
    }

    /** A deposed leader logs its neighbour's position, and that pending entry would delay its output whatever the rule under test. */
    private void dropPositions() {
        scenario.federation
                .getNetwork()
                .setBorderRewriter(envelope -> envelope.parseBorderMessage().hasSignedPosition()
                        ? new Envelope(envelope.from(), envelope.to(), Signal.getDefaultInstance())
                        : envelope);
    }

    private void startWithRefusingLastDomain() {
        FederationSpec spec = Scenario.createChain();
        spec.editTerms("d2").getAdmissionBuilder().setMaxRequestMbps(1);
        scenario = new Scenario(spec, BrokerOptions.DEFAULT, Set.of());
    }

    /** Afterwards d1 and d2 hold for an attempt of the crashed leader, and the new leader's HOLD has been lost. */
    private void leaveHoldsOfEarlierAttempt() {
        scenario.blockCommits("d0");
        scenario.reserve("r", 4_000);
        scenario.dropTypes(HELD, HOLD, ABORT, INQUIRE);
        scenario.crashLeader("d0");
        scenario.reserve("r", 4_000);
    }

    private void reserveAndRelease() {
        scenario.reserve("r", 6_000);
        ClientCall<Reservation> call = scenario.client.release(scenario.getLeader("d0"), "r");
        scenario.runUntilSettled();
        assertThat(call.getValue().getPhase()).isEqualTo(Phase.RELEASED);
    }

    private static void assertUnavailable(ClientCall<?> call) {
        assertThat(call.getReply())
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.kind()).isEqualTo(Reply.Kind.UNAVAILABLE));
    }
}
