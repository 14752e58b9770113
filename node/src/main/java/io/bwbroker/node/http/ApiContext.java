package io.bwbroker.node.http;

import io.bwbroker.core.api.BrokerService;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.peer.Neighbours;
import io.bwbroker.node.security.NodeIdentity;
import io.bwbroker.raft.replica.Replica;
import io.bwbroker.raft.storage.ReplicaStore;
import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The parts of a node that the HTTP API uses.
 *
 * @param eventLoop the state thread
 * @param edgeLoop serves each connection until it has shown a valid token
 * @param worker runs store scans and other blocking work
 * @param fatalErrorHandler receives any exception that the broker throws, and must stop the node
 */
public record ApiContext(
        NodeConfig config,
        NodeIdentity identity,
        EventLoop eventLoop,
        EventLoop edgeLoop,
        Executor worker,
        BrokerService broker,
        ReplicaStore store,
        Replica replica,
        Neighbours neighbours,
        Consumer<Throwable> fatalErrorHandler) {}
