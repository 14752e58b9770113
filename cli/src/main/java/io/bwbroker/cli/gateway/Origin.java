package io.bwbroker.cli.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.bwbroker.cli.gateway.Answer.Rejection;
import io.bwbroker.cli.support.session.DomainSession;
import io.bwbroker.cli.support.session.NodeResponse;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.OutcomeUnknownException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.agrona.collections.LongHashSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One domain in which the customer has a token. Its events show which IDs it has, and whether it answers. Thread-safe. */
final class Origin {
    /** Names the origin in a response, and selects it in a request. */
    static final String HEADER = "Broker-Origin";

    private static final Logger LOG = LoggerFactory.getLogger(Origin.class);
    private static final List<AsciiString> RELAYED_HEADERS =
            List.of(HttpHeaderNames.CONTENT_TYPE, HttpHeaderNames.RETRY_AFTER);
    private static final int EVENT_PAGE_SIZE = 1000;
    private static final int POLL_WAIT_S = 4;
    /** Each poll costs the origin a log entry, and would return at once during a burst. */
    private static final Duration POLL_PAUSE = Duration.ofMillis(250);

    private final String id;
    private final DomainSession session;

    @GuardedBy("this")
    private final LongHashSet requestIdFingerprints = new LongHashSet();

    private volatile long lastSeq;
    private volatile boolean isDown;
    private volatile boolean isIndexed;

    Origin(String id, DomainSession session) {
        this.id = id;
        this.session = session;
    }

    String getId() {
        return id;
    }

    /** The origin has at least this event. */
    long getLastSeq() {
        return lastSeq;
    }

    boolean isDown() {
        return isDown;
    }

    /** Returns whether {@link #hasRequest} covers the origin's history, up to its last answer. */
    boolean isIndexed() {
        return isIndexed;
    }

    /** @param fingerprint of the request ID, from {@link #computeFingerprint} */
    synchronized boolean hasRequest(long fingerprint) {
        return requestIdFingerprints.contains(fingerprint);
    }

    synchronized void addRequest(String requestId) {
        requestIdFingerprints.add(computeFingerprint(requestId));
    }

    /** The result completes on an event loop, so what depends on it must not block. */
    CompletableFuture<Answer> startCall(Call call) {
        return new RelayedCall(call.method(), Call.formatTarget(call.path(), call.query()), call.body())
                .start(id, session)
                .thenApply(this::createAnswer);
    }

    Answer sendCall(Call call) {
        return sendCall(call.method(), Call.formatTarget(call.path(), call.query()), call.body());
    }

    Answer sendGet(String target) {
        return sendCall("GET", target, new byte[0]);
    }

    Answer sendCall(String method, String target, byte[] body) {
        RelayedCall call = new RelayedCall(method, target, body);
        try {
            return createAnswer(call.start(id, session).get());
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(failure);
        } catch (InterruptedException interruption) {
            call.cancel();
            Thread.currentThread().interrupt();
            throw new OutcomeUnknownException("interrupted before a final answer", interruption);
        }
    }

    private Answer createAnswer(NodeResponse response) {
        if (response.status() == 401) {
            throw new BrokerException("domain " + id + " has rejected the customer token in cluster.json");
        }
        Map<String, String> headers = new HashMap<>();
        headers.put(HEADER, id);
        for (AsciiString name : RELAYED_HEADERS) {
            CharSequence value = response.headers().get(name);
            if (value != null) {
                headers.put(name.toString(), value.toString());
            }
        }
        return new Answer(response.status(), headers, response.body());
    }

    JsonNode fetchEvents(long afterSeq, int waitS) {
        return sendGet("/v1/events?after=" + afterSeq + "&wait_s=" + waitS).requireJson();
    }

    /** It lasts until the next answer to {@link #followEvents}. */
    void markDown(String cause) {
        if (!isDown) {
            isDown = true;
            LOG.warn("Domain {} does not answer: {}", id, cause);
        }
    }

    /** Never returns. */
    void followEvents(Runnable onChange) throws InterruptedException {
        while (true) {
            boolean hasMore = false;
            try {
                hasMore = indexNextEvents();
            } catch (Rejection rejection) {
                LOG.warn("Domain {} has answered a poll of its events with {}", id, rejection.answer.status());
                Thread.sleep(Duration.ofSeconds(1));
            } catch (BrokerException failure) {
                markDown(String.valueOf(failure.getMessage()));
            }
            onChange.run();
            Thread.sleep(hasMore ? Duration.ZERO : POLL_PAUSE);
        }
    }

    /** Returns whether the page was full. */
    boolean indexNextEvents() {
        JsonNode page = fetchEvents(lastSeq, isIndexed && !isDown ? POLL_WAIT_S : 0);
        page.path("events").forEach(event -> addRequest(event.path("request_id").asText()));
        lastSeq = page.path("next").asLong();
        boolean isFull = page.path("events").size() >= EVENT_PAGE_SIZE;
        if (!isFull) {
            isIndexed = true;
        }
        if (isDown) {
            isDown = false;
            LOG.info("Domain {} answers again", id);
        }
        return isFull;
    }

    static long computeFingerprint(String requestId) {
        return Hashing.farmHashFingerprint64().hashUnencodedChars(requestId).asLong();
    }
}
