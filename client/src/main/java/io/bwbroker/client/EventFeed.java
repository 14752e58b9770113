package io.bwbroker.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.client.Transport.HttpCall;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** The events of one customer or operator in one domain, in order. After a restore, some may repeat. Thread-safe. */
public final class EventFeed<T> {
    /** Below {@link RetryRules#RESPONSE_TIMEOUT}. */
    private static final long MAX_WAIT_S = 5;

    private static final int MAX_PAGE_SIZE = 1000;

    /** {@code next} is the {@code afterSeq} of the following call. */
    public record Page<T>(List<T> events, long next) {}

    private final Transport transport;
    private final String path;
    private final Class<T> eventType;

    EventFeed(Transport transport, String path, Class<T> eventType) {
        this.transport = transport;
        this.path = path;
        this.eventType = eventType;
    }

    /** Passes the existing events after {@code afterSeq}, which is 0 for all, to {@code consumer}. Returns the last {@code next}. */
    public long readPages(long afterSeq, Consumer<Page<T>> consumer) {
        Page<T> page = new Page<>(List.of(), afterSeq);
        do {
            page = fetchPage(page.next(), 0);
            consumer.accept(page);
        } while (page.events().size() >= MAX_PAGE_SIZE);
        return page.next();
    }

    /**
     * Passes each non-empty page after {@code afterSeq} to {@code consumer} as soon as it exists, until the thread is
     * interrupted. Whenever the domain has not answered for the client's timeout, it calls {@code onTimeout} and continues.
     */
    public void follow(long afterSeq, Consumer<Page<T>> consumer, Consumer<OutcomeUnknownException> onTimeout) {
        long cursor = afterSeq;
        while (!Thread.currentThread().isInterrupted()) {
            Page<T> page;
            try {
                page = fetchPage(cursor, Math.clamp(transport.getTimeout().toSeconds() / 2, 1, MAX_WAIT_S));
            } catch (OutcomeUnknownException failure) {
                if (pauseAfterFailure()) {
                    onTimeout.accept(failure);
                }
                continue;
            }
            if (!page.events().isEmpty()) {
                consumer.accept(page);
            }
            cursor = page.next();
        }
    }

    /** A closed client fails at once. Returns false if the thread is interrupted. */
    private static boolean pauseAfterFailure() {
        try {
            Thread.sleep(Duration.ofSeconds(1));
            return true;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private Page<T> fetchPage(long afterSeq, long waitS) {
        JsonNode page = Json.read(
                transport.requireSuccess(
                        transport.send(HttpCall.get(path + "?after=" + afterSeq + "&wait_s=" + waitS))),
                JsonNode.class);
        if (!page.path("next").isIntegralNumber()) {
            throw new BrokerException(
                    "the cursor next=" + page.path("next")
                            + " is not a sequence number; EventFeed reads the events of one domain, and not those of a gateway");
        }
        return new Page<>(
                page.path("events")
                        .valueStream()
                        .map(event -> Json.MAPPER.convertValue(event, eventType))
                        .toList(),
                page.path("next").asLong());
    }
}
