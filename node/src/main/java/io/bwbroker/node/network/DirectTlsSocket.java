package io.bwbroker.node.network;

import static io.bwbroker.node.network.TlsRecordCodec.CIPHERTEXT_BUFFER_BYTES;
import static io.bwbroker.node.network.TlsRecordCodec.MAX_RECORD_PLAINTEXT_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoEvent;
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
 * the pipeline, the allocator and promises (journal/decisions/peer-io-path.md). The channel still owns the file descriptor.
 * It runs on {@code ioLoop}, and holds its monitor while it uses the descriptor or the codec.
 */
final class DirectTlsSocket extends TlsSocket implements EpollIoHandle {
    /** Bounds the time for which one connection occupies the event loop. Epoll reports the remaining input again. */
    private static final int MAX_READS_PER_EVENT = 16;

    private static final byte[] NO_HEADER = {};

    private final EpollSocketChannel channel;
    /** Is checked before every use of the codec, which is released when the socket closes. */
    private final Socket socket;

    private final ReferenceCountedOpenSslEngine engine;
    private final EventLoop ioLoop;
    private final DataConsumer consumer;
    /** Exists from the registration until the release. */
    private @Nullable TlsRecordCodec codec;

    private @Nullable IoRegistration registration;
    /** The ciphertext that the kernel has not accepted, or null if there is none. */
    private @Nullable ByteBuf queue;

    private volatile int queuedBytes;
    private @Nullable Runnable waitingTask;
    private long bytesBeforeWaitingTask;
    private boolean readingPaused = true;

    interface DataConsumer {
        void acceptData(ByteBuffer data) throws IOException;
    }

