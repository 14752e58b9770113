package io.bwbroker.client;

import java.time.Instant;

/**
 * A change of one of a customer's reservations.
 *
 * @param type {@code confirmed}, {@code refused}, {@code released}, {@code replaced}, {@code impaired} or {@code terminated}
 */
public record Event(long seq, String type, String requestId, Instant time) {}
