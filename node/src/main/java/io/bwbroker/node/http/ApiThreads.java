package io.bwbroker.node.http;

import io.bwbroker.node.network.EventLoops;
import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The threads on which the HTTP API runs.
 *
 * @param worker runs store scans and other blocking work
 * @param fatalErrorHandler receives any exception that the broker throws, and must stop the node
 */
public record ApiThreads(EventLoops loops, Executor worker, Consumer<Throwable> fatalErrorHandler) {
    public EventLoop stateLoop() {
        return loops.stateLoop();
    }
}
