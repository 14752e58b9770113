package io.bwbroker.client;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A customer's clients for several origins. It sends each request to the domain of its source site. Thread-safe. */
public final class FederationClient implements AutoCloseable {
    /** How long one domain may take to send the directory before the next is asked too. */
    private static final long DIRECTORY_HEDGE_DELAY_MS = 1500;

    private final SortedMap<String, BrokerClient> clientsByOrigin;
    private final Map<String, String> originsBySite;
    private @Nullable Directory directory;

    /** Closing this client closes those in {@code clientsByOrigin}. */
    public FederationClient(Map<String, BrokerClient> clientsByOrigin) {
        this(clientsByOrigin, Map.of());
    }

    /** The directory is consulted only for a site that {@code knownOriginsBySite} lacks. */
    public FederationClient(Map<String, BrokerClient> clientsByOrigin, Map<String, String> knownOriginsBySite) {
        if (clientsByOrigin.isEmpty()) {
            throw new IllegalArgumentException("clientsByOrigin is empty");
        }
        this.clientsByOrigin = Collections.unmodifiableSortedMap(new TreeMap<>(clientsByOrigin));
        this.originsBySite = new ConcurrentHashMap<>(knownOriginsBySite);
    }

    public SortedMap<String, BrokerClient> getClientsByOrigin() {
        return clientsByOrigin;
    }

    public BrokerClient getClient(String origin) {
        BrokerClient client = clientsByOrigin.get(origin);
        if (client == null) {
            throw new BrokerException("there is no customer token for domain " + origin);
        }
        return client;
    }

    /** Returns the ID of the domain that {@code site} is attached to. */
    public String findOrigin(String site) {
        return originsBySite.computeIfAbsent(
                site,
                _ -> getDirectory().sites().stream()
                        .filter(candidate -> candidate.id().equals(site))
                        .findFirst()
                        .orElseThrow(() -> new BrokerException("site '" + site + "' is not in the directory"))
                        .domain());
    }

    /** {@code request} needs a source. Send an extension through {@link #getClient} for its origin. */
    public Reservation reserve(String requestId, ReservationRequest request) {
        return selectClient(request).reserve(requestId, request);
    }

    public CompletableFuture<Reservation> reserveAsync(String requestId, ReservationRequest request) {
        return BrokerClient.runAsync(() -> reserve(requestId, request));
    }

    public Quote quote(ReservationRequest request) {
        return selectClient(request).quote(request);
    }

    /** Asks every origin for {@code requestId}. IDs are unique per origin only, so several may know it. */
    public List<Reservation> findReservations(String requestId) {
        return callAllOrigins(client -> client.get(requestId)).values().stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** Runs {@code call} for all origins concurrently and returns the results by origin. It fails if one fails. */
    public <T> SortedMap<String, T> callAllOrigins(Function<BrokerClient, T> call) {
        Map<String, CompletableFuture<T>> futures = new TreeMap<>();
        clientsByOrigin.forEach(
                (origin, client) -> futures.put(origin, BrokerClient.runAsync(() -> call.apply(client))));
        SortedMap<String, T> results = new TreeMap<>();
        futures.forEach((origin, future) -> results.put(origin, join(future)));
        return results;
    }

    /** Returns the directory of the first origin that answers. It is fetched once. */
    public synchronized Directory getDirectory() {
        if (directory == null) {
            directory = fetchDirectory();
        }
        return directory;
    }

    @Override
    public void close() {
        clientsByOrigin.values().forEach(BrokerClient::close);
    }

    private Directory fetchDirectory() {
        CompletableFuture<Directory> firstResult = new CompletableFuture<>();
        CompletableFuture<?> allAttempts = CompletableFuture.completedFuture(null);
        long hedgeDelayMs = DIRECTORY_HEDGE_DELAY_MS;
        for (BrokerClient client : clientsByOrigin.values()) {
            CompletableFuture<?> attempt = client.getDirectoryAsync().thenAccept(firstResult::complete);
            allAttempts = CompletableFuture.allOf(allAttempts, attempt);
            CompletableFuture.anyOf(firstResult, attempt.exceptionally(_ -> null))
                    .completeOnTimeout(true, hedgeDelayMs, TimeUnit.MILLISECONDS)
                    .join();
            if (firstResult.isDone()) {
                break;
            }
            hedgeDelayMs /= 2;
        }
        join(CompletableFuture.anyOf(firstResult, allAttempts));
        return firstResult.join();
    }

    private BrokerClient selectClient(ReservationRequest request) {
        String source = request.source();
        if (source == null) {
            throw new IllegalArgumentException("the request has no source from which to select the origin");
        }
        return getClient(findOrigin(source));
    }

    private static <T> T join(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }
}
