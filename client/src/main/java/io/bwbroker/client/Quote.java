package io.bwbroker.client;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a request would get now. A quote holds no capacity and fixes no price.
 *
 * @param delayUs as in {@link Reservation}
 * @param replacedCreditMicros the credit for the reservation that the request replaces
 * @param termsDigest identifies the refund tiers of {@code hops}
 * @param reservations in the quote of a revision: a quote with a {@code role} for each reservation that it would buy
 */
public record Quote(
        boolean available,
        Instant start,
        List<String> path,
        @Nullable Long delayUs,
        List<Hop> hops,
        @Nullable Long totalMicros,
        @Nullable Refusal refusal,
        @Nullable Long replacedCreditMicros,
        @Nullable Alternatives alternatives,
        @Nullable Instant end,
        @Nullable String role,
        @Nullable String termsDigest,
        List<Quote> reservations) {
    /** The most that fits in the requested interval, and the nearest starts at which the whole request fits. */
    public record Alternatives(
            long maxMbps,
            @Nullable Instant earlierStart,
            @Nullable Instant laterStart) {}

    /** Returns the price minus the credit for a replaced reservation. */
    @JsonIgnore
    public long getNetMicros() {
        return Objects.requireNonNullElse(totalMicros, 0L) - Objects.requireNonNullElse(replacedCreditMicros, 0L);
    }
}
