package io.bwbroker.node.http;

import com.google.common.collect.Multiset;
import io.bwbroker.node.config.NodeConfig.Member;
import io.bwbroker.node.http.transport.DeferredFlush;
import io.bwbroker.node.http.transport.Exchange;
import io.bwbroker.node.http.transport.Http2Handlers;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.node.network.Channels;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AsciiString;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One HTTP/2 connection from a follower to the leader, used on the state thread. */
final class LeaderConnection extends Http2EventAdapter {
    /** The parts that exist once the leader's SETTINGS frame has arrived. */
    private record Session(ChannelHandlerContext context, DeferredFlush flush) {}

    private static final Logger LOG = LoggerFactory.getLogger(LeaderConnection.class);
    private static final Response BROKEN =
            Response.createProblem(503, "the connection to the leader failed before it answered");
    private static final int CONNECT_TIMEOUT_MS = 1_000;
    private static final long SETUP_TIMEOUT_MS = 5_000;
    private static final long TICK_MS = 1_000;
    private static final int STREAM_WINDOW_BYTES = 256 << 10;

    /** So large that the stream windows alone limit the leader, and a slow listing stalls no other call. */
    private static final int CONNECTION_WINDOW_BYTES = 1 << 30;

    private final Member leader;
    private final AsciiString authority;
    private final EventLoop eventLoop;
    private final long silenceTimeoutMs;
    private final Http2ConnectionHandler handler;
    private final List<ApiCall> queuedCalls = new ArrayList<>();
    private final IntObjectMap<Relay> relays = new IntObjectHashMap<>();
    private final Multiset<String> unsentPollBytesByCaller;

    /** The callers since the connection was last idle. */
    private final Set<String> callers = new HashSet<>();

    private @Nullable Channel channel;
    private @Nullable Session session;
    private boolean retired;
    private boolean ticking;
    private long setupMs;

    LeaderConnection(
            Member leader, EventLoop eventLoop, long silenceTimeoutMs, Multiset<String> unsentPollBytesByCaller) {
        this.unsentPollBytesByCaller = unsentPollBytesByCaller;
        this.leader = leader;
        this.authority = new AsciiString(leader.getUrl().substring("https://".length()));
        this.eventLoop = eventLoop;
        this.silenceTimeoutMs = silenceTimeoutMs;
        Http2Settings settings = new Http2Settings().pushEnabled(false).initialWindowSize(STREAM_WINDOW_BYTES);
        this.handler = Http2Handlers.createBuilder(false, settings, this).build();
    }

