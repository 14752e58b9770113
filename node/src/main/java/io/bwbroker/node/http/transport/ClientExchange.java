package io.bwbroker.node.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An exchange on a client's connection, in either HTTP version. It is used on that connection's event loop. */
public abstract class ClientExchange implements Exchange {
    private static final AsciiString LEADER_HEADER = AsciiString.cached("broker-leader");
    private static final AsciiString RETRY_AFTER_SECONDS = AsciiString.cached("1");
    private static final byte[] EMPTY_BODY = {};
    private static final int OVERHEAD_BYTES = 512;
    private static final long NOT_WAITING = Long.MAX_VALUE;

    private final Connection connection;
    private final String method;
    private final String uri;
    private final @Nullable AsciiString authorization;
    private final @Nullable CharSequence accept;
    private final boolean forwarded;
    private final long startMs;
    private byte[] body = EMPTY_BODY;
    private int bodyLength;
    private int maxBodyBytes = ApiLimits.MAX_BODY_BYTES;
    private long bufferedBytes;
    private @Nullable Runnable responseChargeReleaser;
    private long writeStartMs = NOT_WAITING;
    private boolean received;
    private boolean responding;
    /** {@link RelayedExchange} reads it on the state thread. */
    private volatile boolean closed;

    private @Nullable Response rejection;
    private @Nullable Runnable closeListener;

    ClientExchange(
            Connection connection,
            String method,
            String uri,
            @Nullable CharSequence authorization,
            @Nullable CharSequence accept,
            boolean forwarded) {
        this.connection = connection;
        this.method = method;
        this.uri = uri;
        this.authorization = authorization == null ? null : AsciiString.of(authorization);
        this.accept = accept;
        this.forwarded = forwarded;
        this.startMs = connection.getElapsedMs();
    }

    @Override
    public String getMethod() {
        return method;
    }

    @Override
    public String getUri() {
        return uri;
    }

    @Override
    public @Nullable AsciiString getAuthorization() {
        return authorization;
    }

    @Override
    public @Nullable CharSequence getAccept() {
        return accept;
    }

    @Override
    public boolean isForwarded() {
        return forwarded;
    }

    @Override
    public byte[] getBody() {
        return body;
    }

    @Override
    public int getRequestBytes() {
        return uri.length()
                + body.length
                + (authorization == null ? 0 : authorization.length())
                + (accept == null ? 0 : accept.length());
    }

    @Override
    public boolean isClosed() {
        return closed;
    }

    @Override
    public void setCloseListener(Runnable listener) {
        if (closed) {
            listener.run();
        } else {
            closeListener = listener;
        }
    }

    @Override
    public void respond(Response response) {
        if (responding) {
            abort();
        } else if (!closed) {
            Response admitted = admitResponse(response);
            beginResponse(admitted.status(), admitted.contentType(), admitted.body().length, admitted.allowedMethods());
            endStream(admitted.body());
        }
    }

    /** Returns a problem in place of {@code response} if the token has used up its share of the buffers. */
    private Response admitResponse(Response response) {
        ConnectionSet connectionSet = connection.getConnectionSet();
        int byteCount = response.body().length;
        if (authorization == null || !connectionSet.isResponseCharged(byteCount)) {
            return response;
        }
        responseChargeReleaser = connectionSet.tryChargeResponse(authorization, byteCount);
        if (responseChargeReleaser != null) {
            return response;
        }
        return Response.createShedProblem(method, "the clients of this token have not read their earlier answers");
    }

    @Override
    public void beginStream(CharSequence contentType) {
        if (!closed) {
            beginResponse(200, contentType, -1, null);
        }
    }

    @Override
    public void writeChunk(byte[] chunk, Runnable onWritten) {
        if (!prepareWrite(chunk)) {
            return;
        }
        writeData(Unpooled.wrappedBuffer(chunk), false).addListener(result -> {
            if (result.isSuccess() && !closed) {
                addBufferedBytes(-chunk.length);
                writeStartMs = bufferedBytes > getRetainedBytes() ? connection.getElapsedMs() : NOT_WAITING;
                connection.getChannel().eventLoop().execute(onWritten);
            }
        });
    }

    @Override
    public void endStream(byte[] lastChunk) {
        if (prepareWrite(lastChunk)) {
            writeData(Unpooled.wrappedBuffer(lastChunk), true);
        }
    }

    public Connection getConnection() {
        return connection;
    }

    /** Creates the header block that {@link #addHeader} fills and {@link #writeHeaders} sends. */
    abstract void createHeaders(int status, int contentLength);

    abstract void addHeader(AsciiString name, CharSequence value);

    abstract void writeHeaders();

    abstract ChannelFuture writeData(ByteBuf data, boolean last);

