package io.bwbroker.cli.support.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.RetryRules;
import io.bwbroker.node.http.transport.DeferredFlush;
import io.bwbroker.node.http.transport.Http2Handlers;
import io.bwbroker.node.network.Channels;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.AsciiString;
import io.netty.util.collection.IntObjectHashMap;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The HTTP/2 connection to one node, reopened whenever it closes. Confined to the domain's event loop. */
final class NodeConnection extends Http2EventAdapter {
    static final AsciiString BROKER_LEADER = AsciiString.cached("broker-leader");

    private static final AsciiString HTTPS = AsciiString.cached("https");
    private static final AsciiString AUTHORIZATION = AsciiString.cached("authorization");
    private static final AsciiString CONTENT_TYPE = AsciiString.cached("content-type");
    private static final AsciiString JSON = AsciiString.cached("application/json");
    private static final int WINDOW_BYTES = 16 << 20;

    private final DomainSession session;
    private final AsciiString url;
    private final AsciiString authority;
    private final AsciiString authorization;
    private final URI uri;
    private final NodeConnector connector;
    private final ConnectionPolicy policy;
    private final IntObjectHashMap<Exchange> exchanges = new IntObjectHashMap<>();

    private @Nullable Channel channel;
    /** Set from the node's first SETTINGS frame until the connection closes. */
    private @Nullable ChannelHandlerContext context;

    private @Nullable DeferredFlush flush;
    private int nextStreamId;
    private long reconnectNanos = System.nanoTime();
    private long reconnectDelayNanos = ConnectionPolicy.MIN_RECONNECT_DELAY.toNanos();
    /** The last read, the first request after an idle period, or the start of the connection attempt. */
    private long activityNanos;

    /** No awaited exchange times out earlier. */
    private long nextTimeoutNanos = System.nanoTime();

    /** The fastest ping or exchange so far, or 0. It lengthens the silence timeout of a distant node. */
    private long minRoundTripNanos;

    private long leaderlessEndNanos = System.nanoTime();
    private long lastTimerNanos;
    private boolean pingSent;
    private boolean silent;
    private String lastError = "not connected yet";

    NodeConnection(
            DomainSession session, URI uri, String authorization, NodeConnector connector, ConnectionPolicy policy) {
        this.session = session;
        this.uri = uri;
        this.connector = connector;
        this.policy = policy;
        this.authorization = AsciiString.of(authorization);
        url = AsciiString.of("https://" + uri.getAuthority());
        authority = AsciiString.of(uri.getAuthority());
    }

    boolean hasUrl(CharSequence otherUrl) {
        return url.contentEquals(otherUrl);
    }

    boolean isUsable() {
        return context != null
                && !silent
                && nextStreamId > 0
                && !getHandler(context).connection().goAwayReceived();
    }

    /** Records that the node knows no leader, and has asked not to be called for {@code durationMs}. */
    void markLeaderless(long durationMs) {
        leaderlessEndNanos = System.nanoTime() + MILLISECONDS.toNanos(durationMs);
    }

    boolean mayReachLeader() {
        return isUsable() && System.nanoTime() - leaderlessEndNanos >= 0;
    }

    String describeState() {
        return url + ": " + (context == null ? lastError : silent ? "silent" : "connected");
    }

    /** Requires {@link #isUsable()}. */
    void sendRequest(Exchange exchange) {
        ChannelHandlerContext open = Objects.requireNonNull(context);
        Http2ConnectionHandler handler = getHandler(open);
        OpenCall call = exchange.openCall;
        if (exchanges.isEmpty() && !pingSent) {
            activityNanos = exchange.sentNanos;
        }
        int streamId = nextStreamId;
        nextStreamId += 2;
        exchanges.put(streamId, exchange);
        limitNextTimeout(exchange);
        Http2Headers headers = new DefaultHttp2Headers(false, 8)
                .method(call.method)
                .scheme(HTTPS)
                .authority(authority)
                .path(call.target)
                .add(AUTHORIZATION, authorization);
        boolean hasBody = call.body.length > 0;
        if (hasBody) {
            headers.add(CONTENT_TYPE, JSON);
        }
        handler.encoder().writeHeaders(open, streamId, headers, 0, !hasBody, open.newPromise());
        if (hasBody) {
            handler.encoder().writeData(open, streamId, Unpooled.wrappedBuffer(call.body), 0, true, open.newPromise());
        }
        Objects.requireNonNull(flush).schedule();
    }

