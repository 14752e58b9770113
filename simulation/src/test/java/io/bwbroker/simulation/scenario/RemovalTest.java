package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.Reply;
import io.bwbroker.core.config.DescriptorSerials;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A border closes only when no signal is owed across it. */
class RemovalTest {
    private static final ConfigChange.Builder LINK_REMOVAL =
            ConfigChange.newBuilder().setRemoveLink("l0");

    private final Scenario scenario = Scenario.startChain();

    @Test
    void unfinishedReleaseBlocksRemovalOfLastLinkAndOfCarrier() {
        scenario.reserve("r", 6_000);
        scenario.dropTypes(Signal.Type.RELEASED);
        scenario.release("r");

        expectConflict(changeConfig("d1", LINK_REMOVAL), "1 unfinished releases");
        expectConflict(
                changeConfig("d0", ConfigChange.newBuilder().setRemoveDescriptor("d1")), "1 unfinished releases");

        scenario.finishAndExpect("r", Phase.RELEASED);
        assertThat(changeConfig("d1", LINK_REMOVAL)).isInstanceOf(Reply.Success.class);
    }

    @Test
    void unannouncedTerminationBlocksRemoval() {
        scenario.reserve("r", 6_000);
        scenario.dropTypes(Signal.Type.DISRUPTED);
        SimulatedNode leader = scenario.getLeader("d2");
        leader.execute(() -> leader.getBroker().terminate("operator", "d0/jelvane/r", "decommissioned", _ -> {}));
        scenario.runForMs(6_000);

        expectConflict(
                changeConfig("d2", ConfigChange.newBuilder().setRemoveDescriptor("d1")), "1 unfinished terminations");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void commitDuringCheckBlocksRemoval(int delayMs) {
        scenario.client.reserve(scenario.getLeader("d0"), "r", Scenario.createRequest("d0", "d2", 6_000));
        scenario.runForMs(delayMs);

        expectConflict(changeConfig("d0", ConfigChange.newBuilder().setRemoveDescriptor("d1")), "cross the border");
    }

    @Test
    void importThatClosesABorderEndsItsHolds() {
        scenario.dropSignals(envelope -> envelope.to().equals("d2") || envelope.matches("d2", "d1", Signal.Type.ABORT));
        scenario.client.reserve(scenario.getLeader("d2"), "r", Scenario.createRequest("d2", "d0", 6_000));
        scenario.runForMs(6_000);
        assertThat(scenario.checked.model().countHolds()).isEqualTo(2);
        assertThat(changeConfig("d2", ConfigChange.newBuilder().setRemoveLink("l1")))
                .isInstanceOf(Reply.Success.class);

        DomainConfig config =
                scenario.getLeader("d2").getBroker().getLocalView().getConfig();
        changeConfig(
                "d1",
                ConfigChange.newBuilder()
                        .setPutDescriptor(DescriptorSerials.exportDescriptor("d2", config.getDirectory())));

        assertThat(scenario.checked.model().countHolds()).isZero();
    }

    private Reply<DomainConfig> changeConfig(String domainId, ConfigChange.Builder change) {
        List<Reply<DomainConfig>> replies = new ArrayList<>();
        SimulatedNode leader = scenario.getLeader(domainId);
        leader.execute(() -> leader.getBroker().changeConfig("operator", change.build(), replies::add));
        scenario.runUntilSettled();
        return replies.getFirst();
    }

    private static void expectConflict(Reply<DomainConfig> reply, String expectedDetail) {
        assertThat(reply).isInstanceOfSatisfying(Reply.Failure.class, failure -> {
            assertThat(failure.kind()).isEqualTo(Reply.Kind.CONFLICT);
            assertThat(failure.detail()).contains(expectedDetail);
        });
    }
}
