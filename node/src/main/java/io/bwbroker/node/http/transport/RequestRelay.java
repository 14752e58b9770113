package io.bwbroker.node.http.transport;

import io.bwbroker.node.network.BatchingExecutor;
import io.netty.channel.EventLoop;
import java.util.function.Consumer;

/**
 * Passes requests from the loop of their connections to the state thread, where their callers take turns again. The
 * connections stop being read while too many requests wait there.
 */
public final class RequestRelay {
    private static final int MAX_WAITING_COUNT = 1_024;

    private final EventLoop stateLoop;
    private final BatchingExecutor stateExecutor;
    private final BatchingExecutor clientExecutor;
    private final TurnScheduler stateScheduler;
    private int waitingCount;

    public RequestRelay(EventLoop clientLoop, EventLoop stateLoop) {
        this.stateLoop = stateLoop;
        stateExecutor = new BatchingExecutor(clientLoop, stateLoop);
        clientExecutor = new BatchingExecutor(stateLoop, clientLoop);
        stateScheduler = new TurnScheduler(stateLoop);
    }

    /** Is called on the connection's loop. {@code handler} runs on the state thread, and must not throw. */
    public void relayRequest(ClientExchange exchange, Consumer<Exchange> handler) {
        Connection connection = exchange.getConnection();
        TurnScheduler clientScheduler = connection.getConnectionSet().getScheduler();
        Object caller = connection.getCaller();
        // The request stays in memory even if the client cancels it.
        int byteCount = exchange.getRetainedBytes();
        connection.addBufferedBytes(byteCount);
        if (++waitingCount == MAX_WAITING_COUNT) {
            clientScheduler.setPaused(true);
        }
        Runnable releaseRequest = () -> {
            connection.addBufferedBytes(-byteCount);
            if (--waitingCount == MAX_WAITING_COUNT / 2) {
                clientScheduler.setPaused(false);
            }
        };
        Runnable turn = () -> {
            clientExecutor.execute(releaseRequest);
            handler.accept(new RelayedExchange(exchange, clientExecutor, stateLoop));
        };
        stateExecutor.execute(() -> stateScheduler.queueTurn(caller, turn));
    }
}
