package io.bwbroker.client;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A customer's clients for several origins. It sends each request to the domain of its source site. Thread-safe. */
public final class FederationClient implements AutoCloseable {
    /** How long one domain may take to send the directory before the next is asked too. */
    private static final long DIRECTORY_HEDGE_DELAY_MS = 500;
    /** How long a domain without a known site may take to report sites that other domains have not learned yet. */
    private static final long UNKNOWN_SITES_TIMEOUT_MS = 500;

    /** Any ID serves, since only the arrival of the answer matters. */
    private static final String PROBE_REQUEST_ID = "probe";

    /** How long after the last answer of another domain a silent one counts as down. It covers the failover from a paused leader. */
    private static final long SILENCE_TIMEOUT_MS = 4000;

    private static final int MISDIRECTED_STATUS = 421;

    private final SortedMap<String, BrokerClient> clientsByOrigin;
    private final Map<String, String> knownOriginsBySite;
    private final Map<String, String> originsBySite = new ConcurrentHashMap<>();
    /** For each domain without a known site, whether it has a site or a reservation. */
    private final SortedMap<String, CompletableFuture<Boolean>> probesByDomain = new TreeMap<>();

    private final Set<String> omittedOrigins = new TreeSet<>();

    private @Nullable Directory directory;
    private boolean directoryComplete;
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

