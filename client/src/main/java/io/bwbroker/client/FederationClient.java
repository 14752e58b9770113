package io.bwbroker.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A customer's clients for several origins. It sends each request to the domain of its source site. Thread-safe. */
public final class FederationClient implements AutoCloseable {
    /** How long one domain may take to send the directory before the next is asked too. */
    private static final long DIRECTORY_HEDGE_DELAY_MS = 500;
    /** How long a domain without a known site may take to report sites that other domains have not imported yet. */
    private static final long UNKNOWN_SITES_TIMEOUT_MS = 500;

    private final SortedMap<String, BrokerClient> clientsByOrigin;
    private final Map<String, String> originsBySite;
    private @Nullable Directory directory;
    private @Nullable SortedSet<String> origins;

    /** The results of a call to every origin, by origin. Each origin is in exactly one of the maps. */
    public record OriginResults<T>(SortedMap<String, T> values, SortedMap<String, BrokerException> failures) {
        /** Returns {@code values}, or throws an exception that names every origin that failed. */
        public SortedMap<String, T> requireAll() {
            if (failures.isEmpty()) {
                return values;
            }
            BrokerException first = failures.firstEntry().getValue();
            if (failures.size() == 1) {
                throw first;
            }
            String message = "the origins " + String.join(", ", failures.keySet()) + " failed; " + first.getMessage();
            throw first instanceof OutcomeUnknownException
                    ? new OutcomeUnknownException(message, first)
                    : new BrokerException(message, first);
        }
    }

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

    /** Returns the configured domains that have sites. No other can hold a reservation. It is determined once. */
    public synchronized SortedSet<String> listOrigins() {
        if (origins == null) {
            origins = discoverOrigins();
        }
        return origins;
    }

    /** Runs {@code call} for all origins concurrently and returns the results by origin. It fails if one fails. */
    public <T> SortedMap<String, T> callAllOrigins(Function<BrokerClient, T> call) {
        return tryAllOrigins(call).requireAll();
    }

    /** As {@link #callAllOrigins}, but returns a {@link BrokerException} of {@code call} instead of throwing it. */
    public <T> OriginResults<T> tryAllOrigins(Function<BrokerClient, T> call) {
        Map<String, CompletableFuture<T>> futures = new TreeMap<>();
        listOrigins()
                .forEach(origin -> futures.put(origin, BrokerClient.runAsync(() -> call.apply(getClient(origin)))));
        OriginResults<T> results = new OriginResults<>(new TreeMap<>(), new TreeMap<>());
        futures.forEach((origin, future) -> {
            try {
                results.values().put(origin, join(future));
            } catch (BrokerException failure) {
                results.failures().put(origin, failure);
            }
        });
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
        for (BrokerClient client : sortByAvailability()) {
            CompletableFuture<?> attempt = client.getDirectoryAsync().thenAccept(firstResult::complete);
            allAttempts = CompletableFuture.allOf(allAttempts, attempt);
            CompletableFuture.anyOf(firstResult, attempt.exceptionally(_ -> null))
                    .completeOnTimeout(true, hedgeDelayMs, TimeUnit.MILLISECONDS)
                    .join();
            if (firstResult.isDone()) {
                break;
            }
            hedgeDelayMs = hedgeDelayMs * 3 / 4;
        }
        join(CompletableFuture.anyOf(firstResult, allAttempts));
        return firstResult.join();
    }

    /** Domains that have answered come first, and then those with a known site. */
    private List<BrokerClient> sortByAvailability() {
        Set<String> knownOrigins = Set.copyOf(originsBySite.values());
        Map<Boolean, List<BrokerClient>> clientsByAnswered = clientsByOrigin.keySet().stream()
                .sorted(Comparator.comparing(domain -> !knownOrigins.contains(domain)))
                .map(this::getClient)
                .collect(Collectors.partitioningBy(BrokerClient::hasAnswered));
        return Stream.of(true, false)
                .map(clientsByAnswered::get)
                .flatMap(List::stream)
                .toList();
    }

    private SortedSet<String> discoverOrigins() {
        Directory sharedDirectory = getDirectory();
        Set<String> found = ConcurrentHashMap.newKeySet();
        found.addAll(originsBySite.values());
        sharedDirectory.sites().forEach(site -> found.add(site.domain()));
        List<CompletableFuture<?>> probes = new ArrayList<>();
        clientsByOrigin.forEach((domain, client) -> {
            if (sharedDirectory.domains().stream().noneMatch(entry -> entry.id().equals(domain))) {
                found.add(domain);
            } else if (!found.contains(domain)) {
                probes.add(client.getDirectoryAsync().thenAccept(ownDirectory -> {
                    if (ownDirectory.sites().stream()
                            .anyMatch(site -> site.domain().equals(domain))) {
                        found.add(domain);
                    }
                }));
            }
        });
        CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> true)
                .completeOnTimeout(true, UNKNOWN_SITES_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
        SortedSet<String> result = new TreeSet<>(clientsByOrigin.keySet());
        result.retainAll(found);
        return Collections.unmodifiableSortedSet(result);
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
