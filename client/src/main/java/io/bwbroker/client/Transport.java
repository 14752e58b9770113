package io.bwbroker.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Sends calls to the nodes of one domain, and repeats them until the answer is final. Thread-safe. */
final class Transport implements AutoCloseable {
    /** Detects a paused node early. It doubles after each timeout, past the 5 s in which a live node answers. */
    private static final Duration INITIAL_ATTEMPT_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration MAX_ATTEMPT_TIMEOUT = Duration.ofSeconds(8);
    private static final long INITIAL_BACKOFF_MS = 20;
    private static final long MAX_BACKOFF_MS = 500;
    /** Less than the 30 s after which {@link HttpClient} closes an idle connection. */
    private static final Duration CONNECTION_IDLE_TIMEOUT = Duration.ofSeconds(20);

    /** A call that is not {@code idempotent} is never repeated once a node may have acted on it. */
    record Call(String method, String path, @Nullable Object body, boolean idempotent) {
        static Call get(String path) {
            return new Call("GET", path, null, true);
        }
    }

    private final DomainEndpoint endpoint;
    private final String authorization;
    private final Duration timeout;
    private final List<Node> nodes;
    private final AtomicReference<Node> preferredNode;
    private @Nullable HttpClient httpClient;

    Transport(DomainEndpoint endpoint, String token, Duration timeout) {
        if (!token.matches("\\p{Graph}*")) {
            throw new BrokerException("the token of domain " + endpoint.id() + " must be ASCII without whitespace");
        }
        this.endpoint = endpoint;
        this.authorization = "Bearer " + token;
        this.timeout = timeout;
        this.nodes = endpoint.nodeUrls().stream().map(Node::new).toList();
        this.preferredNode = new AtomicReference<>(nodes.getFirst());
    }

    /** Encodes {@code value} as one path segment or query value. */
    static String encode(String value) {
        return URLEncoder.encode(value, UTF_8).replace("+", "%20").replace("%3A", ":");
    }

    Duration getTimeout() {
        return timeout;
    }

    HttpResponse<byte[]> send(Call call) {
        return send(call, BodyHandlers.ofByteArray());
    }

