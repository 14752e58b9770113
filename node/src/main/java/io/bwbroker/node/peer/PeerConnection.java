package io.bwbroker.node.peer;

import io.bwbroker.core.model.codec.SignalCodec;
import io.bwbroker.node.network.Channels;
import io.bwbroker.node.network.TlsSocket;
import io.bwbroker.node.network.Transports;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The sending side of an authenticated connection. No method calls a listener. */
final class PeerConnection {
    private final Channel channel;
    private final TlsSocket socket;
    private final byte[] header = new byte[FrameDecoder.HEADER_BYTES];
    private final List<X509Certificate> certificateChain;
    private final long openTimeNs;
    private final int maxBufferedBytes;
    private final long emulatedDelayUs;
    private @Nullable SignalCodec signalCodec;

    /** The connection is closed when a frame is sent while more than {@code maxBufferedBytes} are unwritten. */
    PeerConnection(
            Channel channel,
            TlsSocket socket,
            List<X509Certificate> certificateChain,
            long openTimeNs,
            int maxBufferedBytes,
            long emulatedDelayUs) {
        this.channel = channel;
        this.socket = socket;
        this.certificateChain = certificateChain;
        this.openTimeNs = openTimeNs;
        this.maxBufferedBytes = maxBufferedBytes;
        this.emulatedDelayUs = emulatedDelayUs;
    }

    Channel getChannel() {
        return channel;
    }

    List<X509Certificate> getCertificateChain() {
        return certificateChain;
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
        if (closeIfAboveLimit()) {
            return;
        }
        writeHeader(header, type, payload.remaining());
        socket.write(header, payload);
    }

    /** {@code encoder} runs on the I/O thread. {@code estimatedBytes} count toward the buffer limit until then. */
    void sendFrame(FrameType type, int estimatedBytes, Supplier<ByteBuffer> encoder) {
        if (closeIfAboveLimit()) {
            return;
        }
        byte[] frameHeader = new byte[header.length];
        socket.write(frameHeader, estimatedBytes, () -> {
            ByteBuffer payload = encoder.get();
            writeHeader(frameHeader, type, payload.remaining());
            return payload;
        });
    }

    /** Sends a short frame from any thread, as {@link TlsSocket#writeConcurrently} does. */
    void sendFrameConcurrently(FrameType type, ByteBuffer payload) {
        byte[] frameHeader = new byte[FrameDecoder.HEADER_BYTES];
        writeHeader(frameHeader, type, payload.remaining());
        socket.writeConcurrently(frameHeader, payload);
    }

    /** Only for the I/O thread. A connection carries at most one session. */
    SignalCodec getSignalCodec() {
        if (signalCodec == null) {
            signalCodec = new SignalCodec();
        }
        return signalCodec;
    }

    /** Is called on the I/O thread while it decodes a frame. */
    void runOnStateThread(Runnable task) {
        if (emulatedDelayUs == 0) {
            socket.runOnChannelLoop(task);
        } else {
            // The loop runs scheduled tasks in the order of their deadlines, so the frames keep their order.
            channel.eventLoop().schedule(task, emulatedDelayUs, TimeUnit.MICROSECONDS);
        }
    }

    /** Returns the part of the round trip that TCP does not measure. */
    long getEmulatedRoundTripMs() {
        return TimeUnit.MICROSECONDS.toMillis(2 * emulatedDelayUs);
    }

    long getRoundTripMs() {
        return Transports.getRoundTripMs(channel) + getEmulatedRoundTripMs();
    }

    private boolean closeIfAboveLimit() {
        boolean aboveLimit = socket.getQueuedBytes() > maxBufferedBytes;
        if (aboveLimit) {
            close();
        }
        return aboveLimit;
    }

    private static void writeHeader(byte[] target, FrameType type, int payloadBytes) {
        for (int index = 0; index < Integer.BYTES; index++) {
            target[index] = (byte) (payloadBytes >>> (Byte.SIZE * (Integer.BYTES - 1 - index)));
        }
        target[Integer.BYTES] = (byte) type.getCode();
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
