package io.bwbroker.client;

import org.jspecify.annotations.Nullable;

/**
 * One domain's part in a reservation.
 *
 * @param decision {@code admit} or {@code refuse}
 * @param chargeMicros null unless the reservation is confirmed
 * @param creditMicros null until a release has begun
 */
public record Hop(
        String domain,
        String decision,
        @Nullable Long chargeMicros,
        @Nullable Long creditMicros) {}
