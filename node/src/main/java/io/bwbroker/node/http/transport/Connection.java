package io.bwbroker.node.http.transport;

import io.bwbroker.node.network.ChannelMover;
import io.bwbroker.node.network.Channels;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AsciiString;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state of a client connection that both HTTP versions share, used on the event loop of its current
 * {@link ConnectionSet}. Input that cannot be processed at once waits in its queue of tasks. It is the last handler of
 * the pipeline.
 */
public final class Connection extends ChannelInboundHandlerAdapter {
    /** The handler of the negotiated HTTP version. */
    interface Protocol {
        boolean isIdle();

        Collection<? extends ClientExchange> getExchanges();

        void enforceTimeouts(long nowMs);

        void closeExchanges();
    }

    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

    /** The promises and listeners of an unsent HTTP/2 control frame take about this many times its size. */
    private static final int UNSENT_BYTE_WEIGHT = 8;

    private final Channel channel;
    private final DeferredFlush flush;
    private final InputGate gate = new InputGate(this);
    private final Deque<Runnable> tasks = new ArrayDeque<>(1);
    private final Map<ClientExchange, CompletableFuture<Response>> awaitedResults = new LinkedHashMap<>();
    private ConnectionSet connectionSet;

    /** Connections with an equal value share their turns. It is the source address until the move. */
    private Object caller;

    private @Nullable Protocol protocol;
    /** The header of an earlier request, until its token is found revoked. */
    private @Nullable AsciiString validAuthorization;

    private long lastAuthenticatedMs;
    private boolean member;
    private boolean suspended;
    private boolean turnQueued;
    private boolean moveRequested;
    private long bufferedBytes;
    private int exchangeCount;
    private long unsentBytes;
    private long timeOffsetMs;
    private long lastActiveMs;
    private long suspensionStartMs;

    Connection(ConnectionSet connectionSet, Channel channel) {
        this.connectionSet = connectionSet;
        this.channel = channel;
        this.caller = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        this.flush = new DeferredFlush(channel);
        this.lastActiveMs = getElapsedMs();
        joinSet();
        channel.pipeline().addLast(gate);
        channel.closeFuture().addListener(_ -> handleClose());
    }

    /**
     * Passes {@code result}, which must complete on the connection's event loop, to {@code consumer}. It is cancelled if
     * the connection closes first, or if it moves, in which case {@code exchange} is dispatched again after the move.
     */
    public void awaitResponse(
            ClientExchange exchange, CompletableFuture<Response> result, Consumer<Response> consumer) {
        // The request stays in memory even if the client cancels it.
        int byteCount = exchange.getRetainedBytes();
        addBufferedBytes(byteCount);
        awaitedResults.put(exchange, result);
        result.whenComplete((response, cancellation) -> {
            awaitedResults.remove(exchange);
            queueTask(() -> {
                addBufferedBytes(-byteCount);
                if (cancellation == null) {
                    consumer.accept(response);
                } else {
                    exchange.dispatch();
                }
            });
        });
    }

    /** Continues the connection, and every request that has not been dispatched, in {@code target}. */
    public void moveTo(ConnectionSet target, Object authenticatedCaller) {
        if (moveRequested) {
            return;
        }
        moveRequested = true;
        caller = authenticatedCaller;
        lastAuthenticatedMs = getElapsedMs();
        // The task follows the current read, and precedes the requests in it.
        tasks.addFirst(() -> {
            suspend();
            ChannelMover.moveChannel(channel, target.getEventLoop(), () -> detach(target), this::attach);
        });
        queueTurn();
        cancelAwaitedResults();
    }

    ConnectionSet getConnectionSet() {
        return connectionSet;
    }

    Channel getChannel() {
        return channel;
    }

    Object getCaller() {
        return caller;
    }

    long getBufferedBytes() {
        return bufferedBytes;
    }

    int getExchangeCount() {
        return exchangeCount;
    }

    /** Returns the time of {@link ConnectionSet#getElapsedMs}, made continuous across a move. */
    long getElapsedMs() {
        return connectionSet.getElapsedMs() + timeOffsetMs;
    }

    long getIdleMs() {
        return getElapsedMs() - lastActiveMs;
    }

    void setProtocol(Protocol negotiatedProtocol) {
        protocol = negotiatedProtocol;
    }

    boolean isIdle() {
        return channel.isOpen() && gate.isEmpty() && (protocol == null || protocol.isIdle());
    }

    void setReadingPaused(boolean paused) {
        gate.setPaused(paused);
    }

    void suspend() {
        suspended = true;
        suspensionStartMs = getElapsedMs();
    }

    void resume() {
        suspended = false;
        queueTurn();
    }

