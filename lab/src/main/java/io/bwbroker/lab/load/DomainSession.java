package io.bwbroker.lab.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.bwbroker.client.DomainEndpoint;
import io.bwbroker.client.RetryRules;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends calls to the nodes of one domain until each has a final answer. Confined to {@link #eventLoop}. */
final class DomainSession {
    private static final int RESPONSE_TIMEOUT_MS = (int) RetryRules.RESPONSE_TIMEOUT.toMillis();

    /** Below a node's limit on streams. Further calls wait here, where they cost nothing and cannot time out. */
    private static final int MAX_AWAITED_COUNT = 16_000;

    /** An extended silence timeout lasts for this multiple of itself. */
    private static final int SILENCE_RESET_FACTOR = 4;

    final EventLoop eventLoop;

    private final List<NodeConnection> connections;
    private final RetryPolicy policy;
    private final LoadClient.Observer observer;
    private final Deque<OpenCall> unsentCalls = new ArrayDeque<>();
    private @Nullable NodeConnection leader;
    private int awaitedCount;
    private Duration silenceTimeout;
    private long lastSilenceNanos = System.nanoTime();

    static final class OpenCall {
        final LoadCall call;
        final Consumer<Answer> callback;
        final long startNanos = System.nanoTime();
        boolean abandoned;
        boolean finished;
        int awaitedExchangeCount;

        OpenCall(LoadCall call, Consumer<Answer> callback) {
            this.call = call;
            this.callback = callback;
        }

        long getAgeMs() {
            return NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        }
    }

    DomainSession(
            DomainEndpoint domain,
            String token,
            SslContext sslContext,
            Bootstrap template,
            EventLoop eventLoop,
            RetryPolicy policy,
            LoadClient.Observer observer) {
        this.eventLoop = eventLoop;
        this.policy = policy;
        this.observer = observer;
        silenceTimeout = Duration.ofMillis(policy.silenceTimeoutMs());
        connections = domain.nodeUrls().stream()
                .map(url -> new NodeConnection(this, url, token, sslContext, template.clone(eventLoop)))
                .toList();
    }

    void startCall(OpenCall openCall) {
        boolean isReservation = openCall.call.kind() == LoadCall.Kind.RESERVE;
        openCall.abandoned = isReservation && drawChance(policy.abandonPercent());
        if (isReservation && drawChance(policy.duplicatePercent())) {
            connections.stream().filter(NodeConnection::isUsable).forEach(node -> sendExchange(openCall, node));
        }
        if (openCall.awaitedExchangeCount == 0) {
            sendCall(openCall);
        }
    }

    void runTimers(long nowNanos) {
        while (awaitedCount < MAX_AWAITED_COUNT && !unsentCalls.isEmpty()) {
            sendCall(unsentCalls.remove());
        }
        if (nowNanos - lastSilenceNanos > SILENCE_RESET_FACTOR * silenceTimeout.toNanos()) {
            silenceTimeout = Duration.ofMillis(policy.silenceTimeoutMs());
        }
        for (NodeConnection connection : connections) {
            if (connection.runTimers(nowNanos, silenceTimeout.toNanos())) {
                lastSilenceNanos = nowNanos;
                silenceTimeout = RetryRules.extendSilenceTimeout(silenceTimeout);
                // Followers may have forwarded their calls to a silent leader.
                for (NodeConnection affected : connection == leader ? connections : List.of(connection)) {
                    affected.listExchanges().forEach(this::handleMissingResponse);
                }
            }
        }
    }

    long countUsableNodes() {
        return connections.stream().filter(NodeConnection::isUsable).count();
    }

    boolean isFullyConnected() {
        return countUsableNodes() == connections.size();
    }

    String describeNodes() {
        return connections.stream().map(NodeConnection::describeState).collect(Collectors.joining("; "));
    }

    /** Ignores a URL that is not in the manifest, so that the token goes to no other address. */
    void updateLeader(CharSequence leaderUrl) {
        if (leader == null || !leader.hasUrl(leaderUrl)) {
            connections.stream()
                    .filter(connection -> connection.hasUrl(leaderUrl))
                    .findAny()
                    .ifPresent(connection -> leader = connection);
        }
    }

    void handleResponse(Exchange exchange, NodeConnection connection) {
        OpenCall openCall = exchange.openCall;
        int status = exchange.status;
        Answer answer = new Answer(openCall.call, status, exchange.body, exchange.sentNanos, System.nanoTime());
        observer.recordAnswer(answer);
        boolean wasLastAwaited = stopAwaiting(exchange);
        if (status == 503 && connection == leader) {
            leader = null;
        }
        long retryAfterMs = Math.min(SECONDS.toMillis(exchange.retryAfterS), policy.maxRetryDelayMs());
        if (RetryRules.isLeaderless(status, exchange.hasLeaderHint)) {
            connection.markLeaderless(retryAfterMs);
            retryAfterMs = connections.stream().anyMatch(NodeConnection::mayReachLeader) ? 0 : retryAfterMs;
        }
        if (RetryRules.isFinal(status) || (status == 429 && !policy.retryOverload())) {
            finishCall(openCall, answer);
        } else if (wasLastAwaited) {
            repeatCall(openCall, retryAfterMs);
        }
    }

    void handleMissingResponse(Exchange exchange) {
        if (stopAwaiting(exchange)) {
            observer.recordResend();
            repeatCall(exchange.openCall, 0);
        }
    }

    /** Returns whether the unfinished call now awaits no exchange and must be repeated. */
    private boolean stopAwaiting(Exchange exchange) {
        if (!exchange.awaited) {
            return false;
        }
        exchange.awaited = false;
        awaitedCount--;
        exchange.openCall.awaitedExchangeCount--;
        return exchange.openCall.awaitedExchangeCount == 0 && !exchange.openCall.finished;
    }

    private void repeatCall(OpenCall openCall, long retryAfterMs) {
        long nowNanos = System.nanoTime();
        if (openCall.abandoned || openCall.getAgeMs() > policy.deadlineMs()) {
            int status = openCall.abandoned ? Answer.ABANDONED : Answer.TIMED_OUT;
            Answer answer = new Answer(openCall.call, status, new byte[0], openCall.startNanos, nowNanos);
            observer.recordAnswer(answer);
            finishCall(openCall, answer);
        } else if (!eventLoop.isShuttingDown()) {
            eventLoop.schedule(
                    () -> sendCall(openCall),
                    RetryRules.computeDelayMs(openCall.getAgeMs(), retryAfterMs),
                    MILLISECONDS);
        }
    }

    private static void finishCall(OpenCall openCall, Answer answer) {
        if (!openCall.finished) {
            openCall.finished = true;
            openCall.callback.accept(answer);
        }
    }

    private void sendCall(OpenCall openCall) {
        if (openCall.finished) {
            return;
        }
        if (awaitedCount >= MAX_AWAITED_COUNT) {
            unsentCalls.add(openCall);
            return;
        }
        NodeConnection connection = selectNode();
        if (connection == null) {
            repeatCall(openCall, 0);
        } else {
            sendExchange(openCall, connection);
        }
    }

    private @Nullable NodeConnection selectNode() {
        if (!policy.anyNode() && isLeaderUsable()) {
            return leader;
        }
        List<NodeConnection> usable =
                connections.stream().filter(NodeConnection::mayReachLeader).toList();
        if (usable.isEmpty()) {
            usable = connections.stream().filter(NodeConnection::isUsable).toList();
        }
        return usable.isEmpty() ? null : usable.get(ThreadLocalRandom.current().nextInt(usable.size()));
    }

    private boolean isLeaderUsable() {
        return leader != null && leader.isUsable();
    }

    private void sendExchange(OpenCall openCall, NodeConnection connection) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        boolean cancelOnTimeout = openCall.abandoned || policy.maxTimeoutMs() > 0;
        int timeoutMs;
        if (openCall.abandoned) {
            timeoutMs = random.nextInt(policy.minTimeoutMs() + 1);
        } else if (cancelOnTimeout) {
            timeoutMs = random.nextInt(policy.minTimeoutMs(), policy.maxTimeoutMs() + 1);
        } else if (isLeaderUsable()) {
            timeoutMs = RESPONSE_TIMEOUT_MS;
        } else {
            // A follower may forward the call to a silent leader. The timeout grows, so that resends do not pile up.
            timeoutMs = (int) Math.max(silenceTimeout.toMillis(), Math.min(openCall.getAgeMs(), RESPONSE_TIMEOUT_MS));
        }
        long nowNanos = System.nanoTime();
        openCall.awaitedExchangeCount++;
        awaitedCount++;
        connection.sendRequest(
                new Exchange(openCall, nowNanos, nowNanos + MILLISECONDS.toNanos(timeoutMs), cancelOnTimeout));
    }

    private static boolean drawChance(double percent) {
        return ThreadLocalRandom.current().nextDouble(100) < percent;
    }
}
