package io.bwbroker.node.http.transport;

import io.netty.util.AsciiString;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request and its response. Once the client has cancelled or disconnected, writes have no effect. No method calls
 * the request handler.
 */
public interface Exchange {
    /** Marks a request that another member has forwarded, so that it is not forwarded again. */
    AsciiString FORWARDED_HEADER = AsciiString.cached("broker-forwarded");

    String getMethod();

    String getUri();

    @Nullable
    AsciiString getAuthorization();

    @Nullable
    CharSequence getAccept();

    boolean isForwarded();

    byte[] getBody();

    int getRequestBytes();

    boolean isClosed();

    /** {@code listener} runs when the response is complete or the client is gone, also if that has happened. */
    void setCloseListener(Runnable listener);

    /** Sends {@code response}, or aborts the exchange if a streamed response has begun. */
    void respond(Response response);

    /** As {@link #respond}, but {@code encoder} runs on the connection's loop, so it may read only immutable values. */
    default void encodeAndRespond(Supplier<Response> encoder) {
        respond(encoder.get());
    }

    /** Begins a 200 response of unknown length. */
    void beginStream(CharSequence contentType);

    /** Runs {@code onWritten} in a later task once the socket has taken {@code chunk}, unless the exchange closes. */
    void writeChunk(byte[] chunk, Runnable onWritten);

    void endStream(byte[] lastChunk);

    /** Ends the response in a way that the client sees as a failure. */
    void abort();
}