    boolean canRunTask() {
        return !suspended && tasks.isEmpty() && connectionSet.getScheduler().hasTime();
    }

    void queueTask(Runnable task) {
        tasks.add(task);
        queueTurn();
    }

    void scheduleFlush() {
        flush.schedule();
    }

    void addBufferedBytes(long byteCount) {
        bufferedBytes += byteCount;
        lastActiveMs = getElapsedMs();
        if (member) {
            connectionSet.addBufferedBytes(byteCount);
        }
    }

    void addExchangeCount(int count) {
        exchangeCount += count;
        if (member) {
            connectionSet.addExchangeCount(count);
        }
    }

    /** Counts the output that belongs to no exchange, such as the answers to PING frames, if the client reads none. */
    void countUnsentBytes() {
        long exchangeBytes = bufferedBytes - unsentBytes;
        long byteCount =
                channel.isOpen() ? UNSENT_BYTE_WEIGHT * Math.max(0, channel.bytesBeforeWritable() - exchangeBytes) : 0;
        if (byteCount != unsentBytes) {
            addBufferedBytes(byteCount - unsentBytes);
            unsentBytes = byteCount;
        }
    }

    void recordAuthorization(@Nullable AsciiString authorization) {
        if (validAuthorization == null && connectionSet.getHandler().isAuthenticated(authorization)) {
            validAuthorization = authorization;
        }
    }

    /** Returns for how long the connection has had no valid token. It may carry the calls of several. */
    private long measureUnauthenticatedMs() {
        if (!connectionSet.getHandler().isAuthenticated(validAuthorization)) {
            validAuthorization = null;
            if (protocol != null) {
                protocol.getExchanges().forEach(exchange -> recordAuthorization(exchange.getAuthorization()));
            }
        }
        if (validAuthorization != null) {
            lastAuthenticatedMs = getElapsedMs();
        }
        return getElapsedMs() - lastAuthenticatedMs;
    }

    void enforceTimeouts() {
        ApiLimits limits = connectionSet.getLimits();
        Protocol negotiated = protocol;
        if (suspended) {
            if (getElapsedMs() - suspensionStartMs > limits.requestTimeoutMs() + limits.writeTimeoutMs()) {
                abort();
            }
        } else if ((isIdle() && getIdleMs() > limits.idleTimeoutMs())
                || (moveRequested && measureUnauthenticatedMs() >= limits.requestTimeoutMs() * 3 / 4)) {
            close();
        } else if (negotiated != null) {
            queueTask(() -> {
                if (channel.isOpen()) {
                    negotiated.enforceTimeouts(getElapsedMs());
                }
            });
        }
    }

    /** Sends the closing messages of HTTP/2 and TLS, but does not wait for the client to read them. */
    void close() {
        channel.flush();
        channel.close();
        abort();
    }

    /** Also drops the requests that wait for a turn. */
    void abort() {
        Channels.abortChannel(channel);
        tasks.clear();
        leaveSet();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(cause);
    }

    void fail(Throwable cause) {
        if (cause instanceof VirtualMachineError) {
            connectionSet.getHandler().reportFatalError(cause);
        }
        LOG.debug("closing API connection: remote_address={}", channel.remoteAddress(), cause);
        Channels.abortChannel(channel);
    }

    private void cancelAwaitedResults() {
        List.copyOf(awaitedResults.values()).forEach(result -> result.cancel(false));
    }

    private void queueTurn() {
        if (!turnQueued && !suspended) {
            turnQueued = true;
            connectionSet.getScheduler().queueTurn(caller, this::runTurn);
        }
    }

    private void runTurn() {
        try {
            while (!suspended
                    && !tasks.isEmpty()
                    && connectionSet.getScheduler().hasTime()) {
                tasks.remove().run();
            }
        } finally {
            turnQueued = false;
            if (!tasks.isEmpty()) {
                queueTurn();
            } else if (!suspended && !channel.isOpen()) {
                leaveSet();
            }
        }
    }

    private void detach(ConnectionSet target) {
        if (!channel.isOpen() && protocol != null) {
            protocol.closeExchanges();
        }
        leaveSet();
        timeOffsetMs = getElapsedMs() - target.getElapsedMs();
        connectionSet = target;
    }

    private void attach() {
        joinSet();
        resume();
    }

    private void joinSet() {
        member = true;
        connectionSet.add(this);
    }

    private void leaveSet() {
        if (member) {
            member = false;
            connectionSet.remove(this);
        }
    }

    /** The complete requests of an authenticated client still run, as they would have without the queue. */
    private void handleClose() {
        gate.releaseHeldInput();
        cancelAwaitedResults();
        if (!moveRequested || (tasks.isEmpty() && !suspended)) {
            tasks.clear();
            leaveSet();
        }
    }
}
