package io.bwbroker.cli.carrier.reconcile;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.OutcomeUnknownException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks one domain of each pair of neighbours to reconcile with the other. The ledgers never pass through here. */
final class FederationReconciler {
    /** Below a node's limit of concurrent reconciliations. */
    private static final int MAX_CALLS_PER_DOMAIN = 3;

    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    record Neighbour(String domain) {}

    record Request(
            String neighbour,
            @Nullable Instant from,
            @Nullable Instant to,
            String id) {}

    private final @Nullable Instant from;
    private final @Nullable Instant to;
    private final long deadlineNanos;
    private final Set<Set<String>> startedPairs = ConcurrentHashMap.newKeySet();
    private final Map<String, Semaphore> permitsByDomain = new ConcurrentHashMap<>();

    /** A pair whose call is pending or fails is retried until {@code timeout} has passed. */
    FederationReconciler(@Nullable Instant from, @Nullable Instant to, Duration timeout) {
        this.from = from;
        this.to = to;
        this.deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    List<PairResult> reconcileAll(Map<String, OperatorClient> operators) {
        List<CompletableFuture<List<PairResult>>> results = new ArrayList<>();
        operators.forEach((domainId, client) -> results.add(runAsync(() -> reconcileDomain(domainId, client))));
        return results.stream().flatMap(result -> result.join().stream()).toList();
    }

    private List<PairResult> reconcileDomain(String domainId, OperatorClient client) {
        List<Neighbour> neighbours;
        try {
            neighbours = listNeighbours(client);
        } catch (BrokerException failure) {
            return List.of(new PairResult(domainId, null, null, failure.getMessage()));
        }
        List<CompletableFuture<PairResult>> results = new ArrayList<>();
        for (Neighbour neighbour : neighbours) {
            if (startedPairs.add(Set.of(domainId, neighbour.domain()))) {
                results.add(runAsync(() -> reconcilePair(domainId, neighbour.domain(), client)));
            }
        }
        return results.stream().map(CompletableFuture::join).toList();
    }

    /** A former neighbour with entries in the period is included, so that its border is reported as not compared. */
    private List<Neighbour> listNeighbours(OperatorClient client) {
        return client.list(
                "/v1/domain/neighbours?billed_since=" + Objects.requireNonNullElse(from, Instant.EPOCH),
                Neighbour.class);
    }

    private PairResult reconcilePair(String domainId, String neighbourId, OperatorClient client) {
        Request request = new Request(neighbourId, from, to, UUID.randomUUID().toString());
        while (true) {
            try {
                return new PairResult(domainId, neighbourId, sendRequest(domainId, request, client), null);
            } catch (BrokerException failure) {
                if (!(failure instanceof OutcomeUnknownException) || System.nanoTime() - deadlineNanos >= 0) {
                    return new PairResult(domainId, neighbourId, null, failure.getMessage());
                }
            }
            Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
        }
    }

    /** Acquires the two domains' permits in the order of their IDs, which prevents deadlock. */
    private JsonNode sendRequest(String domainId, Request request, OperatorClient client) {
        List<Semaphore> permits = Stream.of(domainId, request.neighbour())
                .sorted()
                .map(id -> permitsByDomain.computeIfAbsent(id, _ -> new Semaphore(MAX_CALLS_PER_DOMAIN, true)))
                .toList();
        permits.forEach(Semaphore::acquireUninterruptibly);
        try {
            return client.call("POST", "/v1/domain/reconciliations", request);
        } finally {
            permits.forEach(Semaphore::release);
        }
    }

    private static <T> CompletableFuture<T> runAsync(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, Thread::startVirtualThread);
    }
}
