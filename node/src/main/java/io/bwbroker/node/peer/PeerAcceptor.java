package io.bwbroker.node.peer;

import io.bwbroker.node.network.ChannelMover;
import io.bwbroker.node.network.Channels;
import io.bwbroker.node.network.DescriptorBudget;
import io.bwbroker.node.network.UnauthenticatedChannels;
import io.bwbroker.node.security.NodeIdentity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;

/** Runs the TLS handshakes of the peer port on the edge loop. Only a peer with a trusted certificate leaves it. */
final class PeerAcceptor extends ChannelInitializer<Channel> {
    private final Connector connector;
    private final NodeIdentity identity;
    private final UnauthenticatedChannels handshakes = new UnauthenticatedChannels();

    PeerAcceptor(Connector connector, NodeIdentity identity) {
        this.connector = connector;
        this.identity = identity;
    }

    @Override
    protected void initChannel(Channel channel) {
        SslHandler tls = identity.getPeerServerContext().newHandler(channel.alloc());
        tls.setHandshakeTimeoutMillis(ConnectionHandler.HANDSHAKE_TIMEOUT_MS);
        channel.pipeline().addLast(tls, new Handshake(channel));
        handshakes.add(channel);
        handshakes.trimTo(DescriptorBudget.getMaxPeerHandshakeCount());
    }

    /** Must run on the edge loop. */
    void close() {
        handshakes.trimTo(0);
    }

    private final class Handshake extends SimpleChannelInboundHandler<ByteBuf> {
        private static final int MAX_EARLY_BYTES = 64 << 10;

        private final Channel channel;
        private final long openTimeNs = System.nanoTime();

        /** The plaintext that arrives between the end of the handshake and the end of the move. */
        private final ByteBuf earlyData = Unpooled.buffer(0, MAX_EARLY_BYTES);

        Handshake(Channel channel) {
            this.channel = channel;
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
            connector.logFailure(channel, cause);
            Channels.abortChannel(channel);
        }
    }
}
