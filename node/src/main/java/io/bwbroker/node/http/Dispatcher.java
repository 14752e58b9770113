package io.bwbroker.node.http;

import com.google.errorprone.annotations.Immutable;
import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.DomainView;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.config.Credentials;
import io.bwbroker.node.config.NodeConfig.Member;
import io.bwbroker.node.http.Route.Access;
import io.bwbroker.node.http.transport.ApiLimits;
import io.bwbroker.node.http.transport.ClientExchange;
import io.bwbroker.node.http.transport.ConnectionSet;
import io.bwbroker.node.http.transport.Exchange;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.node.http.transport.TurnScheduler;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.DomainConfig;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Admits requests, and runs each on this node, forwards it to the leader, or holds it until there is a leader. */
public final class Dispatcher implements ConnectionSet.Handler {
    /** What the other loops know of the state. It never decides what a call may do. */
    @Immutable
    record PublishedView(DomainConfig config, @Nullable AsciiString leaderUrl) {}

    private record HeldCall(ApiCall call, Response failure) {}

    private record CachedProblem(Reply.Failure<?> failure, Response response) {}

    /** Covers the failures that no change of this node's status follows, such as a refused connection. */
    private static final long RETRY_INTERVAL_MS = 40;

    /** A new leader can find thousands of held calls. */
    private static final long MAX_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Of the stored form of the large answers that wait for a worker. */
    private static final int MAX_ENCODING_KIB = 32 << 10;

    /** A cheap route for exactly the operator tokens that may read. */
    private static final String OPERATOR_CHECK_PATH = "/v1/domain/witnesses";

    /** Encoded on first use, and then shared, so that a shed request costs no JSON. */
    private static final class Problems {
        static final Response OVERLOADED = Response.createProblem(429, "the node has too many unanswered calls");
        static final Response UNKNOWN_TOKEN =
                Response.createProblem(401, "the token is not valid in this domain, or has expired");
        static final Response NO_LEADER = Response.createProblem(503, "the domain has no reachable leader");
    }

    private final ApiThreads threads;
    private final BrokerService broker;
    private final ApiLimits limits;
    private final RouteTable routes;
    private final ApiCounters counters;
    private final LeaderLocator leaderLocator;
    private final Forwarder forwarder;
    private final CallBudget budget;
    private final TurnScheduler callScheduler;
    private final CallBudget encodingBudget = new CallBudget(MAX_ENCODING_KIB);
    private final Authenticator authenticator;
    private volatile PublishedView publishedView = new PublishedView(DomainConfig.getDefaultInstance(), null);
    private List<HeldCall> heldCalls = new ArrayList<>();
    private @Nullable CachedProblem lastProblem;
    private boolean retryScheduled;
    private final List<ApiCall> unknownTokenCalls = new ArrayList<>();
    private boolean recheckingTokens;

    public Dispatcher(
            ApiThreads threads,
            BrokerService broker,
            LeaderLocator leaderLocator,
            Forwarder forwarder,
            ApiLimits limits,
            RouteTable routes,
            ApiCounters counters) {
        this.threads = threads;
        this.broker = broker;
        this.limits = limits;
        this.routes = routes;
        this.counters = counters;
        this.leaderLocator = leaderLocator;
        this.forwarder = forwarder;
        this.authenticator = new Authenticator(
                leaderLocator.getDomainId(), () -> broker.getLocalView().getTimeMs());
        this.callScheduler = new TurnScheduler(threads.stateLoop());
        this.budget = new CallBudget(limits.maxCallCount());
    }

    @Override
    public void handleRequest(ClientExchange exchange) {
        dispatchRequest(exchange);
    }

    void dispatchRequest(Exchange exchange) {
        RouteTable.Match match = routes.screenRequest(exchange);
        if (match != null) {
            dispatchRequest(exchange, match);
        }
    }

    void dispatchRequest(Exchange exchange, RouteTable.Match match) {
        Credential credential = findLocalCredential(exchange);
        CallBudget.Share share = CallBudget.computeShare(exchange, credential);
        if (match.route().access() == Access.PUBLIC) {
            admitCall(exchange, match, share).runHandler(Credential.getDefaultInstance());
        } else if (budget.hasCapacity(share.caller(), match.route().priority())) {
            runInTurn(admitCall(exchange, match, share), credential);
        } else if (match.route().shedListener() != null
                && credential != null
                && match.route().permits(credential)) {
            admitCall(exchange, match, share).shed(credential, Problems.OVERLOADED);
        } else {
            exchange.respond(Problems.OVERLOADED);
        }
    }

