package io.bwbroker.cli.support.session;

import com.google.common.primitives.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http2.EmptyHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.ArrayList;
import java.util.List;

/** One HTTP request for a call and its response so far. Confined to the domain's event loop. */
final class Exchange {
    final OpenCall openCall;
    final long sentNanos;

    /** When the call is repeated if this exchange has no response. */
    final long timeoutNanos;

    /** Whether the timeout also resets the stream. Otherwise a late response is still recorded. */
    final boolean cancelOnTimeout;

    /** False once the call no longer waits for this exchange. */
    boolean awaited = true;

    int status;
    Http2Headers headers = EmptyHttp2Headers.INSTANCE;
    private final List<byte[]> bodyChunks = new ArrayList<>(1);

    Exchange(OpenCall openCall, long sentNanos, long timeoutNanos, boolean cancelOnTimeout) {
        this.openCall = openCall;
        this.sentNanos = sentNanos;
        this.timeoutNanos = timeoutNanos;
        this.cancelOnTimeout = cancelOnTimeout;
    }

    void appendBody(ByteBuf data) {
        bodyChunks.add(ByteBufUtil.getBytes(data));
    }

    byte[] assembleBody() {
        return bodyChunks.size() == 1 ? bodyChunks.getFirst() : Bytes.concat(bodyChunks.toArray(byte[][]::new));
    }
}
