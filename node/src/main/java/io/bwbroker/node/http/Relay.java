package io.bwbroker.node.http;

import com.google.common.collect.Multiset;
import com.google.common.primitives.Bytes;
import io.bwbroker.node.http.transport.Response;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;

/**
 * Passes the leader's response to one forwarded call on to the client. A response with a length is collected first, so
 * that the call can be retried if the leader fails midway. One without is relayed as it arrives.
 */
final class Relay {
    /** The leader paces its answers to long polls by what this node takes, which may be more than the clients take. */
    private static final int MAX_UNSENT_POLL_BYTES_PER_CALLER = 8 << 20;

    private static final Response POLL_SHED =
            Response.createProblem(429, "the clients of this token have not read their earlier answers");

    private final Multiset<String> unsentPollBytesByCaller;
    private final int streamId;
    private final ApiCall call;
    private final List<byte[]> parts = new ArrayList<>(1);
    private int status;
    private CharSequence contentType = HttpHeaderValues.APPLICATION_JSON;
    private boolean streaming;
    private int unwrittenChunkCount;
    private long silenceMs;

    Relay(int streamId, ApiCall call, Multiset<String> unsentPollBytesByCaller) {
        this.unsentPollBytesByCaller = unsentPollBytesByCaller;
        this.streamId = streamId;
        this.call = call;
    }

    int getStreamId() {
        return streamId;
    }

    boolean isStreaming() {
        return streaming;
    }

    /** {@code closeListener} runs when the exchange of a streamed response closes. */
    void receiveHeaders(Http2Headers headers, Runnable closeListener) {
        status = AsciiString.of(headers.status()).parseInt();
        contentType = headers.get(HttpHeaderNames.CONTENT_TYPE, contentType);
        streaming = status == 200 && !headers.contains(HttpHeaderNames.CONTENT_LENGTH);
        if (streaming) {
            call.beginStream(contentType);
            call.getExchange().setCloseListener(closeListener);
        }
    }

    void relayChunk(byte[] chunk, Runnable onWritten) {
        silenceMs = 0;
        unwrittenChunkCount++;
        call.getExchange().writeChunk(chunk, () -> {
            unwrittenChunkCount--;
            onWritten.run();
        });
    }

    /** Receives a part of a collected response, or the last chunk of a streamed one. */
    void receiveData(byte[] data, boolean last) {
        if (streaming) {
            call.getExchange().endStream(data);
            return;
        }
        parts.add(data);
        if (last) {
            byte[] body = parts.size() == 1 ? data : Bytes.concat(parts.toArray(byte[][]::new));
            Response response = new Response(status, contentType, body);
            if (status == 503) {
                call.retryUnknownOutcome(response);
            } else if (call.getRoute().getMaxWaitMs() > 0) {
                answerPoll(response);
            } else {
                call.respond(response);
            }
        }
    }

    private void answerPoll(Response response) {
        String caller = call.getCaller();
        if (unsentPollBytesByCaller.count(caller) > MAX_UNSENT_POLL_BYTES_PER_CALLER) {
            call.respond(POLL_SHED);
        } else {
            unsentPollBytesByCaller.add(caller, response.body().length);
            call.getExchange().setCloseListener(() -> unsentPollBytesByCaller.remove(caller, response.body().length));
            call.respond(response);
        }
    }

    /** Returns for how long the leader has sent nothing although the client was ready for it. */
    long addSilence(long elapsedMs) {
        silenceMs = unwrittenChunkCount > 0 ? 0 : silenceMs + elapsedMs;
        return silenceMs - call.getRoute().getMaxWaitMs();
    }

    void fail(Response failure) {
        if (streaming) {
            call.getExchange().abort();
        } else {
            call.retryUnknownOutcome(failure);
        }
    }
}
