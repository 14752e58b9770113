package io.bwbroker.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.ConnectException;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.channels.UnresolvedAddressException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends single requests to one node, and tells a node that is slow from one that is paused. Thread-safe. */
final class NodeConnection {
    private static final Duration FAILURE_PENALTY = Duration.ofSeconds(2);
    /** Less than the 30 s after which {@link HttpClient} closes an idle connection. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(20);

    private final URI url;
    private final @Nullable HttpsProxy proxy;
    private final Supplier<HttpClient.Builder> clientFactory;
    private @Nullable HttpClient httpClient;
    /** The last client whose connection has delivered nothing during a whole status call. */
    private volatile @Nullable HttpClient silentClient;

    private @Nullable CompletableFuture<?> connection;
    private @Nullable CompletableFuture<?> ping;
    /** The fastest exchange so far, or 0. It lengthens the silence timeout of a distant node. */
    private volatile long minRoundTripNanos;

    private volatile long lastActivityNanos = System.nanoTime();
    private volatile long lastFailureNanos = System.nanoTime() - FAILURE_PENALTY.toNanos();

    NodeConnection(URI url, @Nullable HttpsProxy proxy, Supplier<HttpClient.Builder> clientFactory) {
        this.proxy = proxy;
        this.url = url.resolve("/");
        this.clientFactory = clientFactory;
    }

    /** Returns the URL with the path {@code /}. */
    URI getUrl() {
        return url;
    }

    /**
     * Opens the HTTP/2 connection with one status call that concurrent callers share. Otherwise {@link HttpClient}
     * performs a TLS handshake for every request that starts before the first handshake ends.
     */
    void connect(Duration silenceTimeout, Duration timeout) throws IOException, InterruptedException {
        // TCP and TLS take a round trip each before the status call.
        await(getConnection(), silenceTimeout.plusNanos(2 * minRoundTripNanos), timeout::toNanos, false);
    }

    /**
     * Fails after {@code timeout}, once nothing of the response has arrived for {@code progressTimeout}, or once the node has answered
     * neither a request nor a ping for {@code silenceTimeout}. Unlike {@link HttpRequest#timeout}, all also cover the response body.
     */
    <T> HttpResponse<T> send(
            HttpRequest request,
            BodyHandler<T> handler,
            Duration silenceTimeout,
            Duration progressTimeout,
            Duration timeout)
            throws IOException, InterruptedException {
        HttpClient client = getHttpClient();
        long startNanos = System.nanoTime();
        AtomicLong progressOffsetNanos = new AtomicLong();
        CompletableFuture<HttpResponse<T>> future = client.sendAsync(
                request,
                info -> new ProgressSubscriber<>(handler.apply(info), () -> {
                    lastActivityNanos = System.nanoTime();
                    progressOffsetNanos.set(lastActivityNanos - startNanos);
                }));
        try {
            HttpResponse<T> response = await(
                    future,
                    silenceTimeout,
                    () -> Math.min(timeout.toNanos(), progressOffsetNanos.get() + progressTimeout.toNanos()),
                    true);
            recordResponse(startNanos);
            return response;
        } finally {
            if (!future.isDone()) {
                future.cancel(true);
            }
        }
    }

    /** {@link HttpClient} sends {@code Proxy-Authorization} only to the proxy. */
    HttpRequest.Builder createRequest(String path) {
        HttpRequest.Builder request = HttpRequest.newBuilder(url.resolve(path));
        String authorization = proxy == null ? null : proxy.authorization();
        return authorization == null ? request : request.header("Proxy-Authorization", authorization);
    }

    String describeFailure(IOException failure) {
        String cause = switch (failure) {
            case ConnectException _ ->
                isCausedBy(failure, UnresolvedAddressException.class)
                        ? "cannot resolve the host name"
                        : "cannot connect";
            case HttpTimeoutException _ -> "no answer in time";
            default -> failure.toString();
        };
        return proxy == null ? cause : cause + " through the proxy " + proxy + " of https_proxy";
    }

    static boolean isCausedBy(@Nullable Throwable failure, Class<? extends Throwable> type) {
        return failure != null && (type.isInstance(failure) || isCausedBy(failure.getCause(), type));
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

    synchronized void close() {
        if (httpClient != null) {
            httpClient.shutdownNow();
        }
        httpClient = null;
    }

    /**
     * Creates the client and its selector thread on first use, so that an unused node costs nothing. {@link HttpClient} keeps an HTTP/2
     * connection that has gone silent, so only a new client opens another.
     */
    private synchronized HttpClient getHttpClient() {
        if (httpClient != null && httpClient.equals(silentClient)) {
            httpClient.shutdown();
            httpClient = null;
        }
        if (httpClient == null) {
            httpClient = createHttpClient();
        }
        return httpClient;
    }

    private HttpClient createHttpClient() {
        HttpClient.Builder builder = clientFactory.get();
        if (proxy != null) {
            builder.proxy(ProxySelector.of(proxy.address()));
        } else if (HttpsProxy.parseAddress(url.getHost()) != null) {
            // Only a DNS lookup blocks the executor. Without one, a pool would only add a thread switch to each
            // response.
            builder.executor(Runnable::run);
        }
        return builder.build();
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
        HttpRequest request =
                createRequest("/v1/status").timeout(RetryRules.RESPONSE_TIMEOUT).build();
        HttpClient client = getHttpClient();
        return client.sendAsync(request, BodyHandlers.discarding()).whenComplete((_, failure) -> {
            if (failure == null) {
                recordResponse(startNanos);
            } else if (failure.getCause() instanceof HttpTimeoutException && lastActivityNanos - startNanos <= 0) {
                silentClient = client;
            }
        });
    }

    private void recordResponse(long startNanos) {
        long nowNanos = System.nanoTime();
        lastActivityNanos = nowNanos;
        if (minRoundTripNanos == 0 || nowNanos - startNanos < minRoundTripNanos) {
            minRoundTripNanos = nowNanos - startNanos;
        }
    }

    private <T> T await(CompletableFuture<T> future, Duration silenceTimeout, LongSupplier timeoutNanos, boolean pings)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        long pingDelayNanos = RetryRules.computePingDelayNanos(silenceTimeout.toNanos());
        while (true) {
            long lastActivityOffsetNanos = Math.max(0, lastActivityNanos - startNanos);
            long limitNanos = Math.min(
                    timeoutNanos.getAsLong(), lastActivityOffsetNanos + silenceTimeout.toNanos() + minRoundTripNanos);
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
