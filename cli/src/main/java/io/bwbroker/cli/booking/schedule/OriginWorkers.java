package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.support.Futures;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Processes rows concurrently, with separate workers for each origin so that a failed origin delays no other. */
final class OriginWorkers {
    private static final int TOTAL_WORKER_COUNT = 1024;
    private static final int MIN_WORKERS_PER_ORIGIN = 2;
    private static final int MAX_WORKERS_PER_ORIGIN = 256;
    private static final int MAX_REQUESTS_PER_ORIGIN = 512;

    private OriginWorkers() {}

    /**
     * Calls {@code task} for the items of each origin in order. A worker stops when {@code task} returns false, so
     * an origin that is down costs one timeout, and its remaining items are skipped. An item has about
     * {@code requestsPerItem} reservations; an origin sheds what waits too long, and delays its retry.
     */
    static <T> void run(
            List<T> items,
            Function<T, String> getOrigin,
            int requestsPerItem,
            FederationClient federation,
            BiPredicate<T, BrokerClient> task) {
        Map<String, Queue<T>> queuesByOrigin = items.stream()
                .collect(Collectors.groupingBy(getOrigin, Collectors.toCollection(ConcurrentLinkedQueue::new)));
        List<CompletableFuture<?>> workers = new ArrayList<>();
        queuesByOrigin.forEach((origin, queue) -> {
            BrokerClient client = federation.getClient(origin);
            int workerCount = Math.clamp(
                    (long) TOTAL_WORKER_COUNT * queue.size() / items.size(),
                    MIN_WORKERS_PER_ORIGIN,
                    Math.clamp(
                            MAX_REQUESTS_PER_ORIGIN / requestsPerItem, MIN_WORKERS_PER_ORIGIN, MAX_WORKERS_PER_ORIGIN));
            for (int index = 0; index < workerCount; index++) {
                workers.add(CompletableFuture.runAsync(
                        () -> {
                            T item = queue.poll();
                            while (item != null && task.test(item, client)) {
                                item = queue.poll();
                            }
                        },
                        Thread::startVirtualThread));
            }
        });
        Futures.awaitResult(CompletableFuture.allOf(workers.toArray(CompletableFuture<?>[]::new)));
    }
}
