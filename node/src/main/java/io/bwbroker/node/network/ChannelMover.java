package io.bwbroker.node.network;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;

/** Moves an open channel, with its TLS session and its handlers, to another event loop. */
public final class ChannelMover {
    private ChannelMover() {}

    /**
     * Must be called on the channel's loop, and nothing may write to the channel until {@code onAttached}. Both callbacks
     * also run if the channel closes meanwhile, in which case its handlers may never see {@code channelInactive}.
     *
     * @param onDetached runs on the old loop, which does not touch an open channel afterwards
     * @param onAttached runs on {@code target}
     */
    public static void moveChannel(Channel channel, EventLoop target, Runnable onDetached, Runnable onAttached) {
        EventLoop source = channel.eventLoop();
        // In a task of its own, so that no caller on the old loop is still using the handlers.
        Runnable attachChannel = () -> source.execute(() -> {
            onDetached.run();
            if (channel.isOpen()) {
                target.register(channel).addListener(_ -> target.execute(onAttached));
            } else {
                target.execute(onAttached);
            }
        });
        channel.flush();
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first == null || !channel.isOpen()) {
            attachChannel.run();
            return;
        }
        // The promise of a pending write would notify its listeners on the old loop, so the socket drains first.
        first.writeAndFlush(Unpooled.EMPTY_BUFFER)
                .addListener(_ -> channel.deregister().addListener(_ -> attachChannel.run()));
    }
}
