package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.ResumeOptions;
import io.bwbroker.core.api.WitnessReport;
import io.bwbroker.core.witness.DepositStore;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.Reservation;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;

/** The domain hub, whose neighbours n0, n1 and so on have no other neighbour. */
final class WitnessScenario {
    static final String HUB = "hub";

    final RollbackScenario base;
    final List<String> neighbourIds;

    WitnessScenario(int neighbourCount) {
        this(neighbourCount, BrokerOptions.DEFAULT.maxDepositBytes());
    }

    WitnessScenario(int neighbourCount, long maxDepositBytes) {
        neighbourIds = IntStream.range(0, neighbourCount)
                .mapToObj(index -> "n" + index)
                .toList();
        FederationSpec spec = new FederationSpec().addDomain(HUB, 3);
        neighbourIds.forEach(id -> spec.addDomain(id, 1).addLink(id, HUB, id, RollbackScenario.CAPACITY_MBPS));
        Properties settings = new Properties();
        settings.setProperty("bwbroker.maxDepositBytes", Long.toString(maxDepositBytes));
        base = new RollbackScenario(spec, AbstractGroup::new, BrokerOptions.fromProperties(settings, 1L << 30));
        base.runForMs(2_000);
    }

    /** Returns the witnesses, of which none is joining or leaving. */
    List<String> listWitnesses() {
        List<WitnessReport.Witness> witnesses = base.getWitnesses(HUB).witnesses();
        assertThat(witnesses).allMatch(witness -> witness.role() == WitnessReport.Role.MEMBER);
        return witnesses.stream().map(WitnessReport.Witness::domainId).toList();
    }

    List<String> listOtherNeighbours() {
        List<String> witnessIds = listWitnesses();
        return neighbourIds.stream().filter(id -> !witnessIds.contains(id)).toList();
    }

    ClientCall<Reservation> startRequest(String requestId, String lastId) {
        return base.checker.reserve(HUB, requestId, Scenario.createRequest(HUB, lastId, 1));
    }

    /** Books within the hub, so only a deposit has the reservation. */
    Reservation reserveLocally(String requestId) {
        return base.await(startRequest(requestId, HUB)).getValue();
    }

    /** Returns the time until the confirmation of a request to {@code lastId}. */
    long measureSetupMs(String requestId, String lastId) {
        long startMs = getTimeMs();
        assertThat(base.await(startRequest(requestId, lastId)).getValue().getPhase())
                .isEqualTo(Reservation.Phase.CONFIRMED);
        return getTimeMs() - startMs;
    }

    long getTimeMs() {
        return base.federation.getScheduler().getTimeMs();
    }

    /** Replaces the earlier choice. The sessions with {@code witnessIds} stay open. */
    void dropDepositsAndPositionsTo(List<String> witnessIds) {
        base.federation
                .getNetwork()
                .setBorderInterceptor(envelope -> witnessIds.contains(envelope.to())
                        && (envelope.parseBorderMessage().hasDepositBatch()
                                || envelope.parseBorderMessage().hasSignedPosition()));
    }

    /** Returns the chunks of the hub that {@code witnessId} stores. */
    List<DepositChunk> listStoredChunks(String witnessId) {
        List<DepositChunk> chunks = new ArrayList<>();
        DepositStore.scanChunks(base.federation.getDomain(witnessId).getLeader().getDiskStore(), HUB, 0, chunks::add);
        return chunks;
    }

    void restoreHub(Snapshot backup) {
        base.restore(HUB, backup);
        base.start(HUB);
        base.runForMs(5_000);
    }

    ClientCall<RecoveryReport> resumeHub(ResumeOptions options) {
        return base.await(base.checker.resume(HUB, options));
    }

    int countHolds(String domainId) {
        return base.federation
                .getDomain(domainId)
                .getLeader()
                .getBroker()
                .getLocalView()
                .listHolds()
                .size();
    }
}
