package io.bwbroker.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reservations that are all confirmed or all refused.
 *
 * @param refusedRequestId the member whose {@code refusal} ended the group
 * @param refusedFeedId the feed of that member
 * @param feeds the revised feeds of a confirmed group
 * @param costMicros the charges less the credits of this group
 */
public record Group(
        String groupId,
        Reservation.Outcome outcome,
        List<Reservation> reservations,
        @Nullable String refusedRequestId,
        @Nullable Refusal refusal,
        @Nullable String refusedFeedId,
        List<Feed> feeds,
        long costMicros) {
    public static final int MAX_SIZE = 256;
}