    /**
     * Reading a call is much cheaper than running it, so with a time slice for each, a backlog stands here. In a socket it could be neither
     * timed nor shed, and its clients would add repetitions. See journal/decisions/overload.md.
     */
    private void runInTurn(ApiCall call, @Nullable Credential credential) {
        if (callScheduler.tryRun(() -> dispatchCall(call, credential))) {
            return;
        }
        callScheduler.queueTurn(call.getCaller(), () -> {
            if (call.getElapsedMs() < limits.turnTimeoutMs() || call.getRoute().priority() == Route.Priority.HIGH) {
                dispatchCall(call, findLocalCredential(call.getExchange()));
            } else {
                call.respond(Problems.OVERLOADED);
            }
        });
    }

    /** Any thread may call this method. */
    PublishedView getPublishedView() {
        return publishedView;
    }

    /** Each other thread has its own. It only selects the thread of a call, so this node's clock suffices. */
    Authenticator createAuthenticator() {
        return new Authenticator(leaderLocator.getDomainId(), System::currentTimeMillis);
    }

    public void publishView() {
        publishedView = new PublishedView(broker.getLocalView().getConfig(), leaderLocator.findLeaderUrl());
    }

    @Override
    public boolean isAuthenticated(@Nullable AsciiString authorization) {
        return authenticator.findCredential(authorization, broker.getLocalView().getConfig()) != null;
    }

    @Override
    public int getMaxBodyBytes(Exchange exchange) {
        return routes.getMaxBodyBytes(exchange, findLocalCredential(exchange));
    }

    @Override
    public @Nullable AsciiString getLeaderUrl() {
        return leaderLocator.findLeaderUrl();
    }

    /** Any thread may call this method, and {@link #reportFatalError}. */
    @Override
    public void countResponse(int status) {
        counters.countResponse(status);
    }

    @Override
    public void reportFatalError(Throwable error) {
        threads.fatalErrorHandler().accept(error);
    }

    /** Must run in a task of its own, since it calls the broker. */
    public void onStatusChanged() {
        forwarder.setLeader(leaderLocator.findLeader());
        dispatchHeldCalls();
    }

    public void close() {
        forwarder.setLeader(null);
        takeHeldCalls().forEach(held -> held.call().respond(held.failure()));
    }

    /** A node that is cut off answers at once, because the other nodes may be serving. */
    void holdCall(ApiCall call, Response failure) {
        if (leaderLocator.isCutOff() || call.getElapsedMs() >= limits.leaderTimeoutMs()) {
            call.respond(failure);
            return;
        }
        heldCalls.add(new HeldCall(call, failure));
        if (!retryScheduled) {
            retryScheduled = true;
            threads.stateLoop().schedule(this::runRetryTimer, RETRY_INTERVAL_MS, TimeUnit.MILLISECONDS);
        }
    }

    <T> void readView(Function<DomainView, T> query, Consumer<Reply<T>> callback) {
        broker.read(query, callback);
    }

    CallBudget getEncodingBudget() {
        return encodingBudget;
    }

    void releaseCall(CallBudget.Share share) {
        budget.removeShare(share);
    }

    /** An overloaded broker repeats one failure, so the last one is cached. */
    Response getProblem(Reply.Failure<?> failure) {
        if (lastProblem == null || !lastProblem.failure().equals(failure)) {
            lastProblem = new CachedProblem(failure, createProblem(failure));
        }
        return lastProblem.response();
    }

    static Response createProblem(Reply.Failure<?> failure) {
        int status = switch (failure.kind()) {
            case INVALID -> 400;
            case NOT_FOUND -> 404;
            case CONFLICT -> 409;
            case NOT_ORIGIN -> 421;
            case PARAMETER_MISMATCH -> 422;
            case OVERLOADED -> 429;
            case UNAVAILABLE, NOT_LEADER -> 503;
        };
        return Response.createProblem(status, failure.field(), failure.detail());
    }

    private ApiCall admitCall(Exchange exchange, RouteTable.Match match, CallBudget.Share share) {
        budget.addShare(share);
        return new ApiCall(this, threads, exchange, match, share);
    }

