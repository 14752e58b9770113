package io.bwbroker.cli.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.Monitor;
import io.bwbroker.cli.gateway.Answer.Rejection;
import io.bwbroker.cli.support.session.ConnectionPolicy;
import io.bwbroker.cli.support.session.DomainSession;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.DomainEndpoint;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** All origins of the customer. Thread-safe. */
final class Origins {
    /** How long a call to several origins waits for one that is not yet known to be down. It covers a failover. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(3);

    /** Each origin is either in {@code values} or in {@code missingIds}. */
    record Results<T>(Map<Origin, T> values, SortedSet<String> missingIds) {}

    private final SortedMap<String, Origin> originsById = new TreeMap<>();
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Monitor changes = new Monitor();

    /** Starts to connect to every node. */
    Origins(Map<DomainEndpoint, String> tokens, EventLoopGroup eventLoops) {
        List<DomainSession> sessions = new ArrayList<>();
        tokens.forEach((domain, token) -> {
            var session = new DomainSession(
                    domain, token, eventLoops.next(), RelayedCall.POLICY, ConnectionPolicy.LONG_LIVED);
            sessions.add(session);
            originsById.put(domain.id(), new Origin(domain.id(), session));
        });
        DomainSession.startTimers(sessions);
    }

    /** Returns once every origin is indexed, or after the silence timeout. */
    void startFollowing() throws InterruptedException {
        for (Origin origin : listAll()) {
            Future<?> _ = executor.submit(() -> {
                origin.followEvents(this::signalChange);
                return null;
            });
        }
        awaitCondition(() -> listAll().stream().allMatch(Origin::isIndexed), SILENCE_TIMEOUT);
    }

    Collection<Origin> listAll() {
        return originsById.values();
    }

    Origin getOrigin(String id) {
        Origin origin = originsById.get(id);
        if (origin == null) {
            throw new Rejection(421, "the gateway's cluster.json has no customer token for domain " + id);
        }
        return origin;
    }

    /** For a call that every origin answers alike. */
    Answer sendToAny(Call call) {
        for (Origin origin : listAll()) {
            Answer answer =
                    callEach(List.of(origin), _ -> origin.sendCall(call)).values.get(origin);
            if (answer != null) {
                return answer;
            }
        }
        throw new Rejection(503, "no origin answers");
    }

    /** Runs {@code call} concurrently for those of {@code targets} that are not down. A {@link Rejection} of one ends it. */
    <T> Results<T> callEach(Collection<Origin> targets, Function<Origin, T> call) {
        long deadlineNanos = System.nanoTime() + SILENCE_TIMEOUT.toNanos();
        Results<T> results = new Results<>(new LinkedHashMap<>(), new TreeSet<>());
        Map<Origin, Future<T>> futures = new LinkedHashMap<>();
        for (Origin origin : targets) {
            results.missingIds.add(origin.getId());
            if (!origin.isDown()) {
                futures.put(origin, executor.submit(() -> call.apply(origin)));
            }
        }
        try {
            for (var entry : futures.entrySet()) {
                Origin origin = entry.getKey();
                try {
                    results.values.put(origin, entry.getValue().get(deadlineNanos - System.nanoTime(), NANOSECONDS));
                    results.missingIds.remove(origin.getId());
                } catch (TimeoutException _) {
                    origin.markDown("no answer in " + SILENCE_TIMEOUT.toSeconds() + " s");
                } catch (ExecutionException failure) {
                    switch (failure.getCause()) {
                        case BrokerException cause -> origin.markDown(String.valueOf(cause.getMessage()));
                        case Rejection rejection when rejection.answer.status() == 429 -> {}
                        case Rejection rejection -> throw rejection;
                        case null, default -> throw new IllegalStateException(failure);
                    }
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new Rejection(503, "the gateway is stopping");
        } finally {
            futures.values().forEach(future -> future.cancel(true));
        }
        return results;
    }

    /** {@code condition} is evaluated again whenever an origin has answered or failed a poll. Returns its last value. */
    boolean awaitCondition(BooleanSupplier condition, Duration timeout) throws InterruptedException {
        boolean isMet = changes.enterWhen(changes.newGuard(condition), timeout);
        if (isMet) {
            changes.leave();
        }
        return isMet;
    }

    private void signalChange() {
        changes.enter();
        changes.leave();
    }
}
