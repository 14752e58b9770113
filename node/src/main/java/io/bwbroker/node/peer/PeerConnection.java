package io.bwbroker.node.peer;

import io.bwbroker.node.network.Channels;
import io.bwbroker.node.network.TlsSocket;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The sending side of an authenticated connection. No method calls a listener. */
final class PeerConnection {
    private final Channel channel;
    private final TlsSocket socket;
    private final byte[] header = new byte[FrameDecoder.HEADER_BYTES];
    private final X509Certificate certificate;
    private final long openTimeNs;
    private final int maxBufferedBytes;

    /** The connection is closed when a frame is sent while more than {@code maxBufferedBytes} are unwritten. */
    PeerConnection(
            Channel channel, TlsSocket socket, X509Certificate certificate, long openTimeNs, int maxBufferedBytes) {
        this.channel = channel;
        this.socket = socket;
        this.certificate = certificate;
        this.openTimeNs = openTimeNs;
        this.maxBufferedBytes = maxBufferedBytes;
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
        return socket.getQueuedBytes() > maxBufferedBytes / 2;
    }

    /** Writes the remaining bytes of {@code payload} to the socket at once, without modifying or retaining it. */
    void sendFrame(FrameType type, ByteBuffer payload) {
        if (prepareHeader(type, payload.remaining())) {
            socket.write(header, payload);
        }
    }

    /** {@code encoder} runs on the I/O thread, and returns {@code payloadBytes} bytes. */
    void sendFrame(FrameType type, int payloadBytes, Supplier<ByteBuffer> encoder) {
        if (prepareHeader(type, payloadBytes)) {
            socket.write(header, payloadBytes, encoder);
        }
    }

    /** Is called on the I/O thread while it decodes a frame. */
    void runOnStateThread(Runnable task) {
        socket.runOnChannelLoop(task);
    }

    /** Closes the connection and returns false if it is above its buffer limit. */
    private boolean prepareHeader(FrameType type, int payloadBytes) {
        if (socket.getQueuedBytes() > maxBufferedBytes) {
            close();
            return false;
        }
        for (int index = 0; index < Integer.BYTES; index++) {
            header[index] = (byte) (payloadBytes >>> (Byte.SIZE * (Integer.BYTES - 1 - index)));
        }
        header[Integer.BYTES] = (byte) type.getCode();
        return true;
    }

    /** Runs {@code task} once the kernel has accepted all earlier frames. At most one task may wait. */
    void runAfterWrites(Runnable task) {
        // A scheduled task, unlike a queued one, lets the event loop read its sockets first.
        socket.runAfterWrites(() -> channel.eventLoop().schedule(task, 0, TimeUnit.NANOSECONDS));
    }

    /** The endpoint's listener is told later, from a task on the event loop. */
    void close() {
        Channels.abortChannel(channel);
    }
}
