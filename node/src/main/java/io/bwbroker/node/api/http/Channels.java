package io.bwbroker.node.api.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;

/** What client connections and forwarding connections both do with a channel. */
public final class Channels {
    private Channels() {}

    /** Closes the socket at once, without the closing messages of HTTP/2 and TLS, which wait for the peer to read. */
    public static void abortChannel(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first != null) {
            first.close();
        }
    }
}