    /** Accounts for the request head. {@code contentLength} is -1 if the client did not declare it. */
    void open(long contentLength) {
        addBufferedBytes(getRetainedBytes());
        connection.addExchangeCount(1);
        connection.recordAuthorization(getAuthorization());
        connection.getConnectionSet().getHandler().inspectHead(this);
        checkBodyLength(contentLength);
        if (accept != null && accept.length() > ApiLimits.MAX_ACCEPT_BYTES) {
            rejectRequest(
                    Response.createProblem(431, "the Accept header exceeds " + ApiLimits.MAX_ACCEPT_BYTES + " bytes"));
        }
    }

    /** Copies {@code data}, or discards it if the request was rejected. */
    void appendBody(ByteBuf data) {
        int newLength = bodyLength + data.readableBytes();
        if (rejection != null || closed || !checkBodyLength(newLength)) {
            return;
        }
        if (newLength > body.length) {
            resizeBody(Math.clamp(2L * body.length, newLength, maxBodyBytes));
        }
        data.getBytes(data.readerIndex(), body, bodyLength, data.readableBytes());
        bodyLength = newLength;
    }

    void markReceived() {
        received = true;
        if (bodyLength != body.length) {
            resizeBody(bodyLength);
        }
    }

    int getRetainedBytes() {
        return OVERHEAD_BYTES + getRequestBytes();
    }

    boolean isReceived() {
        return received;
    }

    boolean isResponding() {
        return responding;
    }

    /** Answers with {@code response} in place of the request handler, unless the request is already rejected. */
    void rejectRequest(Response response) {
        if (rejection == null) {
            rejection = response;
        }
    }

    /** Returns whether {@link #dispatch} can be called. */
    boolean isDispatchable() {
        return !closed && (received || rejection != null);
    }

    /** Passes the request to the handler of the connection's event loop, at once or in the connection's next turn. */
    public void dispatch() {
        if (connection.getConnectionSet().getScheduler().isRunning() && connection.canRunTask()) {
            runHandler();
        } else {
            // The request stays in memory even if the client cancels it.
            int byteCount = getRetainedBytes();
            connection.addBufferedBytes(byteCount);
            connection.queueTask(() -> {
                connection.addBufferedBytes(-byteCount);
                runHandler();
            });
        }
    }

    private void runHandler() {
        if (rejection == null) {
            connection.getConnectionSet().getHandler().handleRequest(this);
        } else {
            respond(rejection);
        }
    }

    boolean isRequestOverdue(long nowMs, long timeoutMs) {
        return !received && nowMs - startMs > timeoutMs;
    }

    boolean isWriteOverdue(long nowMs, long timeoutMs) {
        return nowMs - writeStartMs > timeoutMs;
    }

    void markClosed() {
        if (closed) {
            return;
        }
        addBufferedBytes(-bufferedBytes);
        connection.addExchangeCount(-1);
        closed = true;
        if (responseChargeReleaser != null) {
            responseChargeReleaser.run();
        }
        if (closeListener != null) {
            closeListener.run();
        }
    }

    private void beginResponse(int status, CharSequence contentType, int contentLength, @Nullable String allow) {
        responding = true;
        createHeaders(status, contentLength);
        addHeader(HttpHeaderNames.CONTENT_TYPE, contentType);
        AsciiString leaderUrl = connection.getConnectionSet().getHandler().getLeaderUrl();
        if (leaderUrl != null) {
            addHeader(LEADER_HEADER, leaderUrl);
        }
        int retryDelayS = connection.getConnectionSet().countResponse(status);
        if (status == 429) {
            addHeader(HttpHeaderNames.RETRY_AFTER, AsciiString.of(Integer.toString(retryDelayS)));
        } else if (status == 503) {
            addHeader(HttpHeaderNames.RETRY_AFTER, RETRY_AFTER_SECONDS);
        } else if (status == 401) {
            addHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        } else if (allow != null) {
            addHeader(HttpHeaderNames.ALLOW, allow);
        }
        writeHeaders();
    }

    /** Returns false if the exchange is closed. */
    private boolean prepareWrite(byte[] data) {
        addBufferedBytes(data.length);
        writeStartMs = Math.min(writeStartMs, connection.getElapsedMs());
        connection.scheduleFlush();
        return !closed;
    }

    /** Rejects the request and returns false if {@code length} exceeds the limit for its route and caller. */
    private boolean checkBodyLength(long length) {
        if (length > maxBodyBytes) {
            maxBodyBytes = Math.max(
                    maxBodyBytes, connection.getConnectionSet().getHandler().getMaxBodyBytes(this));
        }
        if (length > maxBodyBytes) {
            rejectRequest(Response.createProblem(413, "the request body exceeds " + maxBodyBytes + " bytes"));
        }
        return length <= maxBodyBytes;
    }

    private void resizeBody(int capacity) {
        int addedBytes = capacity - body.length;
        body = Arrays.copyOf(body, capacity);
        addBufferedBytes(addedBytes);
    }

    private void addBufferedBytes(long byteCount) {
        if (!closed) {
            bufferedBytes += byteCount;
            connection.addBufferedBytes(byteCount);
        }
    }
}
