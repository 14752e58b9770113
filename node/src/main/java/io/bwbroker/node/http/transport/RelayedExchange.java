package io.bwbroker.node.http.transport;

import io.netty.util.AsciiString;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state thread's view of a complete request whose connection is on another loop. */
record RelayedExchange(ClientExchange exchange, Executor clientExecutor, Executor stateExecutor) implements Exchange {
    @Override
    public String getMethod() {
        return exchange.getMethod();
    }

    @Override
    public String getUri() {
        return exchange.getUri();
    }

    @Override
    public @Nullable AsciiString getAuthorization() {
        return exchange.getAuthorization();
    }

    @Override
    public @Nullable CharSequence getAccept() {
        return exchange.getAccept();
    }

    @Override
    public boolean isForwarded() {
        return exchange.isForwarded();
    }

    @Override
    public byte[] getBody() {
        return exchange.getBody();
    }

    @Override
    public int getRequestBytes() {
        return exchange.getRequestBytes();
    }

    @Override
    public boolean isClosed() {
        return exchange.isClosed();
    }

    @Override
    public void setCloseListener(Runnable listener) {
        runOnClientLoop(() -> exchange.setCloseListener(() -> stateExecutor.execute(listener)));
    }

    @Override
    public void respond(Response response) {
        runOnClientLoop(() -> exchange.respond(response));
    }

    @Override
    public void encodeAndRespond(Supplier<Response> encoder) {
        runOnClientLoop(() -> exchange.encodeAndRespond(encoder));
    }

    @Override
    public void beginStream(CharSequence contentType) {
        runOnClientLoop(() -> exchange.beginStream(contentType));
    }

    @Override
    public void writeChunk(byte[] chunk, Runnable onWritten) {
        runOnClientLoop(() -> exchange.writeChunk(chunk, () -> stateExecutor.execute(onWritten)));
    }

    @Override
    public void endStream(byte[] lastChunk) {
        runOnClientLoop(() -> exchange.endStream(lastChunk));
    }

    @Override
    public void abort() {
        runOnClientLoop(exchange::abort);
    }

    /** A failure closes this connection only, and the rest of the batch still runs. */
    private void runOnClientLoop(Runnable task) {
        clientExecutor.execute(() -> {
            try {
                task.run();
            } catch (RuntimeException | Error failure) {
                exchange.getConnection().fail(failure);
            }
        });
    }
}