    /** Takes over one reference to {@code engine}. {@link #register} must be the first call. */
    DirectTlsSocket(
            EpollSocketChannel channel, ReferenceCountedOpenSslEngine engine, EventLoop ioLoop, DataConsumer consumer) {
        this.channel = channel;
        this.engine = engine;
        this.ioLoop = ioLoop;
        this.consumer = consumer;
        socket = (Socket) channel.fd();
        channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void close(ChannelHandlerContext context, ChannelPromise promise) {
                // The kernel reuses the descriptor's number, so it must not close while another thread uses it.
                synchronized (DirectTlsSocket.this) {
                    context.close(promise);
                }
            }
        });
    }

    /** Deregistration completes in a later task. Until then the {@code SslHandler} may still deliver plaintext. */
    static void detachChannel(EpollSocketChannel channel, EventLoop ioLoop, Listener listener) {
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
                    startSocket(channel, ioLoop, listener, earlyData.nioBuffer());
                }
            } catch (IOException | RuntimeException e) {
                channel.pipeline().fireExceptionCaught(e);
            }
        });
    }

    private static void startSocket(
            EpollSocketChannel channel, EventLoop ioLoop, Listener listener, ByteBuffer earlyData) throws IOException {
        ReferenceCountedOpenSslEngine engine = removeSslHandler(channel);
        if (ioLoop != channel.eventLoop()) {
            new OffloadedTlsSocket(channel, engine, ioLoop, listener).start(earlyData, listener);
            return;
        }
        DirectTlsSocket socket = new DirectTlsSocket(channel, engine, ioLoop, listener::onData);
        channel.closeFuture().addListener(_ -> socket.releaseResources());
        socket.register();
        if (channel.isOpen()) {
            listener.onOpen(socket);
            socket.startReading(earlyData);
        }
    }

    private static ReferenceCountedOpenSslEngine removeSslHandler(EpollSocketChannel channel) throws IOException {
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
        return engine;
    }

    synchronized void register() {
        codec = new TlsRecordCodec(engine);
        try {
            if (socket.isOpen()) {
                registration = ((IoEventLoop) ioLoop)
                        .register(this)
                        .syncUninterruptibly()
                        .getNow();
            }
        } catch (RuntimeException e) {
            fail(e);
        }
    }

    synchronized void startReading(ByteBuffer earlyData) {
        try {
            setReadingPaused(false);
            if (earlyData.hasRemaining()) {
                deliverData(earlyData);
            }
        } catch (IOException | RuntimeException e) {
            fail(e);
        }
    }

    synchronized void setReadingPaused(boolean paused) {
        if (paused != readingPaused) {
            readingPaused = paused;
            updateInterest();
        }
    }

    @Override
    public synchronized void write(byte[] header, ByteBuffer payload) {
        int index = payload.position();
        int endIndex = payload.limit();
        byte[] recordHeader = header;
        try {
            while (isOpen() && (recordHeader.length > 0 || index < endIndex)) {
                int byteCount = Math.min(endIndex - index, MAX_RECORD_PLAINTEXT_BYTES - recordHeader.length);
                sendCiphertext(getCodec().encrypt(recordHeader, payload, index, byteCount));
                index += byteCount;
                recordHeader = NO_HEADER;
            }
        } catch (IOException e) {
            close();
        }
    }

    @Override
    public synchronized void writeConcurrently(byte[] header, ByteBuffer payload) {
        if (isOpen()) {
            getCodec().runWithOwnBuffers(() -> write(header, payload));
        }
    }

    @Override
    public long getQueuedBytes() {
        return queuedBytes;
    }

    @Override
    public void runAfterWrites(Runnable task) {
        if (queue != null) {
            waitingTask = task;
            bytesBeforeWaitingTask = queue.readableBytes();
        } else if (isOpen()) {
            task.run();
        }
    }

    /** Rarely needs the event's type: a read or write also reports hang-ups and errors, and a queue implies EPOLLOUT. */
    @Override
    public synchronized void handle(IoRegistration eventRegistration, IoEvent event) {
        try {
            if (readingPaused && queue == null && isHangUp(event)) {
                close();
            }
            readInput();
            if (queue != null) {
                drainQueue(queue);
            }
        } catch (IOException | RuntimeException e) {
            fail(e);
        }
    }

    @Override
    public FileDescriptor fd() {
        return socket;
    }

    /** Stops at once, although the channel's loop may close the descriptor later. */
    @Override
    public void close() {
        releaseResources();
        channel.close();
    }

    void fail(Exception cause) {
        releaseResources();
        channel.pipeline().fireExceptionCaught(cause);
    }

    private static boolean isHangUp(IoEvent event) {
        EpollIoOps events = ((EpollIoEvent) event).ops();
        return !events.contains(EpollIoOps.EPOLLIN) && !events.contains(EpollIoOps.EPOLLOUT);
    }

    private boolean isOpen() {
        return codec != null && socket.isOpen();
    }

    private TlsRecordCodec getCodec() {
        return Objects.requireNonNull(codec);
    }

    private void updateInterest() {
        if (isOpen()) {
            // Netty cannot resume a registration after EpollIoOps.NONE. Errors and hang-ups are always reported.
            EpollIoOps reading = readingPaused ? EpollIoOps.EPOLLERR : EpollIoOps.EPOLLIN;
            Objects.requireNonNull(registration).submit(queue == null ? reading : reading.with(EpollIoOps.EPOLLOUT));
        }
    }

    private void readInput() throws IOException {
        for (int readCount = 0; readCount < MAX_READS_PER_EVENT && !readingPaused && isOpen(); readCount++) {
            TlsRecordCodec openCodec = getCodec();
            int byteCount = socket.recvAddress(openCodec.getCiphertextAddress(), 0, CIPHERTEXT_BUFFER_BYTES);
            if (byteCount > 0) {
                deliverData(openCodec.decrypt(byteCount));
            }
            if (byteCount < 0 || !openCodec.checkInputOpen()) {
                close();
            }
            if (byteCount < CIPHERTEXT_BUFFER_BYTES) {
                return;
            }
        }
    }

    private void deliverData(ByteBuffer data) throws IOException {
        if (isOpen()) {
            consumer.acceptData(data);
        }
    }

    private void sendCiphertext(int byteCount) throws IOException {
        int sentBytes = queue == null ? socket.sendAddress(getCodec().getCiphertextAddress(), 0, byteCount) : 0;
        if (sentBytes < byteCount) {
            if (queue == null) {
                queue = Unpooled.buffer();
                updateInterest();
            }
            queue.writeBytes(getCodec().getCiphertext().slice(sentBytes, byteCount - sentBytes));
            queuedBytes = queue.readableBytes();
        }
    }

    private void drainQueue(ByteBuf unsent) throws IOException {
        while (isOpen() && unsent.isReadable()) {
            int byteCount = Math.min(unsent.readableBytes(), CIPHERTEXT_BUFFER_BYTES);
            unsent.getBytes(unsent.readerIndex(), getCodec().getCiphertext().slice(0, byteCount));
            int sentBytes = socket.sendAddress(getCodec().getCiphertextAddress(), 0, byteCount);
            unsent.skipBytes(sentBytes);
            bytesBeforeWaitingTask -= sentBytes;
            if (sentBytes < byteCount) {
                break;
            }
        }
        queuedBytes = unsent.readableBytes();
        if (unsent.isReadable()) {
            unsent.discardSomeReadBytes();
        } else {
            queue = null;
            updateInterest();
        }
        Runnable task = waitingTask;
        if (task != null && bytesBeforeWaitingTask <= 0) {
            waitingTask = null;
            task.run();
        }
    }

    synchronized void releaseResources() {
        if (registration != null) {
            registration.cancel();
        }
        queue = null;
        waitingTask = null;
        queuedBytes = 0;
        if (codec != null) {
            codec.release();
            codec = null;
        }
    }
}
