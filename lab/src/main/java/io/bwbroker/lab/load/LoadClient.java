package io.bwbroker.lab.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.client.DomainEndpoint;
import io.bwbroker.node.network.Transports;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous HTTP/2 client for high request rates. It keeps a connection open to every node, follows
 * {@code Broker-Leader} and repeats calls as its {@link RetryPolicy} says. Thread-safe.
 */
public final class LoadClient implements AutoCloseable {
    static final ApplicationProtocolConfig HTTP2_ONLY = new ApplicationProtocolConfig(
            ApplicationProtocolConfig.Protocol.ALPN,
            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
            ApplicationProtocolNames.HTTP_2);

    private static final int THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 8, 1, 4);
    private static final int TIMER_PERIOD_MS = 20;
    private static final int CONNECT_TIMEOUT_MS = 2_000;
    private static final int ALL_NODES_TIMEOUT_S = 3;
    private static final int ANY_NODE_TIMEOUT_S = 15;

    private final EventLoopGroup eventLoops;
    private final Map<String, DomainSession> sessions = new LinkedHashMap<>();
    private final Observer observer;

    /** Counts of responses that were not final, and of requests that were repeated for lack of a response. */
    public record RetryCounts(long pending, long overloaded, long unavailable, long resent) {
        RetryCounts subtract(RetryCounts earlier) {
            return new RetryCounts(
                    pending - earlier.pending,
                    overloaded - earlier.overloaded,
                    unavailable - earlier.unavailable,
                    resent - earlier.resent);
        }
    }

    /** Sees every response, including those to duplicates of a finished call. */
    static final class Observer {
        private final @Nullable Consumer<Answer> history;
        private final LongAdder pendingCount = new LongAdder();
        private final LongAdder overloadedCount = new LongAdder();
        private final LongAdder unavailableCount = new LongAdder();
        private final LongAdder resendCount = new LongAdder();

        Observer(@Nullable Consumer<Answer> history) {
            this.history = history;
        }

        void recordAnswer(Answer answer) {
            switch (answer.status()) {
                case 202 -> pendingCount.increment();
                case 429 -> overloadedCount.increment();
                case 503 -> unavailableCount.increment();
                default -> {}
            }
            if (history != null && !answer.call().requestId().isEmpty()) {
                history.accept(answer);
            }
        }

        void recordResend() {
            resendCount.increment();
        }
    }

    /** {@code history}, if not null, receives every response about a reservation, on an event loop. */
    public LoadClient(Connection connection, RetryPolicy policy, @Nullable Consumer<Answer> history) {
        this(connection, policy, history, THREAD_COUNT);
    }

    LoadClient(Connection connection, RetryPolicy policy, @Nullable Consumer<Answer> history, int threadCount) {
        this(collectTokens(connection), policy, history, threadCount);
    }

    /** Calls only the nodes in the keys of {@code tokens}. */
    public LoadClient(Map<DomainEndpoint, String> tokens, RetryPolicy policy, @Nullable Consumer<Answer> history) {
        this(tokens, policy, history, THREAD_COUNT);
    }

    private LoadClient(
            Map<DomainEndpoint, String> tokens,
            RetryPolicy policy,
            @Nullable Consumer<Answer> history,
            int threadCount) {
        eventLoops = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("load-client", true), Transports.createIoHandlerFactory());
        observer = new Observer(history);
        Bootstrap template = new Bootstrap()
                .channel(Transports.getSocketChannelClass())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS);
        Map<EventLoop, List<DomainSession>> sessionsByLoop = new HashMap<>();
        tokens.forEach((domain, token) -> {
            EventLoop loop = eventLoops.next();
            var session = new DomainSession(domain, token, createSslContext(domain), template, loop, policy, observer);
            sessions.put(domain.id(), session);
            sessionsByLoop.computeIfAbsent(loop, _ -> new ArrayList<>()).add(session);
        });
        sessionsByLoop.forEach((loop, loopSessions) -> loop.scheduleWithFixedDelay(
                () -> loopSessions.forEach(session -> session.runTimers(System.nanoTime())),
                0,
                TIMER_PERIOD_MS,
                MILLISECONDS));
    }

    private static Map<DomainEndpoint, String> collectTokens(Connection connection) {
        String customer = connection.getCustomer();
        Map<DomainEndpoint, String> tokens = new LinkedHashMap<>();
        for (ClusterManifest.Domain domain : connection.getManifest().domains()) {
            String token = domain.customerTokens().get(customer);
            if (token == null) {
                throw new CommandException("domain " + domain.id() + " has no token for customer " + customer);
            }
            tokens.put(connection.createEndpoint(domain), token);
        }
        return tokens;
    }

    private static SslContext createSslContext(DomainEndpoint domain) {
        try {
            return SslContextBuilder.forClient()
                    .trustManager(domain.caFile().toFile())
                    .applicationProtocolConfig(HTTP2_ONLY)
                    .build();
        } catch (SSLException | IllegalArgumentException failure) {
            throw new CommandException(
                    "cannot load ca_file " + domain.caFile() + " of domain " + domain.id() + ": " + failure, failure);
        }
    }

    /** Waits briefly for a connection to every node, and fails if some domain has none at all. */
    public void awaitConnections() throws InterruptedException {
        long startNanos = System.nanoTime();
        for (var entry : sessions.entrySet()) {
            DomainSession session = entry.getValue();
            while (!querySession(session, DomainSession::isFullyConnected)) {
                long elapsedNanos = System.nanoTime() - startNanos;
                if (elapsedNanos > SECONDS.toNanos(ALL_NODES_TIMEOUT_S)
                        && querySession(session, DomainSession::countUsableNodes) > 0) {
                    break;
                }
                if (elapsedNanos > SECONDS.toNanos(ANY_NODE_TIMEOUT_S)) {
                    throw new CommandException("cannot connect to domain " + entry.getKey() + " ("
                            + querySession(session, DomainSession::describeNodes) + "); is the cluster up?");
                }
                Thread.sleep(TIMER_PERIOD_MS);
            }
        }
    }

    private static <T> T querySession(DomainSession session, Function<DomainSession, T> query) {
        return CompletableFuture.supplyAsync(() -> query.apply(session), session.eventLoop)
                .join();
    }

    EventLoop getEventLoop(String domain) {
        return Objects.requireNonNull(sessions.get(domain), domain).eventLoop;
    }

    /** Starts {@code call}. {@code callback} receives its final answer on an event loop, and must not block. */
    public void sendCall(LoadCall call, Consumer<Answer> callback) {
        DomainSession session = Objects.requireNonNull(sessions.get(call.domain()), call.domain());
        var openCall = new DomainSession.OpenCall(call, callback);
        session.eventLoop.execute(() -> session.startCall(openCall));
    }

    public CompletableFuture<Answer> sendCall(LoadCall call) {
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        sendCall(call, answer::complete);
        return answer;
    }

    /** Starts all {@code calls} at once and returns their final answers in the same order. */
    public List<Answer> sendCalls(List<LoadCall> calls) {
        List<CompletableFuture<Answer>> answers =
                calls.stream().map(this::sendCall).toList();
        return answers.stream().map(CompletableFuture::join).toList();
    }

    /** Returns the sum of all domains' Raft terms, which each election raises. It also learns every leader. */
    public long readTermSum() {
        List<LoadCall> calls = sessions.keySet().stream()
                .map(domain -> new LoadCall(LoadCall.Kind.STATUS, domain, "", ""))
                .toList();
        return sendCalls(calls).stream()
                .mapToLong(answer -> answer.parseBody().path("term").asLong())
                .sum();
    }

    public RetryCounts getRetryCounts() {
        return new RetryCounts(
                observer.pendingCount.sum(),
                observer.overloadedCount.sum(),
                observer.unavailableCount.sum(),
                observer.resendCount.sum());
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
    }
}
