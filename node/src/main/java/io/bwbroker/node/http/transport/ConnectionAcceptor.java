package io.bwbroker.node.http.transport;

import io.bwbroker.node.network.UnauthenticatedChannels;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ApplicationProtocolNegotiationHandler;
import io.netty.handler.ssl.SslContext;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Starts each accepted connection in the edge loop's set, and enforces the connection limit over both sets. */
public final class ConnectionAcceptor extends ChannelInitializer<Channel> {
    private final ConnectionSet edgeSet;
    private final ConnectionSet authenticatedSet;
    private final Supplier<SslContext> sslContexts;
    private final UnauthenticatedChannels unauthenticated = new UnauthenticatedChannels();
    private final AtomicInteger openCount = new AtomicInteger();

    public ConnectionAcceptor(ConnectionSet edgeSet, ConnectionSet authenticatedSet, Supplier<SslContext> sslContexts) {
        this.edgeSet = edgeSet;
        this.authenticatedSet = authenticatedSet;
        this.sslContexts = sslContexts;
        edgeSet.setRemovalListener(unauthenticated::remove);
    }

    /**
     * At the limit, an unauthenticated connection is closed, unless those are within their share of an eighth. Then the
     * longest idle authenticated connection is closed, or else the new one.
     */
    @Override
    protected void initChannel(Channel channel) {
        int maxCount = edgeSet.getLimits().maxConnectionCount();
        boolean full = openCount.incrementAndGet() > maxCount;
        channel.closeFuture().addListener(_ -> openCount.decrementAndGet());
        channel.config()
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(
                        AdaptiveRecvByteBufAllocator.DEFAULT_MINIMUM,
                        AdaptiveRecvByteBufAllocator.DEFAULT_INITIAL,
                        InputGate.MAX_READ_BYTES));
        int otherCount = unauthenticated.getCount();
        unauthenticated.add(channel);
        Connection connection = new Connection(edgeSet, channel);
        channel.pipeline().addLast(sslContexts.get().newHandler(channel.alloc()), new ProtocolSelector(connection));
        if (full && otherCount > maxCount / 8) {
            unauthenticated.trimTo(otherCount);
        } else if (full) {
            replaceIdleConnection(connection);
        }
    }

    private void replaceIdleConnection(Connection connection) {
        connection.suspend();
        authenticatedSet.getEventLoop().execute(() -> {
            boolean replaced = authenticatedSet.closeLongestIdleConnection();
            edgeSet.getEventLoop().execute(replaced ? connection::resume : connection::abort);
        });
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
}
