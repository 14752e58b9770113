package io.bwbroker.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.session.ConnectionPolicy;
import io.bwbroker.cli.support.session.DomainSession;
import io.bwbroker.cli.support.session.NodeResponse;
import io.bwbroker.cli.support.session.OpenCall;
import io.bwbroker.cli.support.session.RetryPolicy;
import io.bwbroker.client.DomainEndpoint;
import io.bwbroker.node.network.Transports;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous HTTP/2 client for high request rates. It keeps a connection open to every node, follows
 * {@code Broker-Leader} and repeats calls as its {@link RetryPolicy} says. Thread-safe.
 */
public final class LoadClient implements AutoCloseable {
    private static final int THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 8, 1, 4);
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
    private static final class Observer {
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

    private final class ObservedCall extends OpenCall {
        private final LoadCall call;
        private final Consumer<Answer> callback;

        ObservedCall(LoadCall call, Consumer<Answer> callback) {
            super(
                    call.kind().method,
                    call.kind().pathPrefix + call.requestId(),
                    call.body().getBytes(UTF_8));
            this.call = call;
            this.callback = callback;
        }

        @Override
        protected void handleFinalResponse(NodeResponse response) {
            callback.accept(createAnswer(response));
        }

        @Override
        protected void recordResponse(NodeResponse response) {
            observer.recordAnswer(createAnswer(response));
        }

        @Override
        protected void recordResend() {
            observer.recordResend();
        }

        @Override
        protected boolean allowsInjectedFaults() {
            return call.kind() == LoadCall.Kind.RESERVE;
        }

        private Answer createAnswer(NodeResponse response) {
            return new Answer(call, response.status(), response.body(), response.sentNanos(), response.receivedNanos());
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
        eventLoops = Transports.createEventLoops("load-client", threadCount);
        observer = new Observer(history);
        tokens.forEach((domain, token) -> sessions.put(
                domain.id(), new DomainSession(domain, token, eventLoops.next(), policy, ConnectionPolicy.LOAD_TEST)));
        sessions.values().forEach(DomainSession::checkCaFile);
        DomainSession.startTimers(sessions.values());
    }

    private static Map<DomainEndpoint, String> collectTokens(Connection connection) {
        String customer = connection.getCustomer();
        for (ClusterManifest.Domain domain : connection.getManifest().domains()) {
            if (!domain.customerTokens().containsKey(customer)) {
                throw new CommandException("domain " + domain.id() + " has no token for customer " + customer);
            }
        }
        return connection.collectCustomerTokens();
    }

    /** Waits briefly for a connection to every node, and fails if some domain has none at all. */
    public void awaitConnections() throws InterruptedException {
        long startNanos = System.nanoTime();
        for (var entry : sessions.entrySet()) {
            DomainSession session = entry.getValue();
            while (!session.runQuery(DomainSession::isFullyConnected)) {
                long elapsedNanos = System.nanoTime() - startNanos;
                if (elapsedNanos > SECONDS.toNanos(ALL_NODES_TIMEOUT_S)
                        && session.runQuery(DomainSession::countUsableNodes) > 0) {
                    break;
                }
                if (elapsedNanos > SECONDS.toNanos(ANY_NODE_TIMEOUT_S)) {
                    throw new CommandException("cannot connect to domain " + entry.getKey() + " ("
                            + session.runQuery(DomainSession::describeNodes) + "); is the cluster up?");
                }
                Thread.sleep(DomainSession.TIMER_PERIOD_MS);
            }
        }
    }

    EventLoop getEventLoop(String domain) {
        return Objects.requireNonNull(sessions.get(domain), domain).getEventLoop();
    }

    /** Starts {@code call}. {@code callback} receives its final answer on an event loop, and must not block. */
    public void sendCall(LoadCall call, Consumer<Answer> callback) {
        DomainSession session = Objects.requireNonNull(sessions.get(call.domain()), call.domain());
        session.submitCall(new ObservedCall(call, callback));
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