    @Nullable
    Credential findLocalCredential(Exchange exchange) {
        return authenticator.findCredential(exchange, broker.getLocalView().getConfig());
    }

    void dispatchCall(ApiCall call, @Nullable Credential credential) {
        if (leaderLocator.isLeading()) {
            if (credential == null) {
                unknownTokenCalls.add(call);
                recheckTokens();
            } else {
                authorizeCall(call, credential);
            }
            return;
        }
        if (call.getRoute().access() == Access.LOCAL_OPERATOR) {
            dispatchLocalCall(call, credential);
            return;
        }
        Member leader = leaderLocator.findLeader();
        if (leader == null || leaderLocator.isLocalNode(leader)) {
            holdCall(call, Problems.NO_LEADER);
        } else if (call.getExchange().isForwarded()) {
            call.respond(Problems.NO_LEADER);
        } else {
            forwarder.forwardCall(call, leader);
        }
    }

    /** A follower that lags or has lost its disk may lack the token, so the leader checks an unknown one. */
    private void dispatchLocalCall(ApiCall call, @Nullable Credential credential) {
        if (credential != null) {
            authorizeCall(call, credential);
            return;
        }
        SharedCalls.Request check =
                new SharedCalls.Request(OPERATOR_CHECK_PATH, call.getExchange().getAuthorization(), false);
        dispatchRequest(new InternalExchange(check, response -> {
            if (response.status() == 200) {
                call.runHandler(Credential.getDefaultInstance());
            } else {
                call.respond(response);
            }
        }));
    }

    /**
     * A deposed leader lacks the tokens that its successor has issued, so a 401 needs a linearizable read. One read is
     * in progress at a time, and serves all calls that arrived before it.
     */
    private void recheckTokens() {
        if (recheckingTokens || unknownTokenCalls.isEmpty()) {
            return;
        }
        recheckingTokens = true;
        List<ApiCall> calls = List.copyOf(unknownTokenCalls);
        unknownTokenCalls.clear();
        calls.getFirst()
                .<DomainConfig>callBroker(
                        callback -> broker.read(DomainView::getConfig, callback),
                        config -> finishRecheck(calls, call -> {
                            Credential credential = authenticator.findCredential(call.getExchange(), config);
                            if (credential == null) {
                                call.respond(Problems.UNKNOWN_TOKEN);
                            } else {
                                authorizeCall(call, credential);
                            }
                        }),
                        failure -> finishRecheck(calls, call -> call.retry(getProblem(failure))));
    }

    private void finishRecheck(List<ApiCall> calls, Consumer<ApiCall> action) {
        calls.forEach(action);
        recheckingTokens = false;
        recheckTokens();
    }

    private static void authorizeCall(ApiCall call, Credential credential) {
        boolean operator = credential.getCustomer().isEmpty();
        if (!call.getRoute().permitsKind(credential)) {
            call.respond(Response.createProblem(
                    403, "this call needs " + (operator ? "a customer token" : "an operator token")));
        } else if (!call.getRoute().permitsRole(credential.getRole())) {
            call.respond(Response.createProblem(
                    403,
                    "a token with the role " + Credentials.formatRole(credential.getRole())
                            + " may not make this call"));
        } else {
            call.runHandler(credential);
        }
    }

    private void runRetryTimer() {
        retryScheduled = false;
        dispatchHeldCalls();
    }

    private void dispatchHeldCalls() {
        dispatchBatch(takeHeldCalls().iterator());
    }

    private void dispatchBatch(Iterator<HeldCall> calls) {
        long startNanos = System.nanoTime();
        while (calls.hasNext()) {
            if (System.nanoTime() - startNanos >= MAX_BATCH_NANOS) {
                threads.stateLoop().schedule(() -> dispatchBatch(calls), 0, TimeUnit.NANOSECONDS);
                return;
            }
            HeldCall held = calls.next();
            Exchange exchange = held.call().getExchange();
            // A forwarded call closes when its sender has dispatched it elsewhere.
            if (exchange.isClosed()
                    && (exchange.isForwarded() || exchange.getMethod().equals("GET"))) {
                held.call().releaseBudget();
            } else {
                dispatchCall(held.call(), findLocalCredential(exchange));
            }
        }
    }

    private List<HeldCall> takeHeldCalls() {
        List<HeldCall> calls = heldCalls;
        heldCalls = new ArrayList<>();
        return calls;
    }
}
