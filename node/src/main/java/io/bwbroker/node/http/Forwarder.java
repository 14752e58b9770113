package io.bwbroker.node.http;

import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.config.NodeConfig.Member;
import io.bwbroker.node.http.transport.ApiLimits;
import io.bwbroker.node.network.Transports;
import io.bwbroker.node.security.NodeIdentity;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import org.jspecify.annotations.Nullable;

/** Sends a follower's calls to the leader, over one connection that opens with the first of them. */
public final class Forwarder {
    /** The broker answers within 5 s; the rest is slack. */
    private static final long BROKER_TIMEOUT_MS = 7_000;

    private final NodeIdentity identity;
    private final EventLoop eventLoop;
    private final Bootstrap bootstrap;
    private final long silenceTimeoutMs;
    private @Nullable LeaderConnection connection;

    public Forwarder(NodeConfig config, NodeIdentity identity, EventLoop eventLoop, ApiLimits limits) {
        this.identity = identity;
        this.eventLoop = eventLoop;
        this.bootstrap = Transports.createClientBootstrap(config, eventLoop);
        this.silenceTimeoutMs = limits.leaderTimeoutMs() + BROKER_TIMEOUT_MS;
    }

    /** Relays the answer of {@code leader}, or has {@code call} retried. */
    public void forwardCall(ApiCall call, Member leader) {
        setLeader(leader);
        if (connection == null || !connection.isUsable()) {
            connection = new LeaderConnection(leader, eventLoop, silenceTimeoutMs);
            connection.connect(bootstrap, identity.getApiClientContext());
        }
        connection.forwardCall(call);
    }

    /** Has the unanswered calls to any other node retried: a former leader may be paused and never answer. */
    public void setLeader(@Nullable Member leader) {
        if (connection != null && !connection.getLeader().equals(leader)) {
            connection.closeAfterListings();
            connection = null;
        }
    }
}
