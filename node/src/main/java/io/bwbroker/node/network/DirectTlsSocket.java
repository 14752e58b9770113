package io.bwbroker.node.network;

import static io.bwbroker.node.network.TlsRecordCodec.CIPHERTEXT_BUFFER_BYTES;
import static io.bwbroker.node.network.TlsRecordCodec.MAX_RECORD_PLAINTEXT_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link TlsSocket} that replaces its channel in the epoll set and calls the socket and BoringSSL itself, which avoids
 * the pipeline, the allocator and promises (journal/peer-io-path.md). The channel still owns the file descriptor.
 */
final class DirectTlsSocket extends TlsSocket implements EpollIoHandle {
    /** Bounds the time for which one connection occupies the event loop. Epoll reports the remaining input again. */
    private static final int MAX_READS_PER_EVENT = 16;

    private static final byte[] NO_HEADER = {};

    private final EpollSocketChannel channel;
    /** Is checked before every use of the codec, which is released when the socket closes. */
    private final Socket socket;

    private final TlsRecordCodec codec;
    private final Listener listener;
    private @Nullable IoRegistration registration;
    /** The ciphertext that the kernel has not accepted, or null if there is none. */
    private @Nullable ByteBuf queue;

    private @Nullable Runnable waitingTask;
    private long bytesBeforeWaitingTask;

    private DirectTlsSocket(EpollSocketChannel channel, TlsRecordCodec codec, Listener listener) {
        this.channel = channel;
        this.codec = codec;
        this.listener = listener;
        socket = (Socket) channel.fd();
    }

    /** Deregistration completes in a later task. Until then the {@code SslHandler} may still deliver plaintext. */
    static void detachChannel(EpollSocketChannel channel, Listener listener) {
        ByteBuf earlyData = Unpooled.buffer(0);
        ChannelHandler collector = new SimpleChannelInboundHandler<ByteBuf>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf data) {
                earlyData.writeBytes(data);
            }
        };
        channel.pipeline().addLast(collector);
        channel.deregister().addListener(_ -> {
            try {
                if (channel.isOpen()) {
                    // The collector is removed first, because a removed SslHandler forwards unprocessed ciphertext.
                    channel.pipeline().remove(collector);
                    new DirectTlsSocket(channel, replaceSslHandler(channel), listener).start(earlyData.nioBuffer());
                }
            } catch (IOException | RuntimeException e) {
                channel.pipeline().fireExceptionCaught(e);
            }
        });
    }

    private static TlsRecordCodec replaceSslHandler(EpollSocketChannel channel) throws IOException {
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        ReferenceCountedOpenSslEngine engine = (ReferenceCountedOpenSslEngine) handler.engine();
        if (engine.isInboundDone() || engine.isOutboundDone()) {
            throw new IOException("the peer ended the TLS session directly after the handshake");
        }
        if (channel.unsafe().outboundBuffer().totalPendingWriteBytes() > 0) {
            throw new IOException("the TLS handshake does not fit the socket's send buffer");
        }
        engine.retain();
        channel.pipeline().remove(handler);
        return new TlsRecordCodec(engine);
    }

    private void start(ByteBuffer earlyData) throws IOException {
        channel.closeFuture().addListener(_ -> releaseResources());
        registration = ((IoEventLoop) channel.eventLoop())
                .register(this)
                .syncUninterruptibly()
                .getNow();
        registration.submit(EpollIoOps.EPOLLIN);
        listener.onOpen(this);
        deliverData(earlyData);
    }

    @Override
    public void write(byte[] header, ByteBuffer payload) {
        int index = payload.position();
        int endIndex = payload.limit();
        byte[] recordHeader = header;
        try {
            while (socket.isOpen() && (recordHeader.length > 0 || index < endIndex)) {
                int byteCount = Math.min(endIndex - index, MAX_RECORD_PLAINTEXT_BYTES - recordHeader.length);
                sendCiphertext(codec.encrypt(recordHeader, payload, index, byteCount));
                index += byteCount;
                recordHeader = NO_HEADER;
            }
        } catch (IOException e) {
            close();
        }
    }

    @Override
    public long getQueuedBytes() {
        return queue == null ? 0 : queue.readableBytes();
    }

    @Override
    public void runAfterWrites(Runnable task) {
        if (queue != null) {
            waitingTask = task;
            bytesBeforeWaitingTask = queue.readableBytes();
        } else if (socket.isOpen()) {
            task.run();
        }
    }

    /** Does not need the event's type: a read also reports hang-ups and errors, and a queue implies EPOLLOUT. */
    @Override
    public void handle(IoRegistration eventRegistration, IoEvent event) {
        try {
            readInput();
            if (queue != null) {
                drainQueue(queue);
            }
        } catch (IOException | RuntimeException e) {
            channel.pipeline().fireExceptionCaught(e);
        }
    }

    @Override
    public FileDescriptor fd() {
        return socket;
    }

    @Override
    public void close() {
        channel.close();
    }

    private void readInput() throws IOException {
        for (int readCount = 0; readCount < MAX_READS_PER_EVENT && socket.isOpen(); readCount++) {
            int byteCount = socket.recvAddress(codec.getCiphertextAddress(), 0, CIPHERTEXT_BUFFER_BYTES);
            if (byteCount > 0) {
                deliverData(codec.decrypt(byteCount));
            }
            if (byteCount < 0 || !codec.checkInputOpen()) {
                close();
            }
            if (byteCount < CIPHERTEXT_BUFFER_BYTES) {
                return;
            }
        }
    }

    private void deliverData(ByteBuffer data) throws IOException {
        if (data.hasRemaining() && socket.isOpen()) {
            listener.onData(data);
        }
    }

    private void sendCiphertext(int byteCount) throws IOException {
        int sentBytes = queue == null ? socket.sendAddress(codec.getCiphertextAddress(), 0, byteCount) : 0;
        if (sentBytes < byteCount) {
            if (queue == null) {
                queue = Unpooled.buffer();
                Objects.requireNonNull(registration).submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLOUT));
            }
            queue.writeBytes(codec.getCiphertext().slice(sentBytes, byteCount - sentBytes));
        }
    }

    private void drainQueue(ByteBuf unsent) throws IOException {
        while (socket.isOpen() && unsent.isReadable()) {
            int byteCount = Math.min(unsent.readableBytes(), CIPHERTEXT_BUFFER_BYTES);
            unsent.getBytes(unsent.readerIndex(), codec.getCiphertext().slice(0, byteCount));
            int sentBytes = socket.sendAddress(codec.getCiphertextAddress(), 0, byteCount);
            unsent.skipBytes(sentBytes);
            bytesBeforeWaitingTask -= sentBytes;
            if (sentBytes < byteCount) {
                break;
            }
        }
        if (unsent.isReadable()) {
            unsent.discardSomeReadBytes();
        } else {
            queue = null;
            Objects.requireNonNull(registration).submit(EpollIoOps.EPOLLIN);
        }
        Runnable task = waitingTask;
        if (task != null && bytesBeforeWaitingTask <= 0) {
            waitingTask = null;
            task.run();
        }
    }

    private void releaseResources() {
        if (registration != null) {
            registration.cancel();
        }
        queue = null;
        waitingTask = null;
        codec.release();
    }
}
