package io.bwbroker.client;

import org.jspecify.annotations.Nullable;

/**
 * One domain's part in a reservation.
 *
 * @param decision {@code admit} or {@code refuse}
 * @param chargeMicros null unless the reservation is confirmed
 */
public record Hop(String domain, String decision, @Nullable Long chargeMicros) {}
