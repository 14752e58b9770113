package io.bwbroker.node.routes;

import static io.bwbroker.node.http.Route.Access.OPERATOR;

import io.bwbroker.core.api.BrokerService;
import io.bwbroker.node.documents.DisruptionDocuments;
import io.bwbroker.node.http.ApiCall;
import io.bwbroker.node.http.Route;
import io.bwbroker.node.http.RouteTable;
import io.bwbroker.node.http.listing.Listings;
import io.bwbroker.node.http.listing.OutageListing;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.node.json.Json;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.WriteOffResult;
import io.netty.handler.codec.http.HttpHeaderValues;

/** The operator calls that affect committed reservations: outages, terminations and write-offs. */
record DisruptionRoutes(BrokerService broker, Listings listings) {
    private static final String OUTAGE_PATTERN = "/v1/domain/outages/{id}";

    void addTo(RouteTable routes) {
        routes.add(new Route("GET", "/v1/domain/outages", OPERATOR, DisruptionRoutes::listOutages));
        routes.add(new Route("PUT", OUTAGE_PATTERN, OPERATOR, this::putOutage));
        routes.add(new Route("GET", OUTAGE_PATTERN, OPERATOR, this::getOutage));
        routes.add(new Route("DELETE", OUTAGE_PATTERN, OPERATOR, this::withdrawOutage).withoutRepetition());
        routes.add(new Route("POST", "/v1/domain/terminations", OPERATOR, this::terminateReservation));
        routes.add(new Route("POST", "/v1/domain/write-offs", OPERATOR, this::writeOff));
    }

    private static void listOutages(ApiCall call) {
        call.read(
                view -> view.getConfig().getOutagesList().stream()
                        .filter(outage -> !outage.hasWithdrawnAtS())
                        .toList(),
                outages -> call.respond(Response.createJson(
                        200, json -> Json.writeObjects(json, "outages", outages, DisruptionDocuments::writeOutage))));
    }

    private void putOutage(ApiCall call) {
        Outage outage = DisruptionDocuments.parseOutage(call.getParameter(), call.getBody());
        call.<Outage>callBrokerInline(
                callback -> broker.putOutage(call.getCredential().getId(), outage, callback),
                status -> sendStatus(call, status));
    }

    private void getOutage(ApiCall call) {
        String id = call.getParameter();
        call.<Outage>callBrokerInline(callback -> broker.getOutage(id, callback), status -> sendStatus(call, status));
    }

    private void withdrawOutage(ApiCall call) {
        String id = call.getParameter();
        call.<Boolean>callBroker(
                callback -> broker.withdrawOutage(call.getCredential().getId(), id, callback),
                _ -> call.respond(Response.createJson(200, json -> json.writeStringField("id", id))));
    }

    private void terminateReservation(ApiCall call) {
        DisruptionDocuments.Order order = DisruptionDocuments.parseOrder("reservation_id", call.getBody());
        call.<Termination>callBroker(
                callback -> broker.terminate(call.getCredential().getId(), order.subject(), order.reason(), callback),
                termination -> call.respond(Response.createJson(
                        termination.getComplete() ? 200 : 202,
                        json -> DisruptionDocuments.writeTermination(json, termination))));
    }

    private void writeOff(ApiCall call) {
        DisruptionDocuments.Order order = DisruptionDocuments.parseOrder("neighbour", call.getBody());
        call.<WriteOffResult>callBroker(
                callback -> broker.writeOff(call.getCredential().getId(), order.subject(), order.reason(), callback),
                result -> call.respond(Response.createJson(
                        result.getComplete() ? 200 : 202,
                        json -> DisruptionDocuments.writeWriteOff(json, order.subject(), result))));
    }

    private void sendStatus(ApiCall call, Outage outage) {
        listings.streamSnapshot(call, HttpHeaderValues.APPLICATION_JSON, history -> new OutageListing(history, outage));
    }
}
