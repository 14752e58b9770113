package io.bwbroker.simulation.scenario;

import static io.bwbroker.proto.Reservation.Phase.CONFIRMED;
import static io.bwbroker.proto.Signal.Type.ABORT;
import static io.bwbroker.proto.Signal.Type.COMMIT;
import static io.bwbroker.proto.Signal.Type.COMMITTED;
import static io.bwbroker.proto.Signal.Type.HELD;
import static io.bwbroker.proto.Signal.Type.HOLD;
import static io.bwbroker.proto.Signal.Type.INQUIRE;
import static io.bwbroker.proto.Signal.Type.RECOVER;
import static io.bwbroker.proto.Signal.Type.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Terms;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Safety rule 8 of docs/internals/protocol.md, on the path d0, d1, d2. scripts/check-mutations names these tests. */
class RecoveryRuleTest {
    /** Exceeds the sum of any two domains' prices, but not of all three. */
    private static final ReservationRequest LIMITED_REQUEST = Scenario.createRequest("d0", "d2", 1_000).toBuilder()
            .setMaxPriceMicros(2_500_000)
            .build();

    private Scenario scenario = Scenario.startChain();

    @Test
    void sendsCommitOnlyAfterOwnHoldIsCommitted() {
        scenario.blockCommits("d0");
        scenario.reserve("r", 6_000);
        scenario.runForMs(1_000);
        assertThat(scenario.listSent("d1", "d0", HELD)).isNotEmpty();
        assertThat(scenario.listSent("d0", "d1", COMMIT)).isEmpty();
        scenario.finishAndExpect("r", CONFIRMED);
    }

    @Test
    void sendsCommitBeforeDecisionIsCommittedButAnswersAfterwards() {
        ClientCall<Reservation> call = decideWithoutCommittedRecord();
        assertThat(scenario.listSent("d1", "d0", COMMITTED)).isNotEmpty();
        assertThat(call.isAnswered()).isFalse();
        scenario.finishAndExpect("r", CONFIRMED);
        assertThat(call.getValue().getPhase()).isEqualTo(CONFIRMED);
    }

    @Test
    void newLeaderAdoptsChargedAttempt() {
        decideWithoutCommittedRecord();
        assertThat(scenario.getModel("d2").getChargeCount()).isEqualTo(1);
        scenario.crashLeader("d0");
        assertThat(scenario.reserve("r", 6_000).getValue().getAttempt())
                .isEqualTo(getFirstHold().getAttempt());
        scenario.finishAndExpect("r", CONFIRMED);
    }

    @Test
    void answeredHoldsSurviveRecoveryForDeposedLeader() {
        scenario.dropSignals(envelope -> envelope.matches("d1", "d0", HELD));
        scenario.reserve("r", 6_000);
        SimulatedNode deposed = scenario.getLeader("d0");
        scenario.failOver("d0");
        assertThat(scenario.listSent("d1", "d2", RECOVER)).isNotEmpty();
        deliverTo(deposed, scenario.listSent("d1", "d0", HELD).getFirst());
        assertThat(scenario.getModel("d2").getChargeCount()).isEqualTo(1);
        scenario.finishAndExpect("r", CONFIRMED);
    }

    @Test
    void inheritedAttemptHasNoDeadline() {
        decideWithoutCommittedRecord();
        scenario.dropTypes(RECOVER, HOLD);
        scenario.crashLeader("d0");
        ClientCall<Reservation> pending = scenario.reserve("r", 6_000);
        scenario.runForMs(60_000);
        assertThat(pending.getValue().getPhase()).isEqualTo(Phase.UNDECIDED);
        ClientCall<Reservation> waiting = scenario.reserve("r", 6_000);
        scenario.dropTypes();
        scenario.runForMs(3_000);
        assertThat(waiting.getValue().getPhase()).isEqualTo(CONFIRMED);
        scenario.finishAndExpect("r", CONFIRMED);
    }

    @Test
    void fenceRefusesLateHold() {
        scenario.dropTypes(HOLD, ABORT);
        scenario.reserve("r", 6_000);
        scenario.failOver("d0");
        assertThat(scenario.listSent("d1", "d0", REFUSED)).isNotEmpty();
        scenario.deliver("d0", "d1", getFirstHold());
        assertThat(scenario.getModel("d1").listHolds()).isEmpty();
        scenario.finishAndExpect("r", CONFIRMED);
    }

    @Test
    void fenceDropsUnansweredHold() {
        scenario.dropTypes(HELD);
        scenario.reserve("r", 6_000);
        scenario.dropTypes(HELD, HOLD, ABORT);
        scenario.failOver("d0");
        assertThat(scenario.getModel("d1").listHolds()).isEmpty();
        scenario.deliver("d2", "d1", scenario.listSent("d2", "d1", HELD).getFirst());
        assertThat(scenario.listSent("d1", "d0", HELD)).isEmpty();
        scenario.finishAndExpect("r", CONFIRMED);
    }

