package io.bwbroker.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.client.Transport.HttpCall;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A customer's client for one origin domain. Thread-safe.
 *
 * <p>Each call is repeated, with the same request ID and across the domain's nodes, until its answer is final. It throws
 * {@link OutcomeUnknownException} if that takes longer than the timeout, and {@link RejectedException} if the broker
 * rejects it.
 */
public final class BrokerClient implements AutoCloseable {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
    public static final int MAX_PAGE_SIZE = 1000;

    private final Transport transport;

    public BrokerClient(DomainEndpoint origin, String token) {
        this(origin, token, DEFAULT_TIMEOUT);
    }

    /** {@code timeout} limits each call, with all its retries. */
    public BrokerClient(DomainEndpoint origin, String token, Duration timeout) {
        this.transport = new Transport(origin, token, timeout);
    }

    /** Returns a confirmed or a refused reservation, never a pending one. */
    public Reservation reserve(String requestId, ReservationRequest request) {
        return put(createPath(requestId), request, Reservation.class);
    }

    /** Confirms all of {@code requestsById} or none, and returns the final outcome. */
    public Group reserveGroup(String groupId, Map<String, ReservationRequest> requestsById) {
        List<ObjectNode> members = requestsById.entrySet().stream()
                .map(member ->
                        Json.MAPPER.<ObjectNode>valueToTree(member.getValue()).put("request_id", member.getKey()))
                .toList();
        return put(createGroupPath(groupId), Map.of("reservations", members), Group.class);
    }

    public Optional<Group> getGroup(String groupId) {
        return find(createGroupPath(groupId), Group.class);
    }

    /** Returns the credits that releasing a confirmed reservation would give now. */
    public Refund getRefund(String requestId) {
        return send(HttpCall.get(createPath(requestId) + "/refund"), Refund.class);
    }

    /** Reserves {@code duration} after {@code extendedRequestId} or its latest extension, as {@code requestId}. */
    public Reservation extend(String requestId, String extendedRequestId, Duration duration) {
        return reserve(
                requestId,
                ReservationRequest.extending(extendedRequestId)
                        .duration(duration)
                        .build());
    }

    /** Returns the reservation, which may be pending, or nothing if the origin has no record of {@code requestId}. */
    public Optional<Reservation> get(String requestId) {
        return find(createPath(requestId), Reservation.class);
    }

    /** Releases the rest of a confirmed reservation, and returns once every domain has done so. */
    public Reservation release(String requestId) {
        HttpResponse<byte[]> response;
        try {
            response = transport.send(new HttpCall("DELETE", createPath(requestId), null, true));
        } catch (OutcomeUnknownException failure) {
            throw explainSlowRelease(requestId, failure);
        }
        if (response.statusCode() == 409) {
            throw new RejectedException(409, requestId + " is pending or refused, so it cannot be released");
        }
        return Json.read(transport.requireSuccess(response), Reservation.class);
    }

    public Quote quote(ReservationRequest request) {
        return send(new HttpCall("POST", "/v1/quotes", request, true), Quote.class);
    }

    /** Returns up to {@code limit} reservations after the cursor {@code after}, which is null for the first page. */
    public ReservationPage listPage(ReservationFilter filter, @Nullable String after, int limit) {
        StringBuilder path = new StringBuilder("/v1/reservations?limit=" + limit);
        if (after != null) {
            path.append("&after=").append(Transport.encode(after));
        }
        Json.MAPPER
                .valueToTree(filter)
                .properties()
                .forEach(field -> path.append("&" + field.getKey() + "="
                        + Transport.encode(field.getValue().asText())));
        return send(HttpCall.get(path.toString()), ReservationPage.class);
    }

    /** Returns all matching reservations. Pages are fetched as the stream is consumed. */
    public Stream<Reservation> list(ReservationFilter filter) {
        return Stream.iterate(
                        listPage(filter, null, MAX_PAGE_SIZE),
                        Objects::nonNull,
                        page -> page.next() == null ? null : listPage(filter, page.next(), MAX_PAGE_SIZE))
                .flatMap(page -> page.reservations().stream());
    }

    public EventFeed<Event> getEvents() {
        return new EventFeed<>(transport, "/v1/events", Event.class);
    }

    public Directory getDirectory() {
        return send(HttpCall.get("/v1/directory"), Directory.class);
    }

    public CompletableFuture<Reservation> reserveAsync(String requestId, ReservationRequest request) {
        return runAsync(() -> reserve(requestId, request));
    }

    public CompletableFuture<Reservation> extendAsync(String requestId, String extendedRequestId, Duration duration) {
        return runAsync(() -> extend(requestId, extendedRequestId, duration));
    }

    public CompletableFuture<Optional<Reservation>> getAsync(String requestId) {
        return runAsync(() -> get(requestId));
    }

    public CompletableFuture<Reservation> releaseAsync(String requestId) {
        return runAsync(() -> release(requestId));
    }

    public CompletableFuture<Quote> quoteAsync(ReservationRequest request) {
        return runAsync(() -> quote(request));
    }

    public CompletableFuture<ReservationPage> listPageAsync(
            ReservationFilter filter, @Nullable String after, int limit) {
        return runAsync(() -> listPage(filter, after, limit));
    }

    public CompletableFuture<Directory> getDirectoryAsync() {
        return runAsync(this::getDirectory);
    }

    @Override
    public void close() {
        transport.close();
    }

    boolean hasAnswered() {
        return transport.hasAnswered();
    }

    static <T> CompletableFuture<T> runAsync(Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, Thread::startVirtualThread);
    }

    private <T> T send(HttpCall call, Class<T> responseType) {
        return Json.read(transport.requireSuccess(transport.send(call)), responseType);
    }

    /** An origin that reports the state "releasing" is healthy, and waits for another domain. */
    private OutcomeUnknownException explainSlowRelease(String requestId, OutcomeUnknownException failure) {
        return getAsync(requestId)
                .exceptionally(_ -> Optional.empty())
                .completeOnTimeout(Optional.empty(), 1, TimeUnit.SECONDS)
                .join()
                .filter(reservation -> "releasing".equals(reservation.state()))
                .map(reservation -> new OutcomeUnknownException(
                        "%s has recorded the release of %s, and completes it by itself once the carriers after it (%s) have all answered"
                                .formatted(
                                        reservation.getOrigin(),
                                        requestId,
                                        reservation.hops().stream()
                                                .skip(1)
                                                .map(Hop::domain)
                                                .collect(Collectors.joining(", "))),
                        failure))
                .orElse(failure);
    }

    private <T> T put(String path, Object body, Class<T> responseType) {
        HttpResponse<byte[]> response = transport.send(new HttpCall("PUT", path, body, true));
        return Json.read(
                response.statusCode() == 409 ? response.body() : transport.requireSuccess(response), responseType);
    }

    private <T> Optional<T> find(String path, Class<T> responseType) {
        HttpResponse<byte[]> response = transport.send(HttpCall.get(path));
        return response.statusCode() == 404
                ? Optional.empty()
                : Optional.of(Json.read(transport.requireSuccess(response), responseType));
    }

    private static String createGroupPath(String groupId) {
        return "/v1/groups/" + Transport.encode(groupId);
    }

    private static String createPath(String requestId) {
        return "/v1/reservations/" + Transport.encode(requestId);
    }
}
