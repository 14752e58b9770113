package io.bwbroker.client;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The origin's record of one request.
 *
 * @param reservationId {@code ORIGIN/CUSTOMER/REQUEST_ID}
 * @param state "scheduled", "active", "impaired", "ended", "releasing" or "released"; null unless
 *     confirmed
 * @param delayUs the sum of the delays of the path's links; null unless it is confirmed and each link has one
 * @param creditMicrosByDomain null until a release has begun, as is their sum {@code creditMicros}
 * @param presumedDomains those whose credit was set without their answer, as beyond a written-off carrier; the amounts are final
 * @param earlierRefusals the refusals that the origin routed around
 * @param frees in the first member of a group or revision: the request IDs that it releases, and whose capacity counts as free for its members
 * @param createdAt the billing time of the charges; {@link #findCreditTime} gives that of a credit
 * @param extensions the request IDs of its confirmed, unreleased extensions, in order
 * @param backups the request IDs of the confirmed, unreleased reservations that are diverse from it
 * @param leftBehind the extensions and backups of the replaced reservation that no longer fit this one
 * @param writtenOff in a listing: the request has ended with 410, although its {@code outcome} stays pending
 * @param role "primary" or "backup"
 * @param uncertain its commit is in progress, so it may be confirmed although {@code outcome} is pending
 */
public record Reservation(
        String reservationId,
        String requestId,
        Outcome outcome,
        @Nullable String state,
        String source,
        String destination,
        long mbps,
        Instant start,
        Instant end,
        List<String> path,
        @Nullable Long delayUs,
        List<Hop> hops,
        @Nullable Long totalMicros,
        @Nullable Long creditMicros,
        @Nullable Map<String, Long> creditMicrosByDomain,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> presumedDomains,
        @Nullable Refusal refusal,
        List<Refusal> earlierRefusals,
        Instant createdAt,
        @Nullable Instant releasedAt,
        @Nullable Map<String, Instant> releasedAtByDomain,
        @JsonProperty("extends") @Nullable String extendedRequestId,
        @Nullable String diverseFrom,
        List<String> extensions,
        List<String> backups,
        @Nullable String replaces,
        @Nullable String replacedBy,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> frees,
        List<String> leftBehind,
        @Nullable String groupId,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, String> labels,
        List<Disruption> disruptions,
        String feedId,
        @Nullable String role,
        boolean writtenOff,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean uncertain) {

    /** {@code type} is {@code outage}, which has {@code link} and {@code end}, or {@code termination}, which has {@code reason}. */
    public record Disruption(
            String type,
            String domain,
            @Nullable String link,
            @Nullable String reason,
            Instant start,
            @Nullable Instant end) {}

    public enum Outcome {
        @JsonProperty("pending")
        PENDING,
        @JsonProperty("confirmed")
        CONFIRMED,
        @JsonProperty("refused")
        REFUSED
    }

    @JsonIgnore
    public boolean isConfirmed() {
        return outcome == Outcome.CONFIRMED;
    }

    /** Returns whether it is confirmed and no release has begun. It may have ended. */
    @JsonIgnore
    public boolean isBooked() {
        return isConfirmed() && !"releasing".equals(state) && !"released".equals(state);
    }

    /** Returns the refund from the domain of {@code hop}, or null until a release has begun. */
    public @Nullable Long findCreditMicros(Hop hop) {
        return creditMicrosByDomain == null ? null : creditMicrosByDomain.get(hop.domain());
    }

    /** Returns the billing time of the refund from the domain of {@code hop}, or null until the release is complete. */
    public @Nullable Instant findCreditTime(Hop hop) {
        return releasedAtByDomain == null ? releasedAt : releasedAtByDomain.getOrDefault(hop.domain(), releasedAt);
    }

    @JsonIgnore
    public String getOrigin() {
        return reservationId.substring(0, reservationId.indexOf('/'));
    }
}
