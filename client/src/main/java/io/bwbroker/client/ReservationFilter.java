package io.bwbroker.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Selects reservations in a listing; a null field selects all. {@code [from, to)} must overlap the reserved time. */
public record ReservationFilter(
        @Nullable String outcome,
        @Nullable String state,
        @Nullable String source,
        @Nullable String destination,
        @Nullable Instant from,
        @Nullable Instant to,
        @Nullable String label) {
    public static final ReservationFilter ALL = new ReservationFilter(null, null, null, null, null, null);

    public ReservationFilter(
            @Nullable String outcome,
            @Nullable String state,
            @Nullable String source,
            @Nullable String destination,
            @Nullable Instant from,
            @Nullable Instant to) {
        this(outcome, state, source, destination, from, to, null);
    }

    public ReservationFilter withLabel(String name, String value) {
        return new ReservationFilter(outcome, state, source, destination, from, to, name + ":" + value);
    }
}
