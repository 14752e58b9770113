package io.bwbroker.node.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A {@link TlsSocket} that uses the channel's {@code SslHandler}, for transports that expose no file descriptor. */
final class PipelineTlsSocket extends TlsSocket {
    private final Channel channel;
    private ChannelFuture lastWrite;
    private long queuedBytes;

    private PipelineTlsSocket(Channel channel) {
        this.channel = channel;
        lastWrite = channel.newSucceededFuture();
    }

    static void attachToChannel(Channel channel, Listener listener) {
        channel.pipeline().addLast(new SimpleChannelInboundHandler<ByteBuf>() {
            // The current read has completed the handshake.
            private boolean hasCompletedRecord = true;

            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf data) {
                hasCompletedRecord = true;
                deliverData(data.nioBuffer());
            }

            @Override
            public void channelReadComplete(ChannelHandlerContext context) {
                if (!hasCompletedRecord) {
                    deliverData(ByteBuffer.allocate(0));
                }
                hasCompletedRecord = false;
                context.fireChannelReadComplete();
            }

            private void deliverData(ByteBuffer data) {
                try {
                    if (channel.isOpen()) {
                        listener.onData(data);
                    }
                } catch (IOException e) {
                    channel.pipeline().fireExceptionCaught(e);
                }
            }
        });
        channel.pipeline().get(SslHandler.class).sslCloseFuture().addListener(_ -> channel.close());
        listener.onOpen(new PipelineTlsSocket(channel));
    }

    @Override
    public void write(byte[] header, ByteBuffer payload) {
        int byteCount = header.length + payload.remaining();
        queuedBytes += byteCount;
        lastWrite = channel.writeAndFlush(channel.alloc()
                        .directBuffer(byteCount)
                        .writeBytes(header)
                        .writeBytes(payload.duplicate()))
                .addListener(_ -> queuedBytes -= byteCount);
    }

    @Override
    public long getQueuedBytes() {
        return queuedBytes;
    }

    @Override
    public void runAfterWrites(Runnable task) {
        lastWrite.addListener(write -> {
            if (write.isSuccess()) {
                task.run();
            }
        });
    }
}
