package io.bwbroker.node.peer;

import com.google.common.collect.Sets;
import io.bwbroker.core.api.NeighbourListener;
import io.bwbroker.core.config.Directories;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.network.EventLoops;
import io.bwbroker.node.security.NodeIdentity;
import io.bwbroker.node.security.PeerName;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.FormerNeighbour;
import io.bwbroker.proto.NodeAddress;
import io.bwbroker.raft.replica.GroupTransport;
import io.bwbroker.raft.replica.NetworkProbe;
import io.bwbroker.raft.replica.Replica;
import io.netty.channel.ChannelFuture;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's mutual-TLS connections to the members of its domain and to its neighbours, on one listening port. All
 * methods run on the state thread, and none of them calls a listener.
 */
public final class PeerNetwork implements AutoCloseable {
    private static final long TRUST_CHECK_INTERVAL_MS = 1_000;

    /** A file system that hangs blocks one of these, and no worker. */
    private static final Executor RELOAD_THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("certificate-reload-", 1).factory());

    /** The part of the configuration that decides who may connect. */
    private record Peers(List<DomainDescriptor> descriptors, Map<String, Long> sessionEndTimesS) {}

    private final Future<?> trustCheck;
    private final String domainId;
    private final NodeIdentity identity;
    private final Connector connector;
    private final GroupConnections group;
    private final NeighbourSessions neighbours;
    private @Nullable Peers peers;
    private CompletableFuture<?> fileReload = CompletableFuture.completedFuture(null);

    /** {@code worker} runs the computations of the outgoing TLS handshakes. */
    public PeerNetwork(NodeConfig config, NodeIdentity identity, EventLoops loops, Executor worker) {
        this.identity = identity;
        domainId = config.domain();
        connector = new Connector(config, identity, loops, worker, this::findEndpoint);
        group = new GroupConnections(config, connector);
        neighbours = new NeighbourSessions(connector);
        trustCheck = loops.stateLoop()
                .scheduleWithFixedDelay(
                        this::closeUntrustedConnections,
                        TRUST_CHECK_INTERVAL_MS,
                        TRUST_CHECK_INTERVAL_MS,
                        TimeUnit.MILLISECONDS);
    }

    /** Listens on the peer port. */
    public ChannelFuture bind() {
        return connector.bind();
    }

    public NodeIdentity getIdentity() {
        return identity;
    }

    public GroupTransport getGroupTransport() {
        return group;
    }

    public NetworkProbe getNetworkProbe() {
        return new PeerProbe(group, neighbours);
    }

    public Neighbours getNeighbours() {
        return neighbours;
    }

    /** {@code listener} is called only while this node leads. Each term of leadership begins without sessions. */
    public void setNeighbourListener(NeighbourListener listener) {
        neighbours.setListener(listener);
    }

    /**
     * {@code handler} receives what a listener throws, which Netty would only log, and must stop the node. The default
     * is the state thread's uncaught exception handler.
     */
    public void setFatalErrorHandler(Consumer<Throwable> handler) {
        connector.setFatalErrorHandler(handler);
    }

    /** Applies new neighbours, addresses and CAs, to the {@link NodeIdentity} too, and drops peers that lost trust. The CA of a distant domain is never trusted. */
    public void setDirectory(Directory directory, List<FormerNeighbour> formerNeighbours) {
        Set<String> neighbourIds = Directories.listNeighbours(domainId, directory);
        Map<String, Long> sessionEndTimesS = new HashMap<>();
        for (FormerNeighbour former : formerNeighbours) {
            if (!neighbourIds.contains(former.getId()) && former.getSessionEndS() > System.currentTimeMillis() / 1000) {
                sessionEndTimesS.put(former.getId(), former.getSessionEndS());
            }
        }
        Set<String> peerIds = Sets.union(neighbourIds, sessionEndTimesS.keySet());
        Peers changed = new Peers(
                directory.getDomainsList().stream()
                        .filter(descriptor ->
                                descriptor.getId().equals(domainId) || peerIds.contains(descriptor.getId()))
                        .toList(),
                sessionEndTimesS);
        if (changed.equals(peers)) {
            return;
        }
        peers = changed;
        identity.setDirectory(
                Directory.newBuilder().addAllDomains(changed.descriptors).build());
        Map<String, List<NodeAddress>> nodesByDomainId = new HashMap<>();
        changed.descriptors.forEach(descriptor -> nodesByDomainId.put(descriptor.getId(), descriptor.getNodesList()));
        group.setDirectoryAddresses(nodesByDomainId.getOrDefault(domainId, List.of()));
        nodesByDomainId.remove(domainId);
        neighbours.setNeighbours(nodesByDomainId, sessionEndTimesS);
        connector.acceptNeighbours();
    }

    public void setStatus(Replica.Status status) {
        neighbours.setLeaderTerm(status.role() == Replica.Role.LEADER ? status.term() : NeighbourConnection.NO_TERM);
    }

    /** Closes every socket. No listener is called afterwards. */
    @Override
    public void close() {
        trustCheck.cancel(false);
        connector.close();
        group.close();
        neighbours.setNeighbours(Map.of(), Map.of());
        neighbours.setLeaderTerm(NeighbourConnection.NO_TERM);
    }

    /** A certificate can expire, and a CA can leave {@code ca_file}, without any change of the directory. */
    private void closeUntrustedConnections() {
        if (fileReload.isDone()) {
            fileReload = CompletableFuture.runAsync(identity::reloadFiles, RELOAD_THREADS);
        }
        group.closeUntrustedConnections();
        neighbours.removeFormerNeighbours(System.currentTimeMillis() / 1000);
        neighbours.getSortedDomains().forEach(NeighbourDomain::closeUntrustedConnections);
    }

    private @Nullable PeerEndpoint findEndpoint(PeerName name) {
        return name.domain().equals(domainId) ? group.findEndpoint(name) : neighbours.findEndpoint(name);
    }
}
