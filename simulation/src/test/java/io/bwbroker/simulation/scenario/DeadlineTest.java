package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.SimulatedDomain;
import org.junit.jupiter.api.Test;

/** Without earlier delays, a request that makes no progress is refused after 4 s of simulated time. */
class DeadlineTest {
    private final Scenario scenario = Scenario.startChain();

    @Test
    void refusesOnASilentPath() {
        scenario.dropTypes(Signal.Type.HOLD);

        assertRefusedAtTheDeadline(Refusal.Reason.TIMEOUT);
    }

    @Test
    void refusesAnUnreachableDestination() {
        SimulatedDomain destination = scenario.federation.getDomain("d2");
        for (int index = 0; index < destination.getNodeCount(); index++) {
            destination.crash(index);
        }

        assertRefusedAtTheDeadline(Refusal.Reason.UNREACHABLE);
    }

    @Test
    void answersPendingAfterFiveSeconds() {
        scenario.dropTypes(Signal.Type.COMMIT);
        long startUs = scenario.federation.getScheduler().getTimeUs();
        ClientCall<Reservation> call = scenario.reserve("r", 1);

        scenario.federation.getScheduler().runUntil(call::isAnswered, 6_000);

        assertThat(call.getValue().getPhase()).isEqualTo(Reservation.Phase.COMMITTING);
        assertThat((call.getReplyTimeUs() - startUs) / 1000).isBetween(5_000L, 5_110L);
    }

    private void assertRefusedAtTheDeadline(Refusal.Reason expectedReason) {
        ClientCall<Reservation> call = scenario.reserve("r", 1);
        scenario.runForMs(3_700);
        assertThat(call.isAnswered()).isFalse();

        scenario.runForMs(600);

        assertThat(call.isAnswered()).isTrue();
        assertThat(call.getValue().getRefusal().getReason()).isEqualTo(expectedReason);
    }
}