    void connect(Bootstrap bootstrap, SslContext sslContext) {
        ChannelFuture result = bootstrap
                .clone()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel newChannel) {
                        newChannel
                                .pipeline()
                                .addLast(sslContext.newHandler(newChannel.alloc()), handler, new FailureHandler());
                    }
                })
                .connect(InetSocketAddress.createUnresolved(leader.host(), leader.apiPort()))
                .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        channel = result.channel();
        channel.closeFuture().addListener(_ -> closeAfterListings());
    }

    Member getLeader() {
        return leader;
    }

    boolean isUsable() {
        return !retired;
    }

    /** Returns whether the leader has ever answered on it. */
    boolean isEstablished() {
        return session != null;
    }

    void addCallersOf(LeaderConnection other) {
        callers.addAll(other.callers);
    }

    int countCalls() {
        return queuedCalls.size() + relays.size();
    }

    boolean isUsedBy(String caller) {
        return callers.contains(caller);
    }

    void forwardCall(ApiCall call) {
        if (countCalls() == 0) {
            callers.clear();
        }
        callers.add(call.getCaller());
        if (retired) {
            call.retry(BROKEN);
        } else if (session == null) {
            queuedCalls.add(call);
        } else {
            sendRequest(session, call);
        }
        scheduleTick();
    }

    /** Has the unanswered calls retried. The connection closes once the listings that it is relaying have ended. */
    void closeAfterListings() {
        retired = true;
        queuedCalls.forEach(call -> call.retry(BROKEN));
        queuedCalls.clear();
        for (Relay relay : List.copyOf(relays.values())) {
            if (!relay.isStreaming()) {
                relays.remove(relay.getStreamId());
                relay.fail(BROKEN);
            }
        }
        closeIfDrained();
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) throws Http2Exception {
        Http2Handlers.setConnectionWindow(handler.connection(), CONNECTION_WINDOW_BYTES);
        session = new Session(context, new DeferredFlush(context.channel()));
        List<ApiCall> calls = List.copyOf(queuedCalls);
        queuedCalls.clear();
        calls.forEach(this::forwardCall);
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext context,
            int streamId,
            Http2Headers headers,
            int streamDependency,
            short weight,
            boolean exclusive,
            int padding,
            boolean endOfStream) {
        Relay relay = relays.get(streamId);
        if (relay != null) {
            relay.receiveHeaders(headers, () -> cancelStream(streamId));
        }
    }

    @Override
    public int onDataRead(ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream) {
        int byteCount = data.readableBytes();
        Relay relay = endOfStream ? relays.remove(streamId) : relays.get(streamId);
        if (relay == null) {
            return byteCount + padding;
        }
        if (relay.isStreaming() && !endOfStream) {
            relay.relayChunk(ByteBufUtil.getBytes(data), () -> consumeBytes(streamId, byteCount));
            return padding;
        }
        relay.receiveData(ByteBufUtil.getBytes(data), endOfStream);
        return byteCount + padding;
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
        Relay relay = relays.remove(stream.id());
        if (relay != null) {
            relay.fail(BROKEN);
        }
        closeIfDrained();
    }

    @Override
    public void onGoAwayReceived(int lastStreamId, long errorCode, ByteBuf debugData) {
        closeAfterListings();
    }

    private void sendRequest(Session target, ApiCall call) {
        if (!handler.connection().local().canOpenStream()) {
            call.retry(BROKEN);
            return;
        }
        int streamId = handler.connection().local().incrementAndGetNextStreamId();
        if (streamId < 0) {
            call.retry(BROKEN);
            closeAfterListings();
            return;
        }
        Exchange exchange = call.getExchange();
        Http2Headers headers = new DefaultHttp2Headers(false, 8)
                .method(exchange.getMethod())
                .scheme(HttpScheme.HTTPS.name())
                .authority(authority)
                .path(exchange.getUri())
                .add(HttpHeaderNames.AUTHORIZATION, Objects.requireNonNull(exchange.getAuthorization()))
                .add(Exchange.FORWARDED_HEADER, "1");
        CharSequence accept = exchange.getAccept();
        if (accept != null) {
            headers.add(HttpHeaderNames.ACCEPT, accept);
        }
        relays.put(streamId, new Relay(streamId, call, unsentPollBytesByCaller));
        ChannelHandlerContext context = target.context();
        byte[] body = exchange.getBody();
        handler.encoder().writeHeaders(context, streamId, headers, 0, body.length == 0, context.newPromise());
        if (body.length > 0) {
            handler.encoder().writeData(context, streamId, Unpooled.wrappedBuffer(body), 0, true, context.newPromise());
        }
        target.flush().schedule();
    }

    /** Lets the leader send {@code byteCount} more bytes of a listing. */
    private void consumeBytes(int streamId, int byteCount) {
        try {
            if (session != null
                    && handler.decoder()
                            .flowController()
                            .consumeBytes(handler.connection().stream(streamId), byteCount)) {
                session.flush().schedule();
            }
        } catch (Http2Exception e) {
            closeAfterFailure(e);
        }
    }

    private void cancelStream(int streamId) {
        if (relays.remove(streamId) != null && session != null) {
            ChannelHandlerContext context = session.context();
            handler.resetStream(context, streamId, Http2Error.CANCEL.code(), context.newPromise());
            session.flush().schedule();
        }
    }

    private void scheduleTick() {
        if (!ticking && countCalls() > 0) {
            ticking = true;
            eventLoop.schedule(this::runTick, TICK_MS, TimeUnit.MILLISECONDS);
        }
    }

    /** Detects a leader that still leads but whose API port is cut off. */
    private void runTick() {
        ticking = false;
        setupMs += TICK_MS;
        boolean silent = session == null && setupMs >= SETUP_TIMEOUT_MS;
        for (Relay relay : relays.values()) {
            silent |= relay.addSilence(TICK_MS) > silenceTimeoutMs;
        }
        if (silent) {
            close();
        }
        scheduleTick();
    }

    private void closeIfDrained() {
        if (retired && relays.isEmpty()) {
            // Netty may be iterating over the streams.
            eventLoop.execute(this::close);
        }
    }

    private void closeAfterFailure(Throwable cause) {
        LOG.debug("closing the forwarding connection: leader={}", leader.id(), cause);
        close();
    }

    private void close() {
        if (channel != null) {
            Channels.abortChannel(channel);
        }
    }

    private final class FailureHandler extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            closeAfterFailure(cause);
        }
    }
}
