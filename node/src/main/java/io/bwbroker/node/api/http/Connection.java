package io.bwbroker.node.api.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state of a client connection that both HTTP versions share. It is the last handler of the pipeline. */
final class Connection extends ChannelInboundHandlerAdapter {
    /** The handler of the negotiated HTTP version. */
    interface Protocol {
        boolean isIdle();

        void enforceTimeouts(long nowMs);
    }

    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

    private final ConnectionSet connectionSet;
    private final Channel channel;
    private final DeferredFlush flush;
    private @Nullable Protocol protocol;
    private long bufferedBytes;
    private long lastActiveMs;

    Connection(ConnectionSet connectionSet, Channel channel) {
        this.connectionSet = connectionSet;
        this.channel = channel;
        this.flush = new DeferredFlush(channel);
        this.lastActiveMs = connectionSet.getTimeMs();
    }

    ConnectionSet getConnectionSet() {
        return connectionSet;
    }

    Channel getChannel() {
        return channel;
    }

    long getBufferedBytes() {
        return bufferedBytes;
    }

    long getLastActiveMs() {
        return lastActiveMs;
    }

    void setProtocol(Protocol negotiatedProtocol) {
        protocol = negotiatedProtocol;
    }

    boolean isIdle() {
        return protocol == null || protocol.isIdle();
    }

    void scheduleFlush() {
        flush.schedule();
    }

    void addBufferedBytes(long byteCount) {
        bufferedBytes += byteCount;
        lastActiveMs = connectionSet.getTimeMs();
        connectionSet.addBufferedBytes(byteCount);
    }

    void enforceTimeouts(long nowMs) {
        if (isIdle() && nowMs - lastActiveMs > connectionSet.getLimits().idleTimeoutMs()) {
            channel.close();
        } else if (protocol != null) {
            protocol.enforceTimeouts(nowMs);
        }
    }

    void abort() {
        Channels.abortChannel(channel);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof VirtualMachineError) {
            connectionSet.getHandler().reportFatalError(cause);
        }
        LOG.debug("closing API connection: remote_address={}", channel.remoteAddress(), cause);
        abort();
    }
}
