package io.bwbroker.node.network;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** Selects the source address of one connection once its remote address is resolved, and reports a failure to the resolver. */
final class ConnectHandler extends ChannelOutboundHandlerAdapter {
    private final LocalAddresses localAddresses;
    private final BlockingResolverGroup resolver;

    ConnectHandler(LocalAddresses localAddresses, BlockingResolverGroup resolver) {
        this.localAddresses = localAddresses;
        this.resolver = resolver;
    }

    @Override
    public void connect(
            ChannelHandlerContext context,
            SocketAddress remoteAddress,
            @Nullable SocketAddress localAddress,
            ChannelPromise promise) {
        InetSocketAddress remote = (InetSocketAddress) remoteAddress;
        InetAddress source = localAddresses.findSource(remote.getAddress());
        promise.addListener(result -> {
            if (!result.isSuccess()) {
                resolver.recordFailure(remote);
            }
        });
        context.connect(remote, source == null ? null : new InetSocketAddress(source, 0), promise);
        context.pipeline().remove(this);
    }
}
