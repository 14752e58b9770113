package io.bwbroker.node.http;

import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The threads on which the HTTP API runs.
 *
 * @param stateLoop the state thread
 * @param edgeLoop serves each connection until it has shown a valid token
 * @param worker runs store scans and other blocking work
 * @param fatalErrorHandler receives any exception that the broker throws, and must stop the node
 */
public record ApiThreads(
        EventLoop stateLoop, EventLoop edgeLoop, Executor worker, Consumer<Throwable> fatalErrorHandler) {}
