package io.bwbroker.node.http;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.config.NodeConfig.Member;
import io.bwbroker.node.http.transport.ApiLimits;
import io.bwbroker.node.network.Transports;
import io.bwbroker.node.security.NodeIdentity;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends a follower's calls to the leader. The leader reads each connection in order and its connections in turns, so
 * each caller with unanswered calls has a connection of its own, and does not wait behind another's flood.
 */
public final class Forwarder {
    /** The broker answers within 5 s; the rest is slack. */
    private static final long BROKER_TIMEOUT_MS = 7_000;

    /** Further callers share the connections with the fewest calls. */
    private static final int MAX_CONNECTION_COUNT = 32;

    private final NodeIdentity identity;
    private final EventLoop eventLoop;
    private final Bootstrap bootstrap;
    private final long silenceTimeoutMs;
    private final List<LeaderConnection> connections = new ArrayList<>();
    private final Multiset<String> unsentPollBytesByCaller = HashMultiset.create();

    public Forwarder(NodeConfig config, NodeIdentity identity, EventLoop eventLoop, ApiLimits limits) {
        this.identity = identity;
        this.eventLoop = eventLoop;
        this.bootstrap = Transports.createClientBootstrap(config, eventLoop);
        this.silenceTimeoutMs = limits.leaderTimeoutMs() + BROKER_TIMEOUT_MS;
    }

    /** Relays the answer of {@code leader}, or has {@code call} retried. */
    public void forwardCall(ApiCall call, Member leader) {
        setLeader(leader);
        removeFailedConnections();
        selectConnection(call.getCaller(), leader).forwardCall(call);
    }

    /** Has the unanswered calls to any other node retried: a former leader may be paused and never answer. */
    public void setLeader(@Nullable Member leader) {
        if (!connections.isEmpty() && !connections.getFirst().getLeader().equals(leader)) {
            List<LeaderConnection> outdatedConnections = List.copyOf(connections);
            connections.clear();
            outdatedConnections.forEach(LeaderConnection::closeAfterListings);
        }
    }

    private void removeFailedConnections() {
        List<LeaderConnection> failedConnections = connections.stream()
                .filter(connection -> !connection.isUsable())
                .toList();
        connections.removeAll(failedConnections);
        for (LeaderConnection failed : failedConnections) {
            if (failed.isEstablished()) {
                // The cause, such as a firewall that has lost its state, may have broken the idle ones unnoticed.
                connections.stream()
                        .filter(connection -> connection.countCalls() == 0)
                        .forEach(LeaderConnection::closeAfterListings);
                connections.removeIf(connection -> !connection.isUsable());
            } else {
                // The leader may accept no further connection.
                connections.stream()
                        .filter(LeaderConnection::isEstablished)
                        .min(Comparator.comparingInt(LeaderConnection::countCalls))
                        .ifPresent(connection -> connection.addCallersOf(failed));
            }
        }
    }

    private LeaderConnection selectConnection(String caller, Member leader) {
        return connections.stream()
                .filter(connection -> connection.isUsedBy(caller))
                .findFirst()
                .or(() -> connections.stream()
                        .min(Comparator.comparingInt(LeaderConnection::countCalls))
                        .filter(connection ->
                                connection.countCalls() == 0 || connections.size() == MAX_CONNECTION_COUNT))
                .orElseGet(() -> openConnection(leader));
    }

    private LeaderConnection openConnection(Member leader) {
        LeaderConnection connection =
                new LeaderConnection(leader, eventLoop, silenceTimeoutMs, unsentPollBytesByCaller);
        connections.add(connection);
        connection.connect(bootstrap, identity.getApiClientContext());
        return connection;
    }
}
