package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.RecoveryReport.State;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.RaftGroup;
import io.bwbroker.simulation.federation.ReplicationGroup.Disk;
import io.bwbroker.simulation.federation.SimulatedDomain;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whether a leader that has restarted and won again waits for its only neighbour, which is down. */
class RestartedLeaderTest {
    private final RollbackScenario scenario =
            new RollbackScenario(FederationSpec.createChain(2, 3, RollbackScenario.CAPACITY_MBPS), RaftGroup::new);
    private final SimulatedDomain domain = scenario.federation.getDomain("d0");
    private int leaderIndex;
    private int voterIndex;

    @BeforeEach
    void stopNeighbour() {
        scenario.runForMs(5_000);
        leaderIndex = domain.getLeader().getIndex();
        voterIndex = (leaderIndex + 1) % 3;
        scenario.stop("d1");
    }

    @Test
    void restartedLeaderWaitsForNoNeighbourIfItsVoterKeptRunning() {
        domain.crash((leaderIndex + 2) % 3);
        scenario.runForMs(3_000);
        // An entry that only the leader has makes it win the next election.
        domain.setIsolated(voterIndex, true);
        scenario.checker.reserve("d0", "local", Scenario.createRequest("d0", "d0", 1_000));
        scenario.runForMs(100);
        domain.crash(leaderIndex);
        domain.setIsolated(voterIndex, false);
        domain.restart(leaderIndex, Disk.INTACT);
        scenario.runForMs(10_000);

        assertThat(domain.getLeader().getIndex()).isEqualTo(leaderIndex);
        assertThat(scenario.getRecovery("d0").state()).isEqualTo(State.SERVING);
    }

    @Test
    void restartedMajorityWaitsIfRunningVoterLacksCommits() {
        domain.setIsolated(voterIndex, true);
        scenario.await(scenario.checker.reserve("d0", "local", Scenario.createRequest("d0", "d0", 1_000)))
                .getValue();
        scenario.runForMs(3_000);
        List.of(leaderIndex, (leaderIndex + 2) % 3).forEach(domain::crash);
        domain.setIsolated(voterIndex, false);
        domain.restart(leaderIndex, Disk.INTACT);
        scenario.runForMs(10_000);

        assertThat(scenario.getRecovery("d0").state()).isEqualTo(State.AWAITING_NEIGHBOUR);
    }
}
