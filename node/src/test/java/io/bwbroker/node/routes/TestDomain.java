package io.bwbroker.node.routes;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.StateMachine.Urgency;
import io.bwbroker.core.model.names.Tokens;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.config.NodeConfig.Member;
import io.bwbroker.node.http.ApiThreads;
import io.bwbroker.node.http.transport.ApiLimits;
import io.bwbroker.node.json.ProtoJson;
import io.bwbroker.node.network.EventLoops;
import io.bwbroker.node.network.Transports;
import io.bwbroker.node.security.CertificateAuthority;
import io.bwbroker.node.security.NodeIdentity;
import io.bwbroker.node.security.Pem;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.NodeAddress;
import io.bwbroker.raft.replica.Replica.Role;
import io.bwbroker.raft.replica.Replica.Status;
import io.bwbroker.raft.storage.DiskUsage;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.awaitility.Awaitility;

/**
 * The domain d01 in one process: real API servers and brokers on one event loop. The leader's entries are applied to
 * every node at once. Sites stadium and studio are in d01, and remote is in the neighbour d02, which has no nodes running.
 */
final class TestDomain implements AutoCloseable {
    static final String HOST = "127.0.0.1";
    static final String CUSTOMER_TOKEN = "customer-secret";
    static final String OTHER_CUSTOMER_TOKEN = "other-secret";
    static final String OPERATOR_TOKEN = "operator-secret";
    static final String NOW = "2027-03-06T19:00:00Z";
    static final String BODY = """
            {"source": "stadium", "destination": "studio", "mbps": 6000, "duration_s": 3600}""";

    /** A new leader waits at most this long for d02, which never connects. */
    private static final String BOOTSTRAP = """
            {"terms": {"pricing": {"setup_fee_micros": 5000000, "micros_per_gbps_hour": 1000000}},
             "capacities": [{"id": "stadium", "capacity_mbps": 100000000}, {"id": "studio", "capacity_mbps": 90000000},
                            {"id": "l1", "capacity_mbps": 10000}],
             "directory": {"domains": [
               {"format_version": 1, "id": "d01", "currency": "USD", "sites": ["stadium", "studio"],
                "links": [{"id": "l1", "a": "d01", "b": "d02"}]},
               {"format_version": 1, "id": "d02", "currency": "USD", "sites": ["remote"],
                "nodes": [{"id": "d02-n1", "host": "127.0.0.1", "api_port": 14001, "peer_port": 14002}]}]}}""";

