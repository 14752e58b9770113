package io.bwbroker.node.network;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/**
 * The plaintext stream of a channel whose TLS handshake has succeeded. It ends when the channel closes, which only the
 * channel's close future reports. Unless stated otherwise, methods run on the channel's event loop.
 */
public abstract sealed class TlsSocket permits DirectTlsSocket, OffloadedTlsSocket, PipelineTlsSocket {
    /** Is never called from a method of the socket, and no call begins after the channel has closed. */
    public interface Listener {
        /** Precedes all data. */
        void onOpen(TlsSocket socket);

        /**
         * Runs on the I/O thread. {@code data} is valid only during the call, and is empty if only a part of a TLS record
         * has arrived. An exception is reported as a failure.
         */
        void onData(ByteBuffer data) throws IOException;
    }

    /**
     * Must be called from the handshake completion event of the channel's {@code SslHandler}. Failures are passed to the
     * pipeline's {@code exceptionCaught}, which must close the channel.
     *
     * @param ioLoop the I/O thread, which may be the channel's loop. On NIO it is always the channel's loop.
     */
    public static void open(Channel channel, EventLoop ioLoop, Listener listener) {
        if (channel instanceof EpollSocketChannel epollChannel) {
            DirectTlsSocket.detachChannel(epollChannel, ioLoop, listener);
        } else {
            PipelineTlsSocket.attachToChannel(channel, listener);
        }
    }

    /**
     * Writes {@code header} and the remaining bytes of {@code payload} to the socket, and queues without limit what does
     * not fit. Neither argument is modified or retained. An I/O error closes the channel.
     */
    public abstract void write(byte[] header, ByteBuffer payload);

    /** {@code encoder} creates the payload on the I/O thread, and may fill {@code header}, which the caller must not reuse. */
    public void write(byte[] header, int estimatedBytes, Supplier<ByteBuffer> encoder) {
        write(header, encoder.get());
    }

    /** As {@link #write}, from any thread and without waiting for the channel's loop. On NIO it writes nothing. */
    public void writeConcurrently(byte[] header, ByteBuffer payload) {}

    /** Is called from {@link Listener#onData}. The tasks run in order, possibly at once, and must not throw. */
    public void runOnChannelLoop(Runnable task) {
        task.run();
    }

    public abstract long getQueuedBytes();

    /** Runs {@code task} once the kernel has accepted all earlier writes, possibly at once. At most one task may wait. */
    public abstract void runAfterWrites(Runnable task);
}
