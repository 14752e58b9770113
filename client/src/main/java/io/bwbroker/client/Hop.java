package io.bwbroker.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One domain's part in a reservation.
 *
 * @param decision {@code admit} or {@code refuse}
 * @param chargeMicros null unless the reservation is confirmed
 * @param refundableMicros in a quote, the part of the charge that {@code refundTiers} apply to
 * @param carriedMicros in the quote of a replacement, the part of {@code refundableMicros} that no release refunds
 */
public record Hop(
        String domain,
        String decision,
        @Nullable Long chargeMicros,
        @Nullable Long refundableMicros,
        @Nullable Long carriedMicros,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<RefundTier> refundTiers) {
    /** A release at least {@code minNoticeS} before the start refunds {@code refundPercent} of the unused time. */
    public record RefundTier(long minNoticeS, int refundPercent) {}

    public Hop(String domain, String decision, @Nullable Long chargeMicros) {
        this(domain, decision, chargeMicros, null, null, List.of());
    }
}
