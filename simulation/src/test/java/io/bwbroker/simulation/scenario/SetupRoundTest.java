package io.bwbroker.simulation.scenario;

import static io.bwbroker.proto.Reservation.Phase.CONFIRMED;
import static io.bwbroker.proto.Signal.Type.COMMIT;
import static io.bwbroker.proto.Signal.Type.COMMITTED;
import static io.bwbroker.proto.Signal.Type.HELD;
import static io.bwbroker.proto.Signal.Type.HOLD;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.StateMachine;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.Envelope;
import org.junit.jupiter.api.Test;

/** The entries of a setup on the path d0, d1, d2, and their deadlines. */
class SetupRoundTest {
    private static final int BUDGET_MS = 100;

    private final Scenario scenario = Scenario.startChain();

    @Test
    void originLogsItsDecisionWithItsConfirmation() {
        scenario.reserve("first", 1_000);
        scenario.runForMs(1_000);
        int entryCount = countOriginEntries();

        assertThat(scenario.reserve("r", 1_000).getValue().getPhase()).isEqualTo(CONFIRMED);

        assertThat(countOriginEntries() - entryCount).isEqualTo(2);
    }

    @Test
    void nextLeaderConfirmsIfTheDecisionIsLostWithTheConfirmation() {
        scenario.dropTypes(HELD);
        ClientCall<Reservation> call = scenario.reserve("r", 1_000);
        scenario.blockCommits("d0");
        scenario.dropTypes();
        scenario.deliver("d2", "d1", scenario.listSent("d2", "d1", HELD).getFirst());
        assertThat(scenario.listSent("d1", "d0", COMMITTED)).isNotEmpty();
        assertThat(call.isAnswered()).isFalse();

        scenario.crashLeader("d0");

        scenario.finishAndExpect("r", CONFIRMED);
    }

    @Test
    void eachRoundIsDueAtItsShareOfTheBudget() {
        scenario.dropSignals(envelope -> envelope.matches("d0", "d1", HOLD)
                || envelope.matches("d0", "d1", COMMIT)
                || envelope.matches("d1", "d0", COMMITTED));
        scenario.reserve("r", 1_000);

        long holdDeadlineMs = readDeadlineAfter("d0", "d1", HOLD);
        long commitDeadlineMs = readDeadlineAfter("d0", "d1", COMMIT);
        long confirmationDeadlineMs = readDeadlineAfter("d1", "d0", COMMITTED);

        long arrivalMs = scenario.reserve("r", 1_000).getValue().getArrivalMs();
        assertThat(holdDeadlineMs - arrivalMs).isEqualTo(40);
        assertThat(commitDeadlineMs - arrivalMs).isEqualTo(80);
        assertThat(confirmationDeadlineMs - arrivalMs).isEqualTo(BUDGET_MS);
        assertThat(scenario.getLeader("d0").getDeadlineMs(BUDGET_MS)).isEqualTo(StateMachine.NO_DEADLINE);
    }

    @Test
    void confirmationOfAChangeIsDueAtTheEndOfTheBudget() {
        scenario.reserve("r", 1_000);
        scenario.dropSignals(envelope -> envelope.matches("d1", "d0", COMMITTED));
        ReservationRequest.Builder extension =
                ReservationRequest.newBuilder().setExtendedRequestId("r").setDurationS(600);
        ClientCall<Reservation> call = scenario.reserve("extension", extension);

        long deadlineMs = readDeadlineAfter("d1", "d0", COMMITTED);

        assertThat(deadlineMs - call.getValue().getArrivalMs()).isEqualTo(BUDGET_MS);
    }

    private int countOriginEntries() {
        return scenario.getGroup("d0").createSnapshot().entryCount();
    }

    /** Delivers the dropped signal of {@code type}, and returns the deadline that the receiver then has. */
    private long readDeadlineAfter(String from, String to, Signal.Type type) {
        Signal signal = scenario.listSent(from, to, type).getLast();
        scenario.federation.getNetwork().deliver(new Envelope(from, to, signal), scenario.getLeader(to));
        long deadlineMs = scenario.getLeader(to).getDeadlineMs(BUDGET_MS);
        scenario.runUntilSettled();
        return deadlineMs;
    }
}
