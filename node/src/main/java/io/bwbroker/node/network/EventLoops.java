package io.bwbroker.node.network;

import io.netty.channel.EventLoop;

/**
 * The event loops of a node. A hand-off between threads costs as much as a request on a shared machine, so there
 * {@code clientLoop} and {@code peerLoop} are the state thread. See journal/decisions/io-threads.md.
 *
 * @param stateLoop the state thread
 * @param edgeLoop accepts connections and serves them until their peers have authenticated
 * @param clientLoop runs TLS, HTTP and JSON for authenticated clients
 * @param peerLoop runs TLS and the frame codecs for members and neighbours
 */
public record EventLoops(EventLoop stateLoop, EventLoop edgeLoop, EventLoop clientLoop, EventLoop peerLoop) {
    /** One core each for the state thread, the two I/O threads and the store. */
    public static final int MIN_CORE_COUNT_FOR_IO_THREADS = 4;

    public static EventLoops create(EventLoop stateLoop, boolean useIoThreads) {
        return new EventLoops(
                stateLoop,
                Transports.createEventLoop("edge"),
                useIoThreads ? Transports.createEventLoop("client-io") : stateLoop,
                useIoThreads ? Transports.createEventLoop("peer-io") : stateLoop);
    }
}
