package io.bwbroker.node.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.AsciiString;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;

/** Serves HTTP/1.1. Pipelined requests run one after another, so that each sees the effects of those before it. */
final class Http1Protocol implements Connection.Protocol {
    private static final int MAX_PIPELINE_DEPTH = 4_096;
    private static final long NOT_READING = Long.MAX_VALUE;

    private final Connection connection;
    private final Channel channel;
    private final Deque<Http1Exchange> exchanges = new ArrayDeque<>(2);
    private long readStartMs = NOT_READING;

    /** Adds the handlers of HTTP/1.1 to the pipeline of {@code connection}. */
    Http1Protocol(Connection connection) {
        this.connection = connection;
        this.channel = connection.getChannel();
        HttpDecoderConfig config = new HttpDecoderConfig()
                .setMaxInitialLineLength(ApiLimits.MAX_HEADER_BYTES)
                .setMaxHeaderSize(ApiLimits.MAX_HEADER_BYTES);
        channel.pipeline()
                .addLast(new ReadStartRecorder(), new HttpServerCodec(config, MAX_PIPELINE_DEPTH), new RequestReader());
    }

    @Override
    public boolean isIdle() {
        return exchanges.isEmpty();
    }

    @Override
    public Collection<? extends ClientExchange> getExchanges() {
        return exchanges;
    }

    @Override
    public void enforceTimeouts(long nowMs) {
        ApiLimits limits = connection.getConnectionSet().getLimits();
        Http1Exchange head = exchanges.peekFirst();
        if (head != null && head.isWriteOverdue(nowMs, limits.writeTimeoutMs())) {
            connection.abort();
        } else if (head != null && head.isReceived()) {
            // The client may wait for this response before it sends the rest of a later request.
            readStartMs = readStartMs == NOT_READING ? NOT_READING : nowMs;
        } else if (nowMs - readStartMs > limits.requestTimeoutMs()) {
            if (head == null) {
                connection.abort();
            } else {
                head.failRequest(connection.getConnectionSet().createRequestTimeout());
                startNextExchange();
            }
        }
    }

    /** Retires the exchanges that are complete, and starts the first of the others. */
    private void startNextExchange() {
        Http1Exchange head = exchanges.peekFirst();
        while (head != null && head.written && head.isReceived()) {
            exchanges.removeFirst().markClosed();
            if (!head.keepAlive) {
                channel.close();
                closeExchanges();
                return;
            }
            head = exchanges.peekFirst();
        }
        connection.setReadingPaused(exchanges.size() > 1);
        if (head == null || head.dispatched) {
            return;
        }
        if (head.isDispatchable()) {
            // A client that never got 100 Continue may or may not send its body, so the next request has no start.
            head.keepAlive &= head.isReceived() || !head.expectsContinue;
            head.dispatched = true;
            head.dispatch();
        } else if (head.expectsContinue) {
            head.expectsContinue = false;
            channel.writeAndFlush(new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE, Unpooled.EMPTY_BUFFER));
        }
    }

    @Override
    public void closeExchanges() {
        while (!exchanges.isEmpty()) {
            exchanges.removeFirst().markClosed();
        }
    }

    private static Response describeMalformedRequest(Throwable cause) {
        String limit = " exceeds " + ApiLimits.MAX_HEADER_BYTES + " bytes";
        return switch (cause) {
            case TooLongHttpLineException _ -> Response.createProblem(414, "the request line" + limit);
            case TooLongHttpHeaderException _ -> Response.createProblem(431, "the header section" + limit);
            default -> Response.createProblem(400, "the request is not valid HTTP/1.1: " + cause.getMessage());
        };
    }

    /** Sees the bytes before the codec does, which reports nothing until a header section is complete. */
    private final class ReadStartRecorder extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object data) {
            recordReadStart();
            context.fireChannelRead(data);
        }
    }

    private void recordReadStart() {
        readStartMs = Math.min(readStartMs, connection.getElapsedMs());
    }

    private final class RequestReader extends SimpleChannelInboundHandler<HttpObject> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
            boolean malformed = message.decoderResult().isFailure();
            if (message instanceof HttpRequest request && channel.isActive()) {
                recordReadStart();
                exchanges.addLast(new Http1Exchange(request));
                exchanges.getLast().open(malformed ? -1 : HttpUtil.getContentLength(request, -1L));
            }
            Http1Exchange exchange = exchanges.peekLast();
            if (exchange == null || exchange.isReceived()) {
                return;
            }
            if (malformed) {
                exchange.failRequest(
                        describeMalformedRequest(message.decoderResult().cause()));
            } else if (message instanceof HttpContent content) {
                exchange.appendBody(content.content());
                if (content instanceof LastHttpContent) {
                    exchange.markReceived();
                    readStartMs = NOT_READING;
                }
            }
            startNextExchange();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            closeExchanges();
            context.fireChannelInactive();
        }
    }

    private final class Http1Exchange extends ClientExchange {
        private final HttpVersion version;
        private final HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        private boolean keepAlive;
        private boolean expectsContinue;
        private boolean dispatched;
        private boolean written;

        Http1Exchange(HttpRequest request) {
            super(
                    connection,
                    request.method().name(),
                    request.uri(),
                    request.headers().get(HttpHeaderNames.AUTHORIZATION),
                    request.headers().get(HttpHeaderNames.ACCEPT),
                    request.headers().contains(FORWARDED_HEADER));
            version = request.protocolVersion();
            keepAlive = HttpUtil.isKeepAlive(request);
            expectsContinue = HttpUtil.is100ContinueExpected(request);
        }

        /** Stops reading the request. The connection closes after {@code problem} is sent. */
        void failRequest(Response problem) {
            keepAlive = false;
            rejectRequest(problem);
            markReceived();
        }

        @Override
        public void abort() {
            if (!isClosed()) {
                connection.abort();
            }
        }

        @Override
        void createHeaders(int status, int contentLength) {
            response.setStatus(HttpResponseStatus.valueOf(status));
            if (contentLength >= 0) {
                response.headers().addInt(HttpHeaderNames.CONTENT_LENGTH, contentLength);
            } else if (version.equals(HttpVersion.HTTP_1_0)) {
                keepAlive = false;
            } else {
                HttpUtil.setTransferEncodingChunked(response, true);
            }
            HttpUtil.setKeepAlive(response.headers(), version, keepAlive);
        }

        @Override
        void addHeader(AsciiString name, CharSequence value) {
            response.headers().add(name, value);
        }

        @Override
        void writeHeaders() {
            channel.write(response);
        }

        @Override
        ChannelFuture writeData(ByteBuf data, boolean last) {
            if (!last) {
                return channel.write(new DefaultHttpContent(data));
            }
            return channel.write(new DefaultLastHttpContent(data)).addListener(result -> {
                written = result.isSuccess();
                if (written) {
                    startNextExchange();
                } else {
                    connection.abort();
                }
            });
        }
    }
}
