package io.bwbroker.node.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The first handler of a pipeline. It passes ciphertext on only while its connection may run, and otherwise holds it
 * and stops reading the socket.
 */
final class InputGate extends ChannelDuplexHandler {
    /** One TLS record. It bounds the work of a read, which cannot be interrupted. */
    static final int MAX_READ_BYTES = 16 << 10;

    /** After the client has closed its side, Netty reads everything that is left, even while reading is stopped. */
    private static final int MAX_HELD_COUNT = 16;

    private final Connection connection;
    private final Queue<ByteBuf> heldInput = new ArrayDeque<>(1);
    private boolean paused;
    private boolean readCompletePending;

    InputGate(Connection connection) {
        this.connection = connection;
    }

    boolean isEmpty() {
        return heldInput.isEmpty();
    }

    void setPaused(boolean newPaused) {
        paused = newPaused;
        updateAutoRead();
    }

    void releaseHeldInput() {
        while (!heldInput.isEmpty()) {
            heldInput.remove().release();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object data) {
        if (connection.canRunTask()) {
            TurnScheduler scheduler = connection.getConnectionSet().getScheduler();
            scheduler.beginWork();
            try {
                passInput(context, data);
            } finally {
                scheduler.endWork();
            }
            return;
        }
        heldInput.add((ByteBuf) data);
        if (heldInput.size() > MAX_HELD_COUNT || !context.channel().isOpen()) {
            connection.abort();
            releaseHeldInput();
        } else {
            updateAutoRead();
            connection.queueTask(() -> passHeldInput(context));
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (readCompletePending) {
            readCompletePending = false;
            context.fireChannelReadComplete();
            connection.countUnsentBytes();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        context.fireChannelWritabilityChanged();
        connection.countUnsentBytes();
    }

    /** The TLS and HTTP/2 handlers request more input whenever automatic reading is off. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (context.channel().config().isAutoRead()) {
            context.read();
        }
    }

    private void passInput(ChannelHandlerContext context, Object data) {
        readCompletePending = true;
        context.fireChannelRead(data);
    }

    private void passHeldInput(ChannelHandlerContext context) {
        ByteBuf data = heldInput.poll();
        if (data != null) {
            passInput(context, data);
            channelReadComplete(context);
            updateAutoRead();
        }
    }

    private void updateAutoRead() {
        if (connection.getChannel().isOpen()) {
            connection.getChannel().config().setAutoRead(!paused && heldInput.isEmpty());
        }
    }
}
