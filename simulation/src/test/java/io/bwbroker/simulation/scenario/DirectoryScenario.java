package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.ResumeOptions;
import io.bwbroker.core.broker.Broker;
import io.bwbroker.core.config.ConfigEditor;
import io.bwbroker.core.config.DescriptorSerials;
import io.bwbroker.core.config.Directories;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.AddLink;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.DescriptorRow;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DirectoryOffer;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.SignedPublication;
import io.bwbroker.simulation.federation.AbstractGroup;
import io.bwbroker.simulation.federation.CommittedLog.Write;
import io.bwbroker.simulation.federation.Conditions;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Observer;
import io.bwbroker.simulation.federation.ReplicationGroup.Disk;
import io.bwbroker.simulation.federation.SimulatedDomain;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A federation whose operators change descriptors. It records what the domains exchange and store for that. */
final class DirectoryScenario implements Observer {
    static final long SPREAD_TIMEOUT_MS = 10_000;

    final Federation federation;
    final List<Envelope> directoryMessages = new ArrayList<>();
    /** Of the rows of descriptors and configurations, as the domain ID and the key. */
    final List<String> writtenRows = new ArrayList<>();

    private int requestCount;

    DirectoryScenario(FederationSpec spec) {
        this(0, spec, Conditions.createFaultless(1_000, 2_000));
    }

    DirectoryScenario(long seed, FederationSpec spec, Conditions conditions) {
        this(seed, spec, conditions, Set.of());
    }

    DirectoryScenario(long seed, FederationSpec spec, Conditions conditions, Set<String> impersonatedIds) {
        federation = new Federation(seed, spec, BrokerOptions.DEFAULT, true);
        federation.getNetwork().setBorderInterceptor(envelope -> {
            BorderMessage message = envelope.parseBorderMessage();
            if (message.hasDirectoryOffer() || message.hasDirectoryAnswer()) {
                directoryMessages.add(envelope);
            }
            return false;
        });
        federation.start(conditions, this, AbstractGroup::new, impersonatedIds);
        writtenRows.clear();
    }

    @Override
    public void onEntryCommitted(SimulatedDomain domain, List<Write> writes) {
        writes.stream()
                .map(Write::key)
                .filter(key -> Table.DESCRIPTOR.containsKey(key) || Table.CONFIG.containsKey(key))
                .forEach(key ->
                        writtenRows.add(domain.getId() + ":" + key.substring(1).toStringUtf8()));
    }

    void changeConfig(String domainId, ConfigChange.Builder change) {
        Reply<?> reply = this.<DomainConfig>call(
                domainId,
                (broker, callback) -> broker.changeConfig(
                        "operator",
                        DescriptorSerials.assignSerial(
                                change.build(), broker.getLocalView().getTimeMs()),
                        callback));
        assertThat(reply).isInstanceOf(Reply.Success.class);
    }

    void addSite(String domainId, String siteId) {
        changeConfig(domainId, ConfigChange.newBuilder().setAddSite(FederationSpec.createCapacity(siteId, 1_000_000)));
    }

    void addLink(String linkId, String ownerId, String otherId) {
        changeConfig(
                ownerId,
                ConfigChange.newBuilder()
                        .setAddLink(AddLink.newBuilder()
                                .setLink(createLink(linkId, ownerId, otherId))
                                .setCapacityMbps(1_000_000)));
    }

    static Link createLink(String linkId, String ownerId, String otherId) {
        return Link.newBuilder().setId(linkId).setA(ownerId).setB(otherId).build();
    }

    void importDescriptor(String importerId, String domainId) {
        changeConfig(
                importerId,
                ConfigChange.newBuilder()
                        .setPutDescriptor(DescriptorSerials.exportDescriptor(domainId, getDirectory(domainId))));
    }

    void resume(String domainId) {
        Reply<?> reply = this.<RecoveryReport>call(
                domainId,
                (broker, callback) -> broker.resumeAdmission(
                        "operator", new ResumeOptions(/* force= */ false, /* abandonsDeposits= */ false), callback));
        assertThat(reply).isInstanceOf(Reply.Success.class);
    }