    /** Returns the first response whose status is not 202, 429 or 5xx. */
    <T> HttpResponse<T> send(Call call, BodyHandler<T> handler) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Duration attemptTimeout = INITIAL_ATTEMPT_TIMEOUT;
        long backoffMs = INITIAL_BACKOFF_MS;
        Set<Node> untrustedNodes = new HashSet<>();
        while (true) {
            Node node = getPreferredNode();
            long retryAfterMs = 0;
            boolean maybeExecuted = false;
            String lastResult;
            try {
                await(node.connect(), limit(attemptTimeout, deadlineNanos));
                maybeExecuted = true;
                HttpResponse<T> response = exchange(
                        node.url, call, handler, limit(call.idempotent() ? attemptTimeout : timeout, deadlineNanos));
                node.recordResponse();
                int status = response.statusCode();
                if (!followLeaderHint(response) && status >= 500) {
                    selectNextNode(node);
                }
                if (status != 202 && status != 429 && status < 500) {
                    return response;
                }
                maybeExecuted = status != 429;
                retryAfterMs = parseRetryAfterMs(response);
                lastResult = status == 202 ? "still pending" : describeResponse(response);
            } catch (IOException failure) {
                if (hasCertificateCause(failure) && untrustedNodes.add(node) && untrustedNodes.size() == nodes.size()) {
                    throw new BrokerException(
                            "no node of domain %s has a valid certificate from the CA in %s: %s"
                                    .formatted(endpoint.id(), endpoint.caFile(), failure.getMessage()),
                            failure);
                }
                if (failure instanceof HttpTimeoutException && attemptTimeout.compareTo(MAX_ATTEMPT_TIMEOUT) < 0) {
                    attemptTimeout = attemptTimeout.multipliedBy(2);
                }
                selectNextNode(node);
                lastResult = describeFailure(failure);
            }
            long delayMs = retryAfterMs + ThreadLocalRandom.current().nextLong(backoffMs);
            backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
            if ((maybeExecuted && !call.idempotent())
                    || NANOSECONDS.toMillis(deadlineNanos - System.nanoTime()) <= delayMs) {
                throw new OutcomeUnknownException(
                        "domain %s gave no final answer to %s %s within %d s (last attempt, %s: %s)"
                                .formatted(
                                        endpoint.id(),
                                        call.method(),
                                        call.path(),
                                        timeout.toSeconds(),
                                        node.url,
                                        lastResult),
                        null);
            }
            sleep(delayMs);
        }
    }

    /** Returns the body of one GET to the node {@code url}, without a retry. */
    byte[] getFromNode(URI url, String path) {
        if (!endpoint.nodeUrls().contains(url)) {
            throw new IllegalArgumentException(url + " is not a node of domain " + endpoint.id());
        }
        try {
            return requireSuccess(exchange(url, Call.get(path), BodyHandlers.ofByteArray(), MAX_ATTEMPT_TIMEOUT));
        } catch (IOException failure) {
            throw new BrokerException("GET " + url + path + " failed: " + describeFailure(failure), failure);
        }
    }

    /** Returns the body of a 2xx response, and throws {@link RejectedException} for any other. */
    byte[] requireSuccess(HttpResponse<byte[]> response) {
        if (response.statusCode() / 100 != 2) {
            throw createRejection(response.statusCode(), response.body());
        }
        return response.body();
    }

    RejectedException createRejection(int status, byte[] body) {
        return new RejectedException(status, "domain " + endpoint.id() + " answered " + describeProblem(status, body));
    }

    @Override
    public synchronized void close() {
        if (httpClient != null) {
            httpClient.shutdownNow();
        }
    }

    /** Creates the client and its selector thread on first use, so that an unused domain costs nothing. */
    private synchronized HttpClient getHttpClient() {
        if (httpClient == null) {
            httpClient = HttpClient.newBuilder()
                    .sslContext(endpoint.createSslContext())
                    .executor(Runnable::run)
                    .build();
        }
        return httpClient;
    }

    private <T> HttpResponse<T> exchange(URI url, Call call, BodyHandler<T> handler, Duration attemptTimeout)
            throws IOException {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(url.resolve(call.path())).header("Authorization", authorization);
        Object body = call.body();
        if (body == null) {
            request.method(call.method(), BodyPublishers.noBody());
        } else {
            request.header("Content-Type", "application/json")
                    .method(call.method(), BodyPublishers.ofString(Json.write(body)));
        }
        // HttpRequest.timeout would not cover the response body.
        CompletableFuture<HttpResponse<T>> response = getHttpClient().sendAsync(request.build(), handler);
        try {
            return await(response, attemptTimeout);
        } finally {
            if (!response.isDone()) {
                response.cancel(true);
            }
        }
    }

    private Node getPreferredNode() {
        return Objects.requireNonNull(preferredNode.get());
    }

    private void selectNextNode(Node failedNode) {
        failedNode.recordFailure();
        preferredNode.compareAndSet(failedNode, nodes.get((nodes.indexOf(failedNode) + 1) % nodes.size()));
    }

    /** Ignores a hint that names no configured node, or one that has just failed: a follower can still forward. */
    private boolean followLeaderHint(HttpResponse<?> response) {
        String leaderUrl = response.headers().firstValue("Broker-Leader").orElse("");
        for (Node node : nodes) {
            if (node.url.resolve("/").toString().equals(leaderUrl + "/") && !node.hasFailedRecently()) {
                preferredNode.set(node);
                return true;
            }
        }
        return false;
    }

    private static long parseRetryAfterMs(HttpResponse<?> response) {
        return response.headers()
                .firstValue("Retry-After")
                .filter(seconds -> seconds.matches("\\d{1,6}"))
                .map(seconds -> 1000 * Long.parseLong(seconds))
                .orElse(0L);
    }

    private static String describeResponse(HttpResponse<?> response) {
        return describeProblem(response.statusCode(), response.body() instanceof byte[] body ? body : new byte[0]);
    }

    private static String describeProblem(int status, byte[] body) {
        try {
            JsonNode problem = Json.MAPPER.readTree(body);
            return status + ": "
                    + problem.path("detail").asText(problem.path("title").asText("no detail"));
        } catch (IOException failure) {
            return status + " without problem details";
        }
    }

    private static String describeFailure(IOException failure) {
        return failure instanceof ConnectException ? "cannot connect" : failure.toString();
    }

    private static boolean hasCertificateCause(@Nullable Throwable failure) {
        return failure != null && (failure instanceof CertificateException || hasCertificateCause(failure.getCause()));
    }

    private static Duration limit(Duration duration, long deadlineNanos) {
        return Duration.ofNanos(Math.min(duration.toNanos(), deadlineNanos - System.nanoTime()));
    }

    private static <T> T await(CompletableFuture<T> future, Duration timeout) throws IOException {
        try {
            return future.get(timeout.toNanos(), NANOSECONDS);
        } catch (TimeoutException failure) {
            throw new HttpTimeoutException("no response in " + timeout.toMillis() + " ms");
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof IOException cause ? cause : new IOException(failure.getCause());
        } catch (InterruptedException interruption) {
            throw createInterruption(interruption);
        }
    }

    private static void sleep(long delayMs) {
        try {
            Thread.sleep(delayMs);
        } catch (InterruptedException interruption) {
            throw createInterruption(interruption);
        }
    }

    private static OutcomeUnknownException createInterruption(InterruptedException interruption) {
        Thread.currentThread().interrupt();
        return new OutcomeUnknownException("interrupted before a final answer", interruption);
    }

    private final class Node {
        private final URI url;
        private @Nullable CompletableFuture<?> connection;
        private volatile long lastResponseNanos;
        private volatile long lastFailureNanos = System.nanoTime() - INITIAL_ATTEMPT_TIMEOUT.toNanos();

        Node(URI url) {
            this.url = url;
        }

        /**
         * Opens the HTTP/2 connection with one status call that concurrent callers share. Otherwise {@link HttpClient}
         * performs a TLS handshake for every request that starts before the first handshake ends.
         */
        synchronized CompletableFuture<?> connect() {
            if (connection == null
                    || connection.isCompletedExceptionally()
                    || System.nanoTime() - lastResponseNanos > CONNECTION_IDLE_TIMEOUT.toNanos()) {
                recordResponse();
                connection = getHttpClient()
                        .sendAsync(
                                HttpRequest.newBuilder(url.resolve("/v1/status"))
                                        .timeout(MAX_ATTEMPT_TIMEOUT)
                                        .build(),
                                BodyHandlers.discarding());
            }
            return connection;
        }

        void recordResponse() {
            lastResponseNanos = System.nanoTime();
        }

        synchronized void recordFailure() {
            lastFailureNanos = System.nanoTime();
            if (connection != null && connection.isDone()) {
                connection = null;
            }
        }

        boolean hasFailedRecently() {
            return System.nanoTime() - lastFailureNanos < INITIAL_ATTEMPT_TIMEOUT.toNanos();
        }
    }
}
