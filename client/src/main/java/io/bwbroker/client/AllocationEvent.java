package io.bwbroker.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A change of a domain's allocations.
 *
 * @param type {@code allocated} or {@code freed}
 * @param ingress the link or site through which the feed enters the domain; null if its record lacks it, as is {@code egress}
 */
public record AllocationEvent(
        long seq,
        String type,
        Instant time,
        String reservationId,
        long mbps,
        Instant start,
        Instant end,
        @Nullable String ingress,
        @Nullable String egress) {}
