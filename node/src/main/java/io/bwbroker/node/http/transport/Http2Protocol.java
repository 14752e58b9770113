package io.bwbroker.node.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AsciiString;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/** Serves HTTP/2 directly on Netty's frame listener, without a child channel or frame objects per stream. */
final class Http2Protocol extends Http2EventAdapter implements Connection.Protocol {
    private static final int CONNECTION_WINDOW_BYTES = 4 << 20;

    /** HEADERS frames escape flow control, so a client that resets streams and reads nothing must be cut off. */
    private static final int MAX_UNSENT_BYTES = 4 << 20;

    /** SETTINGS and GOAWAY frames take time in proportion to the open streams. The count is per timeout check. */
    private static final int MAX_COSTLY_FRAME_COUNT = 16;

    private final Connection connection;
    private final Http2ConnectionHandler handler;
    private final ChannelHandlerContext context;
    private final IntObjectMap<Http2Exchange> exchanges = new IntObjectHashMap<>();
    private int costlyFrameCount;

    /** Adds the handler of HTTP/2 to the pipeline of {@code connection}. */
    Http2Protocol(Connection connection) {
        this.connection = connection;
        Http2Settings settings = new Http2Settings()
                .maxConcurrentStreams(ApiLimits.MAX_STREAM_COUNT)
                .maxHeaderListSize(ApiLimits.MAX_HEADER_BYTES)
                .initialWindowSize(2 * ApiLimits.MAX_BODY_BYTES);
        handler = Http2Handlers.createBuilder(true, settings, this).build();
        context = connection.getChannel().pipeline().addLast(handler).context(handler);
    }

    @Override
    public boolean isIdle() {
        return exchanges.isEmpty();
    }

    @Override
    public Collection<? extends ClientExchange> getExchanges() {
        return exchanges.values();
    }

    @Override
    public void enforceTimeouts(long nowMs) {
        costlyFrameCount = 0;
        ApiLimits limits = connection.getConnectionSet().getLimits();
        for (Http2Exchange exchange : List.copyOf(exchanges.values())) {
            boolean requestOverdue = exchange.isRequestOverdue(nowMs, limits.requestTimeoutMs());
            if (requestOverdue && !exchange.isResponding()) {
                exchange.rejectRequest(connection.getConnectionSet().createRequestTimeout());
                exchange.dispatchIfReady();
            } else if (requestOverdue || exchange.isWriteOverdue(nowMs, limits.writeTimeoutMs())) {
                exchange.abort();
            }
        }
    }

    @Override
    public void closeExchanges() {
        exchanges.values().forEach(Http2Exchange::markClosed);
        exchanges.clear();
    }

    @Override
    public void onGoAwayRead(ChannelHandlerContext unused, int lastStreamId, long errorCode, ByteBuf debugData)
            throws Http2Exception {
        countCostlyFrame();
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext unused, Http2Settings settings) throws Http2Exception {
        countCostlyFrame();
        Http2Handlers.setConnectionWindow(handler.connection(), CONNECTION_WINDOW_BYTES);
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext unused,
            int streamId,
            Http2Headers headers,
            int streamDependency,
            short weight,
            boolean exclusive,
            int padding,
            boolean endOfStream) {
        if (context.channel().bytesBeforeWritable() > MAX_UNSENT_BYTES) {
            connection.abort();
            return;
        }
        Http2Exchange exchange = exchanges.get(streamId);
        if (exchange == null) {
            exchange = new Http2Exchange(streamId, headers);
            exchanges.put(streamId, exchange);
            exchange.open(headers.getLong(HttpHeaderNames.CONTENT_LENGTH, -1));
            if (!endOfStream
                    && !exchange.isDispatchable()
                    && headers.contains(HttpHeaderNames.EXPECT, HttpHeaderValues.CONTINUE, true)) {
                exchange.writeContinue();
            }
        }
        if (endOfStream) {
            exchange.markReceived();
        }
        exchange.dispatchIfReady();
    }

    @Override
    public int onDataRead(ChannelHandlerContext unused, int streamId, ByteBuf data, int padding, boolean endOfStream) {
        Http2Exchange exchange = exchanges.get(streamId);
        if (exchange != null) {
            exchange.appendBody(data);
            if (endOfStream) {
                exchange.markReceived();
            }
            exchange.dispatchIfReady();
        }
        return data.readableBytes() + padding;
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
        Http2Exchange exchange = exchanges.remove(stream.id());
        if (exchange != null) {
            exchange.markClosed();
        }
    }

    private void countCostlyFrame() throws Http2Exception {
        if (++costlyFrameCount > MAX_COSTLY_FRAME_COUNT) {
            throw Http2Exception.connectionError(Http2Error.ENHANCE_YOUR_CALM, "too many SETTINGS and GOAWAY frames");
        }
    }

    private final class Http2Exchange extends ClientExchange {
        private final int streamId;
        private final Http2Headers responseHeaders = new DefaultHttp2Headers(false, 4);
        private boolean dispatched;

        Http2Exchange(int streamId, Http2Headers headers) {
            super(
                    connection,
                    Objects.toString(headers.method(), ""),
                    Objects.toString(headers.path(), ""),
                    headers.get(HttpHeaderNames.AUTHORIZATION),
                    headers.get(HttpHeaderNames.ACCEPT),
                    headers.contains(FORWARDED_HEADER));
            this.streamId = streamId;
        }

        void dispatchIfReady() {
            if (!dispatched && isDispatchable()) {
                dispatched = true;
                dispatch();
            }
        }

        void writeContinue() {
            writeHeaders(new DefaultHttp2Headers().status(HttpResponseStatus.CONTINUE.codeAsText()));
            connection.scheduleFlush();
        }

        @Override
        public void abort() {
            if (!isClosed()) {
                handler.resetStream(context, streamId, Http2Error.INTERNAL_ERROR.code(), context.newPromise());
                connection.scheduleFlush();
                markClosed();
            }
        }

        @Override
        void createHeaders(int status, int contentLength) {
            responseHeaders.status(HttpResponseStatus.valueOf(status).codeAsText());
            if (contentLength >= 0) {
                responseHeaders.addInt(HttpHeaderNames.CONTENT_LENGTH, contentLength);
            }
        }

        @Override
        void addHeader(AsciiString name, CharSequence value) {
            responseHeaders.add(name, value);
        }

        @Override
        void writeHeaders() {
            writeHeaders(responseHeaders);
        }

        private void writeHeaders(Http2Headers headers) {
            handler.encoder().writeHeaders(context, streamId, headers, 0, false, context.newPromise());
        }

        @Override
        ChannelFuture writeData(ByteBuf data, boolean last) {
            ByteBuf content = getMethod().equals("HEAD") ? Unpooled.EMPTY_BUFFER : data;
            // Data can wait for flow control across a move, and only the channel's promises follow its event loop.
            return handler.encoder()
                    .writeData(
                            context,
                            streamId,
                            content,
                            0,
                            last,
                            context.channel().newPromise());
        }
    }
}
