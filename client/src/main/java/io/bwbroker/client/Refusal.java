package io.bwbroker.client;

import org.jspecify.annotations.Nullable;

/**
 * Why a path was refused.
 *
 * @param reason {@code capacity}, {@code policy}, {@code price}, {@code no_route}, {@code unreachable} or {@code
 *     timeout}
 * @param rule the admission rule behind a {@code policy} refusal
 */
public record Refusal(
        String reason,
        @Nullable String domain,
        @Nullable String link,
        @Nullable String rule,
        @Nullable String detail) {}
