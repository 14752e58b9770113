package io.bwbroker.cli.support.session;

import io.netty.handler.codec.http2.EmptyHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;

/**
 * One HTTP response to a call, or the lack of one.
 *
 * @param status the HTTP status, {@link #TIMED_OUT} or {@link #ABANDONED}
 * @param sentNanos the {@link System#nanoTime()} at which the answered HTTP request was sent
 */
public record NodeResponse(int status, Http2Headers headers, byte[] body, long sentNanos, long receivedNanos) {
    /** No final answer arrived within {@link RetryPolicy#deadlineMs()}. */
    public static final int TIMED_OUT = 0;

    /** The client gave up on purpose, as {@link RetryPolicy#abandonPercent()} asks. */
    public static final int ABANDONED = -1;

    static NodeResponse createMissing(int status, long startNanos) {
        return new NodeResponse(status, EmptyHttp2Headers.INSTANCE, new byte[0], startNanos, System.nanoTime());
    }
}
