package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new session repeats the signals that a failover has lost, before the origin's timer does. */
class NewSessionTest {
    private final Scenario scenario = Scenario.startChain();

    @ParameterizedTest
    @ValueSource(strings = {"d1", "d2"})
    void repeatsQuote(String failedDomainId) {
        scenario.dropTypes(Signal.Type.CLEAR);
        ClientCall<Reservation> call =
                scenario.client.quote(scenario.getLeader("d0"), Scenario.createRequest("d0", "d2", 1));
        scenario.runUntilSettled();

        assertAnsweredAfterFailover(call, failedDomainId);
    }

    @ParameterizedTest
    @ValueSource(strings = {"d1", "d2"})
    void repeatsRelease(String failedDomainId) {
        scenario.reserve("r", 1);
        scenario.dropTypes(Signal.Type.RELEASED);
        ClientCall<Reservation> call = scenario.release("r");

        assertAnsweredAfterFailover(call, failedDomainId);
        scenario.finishAndExpect("r", Reservation.Phase.RELEASED);
    }

    private void assertAnsweredAfterFailover(ClientCall<Reservation> call, String failedDomainId) {
        assertThat(call.isAnswered()).isFalse();
        scenario.dropTypes();
        scenario.crashLeader(failedDomainId);
        assertThat(call.isAnswered()).isTrue();
    }
}
