package io.bwbroker.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.client.Transport.HttpCall;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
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

    private static final int MAX_LOOKUP_SIZE = 1_500;

    private record TransitLookupResult(List<String> requestIds) {}

    private final Transport transport;
    private volatile Consumer<Directory> directoryListener = _ -> {};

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
        return reserveGroup(groupId, requestsById, Map.of());
    }

    /** Confirms all of {@code requestsById} and applies all of {@code revisionsByFeedId}, or changes nothing. */
    public Group reserveGroup(
            String groupId, Map<String, ReservationRequest> requestsById, Map<String, FeedRevision> revisionsByFeedId) {
        ObjectNode body = Json.MAPPER.createObjectNode();
        requestsById.forEach((requestId, request) -> body.withArrayProperty("reservations")
                .add(Json.MAPPER.<ObjectNode>valueToTree(request).put("request_id", requestId)));
        revisionsByFeedId.forEach((feedId, revision) ->
                body.withArrayProperty("revisions").add(revision.toJson().put("feed_id", feedId)));
        return put(createGroupPath(groupId), body, Group.class);
    }

    /** Here and in the other feed calls, {@code feedId} may be the request ID of any confirmed reservation of the feed. */
    public Optional<Feed> getFeed(String feedId) {
        return find(createFeedPath(feedId), Feed.class);
    }

    /** Changes the whole feed or nothing. {@code revisionId} is the idempotency key, and is unique within the feed. */
    public RevisionResult reviseFeed(String feedId, String revisionId, FeedRevision revision) {
        return put(createRevisionPath(feedId, revisionId), revision, RevisionResult.class);
    }

    /** Returns the outcome of a revision, which may be pending, or nothing if the origin has no record of it. */
    public Optional<RevisionResult> getRevision(String feedId, String revisionId) {
        return find(createRevisionPath(feedId, revisionId), RevisionResult.class);
    }

    /** Returns the charges and credits of {@code revision} in sum, with the path of its first new reservation, if any. */
    public Quote quoteRevision(String feedId, FeedRevision revision) {
        return send(new HttpCall("POST", createFeedPath(feedId) + "/quotes", revision, true), Quote.class);
    }

    /** Releases every reservation of the feed, and returns once every domain has done so. */
    public Feed releaseFeed(String feedId) {
        return send(new HttpCall("DELETE", createFeedPath(feedId), null, true), Feed.class);
    }

    /** Returns the credits that releasing the feed would give now. */
    public Refund getFeedRefund(String feedId) {
        return send(HttpCall.get(createFeedPath(feedId) + "/refund"), Refund.class);
    }

    /** As {@link #listPage}. {@code filter} applies to the feed's own fields, and its {@code outcome} must be null. */
    public FeedPage listFeedPage(ReservationFilter filter, @Nullable String after, int limit) {
        return send(createListingCall("/v1/feeds", filter, after, limit), FeedPage.class);
    }

    /** Returns all matching feeds, released ones included. Pages are fetched as the stream is consumed. */
    public Stream<Feed> listFeeds(ReservationFilter filter) {
        return Stream.iterate(
                        listFeedPage(filter, null, MAX_PAGE_SIZE),
                        Objects::nonNull,
                        page -> page.next() == null ? null : listFeedPage(filter, page.next(), MAX_PAGE_SIZE))
                .flatMap(page -> page.feeds().stream());
    }

    public Optional<Group> getGroup(String groupId) {
        return find(createGroupPath(groupId), Group.class);
    }

    /** Returns the credits that releasing a confirmed reservation would give now. */
    public Refund getRefund(String requestId) {
        return send(HttpCall.get(createPath(requestId) + "/refund"), Refund.class);
    }

    /** Returns where the setup has spent its time, unless the origin no longer knows. */
    public Optional<SetupTrace> getSetupTrace(String requestId) {
        return find(createPath(requestId) + "/trace", SetupTrace.class);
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

    /** Returns those of {@code requestIds} at the domain {@code origin} that this client's domain holds, carries or has carried. */
    public Set<String> lookUpTransit(String origin, Collection<String> requestIds) {
        Set<String> foundIds = new HashSet<>();
        requestIds.stream().gather(Gatherers.windowFixed(MAX_LOOKUP_SIZE)).forEach(batch -> {
            HttpCall call =
                    new HttpCall("POST", "/v1/transit-lookups", Map.of("origin", origin, "request_ids", batch), true);
            foundIds.addAll(send(call, TransitLookupResult.class).requestIds());
        });
        return foundIds;
    }

    /** Returns up to {@code limit} reservations after the cursor {@code after}, which is null for the first page. */
    public ReservationPage listPage(ReservationFilter filter, @Nullable String after, int limit) {
        return send(createListingCall("/v1/reservations", filter, after, limit), ReservationPage.class);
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
        Directory directory = send(HttpCall.get("/v1/directory"), Directory.class);
        directoryListener.accept(directory);
        return directory;
    }

    /** {@code listener} receives each directory that this origin sends, on the calling thread. */
    public void setDirectoryListener(Consumer<Directory> listener) {
        directoryListener = listener;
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

    private static HttpCall createListingCall(
            String collection, ReservationFilter filter, @Nullable String after, int limit) {
        StringBuilder path = new StringBuilder(collection + "?limit=" + limit);
        if (after != null) {
            path.append("&after=").append(Transport.encode(after));
        }
        Json.MAPPER
                .valueToTree(filter)
                .properties()
                .forEach(field -> path.append("&" + field.getKey() + "="
                        + Transport.encode(field.getValue().asText())));
        return HttpCall.get(path.toString());
    }

    private static String createRevisionPath(String feedId, String revisionId) {
        return createFeedPath(feedId) + "/revisions/" + Transport.encode(revisionId);
    }

    private static String createFeedPath(String feedId) {
        return "/v1/feeds/" + Transport.encode(feedId);
    }

    private static String createGroupPath(String groupId) {
        return "/v1/groups/" + Transport.encode(groupId);
    }

    private static String createPath(String requestId) {
        return "/v1/reservations/" + Transport.encode(requestId);
    }
}
