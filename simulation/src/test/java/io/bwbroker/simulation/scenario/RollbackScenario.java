package io.bwbroker.simulation.scenario;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.ResumeOptions;
import io.bwbroker.core.api.WitnessReport;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.StateHeader;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.check.RecoveryChecker;
import io.bwbroker.simulation.federation.AbstractGroup;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.Conditions;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.ReplicationGroup;
import io.bwbroker.simulation.federation.ReplicationGroup.Disk;
import io.bwbroker.simulation.federation.SimulatedDomain;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A chain of domains with links of 20 Gbps, in which a test makes domains lose their state. */
final class RollbackScenario {
    static final long CAPACITY_MBPS = 20_000;
    static final ResumeOptions PLAIN = new ResumeOptions(/* force= */ false, /* abandonsDeposits= */ false);
    static final ResumeOptions FORCE = new ResumeOptions(/* force= */ true, /* abandonsDeposits= */ false);
    static final ResumeOptions ABANDON = new ResumeOptions(/* force= */ true, /* abandonsDeposits= */ true);

    final Federation federation;
    final RecoveryChecker checker;
    private final String lastId;

    RollbackScenario(int domainCount, int nodeCount) {
        this(FederationSpec.createChain(domainCount, nodeCount, CAPACITY_MBPS));
    }

    RollbackScenario(FederationSpec spec) {
        this(spec, AbstractGroup::new);
    }

    RollbackScenario(FederationSpec spec, Function<SimulatedDomain, ReplicationGroup> groupFactory) {
        this(spec, groupFactory, BrokerOptions.DEFAULT);
    }

    RollbackScenario(
            FederationSpec spec, Function<SimulatedDomain, ReplicationGroup> groupFactory, BrokerOptions options) {
        federation = new Federation(0, spec, options, true);
        checker = new RecoveryChecker(federation);
        lastId = spec.listDomainIds().getLast();
        federation.start(Conditions.createFaultless(1_000, 2_000), checker, groupFactory, Set.of());
    }

    ReservationRequest createRequest(long mbps) {
        return Scenario.createRequest("d0", lastId, mbps);
    }

    /** Asks for a reservation along the whole chain. */
    ClientCall<Reservation> reserve(String requestId, long mbps) {
        return await(checker.reserve("d0", requestId, createRequest(mbps)));
    }

    <T> ClientCall<T> await(ClientCall<T> call) {
        federation.getScheduler().runUntil(call::isAnswered, 7_000);
        return call;
    }

    void changeConfig(String domainId, ConfigChange.Builder change) {
        await(checker.<DomainConfig>callLeader(
                        domainId,
                        (node, callback) -> node.getBroker().changeConfig("operator", change.build(), callback)))
                .getValue();
    }

    RecoveryReport getRecovery(String domainId) {
        return await(checker.getRecovery(domainId)).getValue();
    }

    ClientCall<WitnessReport> pinWitnesses(String domainId, String... witnessIds) {
        return await(checker.callLeader(
                domainId, (node, callback) -> node.getBroker().pinWitnesses(List.of(witnessIds), callback)));
    }

    WitnessReport getWitnesses(String domainId) {
        return await(checker.<WitnessReport>callLeader(
                        domainId, (node, callback) -> node.getBroker().getWitnesses(callback)))
                .getValue();
    }

    StateHeader getCounts(String domainId) {
        return federation
                .getDomain(domainId)
                .getLeader()
                .getBroker()
                .getLocalView()
                .getCounts();
    }

    Snapshot createSnapshot(String domainId) {
        runForMs(100);
        return getGroup(domainId).createSnapshot();
    }

    /** Stops the domain, and leaves it a backup as {@code carrier restore} does. */
    void restore(String domainId, Snapshot snapshot) {
        stop(domainId);
        getGroup(domainId).restore(snapshot, true);
    }

    /** Stops the domain, and returns all of its disks to {@code snapshot} without a trace. */
    void rollBack(String domainId, Snapshot snapshot) {
        stop(domainId);
        getGroup(domainId).rollBack(snapshot);
    }

    void stop(String domainId) {
        SimulatedDomain domain = federation.getDomain(domainId);
        IntStream.range(0, domain.getNodeCount()).forEach(domain::crash);
        runForMs(100);
    }

    /** Returns at the moment when the last of the domains has a leader. */
    void start(String... domainIds) {
        for (String domainId : domainIds) {
            SimulatedDomain domain = federation.getDomain(domainId);
            IntStream.range(0, domain.getNodeCount()).forEach(index -> domain.restart(index, Disk.INTACT));
            federation.getScheduler().runUntil(() -> !domain.listLeaders().isEmpty(), 1_000);
        }
    }

    /** Starts the restored domains, and resumes them without force once they have had time to recover. */
    void startAndResume(String... domainIds) {
        start(domainIds);
        runForMs(10_000);
        for (String domainId : domainIds) {
            await(checker.resume(domainId, false)).getValue();
        }
    }

    /** Replaces the earlier choice of signals to drop. */
    void dropSignals(String from, String to, Signal.Type type) {
        federation.getNetwork().setInterceptor(envelope -> envelope.matches(from, to, type));
    }

    /** Makes all witnesses refuse deposits, as those of the previous release do beyond their quota, and restarts {@code domainId}. */
    void disableDeposits(String domainId) {
        rewriteBorderMessages(message -> {
            if (message.hasDepositBatch()) {
                message.getDepositBatchBuilder().clearChunks();
            } else if (message.hasDepositAcknowledgement()) {
                message.setDepositQuotaExceeded(true);
            }
        });
        runForMs(100);
        stop(domainId);
        start(domainId);
        runForMs(1_000);
    }

    void rewriteBorderMessages(Consumer<BorderMessage.Builder> editor) {
        rewriteBorderMessages(_ -> true, editor);
    }

    void rewriteBorderMessages(String senderId, Consumer<BorderMessage.Builder> editor) {
        rewriteBorderMessages(senderId::equals, editor);
    }

    private void rewriteBorderMessages(Predicate<String> senderFilter, Consumer<BorderMessage.Builder> editor) {
        federation.getNetwork().setBorderRewriter(envelope -> {
            BorderMessage.Builder message = envelope.parseBorderMessage().toBuilder();
            if (senderFilter.test(envelope.from())) {
                editor.accept(message);
            }
            return new Envelope(
                    envelope.from(),
                    envelope.to(),
                    envelope.signal().toBuilder()
                            .setBorderMessage(message.build().toByteString())
                            .build());
        });
    }

    void deliverAllSignals() {
        federation.getNetwork().setInterceptor(_ -> false);
    }

    void runForMs(long durationMs) {
        federation.getScheduler().runForMs(durationMs);
    }

    void finish() {
        runForMs(10_000);
        checker.checkPromises();
    }

    AbstractGroup getGroup(String domainId) {
        return (AbstractGroup) federation.getDomain(domainId).getGroup();
    }
}
