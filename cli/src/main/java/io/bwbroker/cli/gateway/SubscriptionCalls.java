package io.bwbroker.cli.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.gateway.Answer.Rejection;
import io.bwbroker.cli.gateway.SubscriptionStore.Subscription;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The calls below {@code /v1/subscriptions}. */
record SubscriptionCalls(SubscriptionStore store, Origins origins) {
    private static final int MAX_SUBSCRIPTION_COUNT = 64;
    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(5);
    private static final Set<String> FIELD_NAMES = Set.of("url", "secret", "after");

    private record Document(
            String id, String url, String after, @Nullable String failure) {
        Document(Subscription subscription) {
            this(subscription.id(), subscription.webhook().url(), subscription.after(), subscription.failure());
        }
    }

    Answer listSubscriptions() {
        return Answer.createJson(
                200,
                Map.of(
                        "subscriptions",
                        store.listAll().stream()
                                .map(Document::new)
                                .sorted(Comparator.comparing(Document::id))
                                .toList()));
    }

    Answer getSubscription(String id) {
        return describe(id, store.find(id));
    }

    /** A repetition keeps the position, so {@code after} applies only to a new subscription. */
    Answer putSubscription(Call call, String id) {
        JsonNode body = call.parseBody();
        if (!body.path("url").isTextual() || !body.path("secret").isTextual()) {
            throw new Rejection(400, "the body must be a JSON object with the strings url and secret");
        }
        body.fieldNames().forEachRemaining(name -> {
            if (!FIELD_NAMES.contains(name)) {
                throw new Rejection(400, "unknown field '" + name + "'");
            }
        });
        Webhook webhook =
                new Webhook(body.get("url").asText(), body.get("secret").asText());
        webhook.validate();
        EventCursor start = body.hasNonNull("after")
                ? EventCursor.parseCursor(body.get("after").asText())
                : EventCursor.createCurrent(origins.listAll());
        Instant startTime =
                body.hasNonNull("after") ? Instant.EPOCH : Instant.now().minus(MAX_CLOCK_SKEW);
        return describe(id, store.update(id, existing -> {
            if (existing.isEmpty() && store.listAll().size() >= MAX_SUBSCRIPTION_COUNT) {
                throw new Rejection(409, "the gateway already has " + MAX_SUBSCRIPTION_COUNT + " subscriptions");
            }
            return Optional.of(new Subscription(
                    id,
                    webhook,
                    existing.map(Subscription::after).orElseGet(start::format),
                    existing.map(Subscription::startTime).orElse(startTime),
                    null));
        }));
    }

    Answer deleteSubscription(String id) {
        Answer answer = getSubscription(id);
        store.update(id, _ -> Optional.empty());
        return answer;
    }

    private static Answer describe(String id, Optional<Subscription> subscription) {
        return subscription
                .map(found -> Answer.createJson(200, new Document(found)))
                .orElseGet(() -> Answer.createProblem(404, "there is no subscription " + id));
    }
}