    /** Returns the replies, which arrive as the simulation runs. */
    List<Reply<Reservation>> startReservations(List<String> originIds, String siteId) {
        List<Reply<Reservation>> replies = new ArrayList<>();
        for (String originId : originIds) {
            SimulatedNode leader = getLeader(originId);
            String requestId = "r" + requestCount++;
            leader.execute(() -> leader.getBroker()
                    .reserve(
                            "customer",
                            requestId,
                            Scenario.createRequest(originId, originId, 1).toBuilder()
                                    .setDestination(siteId)
                                    .build(),
                            replies::add));
        }
        return replies;
    }

    void assertBookable(List<String> originIds, String siteId) {
        List<Reply<Reservation>> replies = startReservations(originIds, siteId);
        runUntil(() -> replies.size() == originIds.size());
        assertThat(replies)
                .allMatch(reply -> reply instanceof Reply.Success<Reservation>(Reservation row)
                        && row.getPhase() == Reservation.Phase.CONFIRMED);
    }

    /** Delivers an offer that the broker of {@code senderId} has not made. */
    void sendPublications(String senderId, String receiverId, SignedPublication... publications) {
        ByteString message = BorderMessage.newBuilder()
                .setDirectoryOffer(DirectoryOffer.newBuilder().addAllPublications(List.of(publications)))
                .build()
                .toByteString();
        federation
                .getNetwork()
                .deliver(
                        new Envelope(
                                senderId,
                                receiverId,
                                Signal.newBuilder().setBorderMessage(message).build()),
                        getLeader(receiverId));
        runForMs(1_000);
    }

    Directory getDirectory(String domainId) {
        return getLeader(domainId).getBroker().getLocalView().getConfig().getDirectory();
    }

    DomainDescriptor getDescriptor(String holderId, String domainId) {
        return ConfigEditor.getOwnDescriptor(domainId, getDirectory(holderId));
    }

    List<String> listKnownDomains(String holderId) {
        return getDirectory(holderId).getDomainsList().stream()
                .map(DomainDescriptor::getId)
                .toList();
    }

    Set<String> listNeighbours(String domainId) {
        return Directories.listNeighbours(domainId, getDirectory(domainId));
    }

    DescriptorRow getRow(String holderId, String domainId) {
        return getLeader(holderId)
                .getDiskStore()
                .get(Table.DESCRIPTOR.createKey(ByteString.copyFromUtf8(domainId)), DescriptorRow.parser());
    }

    /** Elects another leader, loses every uncommitted entry, and restarts the old leader. */
    void replaceLeader(String domainId) {
        int deposedIndex = getLeader(domainId).getIndex();
        getGroup(domainId).electLeader(0);
        federation.getDomain(domainId).crash(deposedIndex);
        federation.getDomain(domainId).restart(deposedIndex, Disk.INTACT);
        runUntil(() -> !federation.getDomain(domainId).listLeaders().isEmpty());
    }

    void stop(String domainId) {
        SimulatedDomain domain = federation.getDomain(domainId);
        IntStream.range(0, domain.getNodeCount()).forEach(domain::crash);
        runForMs(100);
    }

    void start(String domainId) {
        SimulatedDomain domain = federation.getDomain(domainId);
        IntStream.range(0, domain.getNodeCount()).forEach(index -> domain.restart(index, Disk.INTACT));
        runUntil(() -> !domain.listLeaders().isEmpty());
    }

    void runUntil(BooleanSupplier condition) {
        assertThat(federation.getScheduler().runUntil(condition, SPREAD_TIMEOUT_MS))
                .as("condition after %d ms", SPREAD_TIMEOUT_MS)
                .isTrue();
    }

    void runForMs(long durationMs) {
        federation.getScheduler().runForMs(durationMs);
    }

    AbstractGroup getGroup(String domainId) {
        return (AbstractGroup) federation.getDomain(domainId).getGroup();
    }

    private SimulatedNode getLeader(String domainId) {
        return federation.getDomain(domainId).getLeader();
    }

    private <T> Reply<T> call(String domainId, BiConsumer<Broker, Consumer<Reply<T>>> invocation) {
        List<Reply<T>> replies = new ArrayList<>();
        SimulatedNode leader = getLeader(domainId);
        leader.execute(() -> invocation.accept(leader.getBroker(), replies::add));
        runUntil(() -> !replies.isEmpty());
        return replies.getFirst();
    }
}
