package io.bwbroker.cli.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Comparators;
import io.bwbroker.cli.gateway.SubscriptionStore.Subscription;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delivers each subscription's events on a thread of its own. Of the gateways that share a directory, one does so at a time. */
final class WebhookSender {
    private static final Logger LOG = LoggerFactory.getLogger(WebhookSender.class);
    /** How soon a change by another gateway takes effect, and how often a position is stored while events flow. */
    private static final Duration STORE_PERIOD = Duration.ofMillis(500);

    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(30);

    private final SubscriptionStore store;
    private final MergedEvents events;
    private final String customer;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    /** HTTP/2 would add upgrade headers to plain requests, which some receivers reject. It follows no redirect. */
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private final Set<String> runningIds = ConcurrentHashMap.newKeySet();

    WebhookSender(SubscriptionStore store, MergedEvents events, String customer) {
        this.store = store;
        this.events = events;
        this.customer = customer;
    }

    void start(GatewayFiles files) {
        repeatStep("the subscriptions", () -> {
            if (files.holdsDeliveryLock()) {
                store.listAll().stream()
                        .map(Subscription::id)
                        .filter(runningIds::add)
                        .forEach(this::startDelivery);
            }
            Thread.sleep(STORE_PERIOD);
            return true;
        });
    }

    private void startDelivery(String id) {
        Delivery delivery = new Delivery();
        repeatStep("subscription " + id, () -> {
            Optional<Subscription> subscription = store.find(id);
            if (subscription.isEmpty()) {
                runningIds.remove(id);
                return false;
            }
            delivery.deliverPage(subscription.get());
            return true;
        });
    }

    private interface Step {
        /** Returns false to stop. */
        boolean run() throws IOException, InterruptedException;
    }

    private void repeatStep(String subject, Step step) {
        Future<?> _ = executor.submit(() -> {
            while (true) {
                try {
                    if (!step.run()) {
                        break;
                    }
                } catch (IOException | RuntimeException failure) {
                    LOG.error("Cannot serve {}", subject, failure);
                    Thread.sleep(MAX_RETRY_DELAY);
                }
            }
            return null;
        });
    }

    private final class Delivery {
        private Duration retryDelay = MIN_RETRY_DELAY;

        /** Delivers events until one fails, the page ends, or {@code subscription} changes. */
        void deliverPage(Subscription subscription) throws InterruptedException {
            EventCursor cursor = EventCursor.parseCursor(subscription.after());
            Subscription stored = subscription;
            long storeNanos = System.nanoTime();
            for (JsonNode event : events.awaitPage(cursor, STORE_PERIOD).events()) {
                if (!store.find(stored.id()).equals(Optional.of(stored))) {
                    break;
                }
                try {
                    if (!Instant.parse(event.path("time").asText()).isBefore(subscription.startTime())) {
                        subscription.webhook().deliverEvent(client, customer, event);
                    }
                } catch (IOException failure) {
                    awaitRetry(storePosition(stored, cursor, failure.toString()));
                    return;
                }
                retryDelay = MIN_RETRY_DELAY;
                cursor = MergedEvents.advanceCursor(cursor, event);
                if (System.nanoTime() - storeNanos > STORE_PERIOD.toNanos()) {
                    stored = storePosition(stored, cursor, null);
                    storeNanos = System.nanoTime();
                }
            }
            if (!cursor.format().equals(stored.after())) {
                storePosition(stored, cursor, null);
            }
        }

        /** A new URL or secret ends the wait. */
        private void awaitRetry(Subscription failed) throws InterruptedException {
            LOG.warn("Subscription {} is retried in {} ms: {}", failed.id(), retryDelay.toMillis(), failed.failure());
            long endNanos = System.nanoTime() + retryDelay.toNanos();
            while (System.nanoTime() - endNanos < 0 && store.find(failed.id()).equals(Optional.of(failed))) {
                Thread.sleep(STORE_PERIOD);
            }
            retryDelay = Comparators.min(retryDelay.multipliedBy(2), MAX_RETRY_DELAY);
        }

        /** Leaves a subscription that was deleted, or created again at another position. Returns what this delivery knows. */
        private Subscription storePosition(Subscription previous, EventCursor cursor, @Nullable String failure) {
            store.update(
                    previous.id(),
                    current -> current.map(found -> Objects.equals(found.after(), previous.after())
                            ? found.withPosition(cursor, failure)
                            : found));
            return previous.withPosition(cursor, failure);
        }
    }
}
