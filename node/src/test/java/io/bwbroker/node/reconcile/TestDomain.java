package io.bwbroker.node.reconcile;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.StateMachine;
import io.bwbroker.core.broker.Broker;
import io.bwbroker.core.broker.warmup.SimulatedEnvironment;
import io.bwbroker.core.model.names.Tokens;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.peer.Neighbours;
import io.bwbroker.node.security.CertificateAuthority;
import io.bwbroker.node.security.NodeIdentity;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.LinkCapacity;
import io.bwbroker.proto.NodeAddress;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Terms;
import io.bwbroker.raft.storage.LogPosition;
import io.bwbroker.raft.storage.RocksStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;

/** The leader of one domain of a {@link TestFederation}: a real broker, store and identity, whose entries commit at once. */
final class TestDomain extends SimulatedEnvironment implements Neighbours {
    final DomainDescriptor descriptor;
    final RocksStore store;
    final Broker broker;
    final Reconciler reconciler;

    private final TestFederation federation;
    private final String id;
    private Directory directory;
    private long appliedOffset;

    /** The domain owns a link to each of {@code linkedIds} and the site {@code site-ID}. */
    TestDomain(TestFederation federation, Path parent, String id, String... linkedIds) throws IOException {
        super(new Random(1));
        this.federation = federation;
        this.id = id;
        Path path = Files.createDirectory(parent.resolve(id));
        CertificateAuthority authority = CertificateAuthority.create(id);
        NodeConfig config = new NodeConfig(
                NodeConfig.FORMAT_VERSION,
                id,
                "n1",
                List.of(new NodeConfig.Member("n1", "127.0.0.1", 1, 2)),
                null,
                path.resolve("data"),
                path.resolve("pid"),
                path.resolve("ca.pem"),
                path.resolve("node.pem"),
                path.resolve("node.key"),
                path.resolve("bootstrap.json"));
        authority.write(config.caFile(), path.resolve("ca.key"));
        authority.issueNodeCertificate(id, "n1", "127.0.0.1").write(config.certificateFile(), config.keyFile());
        DomainDescriptor.Builder builder = DomainDescriptor.newBuilder()
                .setFormatVersion(1)
                .setId(id)
                .setCurrency("USD")
                .addCaCertificates(authority.getCertificatePem())
                .addSites("site-" + id)
                .addNodes(NodeAddress.newBuilder()
                        .setId("n1")
                        .setHost("127.0.0.1")
                        .setApiPort(1)
                        .setPeerPort(2));
        for (String linkedId : linkedIds) {
            builder.addLinks(Link.newBuilder().setId(id + linkedId).setA(id).setB(linkedId));
        }
        descriptor = builder.build();
        store = RocksStore.open(config.dataDir(), federation);
        broker = new Broker(id, this::createConfig, store, this, BrokerOptions.DEFAULT);
        reconciler = new Reconciler(
                new LocalDomain(
                        id, federation, broker, store, this, NodeIdentity.load(config), federation::recordFailure),
                ForkJoinPool.commonPool());
    }

    /** Each domain's price is 1,100 micros for 1 Gbps and one hour. */
    private DomainConfig createConfig() {
        DomainConfig.Builder config = DomainConfig.newBuilder()
                .setDirectory(directory)
                .setTerms(Terms.newBuilder()
                        .setPricing(Pricing.newBuilder().setSetupFeeMicros(100).setMicrosPerGbpsHour(1000)))
                .addCredentials(Credential.newBuilder().setId("operator").setTokenSha256(Tokens.hashToken("secret")));
        LinkCapacity.Builder capacity = LinkCapacity.newBuilder().setCapacityMbps(1_000_000_000);
        descriptor.getLinksList().forEach(link -> config.addCapacities(capacity.setId(link.getId())));
        return config.addCapacities(capacity.setId("site-" + id)).build();
    }

    void start(Directory federationDirectory) {
        directory = federationDirectory;
        broker.restore();
        broker.onLeadershipGained(1);
        new Topology(directory).getNeighbours(id).forEach(broker::onNeighbourConnected);
    }

    void commitEntries() {
        broker.runTimers();
        while (broker.getUrgency() != StateMachine.Urgency.NONE) {
            broker.applyEntry(broker.pollEntry());
            markApplied();
        }
    }

    void markApplied() {
        store.markApplied(new LogPosition(++appliedOffset, 1));
    }

    @Override
    public void sendSignal(String receiverId, Signal signal) {
        federation.deliverSignal(id, receiverId, signal);
    }

    @Override
    public CompletableFuture<ByteString> sendRequest(String receiverId, ByteString request) {
        return federation.deliverRequest(id, receiverId, request);
    }

    @Override
    public long getMonotonicMs() {
        return System.nanoTime() / 1_000_000 + federation.clockOffsetMs;
    }

    @Override
    public long getLocalTimeMs() {
        return TestFederation.START_S * 1000 + federation.clockOffsetMs;
    }

    @Override
    public void flush() {}

    @Override
    public void setRequestHandler(RequestHandler handler) {}

    @Override
    public Map<String, Boolean> getConnectionStates() {
        return Map.of();
    }
}
