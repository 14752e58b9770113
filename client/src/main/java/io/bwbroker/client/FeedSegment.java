package io.bwbroker.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Time that the customer has asked one leg of a feed to carry, whichever reservations carry it now.
 *
 * @param role {@code primary} or {@code backup}
 * @param kind {@code main} or {@code extra}
 * @param requestId the ID that stands for this extra time; null for main time
 */
public record FeedSegment(
        String role, String kind, @Nullable String requestId, Instant start, Instant end) {}
