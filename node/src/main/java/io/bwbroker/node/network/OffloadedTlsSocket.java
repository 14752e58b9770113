package io.bwbroker.node.network;

import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Runs a {@link DirectTlsSocket} on an I/O thread. The channel stays on its own loop, where it still closes at once. */
final class OffloadedTlsSocket extends TlsSocket {
    /** Reading pauses above this, which bounds the memory and the work of one iteration of the channel's loop. */
    private static final int MAX_UNPROCESSED_BYTES = 512 << 10;

    private final EpollSocketChannel channel;
    private final EventLoop ioLoop;
    private final DirectTlsSocket socket;
    private final BatchingExecutor inputTasks;
    /** The plaintext that waits for the I/O thread. */
    private final AtomicLong unwrittenBytes = new AtomicLong();

    private final AtomicLong unprocessedBytes = new AtomicLong();

    OffloadedTlsSocket(
            EpollSocketChannel channel, ReferenceCountedOpenSslEngine engine, EventLoop ioLoop, Listener listener) {
        this.channel = channel;
        this.ioLoop = ioLoop;
        inputTasks = new BatchingExecutor(ioLoop, channel.eventLoop());
        socket = new DirectTlsSocket(channel, engine, ioLoop, data -> receiveData(listener, data));
    }

    void start(ByteBuffer earlyData, Listener listener) {
        // The listener must know the socket before its first data, and its writes must follow the registration.
        ioLoop.execute(socket::register);
        channel.closeFuture().addListener(_ -> ioLoop.execute(socket::releaseResources));
        listener.onOpen(this);
        ioLoop.execute(() -> socket.startReading(earlyData));
    }

    @Override
    public void write(byte[] header, ByteBuffer payload) {
        ByteBuffer copy = ByteBuffer.allocate(payload.remaining()).put(payload.duplicate());
        write(header.clone(), copy.capacity(), copy::flip);
    }

    @Override
    public void write(byte[] header, int estimatedBytes, Supplier<ByteBuffer> encoder) {

        unwrittenBytes.addAndGet(estimatedBytes);
        ioLoop.execute(() -> {
            try {
                socket.write(header, encoder.get());
            } catch (RuntimeException e) {
                socket.fail(e);
            }
            unwrittenBytes.addAndGet(-estimatedBytes);
        });
    }

    @Override
    public void writeConcurrently(byte[] header, ByteBuffer payload) {
        write(header, payload);
    }

    @Override
    public long getQueuedBytes() {
        return unwrittenBytes.get() + socket.getQueuedBytes();
    }

    @Override
    public void runAfterWrites(Runnable task) {
        ioLoop.execute(() -> socket.runAfterWrites(() -> channel.eventLoop().execute(task)));
    }

    @Override
    public void runOnChannelLoop(Runnable task) {
        inputTasks.execute(task);
    }

    private void receiveData(Listener listener, ByteBuffer data) throws IOException {
        int byteCount = data.remaining();
        if (unprocessedBytes.addAndGet(byteCount) > MAX_UNPROCESSED_BYTES) {
            socket.setReadingPaused(true);
        }
        try {
            listener.onData(data);
        } finally {
            // A scheduled task, unlike a queued one, lets the channel's loop end its iteration first.
            inputTasks.execute(
                    () -> channel.eventLoop().schedule(() -> releaseInput(byteCount), 0, TimeUnit.NANOSECONDS));
            inputTasks.flush();
        }
    }

    private void releaseInput(int byteCount) {
        if (unprocessedBytes.getAndAdd(-byteCount) > MAX_UNPROCESSED_BYTES) {
            ioLoop.execute(() -> socket.setReadingPaused(unprocessedBytes.get() > MAX_UNPROCESSED_BYTES));
        }
    }
}
