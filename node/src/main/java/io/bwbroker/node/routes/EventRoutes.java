package io.bwbroker.node.routes;

import static io.bwbroker.node.http.Route.Access.CUSTOMER;
import static io.bwbroker.node.http.Route.Access.OPERATOR;

import io.bwbroker.core.api.BrokerService;
import io.bwbroker.node.documents.DisruptionDocuments;
import io.bwbroker.node.http.ApiCall;
import io.bwbroker.node.http.Query;
import io.bwbroker.node.http.Route;
import io.bwbroker.node.http.RouteTable;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.proto.Event;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The long-polled event feeds. */
record EventRoutes(BrokerService broker) {
    void addTo(RouteTable routes) {
        routes.add(new Route("GET", "/v1/events", CUSTOMER, this::listEvents)
                .withQueryParameters("after", Route.WAIT_PARAMETER));
        routes.add(new Route("GET", "/v1/domain/events", OPERATOR, this::listEvents)
                .withQueryParameters("after", Route.WAIT_PARAMETER));
    }

    private void listEvents(ApiCall call) {
        Query query = call.parseQuery();
        pollEvents(
                call,
                query.getInteger("after", 0, Long.MAX_VALUE - 1, 0),
                query.getInteger(Route.WAIT_PARAMETER, 0, Route.MAX_WAIT_S, 0) * 1000,
                false);
    }

    /** The broker waits for less than a poll may. A failover ends a poll that has already found the feed empty. */
    private void pollEvents(ApiCall call, long afterSeq, long waitMs, boolean repeated) {
        call.<List<Event>>callBroker(
                callback -> broker.listEvents(
                        call.getCredential().getCustomer(), afterSeq, waitMs - getElapsedMs(call), callback),
                events -> {
                    if (events.isEmpty() && getElapsedMs(call) < waitMs) {
                        pollEvents(call, afterSeq, waitMs, true);
                    } else {
                        sendEvents(call, events, afterSeq);
                    }
                },
                failure -> {
                    if (repeated) {
                        sendEvents(call, List.of(), afterSeq);
                    } else {
                        call.fail(failure);
                    }
                });
    }

    private static void sendEvents(ApiCall call, List<Event> events, long afterSeq) {
        call.respond(Response.createJson(200, json -> DisruptionDocuments.writeEvents(json, events, afterSeq)));
    }

    private static long getElapsedMs(ApiCall call) {
        return TimeUnit.NANOSECONDS.toMillis(call.getElapsedNanos());
    }
}
