package io.bwbroker.simulation.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.AbstractGroup;
import io.bwbroker.simulation.federation.Conditions;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Observer;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReachabilityModelTest {
    private static final List<String> PATH = List.of("d0", "d1");

    /** A follower of d1 is down, and the signals are 10 s old. */
    @ParameterizedTest
    @CsvSource({"1, false, false", "2, false, true", "2, true, false"})
    void repeatedReleaseShowsSilenceOnlyUntilItsAnswer(int sendCount, boolean isAnswered, boolean expectedUnreachable) {
        Federation federation = new Federation(0, FederationSpec.createChain(2, 3, 1), BrokerOptions.DEFAULT, true);
        federation.start(Conditions.createFaultless(1_000, 2_000), Observer.NONE, AbstractGroup::new, Set.of());
        SimulatedNode origin = federation.getDomain("d0").getLeader();
        federation.getDomain("d1").crash((federation.getDomain("d1").getLeader().getIndex() + 1) % 3);
        Attempt attempt = Attempt.newBuilder()
                .addAllDomains(PATH)
                .setCustomer("c")
                .setRequestId("old")
                .build();
        Signal.Builder signal = Signal.newBuilder().setAttempt(attempt.toByteString());
        ReachabilityModel model = new ReachabilityModel();
        model.recordLeader(origin);

        model.recordSignal(
                origin,
                attempt.toBuilder().setRequestId("new").build(),
                signal.setType(Signal.Type.COMMIT).build());
        for (int index = 0; index < sendCount; index++) {
            model.recordSignal(
                    origin, attempt, signal.setType(Signal.Type.RELEASE).build());
        }
        if (isAnswered) {
            model.recordArrival(origin, signal.setType(Signal.Type.RELEASED).build());
        }
        federation.getScheduler().runForMs(10_000);

        long nowMs = federation.getScheduler().getTimeMs();
        assertThat(model.wasUnreachable(PATH, "d0/c/old", "d0/c/new", nowMs - 4_000, nowMs))
                .isEqualTo(expectedUnreachable);
    }
}
