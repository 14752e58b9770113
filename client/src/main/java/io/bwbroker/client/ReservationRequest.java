package io.bwbroker.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The body of a reservation or a quote. Null fields are not sent, and the origin validates the rest. */
public record ReservationRequest(
        @Nullable String source,
        @Nullable String destination,
        @Nullable Long mbps,
        @Nullable Long durationS,
        @Nullable Instant start,
        @Nullable Instant end,
        @Nullable List<String> path,
        @Nullable Long maxPriceMicros,
        @JsonProperty("extends") @Nullable String extendedRequestId,
        @Nullable String diverseFrom,
        @Nullable List<String> diverseFromPath,
        @Nullable Boolean protectable,
        @Nullable String replaces,
        @Nullable Map<String, String> labels,
        @Nullable Boolean alternatives,
        @Nullable Integer reroutePercent,
        @Nullable Long maxCostMicros,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
        List<String> expectedPath,

        @Nullable String expectedTermsDigest,
        RouteOptions.@Nullable Objective optimize,
        @Nullable Long maxDelayUs,
        @Nullable Long maxDelayDifferenceUs,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
        List<String> excludeDomains) {

    /** Begins a request between two sites. It needs a {@code duration} or an {@code end}. */
    public static Builder between(String source, String destination, long mbps) {
        Builder builder = new Builder();
        builder.source = source;
        builder.destination = destination;
        builder.mbps = mbps;
        return builder;
    }

    /** Begins a request for more time after the reservation {@code requestId}, on its path and at its bandwidth. */
    public static Builder extending(String requestId) {
        Builder builder = new Builder();
        builder.extendedRequestId = requestId;
        return builder;
    }

    /** Begins a request that replaces the reservation {@code requestId}, and inherits what it does not set. */
    public static Builder replacing(String requestId) {
        return new Builder().replaces(requestId);
    }

    /** Returns this request for a quote that reports what would fit. */
    public ReservationRequest withAlternatives() {
        return new ReservationRequest(
                source,
                destination,
                mbps,
                durationS,
                start,
                end,
                path,
                maxPriceMicros,
                extendedRequestId,
                diverseFrom,
                diverseFromPath,
                protectable,
                replaces,
                labels,
                true,
                reroutePercent,
                maxCostMicros,
                expectedPath,
                expectedTermsDigest,
                optimize,
                maxDelayUs,
                maxDelayDifferenceUs,
                excludeDomains);
    }

    /** Each setter takes null for "not set". */
    public static final class Builder {
        private @Nullable String source;
        private @Nullable String destination;
        private @Nullable Long mbps;
        private @Nullable Long durationS;
        private @Nullable Instant start;
        private @Nullable Instant end;
        private @Nullable List<String> path;
        private @Nullable Long maxPriceMicros;
        private @Nullable Long maxCostMicros;
        private @Nullable List<String> expectedPath;
        private @Nullable String expectedTermsDigest;
        private @Nullable String extendedRequestId;
        private @Nullable String diverseFrom;
        private @Nullable List<String> diverseFromPath;
        private boolean protectable;
        private @Nullable String replaces;
        private @Nullable Map<String, String> labels;
        private @Nullable Integer reroutePercent;

        private RouteOptions routeOptions = RouteOptions.NONE;

        private Builder() {}

        public Builder source(@Nullable String source) {
            this.source = source;
            return this;
        }

        public Builder destination(@Nullable String destination) {
            this.destination = destination;
            return this;
        }

        public Builder mbps(@Nullable Long mbps) {
            this.mbps = mbps;
            return this;
        }

        /** Releases the reservation {@code requestId} if this request is confirmed, and counts its capacity as free. */
        public Builder replaces(@Nullable String requestId) {
            this.replaces = requestId;
            return this;
        }

        /** An extension or replacement without labels inherits them. */
        public Builder labels(@Nullable Map<String, String> labels) {
            this.labels = labels == null || labels.isEmpty() ? null : Map.copyOf(labels);
            return this;
        }

        public Builder duration(@Nullable Duration duration) {
            this.durationS = duration == null ? null : duration.toSeconds();
            return this;
        }

        /** The default is the time at which the origin first receives the request. */
        public Builder start(@Nullable Instant start) {
            this.start = start;
            return this;
        }

        public Builder end(@Nullable Instant end) {
            this.end = end;
            return this;
        }

        /** Sets the inter-domain links in order. By default the origin routes. */
        public Builder path(@Nullable List<String> path) {
            this.path = path == null ? null : List.copyOf(path);
            return this;
        }

        public Builder maxPriceMicros(@Nullable Long maxPriceMicros) {
            this.maxPriceMicros = maxPriceMicros;
            return this;
        }

        /** Lets an automatic reroute cost {@code reroutePercent} percent more than the booked price. */
        public Builder reroutePercent(@Nullable Integer reroutePercent) {
            this.reroutePercent = reroutePercent;
            return this;
        }

        /** The options stay with the feed. An extension, replacement or backup inherits those that it does not set. */
        public Builder routeOptions(@Nullable RouteOptions options) {
            routeOptions = options == null ? RouteOptions.NONE : options;
            return this;
        }

        /** Avoids the inter-domain links, risk groups and transit domains of the reservation {@code requestId}. */
        public Builder diverseFrom(@Nullable String requestId) {
            this.diverseFrom = requestId;
            return this;
        }

        /** As {@link #diverseFrom}, for a path that is not booked. */
        public Builder diverseFromPath(@Nullable List<String> path) {
            this.diverseFromPath = path == null ? null : List.copyOf(path);
            return this;
        }

        /** Asks for a route that leaves a second, diverse one. */
        public Builder protectable(boolean protectable) {
            this.protectable = protectable;
            return this;
        }

        /** Limits the cost of a group's member. Unlike {@link #maxPriceMicros}, it does not stay with the feed. */
        public Builder maxCostMicros(@Nullable Long value) {
            maxCostMicros = value;
            return this;
        }

        /** Fixes the path of a group's member. Unlike {@link #path}, it does not stay with the feed. */
        public Builder expectedPath(@Nullable List<String> path) {
            expectedPath = path == null ? null : List.copyOf(path);
            return this;
        }

        /** Requires the refund terms of the quote with this {@link Quote#termsDigest}, whose path is the {@link #expectedPath}. */
        public Builder expectedTermsDigest(@Nullable String digest) {
            expectedTermsDigest = digest;
            return this;
        }

        public ReservationRequest build() {
            return new ReservationRequest(
                    source,
                    destination,
                    mbps,
                    durationS,
                    start,
                    end,
                    path,
                    maxPriceMicros,
                    extendedRequestId,
                    diverseFrom,
                    diverseFromPath,
                    protectable ? true : null,
                    replaces,
                    labels,
                    null,
                    reroutePercent,
                    maxCostMicros,
                    expectedPath,
                    expectedTermsDigest,
                    routeOptions.optimize(),
                    routeOptions.maxDelayUs(),
                    routeOptions.maxDelayDifferenceUs(),
                    routeOptions.excludeDomains());
        }
    }
}
