package io.bwbroker.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.security.cert.X509Certificate;

/** The sending side of an authenticated connection. No method calls a listener. */
final class PeerConnection {
    private final Channel channel;
    private final X509Certificate certificate;
    private final long openTimeNs;
    private final int maxBufferedBytes;

    /** The connection is closed when a frame is sent while more than {@code maxBufferedBytes} are unwritten. */
    PeerConnection(Channel channel, X509Certificate certificate, long openTimeNs, int maxBufferedBytes) {
        this.channel = channel;
        this.certificate = certificate;
        this.openTimeNs = openTimeNs;
        this.maxBufferedBytes = maxBufferedBytes;
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(maxBufferedBytes, maxBufferedBytes));
    }

    Channel getChannel() {
        return channel;
    }

    X509Certificate getCertificate() {
        return certificate;
    }

    /** Returns the {@link System#nanoTime} at which the TCP connection was opened. */
    long getOpenTimeNs() {
        return openTimeNs;
    }

    boolean isOpen() {
        return channel.isOpen();
    }

    /** Returns whether half of the buffer limit is in use. */
    boolean isCongested() {
        return channel.bytesBeforeUnwritable() < maxBufferedBytes / 2;
    }

    /** Returns a frame with its header written. The caller writes exactly {@code payloadBytes} and sends it. */
    ByteBuf createFrame(FrameType type, int payloadBytes) {
        return channel.alloc()
                .directBuffer(FrameDecoder.HEADER_BYTES + payloadBytes)
                .writeInt(payloadBytes)
                .writeByte(type.getCode());
    }

    /** Writes {@code frame} to the socket at once, and releases it. */
    ChannelFuture sendFrame(ByteBuf frame) {
        if (channel.isOpen() && channel.isWritable()) {
            return channel.writeAndFlush(frame);
        }
        frame.release();
        close();
        return channel.newFailedFuture(new IOException("the connection is closed or its send buffer is full"));
    }

    /** The endpoint's listener is told later, from a task on the event loop. */
    void close() {
        closeChannel(channel);
    }

    /** Closes the socket without TLS's close_notify, which would wait for a peer that does not read. */
    static void closeChannel(Channel channel) {
        ChannelHandlerContext firstContext = channel.pipeline().firstContext();
        if (firstContext == null) {
            channel.close();
        } else {
            firstContext.close();
        }
    }
}
