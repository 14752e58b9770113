package io.bwbroker.cli.support.session;

import io.bwbroker.client.RetryRules;
import java.time.Duration;
import java.util.Map;

/**
 * How a {@link DomainSession} opens and maintains its connections.
 *
 * @param environment has {@code https_proxy} and {@code no_proxy}
 * @param maxReconnectDelay the delay doubles with each failed attempt, up to this
 * @param idlePingDelay after which an idle connection is pinged, so that no firewall drops it
 * @param maxSilence after which a connection that answers no ping, or is not yet established, is replaced
 */
public record ConnectionPolicy(
        Map<String, String> environment, Duration maxReconnectDelay, Duration idlePingDelay, Duration maxSilence) {
    static final Duration MIN_RECONNECT_DELAY = Duration.ofMillis(100);
    private static final Duration UNLIMITED = Duration.ofNanos(Long.MAX_VALUE);

    /** Finds a restarted node at once, and keeps the connection to a paused one, whose late responses the audit checks. */
    public static final ConnectionPolicy LOAD_TEST =
            new ConnectionPolicy(Map.of(), MIN_RECONNECT_DELAY, UNLIMITED, UNLIMITED);

    public static final ConnectionPolicy LONG_LIVED = new ConnectionPolicy(
            System.getenv(), Duration.ofMillis(500), Duration.ofSeconds(20), RetryRules.RESPONSE_TIMEOUT);
}