    final List<TestNode> nodes = new ArrayList<>();
    final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    final CertificateAuthority authority = CertificateAuthority.create("d01");
    final AtomicLong timeMs = new AtomicLong(Instant.parse(NOW).toEpochMilli());
    /** While it is set, no entry commits. */
    volatile boolean logStalled;

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, Transports.createIoHandlerFactory());
    private final EventLoop eventLoop = group.next();
    private final EventLoops loops;
    private final ExecutorService worker = Executors.newSingleThreadExecutor();
    private final SSLContext sslContext = SSLContext.getInstance("TLS");
    private final List<ApiClient> clients = new ArrayList<>();
    /** The brokers' timers follow this clock, so none fires unless a test advances it. */
    private long monotonicMs;

    private TestNode leader;
    private int term;

    TestDomain(Path directory, int nodeCount, ApiLimits limits, boolean useIoThreads) throws Exception {
        loops = EventLoops.create(eventLoop, useIoThreads);
        List<Member> members = createMembers(nodeCount);
        DomainConfig bootstrap = createBootstrap(members);
        Path caFile = directory.resolve("ca.pem");
        authority.write(caFile, directory.resolve("ca.key"));
        for (Member member : members) {
            Path certificateFile = directory.resolve(member.id() + ".pem");
            Path keyFile = directory.resolve(member.id() + ".key");
            authority.issueNodeCertificate("d01", member.id(), HOST).write(certificateFile, keyFile);
            NodeConfig config = new NodeConfig(
                    1,
                    "d01",
                    member.id(),
                    members,
                    null,
                    directory,
                    directory,
                    caFile,
                    certificateFile,
                    keyFile,
                    directory);
            TestNode node = new TestNode(this, config, bootstrap);
            node.server = new ApiServer(
                    config,
                    NodeIdentity.load(config),
                    new ApiThreads(loops, worker, fatalErrors::add),
                    node.broker,
                    node.store,
                    node,
                    node,
                    () -> DiskUsage.UNMEASURED,
                    limits);
            node.server.bind().sync();
            nodes.add(node);
        }
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        trusted.setCertificateEntry(
                "ca", Pem.parseCertificates(authority.getCertificatePem()).getFirst());
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(trusted);
        sslContext.init(null, trust.getTrustManagers(), null);
        electLeader(0);
        run(this::replicateEntries);
        eventLoop.scheduleWithFixedDelay(this::replicateEntries, 1, 1, TimeUnit.MILLISECONDS);
    }

    ApiClient createClient(int nodeIndex, HttpClient.Version version, String token) {
        HttpClient http =
                HttpClient.newBuilder().sslContext(sslContext).version(version).build();
        ApiClient client = new ApiClient(http, getUrl(nodeIndex), "Bearer " + token);
        clients.add(client);
        return client;
    }

    SSLSocket openSocket(int nodeIndex, String protocol) throws IOException {
        int port = nodes.get(nodeIndex).config.getLocalMember().apiPort();
        SSLSocket socket = (SSLSocket) sslContext.getSocketFactory().createSocket(HOST, port);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {protocol});
        socket.setSSLParameters(parameters);
        socket.setSoTimeout(60_000);
        socket.startHandshake();
        return socket;
    }

    String getUrl(int nodeIndex) {
        return nodes.get(nodeIndex).config.getLocalMember().getUrl();
    }

    /** The nodes in {@code uninformedIndexes} keep their status, as a paused or isolated node does. */
    void electLeader(int leaderIndex, Integer... uninformedIndexes) {
        run(() -> {
            term++;
            leader = nodes.get(leaderIndex);
            for (int index = 0; index < nodes.size(); index++) {
                if (!List.of(uninformedIndexes).contains(index)) {
                    Role role = index == leaderIndex ? Role.LEADER : Role.FOLLOWER;
                    nodes.get(index).setStatus(new Status(role, term, leaderIndex, true));
                }
            }
        });
    }

    void setStatus(int nodeIndex, Role role, int leaderIndex) {
        run(() -> nodes.get(nodeIndex).setStatus(new Status(role, term, leaderIndex, false)));
    }

    void advanceTime(long durationMs) {
        timeMs.addAndGet(durationMs);
    }

    void advanceTimers(long durationMs) {
        run(() -> monotonicMs += durationMs);
    }

    long getMonotonicMs() {
        return monotonicMs;
    }

    int getOpenReservationCount(int nodeIndex) {
        return call(() -> nodes.get(nodeIndex).broker.getLocalView().getOpenReservationCount());
    }

    void run(Runnable task) {
        eventLoop.submit(task).syncUninterruptibly();
    }

    /** Blocks the state thread until the result is completed. */
    CompletableFuture<Void> blockStateThread() {
        CompletableFuture<Void> release = new CompletableFuture<>();
        eventLoop.execute(release::join);
        return release;
    }

    <T> T call(Callable<T> task) {
        return eventLoop.submit(task).syncUninterruptibly().getNow();
    }

    static void waitUntil(BooleanSupplier condition) {
        Awaitility.await()
                .dontCatchUncaughtExceptions()
                .pollInSameThread()
                .pollDelay(0, TimeUnit.MILLISECONDS)
                .pollInterval(5, TimeUnit.MILLISECONDS)
                .atMost(1, TimeUnit.MINUTES)
                .until(condition::getAsBoolean);
    }

    @Override
    public void close() {
        clients.forEach(client -> client.http().shutdownNow());
        run(() -> nodes.forEach(TestNode::close));
        worker.close();
        run(() -> {});
        for (EventLoop loop : List.of(loops.edgeLoop(), loops.clientLoop(), loops.peerLoop(), eventLoop)) {
            loop.shutdownGracefully(0, 10, TimeUnit.SECONDS).syncUninterruptibly();
        }
        assertThat(fatalErrors).isEmpty();
    }

    private void replicateEntries() {
        try {
            leader.poll();
            while (!logStalled && leader.broker.getUrgency() != Urgency.NONE) {
                byte[] entry = leader.broker.pollEntry();
                nodes.stream()
                        .filter(node -> node == leader || node.getStatus().role() != Role.LEADER)
                        .forEach(node -> node.broker.applyEntry(entry));
            }
        } catch (RuntimeException e) {
            fatalErrors.add(e);
        }
    }

    private static List<Member> createMembers(int nodeCount) throws IOException {
        List<ServerSocket> sockets = new ArrayList<>();
        List<Member> members = new ArrayList<>();
        for (int number = 1; number <= nodeCount; number++) {
            sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
            members.add(new Member("d01-n" + number, HOST, sockets.getLast().getLocalPort(), 14_010 + number));
        }
        for (ServerSocket socket : sockets) {
            socket.close();
        }
        return members;
    }

    private DomainConfig createBootstrap(List<Member> members) {
        DomainConfig.Builder config = ProtoJson.parse(BOOTSTRAP, DomainConfig.newBuilder())
                .addCredentials(createCredential("operator", "", OPERATOR_TOKEN))
                .addCredentials(createCredential("jelvane-1", "jelvane", CUSTOMER_TOKEN))
                .addCredentials(createCredential("other-1", "other", OTHER_CUSTOMER_TOKEN));
        List<DomainDescriptor.Builder> domains = config.getDirectoryBuilder().getDomainsBuilderList();
        domains.forEach(domain -> domain.addCaCertificates(authority.getCertificatePem()));
        for (Member member : members) {
            domains.getFirst()
                    .addNodes(NodeAddress.newBuilder()
                            .setId(member.id())
                            .setHost(member.host())
                            .setApiPort(member.apiPort())
                            .setPeerPort(member.peerPort()));
        }
        return config.build();
    }

    private static Credential createCredential(String id, String customer, String token) {
        return Credential.newBuilder()
                .setId(id)
                .setCustomer(customer)
                .setTokenSha256(Tokens.hashToken(token))
                .build();
    }
}
