package io.bwbroker.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reservations that are all confirmed or all refused.
 *
 * @param refusedRequestId the member whose {@code refusal} ended the group
 */
public record Group(
        String groupId,
        Reservation.Outcome outcome,
        List<Reservation> reservations,
        @Nullable String refusedRequestId,
        @Nullable Refusal refusal) {
    public static final int MAX_SIZE = 256;
}
