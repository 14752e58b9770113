package io.bwbroker.simulation.scenario;

import static io.bwbroker.proto.Signal.Type.RELEASED;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.simulation.check.ClientCall;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The log entries of a release on the path d0, d1, d2. */
class ReleaseRoundTest {
    private final Scenario scenario = Scenario.startChain();

    @Test
    void originLogsTwoEntriesAndEveryOtherDomainOne() {
        scenario.reserve("r", 1_000);
        scenario.runForMs(1_000);
        List<Integer> initialCounts = listEntryCounts();

        assertThat(scenario.release("r").getValue().getPhase()).isEqualTo(Phase.RELEASED);

        List<Integer> counts = listEntryCounts();
        assertThat(IntStream.range(0, 3).map(index -> counts.get(index) - initialCounts.get(index)))
                .containsExactly(2, 1, 1);
    }

    @Test
    void answerWaitsForTheCreditOfTheOrigin() {
        scenario.reserve("r", 1_000);
        scenario.dropTypes(RELEASED);
        ClientCall<Reservation> call = scenario.release("r");
        scenario.blockCommits("d0");
        scenario.dropTypes();

        scenario.deliver("d2", "d1", scenario.listSent("d2", "d1", RELEASED).getFirst());

        assertThat(scenario.listSent("d1", "d0", RELEASED)).isNotEmpty();
        assertThat(call.isAnswered()).isFalse();
        scenario.crashLeader("d0");
        scenario.finishAndExpect("r", Phase.RELEASED);
    }

    @Test
    void transitDomainFreesDurablyWithoutAnAnswer() {
        scenario.reserve("r", 1_000);
        scenario.runForMs(1_000);
        scenario.dropTypes(RELEASED);
        int initialCount = listEntryCounts().get(1);

        scenario.release("r");

        assertThat(listEntryCounts().get(1)).isEqualTo(initialCount + 1);
    }

    private List<Integer> listEntryCounts() {
        return Stream.of("d0", "d1", "d2")
                .map(id -> scenario.federation.getDomain(id).getCommittedLog().getSize())
                .toList();
    }
}
