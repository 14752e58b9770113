package io.bwbroker.node.peer;

import com.google.common.base.Throwables;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.network.DescriptorBudget;
import io.bwbroker.node.network.EventLoops;
import io.bwbroker.node.network.LocalAddresses;
import io.bwbroker.node.network.Transports;
import io.bwbroker.node.network.UnauthenticatedChannels;
import io.bwbroker.node.security.NodeIdentity;
import io.bwbroker.node.security.PeerName;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.unix.Errors.NativeIoException;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts and dials the sockets of the peer protocol, and gives them what their handshakes need. */
final class Connector {
    /** A lost SYN is retransmitted only after 1 s, so an endpoint starts a parallel attempt before that. */
    private static final int CONNECT_TIMEOUT_MS = 1000;

    /** The first such name loads the JDK's Unicode tables, which must not delay a new leader. */
    private static final List<SNIServerName> NEIGHBOUR_SERVER_NAMES =
            List.of(new SNIHostName(PeerAcceptor.NEIGHBOUR_SERVER_NAME));

    private static final long WARNING_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);
    private static final Logger LOG = LoggerFactory.getLogger(Connector.class);

    private final NodeConfig config;
    private final NodeIdentity identity;
    private final EventLoop eventLoop;
    private final EventLoop edgeLoop;
    private final EventLoop ioLoop;
    private final Executor worker;
    private final Function<PeerName, @Nullable PeerEndpoint> endpointFinder;
    private final Bootstrap clientBootstrap;
    private final PeerAcceptor acceptor;
    private final UnauthenticatedChannels pendingHandshakes = new UnauthenticatedChannels();
    private Consumer<Throwable> fatalErrorHandler = error ->
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), error);
    private @Nullable Channel serverChannel;
    private volatile long nextWarningTimeNs = System.nanoTime();
    private boolean closed;

    /** {@code endpointFinder} returns null for a node that may not connect. */
    Connector(
            NodeConfig config,
            NodeIdentity identity,
            EventLoops loops,
            Executor worker,
            Function<PeerName, @Nullable PeerEndpoint> endpointFinder) {
        this.config = config;
        this.identity = identity;
        this.eventLoop = loops.stateLoop();
        this.edgeLoop = loops.edgeLoop();
        this.ioLoop = loops.peerLoop();
        this.worker = worker;
        acceptor = new PeerAcceptor(this, identity);
        this.endpointFinder = endpointFinder;
        clientBootstrap = Transports.createClientBootstrap(config, eventLoop)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS);
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    EventLoop getIoLoop() {
        return ioLoop;
    }

    ChannelFuture bind() {
        ChannelFuture future = LocalAddresses.resolve(config)
                .bindAll(
                        Transports.createServerBootstrap(edgeLoop).childHandler(acceptor),
                        config.getLocalMember().peerPort());
        serverChannel = future.channel();
        return future;
    }

    /** Lets the handshakes of neighbours proceed. Call it after each change of the identity's directory. */
    void acceptNeighbours() {
        edgeLoop.execute(acceptor::resumeHandshakes);
    }

    /** Continues an incoming connection after its TLS handshake. {@code earlyData} is the plaintext received so far. */
    void adoptChannel(Channel channel, long openTimeNs, ByteBuf earlyData) {
        ConnectionHandler handler = new ConnectionHandler(this, channel, null);
        channel.pipeline().addLast(handler);
        handler.startHandshake(openTimeNs);
        pendingHandshakes.add(channel);
        pendingHandshakes.trimTo(closed ? 0 : DescriptorBudget.getMaxPeerHandshakeCount());
        if (channel.isOpen()) {
            handler.completeTls();
            channel.pipeline().context(handler).fireChannelRead(earlyData);
        }
    }

    ChannelFuture dial(PeerEndpoint endpoint, InetSocketAddress address) {
        // TLS is added only once TCP is connected, which keeps the retries to a stopped node cheap.
        return clientBootstrap
                .clone()
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelActive(ChannelHandlerContext context) {
                        addHandlers(context.channel(), endpoint);
                        context.fireChannelActive();
                        context.pipeline().remove(this);
                    }
                })
                .connect(address);
    }

    private void addHandlers(Channel channel, PeerEndpoint dialledEndpoint) {
        // Signing and certificate verification run on the worker, so many handshakes at once do not delay Raft.
        SslHandler tls = identity.getPeerClientContext().newHandler(channel.alloc(), worker);
        tls.setHandshakeTimeoutMillis(0);
        if (!dialledEndpoint.getName().domain().equals(config.domain())) {
            SSLParameters parameters = tls.engine().getSSLParameters();
            parameters.setServerNames(NEIGHBOUR_SERVER_NAMES);
            tls.engine().setSSLParameters(parameters);
        }
        channel.pipeline().addLast(tls, new ConnectionHandler(this, channel, dialledEndpoint));
    }

    void endHandshake(Channel channel) {
        pendingHandshakes.remove(channel);
    }

    PeerName authenticate(List<X509Certificate> chain) throws CertificateException {
        return identity.authenticate(chain);
    }

    boolean isTrusted(PeerConnection connection) {
        try {
            authenticate(connection.getCertificateChain());
            return true;
        } catch (CertificateException e) {
            logFailure(connection.getChannel(), e);
            return false;
        }
    }

    @Nullable
    PeerEndpoint findEndpoint(PeerName name) {
        return endpointFinder.apply(name);
    }

    long getEmulatedDelayUs(PeerName peer) {
        return config.emulatedDelaysUs().getOrDefault(peer.toString(), 0L);
    }

    boolean isArbiterFor(PeerName peer) {
        return new PeerName(config.domain(), config.node()).toString().compareTo(peer.toString()) < 0;
    }

    void setFatalErrorHandler(Consumer<Throwable> handler) {
        fatalErrorHandler = handler;
    }

    void reportFatalError(Throwable error) {
        fatalErrorHandler.accept(error);
    }

    /** Warns at most once per interval, so that a peer cannot flood the log. A reset connection is routine. It is thread-safe. */
    void logFailure(Channel channel, Throwable cause) {
        long nowNs = System.nanoTime();
        boolean isReset = cause instanceof SocketException
                || cause instanceof NativeIoException
                || cause instanceof ClosedChannelException;
        if (!isReset && nowNs - nextWarningTimeNs >= 0) {
            nextWarningTimeNs = nowNs + WARNING_INTERVAL_NS;
            LOG.warn("Closing the peer connection with {}: {}", channel.remoteAddress(), describeFailure(cause));
        } else if (LOG.isDebugEnabled()) {
            LOG.debug("Closing the peer connection with {}: {}", channel.remoteAddress(), describeFailure(cause));
        }
    }

    /** The message can quote a peer's bytes or certificate, so it is truncated and stripped of control characters. */
    private static String describeFailure(Throwable failure) {
        return UntrustedText.sanitize(Throwables.getRootCause(failure).toString());
    }

    void close() {
        if (serverChannel != null) {
            serverChannel.close();
            edgeLoop.execute(acceptor::close);
        }
        closed = true;
        pendingHandshakes.trimTo(0);
    }
}
