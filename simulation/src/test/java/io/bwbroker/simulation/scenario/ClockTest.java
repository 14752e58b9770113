package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.Reply;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.simulation.check.Call;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.SimulatedDomain;
import io.bwbroker.simulation.federation.SimulatedNode;
import org.junit.jupiter.api.Test;

class ClockTest {
    @Test
    void oneFastClockCannotLowerCapacityBelowLiveLoad() {
        Scenario scenario = Scenario.startChain();
        scenario.reserve("r", 6_000);
        SimulatedDomain owner = scenario.federation.getDomain("d1");
        SimulatedNode leader = owner.getLeader();
        owner.setClockOffsetMs(leader.getIndex(), 10 * 3_600_000);

        // While it is isolated, the leader knows no majority time.
        owner.setIsolated(leader.getIndex(), true);
        Call<DomainConfig> call = scenario.client.changeConfig(
                leader,
                ConfigChange.newBuilder()
                        .setSetCapacity(FederationSpec.createCapacity("l0", 1_000))
                        .build());
        owner.setIsolated(leader.getIndex(), false);
        scenario.settle();

        assertThat(call.getReply())
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.kind()).isEqualTo(Reply.Kind.CONFLICT));
    }
}
