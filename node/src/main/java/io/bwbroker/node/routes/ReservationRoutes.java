package io.bwbroker.node.routes;

import static io.bwbroker.node.http.Route.Access.CUSTOMER;

import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.DomainView;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.SetupTrace;
import io.bwbroker.node.documents.DocumentContext;
import io.bwbroker.node.documents.ReservationDocuments;
import io.bwbroker.node.documents.ReservationRequests;
import io.bwbroker.node.documents.TraceDocuments;
import io.bwbroker.node.http.ApiCall;
import io.bwbroker.node.http.ApiCounters;
import io.bwbroker.node.http.Route;
import io.bwbroker.node.http.RouteTable;
import io.bwbroker.node.http.listing.Listings;
import io.bwbroker.node.http.listing.ReservationPage;
import io.bwbroker.node.http.listing.ReservationQuery;
import io.bwbroker.node.http.listing.TransitLookup;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.util.List;
import java.util.function.Consumer;

/** The calls of customers. */
public final class ReservationRoutes {
    private static final String RESERVATION_PATTERN = "/v1/reservations/{request_id}";
    private static final String GROUP_PATTERN = "/v1/groups/{group_id}";
    private static final int MAX_BULK_BODY_BYTES = 256 << 10;

    private final BrokerService broker;
    private final DocumentContext.Factory contexts;
    private final ApiCounters counters;
    private final Listings listings;

    public ReservationRoutes(
            DocumentContext.Factory contexts, BrokerService broker, ApiCounters counters, Listings listings) {
        this.broker = broker;
        this.contexts = contexts;
        this.counters = counters;
        this.listings = listings;
    }

    public void addTo(RouteTable routes) {
        routes.add(Route.createWithParser(
                "PUT", RESERVATION_PATTERN, CUSTOMER, ReservationRequests::parseRequest, this::putReservation));
        routes.add(new Route("GET", RESERVATION_PATTERN, CUSTOMER, this::getReservation));
        routes.add(new Route("DELETE", RESERVATION_PATTERN, CUSTOMER, this::releaseReservation)
                .withPriority(Route.Priority.HIGH)
                .withShedListener(call -> recordShedRelease(broker, call, /* isFeed= */ false)));
        routes.add(Route.createWithParser(
                        "POST", "/v1/quotes", CUSTOMER, ReservationRequests::parseRequest, this::createQuote)
                .withEffect(Route.Effect.READ)
                .withPriority(Route.Priority.LOW));
        routes.add(new Route(
                        "GET", "/v1/reservations", CUSTOMER, call -> listPage(call, ReservationPage.Kind.RESERVATIONS))
                .withQueryParameters(
                        "after", "limit", "outcome", "state", "source", "destination", "label", "from", "to"));
        routes.add(new Route("GET", "/v1/feeds", CUSTOMER, call -> listPage(call, ReservationPage.Kind.FEEDS))
                .withQueryParameters("after", "limit", "state", "source", "destination", "label", "from", "to"));
        routes.add(new Route("GET", RESERVATION_PATTERN + "/refund", CUSTOMER, this::getRefund));
        routes.add(new Route("GET", RESERVATION_PATTERN + "/trace", CUSTOMER, this::getTrace)
                .withPriority(Route.Priority.LOW));
        routes.add(
                Route.createWithParser("PUT", GROUP_PATTERN, CUSTOMER, ReservationRequests::parseGroup, this::putGroup)
                        .withMaxBodyBytes(MAX_BULK_BODY_BYTES));
        routes.add(new Route("GET", GROUP_PATTERN, CUSTOMER, this::getGroup));
        routes.add(Route.createWithParser(
                        "POST", "/v1/transit-lookups", CUSTOMER, TransitLookup::parse, this::lookUpTransit)
                .withEffect(Route.Effect.READ)
                .withMaxBodyBytes(MAX_BULK_BODY_BYTES)
                .withPriority(Route.Priority.LOW));
    }

    private void putReservation(ApiCall call, ReservationRequest request) {
        String requestId = call.getParameter();
        call.<Reservation>callBroker(
                callback -> broker.reserve(getCustomer(call), requestId, request, callback), reservation -> {
                    counters.countSetup(reservation, call.getStartNanos(), System.nanoTime());
                    sendDocument(call, getStatus(ReservationDocuments.getOutcome(reservation)), reservation);
                });
    }

    private void putGroup(ApiCall call, ReservationRequests.GroupRequest body) {
        String groupId = call.getParameter();
        call.<GroupStatus>callBroker(
                callback ->
                        broker.reserveGroup(getCustomer(call), groupId, body.requests(), body.revisions(), callback),
                group -> {
                    group.getReservationsList()
                            .forEach(member -> counters.countSetup(member, call.getStartNanos(), System.nanoTime()));
                    sendGroup(call, getStatus(ReservationDocuments.getOutcome(group)), group);
                });
    }

    private void getGroup(ApiCall call) {
        String groupId = call.getParameter();
        call.<GroupStatus>callBroker(
                callback -> broker.getGroup(getCustomer(call), groupId, callback),
                group -> sendGroup(call, 200, group));
    }

