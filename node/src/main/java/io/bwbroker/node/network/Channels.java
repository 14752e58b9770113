package io.bwbroker.node.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;

/** What the connections of both ports do with a channel. */
public final class Channels {
    private Channels() {}

    /** Closes the socket at once, without the closing messages of HTTP/2 and TLS, which wait for the peer to read. */
    public static void abortChannel(Channel channel) {
        ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
        if (tls != null) {
            tls.close();
        } else {
            channel.close();
        }
    }
}