    /** Reconnects, expires exchanges and pings a quiet node. Returns whether the node has just become silent. */
    boolean runTimers(long nowNanos, long silenceTimeoutNanos) {
        ChannelHandlerContext open = context;
        if (open == null) {
            if (channel == null && nowNanos - reconnectNanos >= 0) {
                openChannel();
            } else if (channel != null
                    && nowNanos - activityNanos > policy.maxSilence().toNanos()) {
                // Netty's timeouts end with the TLS handshake.
                lastError = "no HTTP/2 connection after " + policy.maxSilence().toSeconds() + " s";
                Channels.abortChannel(channel);
            }
            return false;
        }
        if (nowNanos - nextTimeoutNanos >= 0) {
            expireExchanges(open, nowNanos);
        }
        if (nowNanos - lastTimerNanos > silenceTimeoutNanos / 2) {
            // This event loop has stalled, so the node's answers may be waiting unread.
            activityNanos = nowNanos;
        }
        lastTimerNanos = nowNanos;
        long silenceNanos = nowNanos - activityNanos;
        boolean isOutOfStreamIds = nextStreamId < 0 && exchanges.isEmpty();
        if (isOutOfStreamIds || (silent && silenceNanos > policy.maxSilence().toNanos())) {
            Channels.abortChannel(open.channel());
        } else if (!pingSent
                && exchanges.isEmpty()
                && silenceNanos > policy.idlePingDelay().toNanos()) {
            activityNanos = nowNanos;
            sendPing(open, nowNanos);
        } else if (!pingSent
                && !exchanges.isEmpty()
                && silenceNanos > RetryRules.computePingDelayNanos(silenceTimeoutNanos)) {
            sendPing(open, nowNanos);
        } else if (pingSent && !silent && silenceNanos > silenceTimeoutNanos + minRoundTripNanos) {
            silent = true;
            return true;
        }
        return false;
    }

    List<Exchange> listExchanges() {
        return List.copyOf(exchanges.values());
    }

    private void sendPing(ChannelHandlerContext open, long nowNanos) {
        pingSent = true;
        getHandler(open).encoder().writePing(open, false, nowNanos, open.newPromise());
        open.flush();
    }

    private void limitNextTimeout(Exchange exchange) {
        if (exchange.timeoutNanos - nextTimeoutNanos < 0) {
            nextTimeoutNanos = exchange.timeoutNanos;
        }
    }

    private void expireExchanges(ChannelHandlerContext open, long nowNanos) {
        nextTimeoutNanos = nowNanos + Long.MAX_VALUE / 2;
        List<Integer> expiredStreamIds = new ArrayList<>();
        for (var entry : exchanges.entries()) {
            if (entry.value().awaited && nowNanos - entry.value().timeoutNanos >= 0) {
                expiredStreamIds.add(entry.key());
            } else if (entry.value().awaited) {
                limitNextTimeout(entry.value());
            }
        }
        for (int streamId : expiredStreamIds) {
            Exchange exchange = exchanges.get(streamId);
            if (exchange == null) {
                continue;
            }
            if (exchange.cancelOnTimeout) {
                exchanges.remove(streamId);
                getHandler(open).encoder().writeRstStream(open, streamId, Http2Error.CANCEL.code(), open.newPromise());
                open.flush();
            }
            session.handleMissingResponse(exchange);
        }
    }

