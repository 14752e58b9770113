package io.bwbroker.node.http;

import io.bwbroker.node.http.transport.Exchange;
import io.bwbroker.node.http.transport.Response;
import io.netty.util.AsciiString;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A GET request that this node makes to itself, used on the state thread. It collects no streamed response. */
final class InternalExchange implements Exchange {
    private final SharedCalls.Request request;
    private final Consumer<Response> responseConsumer;
    private Runnable closeListener = () -> {};
    private boolean closed;

    InternalExchange(SharedCalls.Request request, Consumer<Response> responseConsumer) {
        this.request = request;
        this.responseConsumer = responseConsumer;
    }

    @Override
    public String getMethod() {
        return "GET";
    }

    @Override
    public String getUri() {
        return request.uri();
    }

    @Override
    public @Nullable AsciiString getAuthorization() {
        return request.authorization();
    }

    @Override
    public @Nullable CharSequence getAccept() {
        return null;
    }

    @Override
    public boolean isForwarded() {
        return request.forwarded();
    }

    @Override
    public byte[] getBody() {
        return new byte[0];
    }

    @Override
    public int getRequestBytes() {
        return request.uri().length();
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
        if (!closed) {
            closed = true;
            responseConsumer.accept(response);
            closeListener.run();
        }
    }

    @Override
    public void beginStream(CharSequence contentType) {
        abort();
    }

    @Override
    public void writeChunk(byte[] chunk, Runnable onWritten) {
        abort();
    }

    @Override
    public void endStream(byte[] lastChunk) {
        abort();
    }

    @Override
    public void abort() {
        respond(Response.createProblem(503, "GET " + request.uri() + " returned no complete response"));
    }
}