    /** The directory overrules {@code knownOriginsBySite} only for a site that its new domain confirms. */
    public FederationClient(Map<String, BrokerClient> clientsByOrigin, Map<String, String> knownOriginsBySite) {
        if (clientsByOrigin.isEmpty()) {
            throw new IllegalArgumentException("clientsByOrigin is empty");
        }
        this.clientsByOrigin = Collections.unmodifiableSortedMap(new TreeMap<>(clientsByOrigin));
        this.knownOriginsBySite = Map.copyOf(knownOriginsBySite);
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

    /** Returns the ID of the domain that {@code site} is attached to. For an unknown site it fetches the directory again. */
    public String findOrigin(String site) {
        return originsBySite.computeIfAbsent(site, this::fetchOrigin);
    }

    /** {@code request} needs a source. Send an extension through {@link #getClient} for its origin. */
    public Reservation reserve(String requestId, ReservationRequest request) {
        return callOrigin(request, client -> client.reserve(requestId, request));
    }

    public CompletableFuture<Reservation> reserveAsync(String requestId, ReservationRequest request) {
        return BrokerClient.runAsync(() -> reserve(requestId, request));
    }

    public Quote quote(ReservationRequest request) {
        return callOrigin(request, client -> client.quote(request));
    }

    /** Asks every origin for {@code requestId}. IDs are unique per origin only, so several may know it. */
    public List<Reservation> findReservations(String requestId) {
        return callAllOrigins(client -> client.get(requestId)).values().stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** Returns the configured domains that have sites, or reservations from sites that they have removed. */
    public synchronized SortedSet<String> listOrigins() {
        if (origins == null) {
            startProbes();
            origins = awaitProbes(UNKNOWN_SITES_TIMEOUT_MS);
        }
        return origins;
    }

    /** Adds {@code domains}, at which the caller has seen reservations, to {@link #listOrigins}. */
    public synchronized void addOrigins(Set<String> domains) {
        listOrigins();
        probesByDomain.keySet().removeAll(domains);
        omittedOrigins.removeAll(domains);
        origins = awaitProbes(0);
    }

    /**
     * Removes the origins that are down from {@link #listOrigins}, so that they delay no call to all origins. None is removed unless another
     * answers. {@link #addOrigins} adds them again.
     */
    public synchronized void omitSilentOrigins() {
        Set<String> asked = listOrigins();
        if (asked.size() > 1 && omittedOrigins.isEmpty()) {
            Set<String> answered = collectAnswers(asked, FederationClient::isServing).entrySet().stream()
                    .filter(Map.Entry::getValue)
                    .map(Map.Entry::getKey)
                    .collect(Collectors.toSet());
            asked.stream()
                    .filter(origin -> !answered.isEmpty() && !answered.contains(origin))
                    .forEach(omittedOrigins::add);
            origins = awaitProbes(0);
        }
    }

    /** Returns the origins that {@link #omitSilentOrigins} has removed. */
    public synchronized SortedSet<String> listOmittedOrigins() {
        return Collections.unmodifiableSortedSet(new TreeSet<>(omittedOrigins));
    }

    /** Gives the domains without a known site a further {@code timeout} to join {@link #listOrigins}. Returns those that have not answered. */
    public synchronized List<String> awaitSilentDomains(Duration timeout) {
        listOrigins();
        SortedSet<String> found = awaitProbes(timeout.toMillis());
        origins = found;
        return probesByDomain.keySet().stream()
                .filter(domain -> !found.contains(domain) && !hasProbeResult(domain, false))
                .toList();
    }

    /** Returns the error with which {@code domain}, which has no known site, has rejected the question whether it is an origin. */
    public synchronized Optional<RejectedException> findProbeRejection(String domain) {
        CompletableFuture<Boolean> probe = probesByDomain.get(domain);
        return probe != null
                        && probe.state() == Future.State.FAILED
                        && probe.exceptionNow() instanceof RejectedException rejection
                ? Optional.of(rejection)
                : Optional.empty();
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

    /** Returns the directory of the first origin that answers. It is kept until {@link #refreshDirectory}. */
    public synchronized Directory getDirectory() {
        return directory != null ? directory : getDirectory(Set.copyOf(knownOriginsBySite.values()));
    }

    /** Fetches the directory again, and returns it. If that fails, the earlier one stays. */
    public Directory refreshDirectory() {
        Directory fetched = fetchDirectory(Set.copyOf(knownOriginsBySite.values()));
        setDirectory(fetched, /* isComplete= */ false);
        originsBySite.clear();
        return fetched;
    }

    /**
     * Adds the sites that any answering domain knows to {@link #getDirectory}, and returns that. A domain's directory lacks a new site until
     * the descriptor reaches it. The word of a site's own domain overrules the others.
     */
    public synchronized Directory completeDirectory() {
        return directoryComplete ? getDirectory() : mergeDirectories();
    }

    private synchronized Directory mergeDirectories() {
        Directory first = getDirectory();
        Set<String> asked = new TreeSet<>(clientsByOrigin.keySet());
        asked.removeAll(omittedOrigins);
        SortedMap<String, Directory> answers = collectAnswers(asked, BrokerClient::getDirectory);
        Map<String, Directory.Site> sitesById = new LinkedHashMap<>();
        Stream.concat(Stream.of(first), answers.values().stream())
                .flatMap(answer -> answer.sites().stream())
                .forEach(site -> sitesById.putIfAbsent(site.id(), site));
        answers.forEach((domain, answer) -> answer.sites().stream()
                .filter(site -> site.domain().equals(domain))
                .forEach(site -> sitesById.put(site.id(), site)));
        Directory complete =
                new Directory(first.currency(), first.domains(), first.links(), List.copyOf(sitesById.values()));
        setDirectory(complete, /* isComplete= */ true);
        return complete;
    }

    private synchronized void setDirectory(Directory newDirectory, boolean isComplete) {
        directory = newDirectory;
        directoryComplete = isComplete;
        newDirectory.sites().forEach(site -> probesByDomain.remove(site.domain()));
        if (origins != null) {
            origins = awaitProbes(0);
        }
    }

    private synchronized Directory getDirectory(Set<String> preferredDomains) {
        if (directory == null) {
            directory = fetchDirectory(preferredDomains);
        }
        return directory;
    }

    @Override
    public void close() {
        clientsByOrigin.values().forEach(BrokerClient::close);
    }

    private String fetchOrigin(String site) {
        String knownOrigin = knownOriginsBySite.get(site);
        if (knownOrigin == null) {
            return findDomain(getDirectory(), site)
                    .or(() -> findDomain(mergeDirectories(), site))
                    .orElseThrow(() -> new BrokerException("site '" + site + "' is not in the directory"));
        }
        try {
            return findDomain(getDirectory(Set.of(knownOrigin)), site)
                    .filter(domain -> domain.equals(knownOrigin)
                            || findDomain(getClient(domain).getDirectory(), site)
                                    .equals(Optional.of(domain)))
                    .orElse(knownOrigin);
        } catch (BrokerException _) {
            // If the site has moved, knownOrigin answers 421 and records nothing.
            return knownOrigin;
        }
    }

    /** Runs {@code call} for {@code domains} concurrently, and returns the results without those that fail or stay silent beside an answer. */
    private <T> SortedMap<String, T> collectAnswers(Set<String> domains, Function<BrokerClient, T> call) {
        Map<String, CompletableFuture<T>> pending = new HashMap<>();
        domains.forEach(domain -> pending.put(domain, BrokerClient.runAsync(() -> call.apply(getClient(domain)))));
        SortedMap<String, T> answers = new TreeMap<>();
        while (!pending.isEmpty()) {
            CompletableFuture<Boolean> progress = CompletableFuture.anyOf(
                            pending.values().toArray(CompletableFuture<?>[]::new))
                    .handle((_, _) -> true);
            if (!(answers.isEmpty()
                            ? progress
                            : progress.completeOnTimeout(false, SILENCE_TIMEOUT_MS, TimeUnit.MILLISECONDS))
                    .join()) {
                break;
            }
            for (String domain : List.copyOf(pending.keySet())) {
                CompletableFuture<T> future = Objects.requireNonNull(pending.get(domain));
                if (future.isDone()) {
                    pending.remove(domain);
                    if (future.state() == Future.State.SUCCESS) {
                        answers.put(domain, future.resultNow());
                    }
                }
            }
        }
        return answers;
    }

    /** A rejected token or certificate counts as an answer, so that the next call reports it. */
    private static boolean isServing(BrokerClient origin) {
        try {
            origin.get(PROBE_REQUEST_ID);
            return true;
        } catch (BrokerException failure) {
            return !(failure instanceof OutcomeUnknownException);
        }
    }

    private static Optional<String> findDomain(Directory directory, String site) {
        return directory.sites().stream()
                .filter(candidate -> candidate.id().equals(site))
                .map(Directory.Site::domain)
                .findFirst();
    }

    private Directory fetchDirectory(Set<String> preferredDomains) {
        CompletableFuture<Directory> firstResult = new CompletableFuture<>();
        CompletableFuture<?> allAttempts = CompletableFuture.completedFuture(null);
        long hedgeDelayMs = DIRECTORY_HEDGE_DELAY_MS;
        for (BrokerClient client : sortByAvailability(preferredDomains)) {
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

    /** Domains that have answered come first, and then {@code preferredDomains}. */
    private List<BrokerClient> sortByAvailability(Set<String> preferredDomains) {
        Map<Boolean, List<BrokerClient>> clientsByAnswered = clientsByOrigin.keySet().stream()
                .sorted(Comparator.comparing(domain -> !preferredDomains.contains(domain)))
                .map(this::getClient)
                .collect(Collectors.partitioningBy(BrokerClient::hasAnswered));
        return Stream.of(true, false)
                .map(clientsByAnswered::get)
                .flatMap(List::stream)
                .toList();
    }

    private void startProbes() {
        Directory sharedDirectory = getDirectory();
        Set<String> domains = new TreeSet<>();
        sharedDirectory.domains().forEach(domain -> domains.add(domain.id()));
        domains.retainAll(clientsByOrigin.keySet());
        knownOriginsBySite.values().forEach(domains::remove);
        sharedDirectory.sites().forEach(site -> domains.remove(site.domain()));
        for (String domain : domains) {
            BrokerClient client = getClient(domain);
            probesByDomain.put(
                    domain,
                    BrokerClient.runAsync(() -> client.getDirectory().sites().stream()
                                    .anyMatch(site -> site.domain().equals(domain))
                            || !client.listPage(ReservationFilter.ALL, null, 1)
                                    .reservations()
                                    .isEmpty()));
        }
    }

    /** Returns the origins that are known once all probes have ended, or after {@code timeoutMs}. */
    private SortedSet<String> awaitProbes(long timeoutMs) {
        CompletableFuture.allOf(probesByDomain.values().toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> true)
                .completeOnTimeout(true, timeoutMs, TimeUnit.MILLISECONDS)
                .join();
        SortedSet<String> result = new TreeSet<>(clientsByOrigin.keySet());
        result.removeAll(omittedOrigins);
        result.removeIf(domain -> probesByDomain.containsKey(domain) && !hasProbeResult(domain, true));
        return Collections.unmodifiableSortedSet(result);
    }

    private boolean hasProbeResult(String domain, boolean expected) {
        CompletableFuture<Boolean> probe = probesByDomain.get(domain);
        return probe != null && probe.state() == Future.State.SUCCESS && probe.resultNow() == expected;
    }

    /** A domain that no longer has the source site answers 421 and records nothing, so {@code call} is repeated at the new one. */
    private <T> T callOrigin(ReservationRequest request, Function<BrokerClient, T> call) {
        String source = request.source();
        if (source == null) {
            throw new IllegalArgumentException("the request has no source from which to select the origin");
        }
        String origin = findOrigin(source);
        try {
            return call.apply(getClient(origin));
        } catch (RejectedException failure) {
            if (failure.getStatusCode() != MISDIRECTED_STATUS) {
                throw failure;
            }
            String newOrigin = findDomain(mergeDirectories(), source)
                    .filter(domain -> !domain.equals(origin) && clientsByOrigin.containsKey(domain))
                    .orElseThrow(() -> failure);
            originsBySite.put(source, newOrigin);
            return call.apply(getClient(newOrigin));
        }
    }

    private static <T> T join(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }
}
