package io.bwbroker.node.http;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.Immutable;
import io.bwbroker.node.http.transport.Exchange;
import io.bwbroker.node.http.transport.Response;
import io.netty.channel.EventLoop;
import io.netty.util.AsciiString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes GET requests from the edge loop to the state thread at a bounded rate. Equal requests that wait together share
 * one call, which begins after all of them have arrived. It is used on the edge loop.
 */
final class SharedCalls {
    @Immutable
    record Request(String uri, @Nullable AsciiString authorization, boolean forwarded) {}

    private static final long BATCH_INTERVAL_MS = 10;
    private static final int MAX_BATCH_SIZE = 16;
    private static final int MAX_RUNNING_COUNT = 64;

    private final EventLoop edgeLoop;
    private final EventLoop stateLoop;
    private final Consumer<Exchange> handler;
    private final SequencedMap<Request, Set<CompletableFuture<Response>>> waitingResults = new LinkedHashMap<>();
    private int runningCount;
    private boolean batchScheduled;

    /** {@code handler} runs on the state thread, and must answer with a complete response. */
    SharedCalls(EventLoop edgeLoop, EventLoop stateLoop, Consumer<Exchange> handler) {
        this.edgeLoop = edgeLoop;
        this.stateLoop = stateLoop;
        this.handler = handler;
    }

    /** The result completes on the edge loop, in a later task. Cancel it there to withdraw the request. */
    @SuppressWarnings("CollectionUndefinedEquality") // The sets compare by identity.
    CompletableFuture<Response> submitRequest(Request request) {
        CompletableFuture<Response> result = new CompletableFuture<>();
        Set<CompletableFuture<Response>> results =
                waitingResults.computeIfAbsent(request, _ -> Sets.newIdentityHashSet());
        results.add(result);
        result.whenComplete((_, cancellation) -> {
            if (cancellation != null && results.remove(result) && results.isEmpty()) {
                waitingResults.remove(request, results);
            }
        });
        if (!batchScheduled) {
            startBatch();
        }
        return result;
    }

    private void startBatch() {
        batchScheduled = !waitingResults.isEmpty();
        if (batchScheduled) {
            edgeLoop.schedule(this::startBatch, BATCH_INTERVAL_MS, TimeUnit.MILLISECONDS);
        }
        for (int count = 0;
                count < MAX_BATCH_SIZE && runningCount < MAX_RUNNING_COUNT && !waitingResults.isEmpty();
                count++) {
            Map.Entry<Request, Set<CompletableFuture<Response>>> entry = waitingResults.pollFirstEntry();
            runningCount++;
            Exchange exchange = new InternalExchange(
                    entry.getKey(),
                    response -> edgeLoop.execute(() -> {
                        runningCount--;
                        List.copyOf(entry.getValue()).forEach(result -> result.complete(response));
                    }));
            stateLoop.execute(() -> handler.accept(exchange));
        }
    }
}
