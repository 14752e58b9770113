package io.bwbroker.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends single requests to one node, and tells a node that is slow from one that is paused. Thread-safe. */
final class NodeConnection {
    private static final Duration FAILURE_PENALTY = Duration.ofSeconds(2);
    /** Less than the 30 s after which {@link HttpClient} closes an idle connection. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(20);

    private final URI url;
    private final Supplier<HttpClient> httpClient;
    private @Nullable CompletableFuture<?> connection;
    private @Nullable CompletableFuture<?> ping;
    /** The fastest exchange so far, or 0. It lengthens the silence timeout of a distant node. */
    private volatile long minRoundTripNanos;

    private volatile long lastActivityNanos = System.nanoTime();
    private volatile long lastFailureNanos = System.nanoTime() - FAILURE_PENALTY.toNanos();

    NodeConnection(URI url, Supplier<HttpClient> httpClient) {
        this.url = url.resolve("/");
        this.httpClient = httpClient;
    }

    /** Returns the URL with the path {@code /}. */
    URI getUrl() {
        return url;
    }

    /**
     * Opens the HTTP/2 connection with one status call that concurrent callers share. Otherwise {@link HttpClient}
     * performs a TLS handshake for every request that starts before the first handshake ends.
     */
    void connect(Duration timeout) throws IOException, InterruptedException {
        await(getConnection(), timeout, timeout, false);
    }

    /**
     * Fails after {@code timeout}, or once the node has answered neither a request nor a ping for {@code silenceTimeout}. Unlike
     * {@link HttpRequest#timeout}, both also cover the response body.
     */
    <T> HttpResponse<T> send(HttpRequest request, BodyHandler<T> handler, Duration silenceTimeout, Duration timeout)
            throws IOException, InterruptedException {
        CompletableFuture<HttpResponse<T>> future = httpClient.get().sendAsync(request, handler);
        long startNanos = System.nanoTime();
        try {
            HttpResponse<T> response = await(future, silenceTimeout, timeout, true);
            recordResponse(startNanos);
            return response;
        } finally {
            if (!future.isDone()) {
                future.cancel(true);
            }
        }
    }

    synchronized void recordFailure() {
        lastFailureNanos = System.nanoTime();
        if (connection != null && connection.isDone()) {
            connection = null;
        }
    }

    boolean hasFailedRecently() {
        return System.nanoTime() - lastFailureNanos < FAILURE_PENALTY.toNanos();
    }

    private synchronized CompletableFuture<?> getConnection() {
        if (connection == null
                || connection.isCompletedExceptionally()
                || System.nanoTime() - lastActivityNanos > IDLE_TIMEOUT.toNanos()) {
            lastActivityNanos = System.nanoTime();
            connection = requestStatus();
        }
        return connection;
    }

    /** {@link HttpClient} cannot send an HTTP/2 PING, so all waiting callers share one status call. */
    private synchronized void sendPing() {
        if (ping == null || ping.isDone()) {
            ping = requestStatus();
        }
    }

    private CompletableFuture<?> requestStatus() {
        long startNanos = System.nanoTime();
        HttpRequest request = HttpRequest.newBuilder(url.resolve("v1/status"))
                .timeout(RetryRules.RESPONSE_TIMEOUT)
                .build();
        return httpClient.get().sendAsync(request, BodyHandlers.discarding()).thenRun(() -> recordResponse(startNanos));
    }

    private void recordResponse(long startNanos) {
        long nowNanos = System.nanoTime();
        lastActivityNanos = nowNanos;
        if (minRoundTripNanos == 0 || nowNanos - startNanos < minRoundTripNanos) {
            minRoundTripNanos = nowNanos - startNanos;
        }
    }

    private <T> T await(CompletableFuture<T> future, Duration silenceTimeout, Duration timeout, boolean pings)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        long pingDelayNanos = RetryRules.computePingDelayNanos(silenceTimeout.toNanos());
        while (true) {
            long lastActivityOffsetNanos = Math.max(0, lastActivityNanos - startNanos);
            long limitNanos =
                    Math.min(timeout.toNanos(), lastActivityOffsetNanos + silenceTimeout.toNanos() + minRoundTripNanos);
            long elapsedNanos = System.nanoTime() - startNanos;
            long remainingNanos = limitNanos - elapsedNanos;
            if (pings && elapsedNanos - lastActivityOffsetNanos >= pingDelayNanos) {
                sendPing();
            }
            try {
                return future.get(Math.min(remainingNanos, pingDelayNanos), NANOSECONDS);
            } catch (TimeoutException _) {
                if (remainingNanos <= 0) {
                    throw new HttpTimeoutException("no response in " + NANOSECONDS.toMillis(limitNanos) + " ms");
                }
            } catch (ExecutionException failure) {
                throw failure.getCause() instanceof IOException cause ? cause : new IOException(failure.getCause());
            }
        }
    }
}