    private void getRefund(ApiCall call) {
        String requestId = call.getParameter();
        call.<Reservation>callBroker(
                callback -> broker.quoteRelease(getCustomer(call), requestId, callback),
                reservation ->
                        call.respondJson(200, json -> ReservationDocuments.writeCredits(json, List.of(reservation))));
    }

    private void getTrace(ApiCall call) {
        String requestId = call.getParameter();
        call.<SetupTrace>callBroker(
                callback -> broker.traceSetup(getCustomer(call), requestId, callback),
                trace -> call.respondJson(200, json -> TraceDocuments.writeTrace(json, trace)));
    }

    private void sendGroup(ApiCall call, int status, GroupStatus group) {
        if (group.getReservationsList().stream().anyMatch(Reservation::getNeverConfirmed)) {
            sendWrittenOff(call);
            return;
        }
        DocumentContext context = contexts.createContext(broker.getLocalView());
        call.respondJson(
                status, countRows(group), group, json -> ReservationDocuments.writeGroup(json, context, group));
    }

    static int getStatus(String outcome) {
        return switch (outcome) {
            case ReservationDocuments.CONFIRMED -> 201;
            case ReservationDocuments.REFUSED -> 409;
            default -> 202;
        };
    }

    private void getReservation(ApiCall call) {
        fetchReservation(call, reservation -> sendDocument(call, 200, reservation));
    }

    private void releaseReservation(ApiCall call) {
        String requestId = call.getParameter();
        call.<Reservation>callBroker(
                callback -> broker.release(getCustomer(call), requestId, call.getElapsedMs(), callback),
                reservation -> sendDocument(call, reservation.getReleasePending() ? 202 : 200, reservation),
                failure -> {
                    if (failure.kind() == Reply.Kind.CONFLICT) {
                        fetchReservation(call, reservation -> resolveReleaseConflict(call, reservation, failure));
                    } else {
                        call.fail(failure);
                    }
                });
    }

    static void recordShedRelease(BrokerService broker, ApiCall call, boolean isFeed) {
        String requestId = call.getParameter();
        call.callBroker(_ -> broker.recordShedRelease(getCustomer(call), requestId, isFeed), _ -> {});
    }

    /** A reservation that was confirmed between the two broker calls can now be released. */
    private void resolveReleaseConflict(ApiCall call, Reservation reservation, Reply.Failure<?> conflict) {
        if (ReservationDocuments.getOutcome(reservation).equals(ReservationDocuments.CONFIRMED)) {
            call.retry(Response.createProblem(503, conflict.detail()));
        } else {
            sendDocument(call, 409, reservation);
        }
    }

    private void createQuote(ApiCall call, ReservationRequest request) {
        call.<Reservation>callBroker(callback -> broker.quote(getCustomer(call), request, callback), quote -> {
            DocumentContext context = contexts.createContext(broker.getLocalView());
            call.respondJson(200, json -> ReservationDocuments.writeQuote(json, context, quote));
        });
    }

    private void listPage(ApiCall call, ReservationPage.Kind kind) {
        ReservationQuery query = ReservationQuery.parse(call.parseQuery(), kind);
        String customer = getCustomer(call);
        call.<Long>callBrokerInline(callback -> broker.awaitReservationListing(customer, callback), nowMs -> {
            DocumentContext context = contexts.createContext(broker.getLocalView(), nowMs);
            listings.streamSnapshot(
                    call,
                    HttpHeaderValues.APPLICATION_JSON,
                    history -> new ReservationPage(kind, history, context, customer, query));
        });
    }

    private void lookUpTransit(ApiCall call, TransitLookup lookup) {
        String customer = getCustomer(call);
        call.<Long>callBrokerInline(
                callback -> broker.read(DomainView::getTimeMs, callback),
                _ -> listings.streamSnapshot(
                        call, HttpHeaderValues.APPLICATION_JSON, history -> lookup.createSource(history, customer)));
    }

    private void fetchReservation(ApiCall call, Consumer<Reservation> onFound) {
        String requestId = call.getParameter();
        call.callBroker(callback -> broker.getReservation(getCustomer(call), requestId, callback), onFound);
    }

    private void sendDocument(ApiCall call, int status, Reservation reservation) {
        if (reservation.getNeverConfirmed()) {
            sendWrittenOff(call);
            return;
        }
        DocumentContext context = contexts.createContext(broker.getLocalView());
        call.respondJson(status, json -> ReservationDocuments.writeReservation(json, context, reservation));
    }

    static void sendWrittenOff(ApiCall call) {
        call.respond(
                Response.createProblem(
                        410,
                        "a carrier on the path was written off before the outcome was established; nothing stays booked, and every charge is credited"));
    }

    private static String getCustomer(ApiCall call) {
        return call.getCredential().getCustomer();
    }

    static int countRows(GroupStatus group) {
        return group.getReservationsCount()
                + group.getFeedsList().stream()
                        .mapToInt(FeedStatus::getReservationsCount)
                        .sum();
    }
}
