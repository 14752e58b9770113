package io.bwbroker.node.http;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.node.http.transport.ClientExchange;
import io.bwbroker.node.http.transport.ConnectionSet;
import io.bwbroker.node.network.EventLoops;
import java.util.Objects;

/**
 * Serves a connection on the edge loop until it shows a valid token, and then moves it to the client loop. What needs
 * the state before that, a public route or the check of an unknown token, goes through {@link SharedCalls}.
 */
public final class EdgeHandler extends PublishedViewHandler {
    /** Any valid token may call this route, and the leader answers 401 only after a linearizable read. */
    private static final String TOKEN_CHECK_PATH = "/v1/directory";

    private final ConnectionSet authenticatedSet;
    private final SharedCalls publicCalls;
    private final SharedCalls tokenChecks;

    public EdgeHandler(EventLoops loops, RouteTable routes, Dispatcher dispatcher, ConnectionSet authenticatedSet) {
        super(routes, dispatcher);
        this.authenticatedSet = authenticatedSet;
        publicCalls = new SharedCalls(loops.edgeLoop(), loops.stateLoop(), dispatcher::dispatchRequest);
        tokenChecks = new SharedCalls(loops.edgeLoop(), loops.stateLoop(), dispatcher::dispatchRequest);
    }

    @Override
    public void inspectHead(ClientExchange exchange) {
        if (findCredential(exchange) != null) {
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
