package io.bwbroker.client;

import static io.bwbroker.client.RetryRules.RESPONSE_TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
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
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Sends calls to the nodes of one domain, and repeats them until the answer is final. Thread-safe. */
final class Transport implements AutoCloseable {
    /** The first handshake of a process also loads its TLS code. */
    private static final Duration FIRST_CONNECT_TIMEOUT = Duration.ofSeconds(2);

    /** A call that is not {@code idempotent} is never repeated once a node may have acted on it. */
    record HttpCall(String method, String path, @Nullable Object body, boolean idempotent) {
        HttpCall {
            // Any other reference could resolve to another host, which would receive the token.
            if (!path.startsWith("/") || path.startsWith("//")) {
                throw new IllegalArgumentException("path must start with one slash, but is " + path);
            }
        }

        static HttpCall get(String path) {
            return new HttpCall("GET", path, null, true);
        }
    }

    private final DomainEndpoint endpoint;
    private final String authorization;
    private final Duration timeout;
    private final List<NodeConnection> nodes;
    private final AtomicInteger preferredIndex = new AtomicInteger();
    private volatile boolean closed;
    private volatile boolean answered;

    Transport(DomainEndpoint endpoint, String token, Duration timeout) {
        this.endpoint = endpoint;
        this.authorization = endpoint.formatAuthorization(token);
        this.timeout = timeout;
        this.nodes = endpoint.nodeUrls().stream()
                .map(url -> new NodeConnection(url, HttpsProxy.find(url, System.getenv()), this::createClientBuilder))
                .toList();
    }

    /** Encodes {@code value} as one path segment or query value. */
    static String encode(String value) {
        return URLEncoder.encode(value, UTF_8).replace("+", "%20").replace("%3A", ":");
    }

    Duration getTimeout() {
        return timeout;
    }

    /** Returns whether any call has had a final answer. */
    boolean hasAnswered() {
        return answered;
    }

    HttpResponse<byte[]> send(HttpCall call) {
        return send(call, BodyHandlers.ofByteArray());
    }

    /** Returns the first response whose status is not 202, 429 or 5xx. */
    <T> HttpResponse<T> send(HttpCall call, BodyHandler<T> handler) {
        try {
            return sendWithRetries(call, handler);
        } catch (InterruptedException interruption) {
            throw createInterruption(interruption);
        }
    }

    /** Returns the body of one GET to the node {@code url}, without a retry. */
    byte[] getFromNode(URI url, String path) {
        int index = endpoint.nodeUrls().indexOf(url);
        if (index < 0) {
            throw new IllegalArgumentException(url + " is not a node of domain " + endpoint.id());
        }
        NodeConnection node = nodes.get(index);
        try {
            return requireSuccess(node.send(
                    createRequest(node, HttpCall.get(path)),
                    BodyHandlers.ofByteArray(),
                    RESPONSE_TIMEOUT,
                    RESPONSE_TIMEOUT,
                    timeout.plus(RESPONSE_TIMEOUT)));
        } catch (IOException failure) {
            throw new BrokerException("GET " + url + path + " failed: " + node.describeFailure(failure), failure);
        } catch (InterruptedException interruption) {
            throw createInterruption(interruption);
        }
    }

    /** Returns the body of a 2xx response, and throws {@link RejectedException} for any other. */
    byte[] requireSuccess(HttpResponse<byte[]> response) {
        if (response.statusCode() / 100 != 2) {
            throw createRejection(response);
        }
        return response.body();
    }

    RejectedException createRejection(HttpResponse<?> response) {
        String message = "domain " + endpoint.id() + " answered " + describeProblem(response);
        return response.statusCode() == WrittenOffException.STATUS_CODE
                ? new WrittenOffException(message)
                : new RejectedException(response.statusCode(), message);
    }

    @Override
    public void close() {
        closed = true;
        nodes.forEach(NodeConnection::close);
    }

