package io.bwbroker.node.api.http;

import io.bwbroker.node.api.ApiLimits;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ApplicationProtocolNegotiationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AsciiString;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The accepted connections of a server, and the limits that hold across them. Used on the state thread. */
public final class ConnectionSet {
    /** What the connections need from the layer above. */
    public interface Handler {
        /** Receives a complete request and answers it, possibly later. Must not throw. */
        void handleRequest(Exchange exchange);

        /** Is called only for a body above {@link ApiLimits#MAX_BODY_BYTES}, which applies if the result is lower. */
        int getMaxBodyBytes(Exchange exchange);

        @Nullable
        AsciiString getLeaderUrl();

        void countResponse(int status);

        void reportFatalError(Throwable error);
    }

    private final RetryDelay retryDelay = new RetryDelay();
    private final EventLoop eventLoop;
    private final ApiLimits limits;
    private final Handler handler;
    private final Set<Connection> connections = new HashSet<>();
    private final long tickMs;
    private boolean ticking;
    private boolean evictionScheduled;
    private long timeMs;
    private long bufferedBytes;

    public ConnectionSet(EventLoop eventLoop, ApiLimits limits, Handler handler) {
        this.eventLoop = eventLoop;
        this.limits = limits;
        this.handler = handler;
        this.tickMs = limits.requestTimeoutMs() / 4;
    }

    /** Serves {@code channel}. At the connection limit it replaces the longest idle connection, or else is closed. */
    public void accept(Channel channel, SslContext sslContext) {
        if (connections.size() >= limits.maxConnectionCount()) {
            Optional<Connection> idle = connections.stream()
                    .filter(Connection::isIdle)
                    .min(Comparator.comparingLong(Connection::getLastActiveMs));
            if (idle.isEmpty()) {
                channel.close();
                return;
            }
            connections.remove(idle.get());
            idle.get().getChannel().close();
        }
        Connection connection = new Connection(this, channel);
        connections.add(connection);
        channel.closeFuture().addListener(_ -> connections.remove(connection));
        channel.pipeline().addLast(sslContext.newHandler(channel.alloc()), new ProtocolSelector(connection));
        scheduleTick();
    }

    public void close() {
        for (Connection connection : List.copyOf(connections)) {
            connection.getChannel().flush();
            connection.getChannel().close();
            connection.abort();
        }
    }

    ApiLimits getLimits() {
        return limits;
    }

    /** Returns a coarse time that counts ticks, so that a pause of this process times out no client. */
    long getTimeMs() {
        return timeMs;
    }

    Handler getHandler() {
        return handler;
    }

    Response createRequestTimeout() {
        return Response.createProblem(408, "the request was not complete after " + limits.requestTimeoutMs() + " ms");
    }

    void addBufferedBytes(long byteCount) {
        bufferedBytes += byteCount;
        if (bufferedBytes > limits.maxBufferedBytes() && !evictionScheduled) {
            evictionScheduled = true;
            eventLoop.execute(this::evictLargestConnection);
        }
    }

    private void evictLargestConnection() {
        if (bufferedBytes > limits.maxBufferedBytes() && !connections.isEmpty()) {
            Collections.max(connections, Comparator.comparingLong(Connection::getBufferedBytes))
                    .abort();
        }
        // The closed connection releases its bytes in a task that is already queued.
        eventLoop.execute(() -> {
            evictionScheduled = false;
            addBufferedBytes(0);
        });
    }

    private void scheduleTick() {
        if (!ticking && !connections.isEmpty()) {
            ticking = true;
            eventLoop.schedule(this::runTick, tickMs, TimeUnit.MILLISECONDS);
        }
    }

    private void runTick() {
        ticking = false;
        timeMs += tickMs;
        scheduleTick();
        for (Connection connection : List.copyOf(connections)) {
            connection.enforceTimeouts(timeMs);
        }
    }

    private static final class ProtocolSelector extends ApplicationProtocolNegotiationHandler {
        private final Connection connection;

        ProtocolSelector(Connection connection) {
            super(ApplicationProtocolNames.HTTP_1_1);
            this.connection = connection;
        }

        @Override
        protected void configurePipeline(ChannelHandlerContext context, String protocol) {
            connection.setProtocol(
                    protocol.equals(ApplicationProtocolNames.HTTP_2)
                            ? new Http2Protocol(connection)
                            : new Http1Protocol(connection));
            context.pipeline().addLast(connection);
        }

        @Override
        protected void handshakeFailure(ChannelHandlerContext context, Throwable cause) {
            connection.exceptionCaught(context, cause);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            connection.exceptionCaught(context, cause);
        }
    }

    /** Returns the seconds after which the client of a shed request should retry. */
    int countShedRequest() {
        return retryDelay.countShedRequest(getTimeMs());
    }
}
