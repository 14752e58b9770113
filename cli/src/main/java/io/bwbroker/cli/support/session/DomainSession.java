package io.bwbroker.cli.support.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.bwbroker.client.DomainEndpoint;
import io.bwbroker.client.RetryRules;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sends calls to the nodes of one domain until each has a final answer, without blocking. It keeps an HTTP/2 connection open to every
 * node, and follows {@code Broker-Leader}. Confined to its event loop, unless a method says otherwise.
 */
public final class DomainSession {
    public static final int TIMER_PERIOD_MS = 20;

    private static final int RESPONSE_TIMEOUT_MS = (int) RetryRules.RESPONSE_TIMEOUT.toMillis();

    /** Below a node's limit on streams. Further calls wait here, where they cost nothing and cannot time out. */
    private static final int MAX_AWAITED_COUNT = 16_000;

    /** An extended silence timeout lasts for this multiple of itself. */
    private static final int SILENCE_RESET_FACTOR = 4;

    private final EventLoop eventLoop;
    private final NodeConnector connector;
    private final List<NodeConnection> connections;
    private final RetryPolicy policy;
    private final Deque<OpenCall> unsentCalls = new ArrayDeque<>();
    private @Nullable NodeConnection leader;
    private int awaitedCount;
    private Duration silenceTimeout;
    private long lastSilenceNanos = System.nanoTime();

    /** It connects once {@link #startTimers} has been called. */
    public DomainSession(
            DomainEndpoint domain,
            String token,
            EventLoop eventLoop,
            RetryPolicy policy,
            ConnectionPolicy connectionPolicy) {
        this.eventLoop = eventLoop;
        this.policy = policy;
        connector = new NodeConnector(domain, eventLoop, connectionPolicy.environment());
        silenceTimeout = Duration.ofMillis(policy.silenceTimeoutMs());
        String authorization = domain.formatAuthorization(token);
        connections = domain.nodeUrls().stream()
                .map(url -> new NodeConnection(this, url, authorization, connector, connectionPolicy))
                .toList();
    }

    /** The sessions of one event loop share a timer, which ends with the loop. */
    public static void startTimers(Collection<DomainSession> sessions) {
        sessions.stream()
                .collect(Collectors.groupingBy(DomainSession::getEventLoop))
                .forEach((loop, loopSessions) -> loop.scheduleWithFixedDelay(
                        () -> loopSessions.forEach(session -> session.runTimers(System.nanoTime())),
                        0,
                        TIMER_PERIOD_MS,
                        MILLISECONDS));
    }

    /** Throws {@link io.bwbroker.client.BrokerException} if the CA file is invalid. Call it before {@link #startTimers}. */
    public void checkCaFile() {
        connector.loadSslContext();
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Any thread may call it. */
    public void submitCall(OpenCall openCall) {
        eventLoop.execute(() -> startCall(openCall));
    }

    /** Runs {@code query} on the event loop, for another thread. */
    public <T> T runQuery(Function<DomainSession, T> query) {
        return CompletableFuture.supplyAsync(() -> query.apply(this), eventLoop).join();
    }

    private void startCall(OpenCall openCall) {
        openCall.abandoned = openCall.allowsInjectedFaults() && drawChance(policy.abandonPercent());
        if (openCall.allowsInjectedFaults() && drawChance(policy.duplicatePercent())) {
            connections.stream().filter(NodeConnection::isUsable).forEach(node -> sendExchange(openCall, node));
        }
        if (openCall.awaitedExchangeCount == 0) {
            sendCall(openCall);
        }
    }

    private void runTimers(long nowNanos) {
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

    public long countUsableNodes() {
        return connections.stream().filter(NodeConnection::isUsable).count();
    }

    public boolean isFullyConnected() {
        return countUsableNodes() == connections.size();
    }

    public String describeNodes() {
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
        NodeResponse response = new NodeResponse(
                status, exchange.headers, exchange.assembleBody(), exchange.sentNanos, System.nanoTime());
        openCall.recordResponse(response);
        boolean wasLastAwaited = stopAwaiting(exchange);
        if (status == 503 && connection == leader) {
            leader = null;
        }
        int retryAfterS = exchange.headers.getInt(HttpHeaderNames.RETRY_AFTER, 0);
        long retryAfterMs = Math.min(SECONDS.toMillis(retryAfterS), policy.maxRetryDelayMs());
        if (RetryRules.isLeaderless(status, exchange.headers.contains(NodeConnection.BROKER_LEADER))) {
            connection.markLeaderless(retryAfterMs);
            retryAfterMs = connections.stream().anyMatch(NodeConnection::mayReachLeader) ? 0 : retryAfterMs;
        }
        if (openCall.isFinalStatus(status) || (status == 429 && !policy.retryOverload())) {
            finishCall(openCall, response);
        } else if (wasLastAwaited) {
            repeatCall(openCall, retryAfterMs);
        }
    }

    void handleMissingResponse(Exchange exchange) {
        if (stopAwaiting(exchange)) {
            exchange.openCall.recordResend();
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
        if (openCall.abandoned || openCall.getAgeMs() > policy.deadlineMs()) {
            int status = openCall.abandoned ? NodeResponse.ABANDONED : NodeResponse.TIMED_OUT;
            NodeResponse response = NodeResponse.createMissing(status, openCall.startNanos);
            openCall.recordResponse(response);
            finishCall(openCall, response);
        } else if (!eventLoop.isShuttingDown()) {
            eventLoop.schedule(
                    () -> sendCall(openCall),
                    RetryRules.computeDelayMs(openCall.getAgeMs(), retryAfterMs),
                    MILLISECONDS);
        }
    }

    private static void finishCall(OpenCall openCall, NodeResponse response) {
        if (!openCall.finished) {
            openCall.finished = true;
            openCall.handleFinalResponse(response);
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
