package io.bwbroker.node.peer;

import io.bwbroker.node.network.Channels;
import io.bwbroker.node.network.TlsSocket;
import io.bwbroker.node.security.PeerName;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Takes one socket through authorization and the HELLO exchange, then passes its frames to its endpoint.
 *
 * <p>Two nodes may dial each other at once. The one with the lower name is the arbiter: the other sends HELLO on each
 * connection, and the arbiter answers only on the one that it keeps.
 */
final class ConnectionHandler extends ChannelInboundHandlerAdapter implements TlsSocket.Listener, FrameDecoder.Handler {
    static final int PROTOCOL_VERSION = 1;
    static final long HANDSHAKE_TIMEOUT_MS = 5000;
    private static final int MAX_HELLO_BYTES = 64;
    private static final long PARTIAL_FRAME_REPORT_INTERVAL_NS = 50_000_000;

    private final Connector connector;
    private final Channel channel;
    private final FrameDecoder decoder = new FrameDecoder(this);
    /** Known from the start on an outgoing connection, and after TLS on an incoming one. */
    private @Nullable PeerEndpoint endpoint;

    private List<X509Certificate> certificateChain = List.of();
    private @Nullable PeerConnection connection;
    private @Nullable Future<?> handshakeTimeout;
    private long openTimeNs;
    private boolean established;
    /** Belongs to the I/O thread, like {@code decoder}. */
    private boolean firstFrameDecoded;

    /** Belongs to the I/O thread. */
    private long partialFrameReportNs = System.nanoTime();

    ConnectionHandler(Connector connector, Channel channel, @Nullable PeerEndpoint dialledEndpoint) {
        this.connector = connector;
        this.channel = channel;
        this.endpoint = dialledEndpoint;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        startHandshake(System.nanoTime());
    }

    void startHandshake(long tcpOpenTimeNs) {
        openTimeNs = tcpOpenTimeNs;
        channel.closeFuture().addListener(_ -> channel.eventLoop().execute(this::handleClose));
        handshakeTimeout = channel.eventLoop()
                .schedule(
                        () -> failConnection(
                                new SocketTimeoutException("no handshake within " + HANDSHAKE_TIMEOUT_MS + " ms")),
                        HANDSHAKE_TIMEOUT_MS,
                        TimeUnit.MILLISECONDS);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
            completeTls();
        }
    }

    void completeTls() {
        try {
            authorizePeer();
        } catch (IOException | CertificateException e) {
            failConnection(e);
        }
    }

    private void authorizePeer() throws IOException, CertificateException {
        certificateChain = Arrays.stream(channel.pipeline()
                        .get(SslHandler.class)
                        .engine()
                        .getSession()
                        .getPeerCertificates())
                .map(X509Certificate.class::cast)
                .toList();
        PeerName name = connector.authenticate(certificateChain);
        PeerEndpoint namedEndpoint = connector.findEndpoint(name);
        if (namedEndpoint == null) {
            throw new CertificateException(name + " is neither a member of this domain nor a node of a neighbour");
        }
        if (endpoint != null && endpoint != namedEndpoint) {
            throw new CertificateException("expected " + endpoint.getName() + ", but reached " + name);
        }
        endpoint = namedEndpoint;
        TlsSocket.open(channel, connector.getIoLoop(), this);
    }

    @Override
    public void onOpen(TlsSocket socket) {
        PeerEndpoint peer = Objects.requireNonNull(endpoint);
        connection = new PeerConnection(
                channel,
                socket,
                certificateChain,
                openTimeNs,
                peer.getLimits().maxBufferedBytes(),
                connector.getEmulatedDelayUs(peer.getName()));
        if (!connector.isArbiterFor(peer.getName())) {
            sendHello(connection);
        }
    }

    @Override
    public void onData(ByteBuffer data) throws IOException {
        // On a slow link even one TLS record takes longer than the timeouts of a group.
        boolean isPartialRecord = !data.hasRemaining();
        decoder.decode(data);
        if (firstFrameDecoded
                && (isPartialRecord || decoder.hasPartialFrame())
                && System.nanoTime() - partialFrameReportNs >= PARTIAL_FRAME_REPORT_INTERVAL_NS) {
            partialFrameReportNs = System.nanoTime();
            PeerEndpoint.Listener listener = Objects.requireNonNull(endpoint).getListener();
            Objects.requireNonNull(connection).runOnStateThread(() -> runFrameTask(listener::onPartialFrame));
        }
    }

    @Override
    public int getMaxPayloadBytes() {
        return firstFrameDecoded && endpoint != null ? endpoint.getLimits().maxPayloadBytes() : MAX_HELLO_BYTES;
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) throws IOException {
        PeerEndpoint peer = endpoint;
        PeerConnection source = connection;
        if (peer == null || source == null) {
            throw new ProtocolException(type + " frame before the end of the TLS handshake");
        }
        // The first frame either establishes the connection or closes it.
        PeerEndpoint.FrameTask task = firstFrameDecoded
                ? peer.getListener().decodeFrame(source, type, payload)
                : () -> handleHello(type, ByteBuffer.wrap(payload), peer, source);
        firstFrameDecoded = true;
        source.runOnStateThread(() -> runFrameTask(task));
    }

    private void runFrameTask(PeerEndpoint.FrameTask task) {
        try {
            if (channel.isOpen()) {
                task.run();
            }
        } catch (IOException e) {
            failConnection(e);
        } catch (RuntimeException | Error defect) {
            connector.reportFatalError(defect);
        }
    }

    private void handleHello(FrameType type, ByteBuffer payload, PeerEndpoint endpoint, PeerConnection connection)
            throws ProtocolException {
        if (type != FrameType.HELLO) {
            throw new ProtocolException("the first frame is " + type + " instead of HELLO");
        }
        FrameDecoder.checkLength(type, payload, Integer.BYTES);
        int version = payload.getInt();
        if (version != PROTOCOL_VERSION) {
            throw new ProtocolException("the peer speaks protocol version " + version + ", not " + PROTOCOL_VERSION);
        }
        boolean isArbiter = connector.isArbiterFor(endpoint.getName());
        // The directory may have changed since the TLS handshake.
        if (connector.findEndpoint(endpoint.getName()) != endpoint
                || !connector.isTrusted(connection)
                || (isArbiter && endpoint.isRedundant(connection))) {
            connection.close();
            return;
        }
        if (isArbiter) {
            sendHello(connection);
        }
        established = true;
        endHandshake();
        endpoint.adoptConnection(connection);
    }

    private static void sendHello(PeerConnection connection) {
        connection.sendFrame(FrameType.HELLO, ByteBuffer.allocate(Integer.BYTES).putInt(0, PROTOCOL_VERSION));
    }

    private void endHandshake() {
        if (handshakeTimeout != null) {
            handshakeTimeout.cancel(false);
        }
        connector.endHandshake(channel);
    }

    private void handleClose() {
        endHandshake();
        if (established) {
            try {
                Objects.requireNonNull(endpoint).releaseConnection(Objects.requireNonNull(connection));
            } catch (RuntimeException | Error defect) {
                connector.reportFatalError(defect);
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failConnection(cause);
    }

    private void failConnection(Throwable cause) {
        if (!channel.isOpen()) {
            return;
        }
        connector.logFailure(channel, cause);
        Channels.abortChannel(channel);
        // A DecoderException wraps the TLS alert of a peer that rejected this node's certificate.
        boolean isCertificateRejected = cause instanceof CertificateException
                || cause instanceof SSLException
                || cause.getCause() instanceof SSLException;
        if (!established && endpoint != null && isCertificateRejected) {
            endpoint.delayDialling();
        }
    }
}
