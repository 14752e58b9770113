package io.bwbroker.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** When a client repeats a call, and when it gives up on a node. The Java client, the gateway and the load generator share them. */
public final class RetryRules {
    /** A node that answers neither a call nor a ping for this long is paused or cut off. */
    public static final Duration SILENCE_TIMEOUT = Duration.ofMillis(300);

    /** More than the 6 s in which a live node answers. */
    public static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(8);

    private static final long MIN_BACKOFF_WINDOW_MS = 20;
    private static final long MAX_BACKOFF_WINDOW_MS = 500;

    private RetryRules() {}

    /** Returns whether a call with this response status is not repeated. */
    public static boolean isFinal(int status) {
        return status != 202 && status != 408 && status != 429 && status < 500;
    }

    /** Returns whether a response's {@code Retry-After} holds only for its node, which knows no leader and may be cut off. */
    public static boolean isLeaderless(int status, boolean hasLeaderHint) {
        return status == 503 && !hasLeaderHint;
    }

    /** Returns the silence timeout that follows an expired one, so that calls still finish on a slow network or machine. */
    public static Duration extendSilenceTimeout(Duration expiredTimeout) {
        return expiredTimeout.compareTo(RESPONSE_TIMEOUT) < 0 ? expiredTimeout.multipliedBy(2) : expiredTimeout;
    }

    /** Returns the silence after which a node is pinged, so that one that is only slow can show that it is alive. */
    public static long computePingDelayNanos(long silenceTimeoutNanos) {
        return silenceTimeoutNanos / 3;
    }

    /** Adds a random backoff to {@code retryAfterMs}. It grows with the call's age, so that an outage costs little CPU. */
    public static long computeDelayMs(long callAgeMs, long retryAfterMs) {
        long windowMs = Math.clamp(callAgeMs / 5, MIN_BACKOFF_WINDOW_MS, MAX_BACKOFF_WINDOW_MS);
        return retryAfterMs + 1 + ThreadLocalRandom.current().nextLong(windowMs);
    }
}
