package io.bwbroker.node.routes;

import static io.bwbroker.node.http.Route.Access.CUSTOMER;

import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.node.documents.DocumentContext;
import io.bwbroker.node.documents.FeedDocuments;
import io.bwbroker.node.documents.FeedRequests;
import io.bwbroker.node.documents.ReservationDocuments;
import io.bwbroker.node.http.ApiCall;
import io.bwbroker.node.http.Route;
import io.bwbroker.node.http.RouteTable;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;

/** The calls of customers about one feed. */
record FeedRoutes(DocumentContext.Factory contexts, BrokerService broker) {
    private static final String FEED_PATTERN = "/v1/feeds/{feed_id}";
    private static final String REVISION_PATTERN = FEED_PATTERN + "/revisions/{revision_id}";

    void addTo(RouteTable routes) {
        routes.add(new Route("GET", FEED_PATTERN, CUSTOMER, this::getFeed));
        routes.add(new Route("DELETE", FEED_PATTERN, CUSTOMER, this::releaseFeed)
                .withPriority(Route.Priority.HIGH)
                .withShedListener(call -> ReservationRoutes.recordShedRelease(broker, call, /* isFeed= */ true)));
        routes.add(new Route("GET", FEED_PATTERN + "/refund", CUSTOMER, this::getRefund));
        routes.add(Route.createWithParser(
                        "POST", FEED_PATTERN + "/quotes", CUSTOMER, FeedRequests::parseRevision, this::quoteRevision)
                .withEffect(Route.Effect.READ)
                .withPriority(Route.Priority.LOW));
        routes.add(Route.createWithParser(
                "PUT", REVISION_PATTERN, CUSTOMER, FeedRequests::parseRevision, this::putRevision));
        routes.add(new Route("GET", REVISION_PATTERN, CUSTOMER, this::getRevision));
    }

    private void getFeed(ApiCall call) {
        String feedId = call.getParameter();
        call.<FeedStatus>callBroker(
                callback -> broker.getFeed(getCustomer(call), feedId, callback), feed -> sendFeed(call, 200, feed));
    }

    private void releaseFeed(ApiCall call) {
        String feedId = call.getParameter();
        call.<FeedStatus>callBroker(
                callback -> broker.releaseFeed(getCustomer(call), feedId, call.getElapsedMs(), callback),
                feed -> {
                    boolean complete = feed.getReservationsList().stream()
                            .allMatch(member -> member.getPhase() == Reservation.Phase.RELEASED);
                    sendFeed(call, complete ? 200 : 202, feed);
                },
                failure -> {
                    if (failure.kind() != Reply.Kind.CONFLICT) {
                        call.fail(failure);
                        return;
                    }
                    call.<Reservation>callBroker(
                            callback -> broker.getReservation(getCustomer(call), feedId, callback), request -> {
                                if (request.getNeverConfirmed()) {
                                    ReservationRoutes.sendWrittenOff(call);
                                } else {
                                    call.fail(failure);
                                }
                            });
                });
    }

    private void getRefund(ApiCall call) {
        String feedId = call.getParameter();
        call.<FeedStatus>callBroker(
                callback -> broker.quoteFeedRelease(getCustomer(call), feedId, callback),
                feed -> call.respondJson(
                        200, json -> ReservationDocuments.writeCredits(json, feed.getReservationsList())));
    }

    private void quoteRevision(ApiCall call, FeedRevision revision) {
        String feedId = call.getParameter();
        call.<FeedStatus>callBroker(
                callback -> broker.quoteRevision(getCustomer(call), feedId, revision, callback), quote -> {
                    DocumentContext context = contexts.createContext(broker.getLocalView());
                    call.respondJson(200, json -> FeedDocuments.writeQuote(json, context, quote));
                });
    }

    private void putRevision(ApiCall call, FeedRevision revision) {
        String feedId = call.getParameter();
        String revisionId = call.getLastParameter();
        call.<GroupStatus>callBroker(
                callback -> broker.reviseFeed(getCustomer(call), feedId, revisionId, revision, callback),
                result -> sendRevision(
                        call, ReservationRoutes.getStatus(ReservationDocuments.getOutcome(result)), result));
    }

    private void getRevision(ApiCall call) {
        String feedId = call.getParameter();
        String revisionId = call.getLastParameter();
        call.<GroupStatus>callBroker(
                callback -> broker.getRevision(getCustomer(call), feedId, revisionId, callback),
                result -> sendRevision(call, 200, result));
    }

    private void sendFeed(ApiCall call, int status, FeedStatus feed) {
        DocumentContext context = contexts.createContext(broker.getLocalView());
        call.respondJson(
                status,
                feed.getReservationsCount(),
                feed,
                json -> FeedDocuments.writeFeed(json, context, new FeedState(feed)));
    }

    private void sendRevision(ApiCall call, int status, GroupStatus revision) {
        if (revision.getReservationsList().stream().anyMatch(Reservation::getNeverConfirmed)) {
            ReservationRoutes.sendWrittenOff(call);
            return;
        }
        DocumentContext context = contexts.createContext(broker.getLocalView());
        call.respondJson(
                status,
                ReservationRoutes.countRows(revision),
                revision,
                json -> FeedDocuments.writeRevision(json, context, revision));
    }

    private static String getCustomer(ApiCall call) {
        return call.getCredential().getCustomer();
    }
}
