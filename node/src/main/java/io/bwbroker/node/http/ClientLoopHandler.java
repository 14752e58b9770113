package io.bwbroker.node.http;

import io.bwbroker.node.http.transport.ClientExchange;
import io.bwbroker.node.http.transport.RequestRelay;
import io.bwbroker.node.network.EventLoops;

/** Routes and parses the requests of authenticated connections on an I/O thread, and relays them to the state thread. */
public final class ClientLoopHandler extends PublishedViewHandler {
    private final RequestRelay relay;

    public ClientLoopHandler(EventLoops loops, RouteTable routes, Dispatcher dispatcher) {
        super(routes, dispatcher);
        relay = new RequestRelay(loops.clientLoop(), loops.stateLoop());
    }

    @Override
    public void handleRequest(ClientExchange exchange) {
        RouteTable.Match match = routes.screenRequest(exchange);
        if (match != null) {
            RouteTable.Match parsed = match.withParsedBody(exchange.getBody());
            relay.relayRequest(exchange, relayed -> dispatcher.dispatchRequest(relayed, parsed));
        }
    }
}
