package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.WitnessScenario.HUB;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.DomainView;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.model.names.Tokens;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.CheckedFederation;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.SimulatedDomain;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a domain waits for after a crash of all its nodes. */
class WitnessRestartTest {
    private static final long ABSENCE_MS = 4_000;

    @ParameterizedTest
    @CsvSource({"167, true", "167, false", "3, true", "2, true"})
    void restartWaitsForNoAbsentNeighbour(int neighbourCount, boolean wasWitness) {
        WitnessScenario hub = new WitnessScenario(neighbourCount);
        String absentId = (wasWitness ? hub.listWitnesses() : hub.listOtherNeighbours()).getFirst();
        String lastId = hub.listWitnesses().getLast();
        hub.base.stop(absentId);
        hub.base.runForMs(ABSENCE_MS);

        hub.base.stop(HUB);
        hub.base.start(HUB);

        assertThat(hub.measureSetupMs("plain", lastId)).isLessThan(100);
        assertThat(hub.base.getWitnesses(HUB).absentIds()).containsExactly(absentId);
    }

    @Test
    void restartWaitsForANeighbourThatHasReturned() {
        WitnessScenario hub = new WitnessScenario(4);
        String returnedId = hub.listOtherNeighbours().getFirst();
        hub.base.stop(returnedId);
        hub.base.runForMs(ABSENCE_MS);
        Snapshot snapshot = hub.base.createSnapshot(HUB);
        hub.base.start(returnedId);
        Reservation expected =
                hub.base.await(hub.startRequest("plain", returnedId)).getValue();

        List.of(HUB, returnedId).forEach(hub.base::stop);
        hub.base.rollBack(HUB, snapshot);
        hub.base.start(HUB);
        hub.base.runForMs(10_000);

        assertThat(hub.base.getRecovery(HUB).state()).isEqualTo(RecoveryReport.State.RECOVERING);
        hub.base.start(returnedId);
        hub.base.finish();
        assertThat(hub.base.await(hub.startRequest("plain", returnedId)).getValue())
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnedNeighbourCommitsOnlyOnceTheWitnessesKnow(boolean failsOver) {
        WitnessScenario hub = new WitnessScenario(4);
        String returnedId = hub.listOtherNeighbours().getFirst();
        hub.base.stop(returnedId);
        hub.base.runForMs(ABSENCE_MS);
        hub.dropDepositsAndPositionsTo(hub.listWitnesses());
        hub.base.start(returnedId);
        hub.base.runForMs(100);
        if (failsOver) {
            SimulatedDomain domain = hub.base.federation.getDomain(HUB);
            domain.crash(domain.getLeader().getIndex());
            hub.base
                    .federation
                    .getScheduler()
                    .runUntil(() -> !domain.listLeaders().isEmpty(), 1_000);
        }

        ClientCall<Reservation> call =
                hub.base.checker.reserve(returnedId, "inbound", Scenario.createRequest(returnedId, HUB, 1));
        hub.base.runForMs(500);
        assertThat(hub.base.getCounts(HUB).getDecisionCount()).isZero();

        hub.dropDepositsAndPositionsTo(List.of());
        assertThat(hub.base.await(call).getValue().getPhase()).isEqualTo(Reservation.Phase.CONFIRMED);
    }

    /** The first position after the change is lost, and the hub crashes as soon as it has answered. */
    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "4, true", "1, false", "2, false", "4, false"})
    void rollbackOfAnAnsweredChangeIsDetected(int neighbourCount, boolean revokes) {
        WitnessScenario hub = new WitnessScenario(neighbourCount);
        hub.base.changeConfig(
                HUB,
                ConfigChange.newBuilder()
                        .setAddCredential(Credential.newBuilder()
                                .setId("stolen")
                                .setCustomer("jelvane")
                                .setTokenSha256(Tokens.hashToken("stolen"))));
        hub.base.runForMs(2_000);
        Snapshot snapshot = hub.base.createSnapshot(HUB);
        long lossEndMs = hub.getTimeMs() + 200;
        hub.base
                .federation
                .getNetwork()
                .setBorderInterceptor(envelope -> hub.getTimeMs() < lossEndMs
                        && envelope.parseBorderMessage().hasSignedPosition());

        hub.base.changeConfig(
                HUB,
                revokes
                        ? ConfigChange.newBuilder().setRevokeCredential("stolen")
                        : ConfigChange.newBuilder()
                                .setSetCapacity(FederationSpec.createCapacity(FederationSpec.getSource(HUB), 1)));
        hub.base.rollBack(HUB, snapshot);
        hub.base.start(HUB);
        hub.base.runForMs(5_000);

        assertThat(hub.base.getRecovery(HUB).configLost()).isTrue();
    }

    /** The only witness may have stored the return of the other neighbour. */
    @Test
    void restartWaitsForItsLastWitnessAlthoughThatIsAbsent() {
        WitnessScenario hub = new WitnessScenario(2);
        for (String id : hub.neighbourIds) {
            hub.base.stop(id);
            hub.base.runForMs(ABSENCE_MS);
        }

        hub.base.stop(HUB);
        hub.base.start(HUB);

        assertThat(hub.base.getRecovery(HUB).awaitedWitnesses()).containsExactly("n1");
        hub.base.start("n1");
        assertThat(hub.measureSetupMs("plain", "n1")).isLessThan(100);
    }

    /** n0 is down when the hub aborts the hold, and n2 has died too recently to be absent. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdWaitsForNoNeighbourOffItsPath(boolean isGroup) {
        WitnessScenario hub = new WitnessScenario(3);
        hub.base.stop("n2");
        hub.base.dropSignals("n0", HUB, Signal.Type.HELD);
        if (isGroup) {
            hub.base.checker.reserveGroup(
                    HUB,
                    "match",
                    new TreeMap<>(Map.of(
                            "m0", Scenario.createRequest(HUB, "n0", 1), "m2", Scenario.createRequest(HUB, "n2", 1))));
        } else {
            hub.startRequest("plain", "n0");
        }
        hub.base.runForMs(200);
        assertThat(hub.countHolds("n0")).isOne();
        List.of(HUB, "n0").forEach(hub.base::stop);
        hub.base.deliverAllSignals();
        hub.base.start(HUB);
        hub.base.runForMs(1_000);

        hub.base.start("n0");
        hub.base.runForMs(CheckedFederation.HOLD_RELEASE_TIMEOUT_MS);

        assertThat(hub.base.getRecovery(HUB).state()).isEqualTo(RecoveryReport.State.AWAITING_NEIGHBOUR);
        assertThat(hub.countHolds("n0")).isZero();
    }

    /** d2 lies beyond the holder, and stays down. */
    @Test
    void holdOfARefusedRequestWaitsForNobody() {
        RollbackScenario chain = new RollbackScenario(
                FederationSpec.createChain(3, 1, RollbackScenario.CAPACITY_MBPS).addLink("direct", "d0", "d2", 1));
        chain.runForMs(1_000);
        chain.dropSignals("d2", "d1", Signal.Type.HELD);
        ClientCall<Reservation> call = chain.checker.reserve("d0", "final", chain.createRequest(1_000));
        chain.runForMs(200);
        List.of("d1", "d2").forEach(chain::stop);
        assertThat(chain.await(call).getValue().getPhase()).isEqualTo(Reservation.Phase.REFUSED);
        chain.stop("d0");

        chain.start("d0", "d1");
        DomainView holder =
                chain.federation.getDomain("d1").getLeader().getBroker().getLocalView();
        assertThat(holder.listHolds()).hasSize(1);
        chain.runForMs(CheckedFederation.HOLD_RELEASE_TIMEOUT_MS);

        assertThat(chain.getRecovery("d0").state()).isEqualTo(RecoveryReport.State.AWAITING_NEIGHBOUR);
        assertThat(holder.listHolds()).isEmpty();
    }
}
