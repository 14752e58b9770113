package io.bwbroker.node.routes;

import static io.bwbroker.node.http.Route.Access.CUSTOMER;
import static io.bwbroker.node.http.Route.Access.OPERATOR;

import io.bwbroker.core.api.BrokerService;
import io.bwbroker.node.http.ApiCall;
import io.bwbroker.node.http.Query;
import io.bwbroker.node.http.Route;
import io.bwbroker.node.http.RouteTable;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;

/** The long-polled event feeds. */
final class EventRoutes {
    private final BrokerService broker;
    private final EventLoop stateLoop;

    /** The operators have the empty name. */
    private final Map<String, EventPolls> pollsByCustomer = new HashMap<>();

    EventRoutes(BrokerService broker, EventLoop stateLoop) {
        this.broker = broker;
        this.stateLoop = stateLoop;
    }

    void addTo(RouteTable routes) {
        routes.add(createRoute("/v1/events", CUSTOMER));
        routes.add(createRoute("/v1/domain/events", OPERATOR));
    }

    private Route createRoute(String path, Route.Access access) {
        return new Route("GET", path, access, this::listEvents)
                .withQueryParameters("after", Route.WAIT_PARAMETER)
                .withPriority(Route.Priority.LOW);
    }

    private void listEvents(ApiCall call) {
        Query query = call.parseQuery();
        pollsByCustomer
                .computeIfAbsent(
                        call.getCredential().getCustomer(), customer -> new EventPolls(broker, stateLoop, customer))
                .addPoll(
                        call,
                        query.getInteger("after", 0, Long.MAX_VALUE - 1, 0),
                        query.getInteger(Route.WAIT_PARAMETER, 0, Route.MAX_WAIT_S, 0));
    }
}
