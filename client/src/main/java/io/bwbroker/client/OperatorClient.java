package io.bwbroker.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import io.bwbroker.client.Transport.HttpCall;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscribers;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An operator's client for one domain. It retries and fails as {@link BrokerClient} does. Thread-safe. */
public final class OperatorClient implements AutoCloseable {
    /** {@code version} is null before release 0.5.0. */
    public record NodeStatus(
            String node,
            String domain,
            String role,
            @Nullable String leader,
            boolean ready,
            @Nullable String version) {}

    public record LinkLoad(String id, long capacityMbps, long peakCommittedMbps, long peakTotalMbps) {}

    public record WriteOff(String neighbour, long holdCount, long allocationCount) {}

    public record Hold(String reservationId, List<String> links, long mbps, Instant start, Instant end, long ageMs) {}

    public record Allocation(String reservationId, List<String> links, long mbps, Instant start, Instant end) {}

    public record Decision(
            long seq,
            String reservationId,
            String attempt,
            String decision,
            @Nullable String reason,
            @Nullable String detail,
            Instant time) {}

    /**
     * A charge, or a credit to {@code payer} or its adjustment.
     *
     * @param downstreamDomain null in the last domain of the path
     * @param downstreamBillingTime that of {@code downstreamMicros} in {@code downstreamDomain}; null if it equals {@code billingTime}
     */
    public record LedgerEntry(
            long seq,
            String reservationId,
            long amountMicros,
            @JsonAlias("payee") String payer,
            long downstreamMicros,
            @Nullable String downstreamDomain,
            Instant time,
            Instant billingTime,
            @Nullable Instant downstreamBillingTime) {}

    private final DomainEndpoint endpoint;
    private final Transport transport;

    public OperatorClient(DomainEndpoint endpoint, String token) {
        this(endpoint, token, BrokerClient.DEFAULT_TIMEOUT);
    }

    /** {@code timeout} limits each call with its retries, and each period without data in a listing. */
    public OperatorClient(DomainEndpoint endpoint, String token, Duration timeout) {
        this.endpoint = endpoint;
        this.transport = new Transport(endpoint, token, timeout);
    }

    public DomainEndpoint getEndpoint() {
        return endpoint;
    }

    public List<LinkLoad> listLinks() {
        return list("/v1/domain/links", LinkLoad.class);
    }

    public List<Hold> listHolds() {
        return list("/v1/domain/holds", Hold.class);
    }

    public List<Allocation> listAllocations() {
        return list("/v1/domain/allocations", Allocation.class);
    }

    public void forEachDecision(long afterSeq, Consumer<Decision> consumer) {
        forEachLine("/v1/domain/decisions?after=" + afterSeq, Decision.class, consumer);
    }

    public void forEachCharge(long afterSeq, Consumer<LedgerEntry> consumer) {
        forEachLine("/v1/domain/charges?after=" + afterSeq, LedgerEntry.class, consumer);
    }

    public void forEachCredit(long afterSeq, Consumer<LedgerEntry> consumer) {
        forEachLine("/v1/domain/credits?after=" + afterSeq, LedgerEntry.class, consumer);
    }

    /** Their amounts are added to those of the credits, and can be negative. A domain whose release has no such listing has none. */
    public void forEachAdjustment(long afterSeq, Consumer<LedgerEntry> consumer) {
        try {
            forEachLine("/v1/domain/adjustments?after=" + afterSeq, LedgerEntry.class, consumer);
        } catch (RejectedException rejection) {
            if (rejection.getStatusCode() != 404) {
                throw rejection;
            }
        }
    }

    /** Returns all lines of the newline-delimited listing at {@code path}. */
    public <T> List<T> list(String path, Class<T> lineType) {
        List<T> lines = new ArrayList<>();
        forEachLine(path, lineType, lines::add);
        return lines;
    }

    /** Streams the listing at {@code path}. A listing that breaks off throws {@link BrokerException}. */
    public <T> void forEachLine(String path, Class<T> lineType, Consumer<T> consumer) {
        readListing(path, input -> {
            try (JsonParser parser = Json.MAPPER.createParser(input)) {
                ObjectReader reader = Json.MAPPER.readerFor(lineType);
                while (parser.nextToken() != null) {
                    consumer.accept(reader.readValue(parser));
                }
            }
        });
    }

