package io.bwbroker.node.http;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.node.http.transport.ClientExchange;
import io.bwbroker.node.http.transport.ConnectionSet;
import io.bwbroker.node.http.transport.Exchange;
import io.netty.util.AsciiString;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves a connection on the edge loop until it shows a valid token, and then moves it to the state thread. What needs
 * the state before that, a public route or the check of an unknown token, goes through {@link SharedCalls}.
 */
public final class EdgeHandler implements ConnectionSet.Handler {
    /** Any valid token may call this route, and the leader answers 401 only after a linearizable read. */
    private static final String TOKEN_CHECK_PATH = "/v1/directory";

    private final Consumer<Throwable> fatalErrorHandler;
    private final RouteTable routes;
    private final ApiCounters counters;
    private final Dispatcher dispatcher;
    private final ConnectionSet authenticatedSet;
    private final Authenticator authenticator = new Authenticator();
    private final SharedCalls publicCalls;
    private final SharedCalls tokenChecks;

    public EdgeHandler(
            ApiThreads threads,
            RouteTable routes,
            ApiCounters counters,
            Dispatcher dispatcher,
            ConnectionSet authenticatedSet) {
        this.fatalErrorHandler = threads.fatalErrorHandler();
        this.routes = routes;
        this.counters = counters;
        this.dispatcher = dispatcher;
        this.authenticatedSet = authenticatedSet;
        publicCalls = new SharedCalls(threads.edgeLoop(), threads.stateLoop(), dispatcher::dispatchRequest);
        tokenChecks = new SharedCalls(threads.edgeLoop(), threads.stateLoop(), dispatcher::dispatchRequest);
    }

    @Override
    public void inspectHead(ClientExchange exchange) {
        if (authenticator.findCredential(exchange, dispatcher.getPublishedView().config()) != null) {
            moveConnection(exchange);
        }
    }

    @Override
    public void handleRequest(ClientExchange exchange) {
        RouteTable.Match match = routes.screenRequest(exchange);
        if (match == null) {
            return;
        }
        if (match.route().access() == Route.Access.PUBLIC) {
            answerPublicCall(exchange, match.route());
            return;
        }
        SharedCalls.Request check =
                new SharedCalls.Request(TOKEN_CHECK_PATH, exchange.getAuthorization(), exchange.isForwarded());
        exchange.getConnection().awaitResponse(exchange, tokenChecks.submitRequest(check), response -> {
            if (response.status() == 200) {
                moveConnection(exchange);
                exchange.dispatch();
            } else {
                exchange.respond(response);
            }
        });
    }

    @Override
    public int getMaxBodyBytes(Exchange exchange) {
        return routes.getMaxBodyBytes(
                exchange,
                authenticator.findCredential(
                        exchange, dispatcher.getPublishedView().config()));
    }

    @Override
    public @Nullable AsciiString getLeaderUrl() {
        return dispatcher.getPublishedView().leaderUrl();
    }

    @Override
    public void countResponse(int status) {
        counters.countResponse(status);
    }

    @Override
    public void reportFatalError(Throwable error) {
        fatalErrorHandler.accept(error);
    }

    /** A follower's connection carries the calls of all tokens, so it does not share the turns of the first one. */
    private void moveConnection(ClientExchange exchange) {
        String caller = exchange.isForwarded()
                ? ""
                : Authenticator.parseToken(Objects.requireNonNull(exchange.getAuthorization()));
        exchange.getConnection().moveTo(authenticatedSet, caller);
    }

    private void answerPublicCall(ClientExchange exchange, Route route) {
        if (exchange.isClosed()) {
            return;
        }
        try {
            route.checkRequest(exchange);
        } catch (InvalidInputException invalid) {
            exchange.respond(Dispatcher.createProblem((Reply.Failure<?>) invalid.toReply()));
            return;
        }
        SharedCalls.Request request = new SharedCalls.Request(route.pattern(), null, false);
        exchange.getConnection().awaitResponse(exchange, publicCalls.submitRequest(request), exchange::respond);
    }
}