    private <T> HttpResponse<T> sendWithRetries(HttpCall call, BodyHandler<T> handler) throws InterruptedException {
        long startNanos = System.nanoTime();
        long deadlineNanos = startNanos + timeout.toNanos();
        Duration silenceTimeout = RetryRules.SILENCE_TIMEOUT;
        Set<NodeConnection> reloadedNodes = new HashSet<>();
        Set<NodeConnection> untrustedNodes = new HashSet<>();
        String lastAnswer = null;
        boolean maybeExecutedEarlier = false;
        while (true) {
            int index = preferredIndex.get();
            NodeConnection node = nodes.get(index);
            long retryAfterMs = 0;
            boolean maybeExecuted = false;
            String lastResult;
            try {
                node.connect(
                        answered ? silenceTimeout : silenceTimeout.plus(FIRST_CONNECT_TIMEOUT),
                        limitToDeadline(timeout, deadlineNanos));
                maybeExecuted = true;
                HttpResponse<T> response = node.send(
                        createRequest(node, call),
                        handler,
                        call.idempotent() ? silenceTimeout : timeout,
                        call.idempotent() ? RESPONSE_TIMEOUT : timeout,
                        limitToDeadline(timeout, deadlineNanos));
                int status = response.statusCode();
                if (!followLeaderHint(response) && status >= 500) {
                    selectNextNode(index);
                }
                if (RetryRules.isFinal(status)) {
                    answered = true;
                    if (status == 404 && maybeExecutedEarlier && isOperatorRemoval(call)) {
                        throw new OutcomeUnknownException(
                                "the outcome of an earlier attempt of DELETE %s is unknown; domain %s does not have that element now"
                                        .formatted(call.path(), endpoint.id()),
                                null);
                    }
                    return response;
                }
                maybeExecuted = status != 408 && status != 429;
                boolean hasLeaderHint =
                        response.headers().firstValue("Broker-Leader").isPresent();
                if (!RetryRules.isLeaderless(status, hasLeaderHint)
                        || nodes.get(preferredIndex.get()).hasFailedRecently()) {
                    retryAfterMs = parseRetryAfterMs(response);
                }
                lastResult = status == 202 ? "still pending" : describeProblem(response);
                lastAnswer = lastResult;
            } catch (IOException failure) {
                if (hasCertificateCause(failure) && reloadedNodes.add(node)) {
                    // The next connection reads the CA file again, which a rotation may have changed.
                    node.close();
                } else if (hasCertificateCause(failure)
                        && untrustedNodes.add(node)
                        && untrustedNodes.size() == nodes.size()) {
                    throw new BrokerException(
                            "no node of domain %s has a valid certificate from the CA in %s: %s"
                                    .formatted(endpoint.id(), endpoint.caFile(), failure.getMessage()),
                            failure);
                }
                if (failure instanceof HttpTimeoutException) {
                    silenceTimeout = RetryRules.extendSilenceTimeout(silenceTimeout);
                }
                selectNextNode(index);
                lastResult = node.describeFailure(failure) + (lastAnswer == null ? "" : "; last answer: " + lastAnswer);
            }
            maybeExecutedEarlier |= maybeExecuted;
            long delayMs = RetryRules.computeDelayMs((System.nanoTime() - startNanos) / 1_000_000, retryAfterMs);
            if ((maybeExecuted && !call.idempotent())
                    || limitToDeadline(timeout, deadlineNanos).toMillis() <= delayMs) {
                throw new OutcomeUnknownException(
                        "domain %s gave no final answer to %s %s (timeout %s s; last attempt to %s: %s)"
                                .formatted(
                                        endpoint.id(),
                                        call.method(),
                                        call.path(),
                                        timeout.toSeconds(),
                                        node.getUrl(),
                                        lastResult),
                        null);
            }
            Thread.sleep(delayMs);
        }
    }

    private HttpClient.Builder createClientBuilder() {
        if (closed) {
            throw new OutcomeUnknownException("the client of domain " + endpoint.id() + " is closed", null);
        }
        return HttpClient.newBuilder().sslContext(endpoint.createSslContext());
    }

    /** The repetition of such a call gets 404 if the first attempt has succeeded. */
    private static boolean isOperatorRemoval(HttpCall call) {
        return call.method().equals("DELETE") && call.path().startsWith("/v1/domain/");
    }

    private HttpRequest createRequest(NodeConnection node, HttpCall call) {
        HttpRequest.Builder request = node.createRequest(call.path()).header("Authorization", authorization);
        Object body = call.body();
        if (body == null) {
            return request.method(call.method(), BodyPublishers.noBody()).build();
        }
        return request.header("Content-Type", "application/json")
                .method(call.method(), BodyPublishers.ofString(Json.write(body)))
                .build();
    }

    private void selectNextNode(int failedIndex) {
        nodes.get(failedIndex).recordFailure();
        preferredIndex.compareAndSet(failedIndex, (failedIndex + 1) % nodes.size());
    }

    /** Ignores a hint that names no configured node, or one that has just failed: a follower can still forward. */
    private boolean followLeaderHint(HttpResponse<?> response) {
        String leaderUrl = response.headers().firstValue("Broker-Leader").orElse("") + "/";
        for (int index = 0; index < nodes.size(); index++) {
            if (nodes.get(index).getUrl().toString().equals(leaderUrl)
                    && !nodes.get(index).hasFailedRecently()) {
                preferredIndex.set(index);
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

    private static String describeProblem(HttpResponse<?> response) {
        try {
            JsonNode problem = Json.MAPPER.readTree(response.body() instanceof byte[] body ? body : new byte[0]);
            return response.statusCode() + ": " + problem.path("detail").asText("no detail");
        } catch (IOException _) {
            return response.statusCode() + " without problem details";
        }
    }

    private static boolean hasCertificateCause(Throwable failure) {
        return NodeConnection.isCausedBy(failure, CertificateException.class);
    }

    private static Duration limitToDeadline(Duration duration, long deadlineNanos) {
        return Duration.ofNanos(Math.min(duration.toNanos(), deadlineNanos - System.nanoTime()));
    }

    private static OutcomeUnknownException createInterruption(InterruptedException interruption) {
        Thread.currentThread().interrupt();
        return new OutcomeUnknownException("interrupted before a final answer", interruption);
    }
}