    /** Writes the listing at {@code path} to {@code output} unparsed. If it breaks off or a write fails, it throws {@link BrokerException}. */
    public void copyListing(String path, OutputStream output) {
        readListing(path, input -> input.transferTo(output));
    }

    private interface ListingReader {
        void read(InputStream input) throws IOException;
    }

    private void readListing(String path, ListingReader reader) {
        HttpResponse<Object> response = transport.send(
                HttpCall.get(path),
                head -> head.statusCode() == 200
                        ? BodySubscribers.mapping(BodySubscribers.ofInputStream(), body -> body)
                        : BodySubscribers.mapping(BodySubscribers.ofByteArray(), body -> body));
        if (!(response.body() instanceof InputStream body)) {
            throw transport.createRejection(response);
        }
        try (InputStream input = addReadTimeout(body)) {
            reader.read(input);
        } catch (IOException failure) {
            throw new BrokerException(
                    "the listing " + path + " of domain " + endpoint.id() + " is incomplete: " + failure, failure);
        }
    }

    /**
     * Calls any endpoint that answers with one JSON value; an empty response gives a missing node. A POST is not
     * repeated once a node may have acted on it.
     *
     * @param path starts with a slash, and is already URL-encoded
     * @param body a {@link JsonNode}, map or record, or null for none
     */
    public JsonNode call(String method, String path, @Nullable Object body) {
        byte[] response =
                transport.requireSuccess(transport.send(new HttpCall(method, path, body, !method.equals("POST"))));
        return response.length == 0 ? Json.MAPPER.missingNode() : Json.read(response, JsonNode.class);
    }

    /** Ends a reservation that crosses this domain, and returns once every domain has. It can be repeated. */
    public void terminateReservation(String reservationId, String reason) {
        transport.requireSuccess(transport.send(new HttpCall(
                "POST", "/v1/domain/terminations", Map.of("reservation_id", reservationId, "reason", reason), true)));
    }

    /** Frees the holds and allocations of a neighbour that will not return. A repetition joins a write-off in progress. */
    public WriteOff writeOffNeighbour(String neighbour, String reason) {
        HttpCall call =
                new HttpCall("POST", "/v1/domain/write-offs", Map.of("neighbour", neighbour, "reason", reason), true);
        return Json.read(transport.requireSuccess(transport.send(call)), WriteOff.class);
    }

    public EventFeed<AllocationEvent> getEvents() {
        return new EventFeed<>(transport, "/v1/domain/events", AllocationEvent.class);
    }

    public Directory getDirectory() {
        return Json.read(transport.requireSuccess(transport.send(HttpCall.get("/v1/directory"))), Directory.class);
    }

    /** Asks the one node {@code nodeUrl}, without a retry. It works with any token. */
    public NodeStatus getStatus(URI nodeUrl) {
        return Json.read(transport.getFromNode(nodeUrl, "/v1/status"), NodeStatus.class);
    }

    /** Returns the Prometheus text of the one node {@code nodeUrl}, without a retry. */
    public String getMetrics(URI nodeUrl) {
        return new String(transport.getFromNode(nodeUrl, "/metrics"), UTF_8);
    }

    /** As {@link #getMetrics}, with the metrics of links, outages and feeds. */
    public String getDomainMetrics(URI nodeUrl) {
        return new String(transport.getFromNode(nodeUrl, "/v1/domain/metrics"), UTF_8);
    }

    @Override
    public void close() {
        transport.close();
    }

    /** Closes {@code body}, which fails the blocked read, if a paused node sends nothing for the timeout. */
    private InputStream addReadTimeout(InputStream body) {
        return new FilterInputStream(body) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                CompletableFuture<Boolean> timedOut = new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, transport.getTimeout().toMillis(), MILLISECONDS);
                timedOut.thenAccept(expired -> {
                    if (expired) {
                        closeBody();
                    }
                });
                try {
                    return super.read(buffer, offset, length);
                } finally {
                    timedOut.complete(false);
                }
            }

            private void closeBody() {
                try {
                    body.close();
                } catch (IOException failure) {
                    throw new UncheckedIOException(failure);
                }
            }
        };
    }
}
