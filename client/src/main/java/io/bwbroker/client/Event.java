package io.bwbroker.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A change of one of a customer's reservations.
 *
 * @param type {@code confirmed}, {@code refused}, {@code released}, {@code replaced}, {@code impaired},
 *     {@code restored}, {@code unprotected}, {@code protected}, {@code revised} or {@code terminated}
 * @param cause {@code outage}, {@code outage_ended}, {@code reroute} or {@code termination}; null if the customer caused it
 * @param domain the carrier that declared the outage of {@code link}, or the termination
 */
public record Event(
        long seq,
        String type,
        String requestId,
        Instant time,
        String feedId,
        @Nullable String cause,
        @Nullable String domain,
        @Nullable String link) {}
