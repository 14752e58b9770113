package io.bwbroker.node.network;

import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.raft.replica.NetworkProbe.SendCounters;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Creates a node's sockets, on epoll where it is available and on NIO elsewhere. */
public final class Transports {
    // Positions in Linux's struct tcp_info. Netty's EpollTcpInfo ends before tcpi_dsack_dups.
    private static final int TOTAL_RETRANS_OFFSET = 100;
    private static final int BYTES_ACKED_OFFSET = 120;
    private static final int MIN_RTT_OFFSET = 148;
    private static final int BUSY_TIME_OFFSET = 168;
    private static final int RWND_LIMITED_OFFSET = 176;
    private static final int DSACK_DUPS_OFFSET = 216;
    private static final RawUnixChannelOption TCP_INFO = new RawUnixChannelOption(
            "TCP_INFO_RAW", /* level= */ 6, /* optname= */ 11, DSACK_DUPS_OFFSET + Integer.BYTES);

    private Transports() {}

    /** The bootstraps of this class work only on an event loop that was built from this factory. */
    public static IoHandlerFactory createIoHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    /** Returns a loop with a daemon thread of its own. */
    public static EventLoop createEventLoop(String threadName) {
        return createEventLoops(threadName, 1).next();
    }

    public static EventLoopGroup createEventLoops(String threadName, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory(threadName, true), createIoHandlerFactory());
    }

    public static Class<? extends SocketChannel> getSocketChannelClass() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    /** The caller adds the child handler and binds. */
    public static ServerBootstrap createServerBootstrap(EventLoop eventLoop) {
        return new ServerBootstrap()
                .group(eventLoop)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true);
    }

    /**
     * Returns a bootstrap whose connections come from the {@link LocalAddresses} of {@code config}, and which resolves remote DNS names off
     * the loop. This method resolves the local addresses itself, so call it once at start-up and {@link Bootstrap#clone} the result.
     */
    public static Bootstrap createClientBootstrap(NodeConfig config, EventLoop eventLoop) {
        return createClientBootstrap(LocalAddresses.resolve(config), InetAddress::getAllByName, eventLoop);
    }

    /** As {@link #createClientBootstrap(NodeConfig, EventLoop)}, but the kernel selects the source addresses. */
    public static Bootstrap createClientBootstrap(EventLoop eventLoop) {
        LocalAddresses wildcard = new LocalAddresses(List.of(new InetSocketAddress(0).getAddress()));
        return createClientBootstrap(wildcard, InetAddress::getAllByName, eventLoop);
    }

    static Bootstrap createClientBootstrap(
            LocalAddresses localAddresses, BlockingResolverGroup.Lookup nameService, EventLoop eventLoop) {
        BlockingResolverGroup resolver = new BlockingResolverGroup(nameService);
        ChannelFactory<SocketChannel> channelFactory = () -> {
            SocketChannel channel = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
            channel.pipeline().addLast(new ConnectHandler(localAddresses, resolver));
            return channel;
        };
        // SO_REUSEADDR lets a node listen on a port that an outgoing connection happens to use as its ephemeral port.
        Bootstrap bootstrap = new Bootstrap()
                .group(eventLoop)
                .channelFactory(channelFactory)
                .resolver(resolver)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.SO_KEEPALIVE, true);
        if (Epoll.isAvailable()) {
            // The port is then chosen by connect(), which can share it between different destinations.
            bootstrap.option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true);
        }
        return bootstrap;
    }

    /** Returns whether a TCP acknowledgement has arrived within {@code periodMs}. It is always false on NIO. */
    public static boolean hasReceivedAck(Channel channel, long periodMs) {
        return channel instanceof EpollSocketChannel epollChannel
                && channel.isOpen()
                && epollChannel.tcpInfo().lastAckRecv() < periodMs;
    }

    /** Returns TCP's smoothed round-trip time. It is always 0 on NIO. */
    public static long getRoundTripMs(Channel channel) {
        return channel instanceof EpollSocketChannel epollChannel && channel.isOpen()
                ? TimeUnit.MICROSECONDS.toMillis(epollChannel.tcpInfo().rtt())
                : 0;
    }

    /** Returns whether data is unacknowledged, and no acknowledgement has arrived for {@code periodMs}. It is always false on NIO. */
    public static boolean isAckOverdue(Channel channel, long periodMs) {
        if (!(channel instanceof EpollSocketChannel epollChannel) || !channel.isOpen()) {
            return false;
        }
        EpollTcpInfo info = epollChannel.tcpInfo();
        return info.unacked() > 0 && info.lastAckRecv() >= periodMs;
    }

    /** Returns whether the retransmission timer has expired since the last acknowledgement. It is always false on NIO. */
    public static boolean hasRetransmissionTimedOut(Channel channel) {
        return channel instanceof EpollSocketChannel epollChannel
                && channel.isOpen()
                && epollChannel.tcpInfo().retransmits() > 0;
    }

    /**
     * Returns how many segments the connection has retransmitted, without those that the peer reported as duplicates:
     * TCP also repeats a segment when a busy receiver delays its acknowledgement. It is always 0 on NIO.
     */
    public static long getRetransmitCount(Channel channel) {
        if (!(channel instanceof EpollSocketChannel) || !channel.isOpen()) {
            return 0;
        }
        ByteBuffer info = channel.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
        return (long) info.getInt(TOTAL_RETRANS_OFFSET) - info.getInt(DSACK_DUPS_OFFSET);
    }

    /** Returns {@link SendCounters#UNKNOWN} on NIO. */
    public static SendCounters readSendCounters(Channel channel, long emulatedRoundTripMs) {
        if (!(channel instanceof EpollSocketChannel) || !channel.isOpen()) {
            return SendCounters.UNKNOWN;
        }
        ByteBuffer info = channel.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
        return new SendCounters(
                info.getLong(BYTES_ACKED_OFFSET),
                TimeUnit.MICROSECONDS.toMillis(info.getLong(BUSY_TIME_OFFSET) - info.getLong(RWND_LIMITED_OFFSET)),
                TimeUnit.MICROSECONDS.toMillis(info.getInt(MIN_RTT_OFFSET)) + emulatedRoundTripMs);
    }

    /** Limits the unsent bytes in the kernel's buffer, which later writes have to wait for. It has no effect on NIO. */
    public static void limitUnsentBytes(Channel channel, long byteCount) {
        if (channel instanceof EpollSocketChannel epollChannel) {
            epollChannel.config().setTcpNotSentLowAt(byteCount);
        }
    }
}
