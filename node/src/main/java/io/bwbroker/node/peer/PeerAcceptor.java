package io.bwbroker.node.peer;

import io.bwbroker.node.network.ChannelMover;
import io.bwbroker.node.network.Channels;
import io.bwbroker.node.network.DescriptorBudget;
import io.bwbroker.node.network.UnauthenticatedChannels;
import io.bwbroker.node.security.NodeIdentity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SniHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.Promise;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs the TLS handshakes of the peer port on the edge loop. Only a peer with a trusted certificate leaves it.
 *
 * <p>A node learns the CAs of its neighbours from its domain's log. Until then their handshakes wait instead of failing.
 */
final class PeerAcceptor extends ChannelInitializer<Channel> {
    /** The TLS server name that a node sends when it dials another domain. It grants nothing. */
    static final String NEIGHBOUR_SERVER_NAME = "neighbour.bwbroker";

    private static final int MAX_CLIENT_HELLO_BYTES = 16 << 10;

    private final Connector connector;
    private final NodeIdentity identity;
    private final UnauthenticatedChannels handshakes = new UnauthenticatedChannels();
    private final Map<Channel, Promise<SslContext>> suspendedHandshakes = new HashMap<>();
    private boolean hasDirectory;

    PeerAcceptor(Connector connector, NodeIdentity identity) {
        this.connector = connector;
        this.identity = identity;
    }

    @Override
    protected void initChannel(Channel channel) {
        channel.pipeline().addLast(createTlsHandler(channel), new Handshake(channel));
        handshakes.add(channel);
        handshakes.trimTo(DescriptorBudget.getMaxPeerHandshakeCount());
    }

    private ChannelHandler createTlsHandler(Channel channel) {
        if (!hasDirectory) {
            return new SniHandler(
                    (serverName, context) -> provideContext(channel, serverName, context),
                    MAX_CLIENT_HELLO_BYTES,
                    ConnectionHandler.HANDSHAKE_TIMEOUT_MS);
        }
        SslHandler tls = identity.getPeerServerContext().newHandler(channel.alloc());
        tls.setHandshakeTimeoutMillis(ConnectionHandler.HANDSHAKE_TIMEOUT_MS);
        return tls;
    }

    private Promise<SslContext> provideContext(
            Channel channel, @Nullable String serverName, Promise<SslContext> context) {
        if (hasDirectory || !NEIGHBOUR_SERVER_NAME.equals(serverName)) {
            return context.setSuccess(identity.getPeerServerContext());
        }
        suspendedHandshakes.put(channel, context);
        return context;
    }

    /** Must run on the edge loop, once the identity has a directory. */
    void resumeHandshakes() {
        hasDirectory = true;
        List<Promise<SslContext>> contexts = List.copyOf(suspendedHandshakes.values());
        suspendedHandshakes.clear();
        contexts.forEach(context -> context.setSuccess(identity.getPeerServerContext()));
    }

    /** Must run on the edge loop. */
    void close() {
        handshakes.trimTo(0);
    }

    private final class Handshake extends SimpleChannelInboundHandler<ByteBuf> {
        private static final int MAX_EARLY_BYTES = 64 << 10;

        private final Channel channel;
        private final EventLoop edgeLoop;
        private final long openTimeNs = System.nanoTime();

        /** The plaintext that arrives between the end of the handshake and the end of the move. */
        private final ByteBuf earlyData = Unpooled.buffer(0, MAX_EARLY_BYTES);

        Handshake(Channel channel) {
            this.channel = channel;
            edgeLoop = channel.eventLoop();
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (!(event instanceof SslHandshakeCompletionEvent completion)) {
                return;
            }
            if (completion.isSuccess()) {
                // In a later task, since the SslHandler is still processing its input.
                channel.eventLoop()
                        .execute(() -> ChannelMover.moveChannel(
                                channel,
                                connector.getEventLoop(),
                                () -> handshakes.remove(channel),
                                this::completeMove));
            } else {
                handshakes.remove(channel);
                connector.logFailure(channel, completion.cause());
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            // After the move this runs on the state thread, which must not touch the acceptor.
            if (context.executor() == edgeLoop) {
                handshakes.remove(channel);
                Promise<SslContext> suspended = suspendedHandshakes.remove(channel);
                if (suspended != null) {
                    // Releases the buffered ClientHello.
                    suspended.cancel(false);
                }
            }
        }

        private void completeMove() {
            if (channel.isOpen()) {
                channel.pipeline().remove(this);
                connector.adoptChannel(channel, openTimeNs, earlyData);
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf data) {
            earlyData.writeBytes(data);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (channel.isOpen()) {
                connector.logFailure(channel, cause);
                Channels.abortChannel(channel);
            }
        }
    }
}
