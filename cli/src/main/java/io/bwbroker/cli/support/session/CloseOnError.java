package io.bwbroker.cli.support.session;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.Consumer;

/** Ends a pipeline: reports an exception to {@code listener} instead of the log, and closes the connection. */
public final class CloseOnError extends ChannelInboundHandlerAdapter {
    private final Consumer<Throwable> listener;

    public CloseOnError(Consumer<Throwable> listener) {
        this.listener = listener;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        listener.accept(cause);
        context.close();
    }
}