    @Test
    void fenceIsCommittedBeforeItsAnswerAndCallerMovesToNextAttempt() {
        scenario.dropTypes(HOLD);
        scenario.reserve("r", 6_000);
        scenario.blockCommits("d1");
        scenario.crashLeader("d0");
        ClientCall<Reservation> waiting = scenario.reserve("r", 6_000);
        assertThat(scenario.listSent("d0", "d1", RECOVER)).isNotEmpty();
        assertThat(scenario.listSent("d1", "d0", REFUSED)).isEmpty();
        scenario.finishAndExpect("r", CONFIRMED);
        assertThat(waiting.getValue().getPhase()).isEqualTo(CONFIRMED);
        assertThat(waiting.getValue().getAttempt()).isNotEqualTo(getFirstHold().getAttempt());
    }

    @Test
    void sendsAbortOnlyAfterItsRecordIsCommitted() {
        scenario.dropSignals(envelope -> envelope.matches("d1", "d0", HELD));
        scenario.reserve("r", 6_000);
        scenario.blockCommits("d0");
        scenario.runForMs(4_500);
        assertThat(scenario.getLeader("d0").getBroker().getLocalView().listHolds())
                .isEmpty();
        scenario.deliver("d1", "d0", scenario.listSent("d1", "d0", INQUIRE).getFirst());
        assertThat(scenario.listSent("d0", "d1", ABORT)).isEmpty();
        // For 3 s after a neighbour's first inquiry, the origin answers through a trace instead.
        scenario.runForMs(3_000);
        scenario.deliver("d1", "d0", scenario.listSent("d1", "d0", INQUIRE).getFirst());
        assertThat(scenario.listSent("d0", "d1", ABORT)).isEmpty();
        scenario.crashLeader("d0");
        scenario.finishAndExpect("r", CONFIRMED);
    }

    @Test
    void newLeaderAppliesPriceLimit() {
        recoverAttemptAbovePriceLimit();
        scenario.finishAndExpect("r", Phase.REFUSED);
        assertThat(scenario.getModel("d0")
                        .findReservation("d0/jelvane/r")
                        .getRefusal()
                        .getReason())
                .isEqualTo(Refusal.Reason.PRICE);
    }

    @Test
    void deposedLeaderGetsNoLowerPriceForAbortedAttempt() {
        SimulatedNode deposed = recoverAttemptAbovePriceLimit();
        ConfigChange change = ConfigChange.newBuilder()
                .setSetTerms(Terms.newBuilder().setPricing(Pricing.getDefaultInstance()))
                .build();
        scenario.client.changeConfig(scenario.getLeader("d2"), change);
        scenario.runUntilSettled();
        scenario.deliver("d0", "d1", getFirstHold());
        deliverTo(
                deposed,
                scenario.listSent("d1", "d0", HELD).stream()
                        .filter(held -> held.getAttempt().equals(getFirstHold().getAttempt()))
                        .toList()
                        .getLast());
        assertThat(scenario.getModel("d2").getChargeCount()).isZero();
        scenario.finishAndExpect("r", Phase.REFUSED);
    }

    /** The length of the request IDs moves the end of the first entry, which sometimes follows a hold. */
    @Test
    void recoversSingleDomainAttemptThatSpansTwoEntries() {
        int requestCount = 700;
        int inheritedHoldCount = 0;
        for (int paddingLength = 100; paddingLength < 112; paddingLength++) {
            scenario = Scenario.startChain();
            scenario.blockCommits("d0");
            String prefix = "r".repeat(paddingLength);
            for (int i = 0; i < requestCount; i++) {
                scenario.client.reserve(scenario.getLeader("d0"), prefix + i, Scenario.createRequest("d0", "d0", 1));
            }
            scenario.runUntilSettled();
            scenario.getGroup("d0").electLeader(1);
            inheritedHoldCount += scenario.getModel("d0").listHolds().size();
            scenario.finishAndExpect(prefix + 0, CONFIRMED);
            assertThat(scenario.getModel("d0").getChargeCount())
                    .isEqualTo(scenario.getModel("d0").getReservations().size())
                    .isLessThan(requestCount);
        }
        assertThat(inheritedHoldCount).isPositive();
    }

    /** Afterwards d1 and d2 have charged, while d0 has committed only its hold. */
    private ClientCall<Reservation> decideWithoutCommittedRecord() {
        scenario.dropSignals(envelope -> envelope.matches("d1", "d0", HELD));
        ClientCall<Reservation> call = scenario.reserve("r", 6_000);
        scenario.blockCommits("d0");
        scenario.dropTypes();
        scenario.deliver("d1", "d0", scenario.listSent("d1", "d0", HELD).getFirst());
        return call;
    }

    /** Returns the deposed leader, which still waits for HELD. */
    private SimulatedNode recoverAttemptAbovePriceLimit() {
        SimulatedNode deposed = scenario.getLeader("d0");
        scenario.dropSignals(envelope -> envelope.matches("d1", "d0", HELD));
        scenario.client.reserve(deposed, "r", LIMITED_REQUEST);
        scenario.runUntilSettled();
        scenario.dropTypes();
        scenario.failOver("d0");
        return deposed;
    }

    private Signal getFirstHold() {
        return scenario.listSent("d0", "d1", HOLD).getFirst();
    }

    private void deliverTo(SimulatedNode originNode, Signal signal) {
        scenario.federation.getNetwork().deliver(new Envelope("d1", "d0", signal), originNode);
        scenario.runUntilSettled();
    }
}