    private void openChannel() {
        Http2Settings settings = Http2Settings.defaultSettings().initialWindowSize(WINDOW_BYTES);
        ChannelFuture connected;
        try {
            connected = connector.openChannel(
                    uri,
                    Http2Handlers.createBuilder(false, settings, this)
                            .encoderEnforceMaxConcurrentStreams(true)
                            .build(),
                    new CloseOnError(this::recordError));
        } catch (BrokerException failure) {
            lastError = String.valueOf(failure.getMessage());
            handleClose();
            return;
        }
        if (connected.cause() != null) {
            // Without a free file descriptor there is no socket, and closeFuture() never completes.
            recordError(connected.cause());
            handleClose();
            return;
        }
        activityNanos = System.nanoTime();
        connected.addListener(result -> {
            if (!result.isSuccess()) {
                recordError(result.cause());
            }
        });
        channel = connected.channel();
        channel.closeFuture().addListener(_ -> handleClose());
    }

    private void recordError(Throwable cause) {
        lastError = Throwables.getRootCause(cause).toString();
    }

    private void handleClose() {
        channel = null;
        context = null;
        silent = false;
        pingSent = false;
        reconnectNanos = System.nanoTime() + reconnectDelayNanos;
        reconnectDelayNanos =
                Math.min(2 * reconnectDelayNanos, policy.maxReconnectDelay().toNanos());
        List<Exchange> lostExchanges = listExchanges();
        exchanges.clear();
        lostExchanges.forEach(session::handleMissingResponse);
    }

    private static Http2ConnectionHandler getHandler(ChannelHandlerContext handlerContext) {
        return (Http2ConnectionHandler) handlerContext.handler();
    }

    private void recordRead() {
        activityNanos = System.nanoTime();
        pingSent = false;
        silent = false;
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext readContext, Http2Settings settings) throws Http2Exception {
        if (context == null && readContext.channel() == channel) {
            context = readContext;
            flush = new DeferredFlush(readContext.channel());
            nextStreamId = 3;
            reconnectDelayNanos = ConnectionPolicy.MIN_RECONNECT_DELAY.toNanos();
            lastError = "the connection has closed";
            Http2Handlers.setConnectionWindow(getHandler(readContext).connection(), WINDOW_BYTES);
            getHandler(readContext)
                    .encoder()
                    .writePing(readContext, false, System.nanoTime(), readContext.newPromise());
        }
        recordRead();
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext readContext, long sentNanos) {
        recordRead();
        recordRoundTrip(sentNanos);
    }

    private void recordRoundTrip(long sentNanos) {
        long roundTripNanos = activityNanos - sentNanos;
        minRoundTripNanos = minRoundTripNanos == 0 ? roundTripNanos : Math.min(minRoundTripNanos, roundTripNanos);
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext readContext,
            int streamId,
            Http2Headers headers,
            int streamDependency,
            short weight,
            boolean exclusive,
            int padding,
            boolean endOfStream) {
        recordRead();
        Exchange exchange = exchanges.get(streamId);
        if (exchange != null) {
            recordRoundTrip(exchange.sentNanos);
            exchange.status = AsciiString.of(headers.status()).parseInt();
            exchange.headers = headers;
            CharSequence leaderUrl = headers.get(BROKER_LEADER);
            if (leaderUrl != null) {
                session.updateLeader(leaderUrl);
            }
            completeIfEnded(streamId, exchange, endOfStream);
        }
    }

    @Override
    public int onDataRead(
            ChannelHandlerContext readContext, int streamId, ByteBuf data, int padding, boolean endOfStream) {
        recordRead();
        Exchange exchange = exchanges.get(streamId);
        if (exchange != null) {
            exchange.appendBody(data);
            completeIfEnded(streamId, exchange, endOfStream);
        }
        return data.readableBytes() + padding;
    }

    private void completeIfEnded(int streamId, Exchange exchange, boolean endOfStream) {
        if (endOfStream) {
            exchanges.remove(streamId);
            session.handleResponse(exchange, this);
        }
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext readContext, int streamId, long errorCode) {
        recordRead();
        Exchange exchange = exchanges.remove(streamId);
        if (exchange != null) {
            session.handleMissingResponse(exchange);
        }
    }
}
